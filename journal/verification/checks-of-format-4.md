# The checks after format 4's fixes and moves

The product's code is that of `3a74338b` throughout.

| check | result |
| --- | --- |
| `long-night.toml` at full size on one machine, for [bug 39](../bugs/39-eased-tests-and-unexplained-runs.md) | Passed, and each account was linearizable: 26 million operations, 32 splits and 27 merges, with nothing allowed for clocks. Its 24 cores were saturated, with a commit p99 of 2.2 s and the generator 1.5 s late at its p99, so a stale read at the peak could hide in those waits. |
| Fresh seeds | 3 of 5,200 were stuck, which is [bug 175](../bugs/175-a-hold-from-a-wrong-time-blocks-its-payer.md). They were 2,500 `passing`, 1,500 `orders`, 300 each of `sleepers` and `clocks`, and 200 each of `fence`, `upgrade` and `broken-logs`. |
| The outside check, in part | 1,894,974 requests and 84 faults: 52 promises held, 12 broke and 31 were not exercised. No money was lost or doubled. `upgrade` from 0.1.0, `upkeep`, `hostility` and `dead_shards_payees_are_paid` held, each on the cores that it asks for; [the last three had missed limits of time](independent-check-format-4.md#what-broke) on fewer. `backups` and `round` had 32 and 14 reads of money still held after its hold's time, which fits bug 174 and was not traced. `round` also waited 21 s for `trust` after a power cut with an old disk (bug 58). |
| Planted bugs, in part | Of 272, 17 were planted on this code, and 15 caught. Another 17 were caught on `ca458e69`. **`step-gives-no-timers` and `most-of-a-narrow-panel-confirms` survived.** The rule of bug 171 seems to hide the first; the second is not explained. |

## The short rush

`pennyrail drill scenarios/short-rush.toml` ran at full size, in turn with 0.1.0, on 32 EPYC cores that ran nothing else. Every run passed. Waits are in ms.

| build | the host's delay, s | commit p50, p99 | moving p99 | settle p99 | longest gap | nodes' CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `7ef9068b` | 182 | 5.7, 18 | 21 | 38 | 43 | 1,374 | 12,389 |
| `f6b33bc0` | 42 | 5.3, **152** | **219** | 221 | 220 | 1,355 | 12,548 |
| `7ef9068b` | 95 | 5.3, 16 | 22 | 35 | 20 | 1,385 | 12,395 |
| `f6b33bc0` | 24 | 4.7, 12 | 18 | 28 | 18 | 1,403 | 12,539 |
| `7ef9068b` | 22 | 4.7, 12 | 17 | 28 | 15 | 1,397 | 12,431 |
| `f6b33bc0` | 112 | 5.6, **49** | **120** | 63 | 38 | 1,369 | 12,469 |

A run whose host's delay is over 60 s counts for no target. **Two of the new build's three runs have a far longer tail, and its cause is unknown.** CPU and the medians are the same.
One untested guess is the log's filler: a virtual disk may store zeros for nothing, and now has to write those bytes.

An earlier try timed only 0.1.0, since `f5b6c04e` kept the new build's drills from starting. Its moving p99 was 21, 14 and 18, and its commit p99 13, 10 and 14, with delays of 65, 5 and 77 s.

## What the fixes did not achieve

- The code is not smaller. The product's source, with its unit tests, grew by about 5,200 lines, and the named durations of `node` and `server` went from 129 to 140.
- Each node confirms the time by its own sample of at most 31 nodes, and not by one confirmation that the cluster shares.
- Holds can be late with every clock right (bug 174), and a tie of two clocks can give a wrong date (bug 54). Making the leader wait in a tie would end that, at the price that one wrong clock and one dead node stop a shard.
- A leader's requests for its marks grow with the logarithm of the number of shards.

## What is left to do

1. Bugs 175, 174 and 54, and the short rush's tail.
2. Tests that catch the two surviving planted bugs, and then `plant` in full. Most have been checked since the moves only for fitting the text.
3. The whole outside check on one commit, with `floods`, and a long search of seeds.
4. The rest of [the node's regrouping](../decisions/node-by-feature.md#what-is-left), [the second meanings](../decisions/operations-by-audience.md) and [the cycles](../decisions/states-and-words.md).

## Since then

Bugs 54, 174 and 175 are fixed, and both planted bugs are caught. Without the rule of `step-gives-no-timers`, a hold that is opened between two jumps is late by the first, and no test had two.
`most-of-a-narrow-panel-confirms` survived a test of 24 nodes, because the simulator's cuts name only the first 16. So the frozen nodes still heard right clocks. They were also neighbours, of which an even panel has too few.
