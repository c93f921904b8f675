//! What a node knows about the rest of the cluster: nodes, routes, peers' clocks, tokens, and the overlay.

pub(crate) mod clock;
pub(crate) mod gossip;
pub(crate) mod join;
pub(crate) mod lost_disks;
pub(crate) mod nodes;
pub(crate) mod overlay;
pub(crate) mod peers;
pub(crate) mod poll;
pub(crate) mod rooms;
pub(crate) mod tokens;
pub(crate) mod watermark;
