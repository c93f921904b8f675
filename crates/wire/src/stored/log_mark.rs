//! What the archive keeps when it stands in for a voter.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use types::GroupId;

use super::member::{ReplicaId, Roster};

/// Names a log up to one of its entries.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub term: u64,
    pub index: u64,
    /// It tells apart two logs that have other entries in the same term. None if only a snapshot holds them.
    pub digest: Option<u64>,
}

types::extensible! {
    /// The archive's vote for a leader, and its acknowledgement of a log. A group's marks are numbered, and each number is taken once.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct LogMark {
        pub number: u64,
        pub term: u64,
        pub leader: ReplicaId,
        /// It covers every entry that was committed with the archive's help.
        pub tip: Tip,
        /// Those that may have committed entries beyond `tip`. Since [`Format::V6`](crate::Format::V6).
        pub crews: Vec<Crew>,
    }
}

impl LogMark {
    /// Whether this leader of this term must store no successor of it.
    pub fn outranks(&self, term: u64, leader: ReplicaId) -> bool {
        self.term > term || self.term == term && self.leader != leader
    }
}

types::extensible! {
    /// Voters that commit by themselves in one term, since a log mark has recorded that the others are out.
    #[derive(Clone, Debug, Default, PartialEq, Eq)]
    pub struct Crew {
        pub term: u64,
        /// That of the mark which recorded it.
        pub number: u64,
        pub members: Vec<ReplicaId>,
        /// How many voters the group had. It bears harm to a minority of those.
        pub voters: u8,
    }
}

impl Crew {
    pub fn has(&self, voter: ReplicaId) -> bool {
        self.members.contains(&voter)
    }

    /// Whether these replicas *meet* the crew: they share so many members with it that one has forgotten nothing.
    pub fn is_met_by(&self, is_among: impl Fn(ReplicaId) -> bool) -> bool {
        self.members.iter().filter(|&&member| is_among(member)).count() > usize::from(self.voters) / 2
    }

    /// Whether it may have committed what a log lacks that ends in this term. A later term's leader had all of that.
    pub fn is_open_after(&self, last_term: u64) -> bool {
        self.term >= last_term
    }

    /// Whether it may commit under this roster: its members vote before and after any change, and the group keeps its size.
    pub fn fits(&self, roster: &Roster) -> bool {
        let halves = [Vec::from_iter(roster.old_voters()), Vec::from_iter(roster.new_voters())];
        halves.iter().all(|half| {
            half.len() == usize::from(self.voters)
                && half.iter().filter(|voter| self.has(voter.replica)).count() == self.members.len()
        })
    }

    /// Whether whoever meets this crew meets the other too.
    pub fn covers(&self, other: &Crew) -> bool {
        self.term >= other.term && self.voters >= other.voters && self.members.iter().all(|&it| other.has(it))
    }
}

types::extensible! {
    /// The record of a rebuild. The tip is committed, and its roster has a voter that joined after the survivor began to lead alone.
    /// So a log that lacks it must never lead again, however many voters it has.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Rebuilt {
        pub group: GroupId,
        pub tip: Tip,
    }
}

impl Rebuilt {
    /// Keeps each group's latest tip. Returns whether that is this one, and is new.
    pub fn add_to(self, tips: &mut BTreeMap<GroupId, Tip>) -> bool {
        let is_news = tips.get(&self.group).is_none_or(|known| known.index < self.tip.index);
        tips.extend(is_news.then_some((self.group, self.tip)));
        is_news
    }
}
