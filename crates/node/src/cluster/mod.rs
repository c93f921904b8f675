//! What a node knows about the rest of the cluster: nodes, routes, peers' clocks and tokens.

mod clock;
pub(crate) mod gossip;
pub(crate) mod join;
pub(crate) mod nodes;
pub(crate) mod peers;
pub(crate) mod tokens;
