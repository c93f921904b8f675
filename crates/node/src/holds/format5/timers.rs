//! Runs the timers of holds whose dates cannot stand for the time that has elapsed.
//!
//! **Invariant:** such a hold is closed only when it has been open for its whole lifetime, and its date has passed too.
//! Its age is what leaders have counted since they saw it open, by their own clocks or their peers', whichever ran slower.
//! Time that none has counted, as in an outage, is lost, which only makes the hold last longer.
//!
//! A hold is opened with a timer unless a check has [confirmed its date](crate::holds::confirmations).
//! Once a check has confirmed the time, any leader replaces the timer by a *deadline*: the date at which it would run out.
//! A hold gets a timer again if most clocks step forward, or if it seems due to a node that can confirm no time.
//! Such a node has one other witness: the caller's clock dated the hold's key, and has since run on by the hold's age at least.

use std::{collections::BTreeMap, time::Duration};

use ledger::{AccountId, Command, Lifetime, OpenHold, Shard, TimedHold, Timestamp, Timing, TransferId};

use crate::{
    context::PendingRequest,
    env::Env,
    holds::older::{jumps_since, left_at},
    payments::{
        proposals::{Proposals, Waiter},
        timeouts::FUTURE_TOLERANCE,
    },
    time::{Clock, MAX_SKEW, Standing, lead},
};

/// The pause between two passes over the timers, and so about how late such a hold expires.
const PASS_INTERVAL: Duration = Duration::from_millis(100);
/// A lap may lose the millisecond by which the cluster's time wavers, so it is long beside that.
const LAP: Duration = Duration::from_secs(5);
/// A hold's age is logged this often, so that the next leader loses no more.
const LOG_INTERVAL: Duration = Duration::from_secs(1);
/// Among many holds it is logged this much less often for each, so that a shard logs a thousand ages a second at most.
const LOG_INTERVAL_PER_HOLD: Duration = Duration::from_millis(1);
/// A deadline may follow a hold's date by what is left of its lifetime, and this much more. A hold that is later still keeps
/// its timer, since the clocks may all be ahead, and it would then stay open for years after they were set right.
const MAX_EXTRA_DELAY: Duration = Duration::from_secs(10);

const _: () = {
    // Only a pass logs an age, or ends a lap.
    assert!(PASS_INTERVAL.as_millis() < LOG_INTERVAL.as_millis() && PASS_INTERVAL.as_millis() < LAP.as_millis());
};

/// Holds that are looked at in one tick: about a millisecond's work.
const MAX_HOLDS: usize = 1024;
/// It is logged at least so many times in the time that is left until its date, so that it runs out even if no leader lasts.
const LOGS_BEFORE_DATE: u32 = 16;

#[derive(Default)]
pub(crate) struct Timers {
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
    /// The highest age that it has given, which a step back of the clocks does not undo.
    reached: Duration,
}

impl Timers {
    /// Counts a new hold's age from the arrival of its request, which came before its date.
    pub fn opened(&mut self, request: &PendingRequest, nodes: usize, clock: &mut Clock, env: &Env) {
        clock.want_confirmation(nodes, env);
        if let Some((transfer, _)) = request.op.payment() {
            self.met.insert((transfer.from, transfer.id), Watch::new(clock.seen_since(request.arrival()), clock, env));
        }
    }

    pub fn tick(&mut self, proposals: &mut Proposals, shard: &Shard, clock: &mut Clock, env: &Env) {
        if self.is_outstanding || clock.standing() == Standing::Unknown {
            return;
        }
        let mut timings = Vec::from_iter(new_timers(shard, clock, env));
        if env.now >= self.next_pass {
            self.pass(&mut timings, shard, clock, env);
        }
        // A hold's next timer begins at another age, so no watch may outlast its own.
        for &(account, id, timing) in timings.iter().filter(|(.., timing)| !matches!(timing, Timing::Aged(_))) {
            self.met.remove(&(account, id));
            self.met_before.remove(&(account, id));
            if let Timing::Left(left) = timing {
                self.met.insert((account, id), Watch::new(Lifetime::covering(left).1, clock, env));
            }
        }
        if !timings.is_empty() {
            self.is_outstanding = true;
            proposals.push(Command::TimeHolds(timings), Waiter::Timers);
        }
    }

    /// Goes on with the pass over the timers.
    fn pass(
        &mut self,
        timings: &mut Vec<(AccountId, TransferId, Timing)>,
        shard: &Shard,
        clock: &mut Clock,
        env: &Env,
    ) {
        let least_interval = LOG_INTERVAL_PER_HOLD * (self.met.len() + self.met_before.len()) as u32;
        let now = (clock.counted(), clock.time(env.now));
        let earliest = clock.earliest();
        let mut holds = shard.timed_holds(self.from);
        for hold in holds.by_ref().take(MAX_HOLDS) {
            clock.want_check();
            let key = (hold.account, hold.id);
            let watch = self.met.remove(&key).or_else(|| self.met_before.remove(&key));
            if let Some(kept) = kept_before_a_step(clock).filter(|_| hold.lifetime.is_none()) {
                let open = shard.open_holds(hold.account).iter().find(|it| it.id == hold.id);
                timings.extend(open.map(|it| (hold.account, hold.id, time_left(hold.account, it, kept, shard, clock))));
                continue;
            }
            let watch = self.met.entry(key).or_insert(watch.unwrap_or_else(|| Watch::new(hold.age, clock, env)));
            let age = watch.count(now);
            let log_interval = least_interval + LOG_INTERVAL.min(lead(hold.expires, now.1) / LOGS_BEFORE_DATE);
            let aged = (age.saturating_sub(hold.age) > log_interval).then_some(Timing::Aged(age));
            timings
                .extend(judge(&hold, age, earliest, clock, env).or(aged).map(|timing| (hold.account, hold.id, timing)));
        }
        // A hold that moves with its timer loses the age that has not been logged.
        if shard.giving().is_some() && !self.met.is_empty() {
            clock.want_urgent_check();
        }
        self.from = holds.next().map(|hold| hold.account);
        if self.from.is_none() {
            (self.met_before, self.next_pass) = (std::mem::take(&mut self.met), env.now + PASS_INTERVAL);
        }
    }

    pub fn applied(&mut self) {
        self.is_outstanding = false;
    }
}

impl Watch {
    fn new(age: Duration, clock: &Clock, env: &Env) -> Watch {
        Watch { since: (clock.counted(), clock.time(env.now)), age, reached: age }
    }

    /// Gives the hold's age. It counts in laps, so that a step of the clocks costs one lap at most.
    fn count(&mut self, now: (Duration, Timestamp)) -> Duration {
        let (own, peers) = (now.0.saturating_sub(self.since.0), lead(now.1, self.since.1));
        self.reached = self.reached.max(self.age.saturating_add(own.min(peers)));
        if own >= LAP || now.1.plus(MAX_SKEW) < self.since.1 {
            (self.since, self.age) = (now, self.reached);
        }
        self.reached
    }
}

/// The kept time, if most clocks have stepped ahead of it and holds can be given timers for what they have left.
fn kept_before_a_step(clock: &Clock) -> Option<Timestamp> {
    clock.kept().filter(|_| clock.standing() == Standing::SteppedForward)
}

/// The kept time, if most clocks are behind it and nothing else shows that it has passed. It dates entries and makes holds
/// overdue, but only a timer can close them.
fn kept_beyond_the_clocks(clock: &Clock) -> Option<Timestamp> {
    let kept = clock.kept().filter(|_| clock.standing() == Standing::SteppedBack)?;
    (kept > clock.earliest()?.plus(MAX_SKEW)).then_some(kept)
}

/// Timers for some of the holds that have none and need one.
fn new_timers(shard: &Shard, clock: &Clock, env: &Env) -> impl Iterator<Item = (AccountId, TransferId, Timing)> {
    let (stepped, time) = (kept_before_a_step(clock), clock.time(env.now));
    let lags = clock.standing() == Standing::Unconfirmed && clock.kept() < Some(time.minus(MAX_SKEW));
    let until = if stepped.is_some() {
        Some(Timestamp(u64::MAX))
    } else {
        lags.then_some(time).or(kept_beyond_the_clocks(clock))
    };
    until.into_iter().flat_map(|time| shard.expired_holds(time)).take(MAX_HOLDS).map(move |(account, hold)| {
        (
            account,
            hold.id,
            stepped.map_or(Timing::Aged(Duration::ZERO), |kept| time_left(account, &hold, kept, shard, clock)),
        )
    })
}

pub(super) fn time_left(account: AccountId, hold: &OpenHold, kept: Timestamp, shard: &Shard, clock: &Clock) -> Timing {
    Timing::Left(left_at(kept, account, hold, shard, clock))
}

/// Whether the hold is over, or can do without its timer. `earliest` has passed by the wall clocks.
fn judge(hold: &TimedHold, age: Duration, earliest: Option<Timestamp>, clock: &Clock, env: &Env) -> Option<Timing> {
    let left = hold.lifetime.map(|lifetime| Duration::from_secs(lifetime.seconds()).saturating_sub(age));
    // Without the lifetime, the key's date must prove that too, and it may have been ahead of the hold's opening.
    let callers_time = hold.id.date().plus(age).minus(left.map_or(FUTURE_TOLERANCE, |_| Duration::ZERO));
    // Clocks that have stepped may have dated the hold, and once its lifetime is over it would only keep its payer waiting.
    let has_witness = clock.kept().unwrap_or_default().max(callers_time) >= hold.expires
        || left.is_some() && clock.standing() == Standing::SteppedForward;
    if has_witness && earliest >= Some(hold.expires) && left.is_none_or(|left| left.is_zero()) {
        return Some(Timing::Expired);
    }
    let is_counted_out = left.map_or(callers_time >= hold.expires, |left| left.is_zero());
    if is_counted_out && kept_beyond_the_clocks(clock) >= Some(hold.expires) {
        return Some(Timing::Expired);
    }
    let time = clock.latest().filter(|_| clock.may_date_holds())?;
    let end = left.map_or(hold.expires, |left| time.plus(left));
    let is_checked = env.now - clock.checked_at() < age && jumps_since(hold.id, clock).is_none();
    let max_delay = left.unwrap_or_default() + MAX_EXTRA_DELAY;
    // Only its timer shows that a hold was dated by clocks that were ahead, and they may step ahead again.
    let is_dated_ahead = hold.expires > end.plus(MAX_SKEW);
    (is_checked && end <= hold.expires.plus(max_delay) && !is_dated_ahead).then_some(Timing::Due(end))
}
