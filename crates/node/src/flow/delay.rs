//! The one measure of how far a node is behind: how long its input waits before the node takes it up.
//!
//! The driver reports that wait before each turn, counting time in sockets and between threads. A burst or a stall makes
//! some input wait long, and is then over. Only an overload makes *all* of it wait. So what counts is the shortest wait
//! of the last moments, which CoDel calls the standing queue (Nichols and Jacobson, 2012).

use std::time::Duration;

use super::timeouts::{DELAY_INTERVAL, TARGET_DELAY};

#[derive(Default)]
pub(crate) struct QueueingDelay {
    standing: Duration,
    /// The shortest wait in the interval under way, and in the one before.
    shortest: Duration,
    shortest_before: Duration,
    interval_ends: Duration,
}

impl QueueingDelay {
    /// Takes the wait of this turn's oldest input.
    pub fn record(&mut self, now: Duration, waited: Duration) {
        self.shortest = self.shortest.min(waited);
        if now >= self.interval_ends {
            self.standing = self.shortest.min(self.shortest_before);
            self.shortest_before = std::mem::replace(&mut self.shortest, Duration::MAX);
            self.interval_ends = now + DELAY_INTERVAL;
        }
    }

    /// The delay that all input has met for the last 100 ms or so.
    pub fn standing(&self) -> Duration {
        self.standing.min(self.shortest)
    }

    /// Whether work arrives faster than the node does it.
    pub fn is_congested(&self) -> bool {
        self.standing() > TARGET_DELAY
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn a_stall_is_no_congestion() {
        let mut delay = QueueingDelay::default();
        for period in 0..20 {
            for (at, waited) in [(80, 80), (90, 10), (95, 1)] {
                delay.record(MS * (100 * period + at), MS * waited);
                assert!(!delay.is_congested());
            }
        }
    }

    #[test]
    fn a_queue_that_stays_is_congestion_until_it_drains() {
        let mut delay = QueueingDelay::default();
        (0..15).for_each(|turn| delay.record(MS * 10 * turn, MS * (20 + turn)));
        assert_eq!((delay.standing(), delay.is_congested()), (21 * MS, true));
        delay.record(MS * 151, MS);
        assert!(!delay.is_congested());
    }
}
