# 1955. A rotation leaves the standby on the old credentials

**Found by** independent testing on real processes, on `da12cf7d`. No release had it.

**How it shows.** Neither guide named the other. After a whole rotation `standby status` passed. The next promotion shut out every caller, and the retired secret paid from the reserve.

**Fixed.** Each sign of life has 16 bits of a keyed hash of each of the node's secrets, and `standby status` fails while its own differ. The guide to rotations now includes the standby's machines.
A promotion is not refused for it, since old credentials in a disaster are better than no ledger. The first two steps of a rotation have the same secrets, so a standby that misses only the second is not noticed until the third. It serves every caller until then.

**Test.** `a_standby_is_not_ready_while_it_accepts_a_secret_*`.

**A promotion is now refused too,** unless it has `--despite-credentials`, and a switch-over always. The same test checks both.
