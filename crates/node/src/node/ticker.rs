//! When the node ticks, and how a steady node sleeps through most of its ticks.
//!
//! Raft's timers count ticks. A wake-up costs a quiet node far more than the work of a tick does, so a tick at which no timer
//! would fire is *skipped*: it is only counted, when the node is next awake. The other periodic work then runs every few ticks,
//! if possible in a turn that something else has brought. While a request waits or a group is changing, no tick is skipped.
//!
//! **Invariant:** skipped ticks are counted before any later event is taken in, so Raft's timers fire just when they would have.

use std::time::Duration;

use super::timeouts::LOST_AFTER;

/// Ticks between rounds of gossip.
const GOSSIP_TICKS: usize = 20;
/// A node that is awake anyway skips no more than this many ticks in a row.
const MAX_SKIPPED_AWAKE: usize = 4;
/// A sleeping one skips up to this many. That is longer than a heartbeat, so a follower needs no wake-up of its own.
const MAX_SKIPPED: usize = 6;

#[derive(Default)]
pub(crate) struct Ticker {
    /// When the next tick falls.
    next: Duration,
    /// The ticks that have been skipped since the last that ran.
    skipped: usize,
    /// How many more may be skipped, as of the end of the last turn.
    idle: usize,
    until_gossip: usize,
    /// When the node last had all that it needs to serve, or else when it started.
    last_served: Duration,
}

impl Ticker {
    pub fn new(now: Duration) -> Ticker {
        Ticker { next: now, last_served: now, ..Ticker::default() }
    }

    /// When the first tick that cannot be skipped falls.
    pub fn deadline(&self, tick: Duration) -> Duration {
        self.next + tick * self.idle as u32
    }

    /// Skips the next tick, if it is idle and has passed. The last that has passed is left to run, if enough have been skipped.
    /// A node that has overslept counts none, since it was paused, and its leaders may have been paused with it.
    pub fn skip(&mut self, now: Duration, tick: Duration) -> bool {
        let is_idle = self.idle > 0 && (self.next..self.deadline(tick) + 2 * tick).contains(&now);
        let skips = is_idle && (self.skipped < MAX_SKIPPED_AWAKE || now >= self.next + tick);
        if skips {
            self.next += tick;
            self.skipped += 1;
            self.idle -= 1;
        }
        skips
    }

    /// Whether the node has only just started, or ceased to serve. What it waits for may then come at any tick. In a long outage
    /// it leaves its machine's time to the nodes that are starting.
    pub fn is_hurried(&mut self, is_serving: bool, now: Duration) -> bool {
        if is_serving {
            self.last_served = now;
        }
        !is_serving && now < self.last_served + LOST_AFTER
    }

    /// The node can do without this many of the next ticks.
    pub fn plan(&mut self, idle: usize) {
        self.idle = idle.min(MAX_SKIPPED - self.skipped);
    }

    /// Takes the next tick if it is due, and says whether it has a round of gossip. Ticks missed during a pause are not made up, or a
    /// node that woke would suspect every peer at once.
    pub fn take(&mut self, now: Duration, tick: Duration) -> Option<bool> {
        if now < self.next {
            return None;
        }
        self.next = (self.next + tick).max(now + tick / 2);
        let passed = std::mem::take(&mut self.skipped) + 1;
        let gossips = self.until_gossip < passed;
        self.until_gossip = (self.until_gossip + GOSSIP_TICKS - passed) % GOSSIP_TICKS;
        Some(gossips)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TICK: Duration = Duration::from_millis(10);

    /// The ticks that are skipped, those that run, and the rounds of gossip, if a steady node is awake at these ticks.
    fn count(awake: impl Iterator<Item = u32>) -> [usize; 3] {
        let (mut ticker, mut counts) = (Ticker::new(Duration::ZERO), [0; 3]);
        for now in awake.map(|tick| tick * TICK) {
            counts[0] += (0..).take_while(|_| ticker.skip(now, TICK)).count();
            if let Some(gossips) = ticker.take(now, TICK) {
                counts[1] += 1;
                counts[2] += usize::from(gossips);
            }
            ticker.plan(usize::MAX);
        }
        counts
    }

    #[test]
    fn every_tick_is_counted_and_gossip_keeps_its_rate_however_seldom_the_node_wakes() {
        assert_eq!(count(0..=700), [560, 141, 36]);
        assert_eq!(count((0..=700).step_by(7)), [600, 101, 36]);
    }

    #[test]
    fn a_pause_counts_as_one_tick() {
        assert_eq!(count([0, 500].into_iter())[..2], [0, 2]);
    }
}
