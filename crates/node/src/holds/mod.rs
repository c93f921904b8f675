//! Ends holds whose time is over, and none sooner.

pub(crate) mod expiry;
pub(crate) mod openings;
mod timeouts;
pub(crate) mod timers;
