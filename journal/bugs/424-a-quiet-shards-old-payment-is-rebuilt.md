# 424. Without one file, a salvage rebuilds a quiet shard's old payment

**Found by** independent testing of the fix of bug 422.

**How it showed.** The survivor had a purchase of 100 with a fee of 2, from 11 seconds before the loss, and its file was missing. It was rebuilt as the fee alone, its retry got `idempotency_conflict`, and the guide's remedy left the seller with 200.

**Cause.** The fix of 422 compared the credit's date with the window's start, which is early on purpose: it lies before the median of the last 15 keys.

**Still open.** The credit should be compared with the survivor's committed present.

**To see it,** run `quiet_shard.py` in [scripts/salvage](scripts/salvage).
