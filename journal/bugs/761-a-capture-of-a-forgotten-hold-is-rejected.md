# 761. A listed capture is rejected if its hold has ended and been forgotten

**Found by** reading the fix of bug 556, and by independent testing of it.

**How it showed.** A hold was over a minute old, its capture was lost, and it expired during the salvage. The listed capture got 409 on every pass, and `hold_not_open` for good after the pause.

**Cause.** An admitted capture needs proof that its hold was opened, and only the shard's memory was asked.

**Fix.** The leader then looks the hold's key up, and proposes the capture again with its amount.

**Cost.** One more entry and one look-up for each such capture. A retry keeps no progress, so an archive at which the look-ups of its key and of its hold each outlast an attempt gets it "try again".

**What is left.** The amount travels where a refund's payment does, since a place of its own would need a new format. So a refund still needs its hold to be open or remembered.

**The tests** are `an_admitted_capture_is_paid_though_its_hold_has_ended_and_been_forgotten` and `known_bug_761_*`. The script is `761-forgotten-hold.py` in `scripts/salvage`.

## In format 6

**Fixed.** The look-up's finding has a field of its own, and a [reinstated](../decisions/reinstating.md) capture needs no amount of its hold. The test is `so_is_one_that_is_a_refund`.
