//! The format of the log entries that connect a replica's Raft state with its shard.

use ledger::{Command, Timestamp};
use serde::{Deserialize, Serialize};
use wire::{RaftEntry, Roster};

use crate::consensus::entries::{enlisted_by, is_about_backing};

/// The contents of an ordinary log entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    pub at: Timestamp,
    pub commands: Vec<Command>,
}

/// What a log entry holds.
pub(crate) enum Change {
    /// An empty entry: a new leader's no-op, or a probe of the followers' disks. Or the recall of a crew, or a change of scribes.
    Nothing,
    Batch(Batch),
    Roster(Roster),
}

impl Change {
    /// Whether the entry holds a batch. It decodes nothing.
    pub fn is_batch(entry: &RaftEntry) -> bool {
        !(entry.changes_roster || entry.data.is_empty() || is_about_backing(&entry.data))
    }

    /// It passes over the digest with which an entry of format 5 ends.
    pub fn of(entry: &RaftEntry) -> postcard::Result<Change> {
        match &entry.data[..] {
            data if entry.changes_roster => postcard::from_bytes(data).map(Change::Roster),
            data if let Some(scribes) = enlisted_by(data) => scribes.map(|_| Change::Nothing),
            _ if !Change::is_batch(entry) => Ok(Change::Nothing),
            data => postcard::from_bytes(data).map(Change::Batch),
        }
    }
}
