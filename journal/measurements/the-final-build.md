# The final build of format 4

Times are in ms. *Steal* is the seconds for which the host kept the cores waiting, and a run with over 60 counts for no target.

**The final code is `9edee44e`.** Most of what follows ran on `7dc9c11f`, which lacks only [the fix of bug 264](../bugs/264-four-voters-in-three-zones.md). That fix acts only when the number of replicas is lowered.

## The production rush

These are all the runs of the final builds, on 32 EPYC cores that ran nothing else. TLS had `--client-cores 20-31`, and HTTPS `21-31`. The first of each is of `7dc9c11f`, and the others of `9edee44e` on another machine. All passed.

| | steal | commit p50, p99 | moving p99 | settle p99 | over 300, in a million | longest wait | generator's lag, p99 | CPU of nodes; of clients, s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| TLS | 3 | 9.8, 17 | **17** | 41 | 0.3 | 1,260 | 0.8 | 1,328; 608 |
| TLS | 9 | 10.0, 17 | **24** | 41 | 0 | 271 | 0.8 | 1,400; 635 |
| TLS | 2 | 9.9, 19 | **18** | 43 | 0 | 92 | 0.8 | 1,339; 605 |
| HTTPS | 5 | 12.5, 20 | **18** | 43 | 0.1 | 361 | 0.9 | 1,658; 505 |
| HTTPS | 2 | 12.3, 19 | **20** | 42 | 0.1 | 689 | 0.9 | 1,639; 506 |
| HTTPS | 4 | 12.5, 20 | **20** | 43 | 0 | 142 | 1.0 | 1,656; 511 |

**Much of the gain over the second pass's 488 and 114 is the drill's**, which [no longer starves one of its processes](../decisions/cold-callers.md). The rest is from dialling ahead, the new pools and long beats, which were not timed apart at full size.
On a host that withheld 300 s or more, an earlier build's moving p99 was 333 or worse, so the machine has little to spare.

## The short rush

Six runs of `7dc9c11f` on 32 EPYC cores that ran nothing else. All passed, with 15 splits and 13 merges.

| seed | steal | commit p50, p99, p99.9 | moving p50, p99, p99.9 | settle p99 | longest gap | nodes' CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 431 | 8 | 6.5, 13.3, 16 | 5.4, 10.9, 16 | 33 | 25 | 1,102 | 10,711 |
| 431 | 2 | 5.7, 11.8, 14 | 4.6, 10.0, 17 | 31 | 43 | 1,018 | 10,685 |
| 432 | 2 | 5.5, 11.6, 14 | 4.7, 9.7, 13 | 31 | 32 | 1,014 | 10,683 |
| 432 | 2 | 5.7, 12.5, 15 | 4.5, 9.8, 15 | 32 | 31 | 1,011 | 10,692 |
| 433 | 2 | 5.7, 12.4, 15 | 4.7, 10.2, 14 | 32 | 24 | 1,012 | 10,665 |
| 433 | 1 | 5.8, 16.6, 32 | 5.5, 24.7, 37 | 37 | 42 | 1,010 | 10,743 |

**Every other run was meant to be of `7ef9068b`, but our script named the new program in both checkouts.** So there is no alternating comparison. `7ef9068b` has taken 1,270 to 1,400 s of CPU on other such machines, with a moving p99 of 14 on a quiet one.
[Long beats](../decisions/long-beats.md) probably account for both the fall in CPU from the second pass's 1,270 s, and the rise in the commit p99 from its 9.5. A faster machine may account for some of the first.

These ran once each, in turn, on the development machine. All passed. `2617bca` had no LTO.

| build | steal | commit p99 | moving p99 | settle p99 | nodes' CPU, s | memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| `7ef9068b` | 106 | 86 | 50 | 128 | 1,498 | 12,606 |
| `2617bca` | 64 | 156 | 154 | 247 | 2,001 | 26,806 |
| `9edee44e` | 56 | 18 | 16 | 39 | 1,401 | 10,776 |

**On this one machine the CPU is 0.94 times that of `7ef9068b`, which misses 0.8.** So the six runs above may owe much to their machine.

## The festival

One run of `7dc9c11f`, with `--tls --client-cores 23-31` and a steal of 2. It passed, with 14 splits and 10 merges, and **missed its 50 ms**: the commit p50 was 15, its p99 156, the moving p99 397 and the settle p99 230.
The worst seconds were from 50 to 60, at about 540. The nodes blamed their syncs 573 times. It was not played with 100 million accounts.

## Zones, notices, failover and the feed

These ran once each at full size, on 32 EPYC cores that ran nothing else. The build was `a927df93` without LTO, which lacks [the festival's changes](../decisions/festival.md) and the fix of bug 263. All passed their checks.

| | steal | commit p50, p99 | moving p99 | longest wait | over 300, in a million | generator's lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `short-rush --consumers 4` | 22 | 7.4, 15 | 38 | 106 | 0 | 1.0 |
| `zone-out --tls --client-cores 21-31` | 5 | 11, 214 | 23 | 1,691 | 4,890 | 95 |
| `zone-out --tls --http --client-cores 22-31` | 20 | 15, 331 | 89 | **7,642** | 11,733 | 2.7 |
| `reclaimed --tls --client-cores 23-31` | 217 | 12, 55 | | 406 | 58 | 3.3 |
| `peak-failover` | 95 | 9.0, 20 | | 237 | 0 | 1.8 |

- **The feed** kept up with the whole rush, with a p99 of 41 from proposal to event.
- **A zone's loss misses its targets at full size.** After the first loss, on the climb, the p99 was under 300 within a second. After the second, at the peak, it stayed there only from 25 s on, or 23 over HTTPS, because the zone's return at 20 s passed it again.
  It stayed within twice its old value from 31 s on, against the 10 that are allowed. The nodes most often blamed waiting for a core. The wait of 7.6 s came just after that loss, and was not traced.
- **Notices.** One node left in 3.4 s, and three of one shard in 5.3 to 7.1. The payers of their shards waited 182 at most in the 2 s after a notice. The longest wait was probably within 10 s of the triple notice, whose worst second had a p99 of 280.
- **Failover.** The payers of the failed leader waited at most 174, 237, 184, 219, 95 and 213, for kills and pauses in turn. The p99 of all others rose by half at most.

`own-rush` was not reached.

## The three hard days

These ran at full size on `11976652`, which lacks only the fix of bug 263. They had 16 cores of a machine that was also compiling, so only their verdicts count. **All three passed.**

| | splits; merges | commit p99 | moving p99 | longest wait |
| --- | --- | --- | --- | --- |
| `sleeping-leader` | 5; 0 | 406 | 498 | 1,784 |
| `lagging-merge` | 0; 4 | 13 | 82 | 149 |
| `hot-prefix` | 22; 18 | 198 | 239 | 638 |

## The last checks

| check | on | result |
| --- | --- | --- |
| [From outside](../verification/independent-check-final.md) | `7dc9c11f`, and in part `9edee44e` | 109 promises held, 13 were broken and 7 not exercised. It found bug 264, and no loss or wrong answer within the fault model. |
| [Fresh seeds](../verification/final-seeds.md) | 55,400 on `7dc9c11f`, and 47,000 on `9edee44e` | Five failed: four waits for overdue holds, and a date by two wrong clocks. An earlier run found [bug 263](../bugs/263-a-late-capture-after-clocks-go-back.md). |
| The planted bugs | `7dc9c11f` | **341 of 342 were caught.** The one seed that guarded [bug 250](../bugs/250-a-restored-shard-leaves-receipts-undelivered.md) has drifted, and five minutes' search found no other. |
| 27 scripts of the bugs of 0.1.0 | `7dc9c11f` | 24 show no bug. Of the others, one does not wait out the lease, one takes a right refusal for a failed setup, and one starts a node without `--join`. |
| The README's commands, in a fresh clone on 2 cores | `7dc9c11f` | Both passed. The demo took 16 minutes with its build. The tests built for 23 minutes, and ran for 6 min 49 s. |

Not run on these builds: `own-rush`, `thousand-on-one`, the comparison with PostgreSQL, and anything on separate machines.
