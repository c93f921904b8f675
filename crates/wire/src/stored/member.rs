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
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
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
    /// It starts vouched for only if its machine is still in `boot`.
    pub fn placeholder_in(&self, group: GroupId, boot: Boot) -> Member {
        Member { replica: ReplicaId::of_placeholder(group, self.disk), boot, ..self.clone() }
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
    #[serde(rename = "leaving")]
    pub joint: Option<Joint>,
}

/// A change of voters that is under way, as in Raft's joint consensus. Until it ends, a quorum is a majority of those who were
/// voters before together with a majority of those who will be.
///
/// It is stored as one replica's id, so that callers of every version can read a route. No replica draws so regular an id as those
/// that stand for counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "ReplicaId", into = "ReplicaId")]
pub enum Joint {
    /// The last voter is taking this one's place.
    Replacing(ReplicaId),
    /// So many of the last voters are joining. It needs format 5.
    Adding(u8),
    /// So many of the last voters are leaving. It needs format 5.
    Removing(u8),
}

impl Joint {
    const ADDING: u64 = 1 << 62;
    const REMOVING: u64 = 1 << 61;
}

impl From<ReplicaId> for Joint {
    fn from(id: ReplicaId) -> Joint {
        match id.0 & !0xff {
            Joint::ADDING => Joint::Adding(id.0 as u8),
            Joint::REMOVING => Joint::Removing(id.0 as u8),
            _ => Joint::Replacing(id),
        }
    }
}

impl From<Joint> for ReplicaId {
    fn from(joint: Joint) -> ReplicaId {
        match joint {
            Joint::Replacing(id) => id,
            Joint::Adding(count) => ReplicaId(Joint::ADDING | u64::from(count)),
            Joint::Removing(count) => ReplicaId(Joint::REMOVING | u64::from(count)),
        }
    }
}

impl Roster {
    pub const FIRST_VERSION: u64 = 1;

    /// A group's first.
    pub fn of(voters: Vec<Member>) -> Roster {
        Roster { version: Roster::FIRST_VERSION, voters, learners: Vec::new(), joint: None }
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().chain(&self.learners)
    }

    /// The voters, without any that a joint roster adds.
    pub fn old_voters(&self) -> &[Member] {
        let joining = match self.joint {
            Some(Joint::Replacing(_)) => 1,
            Some(Joint::Adding(count)) => count.into(),
            Some(Joint::Removing(_)) | None => 0,
        };
        &self.voters[..self.voters.len().saturating_sub(joining)]
    }

    /// The voters, without any that are [leaving](Roster::is_leaving).
    pub fn new_voters(&self) -> impl Iterator<Item = &Member> + Clone {
        self.voters.iter().filter(|voter| !self.is_leaving(voter.replica))
    }

    /// Whether this voter becomes a learner when the joint roster ends.
    pub fn is_leaving(&self, voter: ReplicaId) -> bool {
        match self.joint {
            Some(Joint::Replacing(replaced)) => voter == replaced,
            Some(Joint::Removing(count)) => self.voters.iter().rev().take(count.into()).any(|it| it.replica == voter),
            Some(Joint::Adding(_)) | None => false,
        }
    }

    pub fn leavers(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().filter(|voter| self.is_leaving(voter.replica))
    }

    /// Whether it names nobody twice, has a voter both before and after its change, and that change is a true one.
    pub fn is_well_formed(&self) -> bool {
        let ids: BTreeSet<_> = self.members().map(|member| member.replica).collect();
        ids.len() == self.members().count()
            && !ids.contains(&ReplicaId(0))
            && !self.old_voters().is_empty()
            && self.new_voters().next().is_some()
            && self.joint.is_none_or(|joint| match joint {
                Joint::Replacing(replaced) => self.old_voters().iter().any(|voter| voter.replica == replaced),
                Joint::Adding(count) | Joint::Removing(count) => count > 0,
            })
    }

    /// Whether the voters that `agree` could elect a leader, or commit an entry.
    pub fn is_quorum(&self, agree: impl Fn(ReplicaId) -> bool) -> bool {
        self.has_quorum(|voter| agree(voter.replica))
    }

    /// The same, for a test that needs more than a voter's id.
    pub fn has_quorum(&self, agrees: impl Fn(&Member) -> bool) -> bool {
        let vote = |voter| if agrees(voter) { 1 } else { -1 };
        self.old_voters().iter().map(vote).sum::<i32>() > 0 && self.new_voters().map(vote).sum::<i32>() > 0
    }

    pub fn is_changing(&self) -> bool {
        self.joint.is_some() || !self.learners.is_empty()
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
