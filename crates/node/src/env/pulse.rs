//! The *pulse*: the moments at which all quiet nodes send what nobody waits for, such as heartbeats, letters and gossip.
//!
//! A process that has slept for milliseconds wakes with cold caches, and its first turn costs several times as much as one that
//! follows at once. Nodes that pulse together wake once for all such messages. Only cost depends on their agreeing.

use std::time::Duration;

/// It is the time between two heartbeats.
pub(crate) const PULSE_TICKS: usize = 5;

#[derive(Clone, Copy)]
pub(crate) struct Pulse {
    pub tick: Duration,
    /// What the wall clock showed at monotonic time zero.
    pub origin: Duration,
}

impl Pulse {
    /// The first pulse after this monotonic time.
    pub fn after(self, time: Duration) -> Duration {
        self.next_multiple(self.tick * PULSE_TICKS as u32, time)
    }

    /// The last one that is no later than this time.
    pub fn by(self, time: Duration) -> Duration {
        self.after(time).saturating_sub(self.tick * PULSE_TICKS as u32)
    }

    /// Every pulse falls on a tick.
    pub fn tick_after(self, time: Duration) -> Duration {
        self.next_multiple(self.tick, time)
    }

    fn next_multiple(self, period: Duration, time: Duration) -> Duration {
        time + period - Duration::from_nanos((self.origin + time).as_nanos() as u64 % period.as_nanos() as u64)
    }
}
