//! How many clients' requests the driver may hand the node for one turn.
//!
//! A leader sends no heartbeat during a turn, so a long turn looks like a failure. And a failover makes one: callers send
//! all their open calls to the new leader at once. If it took them in one turn it would be deposed in its turn, and they
//! would move on, for ever. A fixed count cannot prevent that on every machine, so the limit is set by time.

use std::time::Duration;

use super::timeouts::MAX_TURN;

/// The lowest limit. A turn may be long for other reasons, and taking still fewer requests would not shorten it.
const MIN_REQUESTS: usize = 256;

#[derive(Default)]
pub(crate) struct Intake {
    turn_began: Duration,
    taken: usize,
    /// How many requests fit in [`MAX_TURN`], at the rate of the last turn that took any. That counts the turn's other
    /// work and the sleep after it, so it errs on the low side.
    fit: usize,
}

impl Intake {
    pub fn begin_turn(&mut self, now: Duration) {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.turn_began, now));
        let taken = std::mem::take(&mut self.taken);
        if taken > 0 {
            self.fit = (taken as f32 * MAX_TURN.div_duration_f32(elapsed)) as usize;
        }
    }

    pub fn count_requests(&mut self, count: usize) {
        self.taken += count;
    }

    pub fn limit(&self) -> usize {
        self.fit.max(MIN_REQUESTS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The limit after a few turns at a backlog, on a machine where each request takes `cost`.
    fn settled_limit(cost: Duration) -> usize {
        let (mut intake, mut now) = (Intake::default(), Duration::ZERO);
        for _ in 0..3 {
            let limit = intake.limit();
            (0..limit).for_each(|_| intake.count_requests(1));
            now += cost * limit as u32;
            intake.begin_turn(now);
        }
        // A turn with no requests says nothing of their cost.
        intake.begin_turn(now + MAX_TURN);
        intake.limit()
    }

    #[test]
    fn a_slower_machine_takes_fewer_requests_in_a_turn() {
        assert!(settled_limit(Duration::from_micros(2)).abs_diff(25_000) < 5);
        assert!(settled_limit(Duration::from_micros(100)).abs_diff(500) < 5);
        assert_eq!(settled_limit(Duration::from_millis(1)), MIN_REQUESTS);
    }
}
