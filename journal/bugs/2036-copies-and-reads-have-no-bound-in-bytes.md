# 2036. Splits, parcels and reads had no bound in bytes

**Found by** independent testing of handoffs and of the limits, partly by reading.

**How it showed.** A split on the giver's own nodes took them from 875 MiB to 1.7 GiB, of 1 GiB. Sixteen searches added 500 MiB to a node, and 150 readers of the feed 760. By reading, a parcel of 81,920 accounts' labels would not fit in a frame.

**Cause.** Each was bounded by a count of things whose sizes differ fifty times. A node that holds the giver was exempt from every check of a handoff's memory.

**Fix.**

- With [true weights](../decisions/counting-bytes.md) a split takes a full node to half of its memory. A handoff on the giver's own nodes is aborted if one is overfull, or pressed for memory.
- A leader asks for fewer records in a parcel, by their mean size, and for no more than 32 MiB by the largest. A snapshot's slice counts a long change by its bytes.
- A node reads the archive for one search or replay for each 32 MiB that it can spare. While it is pressed for memory it refuses lists, searches and the feed.
- A shard's answer to the feed ends at 512 KiB, and a page with the round that takes it to 4 MiB. A list ends at 1 MiB of labels. A search's 200 payments have no labels, and so about 200 KB at most. `a_page_of_long_events_is_bounded_in_bytes` tests the feed's.
- A checkpoint is due once the log is 22% of `--memory`, since a start reads it whole.

**Tests.** `a_step_of_a_copy_is_about_as_long_whatever_the_shard_holds` and `no_parcel_can_outgrow_a_frame`, in `crates/ledger/tests/rules/footprint.rs`, and `a_node_that_is_pressed_for_memory_gets_nothing_that_lasts_and_its_shards_still_pay`, in `crates/sim/tests/suite/room.rs`.
`the_log_is_kept_short_enough_for_a_start_to_read_it_into_memory` is there too, and `no_more_begin_than_the_node_has_memory_for_but_one_always_does` in `crates/node/src/context/errands.rs`.

**Cost.** A copy of labelled accounts takes more steps. A node of 512 MiB that is full of holds cannot split on its own machines. A node whose snapshots take over 22% of its memory checkpoints more often.

**What stays open.** A rebooted node holds a shard twice for a while, which can pass `--memory` if autoscaling is off and that shard fills the node.
