//! Snapshots: to bound the log (`save`), and to bring a replica up to date that the log no longer can (`send`,
//! `receive`).
//!
//! **Invariant:** a snapshot is the shard exactly as it was at one index, and counts only once its whole file is
//! synced and the log names it. It is taken in small slices between other work: each slice carries some records,
//! and the changes to those already taken, so the whole stands for the moment of the *last* slice.

mod receive;
mod save;
mod send;

use std::time::Duration;

use bytes::Bytes;
use rand::Rng;

pub(crate) use self::{receive::Receiving, save::Saving, send::Sending};
use super::Replica;
use crate::{
    Effect, SnapshotId, SnapshotWrite,
    context::Context,
    env::wal::{Record, Saved},
};

/// The pause between slices, which leaves most of the thread to payments.
const SLICE_INTERVAL: Duration = Duration::from_millis(1);
/// Slices that may be taken before the oldest is written.
const WINDOW: u64 = 8;

/// A snapshot file that is being written.
struct File {
    id: SnapshotId,
    appended: u64,
    written: u64,
}

impl File {
    fn new(cx: &mut Context) -> File {
        File { id: SnapshotId(cx.rng.random()), appended: 0, written: 0 }
    }

    fn append(&mut self, slice: Bytes, last: bool, cx: &mut Context) {
        self.appended += 1;
        cx.output.write_snapshot(self.id, SnapshotWrite::Append(slice));
        if last {
            cx.output.write_snapshot(self.id, SnapshotWrite::Finish);
        }
    }

    fn delete(self, cx: &mut Context) {
        if self.appended > 0 {
            cx.output.write_snapshot(self.id, SnapshotWrite::Delete);
        }
    }
}

impl Replica {
    pub(crate) fn snapshot_appended(&mut self, file: SnapshotId, cx: &mut Context) {
        self.saving.iter_mut().for_each(|saving| saving.appended(file));
        self.receiving.iter_mut().for_each(|receiving| receiving.appended(file, cx));
    }

    pub(crate) fn snapshot_finished(&mut self, file: SnapshotId, cx: &mut Context) {
        self.finish_saving(file, cx);
        self.finish_receiving(file, cx);
    }

    pub(crate) fn abandon_snapshots(&mut self, cx: &mut Context) {
        self.saving.take().into_iter().for_each(|saving| saving.abandon(&mut self.group.shard, cx));
        self.sending.drain(..).for_each(|sending| sending.end(&mut self.group));
        self.receiving.take().into_iter().for_each(|receiving| receiving.abandon(cx));
    }

    fn adopt_snapshot(&mut self, snapshot: Saved, replaces_log: bool, cx: &mut Context) {
        cx.wal.append(&Record::Saved { replica: self.group.consensus.id(), snapshot: snapshot.clone(), replaces_log });
        if let Some(old) = self.snapshot.replace(snapshot) {
            cx.wal.after_sync(Effect::Snapshot(old.file, SnapshotWrite::Delete));
        }
    }
}
