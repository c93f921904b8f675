# Seeds of `--faults single` with credentials

These seeds have no credentials. They were run once with a call of `World::require_tokens` added, to see whether the checks of tokens delay anyone.

**Seed 27 waited 2.01 s on `Crowded`, but not for a token.** At `769965da` an account opened a hold of 1 s at 5.35 s, and its leader was paused from 6.27 s to 8.69 s. A payment at 6.90 s needed the held money.
The new leader refused it at once six times, amid splits and merges, as `awaits_expiry` does while it cannot tell whether a hold has ended. `e49d634c` ends holds without a dead node's stopwatch.
With that commit and the three before it about logged time applied to `769965da`, the seed has the same pause, passes, and tells no caller `Crowded`. Its calls differ then, so this is no exact replay.

**At `eb34c0a1`, 458 seeds of 460 pass.** The other two miss a limit of 1 s, and pass without credentials, where the timing differs. They are open. In each, a fault begins while the last one's victim still lacks a snapshot:

| Seed | Wait | The fault before | The next fault | The snapshot is restored |
|---|---|---|---|---|
| 79 | 1.002 s | n1 is cut off until 11.77 s | the leader is cut off at 11.84 s | 12.85 s |
| 306 | 1.027 s | n2's disk hangs until 4.93 s | n1's disk is slow from 5.06 s to 6.21 s | 6.23 s |

Why those snapshots took over a second was not traced.
