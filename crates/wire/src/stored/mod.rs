//! What is also written to logs, snapshots and backups. These types must read the bytes of every format that there has been.

pub(crate) mod backup;
pub(crate) mod failure_domain;
pub(crate) mod format;
pub(crate) mod log_mark;
pub(crate) mod member;
pub(crate) mod node_record;
mod older_settings;
pub(crate) mod scribe;
pub(crate) mod settings;
pub(crate) mod standing_order;
pub(crate) mod token;
pub(crate) mod waybill;
