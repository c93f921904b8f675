# 1334. With no fault, a simulated cluster ships no whole cut

**Found by** seeds 1049 and 1059 of `disaster` at `314119ce`, in `pockets_and_fares_meet_faults_restores_and_salvages`. No release had it.

**How it shows.** No whole cut has every committed payment within 20 s. Both are restored clusters whose nodes keep 256 bytes of log, and that take a backup every two seconds.

**Cause.** A fresh base is offered at the first round after its copy is ready, and is of use only if its leader still has every entry after it. After a cut that was not whole, the next round came in 200 ms, but only ten times in a row: then a shard was taken to be down.
A restore uses up those ten as it loads. From then on each copy was ready within milliseconds, and waited a second. The backups' entries pushed its end out of memory, so the next round began another, for ever. A real cluster needs a full budget for logs, and one long gap, to do the same.

[Bug 1331](1331-a-gap-starves-the-fresh-base.md) had the same symptom, and was not the cause.

**Fixed.** Rounds stay hurried for as long as every key is served and a leader is copying to fill a gap. That costs five rounds a second for the time of the copy.

**Tests.** `cuts_become_whole_again_after_a_long_gap_though_a_copy_soon_loses_its_entries`, with a planted bug. Its first form passed without the fix too, since with a quick store the copy was ready within its own round. Both seeds passed with only this change, and are back in their sweep.
