//! What is the same on every node of a cluster.

use std::{ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{BackupName, ClusterId};

/// Fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub cluster: ClusterId,
    /// Voters in each group.
    pub replicas: u8,
    /// Records are kept in buckets by this many bits of their key, so no prefix can be longer.
    pub max_depth: u8,
    pub origin: Origin,
}

impl ClusterConfig {
    /// Of a cluster that is founded empty.
    pub const fn new(cluster: ClusterId, replicas: u8, max_depth: u8) -> ClusterConfig {
        ClusterConfig { cluster, replicas, max_depth, origin: Origin::Empty }
    }
}

/// What a cluster was founded with.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Empty,
    /// This backup, of a cluster that it has fenced.
    Replacement(BackupName),
    /// This backup, of a ledger that may live on. Its money is only a copy.
    Rehearsal(BackupName),
}

/// How long a shard remembers an idempotency key, unless its node is configured otherwise.
pub const DEFAULT_RETRY_WINDOW: Duration = Duration::from_secs(60);

/// When shards split, merge and move by themselves, and when they are backed up. It can be changed while the cluster runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Policy {
    pub autoscale: bool,
    /// Transfers and reads a second on one shard. With none, a shard is hot when it keeps its node busy.
    pub split_above: Option<u32>,
    /// The same, on two siblings together. With none, they are cold when one node would hardly notice both.
    pub merge_below: Option<u32>,
    /// How long two siblings must stay cold, and how long the load must stay low before replicas are consolidated.
    pub merge_after: Duration,
    /// Replicas are not consolidated on fewer nodes than this.
    pub min_nodes: u32,
    /// A backup is taken whenever the newest is this old.
    pub backup_every: Option<Duration>,
}

impl Policy {
    /// Each leader keeps its measurements for this long.
    pub const LONGEST_MERGE_AFTER: Duration = Duration::from_secs(3600);
    pub const BACKUP_INTERVALS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(365 * 86_400);

    /// What is wrong with it, if anything is.
    pub fn problem(&self) -> Option<&'static str> {
        if self.split_above == Some(0) {
            Some("no shard could stay below a `split_above` of 0; give a higher rate, or leave it to the ledger")
        } else if self.backup_every.is_some_and(|every| !Policy::BACKUP_INTERVALS.contains(&every)) {
            Some("backups can be from a second to a year apart")
        } else {
            (self.merge_after > Policy::LONGEST_MERGE_AFTER).then_some("`merge_after` can be an hour at most")
        }
    }
}

impl Default for Policy {
    fn default() -> Self {
        Policy {
            autoscale: true,
            split_above: None,
            merge_below: None,
            merge_after: Duration::from_secs(120),
            min_nodes: 0,
            backup_every: None,
        }
    }
}

/// New values for some of a [`Policy`]'s fields. The others stay as they are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyEdit {
    pub autoscale: Option<bool>,
    pub split_above: Option<Option<u32>>,
    pub merge_below: Option<Option<u32>>,
    pub merge_after: Option<Duration>,
    pub min_nodes: Option<u32>,
    pub backup_every: Option<Option<Duration>>,
}

impl PolicyEdit {
    pub fn applied_to(&self, old: Policy) -> Policy {
        Policy {
            autoscale: self.autoscale.unwrap_or(old.autoscale),
            split_above: self.split_above.unwrap_or(old.split_above),
            merge_below: self.merge_below.unwrap_or(old.merge_below),
            merge_after: self.merge_after.unwrap_or(old.merge_after),
            min_nodes: self.min_nodes.unwrap_or(old.min_nodes),
            backup_every: self.backup_every.unwrap_or(old.backup_every),
        }
    }
}

/// The edit that replaces every field.
impl From<Policy> for PolicyEdit {
    fn from(Policy { autoscale, split_above, merge_below, merge_after, min_nodes, backup_every }: Policy) -> Self {
        PolicyEdit {
            autoscale: Some(autoscale),
            split_above: Some(split_above),
            merge_below: Some(merge_below),
            merge_after: Some(merge_after),
            min_nodes: Some(min_nodes),
            backup_every: Some(backup_every),
        }
    }
}
