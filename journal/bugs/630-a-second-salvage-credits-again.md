# 630. A second salvage credits an undecided payment again

**Found by** independent testing of two salvages in a row.

**How it showed.** The first lacked the file with a shop's credit, and left the key undecided. The second lacked no file, rebuilt the payment from its fee's credit, and credited the shop again.

**Cause.** A salvage knew only the undecided dates that it had set itself.

**Fix.** That of [bug 555](555-an-undecided-refund-is-made-again.md): its look-ups now say that such a key is undecided. Its report also has the earlier date. The payer of such a key stays undebited.

**The test** is `a_second_salvage_leaves_the_first_ones_keys_undecided_*`. The script is `second_salvage.py` in `scripts/salvage`.
