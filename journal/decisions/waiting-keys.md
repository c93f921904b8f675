# Keys that wait in a backlog

**Problem.** Keys that outwait the retry window need look-ups, which lengthen the backlog ([bug 353](../bugs/353-a-long-overload-cuts-the-rate.md)).

| option | verdict |
| --- | --- |
| Forget nothing while the node is congested | Not built. The queue may be at another node's HTTP port, and the backlog outlasts the congestion. |
| Lengthen the window by the mean age of keys | Not built. One key in a hundred from a gate that was offline for hours would fill the memory. |
| A filter of forgotten keys | Not built. It alone helps when memory is short ([510](../bugs/510-a-backlog-outgrows-a-shards-memory.md)), but a mistake in it pays twice. |
| Remember for four times the 90th percentile of new keys' ages, rounded up to a power of two | **Chosen.** It only delays `Forget`, so a wrong guess costs memory or time. Up to 1,024 old keys are ignored. |

**A wrong guess.** A new leader knows no ages. It first waited a tenth of the retry window, saw too few keys in that time, and forgot: 14,440 reads of the archive in the test.
It now waits for 10,240 keys or half of the window, and only in a shard with more records than that.

**Numbers.** The bug's drill with `--scale 0.7 --tls --http`, with the nodes on two cores and the load on two, on a busy host. There was one run of each, and the builds differ by other fixes too.

| | thousands a second, 6 to 18 s | 36 to 72 s | unanswered | peak memory, MB |
| --- | --- | --- | --- | --- |
| before | 151 | 68 | 2,884,384 | 2,535 |
| after | 119 | 115 | 0 | 4,340 |

Both had dips to about half for some seconds, which were not traced.

At full size on 16 quiet cores, with this change alone, the load of 520,000 a second was barely an overload, and neither build collapsed in three runs. From 25 to 35 s the median was 471,000 before (470,000 to 477,000),
and 470,000 after (422,000 to 471,000). The slowest run had seven times as much steal as any other, and the only backlog of over 20 s. It took 5,938 MB, against about 3,800 in the others.
