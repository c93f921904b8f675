//! What the node that writes [waybills](crate::Waybill) asks of the others, and what they answer. Since [`Format::V6`](crate::Format::V6).

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use types::{GroupId, Handoff, Prefix, Timestamp};

use crate::{Leg, ReplicaId, Tip};

types::extensible! {
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Poll {
        /// The number of the waybill that is being made.
        pub waybill: u64,
        /// With none, it only asks how the logs stand.
        pub cut: Option<u64>,
        /// For each group that the node is known to hold.
        pub duties: BTreeMap<GroupId, Duty>,
        /// See [`Shipped::cut_age`].
        pub cut_age: Option<Duration>,
    }
}

types::extensible! {
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Duty {
        /// Where the group's trail ends, and its [`since`](crate::Trail::since). None if it has none.
        pub trail: Option<(Tip, u64)>,
        /// The replica that is to continue the trail.
        pub shipper: Option<ReplicaId>,
        /// Its leader must log the cut, even if it is idle.
        pub must_log: bool,
        /// Its leader must make a fresh base.
        pub must_copy: bool,
        /// The leader's stand, at which a follower's leg is to end. Since format 7.
        pub stand: Option<Tip>,
        /// Its leader's node is [stalled](Reach::Stalled), or may be, so each must find out whether its own is. Since format 7.
        pub must_probe: bool,
        /// Its leader must hand over to this voter, since only a leader makes a fresh base. Since format 7.
        pub successor: Option<ReplicaId>,
    }
}

types::extensible! {
    /// One replica's answer to a [`Poll`].
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct LogReport {
        pub term: u64,
        pub last_index: u64,
        pub applied: u64,
        pub is_vouched: bool,
        /// Whether it can continue its group's trail, or begin one from the group's birth. None if the poll had no duty for it.
        pub can_continue: Option<bool>,
        /// Whether it has anything worth a waybill.
        pub has_news: bool,
        /// A durable leg, for this poll's cut.
        pub leg: Option<Leg>,
        /// Whether such a leg is being written.
        pub is_storing: bool,
        pub lead: Option<LeadReport>,
        /// Its node's. Since format 7.
        pub reach: Reach,
    }
}

/// How the archive has lately answered a node's write of nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Reach {
    #[default]
    Untried,
    Trying,
    Prompt,
    /// It has failed, or is overdue.
    Stalled,
}

types::extensible! {
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct LeadReport {
        /// Its shard at the cut, or else at present if the poll has none. None if it has missed the cut, or is logging it.
        pub stand: Option<Stand>,
        /// Whether the entry after that stand begins with the cut, and is committed.
        pub has_logged: bool,
        pub is_logging: bool,
        /// Those without whom no other leader can commit. None while they are changing.
        pub voters: Option<Vec<ReplicaId>>,
        pub is_copying: bool,
        /// Roughly what a copy would take.
        pub copy_bytes: u64,
    }
}

types::extensible! {
    /// A shard, as one entry has left it.
    #[derive(Clone, Debug, Default, PartialEq)]
    pub struct Stand {
        pub tip: Tip,
        pub serves: Option<Prefix>,
        pub giving: Option<Handoff>,
        pub is_sealed: bool,
        pub taking: Option<Handoff>,
        /// Of its records.
        pub digest: u64,
        /// No record has a later date, but for those from before a step back of the clocks. Since format 7.
        pub present: Timestamp,
    }
}

types::extensible! {
    /// What a node knows of the shipped log. The leader of the first key knows best.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    pub struct Shipped {
        /// The archive has a whole cut with all that was confirmed this long ago. None if no cut is known.
        pub cut_age: Option<Duration>,
        /// For how long this node has expected cuts.
        pub expected_for: Duration,
    }
}

impl Shipped {
    /// For how long requests have been confirmed that the loss of every node may take with it, as far as this node can tell.
    pub fn exposure(self) -> Duration {
        self.cut_age.unwrap_or(self.expected_for)
    }
}
