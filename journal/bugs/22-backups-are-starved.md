# 22. Audits, or handoffs, keep every backup from completing

**Found by** the review of `c61c1d0`.

## Audits

**How it showed.** With 420 audits a second, which a `read` token's default rate allows, and a store that took 0.4 s over a write, the backup of an idle ledger failed after 33 s.

**Cause.** Every audit takes a cut, and each cut added an ending to every copy. An upload remembered only its latest 64, so the audits pushed out the one that was being stored.

**Fix.** An upload forgets no cut. A run of cuts that end in one part is kept as one entry, so the list grows with the parts and not with the audits. Keeping only the cut that was last
asked for would have left a race, since the question can arrive 64 audits after the cut.

A reader could still have swollen the copies until the store fell behind, since an ending holds all of a shard's cursors. So a backup now draws only multiples of 4,096, and from format 3
a copy has endings only for those. Until then a node of the earlier release may draw any number, and every cut has its ending.

**Tests.** `a_backup_is_completed_among_500_audits_a_second` in `crates/sim/tests/backups.rs`, in both formats, and `audits_add_nothing_to_a_copy` in `crates/ledger/tests/rules/backups.rs`.

## Handoffs

**How it showed.** [The design](../decisions/backups.md) had foreseen it. In the simulator, with 32 shards, hops of 10 ms and 20 handoffs a second, a backup lost 64 cuts and was given up.

**Cause.** A cut is lost if any handoff ends between the round that finds every copy ready and the cut itself. Nothing made a moment without one.

**Fix.** A leader that has seen a backup lose 8 cuts begins no handoff until that backup ends. Only not counting lost cuts would have turned the failure into an endless wait.

That first fix fell short. A cut was drawn only when every copy was ready, and with a split every 50 ms no round found them so: the backup lost no cut, and waited for ever. Now, once every
key has had a copy that was ready, each round that finds another new shard draws a cut too. The leaders count it as lost, and the backup does not count it as a setback.

**Test.** `a_backup_is_completed_though_every_round_finds_a_new_shard`, in `crates/sim/tests/backups.rs`. It fails without either half of the fix.

**Cost.** After 8 lost cuts, splits and merges wait for the rest of the backup. That is the time to copy the newest shards and store the cut, or about a minute if a shard then goes down.
Payments do not wait.

**What was tried to break it.** Over 30 backups of real processes among splits and merges each completed and were restored. Somebody else then ran backups one after another for 50 s on four nodes, among 50,000 audits from a `read` token,
920 splits and merges, and 8 kills of the other nodes. All 147 completed, in 0.6 s at most, and `backups check` found each sound. The shards were small, and the archive was a local folder.
