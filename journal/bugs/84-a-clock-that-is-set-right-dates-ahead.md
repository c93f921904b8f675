# 84. A clock that was under a second behind, and was set right, dated entries ahead

**Found by** a tester of the promises, on real processes. No release had this bug.

**How it showed.** A leader's wall clock was 0.9 s behind for 1.5 s, and then right again. For about 0.15 s its entries were dated 0.9 s after their own answers, which was later than any clock had shown.

**The cause.** A wall clock that steps forward looks just like a monotonic clock that has stood still. So the fix of [bug 6](06-holds-expire-early.md) carried every reading forward by the step, until it was renewed. Only a step of over a second made the node wait for fresh ones.

**The fix.** Only the [watermark](77-entries-dated-a-second-early.md) is carried forward now. If the node's two clocks part by over 50 ms at once, and the watermark is then ahead, entries wait for the answers to a challenge, which tell the two cases apart.

**The test** is `a_clock_that_was_a_little_wrong_...`, in `crates/sim/tests/hold_clocks.rs`.

**What it cost.** A round trip before the next entry, after such a step.

**What was tried to break it.** The seeds of `--faults clocks`, which have many small steps and short suspensions.

**On real processes.** Wall clocks of leaders and followers were set back by 0.1 s to an hour and then set right, also with another node down. With most clocks right and up, no entry was dated later than a clock had shown.
