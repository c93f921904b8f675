# 179. A capture is paid after its hold's expiry, when clocks leap in turn

**Found by** [the outside check](../verification/independent-check-zones.md), once promise 25 no longer allowed 50 ms.

**How it showed.** In `holds_through_leaps` and `holds_through_leaps_of_callers_too`, 24 captures were paid after `expires_at` by the nodes' clocks, and after the lifetime that was asked for.
Most were about 60 ms late, and one 2.8 s. All came in the 10 s after most clocks had first leapt by 30 s, one node before the others. Each hold was closed once, and the books balanced.

**It is open, and not traced.** Those two scenes are its only test.
