//! Runs the timers of holds whose dates cannot be relied on.
//!
//! **Invariant:** such a hold is closed only when it has been open for its whole lifetime, and its date has passed too.
//! Its age is what leaders have counted since they saw it open, by their monotonic clocks or their peers' wall clocks,
//! whichever ran slower. Time that none has counted, as in an outage, is lost, which only makes the hold last longer.
//!
//! A node that can trust no time has one other witness that a date has passed. A hold's key is dated by its caller's clock,
//! which has since run on by the hold's age at least. So at such a node a hold that seems due gets a timer too.
//! Format 2 can log no timer, so there the leader keeps those in its memory alone.

use std::{collections::BTreeMap, time::Duration};

use ledger::{AccountId, Command, Shard, TimedHold, Timestamp, Timing, TransferId};
use wire::Format;

use super::{
    proposals::{Proposals, Waiter},
    requests::FUTURE_TOLERANCE,
};
use crate::{cluster::clock::ClusterClock, context::Context};

/// Holds that are looked at in one tick: about a millisecond's work.
const MAX_HOLDS: usize = 1024;
/// The pause between two passes over the timers, and so about how late such a hold expires.
const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// A lap may lose the millisecond by which the cluster's time wavers, so it is long beside that.
const LAP: Duration = Duration::from_secs(5);
/// A hold's age is logged this often, so that the next leader loses no more.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Among many holds it is logged this much less often for each, so that a shard logs a thousand ages a second at most.
const LOG_INTERVAL_PER_HOLD: Duration = Duration::from_millis(1);
/// A hold whose date is short by more keeps its timer. A later date would be for good, though most clocks might be ahead.
const MAX_CORRECTION: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Timers {
    is_outstanding: bool,
    last_tick: Duration,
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
    /// The monotonic time and the cluster's, when the hold was of that age.
    since: (Duration, Timestamp),
    age: Duration,
    /// The first poll that may date the hold.
    poll: u64,
}

impl Timers {
    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, cx: &mut Context) {
        let (clock, now) = (&mut cx.clock, cx.env.now);
        // Its clock may have leapt, and then so has its idea of its peers' clocks.
        if now - std::mem::replace(&mut self.last_tick, now) > LOG_INTERVAL {
            (self.met, self.met_before) = Default::default();
        }
        if self.is_outstanding || now < self.next_pass || cx.env.format < Format::V3 {
            return;
        }
        let seem_due = clock.untrusted_time(now).into_iter().flat_map(|time| shard.expired_holds(time));
        let mut timings = Vec::from_iter(seem_due.take(MAX_HOLDS).map(|it| (it.0, it.1, Timing::Aged(Duration::ZERO))));
        let log_interval = LOG_INTERVAL + LOG_INTERVAL_PER_HOLD * (self.met.len() + self.met_before.len()) as u32;
        let (mut holds, time) = (shard.timed_holds(self.from), clock.time(now));
        for hold in holds.by_ref().take(MAX_HOLDS) {
            let (key, new) =
                ((hold.account, hold.id), Watch { since: (now, time), age: hold.age, poll: clock.polls.next() });
            let watch = self.met.entry(key).or_insert_with(|| self.met_before.remove(&key).unwrap_or(new));
            let age = watch.count(now, time);
            let timing = if is_over(&hold, age, clock, now) {
                Some(Timing::Expired)
            } else {
                watch.date(&hold, age, clock, now)
            };
            let aged = (age.saturating_sub(hold.age) >= log_interval).then_some(Timing::Aged(age));
            timings.extend(timing.or(aged).map(|timing| (hold.account, hold.id, timing)));
        }
        self.from = holds.next().map(|hold| hold.account);
        if self.from.is_none() {
            (self.met_before, self.next_pass) = (std::mem::take(&mut self.met), now + PASS_INTERVAL);
        }
        if !timings.is_empty() {
            self.is_outstanding = true;
            proposals.push(Command::TimeHolds(timings), Waiter::Timers);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}

/// The timers of format 2, which only holds that seem due have. The next leader begins them again.
#[derive(Default)]
pub(super) struct UnloggedTimers {
    last_pass: Duration,
    watches: BTreeMap<(AccountId, TransferId), Watch>,
}

impl UnloggedTimers {
    /// Some accounts, and a date by which only those of their holds are due whose timers have run out.
    pub fn run(&mut self, shard: &Shard, cx: &Context) -> Option<(Vec<AccountId>, Timestamp)> {
        let (clock, now) = (&cx.clock, cx.env.now);
        if now - self.last_pass < PASS_INTERVAL {
            return None;
        }
        let mut watches = std::mem::take(&mut self.watches);
        // Its clock may have leapt.
        if now - std::mem::replace(&mut self.last_pass, now) > LOG_INTERVAL {
            watches.clear();
        }
        let time = clock.untrusted_time(now).filter(|_| cx.env.format < Format::V3)?;
        let (mut accounts, mut passed) = (Vec::new(), time);
        for account in shard.with_expired_holds(time).take(MAX_HOLDS) {
            let holds = shard.dated_holds(account).filter(|hold| hold.expires <= time);
            let (over, running): (Vec<_>, Vec<_>) = holds.partition(|hold| {
                let (key, new) = ((account, hold.id), Watch { since: (now, time), age: hold.age, poll: 0 });
                let watch = self.watches.entry(key).or_insert_with(|| watches.remove(&key).unwrap_or(new));
                is_over(hold, watch.count(now, time), clock, now)
            });
            let limit = running.iter().map(|hold| hold.expires.minus(Duration::from_millis(1))).fold(time, Ord::min);
            if over.iter().any(|hold| hold.expires <= limit) {
                accounts.push(account);
                passed = passed.min(limit);
            }
        }
        (!accounts.is_empty()).then_some((accounts, passed))
    }
}

impl Watch {
    /// Gives the hold's age. It counts in laps, so that a step of the clocks costs one lap at most.
    fn count(&mut self, now: Duration, time: Timestamp) -> Duration {
        let (own, peers) = (now - self.since.0, Duration::from_millis(time.0.saturating_sub(self.since.1.0)));
        let age = self.age.saturating_add(own.min(peers));
        if own >= LAP {
            (self.since, self.age) = ((now, time), age);
        }
        age
    }

    /// The date by which the hold's lifetime is over, once a poll has shown when it was opened at the latest.
    fn date(&mut self, hold: &TimedHold, age: Duration, clock: &mut ClusterClock, now: Duration) -> Option<Timing> {
        if clock.is_in_doubt() {
            self.poll = clock.polls.next();
            return None;
        }
        let Some(verdict) = clock.polls.verdict_since(self.poll) else {
            clock.polls.want(if clock.polls.has_ended(self.poll) { clock.polls.next() } else { self.poll });
            return None;
        };
        let opened = verdict.time.minus(age.saturating_sub(now - verdict.asked));
        let end = hold.lifetime.map_or(hold.expires, |lifetime| lifetime.end(opened));
        (end <= hold.expires.plus(MAX_CORRECTION)).then_some(Timing::Dated(end))
    }
}

fn is_over(hold: &TimedHold, age: Duration, clock: &ClusterClock, now: Duration) -> bool {
    // Without the lifetime, the key's date must prove that too, and it may have been ahead of the hold's opening.
    let callers_time = hold.id.date().plus(age).minus(hold.lifetime.map_or(FUTURE_TOLERANCE, |_| Duration::ZERO));
    let passed = clock.earliest_time(now).max(clock.untrusted_time(now).map(|time| time.min(callers_time)));
    passed >= Some(hold.expires) && hold.lifetime.is_none_or(|lifetime| age.as_secs() >= lifetime.seconds())
}
