//! What the archive keeps when it stands in for a voter.

use serde::{Deserialize, Serialize};

use super::member::ReplicaId;

/// Names a log up to one of its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub term: u64,
    pub index: u64,
    /// It tells apart two logs that have other entries in the same term. None if only a snapshot holds them.
    pub digest: Option<u64>,
}

/// The archive's vote for a leader, and its acknowledgement of a log. A group's marks are numbered, and each number is taken once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogMark {
    pub number: u64,
    pub term: u64,
    pub leader: ReplicaId,
    /// It covers every entry that was committed with the archive's help.
    pub tip: Tip,
}
