# Faults at full size, in format 6

These ran one after another on a virtual machine of 32 AMD EPYC cores, which ran nothing else. **No answer was wrong.** Times are in ms.
*Host* is the seconds for which the cores waited for their host. The build is `da12cf7d`, beside the slow store, unless a row says otherwise.

## A zone's loss

`zone-out --tls --http --client-cores 21-31` cuts a zone off from 30 to 45 s, and another has no power from 70 to 90 s.

| | host | verdict | commit p50, p99 | missed taps a million | longest wait | p99 of the seconds from 30 | from 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,490 | **failed**: 2.9 million late writes | | | over 114,000 | 1,499; 1,040; 659 | 47,383 |
| 2 | 9 | **failed**: 57 | 14, 345 | 13,040 | 13,312 | 992; 233; 34 | 892; 811; 258 |
| 3 | 177 | **failed**: 35 | 25, 423 | 27,446 | 12,056 | 1,181; 412; 63 | 703; 376; 97 |
| `7e23de0a`, with a folder as its archive | 3 | passed | 19, 222 | 3,820 | 840 | 689; 29; 28 | 349; 110; 85 |
| target | | | p99 40 | 1,000 | 1,000 | | |

- **Run 1 was starved.** It collapsed at 45 s, as the load reached its peak, and the generator itself lagged by 23 s. It shows nothing about the second fault.
- **The longest waits** of runs 2 and 3 are [bug 1890](../bugs/1890-a-node-keeps-one-witness.md). Run 2 also had waits of 2.4 s in the second outage, which were not traced.
- **A node that is cut off** kept its callers for 500 to 750 ms, and a third of all callers are at such nodes.
- **While a zone is away** a median second's p99 is now 22 in the first outage and 45 in the second, against 33 and 63 on the old build with its quick archive.
- **The shared disk stalls** a few times in each run, with no fault. That cost seconds with a p99 of 900.
- `--routed` [could not start](../bugs/1891-a-pulse-stops-the-drills-warm-up.md).

## A stall of all nodes

`peak-stall`, with the same flags. The host's wait of the first two runs was measured together.

| | host | verdict | commit p50, p99 | seconds' worth of late payments, for a target of 0.4 |
| --- | --- | --- | --- | --- |
| 1 | 428 for both | passed | 71, 357 | 2.26 |
| 2 | | **failed**: 327,000 late writes | 574, 12,034 | 9.93 |
| 3 | 2 | passed | 14, 134 | 0.33 |

Run 2 collapsed 15 s before its stall, and its generator lagged by 7 s. In run 3 the p99 was 32 in the second after the stall's, and then 23 as before.

## Faults in handoffs

One run each, in the binary protocol, with `--client-cores 24-31`. All three passed, and answered every call.

| | host | handoffs | commit p50, p99 | longest wait | longest gap | missed taps a million |
| --- | --- | --- | --- | --- | --- | --- |
| `sleeping-leader` | 214 | 5 splits | 11, 203 | 1,765 | 706 | 4,920 |
| `lagging-merge` | 1 | 4 merges | 4, 228 | 755 | 548 | 3,856 |
| `hot-prefix` | 21 | 21 splits, 20 merges | 5, 214 | 1,525 | 10 | 6,862 |

They have no zones, and so no scribes. While a follower lags, each commit of its shard waits for the store: every such second of `lagging-merge` had a p99 of 140 to 560, against 7.
Its first two merges took 23 and 19 s, and so ended after their laggards had been let go. The other two took 14 and 5.
