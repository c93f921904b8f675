//! What the cluster knows of each node, whether or not that node is up.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::{Addr, FailureDomain, Formats};

/// Of two records for one address, the one that compares greater is the later.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeRecord {
    pub addr: Addr,
    /// Rises with every change.
    pub version: u64,
    pub intent: Intent,
    pub name: Arc<str>,
    #[serde(rename = "machine")]
    pub domain: FailureDomain,
    /// Those of the build that it last ran.
    pub formats: Formats,
}

/// A drained node's version has one of these bits if the node has had a termination notice. They say whether an operator had drained
/// it before. Every format carries them, and a build that knows nothing of notices sees a drain.
const NOTICE_WHILE_DRAINED: u64 = 1 << 10;
const NOTICE_WHILE_SERVING: u64 = 1 << 11;

impl NodeRecord {
    /// Whether the node has said that its machine is about to be taken away.
    pub fn has_notice(&self) -> bool {
        self.intent == Intent::Drain && self.version & (NOTICE_WHILE_DRAINED | NOTICE_WHILE_SERVING) != 0
    }

    /// Whether it has a notice, and an operator had drained it before that.
    pub fn has_notice_after_drain(&self) -> bool {
        self.has_notice() && self.version & NOTICE_WHILE_SERVING == 0
    }

    /// Marks a removal that no operator has ordered, of a node that [one had drained](NodeRecord::has_notice_after_drain).
    pub fn keeping_drain(self) -> NodeRecord {
        NodeRecord { version: self.version | NOTICE_WHILE_DRAINED, ..self }
    }

    /// Whether it has been removed, and a node that starts at its address is drained.
    pub fn keeps_drain(&self) -> bool {
        self.intent == Intent::Removed && self.version & NOTICE_WHILE_DRAINED != 0
    }

    /// The record that follows this one when its node has a notice. Its version rises by far less than an order's does.
    pub fn with_notice(self) -> NodeRecord {
        let bit = if self.intent == Intent::Drain { NOTICE_WHILE_DRAINED } else { NOTICE_WHILE_SERVING };
        NodeRecord { version: self.version_after_notice() | bit, intent: Intent::Drain, ..self }
    }

    /// The record that follows one [with a notice](NodeRecord::with_notice), when that has ended. An operator's drain stays.
    pub fn without_notice(self) -> NodeRecord {
        let intent = if self.version & NOTICE_WHILE_SERVING == 0 { Intent::Drain } else { Intent::Serve };
        NodeRecord { version: self.version_after_notice(), intent, ..self }
    }

    fn version_after_notice(&self) -> u64 {
        (self.version | (2 * NOTICE_WHILE_SERVING - 1)).saturating_add(1)
    }
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    /// Its replicas move away, and it is given no more.
    Drain,
    /// It holds nothing, takes no replica, and may be switched off. Nobody writes to it until it has started again.
    Released,
    /// It is gone for good, and nobody writes to it. A node that starts at its address joins afresh, unless it [keeps a drain](NodeRecord::keeps_drain).
    Removed,
}

impl Intent {
    /// Whether the node is meant to be running.
    pub fn is_on(self) -> bool {
        matches!(self, Intent::Serve | Intent::Drain)
    }
}

/// What a node says of itself, in every packet. It is only the gravest of the ways in which it is [`Unfit`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Condition {
    #[default]
    Fit,
    /// It has had too much work for some seconds, or holds more than its memory should.
    Strained,
    /// It is strained, and holds so many accounts and holds that its shards must open no more.
    OutOfMemory,
    /// It stalls, or loses packets, far more than its peers, or has lately done so. It gives up its leads.
    Slow,
    /// It has stayed slow while it led nothing. Its replicas move away.
    Degraded,
    /// It is drained, released or about to stop, or has another cluster's archive. It takes no lead and no replica.
    Leaving,
    /// Its disk has hardly room for a checkpoint, so its shards take no handoff. Since format 4.
    ShortOfDisk,
}

impl Condition {
    pub fn is_slow(self) -> bool {
        matches!(self, Condition::Slow | Condition::Degraded)
    }

    pub fn is_strained(self) -> bool {
        matches!(self, Condition::Strained | Condition::OutOfMemory)
    }
}

types::extensible! {
    /// Each way in which a node is unfit for more work. A [`Condition`] names one at most, and none if the node is leaving.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Unfit {
        pub is_short_of_disk: bool,
        pub is_out_of_memory: bool,
        pub is_slow: bool,
    }
}

impl From<Condition> for Unfit {
    fn from(condition: Condition) -> Unfit {
        Unfit {
            is_short_of_disk: condition == Condition::ShortOfDisk,
            is_out_of_memory: condition == Condition::OutOfMemory,
            is_slow: condition.is_slow(),
        }
    }
}
