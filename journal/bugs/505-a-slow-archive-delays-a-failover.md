# 505. A slow archive takes a failover over a second

**Found by** independent testing of the fix of bug 17, which caused it. It is open.

**How it shows.** With an archive that takes 0.25 s and round trips of 60 ms, a leader whose disk hangs is replaced in 1.06 to 1.10 s, where `158f405f` took 0.60 to 0.65. The script is `scripts/stand-ins/failover.py`.

**Cause.** A winner waits for the archive. The first fix gave up after 0.5 s, which let a balance be spent twice. [Log marks](../decisions/log-marks.md) never give up, so this is now worse:
two requests to read, and two each for the vote, the first entry and the first payment.

**Why no fix is possible.** A winner that lacks a vote must hear from the archive before it overwrites anything, and the archive must have its first payment before that is answered. The journal of log marks has the two histories for each.
So an archive that takes half a second breaks promise 8 in any design that keeps promise 1. Fewer requests would only move that bound.

**Test.** `known_bug_505_*`.

**With [crews](../decisions/crews.md),** `--faults single-slow-store` still failed under 22 seeds of 57. The two worst were traced, with waits of 4.3 and 5.0 s. No fault was in force during either.
Both were refunds, among shards that split and merged twice a second. So look-ups in the archive are the likely cause of most that is left, and not log marks.

**Once the drills had a ceiling,** `late-keys` missed it in one run of two, on busy cores: [one replay waited out an outage of the archive](../verification/test-changes-format-6/ceilings.md#what-the-ceiling-found-at-once), 5.8 s beyond its limit. It may not be this bug.
