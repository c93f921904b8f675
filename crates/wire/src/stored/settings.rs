//! What is the same on every node of a cluster.

use std::{cmp::Ordering, num::NonZeroU64, ops::RangeInclusive, time::Duration};

use serde::{Deserialize, Serialize};

use crate::{BackupName, ClusterId};

/// Fixed when the cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterConfig {
    pub cluster: ClusterId,
    /// Voters in each group, until an operator [chooses](Choices::replicas) another number. A status and a backup have that one.
    pub replicas: u8,
    /// Records are kept in buckets by this many bits of their key, so no prefix can be longer.
    pub max_depth: u8,
    pub origin: Origin,
}

impl ClusterConfig {
    pub const MAX_REPLICAS: u8 = 9;

    /// Of a cluster that is founded empty.
    pub const fn new(cluster: ClusterId, replicas: u8, max_depth: u8) -> ClusterConfig {
        ClusterConfig { cluster, replicas, max_depth, origin: Origin::Empty }
    }

    /// The fewest replicas that an operator may choose later. A roster of that size counts as full from then on. So any that the first
    /// group had as it grew must be too large for a minority of its disks to hold old copies of it all.
    pub fn min_replicas(self) -> u8 {
        self.replicas.min((self.replicas / 2 + 1).max(3))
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
    /// It travels with a policy that the library has read, and with any that is made of one by `Policy { .., ..read }`.
    #[serde(skip)]
    pub basis: Basis,
}

/// All that an operator can change for the whole cluster while it runs. Of two, the greater is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settings {
    /// Rises with each change. Its upper half is the term of the leader that made the change.
    pub version: u64,
    pub policy: Policy,
    pub choices: Choices,
}

types::extensible! {
    /// The settings that are no part of a [`Policy`], which keeps the shape that callers of every version read.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
    pub struct Choices {
        /// Voters in each group, once an operator has chosen a number.
        pub replicas: Option<u8>,
    }
}

impl Settings {
    /// The next settings, whose version is `least` at least. With no `replicas`, their number stays as it is.
    pub fn edited(self, edit: &PolicyEdit, replicas: Option<u8>, least: u64) -> Settings {
        let replicas = replicas.or(self.choices.replicas);
        let version = (self.version + 1).max(least);
        Settings { version, policy: edit.applied_to(self.policy), choices: Choices { replicas } }
    }
}

/// Stands for the values of a [`Policy`]. Only an admin can write one, so it need only detect accidents.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyDigest(NonZeroU64);

/// What the cluster's policy was when a [`Policy`] was read, if it was. A write of that value replaces nothing else.
///
/// It is no setting, so it is never stored, and policies compare without it.
#[derive(Clone, Copy, Debug, Default, Eq)]
pub struct Basis(pub Option<PolicyDigest>);

impl PartialEq for Basis {
    fn eq(&self, _: &Basis) -> bool {
        true
    }
}

impl PartialOrd for Basis {
    fn partial_cmp(&self, other: &Basis) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Basis {
    fn cmp(&self, _: &Basis) -> Ordering {
        Ordering::Equal
    }
}

impl Policy {
    /// Why a write is refused if the policy [is other](Policy::is_other_than) than its caller knows.
    pub const HAS_CHANGED: &str = "the policy has changed since it was read; read it again, and repeat the change";
    /// Each leader keeps its measurements for this long.
    pub const LONGEST_MERGE_AFTER: Duration = Duration::from_secs(3600);
    pub const BACKUP_INTERVALS: RangeInclusive<Duration> = Duration::from_secs(1)..=Duration::from_secs(365 * 86_400);

    pub fn digest(&self) -> PolicyDigest {
        PolicyDigest(NonZeroU64::MIN | types::digest(self))
    }

    /// The same policy, as its own [`Basis`].
    pub fn as_read(self) -> Policy {
        Policy { basis: Basis(Some(self.digest())), ..self }
    }

    /// The policies that a write of this one may replace: its basis, and itself, which an earlier attempt may have written.
    /// With no basis there are none, and it replaces any.
    pub fn may_replace(&self) -> Vec<PolicyDigest> {
        self.basis.0.map_or_else(Vec::new, |basis| vec![basis, self.digest()])
    }

    /// Whether a write that may replace those policies would undo a change that its caller has not seen.
    pub fn is_other_than(&self, known: &[PolicyDigest]) -> bool {
        !known.is_empty() && !known.contains(&self.digest())
    }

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
            // A stated rate makes splits come at a load that the operator has chosen. It is off because no one rate
            // suits every machine, and a node's own heat needs no setting. Set it to make drills repeatable, or if you
            // have measured what a shard can take. Its gain over heat has not been measured. See
            // journal/decisions/placement.md.
            split_above: None,
            // The same holds for merges, and that gain has not been measured either. Set it with `split_above`, or to 0
            // to stop merges before a rush that you can foresee. See journal/decisions/placement.md.
            merge_below: None,
            merge_after: Duration::from_secs(120),
            // A floor keeps the night's shards spread, so that a steep rise does not meet a few nodes: from three nodes
            // of 2 cores, one dusk had a commit p99 of 116 s. The floor was not tried against that run, so its gain has
            // not been measured. It is off because it keeps machines on all night. Raise it on slow machines, or before
            // a rush that you can foresee. See journal/measurements/small-machines.md.
            min_nodes: 0,
            // `pennyrail init` asks for one a day, so this is only for local clusters and simulations. Backups take room until
            // they are pruned, and slow payments: at the rush one wrote 2.2 GiB in 17 s, and changed the commit p99 by -1% to
            // 11% in two runs and by 25% to 68% in a third. See journal/decisions/backups.md and
            // journal/decisions/backup-cost.md.
            backup_every: None,
            basis: Basis::default(),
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
            basis: old.basis,
        }
    }
}

/// The edit that replaces every field.
impl From<Policy> for PolicyEdit {
    fn from(
        Policy { autoscale, split_above, merge_below, merge_after, min_nodes, backup_every, basis: _ }: Policy,
    ) -> Self {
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
