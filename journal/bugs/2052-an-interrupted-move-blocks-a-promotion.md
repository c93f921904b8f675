# 2052. After an interrupted move of the fence, a promotion needs the lost region

**Found by** independent testing of the standby, on `0765af22`.

**How it showed.** `fence --move-to` was interrupted after its link. Every check passed, and a later promotion never ended.

**Cause.** Only another change or a restore finished the move, which needs the old place.

**Fix.** The standby finishes it, and its status fails until it has.

**Tests.** `a_standby_mends_a_copy_that_lacks_history_and_finishes_a_move_of_the_fence`.

**Cost.** One read every 2 s. Without a standby, a restore still finishes the move itself.
