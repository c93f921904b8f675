//! A rate limit, kept as the time at which all work so far will be paid for (the generic cell rate algorithm).

use std::{
    sync::atomic::{AtomicU64, Ordering::SeqCst},
    time::{Duration, Instant},
};

/// Work may run this far ahead of its rate.
const BURST: Duration = Duration::from_secs(1);

/// Delays end only at multiples of this, so that the connections that wait are woken together. A thread's wake-up costs
/// more than the refusal that follows it.
const WAKE_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) struct RateLimit {
    made: Instant,
    /// In nanoseconds from `made`.
    paid_until: AtomicU64,
}

impl RateLimit {
    pub fn new() -> RateLimit {
        RateLimit { made: Instant::now(), paid_until: AtomicU64::new(0) }
    }

    /// How long until more work is allowed. Zero if it is now.
    pub fn delay(&self) -> Duration {
        let end = self.paid_until.load(SeqCst).saturating_sub(BURST.as_nanos() as u64);
        let now = self.made.elapsed().as_nanos() as u64;
        if end <= now {
            return Duration::ZERO;
        }
        Duration::from_nanos(end.next_multiple_of(WAKE_INTERVAL.as_nanos() as u64) - now)
    }

    /// Charges for work, unless earlier work has used up the burst. Returns whether it did.
    pub fn try_charge(&self, cost: Duration) -> bool {
        self.charge_within(BURST, cost)
    }

    /// Charges for work that has been done already.
    pub fn charge(&self, cost: Duration) {
        self.charge_within(Duration::MAX, cost);
    }

    pub fn refund(&self, cost: Duration) {
        _ = self.paid_until.fetch_update(SeqCst, SeqCst, |until| until.checked_sub(cost.as_nanos() as u64));
    }

    fn charge_within(&self, max_ahead: Duration, cost: Duration) -> bool {
        let now = self.made.elapsed().as_nanos() as u64;
        let charge = |until: u64| {
            let is_allowed = Duration::from_nanos(until.saturating_sub(now)) < max_ahead;
            is_allowed.then(|| until.max(now) + cost.as_nanos() as u64)
        };
        self.paid_until.fetch_update(SeqCst, SeqCst, charge).is_ok()
    }
}
