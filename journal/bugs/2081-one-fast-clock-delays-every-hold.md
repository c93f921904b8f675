# 2081. One caller's fast clock delayed everybody's holds

**Found by** a check of clients' records under faults, on `0765af22`. **Fixed.**

**How it showed.** While the store hung, one caller's keys were 3 s ahead. Other callers' holds then took 0.9 s, in place of 0.2.

**Cause.** A key that is ahead waits 900 ms for the store's clock, and an opening 200. They shared a queue, of which only the front was looked at.

**Fix.** There is a queue for each length of wait. It costs nothing.

**Test.** `a_key_that_is_ahead_delays_no_other_hold_while_the_store_hangs` failed without the fix.
