//! Checkpoints, which keep the write-ahead log bounded.
//!
//! **Invariant:** the log is trimmed only when nothing before the trim is needed. A checkpoint first *restates*
//! all that the node knows, except applied entries, in one write. It then snapshots each replica in turn, at or
//! after the entry that it had applied at that moment. Once those snapshots are in the log, the older log can go.

use std::collections::BTreeMap;

use wire::{Note, ReplicaId};

use super::set::Replicas;
use crate::{
    Effect, Tokens,
    cluster::lost_disks::LostDisks,
    context::Context,
    env::{Env, wal::Record},
};

/// A node whose snapshots are small does not let its log reach the limit. It checkpoints once the log is this many times
/// their size, and at least `MIN_LOG_BYTES`. Every sync takes a block, so even a quiet node's log would reach any limit.
/// A node that is short of disk checkpoints once the snapshots are only this many times the log.
const LOG_PER_SNAPSHOT: u64 = 8;
const MIN_LOG_BYTES: u64 = 8 << 20;

/// A fast log needs the disk's bandwidth for itself, so its checkpoint is put off. But not once it is this many times the
/// snapshots, since a start must replay it.
const MAX_PUT_OFF_LOG_PER_SNAPSHOT: u64 = 5;
/// Nor once the log takes one part in so many of the memory, into which a start reads it, or of the disk's free space, which
/// other nodes may share.
const MEMORY_PER_PUT_OFF_BYTE: u64 = 4;
const FREE_PER_PUT_OFF_BYTE: u64 = 16;
/// However large the snapshots are, a checkpoint is due once the log would take one part in this many of a starting process.
const RESIDENT_PER_LOG_BYTE: u64 = 4;

#[derive(Default)]
pub(crate) struct Checkpoint {
    /// During a checkpoint, the replicas that still need a snapshot, and the index that each must reach.
    needed: Option<BTreeMap<ReplicaId, u64>>,
}

/// Whether a fast log may go on growing, though it is due a checkpoint.
fn has_room_to_grow(snapshot_bytes: u64, env: &Env) -> bool {
    // Each disk uses its own share of these limits, from a half to all. Otherwise nodes with even loads would checkpoint together.
    let share = 0.5 + f64::from(env.identity.disk.0 as u8) / 512.0;
    let room = (env.config.memory_bytes / MEMORY_PER_PUT_OFF_BYTE).min(env.free_bytes / FREE_PER_PUT_OFF_BYTE);
    let max_log_bytes = room.min(MAX_PUT_OFF_LOG_PER_SNAPSHOT * snapshot_bytes);
    (env.wal.bytes() as f64) < share * max_log_bytes as f64
}

impl Checkpoint {
    /// Runs last in a turn, when everything that the replicas have is in the log.
    pub fn advance(&mut self, replicas: &mut Replicas, tokens: &Tokens, lost_disks: &LostDisks, cx: &mut Context) {
        let Some(needed) = &mut self.needed else {
            // Checkpoint when the log is as large as the snapshots would be, so that about as many bytes go to each.
            // The size of the last snapshots would mislead: a shard shrinks to a third once it has forgotten the
            // opening of its accounts.
            let snapshot_bytes: u64 = replicas.values().map(|replica| replica.group.shard.copy_bytes()).sum();
            let limit = cx.env.config.limits.log_bytes.min(MIN_LOG_BYTES.max(LOG_PER_SNAPSHOT * snapshot_bytes));
            let early_limit = MIN_LOG_BYTES.min(limit / LOG_PER_SNAPSHOT).max(snapshot_bytes / LOG_PER_SNAPSHOT);
            let bytes = cx.env.wal.bytes();
            let is_put_off = || cx.log_pace.grows_fast(cx.env.now) && has_room_to_grow(snapshot_bytes, &cx.env);
            let most = cx.env.config.limits.max_resident / RESIDENT_PER_LOG_BYTE;
            let is_due = bytes > limit.max(snapshot_bytes) && !is_put_off() || bytes > most;
            if is_due || bytes > early_limit && cx.env.is_short_of_disk {
                self.restate(replicas, tokens, lost_disks, cx);
            }
            return;
        };
        needed.retain(|id, index| replicas.get(id).is_some_and(|replica| replica.snapshot_index() < *index));
        if let Some(replica) = needed.keys().next().and_then(|id| replicas.get_mut(id)) {
            replica.snapshots.save(&mut replica.group, &mut cx.budget.slots(&cx.delay), &mut cx.env);
        } else {
            self.needed = None;
            cx.env.wal.after_sync(Effect::TrimLog);
            cx.env.wal.after_sync(Effect::Note(Note::Checkpointed));
        }
    }

    fn restate(&mut self, replicas: &Replicas, tokens: &Tokens, lost_disks: &LostDisks, cx: &mut Context) {
        // A trim deletes everything before the last restating write. One that is still held back would mistake this
        // write for its own, and delete too much.
        if cx.env.wal.holds_effects() {
            return;
        }
        cx.env.wal.flush(false, &mut cx.env.output.effects);
        cx.env.wal.append(&Record::Format(cx.env.format));
        let time = cx.clock.restate();
        let joined = cx.env.cluster_config.map(Record::Joined).into_iter();
        let joined = joined.chain(cx.quotas.restate()).chain(cx.rebuilds.all().map(Record::Rebuilt));
        let joined = joined.chain(replicas.posts.all().map(Record::Post));
        let tokens = tokens.restate();
        let tombstones = replicas.tombstones().map(Record::Dropped).chain(lost_disks.restate());
        let states = replicas.values().flat_map(|replica| replica.restate(cx.env.identity.boot));
        for record in joined.chain(time).chain(cx.hints.restate()).chain(tokens).chain(tombstones).chain(states) {
            cx.env.wal.append(&record);
        }
        cx.env.wal.flush(true, &mut cx.env.output.effects);
        let needed = replicas.iter().map(|(&id, replica)| (id, replica.group.applied.index));
        self.needed = Some(needed.collect());
        cx.env.wake_by(cx.env.now);
    }
}

#[cfg(test)]
mod tests {
    use wire::DiskId;

    use super::*;
    use crate::{Config, Identity, env::wal::Wal, testing};

    const GB: u64 = 1_000_000_000;

    #[test]
    fn a_fast_log_outgrows_the_snapshots_only_with_room_to_spare() {
        let may_grow = |log_gb, memory_gb, free_gb, disk| {
            let config = Config { memory_bytes: memory_gb * GB, ..testing::config("a") };
            let identity = Identity { disk: DiskId(disk), ..testing::IDENTITY };
            let mut env = Env::new(config, identity, None, Wal::new(log_gb * GB, 1), Default::default());
            env.free_bytes = free_gb * GB;
            has_room_to_grow(GB, &env)
        };
        assert!(may_grow(2, 64, 1000, 0));
        assert!(!may_grow(3, 64, 1000, 0), "the log is too long to replay");
        assert!(!may_grow(2, 12, 1000, 0), "the memory is too small");
        assert!(!may_grow(2, 64, 50, 0), "the disk is too small");
        assert!(may_grow(3, 64, 1000, u64::MAX), "two disks have the same limits");
    }
}
