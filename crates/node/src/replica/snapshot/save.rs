//! Writes a replica's own snapshot, for a checkpoint.

use ledger::{CopyId, Shard};
use wire::SnapshotEnd;

use super::{File, WINDOW};
use crate::{
    SnapshotId,
    context::Context,
    env::{Env, wal::Saved},
    flow::budget::{CopyJob, Priority},
    replica::Replica,
};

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

impl Replica {
    /// Starts a snapshot, or takes its next slice if that is due.
    pub(crate) fn save(&mut self, cx: &mut Context) {
        let group = &mut self.group;
        let Saving { file, written, state } = self.saving.get_or_insert_with(|| Saving {
            file: File::new(&mut cx.env),
            written: 0,
            state: State::Copying { copy: group.shard.start_copy(), job: CopyJob::new(group.inflow()) },
        });
        let State::Copying { copy, job } = state else { return };
        if file.appended < *written + WINDOW
            && let Some(records) = cx.budget.slots(&cx.delay).next_step(job, Priority::Low, group.inflow(), &mut cx.env)
        {
            let slice = group.shard.next_slice(*copy, records);
            file.append(slice.contents, slice.last, &mut cx.env);
            if slice.last {
                *state = State::Syncing(group.snapshot_end());
            }
        }
    }

    pub(super) fn finish_saving(&mut self, file: SnapshotId, env: &mut Env) {
        if let Some(Saving { file, state: State::Syncing(end), .. }) =
            self.saving.take_if(|saving| saving.file.id == file)
        {
            self.adopt_snapshot(Saved { file: file.id, end }, false, env);
        }
    }
}
