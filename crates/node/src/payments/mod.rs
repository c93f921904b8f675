//! A payment's way into its shard's log.

pub(crate) mod limits;
pub(crate) mod proposals;
