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

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    /// Its replicas move away, and it is given no more.
    Drain,
    /// It holds nothing, takes no replica, and may be switched off. Nobody writes to it until it has started again.
    Released,
    /// It is gone for good, and nobody writes to it. A node that starts at its address joins afresh.
    Removed,
}

impl Intent {
    /// Whether the node is meant to be running.
    pub fn is_on(self) -> bool {
        matches!(self, Intent::Serve | Intent::Drain)
    }
}

/// What a node says of itself, in every packet.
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
}

impl Condition {
    pub fn is_slow(self) -> bool {
        matches!(self, Condition::Slow | Condition::Degraded)
    }

    pub fn is_strained(self) -> bool {
        matches!(self, Condition::Strained | Condition::OutOfMemory)
    }
}
