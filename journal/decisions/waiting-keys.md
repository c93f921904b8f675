# Keys that wait in a backlog

**Problem.** Keys that outwait the retry window need look-ups, which lengthen the backlog ([bug 353](../bugs/353-a-long-overload-cuts-the-rate.md)).

| option | verdict |
| --- | --- |
| Forget nothing while the node is congested | Not built. The queue may be at another node's HTTP port, and the backlog outlasts the congestion. |
| Lengthen the window by the mean age of keys | Not built. One key in a hundred from a gate that was offline for hours would fill the memory. |
| A filter of forgotten keys | Built later, [below](#fingerprints). It alone helps when memory is short, but a mistake in it pays twice. |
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

## Fingerprints

**Problem.** An overload that met a limit on memory, or a split, still did not end ([bug 510](../bugs/510-a-backlog-outgrows-a-shards-memory.md)). We reproduced it with `scenarios/long-overload.toml`.
A refused caller backs off while others get through, so the median key waited 3 s and the slowest hundredth 23. A node of 10 GB remembers about 5 s. Three nodes of 41 GB with no split recovered by themselves.

| option | verdict |
| --- | --- |
| A leader's own filter, which gives an `Absence` | Not built. A new leader and a split's receiver would lack it, just when it is needed. |
| Callers send each payer's keys in order | Not built. A payer has many callers, and other people's programs would not. |
| A split forgets nothing during a backlog | Not built. It lengthens the copy, and does nothing for a shard at its limit. |
| A Bloom filter in each bucket | Not built. It cannot drop old keys, and one payer's bucket may hold a thousand times what another does. |
| **A sorted set in each bucket, of each forgotten key's date and 20 bits of its hash** | **Chosen.** It is replicated and copied like a floor, so no proof travels. Old keys leave from its front. By arithmetic it takes about 18 bytes a key, against 229. |

It holds every forgotten key that is dated after a horizon, which starts at the bucket's latest forgotten date and only rises. The leader sets that to 16 times the 90th percentile of new keys' ages, once a tenth of them are a quarter of a second old.
Otherwise no bucket keeps any, and a payment costs what it did. Two planted bugs, the exhaustive search in `late_keys.rs` and the random world guard the invariant.

**A second cause was in the callers.** Each call that waited in a node's socket woke eight times a second, which was a fifth of the generator's time. Beyond 4,096 open calls only one in 61 now keeps that watch.
The drill's clients also opened millions of calls, where the library opens 50,000 and queues the rest. They now do the same.

**Numbers.** One run each, with `--tls`, 12 nodes on 4 cores and the load on 6, while the machine's other cores were full. The load is 450,000 a second for 38 s, which was half as much again as these cores take, and then 100,000.

| | thousands a second, in the last 15 s of the backlog | the longest wait, s | the generator's lag, p99, s |
| --- | --- | --- | --- |
| `7e23de0a` | 52, 52, 30 | 84 | 5.5 |
| fingerprints | 350, 280, 233 | 69 | 5.9 |
| and the two changes to callers | 339, 311, 307 | 65 | 0.6 |

All three miss the scenario's limit at that size, since the backlog is more than 25 s of work. At `--scale 0.75` the last passed: it was normal 21 s after the load fell, having worked at 280,000 to 350,000 a second until then.
**The old build passed at that size too**, and was normal 12 s sooner. Its host was quicker, so it took 330,000 a second and had little backlog. It was also built with one unit of code generation, against 16. So that pair shows nothing,
and the scenario tells the builds apart only where the load is well over what the nodes take. In each of the three runs with fingerprints, one shard's rate from the 5th to the 15th second was 10 to 25% under the old build's. We have not shown how much of that is theirs.

**What is left.** In an overloaded shard with one payer, whose fingerprints are all in one set, adding them took 15% of a replica's loop. While a split copies, the rate falls by a third, since here the copy takes the same four cores. Callers get uneven shares of an overloaded node, so a few keys wait for several times the median.
