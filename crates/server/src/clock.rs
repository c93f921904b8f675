//! The time that the node is told.

use std::time::{Duration, SystemTime};

use ledger::Timestamp;
use node::Now;

pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now(elapsed: Duration, skew_ms: i64) -> Now {
    Now { elapsed, wall: Timestamp((since_1970().as_millis() as u64).saturating_add_signed(skew_ms)) }
}
