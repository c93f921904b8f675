# 424. Without one file, a salvage rebuilds a quiet shard's old payment

**Found by** independent testing of the fix of bug 422.

**How it showed.** The survivor had a purchase of 100 with a fee of 2, from 11 seconds before the loss, and its file was missing. It was rebuilt as the fee alone, its retry got `idempotency_conflict`, and the guide's remedy left the seller with 200.

**Cause.** The fix of 422 compared the credit's date with the window's start, which is early on purpose: it lies before the median of the last 15 keys.

**Partial fix.** The credit is compared with the survivor's committed present, less the 5 seconds by which clocks may differ. With no margin, a payee's slow clock would hide a debit that is really lost. It costs nothing.

**Still open** for a credit from those 5 seconds or later, and if the survivor's clock was ahead or the clocks have stepped back. The script still fails, with another `sequence` in the retry. Probably its idle shard has committed nothing over 5 seconds after the purchase.

**The tests** are `a_quiet_shards_old_payment_is_not_rebuilt_though_its_debits_file_is_missing`, and `known_bug_424_*` for the rest.

**To see it,** run `quiet_shard.py` in [scripts/salvage](scripts/salvage).
