//! The time that the node is told, and the share of it that the core thread works.

use std::time::{Duration, Instant, SystemTime};

use ledger::Timestamp;
use node::Now;

const SLOW: Duration = Duration::from_millis(25);
const BUSY_WINDOW: Duration = Duration::from_millis(500);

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
        tracing::warn!("{work} took {} ms", took.as_millis());
    }
}

pub struct BusyMeter {
    since: Instant,
    idle: Duration,
}

impl BusyMeter {
    pub fn new() -> BusyMeter {
        BusyMeter { since: Instant::now(), idle: Duration::ZERO }
    }

    /// Counts a wait. At the end of each window, returns the share of it that was not spent waiting.
    pub fn waited(&mut self, from: Instant, to: Instant) -> Option<f32> {
        self.idle += to - from;
        let window = to - self.since;
        (window >= BUSY_WINDOW).then(|| {
            self.since = to;
            (1.0 - std::mem::take(&mut self.idle).div_duration_f32(window)).max(0.0)
        })
    }
}
