//! Runs the timers of holds whose dates cannot stand for the time that has elapsed.
//!
//! **Invariant:** such a hold is closed only when it has been open for its whole lifetime, and its date has passed too.
//! Its age is what leaders have counted since they saw it open, by their own clocks or their peers', whichever ran slower.
//! Time that none has counted, as in an outage, is lost, which only makes the hold last longer.
//!
//! A hold has a timer in three cases. Its date was not confirmed at its [opening](super::openings). Or most clocks have stepped
//! forward since, so that the kept time is about to follow them. Or it seems due to a node that can confirm no time.
//! Such a node has one other witness: the caller's clock dated the hold's key, and has since run on by the hold's age at least.

use std::{collections::BTreeMap, time::Duration};

use ledger::{AccountId, Command, Shard, TimedHold, Timestamp, Timing, TransferId};
use wire::Format;

use super::openings::Openings;
use crate::{
    context::Context,
    payments::{
        proposals::{Proposals, Waiter},
        timeouts::FUTURE_TOLERANCE,
    },
    time::{MAX_SKEW, Standing, lead},
};

/// Holds that are looked at in one tick: about a millisecond's work.
const MAX_HOLDS: usize = 1024;
/// The pause between two passes over the timers, and so about how late such a hold expires.
const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// A lap may lose the millisecond by which the cluster's time wavers, so it is long beside that.
const LAP: Duration = Duration::from_secs(5);
/// A hold's age is logged this often, so that the next leader loses no more.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// It is logged at least so many times in the time that is left until its date, so that it runs out even if no leader lasts.
const LOGS_BEFORE_DATE: u32 = 16;
/// Among many holds it is logged this much less often for each, so that a shard logs a thousand ages a second at most.
const LOG_INTERVAL_PER_HOLD: Duration = Duration::from_millis(1);
/// A hold whose timer ends later than its date by more than this keeps the timer. A later date would hide that it is overdue.
const MAX_CORRECTION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct Timers {
    pub openings: Openings,
    is_outstanding: bool,
    next_pass: Duration,
    /// The account at which this pass goes on.
    from: Option<AccountId>,
    /// The holds that this pass has met, and those that only the last one has. A hold that was closed is in neither after that.
    met: BTreeMap<(AccountId, TransferId), Watch>,
    met_before: BTreeMap<(AccountId, TransferId), Watch>,
}

/// How this leader counts one hold's age.
#[derive(Clone, Copy)]
struct Watch {
    /// The node's count of time and the cluster's time, when the hold was of that age.
    since: (Duration, Timestamp),
    age: Duration,
}

impl Timers {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, cx: &mut Context) {
        if self.is_outstanding || cx.clock.standing() == Standing::Unknown {
            return;
        }
        let mut timings = self.openings.review(MAX_HOLDS, cx);
        timings.extend(new_timers(shard, cx));
        if cx.env.now >= self.next_pass {
            self.pass(&mut timings, shard, cx);
        }
        if !timings.is_empty() {
            self.is_outstanding = true;
            proposals.push(Command::TimeHolds(timings), Waiter::Timers);
        }
    }

    /// Goes on with the pass over the timers.
    fn pass(&mut self, timings: &mut Vec<(AccountId, TransferId, Timing)>, shard: &Shard, cx: &mut Context) {
        let least_interval = LOG_INTERVAL_PER_HOLD * (self.met.len() + self.met_before.len()) as u32;
        let now = (cx.clock.counted(), cx.clock.time(cx.env.now));
        let earliest = cx.clock.earliest().map(|time| self.openings.restrain(time));
        let mut holds = shard.timed_holds(self.from);
        for hold in holds.by_ref().take(MAX_HOLDS) {
            cx.clock.want_check();
            let key = (hold.account, hold.id);
            let watch = self.met.remove(&key).or_else(|| self.met_before.remove(&key));
            // Its timer begins again, and so must its watch.
            if let Some(kept) = kept_before_a_step(cx).filter(|_| hold.lifetime.is_none()) {
                timings.push((hold.account, hold.id, time_left(hold.id, hold.expires, kept)));
                continue;
            }
            let watch = self.met.entry(key).or_insert(watch.unwrap_or(Watch { since: now, age: hold.age }));
            let age = watch.count(now);
            let log_interval = least_interval + LOG_INTERVAL.min(lead(hold.expires, now.1) / LOGS_BEFORE_DATE);
            let aged = (age.saturating_sub(hold.age) > log_interval).then_some(Timing::Aged(age));
            timings.extend(judge(&hold, age, earliest, cx).or(aged).map(|timing| (hold.account, hold.id, timing)));
        }
        self.from = holds.next().map(|hold| hold.account);
        if self.from.is_none() {
            (self.met_before, self.next_pass) = (std::mem::take(&mut self.met), cx.env.now + PASS_INTERVAL);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}

impl Watch {
    /// Gives the hold's age. It counts in laps, so that a step of the clocks costs one lap at most.
    fn count(&mut self, now: (Duration, Timestamp)) -> Duration {
        let (own, peers) = (now.0.saturating_sub(self.since.0), lead(now.1, self.since.1));
        let age = self.age.saturating_add(own.min(peers));
        if own >= LAP || now.1.plus(MAX_SKEW) < self.since.1 {
            (self.since, self.age) = (now, age);
        }
        age
    }
}

/// The kept time, if most clocks have stepped ahead of it and holds can be given timers for what they have left.
fn kept_before_a_step(cx: &Context) -> Option<Timestamp> {
    cx.clock.kept().filter(|_| cx.clock.standing() == Standing::SteppedForward && cx.env.format >= Format::V4)
}

/// Timers for some of the holds that have none and need one.
fn new_timers(shard: &Shard, cx: &Context) -> impl Iterator<Item = (AccountId, TransferId, Timing)> {
    let (stepped, time) = (kept_before_a_step(cx), cx.clock.time(cx.env.now));
    let lags = cx.clock.standing() == Standing::Unconfirmed && cx.clock.kept() < Some(time.minus(MAX_SKEW));
    let until = if stepped.is_some() { Some(Timestamp(u64::MAX)) } else { lags.then_some(time) };
    until.into_iter().flat_map(|time| shard.expired_holds(time)).take(MAX_HOLDS).map(move |(account, hold)| {
        (account, hold.id, stepped.map_or(Timing::Aged(Duration::ZERO), |kept| time_left(hold.id, hold.expires, kept)))
    })
}

/// The kept time may have followed a step back since the hold was opened, but no hold is much older than its key.
fn time_left(id: TransferId, expires: Timestamp, kept: Timestamp) -> Timing {
    Timing::Left(lead(expires, kept.max(id.date().minus(FUTURE_TOLERANCE))))
}

/// Whether the hold is over, or can do without its timer. `earliest` has passed by the wall clocks.
fn judge(hold: &TimedHold, age: Duration, earliest: Option<Timestamp>, cx: &Context) -> Option<Timing> {
    let left = hold.lifetime.map(|lifetime| Duration::from_secs(lifetime.seconds()).saturating_sub(age));
    // Without the lifetime, the key's date must prove that too, and it may have been ahead of the hold's opening.
    let callers_time = hold.id.date().plus(age).minus(left.map_or(FUTURE_TOLERANCE, |_| Duration::ZERO));
    let has_witness = cx.clock.kept().unwrap_or_default().max(callers_time) >= hold.expires;
    if has_witness && earliest >= Some(hold.expires) && left.is_none_or(|left| left.is_zero()) {
        return Some(Timing::Expired);
    }
    let time = cx.clock.latest_time(cx.env.now).filter(|_| cx.clock.standing() == Standing::Confirmed)?;
    let end = left.map_or(hold.expires, |left| time.plus(left));
    let is_checked = cx.env.now - cx.clock.checked_at() < age;
    (is_checked && end <= hold.expires.plus(MAX_CORRECTION)).then_some(Timing::Dated(end))
}
