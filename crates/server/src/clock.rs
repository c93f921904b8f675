//! The time that the node is told, and work that takes too much of it.

use std::time::{Duration, Instant, SystemTime};

use ledger::Timestamp;
use node::Now;

const SLOW: Duration = Duration::from_millis(25);

pub fn since_1970() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

pub fn now(elapsed: Duration, skew_ms: i64) -> Now {
    Now { elapsed, wall: Timestamp((since_1970().as_millis() as u64).saturating_add_signed(skew_ms)) }
}

/// Logs work that took long enough for a payer to notice.
pub fn report_if_slow(work: &str, since: Instant) {
    let took = since.elapsed();
    if took > SLOW {
        tracing::warn!(event = "slow", "{work} took {} ms", took.as_millis());
    }
}
