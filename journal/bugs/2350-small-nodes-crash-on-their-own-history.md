# 2350, 2351 and 2353. Small nodes ran out of memory on their own history, and on currencies

**Found by** independent testing at the limits of memory, on `b3e6f29b`, with a watcher that killed any node over its `--memory`. **Fixed.**

| bug | how it showed | cause | fix |
| --- | --- | --- | --- |
| 2350 | After an outage of the archive, each leader of 512 MiB in turn died as it wrote a backlog of payments with one fee. The shard stayed down. | A write was bounded in rows, and a row with fees is ten times a plain one. | It is bounded by the rows' weight too. |
| 2351 | Each leader of 256 MiB in turn died as it packed a day that was a week old, with no load. | A pack had 64 MiB on any node, and a packer holds it twice. | A pack has a sixteenth of `--memory` at most. |
| 2353 | 2.5 million accounts in 1,000 currencies filled nodes of 512 MiB at 45% of their limit. The idle cluster refused freezes. | A bucket's sum for each currency was not counted. | Each beyond its first counts as 40 bytes. [2251's fix](2251-the-archives-cache-fills-a-small-node.md) lets the freezes through. |

**Cost.** Payments with fees make more and smaller files on a small node. A node with under 1 GiB makes smaller packs, and leaves loose a file of over a 64th of its memory. It still reads a larger node's pack whole, once, to check it.
Accounts in very many currencies count up to twice as much. `load` does not foresee that, so its plan may be too small for them.

**Tests.** `a_backlog_of_payments_with_fees_is_written_in_parts_that_a_node_has_memory_for`, `a_small_node_makes_small_packs_and_leaves_larger_files_loose`, and `it_counts_each_buckets_sums_of_many_currencies`.
