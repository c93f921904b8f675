# 77. An outcome can be dated about a second before it was asked for

**Found by** the simulator's seeds.

**How it showed.** A search of ordinary seeds from 7,000,000 on `b1216dc7` was stopped at about its 30,000th, and three had failed. In each a payment's record was dated 0.3 to 1.3 s before its first call, which
the rule of [bug 6](06-holds-expire-early.md) forbids. That was the only failure that they reported.

**Cause.** Not traced. In seeds 7019048 and 7029068 one node's clock had just been set back by two thirds of a second, and slowed to a quarter of its rate. That is within the second in which clocks are taken to agree,
so its node may have seen no reason to poll. In seed 7014410 two machines of three had been suspended in turn, for under 2 s each.

**What is left.** No fix has been tried. A hold should not be affected, since it expires by its date only if a poll confirms that.

**Test.** `known_bug_77_no_outcome_is_dated_before_its_call`, in `crates/sim/tests/seeds.rs`, replays those seeds.
