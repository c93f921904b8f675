# 2032. Holds and caps ran every replica out of memory

**Found by** independent testing of the limits.

**How it showed.** With no fault, three nodes of 1 GiB and 3.5 million accounts passed their memory at 1.8 million holds, and went into a crash loop. By their own count they were 64% full.

**Cause.** A hold, a cap or a label was weighed against the 96 bytes that an account is allowed, and not the 32 that it takes. So those could fill all of `--memory`, and left nothing for history, the log or a copy. A first freeze, a closing and a new currency were never refused.

**Fix.** All of them [are weighed in bytes](../decisions/counting-bytes.md), every command has a cost, and the process's own size is the backstop. The same run now refuses at 906,000 holds, with 674 MiB.

**Tests.** `a_shard_counts_the_memory_and_the_snapshot_that_it_takes`, in `crates/ledger/tests/rules/footprint.rs`. `a_full_node_takes_first_freezes_until_it_holds_twice_its_limit` and
`a_node_that_is_pressed_for_memory_gets_nothing_that_lasts_and_its_shards_still_pay`, in `crates/sim/tests/suite/room.rs`, and the planted bug `resident-size-is-ignored`.

**Cost.** A node takes about a quarter as many holds or caps, a third as many labels, and two thirds as many accounts with long ids. Their shards split sooner. A node that was over the new limit refuses from its upgrade on. No format changes.
