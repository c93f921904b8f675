//! The clock of the fence's store, which is the one witness outside the cluster. Each look at the fence reads it.
//!
//! **Invariant:** a reading counts only if its look began after the node's last gap or step. The node's own clocks carry it
//! forward, so an older one would only repeat what they say of that gap.

use std::{ops::RangeInclusive, time::Duration};

use ledger::Timestamp;

use super::{
    limits::{BUSY_INTERVAL, CHECK_TIMEOUT, READING_TTL},
    origin::{Bounds, Running},
};
use crate::Now;

#[derive(Default)]
pub(super) struct StoreClock {
    reading: Option<Reading>,
    /// No look from before this counts.
    doubted_at: Duration,
    /// Since when a check has wanted a newer reading.
    wanted_at: Option<Duration>,
    /// Whether the last look gave no time.
    is_silent: bool,
}

#[derive(Clone, Copy)]
struct Reading {
    earliest: Running,
    latest: Running,
    taken: Duration,
}

impl StoreClock {
    pub fn forget(&mut self, now: Duration) {
        (self.reading, self.doubted_at) = (None, now);
    }

    /// The store's clock showed this at some moment between `since` and `now`.
    pub fn hear(&mut self, since: Now, shown: Option<RangeInclusive<Timestamp>>, own: Timestamp, now: Duration) {
        self.is_silent = shown.is_none();
        if let Some(shown) = shown.filter(|_| since.elapsed >= self.doubted_at) {
            let earliest = Running { origin: shown.start().minus(now), own };
            let latest = Running { origin: shown.end().minus(since.elapsed), own: since.wall.minus(since.elapsed) };
            (self.reading, self.wanted_at) = (Some(Reading { earliest, latest, taken: now }), None);
        }
    }

    pub fn time(&self, own: Timestamp, now: Duration) -> Option<Bounds> {
        let reading = self.reading.filter(|it| now < it.taken + READING_TTL)?;
        Some(Bounds { low: reading.earliest.at(own).low, high: reading.latest.at(own).high })
    }

    /// Asks for a look, unless there has just been one. Says whether a check should wait for that.
    pub fn want(&mut self, now: Duration) -> bool {
        if self.reading.is_some_and(|it| now < it.taken + BUSY_INTERVAL) {
            return false;
        }
        let since = *self.wanted_at.get_or_insert(now);
        self.reading.is_none() && !self.is_silent && now < since + CHECK_TIMEOUT
    }

    /// The least pause between two looks, while one is wanted.
    pub fn wanted_pause(&self) -> Option<Duration> {
        self.wanted_at.map(|_| if self.is_silent { BUSY_INTERVAL } else { Duration::ZERO })
    }
}
