# 760. A listed capture of an ended hold passes a freeze with any amount

**Found by** following a lead from independent testing of the fix of bug 556, which had brought it.

**How it showed.** A frozen card's hold of 50 was captured with `up_to` 900, and paid 50. A salvage lost that, and the hold ended. Sent again under `resume --only`, it paid 900.

**Cause.** Such a capture was judged as a plain payment of a card that is not frozen.

**Fix.** It is judged as if its hold were open, so it passes a freeze by the hold's amount.

**Cost.** A capture that took more than its hold must be sent again before the later freeze, as any payment must. A key that is listed by mistake can still take the hold's amount.

**The test** is `an_ended_hold_takes_an_admitted_capture_past_a_freeze_only_by_its_own_amount`. The script is `760-frozen-capture.py` in `scripts/salvage`.
