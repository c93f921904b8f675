//! What `pennyrail salvage` asks of each surviving node.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{Prefix, Timestamp};

use crate::{BackupName, ClusterId, Fingerprint, NodeStatus, ReplicaId, Roster, StoredCopy, Token, TokensVersion};

/// Each may be repeated, and names its answer.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum SalvageStep {
    /// `NodeRecords`. A halted node refuses the usual request for them, so that every other command says why it fails.
    NodeRecords,
    /// `Survivor`. It changes nothing.
    Survey,
    /// `Survivor`, once the node has halted for good, and that is on its disk.
    Halt(ClusterId),
    /// `Copying` or `Copied`, at once. A halted node copies the replica and the tail of its log to that backup's folder.
    /// After a `Conflict`, which says why the copy has failed, the next request starts another.
    Copy(BackupName, ReplicaId),
    /// `Tokens`: a page of those that a halted node knows. The last page is empty.
    TokensAfter(Option<Fingerprint>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SalvageAnswer {
    NodeRecords(Vec<crate::NodeRecord>),
    Survivor(Box<Survivor>),
    Copying,
    Copied(StoredCopy),
    Tokens(Vec<Arc<Token>>),
    /// No key under this prefix is paused.
    Resumed(Prefix),
    Admitted,
    /// The shards that have paused keys, of those that the request is about.
    Paused(Vec<Prefix>),
    /// `Survivor`, with what that leaves out. Since format 6.
    SurvivorAndScribing(Box<Survivor>, Box<crate::Scribing>),
}

impl SalvageAnswer {
    pub fn of_survivor(mut survivor: Survivor) -> SalvageAnswer {
        match std::mem::take(&mut survivor.scribing) {
            none if none.posts.is_empty() && none.scribes.is_empty() => SalvageAnswer::Survivor(survivor.into()),
            scribing => SalvageAnswer::SurvivorAndScribing(survivor.into(), scribing.into()),
        }
    }

    pub fn into_survivor(self) -> Option<Survivor> {
        match self {
            SalvageAnswer::Survivor(survivor) => Some(*survivor),
            SalvageAnswer::SurvivorAndScribing(survivor, scribing) => {
                Some(Survivor { scribing: *scribing, ..*survivor })
            }
            _ => None,
        }
    }
}

/// A node, as a salvage sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Survivor {
    /// Its format is the one in which the cluster has served.
    pub status: NodeStatus,
    /// One for each of the replicas in that.
    pub logs: Vec<LogEnd>,
    pub is_halted: bool,
    /// The cluster's time.
    pub time: Timestamp,
    /// Where the node reaches the archive.
    pub archive: Option<Arc<str>>,
    pub policy_version: u64,
    pub tokens: TokensVersion,
    #[serde(skip)]
    pub scribing: crate::Scribing,
}

/// What a replica has logged and not applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogEnd {
    /// The term and the index of its last entry. Raft calls the greater of two more up to date.
    pub last: (u64, u64),
    pub rosters: Vec<Roster>,
}
