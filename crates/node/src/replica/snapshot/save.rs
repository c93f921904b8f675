//! Writes a replica's own snapshot, for a checkpoint.

use ledger::{CopyId, Shard};
use wire::SnapshotEnd;

use super::file::{File, WINDOW};
use crate::{
    SnapshotId,
    env::{Env, wal::Saved},
    flow::budget::{CopyJob, Priority, Slots},
    group::Group,
};

/// So much growth of the node's log counts as one command of inflow. That pays for about three times as many bytes of the snapshot,
/// so a checkpoint ends before the log has grown by a third of the snapshots, whichever replicas or parcels fill it.
const LOG_BYTES_PER_INFLOW: u64 = 32;

/// A running count of what the snapshot must outrun.
fn inflow(group: &Group, env: &Env) -> u64 {
    group.inflow() + env.wal.bytes() / LOG_BYTES_PER_INFLOW
}

pub(crate) struct Saving {
    file: File,
    /// The slices that the driver has taken.
    written: u64,
    state: State,
}

enum State {
    Copying { copy: CopyId, job: CopyJob },
    Syncing(SnapshotEnd),
}

impl Saving {
    pub(super) fn new(group: &mut Group, env: &mut Env) -> Saving {
        let state = State::Copying { copy: group.shard.start_copy(), job: CopyJob::frugal(inflow(group, env)) };
        Saving { file: File::new(env), written: 0, state }
    }

    /// Takes the next slice, if that is due.
    pub(super) fn advance(&mut self, group: &mut Group, slots: &mut Slots, env: &mut Env) {
        let State::Copying { copy, job } = &mut self.state else { return };
        if self.file.appended < self.written + WINDOW
            && let Some(records) = slots.next_step(job, Priority::Low, inflow(group, env), env)
        {
            let slice = group.shard.next_slice(*copy, records);
            self.file.append(slice.contents, slice.last, env);
            if slice.last {
                group.consensus.note_snapshot_end(group.applied.index);
                self.state = State::Syncing(group.snapshot_end());
            }
        }
    }

    pub(super) fn is_copying(&self) -> bool {
        matches!(self.state, State::Copying { .. })
    }

    pub(super) fn file(&self) -> SnapshotId {
        self.file.id
    }

    /// The snapshot, once its file has been synced.
    pub(super) fn finish(self) -> Option<Saved> {
        let State::Syncing(end) = self.state else { return None };
        Some(Saved { file: self.file.id, end })
    }

    pub(super) fn appended(&mut self, file: SnapshotId) {
        self.written += u64::from(self.file.id == file);
    }

    pub(super) fn abandon(self, shard: &mut Shard, env: &mut Env) {
        if let State::Copying { copy, .. } = self.state {
            shard.cancel_copy(copy);
        }
        self.file.delete(env);
    }
}
