//! What operators and their tools ask of a cluster, and what nodes report to them.

pub(crate) mod counters;
pub(crate) mod lease;
pub(crate) mod note;
pub(crate) mod op;
pub(crate) mod rebuild;
pub(crate) mod salvage;
pub(crate) mod scribing;
pub(crate) mod status;
pub(crate) mod trust;
