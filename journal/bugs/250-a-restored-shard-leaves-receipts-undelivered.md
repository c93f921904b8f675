# 250. A restored shard leaves a merged sibling's receipts undelivered

**Found by** seed 50121 of `--faults disaster`.

**Cause.** A leader lists its shard's streams whenever the marker or the layout changes. A shard that is being loaded has its final marker, and counts the receipts that it has got, but shows no stream.
So the list had only the shard's own. Receipts that a merge had brought just before the backup stayed in flight until the next leader, split or merge. No money was lost.

**Fix.** The sender does nothing until the shard is loaded.

**The tests** are that seed, which has drifted, and `a_restored_shard_delivers_receipts_of_both_streams_though_it_led_while_they_were_loaded`, which catches the planted bug and asserts each step of its story.
Five earlier scripts missed it. The receipts must span several slices of the backup, and must not reach their payee before its cut, or the load drops them as credited. Two `disaster` seeds of about 3,000 show it.
