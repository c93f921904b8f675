# 417. A frozen cashier with a surplus stops every refill

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** Another cashier's top-up was rejected for good. It was run once, with no control. The fix of bug 387 may have ended it.

**Cause.** By reading: the refill fails before any draw.

**Fix.** It is open. No fix has been tried.

**Test.** `frozen_cashier.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
