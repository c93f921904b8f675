//! The node's stopwatch, which sorts the time that its own clocks show by how it came to know of it.
//!
//! **Invariant:** `seen` grows only while the node watches time pass, by the slower of its two clocks. Whatever the clocks gain at
//! once is `jumped`, since a pause looks just like a leap. The time between two runs is measured once, at the start of the second,
//! so no later step can pass for it. Nothing that the node hears ever changes a reading.
//!
//! The part of a pause that the kernel has [watched](Now::chimes) is `stopped`, like the time between two runs.

use std::time::Duration;

use ledger::{Millis, Reading, Timestamp};

use super::{
    gaps::at_most,
    limits::{MAX_GAP, MAX_JITTER, MAX_SKEW, STEP_TIMEOUT},
    origin::{Bounds, Running, lead, millis},
};
use crate::{Now, env::logged_time::LoggedReading};

pub(super) struct Stopwatch {
    /// Its `seen` is that of the start of this run.
    reading: Reading,
    /// What this run has seen, plus [`COUNT_AT_START`].
    count: Running,
    last: Now,
    /// See [`LoggedReading::lately_began`].
    lately_began: Millis,
    /// What it had seen at the last jump of this run, or else at its start.
    unbroken_since: Millis,
    /// The wall clock at the last record of the last run. One that is behind this is known to be wrong.
    logged_wall: Timestamp,
    /// Whether the next run would measure its outage wrongly from the last record.
    pub is_unlogged: bool,
    /// Whether the cluster's format has [`Reading::jumps_squared`].
    pub sums_squares: bool,
}

/// Gaps lower an origin, so this one leaves room below it.
const COUNT_AT_START: Timestamp = Timestamp(1 << 48);

impl Stopwatch {
    /// `entropy` differs from run to run.
    pub fn start(now: Now, logged: Option<LoggedReading>, entropy: u64) -> Stopwatch {
        let (watch, stretch) = ((entropy >> u32::BITS) as u32, entropy as u32);
        let mut reading =
            Reading { stretch, ..logged.map_or(Reading { watch, ..Reading::default() }, |it| it.reading) };
        if let Some(logged) = logged {
            let by_wall = lead(now.wall, logged.wall);
            match now.uptime.checked_sub(logged.uptime).filter(|_| now.boot.is_some() && now.boot == logged.boot) {
                // The wall clock is the better one, as long as the uptime shows that nobody has set it.
                Some(by_uptime) if (by_uptime..=at_most(by_uptime)).contains(&by_wall) => {
                    reading.stopped += millis(by_wall)
                }
                Some(by_uptime) => reading.stopped += millis(by_uptime),
                None => reading.off += millis(by_wall),
            }
        }
        let count = Running { origin: COUNT_AT_START.minus(now.elapsed), own: origin_of(now) };
        let lately_began = logged.map_or(0, |it| it.lately_began);
        let (unbroken_since, logged_wall) = (reading.seen, logged.map(|it| it.wall).unwrap_or_default());
        Stopwatch {
            reading,
            count,
            last: now,
            lately_began,
            unbroken_since,
            logged_wall,
            is_unlogged: true,
            sums_squares: false,
        }
    }

    /// Reads the node's clocks, and says whether they have parted or left a gap.
    /// A gap while the node `is_starting` belongs to its outage, until it has run for a second: it may have been reading its log.
    #[inline]
    pub fn run(&mut self, now: Now, is_starting: bool) -> bool {
        let is_starting = is_starting && self.counted() < Duration::from_millis(COUNT_AT_START.0) + MAX_SKEW;
        let last = std::mem::replace(&mut self.last, now);
        let (span, uptime) = (now.elapsed.saturating_sub(last.elapsed), now.uptime.saturating_sub(last.uptime));
        let (before, own) = (origin_of(last), origin_of(now));
        let has_moved = |from| !Bounds::exactly(from).is_near(Bounds::exactly(own), MAX_JITTER);
        let gap = if span > MAX_GAP { span } else { Duration::ZERO };
        let mut gained = gap;
        if has_moved(before) {
            self.count.skip_step(before, own);
            // A machine with no clock battery boots far behind. That it is set right says nothing about other clocks.
            let is_mended = span.max(uptime) <= MAX_GAP && (last.wall.0 + 1..=now.wall.0).contains(&self.logged_wall.0);
            (gained, self.is_unlogged) = (if is_mended { gap } else { gap + lead(own, before) }, true);
            self.unbroken_since = self.reading().seen;
        }
        if span.max(uptime) > MAX_GAP {
            self.count.origin = self.count.origin.minus(gap);
            (self.reading.stretch, self.is_unlogged) = (self.reading.stretch.wrapping_add(1), true);
            gained = gained.max(uptime);
        }
        // The monotonic clock may begin only once the log has been read, so that this looks like a step of the others.
        let stop = if is_starting { gained.min(at_most(uptime)) } else { gap.min(watched(last, now)) };
        self.reading.stopped += millis(stop);
        gained -= stop;
        if !gained.is_zero() {
            self.note_jump(millis(gained));
        }
        let has_parted = span > MAX_GAP || has_moved(self.count.own);
        if has_parted {
            self.count = Running { origin: self.count.at(own).low, own };
        }
        has_parted
    }

    fn note_jump(&mut self, gained: Millis) {
        let (seen, reading) = (self.reading().seen, &mut self.reading);
        if reading.jumped_lately == 0 || seen > self.lately_began + millis(STEP_TIMEOUT) {
            (self.lately_began, reading.jumped_lately) = (seen, 0);
        }
        (reading.jumped, reading.jumped_lately) = (reading.jumped + gained, reading.jumped_lately + gained);
        if self.sums_squares {
            reading.jumps_squared = reading.jumps_squared.saturating_add(u128::from(gained.unsigned_abs()).pow(2));
        }
        (reading.jumped_to, self.unbroken_since) = (self.last.wall.0 as Millis, seen);
    }

    /// The time that this run has seen pass, plus a constant.
    pub fn counted(&self) -> Duration {
        Duration::from_millis(self.count.at(origin_of(self.last)).low.0) + self.last.elapsed
    }

    pub fn reading(&self) -> Reading {
        let seen = self.reading.seen + millis(self.counted()) - COUNT_AT_START.0 as Millis;
        Reading { seen, unbroken: seen - self.unbroken_since, ..self.reading }
    }

    pub fn to_log(&self) -> LoggedReading {
        let Now { wall, uptime, boot, .. } = self.last;
        LoggedReading { reading: self.reading(), wall, uptime, boot, lately_began: self.lately_began }
    }
}

/// Time that the kernel has seen pass. The first chime may have come at once, and a leap may have brought another forward.
fn watched(last: Now, now: Now) -> Duration {
    (Now::CHIME * now.chimes.saturating_sub(last.chimes).saturating_sub(2)).min(lead(now.wall, last.wall))
}

fn origin_of(now: Now) -> Timestamp {
    now.wall.minus(now.elapsed)
}

#[cfg(test)]
mod tests;
