//! What only the holds of format 5 ask of the [`Clock`]. It goes with them, as do `Clock::resumed_at` and `Estimate::is_outrun`.

use std::time::Duration;

use super::{
    Clock,
    check::narrow_size,
    estimate::Standing,
    limits::{BUSY_INTERVAL, URGENT_INTERVAL},
};
use crate::env::Env;

impl Clock {
    /// Has the next check come soon for a new hold with a timer, which a power cut or a new leader makes late until its date is confirmed.
    /// The nodes of a small cluster write to each other all the time, so more questions cost them next to nothing.
    pub fn want_confirmation(&mut self, nodes: usize, env: &Env) {
        self.interval = self.interval.min(if nodes <= narrow_size(env) { URGENT_INTERVAL } else { BUSY_INTERVAL });
    }

    /// When the last check that has ended began.
    pub fn checked_at(&self) -> Duration {
        self.checked_at
    }

    /// Whether a hold can do without a timer.
    pub fn may_date_holds(&self) -> bool {
        self.standing() == Standing::Confirmed && !self.estimate.is_outrun
    }

    /// The time that this run has seen pass, plus a constant.
    pub fn counted(&self) -> Duration {
        self.stopwatch.counted()
    }

    /// The time that the node has seen pass since this moment of its monotonic clock, or since its last gap.
    pub fn seen_since(&self, moment: Duration) -> Duration {
        self.read_at.saturating_sub(moment.max(self.resumed_at))
    }
}
