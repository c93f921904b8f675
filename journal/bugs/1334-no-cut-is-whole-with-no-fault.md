# 1334. With no fault, a simulated cluster ships no whole cut

**Found by** seeds 1049 and 1059 of `disaster` at `314119ce`, in `pockets_and_fares_meet_faults_restores_and_salvages`.

**How it shows.** No whole cut has every committed payment within 20 s. The symptom is that of [bug 1331](1331-a-gap-starves-the-fresh-base.md), whose fix may be incomplete, or may be the cause.

**Open.** It has not been traced. Both seeds are left out of that sweep, and `known_bug_1334_*` expects them to fail.
