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
| **`88795c28`, with the fix of bug 1890** | 84 | passed | 18, 276 | 8,544 | 1,342 | 932; 331; 41 | 523; 231; 64 |
| `7e23de0a`, with a folder as its archive | 3 | passed | 19, 222 | 3,820 | 840 | 689; 29; 28 | 349; 110; 85 |
| target | | | p99 40 | 1,000 | 1,000 | | |

- **Run 1 was starved.** It collapsed at 45 s, as the load reached its peak, and the generator itself lagged by 23 s. It shows nothing about the second fault.
- **The longest waits** of runs 2 and 3 are [bug 1890](../bugs/1890-a-node-keeps-one-witness.md). Run 2 also had waits of 2.4 s in the second outage, which were not traced.
- **Every target is still missed,** and the first second of each fault is worse than on the old build. The run with the fix also had both [trials](#two-trials-that-gained-nothing), with hellos delayed by 150 at most. No run is of the final code.
- **While a zone is away** a median second's p99 is now 22 in the first outage and 45 in the second, against 33 and 63 on the old build with its quick archive.
- **The shared disk stalls** a few times in a run, by the nodes' logs. In run 2 that cost two seconds with a p99 of 800 to 900, before any fault.
- `--routed` [could not start](../bugs/1891-a-pulse-stops-the-drills-warm-up.md).

## A stall of all nodes

`peak-stall`, with the same flags. The host's wait of the first two runs was measured together.

| | host | verdict | commit p50, p99 | seconds' worth of late payments, for a target of 0.4 |
| --- | --- | --- | --- | --- |
| 1 | 428 for both | passed | 71, 357 | 2.26 |
| 2 | | **failed**: 327,000 late writes | 574, 12,034 | 9.93 |
| 3 | 2 | passed | 14, 134 | 0.33 |

Run 2 collapsed 15 s before its stall, and its generator lagged by 7 s. In run 3 the p99 was 32 in the second after the stall's, and then 23 as before.

## Two trials that gained nothing

Both are in `88795c28`, which reads the longest delay of a hello from `ZZ_DELAY`. It also traces holds that end late. Each cell is one run of `peak-stall`, cut to 17 s, with one fault at 12 s. It has the p99 of the fault's second, the seconds' worth of late payments, and in brackets the host's wait.

| the longest delay of a hello | a zone loses power | all nodes stall | a zone is cut off |
| --- | --- | --- | --- |
| 750, as shipped | 207, 0.14 (15); 241, 0.17 (1) | 436, 0.61 (18); 328, 0.41 (10) | 1,215, 1.84 (38) |
| 300 | 202, 0.11 (1) | 370, 0.57 (27) | |
| 150 | 362, 0.34 (36); 210, 0.13 (1) | 384, 0.49 (52); 412, 0.55 (19) | 1,198, 1.71 (10) |
| none | 338, 0.14 (5) | 349, 0.34 (14) | 1,035, 1.45 (2) |

**A shorter ration.** We guessed that [the ration](../decisions/handshake-ration.md) kept callers waiting who had lost their only connection, since the p99 of 892 was just over its 750. It does not: on a fixed layout a power cut costs 14 to 70 missed taps a million with a quiet host and any of the three delays.
Nor does the ration show a gain in a stall here, and the one run without it was the best. The host's noise is larger than any difference, so it is unchanged. Both runs with it missed the target of 0.4.

**An early sign of being cut off** (`72138fef` and `36d6b6d1`, since removed). A node needs 500 to 750 ms to prove that it is cut off. The trial sent troubled calls away once no other zone had been heard for 150 ms, which took under 200 in the simulator.
Yet the median of that second was 400 to 580, against 245 and 453 in `zone-out` without it. So something else holds those calls. **A cut costs ten times what a power cut does, and that was not traced.** Start there, with a log of each slow call's steps.

## Faults in handoffs

One run each, in the binary protocol, with `--client-cores 24-31`. All three passed, and answered every call.

| | host | handoffs | commit p50, p99 | longest wait | longest gap | missed taps a million |
| --- | --- | --- | --- | --- | --- | --- |
| `sleeping-leader` | 214 | 5 splits | 11, 203 | 1,765 | 706 | 4,920 |
| `lagging-merge` | 1 | 4 merges | 4, 228 | 755 | 548 | 3,856 |
| `hot-prefix` | 21 | 21 splits, 20 merges | 5, 214 | 1,525 | 10 | 6,862 |

They have no zones, and so no scribes. While a follower lags, each commit of its shard waits for the store: every such second of `lagging-merge` had a p99 of 140 to 560, against 7.
Its first two merges took 23 and 19 s, and so ended after their laggards had been let go. The other two took 14 and 5.

## With a silent power cut

The same `zone-out`, in format 7, now that the drill's `reboot` closes no socket. No promise about money or answers was broken. `0765af22` cannot play the silent fault, so there is no control.

| build | host | verdict | commit p50, p99 | missed taps a million | longest wait | p99 of the seconds from 30 | from 70 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `4c9e11b8` | 481 | **failed**: 4.7 million transfers unanswered | 64,782, 152,961 | 981,292 | 164,613 | | |
| `c902c600` | 7 | **failed**: 1,503 late writes | 14, 173 | 2,312 | 7,066 | 696; 146; 127 | 1,070; 157; 127 |
| `c902c600` | 120 | **failed**: 15,253 | 24, 698 | 51,291 | 6,836 | 753; 215; 155 | 1,175; 1,138; 526 |

- **The first run collapsed at second 16, before any fault, and never recovered.** Its generator lagged by 31 s at the median, and the nodes used less CPU than in the others. So a starved host still brings a collapse (bug 716), which may be the drill's own.
- **The longest waits** of 7 s are not traced. The longest gap of any shard was 104 and 179 ms, so they are probably callers at the silent zone's nodes.
- **Every second's p99 is about 130,** with no fault. That is [the look for each hold](../bugs/1321-a-large-clusters-last-holds-are-late.md).

### Whose are the 7 s?

**The question** needs 32 idle cores. The drill's plain callers give up after 1, 2 and 4 s, which makes 7. If those waits are three silent nodes in turn, callers that route as the packages do will not have them.

These are single runs of `9d20bb0e` on another virtual machine of 32 cores, whose host was busy.

| callers | `--scale` | host | verdict | commit p50, p99 | longest gap | longest wait |
| --- | --- | --- | --- | --- | --- | --- |
| `--routed` | 1 | 574 | **failed**: it fell behind at second 24, before any fault | 15,655, 56,754 | 37 | 98,673 |
| `--routed` | 0.4 | 165 | passed | 9, 217 | 91 | 1,169 |
| plain | 0.4 | 594 | **failed**: 687 late writes | 16, 186 | 85 | 3,249 |

**They are the plain callers' own timeouts.** In 15 of the 20 seconds without the zone, the longest wait was 1,019 to 1,037 ms, and in two others 3,035 and 3,049: one timeout, or two. A call that waits for its credit allows 2 s at first, so one silent node already makes it late.
A machine without power sends nothing, so no change to the nodes can shorten that. The packages leave a silent node after 150 ms, and the routed callers had no such waits.
The scenario and its plain callers are unchanged, and still fail.

In the first run the generator lagged by 13 s at the median, which is five sixths of the median wait. So that collapse too is mostly the drill's own.
