//! The clock of the fence's store, which is the one witness outside the cluster. Each look at the fence reads it.
//!
//! **Invariant:** a reading counts only if its look began after the node's last gap. The node's own clocks carry it forward, so
//! an older one would only repeat what they say of that gap. One that is not *fresh* can make entries wait, but dates none.

use std::{ops::RangeInclusive, time::Duration};

use ledger::Timestamp;

use super::{
    limits::{BUSY_INTERVAL, CHECK_TIMEOUT, FIRST_READING_TIMEOUT, MAX_SKEW, VOTE_TTL},
    origin::{Bounds, Running, lead},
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
    /// The most by which the store's clock was ahead of the node's time, before any jump.
    lead: Option<Duration>,
    has_jumped: bool,
    /// Whether it was behind the last confirmed time that it was compared with. It then has no vote.
    is_behind: bool,
    has_been_read: bool,
}

#[derive(Clone, Copy)]
struct Reading {
    earliest: Running,
    latest: Running,
    fresh_until: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct StoreTime {
    pub time: Bounds,
    pub has_vote: bool,
}

impl StoreClock {
    pub fn forget(&mut self, now: Duration) {
        (self.reading, self.doubted_at, self.wanted_at) = (None, now, None);
    }

    /// Some clock has jumped, so the reading is fresh no more.
    pub fn doubt(&mut self, now: Duration) {
        self.doubted_at = now;
        self.reading.iter_mut().for_each(|reading| reading.fresh_until = now);
    }

    /// Those that must not follow a step of the wall clock.
    pub fn times(&mut self) -> impl Iterator<Item = &mut Running> {
        self.reading.iter_mut().flat_map(|reading| [&mut reading.earliest, &mut reading.latest])
    }

    /// The store's clock showed this at some moment between `since` and `now`.
    pub fn hear(&mut self, since: Now, shown: Option<RangeInclusive<Timestamp>>, own: Timestamp, now: Duration) {
        self.is_silent = shown.is_none();
        if let Some(shown) = shown.filter(|_| since.elapsed >= self.doubted_at) {
            let earliest = Running { origin: shown.start().minus(now), own };
            let latest = Running { origin: shown.end().minus(since.elapsed), own: since.wall.minus(since.elapsed) };
            (self.reading, self.wanted_at) = (Some(Reading { earliest, latest, fresh_until: now + VOTE_TTL }), None);
            self.has_been_read = true;
        }
    }

    pub fn time(&self, own: Timestamp, now: Duration) -> Option<StoreTime> {
        let Reading { earliest, latest, fresh_until } = self.reading?;
        let time = Bounds { low: earliest.at(own).low, high: latest.at(own).high };
        Some(StoreTime { time, has_vote: now < fresh_until && !self.is_behind })
    }

    /// Compares a new reading with the node's time. Says whether the store's clock has just jumped ahead of that.
    pub fn compare(&mut self, store: Bounds, time: Timestamp) -> bool {
        let had_jumped = self.has_jumped;
        self.has_jumped = self.lead.is_some_and(|before| lead(store.low, time) > before + MAX_SKEW);
        if !self.has_jumped {
            self.lead = self.lead.max(Some(lead(store.high, time)));
        }
        self.has_jumped && !had_jumped
    }

    /// Compares a fresh reading with a time that a check has confirmed. Nothing else lowers the lead, or one wrong clock would.
    pub fn calibrate(&mut self, confirmed: Bounds, own: Timestamp, now: Duration) {
        if let Some(reading) = self.reading.filter(|it| now < it.fresh_until) {
            let latest = reading.latest.at(own).high;
            self.lead = self.lead.min(Some(lead(latest, confirmed.high)));
            self.is_behind = lead(confirmed.low, latest) > MAX_SKEW;
        }
    }

    /// Either the store's clock is wrong, or the node has been frozen with all of its own, and perhaps every other node too.
    pub fn has_jumped(&self) -> bool {
        self.has_jumped
    }

    /// Asks for a look, unless there has just been one. Says whether a check should wait for that.
    pub fn want(&mut self, now: Duration) -> bool {
        if self.reading.is_some_and(|it| now + VOTE_TTL / 2 < it.fresh_until) {
            return false;
        }
        let since = *self.wanted_at.get_or_insert(now);
        let timeout = if self.has_been_read { CHECK_TIMEOUT } else { FIRST_READING_TIMEOUT };
        self.reading.is_none_or(|it| now >= it.fresh_until) && !self.is_silent && now < since + timeout
    }

    /// The least pause between two looks, while one is wanted.
    pub fn wanted_pause(&self) -> Option<Duration> {
        self.wanted_at.map(|_| if self.is_silent { BUSY_INTERVAL } else { Duration::ZERO })
    }
}
