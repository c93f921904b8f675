//! All that passes between a node and the world. The server and the simulator are two drivers of this.

use std::{any::Any, time::Duration};

use bytes::Bytes;
use ledger::{Contents, Excerpt, FileId, Query, Timestamp, Wanted};
use serde::{Deserialize, Serialize};
use wire::{Addr, ClusterId, Failpoint, Note, Packet, Request, Response};

#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Since any fixed moment of this run. It never goes back.
    pub elapsed: Duration,
    /// May be wrong, and may jump.
    pub wall: Timestamp,
}

/// One client connection. The driver never uses an id twice in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

/// One snapshot file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SnapshotId(pub u64);

#[derive(Debug)]
pub enum Event {
    Request(ClientId, Request),
    Packet(Addr, Packet),
    /// Every [`LogWrite`] up to this number is synced, and the witness says so.
    Logged(u64),
    /// One [`SnapshotWrite::Append`] has been taken, though perhaps not written yet.
    SnapshotAppended(SnapshotId),
    /// [`SnapshotWrite::Finish`] is done: the file and its name are synced.
    SnapshotFinished(SnapshotId),
    Archive(ArchiveResult),
    /// The share of recent time that the driver's thread was at work. About twice a second.
    Busy(f32),
    /// Hand over every lead. The driver goes on until [`Node::may_stop`](crate::Node::may_stop).
    Stop,
    /// Replaces the holds. Only a drill or a test sends it.
    Failpoints(Vec<Failpoint>),
}

#[derive(Debug)]
pub enum Effect {
    Respond(ClientId, Response),
    Send(Addr, Packet),
    Log(LogWrite),
    /// Deletes the log before the last write that `restates`, which has been synced.
    TrimLog,
    /// Writes to one file are done in order, but in no order with the log.
    Snapshot(SnapshotId, SnapshotWrite),
    /// For this cluster's archive. Tasks may be done in any order, and each must end in its [`ArchiveResult`].
    Archive(ClusterId, ArchiveTask),
    Note(Note),
    /// A shard that is no longer needed. Freeing a large one takes too long for the thread that serves.
    Free(Box<dyn Any + Send>),
    /// The node cannot go on, and no later effect may be carried out. The text tells the operator what to do.
    Stop(String),
}

/// After a crash, a write is there whole or not at all, and only if every earlier one is.
#[derive(Debug)]
pub struct LogWrite {
    /// From 1 in each run.
    pub number: u64,
    /// It starts a checkpoint, so the next [`Effect::TrimLog`] gives up every earlier write.
    pub restates: bool,
    pub bytes: Vec<u8>,
}

#[derive(Debug)]
pub enum SnapshotWrite {
    /// Adds a slice, which is read back as one piece. The first creates the file.
    Append(Bytes),
    Finish,
    /// Finished or not.
    Delete,
}

#[derive(Debug)]
pub enum ArchiveTask {
    /// Is it there, and is it the one that the cluster was founded with?
    Check,
    Write {
        file: FileId,
        contents: Contents,
    },
    /// A part of the file, for the search with this question.
    Read {
        query: Query,
        file: FileId,
        wanted: Wanted,
    },
}

/// An error is a sentence for the operator.
#[derive(Debug)]
pub enum ArchiveResult {
    Checked(Result<(), String>),
    /// `Ok` only once the file is durable. After an error it may or may not exist.
    Written(FileId, Result<(), String>),
    /// None if the file could not be read.
    Read(Query, Option<Excerpt>),
}
