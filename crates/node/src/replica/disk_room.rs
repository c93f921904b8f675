//! Keeps a node's background work from filling its disk. Only whether the node stays up depends on this.
//!
//! A write to the log cannot be refused, and stops the node if it fails. So the last of the room is left to the log:
//! a node that is *short of disk* checkpoints early, and its shards remember less and take no handoff. One with less room still
//! gives up its large snapshots.

use super::{set::Replicas, snapshot::admits_snapshot};
use crate::{context::Context, env::Env};

/// Takes a new measure of the room on the disk.
pub(crate) fn review(free_bytes: u64, replicas: &mut Replicas, cx: &mut Context) {
    cx.env.free_bytes = free_bytes;
    cx.env.is_short_of_disk = is_short(replicas, &cx.env);
    cx.load.is_short_of_disk = cx.env.is_short_of_disk;
    replicas.values_mut().for_each(|replica| replica.snapshots.abandon_without_room(&mut replica.group, &mut cx.env));
}

/// Whether the disk lacks room for a checkpoint, and half as much again. A node that holds nothing needs room for a first replica,
/// or it would be given the same ones that have just left it.
fn is_short(replicas: &Replicas, env: &Env) -> bool {
    if replicas.is_empty() {
        return !admits_snapshot(u64::MAX, env);
    }
    let sizes = || replicas.values().map(|it| (it.snapshots.saved_bytes, it.group.shard.copy_bytes()));
    // Each new snapshot may be larger than the old one, and the log grows by a third of it meanwhile.
    let growth: u64 = sizes().map(|(old, new)| new.saturating_sub(old) + new / 3).sum();
    // One replica at a time has both.
    let overlap = sizes().map(|(old, new)| old.min(new)).max().unwrap_or(0);
    env.free_bytes < (growth + overlap) / 2 * 3
}
