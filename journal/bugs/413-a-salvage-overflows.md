# 413. A salvage of the largest supply halts, and cannot finish

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** With a supply of 2^53 - 1, it failed after the halt, and so did its rerun. It was run once, and passed its control.

**Cause.** By reading: it credits before it rebuilds debits, so a sum overflows.

**Fix.** It is open. No fix has been tried.

**Test.** `overflow.py` in [scripts/salvage](scripts/salvage), as `python3 SCRIPT BINARY [--control]`. CI has no test of it yet.
