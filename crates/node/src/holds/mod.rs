//! Ends holds whose time is over, and none sooner.

pub(crate) mod confirmations;
pub(crate) mod counting;
pub(crate) mod format5;
mod measure;
mod older;
pub(crate) mod overdue;
mod timeouts;
