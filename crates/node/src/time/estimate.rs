//! What a node concludes from a [check](super::check) of the clocks.
//!
//! **Invariant:** the *kept time* runs on only while the node sees time pass, by the slower of its two clocks. It crosses a
//! gap or a step forward in three ways alone. Another node has kept the time meanwhile, and so *vouches* for it. Or the wall
//! clocks and the [store's](super::store) agree that an outage has passed. Or the step has lasted, and then it is added to the [`Jumps`],
//! which go wherever the kept time does, so that no hold from before the step expires by it.
//! The real time that is hidden in a leap is [regained](super::regain) apart.

use std::time::Duration;

use ledger::Timestamp;
use wire::Jumps;

use super::{
    check::{Majority, Reading},
    limits::{
        MAX_GAP, MAX_JITTER, MAX_LEAD, MAX_OUTAGE, MAX_SKEW, MAX_UNWITNESSED, MIN_STEP_TIMEOUT, ROUNDING, STEP_TIMEOUT,
    },
    loss::Loss,
    origin::{Bounds, Running, lead},
    store::{StoreClock, StoreTime},
    ties::{Known, by_their_counts, without_losers},
};
use crate::{
    Now,
    env::{
        Env,
        logged_time::{Gaps, LoggedTime},
    },
};

/// How well a node knows the time.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Standing {
    /// It has not heard enough clocks since it started, or since some clock jumped. It dates nothing.
    Unknown,
    /// No majority of the cluster's clocks agrees, so it goes by those in reach.
    Unconfirmed,
    /// Most clocks agree on a later time than any node has counted up to.
    SteppedForward,
    /// Most clocks agree on an earlier time than the nodes have kept.
    SteppedBack,
    /// Most clocks agree with the kept time.
    Confirmed,
}

pub(super) struct Estimate {
    pub standing: Standing,
    /// Whether the last check ended in a [tie](super::ties). Only another check undoes that.
    pub is_tied: bool,
    /// A date that the clocks had agreed on. Unlike the kept time it does not run on, so no fast clock can take it ahead.
    pub passed: Option<Timestamp>,
    /// Until `keeps_time`, it is only a time that has passed, such as the last one in the log.
    pub kept: Option<Running>,
    /// Whether the kept time has been carried over the node's own outage, so that it may vouch for it.
    pub keeps_time: bool,
    /// Those that the kept time has not been carried over. None if nothing bounds them, as after a reboot.
    pub gaps: Option<Gaps>,
    /// Whether the last check found every wall clock in reach at odds with the store's, and went by the counts.
    goes_by_counts: bool,
    pub loss: Loss,
    /// What the first majority of this run showed beyond the kept time. It bounds the outage where no uptime does.
    /// Unlike the gaps it is no evidence for a clock, since it comes from the wall clocks.
    pub max_outage: Option<Duration>,
    /// The earliest that the wall clocks allow.
    pub earliest: Running,
    /// The time that dates entries. It is the node's own wall clock, unless an answer refutes that.
    pub date: Running,
    /// By how much the wall clocks may be ahead of that, for all that the answers prove. It is about the delay of a question.
    pub slack: Duration,
    /// By how much the time may be later still: every clock may be behind the log.
    pub leeway: Duration,
    pub jumps: Jumps,
    /// What those would be with the step that is under way. A restart of every node makes the kept time follow it at once.
    pub pending_jumps: Jumps,
    /// Whether the node itself knows a step back to be one. A kept time that it has only inherited may be from a fast clock.
    pub has_seen_step: bool,
    /// The step that most clocks have made, and the node's count of time when it found that.
    step: Option<(Standing, Duration)>,
}

impl Estimate {
    pub fn new(own: Timestamp, now: Now, logged: Option<LoggedTime>, jumps: Jumps) -> Estimate {
        let wall = Running { origin: own, own };
        Estimate {
            standing: Standing::Unknown,
            is_tied: false,
            passed: logged.map(|it| it.time),
            kept: logged.map(|it| Running { origin: it.time.minus(now.elapsed), own }),
            keeps_time: false,
            gaps: logged.and_then(|it| Gaps::since(it.uptime?, now)),
            goes_by_counts: false,
            loss: Loss::default(),
            max_outage: None,
            earliest: wall,
            date: wall,
            slack: Duration::ZERO,
            leeway: Duration::ZERO,
            jumps,
            pending_jumps: jumps,
            has_seen_step: false,
            step: None,
        }
    }

    pub fn is_regaining(&self) -> bool {
        self.goes_by_counts && self.standing == Standing::Unconfirmed
    }

    pub fn own_reading(&self, own: Timestamp) -> Reading {
        Reading { wall: Bounds::exactly(own), kept: self.kept.filter(|_| self.keeps_time).map(|kept| kept.at(own)) }
    }

    pub fn kept(&self, own: Timestamp) -> Option<Timestamp> {
        self.kept.map(|kept| kept.at(own).low)
    }

    /// What the kept time would be if only the stops had passed, and if every gap had.
    pub fn kept_with_gaps(&self, own: Timestamp) -> Option<Bounds> {
        let (kept, gaps) = (self.kept?.at(own), self.gaps?);
        Some(Bounds { low: kept.low.plus(gaps.measured()), high: kept.high.plus(gaps.all.max(gaps.stops)) })
    }

    /// The latest time that the stops can explain.
    fn kept_with_stops(&self, own: Timestamp) -> Option<Timestamp> {
        Some(self.kept?.at(own).high.plus(self.gaps.map(|it| it.stops).or(self.max_outage)?))
    }

    /// Notes what most wall clocks show, so that no later step of theirs passes for the outage.
    /// Clocks that are behind the log are known to be wrong, and bound nothing.
    pub fn bound_outage(&mut self, walls: Bounds, own: Timestamp) {
        if let Some(kept) = self.kept(own).filter(|&kept| kept <= walls.high.plus(MAX_SKEW)) {
            self.max_outage.get_or_insert(lead(walls.high, kept) + MAX_JITTER);
        }
    }

    /// Carries the kept time over as much of its stops as has passed both by the store's clock, and by the nodes' `walls`.
    /// After a reboot it takes their word, if they are those of `most` nodes, up to `max_outage`.
    pub fn count_stops(&mut self, store: StoreTime, walls: Timestamp, most: bool, all: bool, own: Timestamp) {
        let Some(kept) = self.kept(own) else { return };
        let agree = Bounds::exactly(walls).is_near(store.time, MAX_SKEW);
        let shown = lead(walls, kept);
        let walls = self.max_outage.filter(|_| self.gaps.is_none()).map_or(walls, |it| walls.min(kept.plus(it)));
        if most && agree {
            self.gaps.get_or_insert(Gaps { all: shown, stops: lead(walls, kept) });
        }
        let Some(gaps) = self.gaps.filter(|it| !it.stops.is_zero()) else { return };
        let shown = lead(store.time.low.minus(store.lead).min(walls), kept);
        let origin = kept.plus(if shown > gaps.stops { gaps.measured() } else { shown });
        self.keep(origin, own);
        // Of two clocks that differ, either may yet be set right. And until `all` have answered, a majority may yet show a later time.
        if let Some(left) = self.gaps.as_mut().filter(|_| agree && (most || all)) {
            let latest = if store.lead > MAX_JITTER { store.time.high.minus(store.lead) } else { walls };
            left.stops = if shown > gaps.stops { Duration::ZERO } else { left.stops.min(lead(latest, origin)) };
        }
    }

    pub fn keep(&mut self, origin: Timestamp, own: Timestamp) {
        let gain = lead(origin, self.kept(own).unwrap_or(origin));
        self.gaps = self.gaps.map(|it| Gaps { all: it.all.saturating_sub(gain), stops: it.stops.saturating_sub(gain) });
        self.max_outage = self.max_outage.map(|it| it.saturating_sub(gain));
        self.loss.make_good(gain);
        self.kept = Some(Running { origin, own });
    }

    /// Goes by a majority that agrees. `counted` is the node's count of time.
    pub fn follow(&mut self, most: Majority, readings: &[Reading], own: Timestamp, counted: Duration, env: &Env) {
        let Bounds { low, high } = most.time;
        let likely = if most.spread <= MAX_JITTER { closest(most.time, own) } else { self.guess(readings, own).low };
        let date = likely.clamp(low.minus(ROUNDING), high.clamp(low, low.plus(MAX_LEAD)).plus(ROUNDING));
        self.earliest = Running { origin: low, own };

        // A node whose two times are both ahead of most clocks has witnessed no step. Its clocks are fast.
        let witnesses = readings.iter().filter(|it| it.wall.low <= high.plus(MAX_SKEW) || !is_borne_out(it, readings));
        let inherited = lower_median(witnesses.filter_map(|it| Some(it.kept?.low)));
        let exceeds_outage = self.kept_with_stops(own).is_some_and(|latest| low > latest.plus(MAX_GAP));
        let logged = self.kept(own).filter(|&kept| exceeds_outage || kept > high.plus(MAX_SKEW));
        let kept = if self.keeps_time { self.kept(own).max(inherited) } else { inherited.or(logged) };
        self.pending_jumps = self.jumps;
        let disputed = kept.filter(|_| !is_vouched(most.time, readings)).filter(|&kept| {
            let step = if kept < low { Standing::SteppedForward } else { Standing::SteppedBack };
            let since = self.step.filter(|it| it.0 == step).map_or(counted, |it| it.1);
            if self.step.is_none_or(|it| it.0 != step) {
                self.has_seen_step = self.has_lately_passed(high.plus(MAX_SKEW), own, env.now);
            }
            (self.standing, self.step) = (step, Some((step, since)));
            let timeout = if step == Standing::SteppedForward { step_timeout(lead(low, kept)) } else { STEP_TIMEOUT };
            let (has_lasted, length) = (counted >= since + timeout, lead(low, kept));
            if step == Standing::SteppedForward {
                let last = self.jumps.last.max(kept.plus(env.now).minus(counted.saturating_sub(since)));
                self.pending_jumps = Jumps { last, sum: self.jumps.sum.saturating_add(length), ..self.jumps };
            }
            if has_lasted {
                self.jumps = self.pending_jumps;
            }
            !has_lasted
        });
        if disputed.is_none() {
            (self.standing, self.step, self.gaps) = (Standing::Confirmed, None, Some(Gaps::default()));
            self.loss.clear(env.now);
        }
        // The node's own outage is then accounted for, though the count that it inherits may have gaps.
        if !self.keeps_time && (self.standing != Standing::SteppedBack || inherited.is_some()) {
            let all = lead(high, self.kept(own).unwrap_or(high));
            self.gaps = Some(Gaps { all: disputed.map_or(Duration::ZERO, |_| all), stops: Duration::ZERO });
            self.keeps_time = true;
        }
        let counts = readings.iter().filter_map(|it| it.kept).map(|it| it.low);
        let counts = counts.filter(|&it| it <= date);
        let origin = disputed.unwrap_or_else(|| counts.fold(low, Timestamp::max));
        self.keep(origin, own);
        self.date_by(date.max(disputed.unwrap_or_default()), high, own);
        self.leeway = if self.keeps_time { Duration::ZERO } else { MAX_OUTAGE };
        (self.is_tied, self.passed) = (false, Some(origin.min(low).plus(env.now)));
    }

    fn date_by(&mut self, origin: Timestamp, latest: Timestamp, own: Timestamp) {
        (self.date, self.slack) = (Running { origin, own }, lead(latest, origin));
    }

    /// From the date to the latest that the wall clocks may show.
    pub fn expected(&self, own: Timestamp) -> Bounds {
        let Bounds { low, high } = self.date.at(own);
        Bounds { low, high: high.plus(self.slack) }
    }

    /// Whether the clocks had agreed on a later time than this, and the others cannot have followed a step since.
    fn has_lately_passed(&self, origin: Timestamp, own: Timestamp, now: Duration) -> bool {
        let passed = self.passed.unwrap_or_default();
        let away = self.kept_with_gaps(own).filter(|_| self.keeps_time).map(|kept| lead(kept.high.plus(now), passed));
        passed > origin.plus(now) && away.is_none_or(|away| away < STEP_TIMEOUT)
    }

    /// Goes by the clocks in reach, which may all be wrong, unless they are tied. `asked` is when the check began.
    pub fn make_do(
        &mut self,
        readings: &[Reading],
        store: &StoreClock,
        own: Timestamp,
        asked: Duration,
        now: Duration,
    ) {
        // A store that can tell no time would never end a wait.
        let (with_gaps, store) = (self.kept_with_gaps(own).filter(|_| !store.has_no_clock()), store.time(own, now));
        // A leap of every node's clocks looks just like a pause in which the store's stood still.
        let may_be_right = |store: Bounds| {
            with_gaps.is_some_and(|it| Bounds::exactly(own).is_near(it, MAX_SKEW) && self.keeps_time)
                && !readings.iter().any(|it| it.wall.is_near(store, MAX_SKEW))
        };
        let witnessed = readings
            .iter()
            .map(|it| it.wall)
            .filter(|it| store.is_some_and(|store| it.is_near(store.time, MAX_JITTER)));
        let witnessed = witnessed.map(|it| it.high).max();
        let are_all_wrong = store.is_some_and(|store| !readings.iter().any(|it| it.wall.is_near(store.time, MAX_SKEW)));
        let readings = &store
            .filter(|it| it.has_vote && !may_be_right(it.time))
            .map_or_else(|| readings.to_vec(), |store| by_their_counts(readings, store.time));
        let expected = (self.keeps_time && !self.is_tied).then(|| self.expected(own));
        let passed = self.passed.unwrap_or_default().minus(asked);
        let winners = without_losers(readings, Known { passed, expected, with_gaps, store });
        match &winners {
            Some(winners) => self.go_by(winners, own),
            None => self.date_by(readings.iter().fold(own, |it, other| it.max(other.wall.high)), own, own),
        }
        // Every count may have lost pauses, and so side with a clock that is behind. Entries wait for any that the store's matches.
        self.slack = self.slack.max(lead(witnessed.unwrap_or_default(), self.date.origin).min(MAX_UNWITNESSED));
        // Either of a node's two times may be the right one. One that keeps none is held against this node's log.
        let logged = self.kept(own).filter(|_| !self.keeps_time).unwrap_or_default();
        let earliest = readings.iter().map(|it| it.wall.low.max(it.kept.map_or(logged, |kept| kept.low))).min();
        self.earliest = Running { origin: earliest.unwrap_or(own), own };
        let agreed = winners.iter().flatten().map(|it| it.wall.low).min();
        let counted = winners.iter().flatten().map(|it| Some(it.kept?.low)).fold(self.kept(own), Option::max);
        self.passed = self.passed.max(agreed.min(counted).map(|origin| origin.plus(asked)));
        (self.standing, self.is_tied) = (Standing::Unconfirmed, winners.is_none());
        self.goes_by_counts = are_all_wrong && self.keeps_time && !self.is_tied;
    }

    fn go_by(&mut self, readings: &[Reading], own: Timestamp) {
        let guess = self.guess(readings, own);
        let borne_out = lower_median(readings.iter().filter(|it| is_borne_out(it, readings)).map(|it| it.wall.low));
        if let Some(time) = borne_out {
            // One peer may be wrong, so it carries the kept time no further than this node's wall clock has gone too.
            let reached = self.kept(own).map_or(own, |kept| kept.max(own)).min(time);
            let origin = self.kept(own).filter(|_| self.keeps_time).map_or(reached, |kept| kept.max(reached));
            self.keep(origin, own);
            if time <= origin.plus(MAX_JITTER) {
                // A count that is inherited lacks the delay of its answer.
                self.loss.add(if self.keeps_time { Duration::ZERO } else { MAX_JITTER });
                (self.keeps_time, self.gaps) = (true, Some(Gaps::default()));
            }
        }
        let kept = self.kept(own).unwrap_or_default();
        self.date_by(guess.low.max(kept), guess.high, own);
        let are_behind_the_log = !self.keeps_time && readings.iter().all(|it| it.wall.high.plus(MAX_SKEW) < kept);
        self.leeway = if are_behind_the_log { MAX_OUTAGE } else { Duration::ZERO };
    }

    /// The likeliest time, where no majority decides it. A wall clock that a kept time bears out is better than one that
    /// none does, and one that is behind a kept time is wrong. A later clock wins if it is near enough to be right too.
    /// Gives a date by that clock, and the latest that it may show.
    fn guess(&self, readings: &[Reading], own: Timestamp) -> Bounds {
        let kept = readings.iter().filter_map(|it| it.kept).chain(self.kept.map(|kept| kept.at(own)));
        let kept = kept.max_by_key(|kept| kept.low).unwrap_or(Bounds::exactly(Timestamp::default()));
        let mut best = Vec::from_iter(readings.iter().filter(|it| is_borne_out(it, readings)).map(|it| it.wall));
        // Of two nodes that have each counted their way to a time, the earlier may have been frozen.
        let mut middle = best.len() / 2;
        if best.is_empty() {
            best.extend(readings.iter().map(|it| it.wall).filter(|wall| wall.high.plus(MAX_JITTER) >= kept.low));
            middle = best.len().saturating_sub(1) / 2;
        }
        best.sort_by_key(|wall| wall.low);
        let Some(&median) = best.get(middle) else { return kept };
        let walls = readings.iter().map(|it| it.wall).filter(|wall| wall.is_near(median, MAX_SKEW));
        let earliest = walls.clone().fold(median.low, |it, wall| it.min(wall.low));
        let latest =
            walls.fold(median, |it, wall| Bounds { low: it.low.max(closest(wall, own)), high: it.high.max(wall.high) });
        Bounds { low: latest.low.min(earliest.plus(MAX_LEAD)), ..latest }
    }
}

/// A date by these bounds, whose width is the delay of some answer. It is the node's own wall clock if that fits them, and
/// otherwise matches their early end. So no delay puts a date ahead, and entries wait out what it may be behind.
fn closest(bounds: Bounds, own: Timestamp) -> Timestamp {
    if Bounds::exactly(own).is_near(bounds, ROUNDING) { own } else { bounds.high.min(bounds.low.plus(MAX_JITTER)) }
}

/// For how long a step forward of this length must last, at least, before any node's kept time follows it.
fn step_timeout(length: Duration) -> Duration {
    length.clamp(MIN_STEP_TIMEOUT, STEP_TIMEOUT)
}

/// Whether some node has counted its way to this time.
pub(super) fn is_vouched(time: Bounds, readings: &[Reading]) -> bool {
    readings.iter().filter_map(|it| Some((it.wall, it.kept?))).any(|(wall, kept)| {
        // No delay explains that a count is behind the wall clock in the same answer.
        let has_missed_it = wall.is_near(time, MAX_JITTER) && lead(wall.low, kept.low) > MAX_JITTER;
        let counted = if has_missed_it { kept.low } else { kept.high };
        time.low <= counted.plus(MAX_JITTER) && kept.low <= time.high.plus(MAX_SKEW)
    })
}

/// Whether no node has counted its way to this time, and over a quarter have to another. The clocks that show it may then be
/// most of a sample, and yet a minority of the cluster.
pub(super) fn is_contested(time: Bounds, readings: &[Reading]) -> bool {
    !is_vouched(time, readings) && 4 * readings.iter().filter(|it| is_borne_out(it, readings)).count() > readings.len()
}

fn is_borne_out(reading: &Reading, readings: &[Reading]) -> bool {
    readings.iter().filter_map(|it| it.kept).any(|kept| kept.is_near(reading.wall, MAX_JITTER))
}

fn lower_median<T: Ord + Copy>(times: impl Iterator<Item = T>) -> Option<T> {
    let mut times = Vec::from_iter(times);
    times.sort_unstable();
    times.get(times.len().checked_sub(1)? / 2).copied()
}
