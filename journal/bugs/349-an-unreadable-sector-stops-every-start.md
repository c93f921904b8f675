# 349. A torn sector that could not be read stopped every start

**Found by** independent testing of power cuts.

**How it showed.** The sector that was being written gave `EIO` afterwards. The node exited at every start, though all that it had synced was whole.

**Cause.** Replay read a segment in one call, and any error stopped the node.

**Fix.** After `EIO` it reads block by block. A block that fails twice, around a good read of the label, counts as zeros. So it is a broken record at the log's end, and damage before that.

**Test.** `nor_does_one_that_leaves_that_block_unreadable` failed without it.

**Elsewhere.** An unreadable snapshot or head still stops the node. No power cut tears those, so the disk is failing, and should not be filled again.

**Cost.** None on a sound disk.
