# 250. A restored shard leaves a merged sibling's receipts undelivered

**Found by** seed 50121 of `--faults disaster`.

**Cause.** A leader lists its shard's streams whenever the marker or the layout changes. A shard that is being loaded has its final marker, and counts the receipts that it has got, but shows no stream.
So the list had only the shard's own. Receipts that a merge had brought just before the backup stayed in flight until the next leader, split or merge. No money was lost.

**Fix.** The sender does nothing until the shard is loaded.

**The test** is that seed, in `a_restored_shard_delivers_the_receipts_that_it_had_from_a_merge`. A script that took a backup at each of 130 moments around a merge did not reach the bug, so a planted bug shows when the seed has drifted.
