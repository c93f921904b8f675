//! Checkpoints, which keep the write-ahead log bounded.
//!
//! **Invariant:** the log is trimmed only when nothing before the trim is needed. A checkpoint first *restates*
//! all that the node knows, except applied entries, in one write. It then snapshots each replica in turn, at or
//! after the entry that it had applied at that moment. Once those snapshots are in the log, the older log can go.

use std::{collections::BTreeMap, time::Duration};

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

/// A checkpoint is put off while its snapshots would come to more than this for each second since the last. A log that grows
/// faster needs the disk's bandwidth for itself.
const MAX_SNAPSHOT_BYTES_PER_SECOND: f64 = 5e6;
/// But not once the log is this many times the snapshots, since a start must replay it.
const MAX_PUT_OFF_LOG_PER_SNAPSHOT: u64 = 5;
/// Nor once the log takes one part in so many of the memory, into which a start reads it, or of the disk's free space, which
/// other nodes may share.
const MEMORY_PER_PUT_OFF_BYTE: u64 = 4;
const FREE_PER_PUT_OFF_BYTE: u64 = 16;

#[derive(Default)]
pub(crate) struct Checkpoint {
    /// During a checkpoint, the replicas that still need a snapshot, and the index that each must reach.
    needed: Option<BTreeMap<ReplicaId, u64>>,
    /// When the last one began, or else when the node started.
    began: Duration,
}

/// Whether a checkpoint that is due by its sizes had better wait, if it has `rested` for so long.
fn is_put_off(snapshot_bytes: u64, rested: Duration, env: &Env) -> bool {
    // Each disk uses its own share of these limits, from a half to all. Otherwise nodes with even loads would checkpoint together.
    let share = 0.5 + f64::from(env.identity.disk.0 as u8) / 512.0;
    let room = (env.config.memory_bytes / MEMORY_PER_PUT_OFF_BYTE).min(env.free_bytes / FREE_PER_PUT_OFF_BYTE);
    let max_log_bytes = room.min(MAX_PUT_OFF_LOG_PER_SNAPSHOT * snapshot_bytes);
    rested.as_secs_f64() * MAX_SNAPSHOT_BYTES_PER_SECOND < share * snapshot_bytes as f64
        && (env.wal.bytes() as f64) < share * max_log_bytes as f64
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
            let rested = cx.env.now.saturating_sub(self.began);
            let is_due = bytes > limit.max(snapshot_bytes) && !is_put_off(snapshot_bytes, rested, &cx.env);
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
        let joined = joined.chain(cx.quotas.restate());
        let tokens = tokens.all().cloned().map(Record::Token);
        let tombstones = replicas.tombstones().map(Record::Dropped).chain(lost_disks.restate(cx.env.format));
        let states = replicas.values().flat_map(|replica| replica.restate(cx.env.identity.boot));
        for record in joined.chain(time).chain(cx.hints.restate()).chain(tokens).chain(tombstones).chain(states) {
            cx.env.wal.append(&record);
        }
        cx.env.wal.flush(true, &mut cx.env.output.effects);
        let needed = replicas.iter().map(|(&id, replica)| (id, replica.group.applied.index));
        (self.needed, self.began) = (Some(needed.collect()), cx.env.now);
        cx.env.wake_by(cx.env.now);
    }
}
