//! Checkpoints, which keep the write-ahead log bounded.
//!
//! **Invariant:** the log is trimmed only when nothing before the trim is needed. A checkpoint first *restates*
//! all that the node knows, except applied entries, in one write. It then snapshots each replica in turn, at or
//! after the entry that it had applied at that moment. Once those snapshots are in the log, the older log can go.

use wire::Note;

use crate::{Effect, Node, env::wal::Record};

impl Node {
    /// Runs last in a turn, when everything that the replicas have is in the log.
    pub(crate) fn advance_checkpoint(&mut self) {
        let Some(needed) = &mut self.checkpoint else {
            // Checkpoint when the log is as large as the snapshots would be, so that about as many bytes go to each.
            // The size of the last snapshots would mislead: a shard shrinks to a third once it has forgotten the
            // opening of its accounts.
            let snapshot_bytes = self.replicas.values().map(|replica| replica.group.shard.copy_bytes()).sum();
            if self.cx.env.wal.bytes() > self.cx.env.config.limits.log_bytes.max(snapshot_bytes) {
                self.restate();
            }
            return;
        };
        needed.retain(|id, index| self.replicas.get(id).is_some_and(|replica| replica.snapshot_index() < *index));
        if let Some(replica) = needed.keys().next().and_then(|id| self.replicas.get_mut(id)) {
            replica.snapshots.save(&mut replica.group, &mut self.cx.budget.slots(&self.cx.delay), &mut self.cx.env);
        } else {
            self.checkpoint = None;
            self.cx.env.wal.after_sync(Effect::TrimLog);
            self.cx.env.wal.after_sync(Effect::Note(Note::Checkpointed));
        }
    }

    fn restate(&mut self) {
        let cx = &mut self.cx;
        // A trim deletes everything before the last restating write. One that is still held back would mistake this
        // write for its own, and delete too much.
        if cx.env.wal.holds_effects() {
            return;
        }
        cx.env.wal.flush(false, &mut cx.env.output.effects);
        cx.env.wal.append(&Record::Format(cx.env.format));
        let time = cx.clock.restate();
        let joined = cx.env.cluster_config.map(Record::Joined).into_iter();
        let joined = joined.chain(cx.quotas.restate());
        let tokens = self.tokens.all().cloned().map(Record::Token);
        let tombstones =
            self.tombstones.iter().copied().map(Record::Dropped).chain(self.lost_disks.restate(cx.env.format));
        let replicas = self.replicas.values().flat_map(|replica| replica.restate(cx.env.identity.boot));
        for record in joined.chain(time).chain(cx.hints.restate()).chain(tokens).chain(tombstones).chain(replicas) {
            cx.env.wal.append(&record);
        }
        cx.env.wal.flush(true, &mut cx.env.output.effects);
        let needed = self.replicas.iter().map(|(&id, replica)| (id, replica.group.applied.index));
        self.checkpoint = Some(needed.collect());
        cx.env.wake_by(cx.env.now);
    }
}
