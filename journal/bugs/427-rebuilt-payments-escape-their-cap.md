# 427. Rebuilt payments escape their cap, though they are sent again in order

**Found by** independent testing of the fix of bug 321.

**How it showed.** A rebuilt batch of 400 had filled a cap of 400, yet 557 was paid under it, and 603 in a second run. With 15 names of caps and a rebuilt payment under a 16th, 140 was paid under 100.

**Cause.** `Caps::add_once` keeps two blocks of 53 sequence numbers and skips lower ones, and debits are rebuilt in the order of their credits' dates and their keys. It also checks the room for both names before it adds either, so the hidden name takes the last place.

**Fix.** There is one bit set for each block, and they count as no names. They are known by a period that no caller can give, so none can reach them by a name either. Each costs the memory of one cap, until the account is closed. [The decision](../decisions/what-a-credit-keeps.md) says why credits do not keep the cap.

**The tests** are `a_cap_counts_each_of_many_rebuilt_payments_once_in_any_order` and `the_last_name_of_a_cap_counts_a_rebuilt_payment`. The first scripts are `batch_cap.py` and `cap_names.py` in `scripts/salvage`.
