//! Backups: a copy of every shard in the archive, all at one cut.

pub(crate) mod coordinator;
pub(crate) mod fence;
pub(crate) mod halt;
pub(crate) mod load;
mod timeouts;
pub(crate) mod upload;
