//! Writes a replica's own snapshot, for a checkpoint.

use std::time::Duration;

use ledger::{CopyId, Shard};
use wire::SnapshotEnd;

use super::{File, SLICE_INTERVAL, WINDOW};
use crate::{
    SnapshotId,
    env::{Env, wal::Saved},
    replica::Replica,
};

pub(crate) struct Saving {
    file: File,
    state: State,
}

enum State {
    Copying { copy: CopyId, next_slice: Duration },
    Syncing(SnapshotEnd),
}

impl Saving {
    pub(super) fn appended(&mut self, file: SnapshotId) {
        self.file.written += u64::from(self.file.id == file);
    }

    pub(super) fn abandon(self, shard: &mut Shard, env: &mut Env) {
        if let State::Copying { copy, .. } = self.state {
            shard.cancel_copy(copy);
        }
        self.file.delete(env);
    }
}

impl Replica {
    /// Starts a snapshot, or takes its next slice if that is due.
    pub(crate) fn save(&mut self, env: &mut Env) {
        let group = &mut self.group;
        let Saving { file, state } = self.saving.get_or_insert_with(|| Saving {
            file: File::new(env),
            state: State::Copying { copy: group.shard.start_copy(), next_slice: env.now },
        });
        let State::Copying { copy, next_slice } = state else { return };
        if file.appended < file.written + WINDOW && env.is_due(*next_slice) {
            // Nobody waits for a checkpoint, so it goes at half the pace of other copies.
            *next_slice = env.now + 2 * SLICE_INTERVAL;
            let slice = group.shard.next_slice(*copy, env.config.limits.slice_records);
            file.append(slice.contents, slice.last, env);
            if slice.last {
                *state = State::Syncing(group.snapshot_end());
            }
        }
    }

    pub(super) fn finish_saving(&mut self, file: SnapshotId, env: &mut Env) {
        if let Some(Saving { file, state: State::Syncing(end) }) = self.saving.take_if(|saving| saving.file.id == file)
        {
            self.adopt_snapshot(Saved { file: file.id, end }, false, env);
        }
    }
}
