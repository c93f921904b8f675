//! A payment's way into its shard's log.

pub(crate) mod bundle;
pub(crate) mod claims;
pub(crate) mod payees;
pub(crate) mod proposals;
pub(crate) mod refunds;
pub(crate) mod timeouts;
pub(crate) mod unclaimed;
