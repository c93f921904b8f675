//! Notices that this node is often held up: by its disk, or by a host that gives its cores to others. Only where leads
//! go depends on this.
//!
//! A group commits without its slowest follower, but never without its leader. So one such leader in a hundred sets the
//! p99 of all. It is measured on the log's writes, which a follower makes too, and which meet both kinds of delay.

use std::time::Duration;

use crate::log::Log;

/// A write that takes this long has used up all that a caller should wait. One long pause counts as a short one.
const SLOW_WRITE: [Duration; 2] = [Duration::from_millis(25), Duration::from_millis(100)];
const MEMORY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(crate) struct Lag {
    /// The write that is being timed, and when it was issued.
    timed: Option<(u64, Duration)>,
    share: f32,
}

impl Lag {
    /// At the end of each turn.
    pub fn follow(&mut self, log: &Log, now: Duration) {
        if let Some((_, issued)) = self.timed.take_if(|(write, _)| log.is_synced(*write))
            && now - issued >= SLOW_WRITE[0]
        {
            self.share += (now - issued).min(SLOW_WRITE[1]).div_duration_f32(MEMORY);
        }
        if !log.is_synced(log.latest()) {
            self.timed.get_or_insert((log.latest(), now));
        }
    }

    pub fn tick(&mut self, tick: Duration) {
        self.share *= 1.0 - tick.div_duration_f32(MEMORY);
    }

    /// The share of recent time that it has spent in slow writes.
    pub fn percent(&self) -> u8 {
        (self.share * 100.0) as u8
    }
}
