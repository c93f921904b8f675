//! The way of a request through a node, up to the leader that answers it.

mod admission;
pub(super) mod dispatch;
