# 411. A salvage believes old copies of lost disks

**Found by** independent testing of the operator's tools, on `158f405f`.

**How it showed.** With snapshots from before the latest backup, a rider had 100 of 530 and a key paid twice. With later ones a freeze and a hold were dropped, and no range was exposed. Each showed once, and passed its control.

**Cause.** As first read: unvouched disks pass for a majority. When that is demoted, the backup's shard is not offered in its place, and only a missing entry demotes it.

**Fix.** An unvouched disk never counts towards a majority, even if every voter is there. Any archived record that is later than a copy's present demotes it.
The pure function now asks for the backup's shards itself, after the tails and the demotions. Before, the real program chose them first, and the simulator offered all, so no seed could see this.

**The same mistake elsewhere.** A majority whose unapplied tail gave half of its keys to a lost shard counted as having them, so they began from nothing.

**Cost.** A shard most of whose nodes reboot between the halt and the copy is named as exposed, though it has lost nothing. The backup's shards are read one at a time.

**Tests.** `the_backup_takes_the_place_of_a_majority_that_is_older_than_it`, the two after it, and `disks_that_may_be_old_copies_are_no_majority`. The first script is `old_disks.py` in `scripts/salvage`.
