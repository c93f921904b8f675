//! The node's surroundings: its write-ahead log, its disk's health, its effects and its metrics.

pub(crate) mod disk_stall;
pub(crate) mod metrics;
pub(crate) mod output;
pub(crate) mod wal;
