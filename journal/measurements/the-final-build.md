# The final build of format 4

Times are in ms. *Steal* is the seconds for which the host kept the cores waiting, and a run with over 60 counts for no target.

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
