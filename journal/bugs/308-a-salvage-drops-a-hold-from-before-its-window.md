# 308. A salvage drops a hold from before its window

**Found by** independent testing of the operator's tools.

**How it showed.** An account with 100 had a confirmed hold of 60. A deposed leader's tail had another of 30, and the archive a payment of 40. The salvage released the hold of 60.
A hold whose release was not recorded, as in format 3, did the same.

**Cause.** When the holds did not fit, the replay released the first to expire, which is usually the oldest.

**Fix.** An archived record that leaves no room for a tail's hold refutes the tail. Otherwise a hold from before the replay is closed only if it must have ended: it has expired, or is more than the whole balance.
Beyond eight holds, only those of the replay or the tail are closed. The loss account funds the rest.

**What lost.** Releasing the newest hold first mends both cases that were seen. But of two holds from before the window, it may release the one that is still open.

**Cost.** The loss account advances money for holds whose releases were not recorded.

**The tests** are `an_archived_payment_that_leaves_no_room_for_a_tails_hold_refutes_the_tail` and `holds_whose_releases_were_not_recorded_do_not_push_out_an_older_one`. 600 seeds of `salvage` pass.

`old_hold.py` in `scripts/salvage` is the first script, with `resume` added. It no longer shows the bug. Its case of format 3 cannot be run, since no cluster serves in that.
`158f405f` still shows it by that script.
