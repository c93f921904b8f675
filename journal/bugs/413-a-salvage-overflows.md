# 413. A salvage of the largest supply halts, and cannot finish

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** With a supply of 2^53 - 1, it failed after the halt, and so did its rerun. It was run once, and passed its control.

**Cause.** As first read: it credits before it rebuilds debits, so a sum overflows.

**Fix.** A credit that cannot be stored waits for its account's rebuilt debits. Debiting first everywhere would have the loss account advance money that is on its way. It costs nothing.

**What is left,** by reading: a salvage that must raise a supply which is the largest already. That takes an empty reserve and empty cashiers, with 2^53 in wallets.

**Test.** `a_salvage_of_the_largest_supply_finishes`. The first script is `overflow.py` in `scripts/salvage`.
