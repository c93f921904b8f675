//! Audits: the sums of all shards at one consistent cut.

pub(crate) mod auditor;
pub(crate) mod backlog_sums;
pub(crate) mod coverage;
pub(crate) mod lull;
