//! Tells whether there is room for a request's calls: among all that the node has open, and on the thread that serves it.
//!
//! When the thread is what is overloaded, requests queue for it and not for the cluster, so no count of calls shows them.
//! A batch that will be refused in any case is validated only within a budget, which is a few percent of the thread's time.

use std::time::{Duration, Instant};

use client::Unknown;
use wire::Unavailable;

use crate::limits::MAX_TRANSFERS;

/// The most unanswered calls that all tokens' batches share. A token that is alone then gets 32 full batches.
pub const MAX_BATCHED_CALLS: usize = 35 * MAX_TRANSFERS;
/// The same for single requests. It is more, so that they are never refused for the sake of batches.
const MAX_CALLS: usize = 50_000;

/// A request needs several turns, and each would wait this long.
const LATE: Duration = Duration::from_millis(750);

/// The bytes of refused batches that are parsed in each `VALIDATION_INTERVAL`: about ten full ones.
const VALIDATION_BUDGET: usize = 1 << 20;
const VALIDATION_INTERVAL: Duration = Duration::from_millis(250);

/// Refused callers are asked to come back this far apart, and this much more for each call. That is about 25 times what it takes to
/// read and refuse them, so their retries take little of the thread, however long their backlog grows.
const SPACING_PER_REFUSAL: Duration = Duration::from_micros(500);
const SPACING_PER_CALL: Duration = Duration::from_micros(8);
/// The longest `Retry-After`. It leaves a second attempt within the packages' 10 s, and within the time by which service must be normal.
const MAX_PAUSE: Duration = Duration::from_secs(4);

pub(crate) const OVERLOADED: Unknown = Unknown::Unavailable(Unavailable::Overloaded);

/// One thread's view. Its server sets the public fields before it starts each request.
pub struct Load {
    pub now: Instant,
    /// The node's calls that have no reply yet, except those that wait for a shard in trouble.
    pub unanswered: usize,
    /// How many of those there may be before batches are refused.
    pub room: usize,
    /// How long this request's connection has waited for its turn.
    pub waited: Duration,
    /// Whether the node reaches no majority of any shard.
    pub is_cut_off: bool,
    renewed: Instant,
    bytes_left: usize,
    refusals: u64,
    /// When the last caller that was refused is to come back.
    booked_until: Instant,
}

impl Load {
    pub fn new(now: Instant) -> Load {
        Load {
            now,
            booked_until: now,
            room: MAX_BATCHED_CALLS,
            unanswered: 0,
            waited: Duration::ZERO,
            is_cut_off: false,
            renewed: now,
            bytes_left: VALIDATION_BUDGET,
            refusals: 0,
        }
    }

    /// The calls that this thread has refused for want of room. The node never sees those.
    pub fn refusals(&self) -> u64 {
        self.refusals
    }

    /// How long the caller that was last refused should wait.
    pub fn pause(&self) -> Duration {
        self.booked_until - self.now
    }

    /// The times here suit a node that has all of its room. One that has less is as much slower, or short of CPU.
    fn stretch(&self, time: Duration) -> Duration {
        time * MAX_BATCHED_CALLS as u32 / self.room as u32
    }

    /// Counts so many calls as refused, and gives their error.
    pub(crate) fn refuse(&mut self, calls: usize) -> Unknown {
        self.refusals += calls as u64;
        let spacing = self.stretch(SPACING_PER_REFUSAL + SPACING_PER_CALL * calls as u32);
        self.booked_until = (self.booked_until.max(self.now) + spacing).min(self.now + MAX_PAUSE);
        OVERLOADED
    }

    pub(crate) fn check_room_for_one(&mut self) -> Result<(), Unknown> {
        if self.unanswered < MAX_CALLS { Ok(()) } else { Err(self.refuse(1)) }
    }

    pub(crate) fn free_for_batches(&self) -> usize {
        if self.waited > LATE { 0 } else { self.room.saturating_sub(self.unanswered) }
    }

    /// Takes so many bytes from the budget for validation, if it has them.
    pub(crate) fn afford_validation(&mut self, bytes: usize) -> bool {
        if self.now >= self.renewed + self.stretch(VALIDATION_INTERVAL) {
            (self.renewed, self.bytes_left) = (self.now, VALIDATION_BUDGET);
        }
        self.bytes_left.checked_sub(bytes).map(|left| self.bytes_left = left).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_have_no_room_only_while_the_thread_is_late() {
        let mut load = Load { waited: 2 * LATE, ..Load::new(Instant::now()) };
        assert_eq!((load.free_for_batches(), load.check_room_for_one()), (0, Ok(())));
        load.waited = LATE / 2;
        assert_eq!(load.free_for_batches(), MAX_BATCHED_CALLS);
    }

    #[test]
    fn a_backlog_is_asked_to_stay_away_for_longer_as_it_grows() {
        let mut load = Load::new(Instant::now());
        let pauses = [1, 500, 5000].map(|batches| {
            (0..batches).for_each(|_| _ = load.refuse(MAX_TRANSFERS / 2));
            load.pause().as_secs()
        });
        load.now += 2 * MAX_PAUSE;
        assert_eq!((pauses, load.pause()), ([0, 2, 4], Duration::ZERO));
    }

    #[test]
    fn the_budget_for_validation_runs_out_until_it_is_renewed() {
        let mut load = Load::new(Instant::now());
        assert!(load.afford_validation(VALIDATION_BUDGET) && !load.afford_validation(1));
        load.now += VALIDATION_INTERVAL;
        assert!(load.afford_validation(VALIDATION_BUDGET));
        (load.now, load.room) = (load.now + VALIDATION_INTERVAL, load.room / 2);
        assert!(!load.afford_validation(1), "a slow node has as large a budget");
    }
}
