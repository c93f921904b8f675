//! Whether the node's log is *fast*. Such a node spends disk space and memory to save bandwidth and time.
//! See journal/decisions/festival.md.
//!
//! A log that grows fast puts off its checkpoints. Only one that brings many commands gives no memory back. A split's parcels are
//! large and few, and they come just when givers have memory to give back. See journal/decisions/busy-loops.md.

use std::time::Duration;

/// On all of the node's replicas together. The bytes are about those of so many transfers.
const MIN_FAST_COMMANDS_PER_SECOND: f64 = 70e3;
const MIN_FAST_BYTES_PER_SECOND: f64 = 5e6;
/// The log must be this far ahead of such a rate.
const MIN_LEAD: Duration = Duration::from_secs(1);
/// No greater lead is remembered. It outlasts a stall, which would otherwise start every node's checkpoint at once.
const MAX_LEAD: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct LogPace {
    written: Lead,
    applied: Lead,
}

/// A leaky bucket: when a log at the least fast rate would have caught up.
#[derive(Default)]
struct Lead(Duration);

impl LogPace {
    pub fn count_written(&mut self, bytes: usize, now: Duration) {
        self.written.add(bytes as f64 / MIN_FAST_BYTES_PER_SECOND, now);
    }

    pub fn count_applied(&mut self, commands: usize, now: Duration) {
        self.applied.add(commands as f64 / MIN_FAST_COMMANDS_PER_SECOND, now);
    }

    pub fn grows_fast(&self, now: Duration) -> bool {
        self.written.is_fast(now)
    }

    pub fn applies_fast(&self, now: Duration) -> bool {
        self.applied.is_fast(now)
    }
}

impl Lead {
    fn add(&mut self, seconds: f64, now: Duration) {
        self.0 = (self.0.max(now) + Duration::from_secs_f64(seconds)).min(now + MAX_LEAD);
    }

    fn is_fast(&self, now: Duration) -> bool {
        self.0 > now + MIN_LEAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After a minute of so many bytes and commands in each millisecond.
    fn after_a_minute(bytes: usize, commands: usize) -> LogPace {
        let mut pace = LogPace::default();
        for now in (0..60_000).map(Duration::from_millis) {
            pace.count_written(bytes, now);
            pace.count_applied(commands, now);
        }
        pace
    }

    #[test]
    fn a_log_stays_fast_through_a_stall_but_not_through_a_lull() {
        let is_fast = |bytes, silence: u64| after_a_minute(bytes, 0).grows_fast(Duration::from_secs(60 + silence));
        assert_eq!([is_fast(4_900, 0), is_fast(20_000, 3), is_fast(20_000, 5)], [false, true, false]);
    }

    #[test]
    fn parcels_put_off_checkpoints_but_only_payments_keep_memory() {
        let now = Duration::from_secs(60);
        let verdicts = [1, 280].map(|commands| after_a_minute(20_000, commands));
        assert_eq!(verdicts.map(|it| (it.grows_fast(now), it.applies_fast(now))), [(true, false), (true, true)]);
    }
}
