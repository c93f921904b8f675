//! Whether the node's log is growing *fast*. Such a node spends disk space and memory to save bandwidth and time: it puts off
//! checkpoints, and gives no memory back. See journal/decisions/festival.md.

use std::time::Duration;

/// About 70,000 transfers a second, on all of the node's replicas together.
const MIN_FAST_BYTES_PER_SECOND: f64 = 5e6;
/// The log must be this far ahead of that rate.
const MIN_LEAD: Duration = Duration::from_secs(1);
/// No greater lead is remembered. It outlasts a stall, which would otherwise start every node's checkpoint at once.
const MAX_LEAD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LogPace {
    /// A leaky bucket: when a log at the least fast rate would have caught up.
    drained_at: Duration,
}

impl LogPace {
    pub fn count(&mut self, bytes: usize, now: Duration) {
        let span = Duration::from_secs_f64(bytes as f64 / MIN_FAST_BYTES_PER_SECOND);
        self.drained_at = (self.drained_at.max(now) + span).min(now + MAX_LEAD);
    }

    pub fn is_fast(&self, now: Duration) -> bool {
        self.drained_at > now + MIN_LEAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_log_stays_fast_through_a_stall_but_not_through_a_lull() {
        let is_fast = |bytes_per_ms, silence: u64| {
            let mut pace = LogPace::default();
            (0..60_000).for_each(|ms| pace.count(bytes_per_ms, Duration::from_millis(ms)));
            pace.is_fast(Duration::from_secs(60 + silence))
        };
        assert_eq!([is_fast(4_900, 0), is_fast(20_000, 3), is_fast(20_000, 5)], [false, true, false]);
    }
}
