//! What a node knows about the rest of the cluster: nodes, routes, and the overlay.

pub(crate) mod gossip;
pub(crate) mod join;
pub(crate) mod lost_disks;
pub(crate) mod nodes;
pub(crate) mod overlay;
pub(crate) mod peers;
pub(crate) mod quotas;
mod timeouts;
