//! What a node says about itself. For people and drills: no node acts on it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use types::{FileId, GroupId, Handoff, Key, Marker, Prefix};

use crate::{
    Addr, BackupStatus, ClusterConfig, Condition, Counters, DiskId, Format, Formats, Histogram, Policy, ReplicaId,
    Roster, Stage,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: Arc<str>,
    pub addr: Addr,
    #[serde(rename = "machine")]
    pub domain: crate::FailureDomain,
    pub disk: DiskId,
    /// None until it has joined.
    pub cluster_config: Option<ClusterConfig>,
    /// The one that it writes, and those that its build supports.
    pub format: Format,
    pub formats: Formats,
    pub policy: Policy,
    pub condition: Condition,
    /// The share of its time that its busiest thread works, HTTP's included.
    pub busy: f32,
    pub http: HttpStatus,
    /// The load that it leads, as a multiple of the load at which its shards split.
    pub pressure: f32,
    /// How far its wall clock is ahead of the time that the cluster has been keeping. Negative if it is behind.
    pub clock_error_ms: i64,
    #[serde(rename = "archive_trouble")]
    pub archive: ArchiveState,
    /// The unarchived records at which a shard that it leads refuses new transfers. If some voter's memory will stop one
    /// sooner, this is what the fullest will hold by then.
    pub archive_budget: u64,
    /// Some of the archive's files that it has needed and found missing, damaged or unreadable, and that still are.
    pub lost_files: Vec<FileId>,
    pub backups: BackupStatus,
    /// How many nodes it has a record of, itself included. They are not listed, or surveying n nodes would cost n².
    pub known_nodes: u32,
    pub replicas: Vec<ReplicaStatus>,
    pub counters: Counters,
    /// They travel beside the rest, in [`Answer::StatusAndFacts`](crate::Answer::StatusAndFacts).
    #[serde(skip)]
    pub facts: Facts,
}

impl NodeStatus {
    /// The fewest voters with which a shard serves. None until the node has joined.
    pub fn min_voters(&self) -> Option<usize> {
        Some(self.facts.min_voters.unwrap_or(self.cluster_config?.replicas).into())
    }

    /// Whether this replica of the node leads a shard that takes payments, as long as it has a quorum.
    pub fn serves(&self, replica: &ReplicaStatus) -> bool {
        let is_sound = replica.vouched && !replica.outdated && self.is_formed(&replica.roster);
        replica.role == Role::Leader && replica.marker.is_some() && is_sound && !self.facts.lacks_lease()
    }

    /// Whether it serves, and hears a quorum of its voters.
    pub fn commits(&self, replica: &ReplicaStatus) -> bool {
        self.serves(replica) && replica.roster.is_quorum(|voter| !replica.missing.contains(&voter))
    }

    /// Whether a shard with this roster has grown far enough from its founder to serve.
    pub fn is_formed(&self, roster: &Roster) -> bool {
        self.min_voters().is_some_and(|least| roster.voters.len() >= least)
    }
}

/// What a node's present run has found of the archive.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<String>", into = "Option<String>")]
pub enum ArchiveState {
    /// Its first check has not ended, which takes seconds at a store that is silent.
    #[default]
    Untried,
    Works,
    Fails(String),
}

impl ArchiveState {
    /// `Untried` travels as this trouble, so that no version takes it for health.
    const UNTRIED: &str = "it has not answered since the node started";

    /// Why the node is not known to be able to use the archive.
    pub fn trouble(&self) -> Option<&str> {
        match self {
            ArchiveState::Untried => Some(ArchiveState::UNTRIED),
            ArchiveState::Works => None,
            ArchiveState::Fails(why) => Some(why),
        }
    }

    pub fn works(&self) -> bool {
        *self == ArchiveState::Works
    }

    pub fn fails(&self) -> bool {
        matches!(self, ArchiveState::Fails(_))
    }
}

impl From<Option<String>> for ArchiveState {
    fn from(trouble: Option<String>) -> ArchiveState {
        match trouble {
            None => ArchiveState::Works,
            Some(why) if why == ArchiveState::UNTRIED => ArchiveState::Untried,
            Some(why) => ArchiveState::Fails(why),
        }
    }
}

impl From<ArchiveState> for Option<String> {
    fn from(state: ArchiveState) -> Option<String> {
        state.trouble().map(String::from)
    }
}

types::extensible! {
    /// What waits at a node's leaders, or ails the node, and has no field in its [`NodeStatus`]. Since [`Format::V7`].
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Backlogs {
        /// The shards that hold back the keys which a restore may have lost.
        pub held_back: Vec<Prefix>,
        /// The holds that have been overdue for some seconds. The count stops at [`Backlogs::MAX_OVERDUE`].
        pub overdue_holds: u64,
        pub unfit: crate::Unfit,
    }
}

impl Backlogs {
    /// Counting so many takes about a millisecond.
    pub const MAX_OVERDUE: usize = 10_000;
}

/// What [`Format::V4`] adds to a node's status. A plain status has the default, so no field's default may cause a finding.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Facts {
    /// None if it has not joined a cluster.
    pub lease: Option<crate::LeaseStatus>,
    /// Some of the shards to which its checks of payees or its deliveries have lately timed out.
    pub unreached: Vec<Prefix>,
    /// Whether the clocks in its reach differ and nothing decides between them, so that its leaders date no entry.
    pub are_clocks_tied: bool,
    /// The fewest voters with which a shard serves. See [`NodeStatus::min_voters`].
    pub min_voters: Option<u8>,
    pub disk_space: DiskSpace,
}

impl Facts {
    /// Whether the node may answer nothing about money.
    pub fn lacks_lease(&self) -> bool {
        self.lease.as_ref().is_some_and(|lease| lease.left.is_zero())
    }
}

/// The room on the disk of a node's data folder, as it was a few seconds ago.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    /// With less free than this, the node's own work could soon fill the disk.
    pub wanted_bytes: u64,
}

/// A node's HTTP server, as it was up to a second ago.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct HttpStatus {
    pub threads: u32,
    /// The share of its time that the busiest of them works.
    pub busy: f32,
    pub connections: u32,
    /// How many it has sent in each of [`HttpStatus::CLASSES`].
    pub responses: [u64; HttpStatus::CLASSES.len()],
    /// From reading a request's head to having its response.
    pub latency: Histogram,
    /// The calls that it has refused by itself, as overloaded. They travel as a part of [`Counters::refusals`].
    #[serde(skip)]
    pub refusals: u64,
}

impl HttpStatus {
    pub const CLASSES: [&str; 3] = ["2xx", "4xx", "5xx"];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub replica: ReplicaId,
    pub group: GroupId,
    /// The group's lowest key.
    pub anchor: Key,
    /// None while it waits for a split to activate it, for its first snapshot, or for the end of its load from a backup.
    pub marker: Option<Marker>,
    pub roster: Roster,
    pub role: Role,
    /// If it leads: the voters that are far behind or recorded as out, or that for a second have been silent or have synced no waiting entry.
    /// If not: itself, if `trust` passes it over, as a known old copy, or as one that was replaced or set aside on its node. Or else the
    /// other voters, if its log ended in a broken record that only they may still have, so that a plain `trust` passes it over.
    pub missing: Vec<ReplicaId>,
    /// A leader says no for as long as it has yet to compare its shard with the archive, after a reboot. That of a split's
    /// new group says yes between its early comparison and its activation.
    pub vouched: bool,
    /// Whether its shard has been found to be older than the archive, or to have forked, and so serves no more.
    pub outdated: bool,
    pub term: u64,
    /// The index of the last entry applied.
    pub applied: u64,
    /// Commands applied since the group began, however they were batched.
    pub commands: u64,
    pub accounts: u64,
    /// Receipts not yet acknowledged.
    pub receipts: u64,
    /// Records of history in memory. One with terms counts as several.
    pub records: u64,
    /// Those that it serves and has not archived yet. A handoff's frozen and staged ones are left to their next owner.
    pub unarchived: u64,
    /// Transfers and reads a second, if it leads.
    pub ops: u32,
    /// By how much those have lately changed in each second, if it has led for long enough to tell.
    pub ops_slope: Option<f32>,
    pub handoff: Option<(Handoff, Stage)>,
}

impl ReplicaStatus {
    pub fn cannot_be_trusted(&self) -> bool {
        self.role != Role::Leader && self.missing.contains(&self.replica)
    }

    /// Whether it leads a restored shard that is not loaded yet. The only other leaders without a marker are in a handoff.
    pub fn leads_a_load(&self) -> bool {
        self.role == Role::Leader && self.marker.is_none() && self.handoff.is_none()
    }

    pub fn has_broken_log(&self) -> bool {
        self.role != Role::Leader && self.missing.iter().any(|voter| *voter != self.replica)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Leader,
    Follower,
    Candidate,
    Learner,
    /// It leads alone, and answers nobody, until its rebuild has given the shard a majority. Since [`Format::V6`].
    Survivor,
    /// It has won, but may write nothing until the voters that it shows as `missing` return. They may have confirmed payments while
    /// the others were recorded as out, or beside scribes that are away too. Since [`Format::V6`].
    AwaitsCrew,
}
