//! The orders that a drill can give a node: which faults to inject, and where to hold handoffs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use wire::{Addr, Failpoint, NodeStatus};

pub enum Order {
    Faults(Faults),
    Holds(Vec<Failpoint>),
    Report,
}

pub struct Control {
    pub order: Order,
    pub reply: oneshot::Sender<NodeStatus>,
}

/// The default is a healthy node.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Faults {
    /// What it sends to these nodes is lost.
    pub mute_to: Nodes,
    /// What these nodes send to it is lost.
    pub deaf_to: Nodes,
    /// The percentage of each of these nodes' TCP segments that it drops, from its next health sample on.
    pub loss_percent: BTreeMap<Addr, u8>,
    pub mute_to_clients: bool,
    pub deaf_to_clients: bool,
    /// Whatever it asks of the archive fails.
    pub without_archive: bool,
    /// Added to all that it sends to other nodes.
    pub delay: Duration,
    /// Added to what it sends to the nodes that are not in `own_zone`.
    pub zone_delay: Duration,
    pub own_zone: Arc<BTreeSet<Addr>>,
    /// Entries and snapshots that arrive wait until this is unset. Heartbeats still pass.
    pub hold_replication: bool,
    /// Added to its wall clock.
    pub skew_ms: i64,
    /// Added to what it reads of the clock of the fence's store.
    pub store_skew_ms: i64,
}

impl Faults {
    /// Whether it is cut from this node, and still reaches its own zone.
    pub fn cuts_zone_from(&self, node: &Addr) -> bool {
        self.mute_to.contains(node)
            && self.own_zone.len() > 1
            && self.own_zone.iter().all(|own| !self.mute_to.contains(own))
    }

    pub fn zone_delay_to(&self, node: &Addr) -> Duration {
        if self.own_zone.contains(node) { Duration::ZERO } else { self.zone_delay }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Nodes {
    #[default]
    None,
    These(BTreeSet<Addr>),
    All,
}

impl Nodes {
    pub fn contains(&self, node: &Addr) -> bool {
        match self {
            Nodes::None => false,
            Nodes::These(nodes) => nodes.contains(node),
            Nodes::All => true,
        }
    }
}
