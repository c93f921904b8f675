//! A node's part in the change feed. It keeps nothing for a consumer but the queries that are open.

pub(crate) mod era;
pub(crate) mod replays;
pub(crate) mod watchers;
