//! Snapshots. A replica saves one so that the log can be trimmed (`save`), and a leader streams one to a member that is
//! too far behind for the log (`send` and `receive`).
//!
//! **Invariant:** a snapshot is the shard exactly as it was at one index, and it counts only once its whole file is
//! synced and the log names it. It is taken in small slices between other work, like pre-copy in live migration: each
//! slice carries some records, and the changes to the records already taken. So the whole stands for the moment of the
//! *last* slice.

mod receive;
mod save;
mod send;

use bytes::Bytes;
use rand::Rng;

pub(crate) use self::{receive::Receiving, save::Saving, send::Sending};
use super::Replica;
use crate::{
    Effect, SnapshotId, SnapshotWrite,
    context::Context,
    env::{
        Env,
        wal::{Record, Saved},
    },
};

/// The sliding window: how many slices may be taken before the oldest is written or acknowledged.
const WINDOW: u64 = 8;

/// A snapshot file that is being written.
struct File {
    id: SnapshotId,
    /// Slices handed to the driver.
    appended: u64,
}

impl File {
    fn new(env: &mut Env) -> File {
        File { id: SnapshotId(env.rng.random()), appended: 0 }
    }

    fn append(&mut self, slice: Bytes, last: bool, env: &mut Env) {
        self.appended += 1;
        env.output.write_snapshot(self.id, SnapshotWrite::Append(slice));
        if last {
            env.output.write_snapshot(self.id, SnapshotWrite::Finish);
        }
    }

    fn delete(self, env: &mut Env) {
        if self.appended > 0 {
            env.output.write_snapshot(self.id, SnapshotWrite::Delete);
        }
    }
}

impl Replica {
    pub(crate) fn snapshot_appended(&mut self, file: SnapshotId, env: &mut Env) {
        if let Some(saving) = &mut self.saving {
            saving.appended(file);
        }
        if let Some(receiving) = &mut self.receiving {
            receiving.appended(file, env);
        }
    }

    pub(crate) fn snapshot_finished(&mut self, file: SnapshotId, cx: &mut Context) {
        self.finish_saving(file, &mut cx.env);
        self.finish_receiving(file, cx);
    }

    pub(crate) fn abandon_snapshots(&mut self, env: &mut Env) {
        if let Some(saving) = self.saving.take() {
            saving.abandon(&mut self.group.shard, env);
        }
        self.sending.drain(..).for_each(|sending| sending.end(&mut self.group));
        if let Some(receiving) = self.receiving.take() {
            receiving.abandon(env);
        }
    }

    fn adopt_snapshot(&mut self, snapshot: Saved, replaces_log: bool, env: &mut Env) {
        env.wal.append(&Record::Saved { replica: self.group.consensus.id(), snapshot: snapshot.clone(), replaces_log });
        if let Some(old) = self.snapshot.replace(snapshot) {
            env.wal.after_sync(Effect::Snapshot(old.file, SnapshotWrite::Delete));
        }
    }
}
