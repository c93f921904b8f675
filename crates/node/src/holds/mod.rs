//! Ends holds whose time is over, and none sooner.

pub(crate) mod confirmations;
pub(crate) mod expiry;
mod timeouts;
pub(crate) mod timers;
