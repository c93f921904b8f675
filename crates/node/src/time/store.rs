//! The clock of the fence's store, which is the one witness outside the cluster. Each look at the fence reads it.
//!
//! **Invariant:** a reading counts only if its look began after the node's last gap. The node's own clocks carry it forward, so
//! an older one would only repeat what they say of that gap. One that is not *fresh* can make entries wait, but dates none.

use std::{
    ops::{Range, RangeInclusive},
    time::Duration,
};

use ledger::Timestamp;

use super::{
    limits::{CHECK_TIMEOUT, FOLLOW_UP_INTERVAL, LOOK_INTERVAL, MAX_SKEW, MAX_UNWITNESSED, VOTE_TTL},
    origin::{Bounds, Running, millis},
};
use crate::Now;

#[derive(Default)]
pub(super) struct StoreClock {
    reading: Option<Reading>,
    /// No look from before this counts.
    doubted_at: Duration,
    /// Since when a check has wanted a newer reading.
    wanted_at: Option<Duration>,
    /// A look should begin after this, though nothing waits for it.
    pub follow_up: Option<Duration>,
    /// Whether the last look gave no time.
    pub is_silent: bool,
    /// How far the store's clock is ahead of the node's time, in milliseconds. Each reading moves it as little as it must.
    offset_ms: i64,
    /// The part of a negative offset that came at once. No fault of the nodes' clocks explains that, so it is the store's.
    setback_ms: i64,
    /// The most that the offset can have been before any jump ahead, and whether it has made one.
    steady_ms: Option<i64>,
    has_jumped: bool,
    /// When the last look that has ended began.
    looked_at: Option<Duration>,
    pub is_awaited: bool,
    has_been_read: bool,
    has_been_reached: bool,
}

#[derive(Clone, Copy)]
struct Reading {
    earliest: Running,
    latest: Running,
    fresh_until: Duration,
    /// When its look began, and when that ended.
    since: Duration,
    ended: Duration,
}

#[derive(Clone, Copy)]
pub(super) struct StoreTime {
    pub time: Bounds,
    /// See [`LoggedTime::store_lead`](crate::env::logged_time::LoggedTime::store_lead).
    pub lead: Duration,
    pub has_vote: bool,
    /// See [`StoreClock::contradicts`].
    pub contradicts: bool,
}

impl StoreClock {
    pub fn with_lead(lead: Duration) -> StoreClock {
        StoreClock { offset_ms: millis(lead), ..StoreClock::default() }
    }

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
        (self.is_silent, self.looked_at) = (shown.is_none(), Some(since.elapsed));
        self.follow_up.take_if(|moment| *moment <= since.elapsed);
        if let Some(shown) = shown.filter(|_| since.elapsed >= self.doubted_at) {
            let earliest = Running { origin: shown.start().minus(now), own };
            let latest = Running { origin: shown.end().minus(since.elapsed), own: since.wall.minus(since.elapsed) };
            let reading = Reading { earliest, latest, fresh_until: now + VOTE_TTL, since: since.elapsed, ended: now };
            (self.reading, self.wanted_at) = (Some(reading), None);
            self.has_been_read = true;
        }
    }

    pub fn was_read_after(&self, moment: Duration) -> bool {
        !self.is_silent && self.reading.is_some_and(|it| it.since >= moment)
    }

    /// The span of the look that gave the reading.
    pub fn last_look(&self) -> Option<Range<Duration>> {
        self.reading.map(|it| it.since..it.ended)
    }

    pub fn time(&self, own: Timestamp, now: Duration) -> Option<StoreTime> {
        let Reading { earliest, latest, fresh_until, .. } = self.reading?;
        let time = Bounds { low: earliest.at(own).low, high: latest.at(own).high };
        let has_vote = now < fresh_until && self.offset_ms >= -millis(MAX_SKEW);
        Some(StoreTime { time, lead: self.lead(), has_vote, contradicts: self.contradicts() })
    }

    /// Compares a fresh reading with the node's time. Only a confirmed one can put the store behind, or one wrong clock would.
    pub fn compare(&mut self, time: Bounds, is_confirmed: bool, own: Timestamp, now: Duration) {
        let Some(reading) = self.reading.filter(|it| now < it.fresh_until) else { return };
        let between = |one: Timestamp, other: Timestamp| one.0.wrapping_sub(other.0) as i64;
        let (least, most) =
            (between(reading.earliest.at(own).low, time.high), between(reading.latest.at(own).high, time.low));
        let offset = self.offset_ms.max(least).min(if is_confirmed { most } else { most.max(0) });
        let has_gone_back = offset < self.offset_ms - millis(MAX_UNWITNESSED);
        self.setback_ms = if has_gone_back { offset } else { self.setback_ms.max(offset) }.min(0);
        self.offset_ms = offset;
        self.has_jumped = self.steady_ms.is_some_and(|before| least > before + millis(MAX_SKEW));
        if !self.has_jumped {
            self.steady_ms = self.steady_ms.filter(|_| !is_confirmed).max(Some(most.max(0)));
        }
    }

    pub fn lead(&self) -> Duration {
        Duration::from_millis(self.offset_ms.try_into().unwrap_or(0))
    }

    /// Either the store's clock is wrong, or the node's have all drifted or been frozen, and perhaps every other node's too.
    pub fn contradicts(&self) -> bool {
        self.has_jumped || (self.offset_ms - self.setback_ms).abs() > millis(MAX_UNWITNESSED)
    }

    pub fn hear_fence(&mut self) {
        self.has_been_reached = true;
    }

    /// So it is with a folder that the node may not write to.
    pub fn has_no_clock(&self) -> bool {
        self.has_been_reached && !self.has_been_read
    }

    /// Asks for a look, unless there has just been one. Says whether a check should wait for that.
    /// One that `is_patient` waits until the look fails, however long that takes.
    pub fn want(&mut self, is_patient: bool, now: Duration) -> bool {
        if self.reading.is_some_and(|it| now + VOTE_TTL / 2 < it.fresh_until) {
            return false;
        }
        let since = *self.wanted_at.get_or_insert(now);
        let is_worth_it = is_patient && self.reading.is_none() || now < since + CHECK_TIMEOUT;
        self.reading.is_none_or(|it| now >= it.fresh_until) && !self.is_silent && is_worth_it
    }

    /// Asks for a look that begins at this moment or later. Says whether one has ended, or the last gave no time.
    pub fn want_after(&mut self, moment: Duration) -> bool {
        if self.looked_at >= Some(moment) {
            return true;
        }
        if self.is_silent {
            self.wanted_at.get_or_insert(moment);
        }
        self.is_awaited |= !self.is_silent;
        self.is_silent
    }

    /// The pause before the next look.
    pub fn wanted_pause(&self) -> Duration {
        let pause = self.wanted_at.map(|_| Duration::ZERO).or(self.follow_up.map(|_| FOLLOW_UP_INTERVAL));
        pause.filter(|_| !self.is_silent).unwrap_or(LOOK_INTERVAL)
    }
}
