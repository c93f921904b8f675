# 230. A salvage keeps a freeze, thaw or release that was never committed

**Found by** seed 42 of `--faults salvage`, whose feed had a payment between a freeze and its thaw.

**Cause.** The only survivor had a tail that a later leader had overwritten. A salvage drops a tail that the archive contradicts, but it compared only entries and outcomes.
So the tail's freeze took the version of the archived one. A tail's thaw could do the same, and leave open an account whose freeze was confirmed and archived.

**Fix.** Every event is compared: openings, freezes, thaws and the ends of holds too. A tail is also dropped if the archive shows that an account spent while the tail has it frozen.

**What is left.** A tail's freeze, thaw or release stays if the archive has nothing against it, as a tail's payment does. Its caller had sent it, and had got no answer from that leader.
Since [bug 321](321-after-a-salvage-caps-and-freezes-do-not-hold.md), such an account pays nothing until the operator has sent the confirmed freezes again, and resumed it.

**The tests** are `an_archived_freeze_wins_over_a_thaw_in_an_overwritten_tail` and the one after it, in `crates/ledger/tests/rules/salvage.rs`.
