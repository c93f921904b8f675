//! Names for nodes and replicas, and the route to a shard.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    sync::Arc,
};

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;
use types::{GroupId, Marker};

use crate::{FailureDomain, NodeRecord};

/// Where a node listens, as `host:port`. A short one is held inline, since every forwarded message has two.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Addr(SmolStr);

impl Addr {
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl From<&str> for Addr {
    fn from(text: &str) -> Addr {
        Addr(text.trim().into())
    }
}

impl fmt::Display for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

impl fmt::Debug for Addr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&self.0)
    }
}

/// Drawn once, when a cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// Drawn when a node starts on an empty disk. A wiped node is a new node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// A stretch of time over which a disk is known to have forgotten nothing. It outlasts restarts of the process,
/// and is drawn anew when a node starts without its witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Boot(pub u64);

/// One copy of one shard, and its id in Raft. Drawn at random, never 0, and never used again.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId(pub u64);

impl ReplicaId {
    /// It is as random as the group's id, and marks a [placeholder](Member::placeholder_in) in every format.
    pub fn of_placeholder(group: GroupId, disk: DiskId) -> ReplicaId {
        ReplicaId(types::digest(&(group, disk)) | 1)
    }
}

impl fmt::Debug for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "r{:06x}", self.0 >> 40)
    }
}

/// A replica, and the node that it was placed on.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub replica: ReplicaId,
    pub name: Arc<str>,
    pub addr: Addr,
    #[serde(rename = "machine")]
    pub domain: FailureDomain,
    pub disk: DiskId,
    pub boot: Boot,
}

impl Member {
    /// The failure domain that its node names now. `domain` is the one that it named when the replica was made.
    pub fn present_domain<'a>(&'a self, records: &'a BTreeMap<Addr, NodeRecord>) -> &'a FailureDomain {
        records.get(&self.addr).map_or(&self.domain, |record| &record.domain)
    }

    /// A voter of a split's new `group` on this one's disk, whose zone is out, so that it cannot be made yet.
    ///
    /// It counts as a replica that has been on that disk all along, and has nothing in its log. So the new group outlasts whatever
    /// its giver does. It is made only if a candidate asks for its vote, and a leader replaces it.
    pub fn placeholder_in(&self, group: GroupId) -> Member {
        Member { replica: ReplicaId::of_placeholder(group, self.disk), ..self.clone() }
    }

    pub fn is_placeholder_in(&self, group: GroupId) -> bool {
        self.replica == ReplicaId::of_placeholder(group, self.disk)
    }
}

impl fmt::Debug for Member {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}@{}", self.replica, self.name)
    }
}

/// A group's members, as committed in its log.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    /// Rises with every change.
    pub version: u64,
    pub voters: Vec<Member>,
    pub learners: Vec<Member>,
    /// The last voter is taking this one's place. Until it has, a quorum is a majority of those who were voters
    /// before together with a majority of those who will be.
    pub leaving: Option<ReplicaId>,
}

impl Roster {
    pub const FIRST_VERSION: u64 = 1;

    /// A group's first.
    pub fn of(voters: Vec<Member>) -> Roster {
        Roster { version: Roster::FIRST_VERSION, voters, learners: Vec::new(), leaving: None }
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().chain(&self.learners)
    }

    /// Whether it has a voter, names nobody twice, and has somebody to take the place of any who is leaving.
    pub fn is_well_formed(&self) -> bool {
        let ids: BTreeSet<_> = self.members().map(|member| member.replica).collect();
        let Some((_, earlier)) = self.voters.split_last() else { return false };
        ids.len() == self.members().count()
            && !ids.contains(&ReplicaId(0))
            && self.leaving.is_none_or(|leaving| earlier.iter().any(|voter| voter.replica == leaving))
    }

    /// Whether the voters that `agree` could elect a leader, or commit an entry.
    pub fn is_quorum(&self, agree: impl Fn(ReplicaId) -> bool) -> bool {
        let is_majority_without = |absent: Option<ReplicaId>| {
            let voters = self.voters.iter().map(|voter| voter.replica).filter(|&voter| Some(voter) != absent);
            2 * voters.clone().filter(|&voter| agree(voter)).count() > voters.count()
        };
        let joining = self.leaving.and(self.voters.last()).map(|voter| voter.replica);
        is_majority_without(self.leaving) && is_majority_without(joining)
    }

    pub fn is_changing(&self) -> bool {
        self.leaving.is_some() || !self.learners.is_empty()
    }

    pub fn member(&self, replica: ReplicaId) -> Option<&Member> {
        self.members().find(|member| member.replica == replica)
    }
}

/// Where a shard was once found. All of it was true; any of it may be stale.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub marker: Marker,
    pub roster: Roster,
    /// 0 while the leader has yet to compare its shard with the archive, after a reboot.
    pub term: u64,
    /// Who led in `term`, unless the route is [leaderless](Route::leaderless).
    pub leader: ReplicaId,
}

impl Route {
    /// Says only where to ask. It is earlier than any other route of its epoch, and its roster removes no replica.
    pub fn leaderless(marker: Marker, roster: &Roster) -> Route {
        // The roster's true version stands where no build takes it for one. No replica draws so regular an id.
        let leader = ReplicaId(1 << 63 | roster.version);
        Route { marker, roster: Roster { version: 0, ..roster.clone() }, term: 0, leader }
    }

    /// Of two leaderless routes of one epoch, this is greater in the one with the later roster. It is 0 in any other route.
    pub fn tie_breaker(&self) -> u64 {
        if self.roster.version == 0 { self.leader.0 } else { 0 }
    }

    pub fn is_later_than(&self, other: &Route) -> bool {
        (self.version(), self.tie_breaker()) > (other.version(), other.tie_breaker())
    }

    pub fn leader(&self) -> Option<&Member> {
        self.roster.member(self.leader)
    }

    /// Of two routes to one key, the one with the greater version is the later.
    pub fn version(&self) -> RouteVersion {
        RouteVersion { epoch: self.marker.epoch, term: self.term, roster: self.roster.version }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RouteVersion {
    epoch: types::Epoch,
    term: u64,
    roster: u64,
}

impl RouteVersion {
    /// Earlier than any route's.
    pub const NONE: RouteVersion = RouteVersion { epoch: types::Epoch(0), term: 0, roster: 0 };
}
