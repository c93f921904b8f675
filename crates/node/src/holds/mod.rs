//! Ends holds whose time is over, and none sooner.

pub(crate) mod confirmations;
pub(crate) mod counting;
mod measure;
mod older;
pub(crate) mod overdue;
mod timeouts;
