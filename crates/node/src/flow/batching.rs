//! How often a node proposes a log entry, which costs a sync and packets whatever it holds.
//!
//! The slower its commits, the fewer it makes, and the more each holds. A payment then loses to the beat only a
//! fraction of what it would wait anyway. Only speed depends on this.

use std::time::Duration;

/// Beats are half a commit apart, within these bounds. Longer ones add to every wait, and did not shorten the tail.
const INTERVAL: [Duration; 2] = [Duration::from_millis(1), Duration::from_millis(3)];
/// One stall says little about the machine, so it counts for no more than this.
const STALL: Duration = Duration::from_millis(12);

#[derive(Default)]
pub(crate) struct BatchTimer {
    /// A moving average of the time from proposing an entry to applying it.
    commit_time: Duration,
    last: Duration,
}

impl BatchTimer {
    pub fn committed(&mut self, took: Duration) {
        self.commit_time = (self.commit_time * 63 + took.min(STALL)) / 64;
    }

    pub fn interval(&self) -> Duration {
        (self.commit_time / 2).clamp(INTERVAL[0], INTERVAL[1])
    }

    /// When the next beat falls. It has passed if nothing has been proposed lately.
    pub fn next_beat(&self) -> Duration {
        self.last + self.interval()
    }

    /// When an entry may next be proposed. All leaders here go on the same beat, and so share a sync and their packets.
    pub fn next(&self, now: Duration) -> Duration {
        if self.last == now { now } else { self.next_beat() }
    }

    pub fn record_proposal(&mut self, now: Duration) {
        if self.next(now) <= now {
            self.last = now;
        }
    }
}
