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

## Look-ups

Seeds 70000000 to 70000100 of `single-slow-store` were traced, and 42 of them failed. **It is fixed in part.**

| change | seeds that fail |
| --- | --- |
| A caller asks again at once while its node searches. A refund's three searches begin together. | 16 of 100 |
| The simulator [reads a round's parts together](../verification/test-changes.md#with-the-fixes-of-look-ups-and-holds), as the real reader does. That changes the test, and not the system. | 13 of 200 |
| A node keeps each proof of absence for 3 s, a look-up follows eight links at once below a fork, and one that must wait for an entry begins before it. The judge allows a call its usual limit after a power cut. | 11 of 300, or 20 of 100 with reads in turn |

Of 1,000 fresh seeds from 80000000, 48 then failed. Two of those, 80000170 and 80000741, had no whole cut of the shipped log for 5.1 and 5.4 s, which was not traced.

**Wrong guesses.** The first backoff let every waiting call ask again at once, and `late-keys-wait-quietly` counted 6,341 retries a second, of 1,500 allowed. So a caller now makes 200 quick retries a second at most.
The first store of proofs let one lapse 3 s after it was first made, however it had grown since. `late-keys` then began slow look-ups again.

**Cost.** A refund that turns out to be a replay may have begun two searches for nothing. An old key that is found in its oldest file may have read seven others.

**What is left** is mostly the failover itself. In seed 70000142 a plain read took 1.03 s, with no look-up at all: the election's three requests took 0.25 s, and then one log mark took 0.46. Of 13 late seeds, 12 had a fault or its end within the call or just before it, and 3 were plain reads.
A thousand seeds have some thousands of failovers, and one request in a thousand takes over 0.3 s. So no change to look-ups can make them all pass, and the drills keep their allowance.

**Tests.** `a_refund_takes_as_long_as_the_slowest_of_its_three_searches` and `a_call_goes_on_soon_after_a_long_search_has_ended` failed without the fix.
