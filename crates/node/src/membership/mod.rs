//! Which nodes serve the cluster, which of them vote and which scribe in each group, and which voter leads.

pub(crate) mod census;
pub(crate) mod hiring;
pub(crate) mod leadership;
mod learner;
pub(crate) mod leavers;
pub(crate) mod orders;
pub(crate) mod posts;
pub(crate) mod release;
pub(crate) mod repair;
pub(crate) mod settling;
pub(crate) mod succession;
pub(crate) mod survey;
mod timeouts;
pub(crate) mod upgrade;
