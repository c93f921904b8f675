//! The cluster's time, as far as one node can know it.
//!
//! **Invariant:** no jump of any clock passes for time that has elapsed. The node's [stopwatch] counts only the time that it sees pass.
//! Holds end by [polls](poll) of the stopwatches alone. Entries are dated by the wall clocks, and the time that the node
//! [keeps](estimate), which follows its count, helps to tell which of those are right.
//!
//! The node [checks](check) its clocks against a bounded number of others: every few seconds, and at once if one of its own has
//! jumped or a packet shows a later time than it knew of. One check serves all of its shards.
//! Unless most clocks agree on a time that some node has counted up to, the check also needs the [store's clock](store).

mod check;
mod estimate;
mod gaps;
mod leaps;
mod limits;
mod loss;
mod origin;
mod poll;
mod polling;
mod regain;
mod stopwatch;
mod store;
mod ties;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    time::Duration,
};

use ledger::{Reading, Timestamp};
use wire::{Addr, Format, Jumps, Note, PeerMessage};

pub(crate) use self::{
    check::Members,
    estimate::Standing,
    limits::{MAX_GAP, MAX_JITTER, MAX_NODES_THAT_LOOK, MAX_SKEW, MAX_UNWITNESSED, MIN_LOOK_INTERVAL, look_interval},
    origin::{lead, millis},
    poll::{Answer, Interval, Poll},
};
use self::{
    check::{Check, Witnesses, quorum},
    estimate::{Estimate, is_contested, is_vouched},
    leaps::Leaps,
    limits::{
        BUSY_INTERVAL, CHECK_TIMEOUT, IDLE_INTERVAL, MAX_DRIFT, MAX_LAG, MAX_ROUND_TRIP, MIN_CHECK_INTERVAL,
        MIN_PATIENCE, OUTLIER_TIMEOUT, PATIENT_ROUND_TRIPS, RECORD_INTERVAL, ROUNDING, URGENT_INTERVAL,
    },
    origin::{Bounds, Running},
    poll::Polls,
    stopwatch::Stopwatch,
    store::StoreClock,
};
use crate::{
    Now,
    env::{
        Env,
        logged_time::{LoggedReading, LoggedTime},
        wal::Record,
    },
};

pub(crate) struct Clock {
    /// The [origin] of the node's wall clock, and when that was read.
    own: Timestamp,
    read_at: Duration,
    last: Now,
    /// Whether no check has ended yet. Any gap until then is part of the outage.
    is_starting: bool,
    stopwatch: Stopwatch,
    leaps: Leaps,
    polls: Polls,
    estimate: Estimate,
    store: StoreClock,
    /// These wait for the next turn. By an earlier reading of the node's clocks, a pause would make their senders look ahead.
    arrived: Vec<Arrival>,
    has_heard_store: bool,
    peers: BTreeMap<Addr, Peer>,
    check: Option<Check>,
    /// How many checks have begun, and the number of the last that confirmed the time.
    checks: u64,
    confirmed: u64,
    /// The slowest answer to the last few of those that did.
    round_trip: Duration,
    /// The latest time up to the date that any packet has shown, and how far the last check put the date ahead of its answers.
    shown: Timestamp,
    checked_lead: Duration,
    /// Whether the open check replaces one which was dropped for a slow answer. It then takes slower ones, since a link may always be slow.
    is_asking_again: bool,
    /// Whether quick answers have borne out the node's wall clock, and nothing has spoken against it since.
    is_steady: bool,
    /// What `own` was when that began. A round trip lacks any time in which the machine was suspended, but this shows it.
    own_at_check: Timestamp,
    witnesses: Option<Witnesses>,
    /// When the last check that has ended began, and the nodes that did not answer it.
    checked_at: Duration,
    silent: BTreeSet<Addr>,
    /// How long after that the next is due.
    interval: Duration,
    next_record: Duration,
    /// When the stopwatch was last logged.
    reading_logged_at: Duration,
    logged_jumps: Jumps,
}

/// The times in a packet, and the question that it answers, if any.
struct Arrival {
    from: Addr,
    wall: Timestamp,
    kept: Option<Timestamp>,
    question: Option<u64>,
    /// Each with its question.
    readings: Vec<(u64, Reading)>,
}

#[derive(Default)]
struct Peer {
    heard: Duration,
    /// The wall clock in its last packet.
    wall: Timestamp,
    /// The later of the two times in its last packet.
    shown: Timestamp,
    /// The highest origin of those that a check has taken into account.
    known: Timestamp,
}

impl Clock {
    pub fn new(
        now: Now,
        logged: Option<LoggedTime>,
        jumps: Jumps,
        reading: Option<LoggedReading>,
        entropy: u64,
    ) -> Clock {
        let own = now.wall.minus(now.elapsed);
        let stopwatch = Stopwatch::start(now, reading, ledger::digest(&(entropy, "stopwatch")));
        Clock {
            own,
            read_at: now.elapsed,
            last: now,
            is_starting: true,
            leaps: Leaps::new(stopwatch.reading(), reading.is_some()),
            stopwatch,
            polls: Polls::default(),
            estimate: Estimate::new(own, now, logged, jumps),
            store: StoreClock::with_lead(logged.unwrap_or_default().store_lead),
            arrived: Vec::new(),
            has_heard_store: false,
            peers: BTreeMap::new(),
            check: None,
            checks: 0,
            confirmed: 0,
            round_trip: Duration::ZERO,
            shown: Timestamp(0),
            checked_lead: Duration::ZERO,
            is_asking_again: false,
            is_steady: false,
            own_at_check: own,
            witnesses: None,
            checked_at: now.elapsed,
            silent: BTreeSet::new(),
            interval: Duration::ZERO,
            next_record: now.elapsed + RECORD_INTERVAL,
            reading_logged_at: now.elapsed,
            logged_jumps: jumps,
        }
    }

    /// Reads the node's own clocks. It must come before any other use in an event or a turn.
    #[inline]
    pub fn read(&mut self, now: Now) {
        let (own, span) = (now.wall.minus(now.elapsed), now.elapsed.saturating_sub(self.read_at));
        self.read_at = now.elapsed;
        // The monotonic clock stands still while the machine is suspended. The wall clock seems to step, or stood still too.
        let uptime = now.uptime.saturating_sub(self.last.uptime);
        if uptime > span + MAX_GAP {
            self.estimate.gaps.iter_mut().for_each(|it| it.all += gaps::at_most(uptime - span));
            self.store.forget(now.elapsed);
            self.begin_afresh();
        }
        if self.stopwatch.run(now, self.is_starting) {
            self.want_urgent_check();
        }
        if own != self.own || span > MAX_GAP {
            self.follow_own_clocks(own, span);
        }
        if span.max(uptime) > MAX_GAP {
            self.polls.forget(now.elapsed);
            if self.is_starting && !self.estimate.keeps_time {
                self.estimate.gaps.iter_mut().for_each(|it| it.stops += gaps::at_most(uptime));
                self.estimate.max_outage.iter_mut().for_each(|it| *it += gaps::at_most(uptime));
            } else {
                // The next run takes all uptime since the last record for its outage.
                self.next_record = now.elapsed;
            }
        }
        (self.own, self.last) = (own, now);
    }

    fn follow_own_clocks(&mut self, own: Timestamp, span: Duration) {
        let has_moved = |from| !Bounds::exactly(from).is_near(Bounds::exactly(own), MAX_JITTER);
        let Estimate { kept, earliest, date, .. } = &mut self.estimate;
        if has_moved(self.own) {
            let times = [earliest, date].into_iter().chain(kept.as_mut()).chain(self.store.times());
            times.for_each(|time| time.skip_step(self.own, own));
        }
        if span > MAX_GAP {
            kept.iter_mut().for_each(|time| time.origin = time.origin.minus(span));
            self.estimate.loss.add_gap(span);
            // No pause ends just at the time that a peer's clock showed before it.
            let had_shown_it = |peer: &Peer| lead(peer.shown.minus(peer.heard), own).abs_diff(span) <= MAX_JITTER;
            if !self.peers.values().any(had_shown_it) {
                self.estimate.gaps.iter_mut().for_each(|it| it.all += span);
            }
            self.store.forget(self.read_at);
            self.check.iter_mut().for_each(|check| check.answers.clear());
        }
        if span > MAX_SKEW || has_moved(self.own) {
            self.begin_afresh();
        }
    }

    fn begin_afresh(&mut self) {
        (self.estimate.standing, self.check, self.interval) = (Standing::Unknown, None, Duration::ZERO);
        (self.is_asking_again, self.is_steady) = (false, false);
        self.store.doubt(self.read_at);
    }

    /// Takes what the store's clock has shown to a look at the fence, which began at `since`.
    pub fn hear_store(&mut self, since: Now, shown: Option<RangeInclusive<Timestamp>>) {
        let verdict = |clock: &Clock| {
            let time = clock.store.time(clock.own, clock.read_at)?.time;
            Some(time.is_near(clock.estimate.expected(clock.own), MAX_SKEW))
        };
        let before = verdict(self);
        self.store.hear(since, shown, self.own, self.read_at);
        self.has_heard_store = true;
        self.compare_store();
        if self.standing() != Standing::Confirmed && verdict(self) != before {
            self.interval = Duration::ZERO;
            if verdict(self) == Some(false) {
                self.estimate.standing = Standing::Unknown;
            }
        }
    }

    /// Notes that a look has read the fence, whether or not it has read a clock.
    pub fn hear_fence(&mut self) {
        self.store.hear_fence();
    }

    /// Has the store's clock read after this moment. Says whether that is done, or not worth waiting for.
    pub fn hear_store_after(&mut self, moment: Duration) -> bool {
        self.store.want_after(moment)
    }

    /// Whether a look that began after this moment has read that clock.
    pub fn has_read_store_after(&self, moment: Duration) -> bool {
        self.store.was_read_after(moment)
    }

    /// Has it read soon after this moment, though nothing waits for that.
    pub fn follow_up_with_store(&mut self, moment: Duration) {
        self.store.follow_up = Some(moment).filter(|_| !self.store.has_no_clock());
    }

    /// By how much the date is ahead of any time that a count or the store's clock bears out.
    pub fn unproven_lead(&self) -> Duration {
        let is_unproven = self.standing() == Standing::Unconfirmed && self.store.time(self.own, self.read_at).is_none();
        self.date(self.read_at)
            .filter(|_| is_unproven)
            .map_or(Duration::ZERO, |it| lead(it, self.kept().unwrap_or_default()))
    }

    fn compare_store(&mut self) {
        let Some(count) = self.estimate.kept_with_gaps(self.own).filter(|_| self.estimate.keeps_time) else { return };
        let (date, contradicted) = (self.estimate.expected(self.own), self.store.contradicts());
        let time = Bounds { high: date.high.max(count.high), ..date };
        self.store.compare(time, self.standing() == Standing::Confirmed, self.own, self.read_at);
        if self.store.contradicts() && !contradicted {
            (self.estimate.standing, self.interval) = (Standing::Unknown, Duration::ZERO);
        }
    }

    /// How soon after the last look at the fence it wants the next.
    pub fn wanted_look(&self) -> Duration {
        self.store.wanted_pause()
    }

    /// Whether a request waits for that look.
    pub fn awaits_look(&mut self) -> bool {
        std::mem::take(&mut self.store.is_awaited)
    }

    /// Takes the times in a packet from a node of this cluster.
    pub fn hear(&mut self, from: &Addr, wall: Timestamp, kept: Option<Timestamp>) {
        self.arrived.push(Arrival { from: from.clone(), wall, kept, question: None, readings: Vec::new() });
    }

    /// Notes that the packet which was heard last answers this question.
    pub fn hear_answer(&mut self, question: u64) {
        self.arrived.last_mut().into_iter().for_each(|arrival| arrival.question = Some(question));
    }

    /// Notes that the same packet has this reading of its sender's stopwatch.
    pub fn hear_reading(&mut self, question: u64, reading: Reading) {
        self.arrived.last_mut().into_iter().for_each(|arrival| arrival.readings.push((question, reading)));
    }

    pub fn answer(&mut self, node: &Addr, question: u64, env: &mut Env) {
        self.polls.askers.push((node.clone(), question));
        if self.estimate.jumps != Jumps::default() {
            env.output.send(node, PeerMessage::Jumps(self.estimate.jumps));
        }
        env.output.send(node, PeerMessage::ThisTime(question));
    }

    pub fn hear_jumps(&mut self, jumps: Jumps) {
        let new = jumps.sum.saturating_sub(self.estimate.jumps.sum);
        // What the others have followed while this node was down is no new step.
        if jumps > self.estimate.jumps && !self.estimate.keeps_time {
            self.estimate.gaps = self.estimate.gaps.map(|it| it.plus(new));
        }
        self.estimate.jumps = self.estimate.jumps.max(jumps);
    }

    /// The part of the kept time that no node has counted.
    pub fn jumps(&self) -> Option<Jumps> {
        Some(self.estimate.jumps).filter(|jumps| !jumps.sum.is_zero())
    }

    /// Runs early in each turn, once the node has joined a cluster.
    pub fn advance(&mut self, members: &Members, env: &mut Env) {
        let has_answers = self.take_arrivals(env) | std::mem::take(&mut self.has_heard_store);
        let was_tied = self.is_tied();
        self.stopwatch.sums_squares = env.format >= Format::V7;
        if self.check.as_ref().is_some_and(|check| has_answers || env.now >= check.began + CHECK_TIMEOUT) {
            self.conclude(members, env);
        }
        if self.check.is_none() && env.now >= self.checked_at + self.interval {
            self.begin_check(members, env);
            // The node may be the only one.
            self.conclude(members, env);
        }
        self.regain_lost_time(env);
        let confirmed = (self.standing() == Standing::Confirmed).then_some(self.checked_at);
        self.leaps.review(self.stopwatch.reading(), confirmed, &mut self.store, self.own, env.now);
        self.advance_polls(members, env);
        assert!(!self.is_tied() || self.standing() != Standing::Confirmed, "tied clocks have confirmed the time");
        self.compare_store();
        // Only the other nodes can then show a freeze.
        if !self.store.was_read_after(env.now.saturating_sub(IDLE_INTERVAL)) {
            self.want_check();
        }
        if self.is_tied() {
            self.want_urgent_check();
        }
        if self.is_tied() != was_tied {
            env.output.note(Note::ClocksTied(self.is_tied()));
        }
    }

    /// Says whether the open check has had an answer.
    fn take_arrivals(&mut self, env: &mut Env) -> bool {
        let (own, now, date) = (self.own, env.now, self.estimate.date.at(self.own).high);
        let (mut has_answers, mut surprise) = (false, Duration::ZERO);
        let has_packets = !self.arrived.is_empty();
        for Arrival { from, wall, kept, question, readings } in self.arrived.drain(..) {
            for (question, reading) in readings {
                self.polls.hear(from.clone(), question, reading, wall, self.stopwatch.reading(), env);
            }
            let peer = self.peers.entry(from.clone()).or_default();
            (peer.heard, peer.wall, peer.shown) = (now, wall, wall.max(kept.unwrap_or_default()));
            self.shown = self.shown.max(peer.shown).min(date.plus(now));
            let round_trip = question.and_then(|question| self.check.as_ref()?.round_trip(question, env));
            // A slow answer proves little. That it came suggests that a stall is over.
            if round_trip > Some(if self.is_asking_again { MAX_SKEW } else { MAX_ROUND_TRIP }) {
                (self.check, self.interval, self.is_asking_again) = (None, Duration::ZERO, true);
            }
            if let Some(check) = &mut self.check {
                if let Some(round_trip) = round_trip {
                    let round_trip = round_trip + lead(own, self.own_at_check);
                    let running = |time: Timestamp| Running { origin: time.minus(now), own };
                    check
                        .answers
                        .insert(from, check::Answer { wall: running(wall), kept: kept.map(running), round_trip });
                    // An answer may be the first sign of a freeze, so entries wait for the rest of the check.
                    let shown = peer.shown.minus(now);
                    if peer.known <= date.plus(MAX_SKEW) && shown > date.plus(MAX_LAG).max(peer.known.plus(ROUNDING)) {
                        self.estimate.standing = Standing::Unknown;
                    }
                    (peer.known, has_answers) = (shown.plus(round_trip), true);
                } else {
                    check.remind(&from, env);
                }
            }
            // A clock that races must not cancel one check after another.
            let most = if peer.known > date.plus(MAX_SKEW) { MAX_LAG } else { Duration::MAX };
            surprise = surprise.max(lead(peer.shown.minus(now), date.max(peer.known)).min(most));
        }
        // Either that peer's clock has jumped, or this machine has been frozen with both of its own.
        if surprise > MAX_LAG {
            self.begin_afresh();
        } else if surprise > MAX_JITTER || has_packets && self.may_be_fast(date.plus(now), env) {
            self.want_urgent_check();
        }
        has_answers
    }

    fn begin_check(&mut self, members: &Members, env: &mut Env) {
        let date = self.estimate.date.at(self.own).high;
        self.peers.retain(|_, peer| {
            peer.known = peer.known.max(peer.shown.minus(peer.heard));
            env.now < peer.heard + if peer.known > date.plus(MAX_JITTER) { OUTLIER_TIMEOUT } else { IDLE_INTERVAL }
        });
        self.interval = if self.estimate.kept.is_some() { IDLE_INTERVAL } else { URGENT_INTERVAL };
        (self.own_at_check, self.checks) = (self.own, self.checks + 1);
        let witnesses = self.witnesses.as_ref().filter(|_| self.estimate.standing == Standing::Confirmed);
        let narrow = witnesses.and_then(|witnesses| Check::narrow(witnesses, members, env));
        let check = self.check.insert(narrow.unwrap_or_else(|| Check::wide(members, env)));
        self.polls.join(check, env);
    }

    /// Ends the open check, if it has learnt all that it will.
    fn conclude(&mut self, members: &Members, env: &mut Env) {
        let (Some(check), own) = (&self.check, self.own) else { return };
        let is_late = env.now >= check.began + CHECK_TIMEOUT;
        if check.is_wide && 1 + check.answers.len() < quorum(env) {
            if env.now >= check.began + IDLE_INTERVAL {
                self.begin_afresh();
            } else if is_late {
                self.estimate.standing = Standing::Unknown;
            }
            return;
        }
        let majority = check.majority(own, env).filter(|it| it.spread <= MAX_SKEW);
        if let Some(majority) = majority {
            self.estimate.bound_outage(majority.time, own);
        }
        let is_over = is_late || check.unanswered().next().is_none();
        let store = self.store.time(own, env.now);
        if let Some(store) = store {
            let walls = majority.map_or_else(|| check.earliest(own), |it| it.time.low);
            self.estimate.count_stops(store, walls, majority.is_some(), check.unanswered().next().is_none(), own);
        }
        let readings = check.readings(self.estimate.own_reading(own), members, env);
        let majority = majority.filter(|it| !check.is_sample(members) || !is_contested(it.time, &readings));
        let is_confirmed = majority.is_some_and(|it| {
            (is_over || it.spread <= MAX_JITTER)
                && is_vouched(it.time, &readings)
                && (check.is_wide || check.is_unanimous(self.estimate.expected(own), own))
        });
        if !is_confirmed && !check.is_wide {
            if is_over {
                self.check = Some(Check::wide(members, env));
            }
            return;
        }
        let needs_store = self.store.contradicts() || !majority.is_some_and(|it| is_vouched(it.time, &readings));
        // An answer from before a leap says nothing of the clocks that have leapt. Nor does an outage, since every uptime may leap too.
        let has_witness = majority.is_none() && readings.iter().any(|it| is_vouched(it.wall, &readings));
        let is_patient = self.store.contradicts() || !has_witness;
        if needs_store && (is_over || self.standing() != Standing::Confirmed) && self.store.want(is_patient, env.now) {
            return;
        }
        let have_all_started = readings.iter().all(|it| it.kept.is_none());
        let is_close = majority.is_some_and(|it| it.spread <= MAX_JITTER);
        let majority = majority.filter(|it| match store {
            _ if !needs_store => true,
            Some(store) => it.time.is_near(store.time, MAX_SKEW) && it.time.low <= store.time.low.plus(MAX_UNWITNESSED),
            None => {
                let latest = self.estimate.kept_with_gaps(own).filter(|_| !self.store.has_no_clock());
                !have_all_started && latest.is_none_or(|latest| it.time.low <= latest.high.plus(MAX_UNWITNESSED))
            }
        });
        if is_confirmed || is_over {
            let counted = self.stopwatch.counted();
            match majority {
                Some(majority) => self.estimate.follow(majority, &readings, own, counted, env),
                None => {
                    self.estimate.make_do(&readings, &self.store, own, check.began, env.now);
                    self.interval = self.interval.min(BUSY_INTERVAL);
                }
            }
            if self.standing() == Standing::Confirmed {
                let slowest =
                    check.answers.values().map(|it| it.round_trip).fold(self.round_trip * 7 / 8, Duration::max);
                (self.confirmed, self.round_trip) = (self.checks, slowest);
            }
            self.checked_lead = check.lead_of(self.estimate.date.origin, own);
            self.is_steady = self.estimate.date.origin == own && (self.is_steady || self.estimate.slack <= MAX_JITTER);
            if !self.wait().is_zero() {
                self.interval = self.interval.min(URGENT_INTERVAL);
            }
            if check.is_wide {
                self.witnesses = majority.and_then(|it| check.witnesses(it.time, own, members, env));
            }
            if is_over {
                self.silent = check.unanswered().cloned().collect();
            }
            (self.checked_at, self.check, self.is_asking_again) = (check.began, None, false);
            self.is_starting = false;
        } else if self.estimate.standing == Standing::Unknown {
            // Entries wait neither for the nodes that the last check waited for in vain, nor after a power cut for one that keeps time.
            let is_down =
                |node| self.silent.contains(node) && self.peers.get(node).is_none_or(|it| it.heard < self.checked_at);
            if check.unanswered().all(is_down) || have_all_started && is_close {
                self.estimate.make_do(&readings, &self.store, own, check.began, env.now);
                self.checked_lead = check.lead_of(self.estimate.date.origin, own);
            }
        }
    }

    /// Whether the node's clocks have parted since the last check, or have both left the peers' behind.
    pub fn may_be_fast(&self, date: Timestamp, env: &Env) -> bool {
        let Bounds { low, high } = self.estimate.date.at(self.own);
        let latest = self.shown.plus(MAX_SKEW.max(self.checked_lead + MAX_DRIFT));
        !self.is_tied() && (lead(high, low) > MAX_DRIFT || date > latest && quorum(env) > 1)
    }

    pub fn next_check(&self) -> u64 {
        self.checks + 1
    }

    /// Whether the check with this number, or a later one, has confirmed the time, or is no longer worth waiting for.
    pub fn has_checked(&mut self, number: u64, env: &mut Env) -> bool {
        match (self.standing(), &self.check) {
            (Standing::Confirmed, _) if self.confirmed >= number => true,
            (Standing::Unconfirmed | Standing::SteppedForward | Standing::SteppedBack, _) => true,
            (_, Some(check)) => 1 + check.answers.len() >= quorum(env) && env.is_due(check.began + self.patience()),
            (_, None) => {
                self.interval = self.interval.min(MIN_CHECK_INTERVAL);
                env.wake_by(env.now.max(self.checked_at + self.interval));
                false
            }
        }
    }

    /// For how long a request waits for the rest of the answers, once a quorum has given theirs.
    fn patience(&self) -> Duration {
        MIN_PATIENCE.max(self.round_trip * PATIENT_ROUND_TRIPS)
    }

    /// Runs last in a turn. The record goes early if it can share a write, so that only an idle node syncs for it.
    pub fn log(&mut self, env: &mut Env) {
        let early = if env.wal.has_open_write() { RECORD_INTERVAL * 9 / 10 } else { Duration::ZERO };
        // A node whose disk hangs must not pile up writes.
        if env.disk_stall.is_suspected() {
            return;
        }
        let jumps = self.estimate.jumps.max(self.estimate.pending_jumps);
        if jumps != self.logged_jumps {
            self.logged_jumps = jumps;
            env.wal.append(&Record::Jumps(jumps));
        }
        if env.now + early >= self.next_record
            && let Some(record) = self.record()
        {
            self.next_record = env.now + RECORD_INTERVAL;
            env.wal.append(&record);
            self.stopwatch.is_unlogged = true;
        }
        let is_due = self.stopwatch.is_unlogged || env.now > self.reading_logged_at + RECORD_INTERVAL + MAX_SKEW;
        if is_due {
            (self.stopwatch.is_unlogged, self.reading_logged_at) = (false, env.now);
            env.wal.append(&Record::Stopwatch(self.stopwatch.to_log()));
        }
    }

    /// What the node's next run must know.
    pub fn restate(&self) -> impl Iterator<Item = Record> + use<> {
        let jumps = Some(self.logged_jumps).filter(|&jumps| jumps != Jumps::default());
        let reading = [Record::Stopwatch(self.stopwatch.to_log())];
        jumps.map(Record::Jumps).into_iter().chain(self.record()).chain(reading)
    }

    fn record(&self) -> Option<Record> {
        // The next run takes any clock that is behind this for a wrong one, so a restart must not decide a tie.
        let time = if self.is_tied() { self.estimate.passed } else { self.kept() }?;
        // The next run follows a step that is under way at once, since the log has its jump.
        let next = if self.standing() == Standing::SteppedForward { self.latest() } else { self.kept() };
        let rest = lead(next.unwrap_or(time), time);
        let uptime = self.estimate.gaps.and_then(|it| it.with_step(rest).to_log(self.last));
        Some(Record::Clocks(LoggedTime { time, store_lead: self.store.lead(), uptime }))
    }

    /// Has the next check come soon, because holds depend on it.
    pub fn want_check(&mut self) {
        self.interval = self.interval.min(BUSY_INTERVAL);
    }

    pub fn want_urgent_check(&mut self) {
        self.interval = self.interval.min(URGENT_INTERVAL);
    }

    pub fn standing(&self) -> Standing {
        self.estimate.standing
    }

    /// Whether the clocks in reach differ, and [nothing decides](ties) between them.
    pub fn is_tied(&self) -> bool {
        self.estimate.is_tied
    }

    /// What the node's own wall clock shows.
    pub fn wall(&self) -> Timestamp {
        self.last.wall
    }

    /// For how long this run has lasted.
    pub fn ran_for(&self) -> Duration {
        self.read_at
    }

    /// A time that has passed, whatever the wall clocks have done since the nodes started.
    pub fn kept(&self) -> Option<Timestamp> {
        self.estimate.kept(self.own).map(|origin| origin.plus(self.read_at))
    }

    /// The kept time, if this node can vouch for it to others. One that its own wall clock has left is told whatever the store shows.
    /// A node that starts would otherwise take all the others to have started too, and the step for their outage.
    pub fn vouched(&self) -> Option<Timestamp> {
        let wall = Bounds::exactly(self.own.plus(self.read_at));
        let is_refuted = |kept| self.store.contradicts() && Bounds::exactly(kept).is_near(wall, MAX_SKEW);
        self.kept().filter(|&kept| self.estimate.keeps_time && !is_refuted(kept))
    }

    /// The best guess, for what does no harm if it is early or late.
    pub fn time(&self, elapsed: Duration) -> Timestamp {
        self.estimate.earliest.at(self.own).high.plus(elapsed)
    }

    /// The last date on which the clocks agreed, if the node knows of one.
    pub fn agreed(&self) -> Option<Timestamp> {
        self.estimate.passed
    }

    /// The last date on which the clocks agreed, or else the earliest that they show, the store's too.
    pub fn passed(&self) -> Timestamp {
        self.estimate
            .passed
            .unwrap_or_else(|| self.by_store().into_iter().fold(self.time(self.read_at), Timestamp::min))
    }

    /// The earliest that the store's clock may show.
    pub fn by_store(&self) -> Option<Timestamp> {
        self.store.time(self.own, self.read_at).map(|it| it.time.low.plus(self.read_at))
    }

    /// The date for an entry. None while the node waits for a check, and in a tie.
    pub fn date(&self, elapsed: Duration) -> Option<Timestamp> {
        let is_known = self.standing() != Standing::Unknown && !self.is_tied();
        is_known.then(|| self.estimate.date.at(self.own).high.plus(elapsed))
    }

    /// For how long a command must have waited before it is dated, so that its date is not before its call.
    /// A steady clock is allowed more, so that distant or busy peers delay no payment.
    pub fn wait(&self) -> Duration {
        // A date that slow answers have held behind the node's own wall clock gets no allowance, since that clock may be right.
        let held_back = lead(self.own, self.estimate.date.at(self.own).high).min(self.estimate.slack);
        self.estimate.slack.saturating_sub(if self.is_steady { MAX_ROUND_TRIP } else { MAX_JITTER }).max(held_back)
    }

    /// The latest that the wall clocks may show. None whenever there is no date.
    pub fn latest(&self) -> Option<Timestamp> {
        self.date(self.read_at).map(|date| date.plus(self.estimate.slack))
    }

    /// A time that has passed by the wall clocks, but for a step back that the node has seen. None unless they have been checked lately.
    pub fn earliest(&self) -> Option<Timestamp> {
        let is_fresh = self.standing() != Standing::Unknown && self.read_at < self.checked_at + IDLE_INTERVAL;
        let unstepped = self.kept().filter(|_| self.standing() == Standing::SteppedBack && self.estimate.has_seen_step);
        let time = unstepped.unwrap_or(self.estimate.earliest.at(self.own).low.plus(self.read_at)).minus(ROUNDING);
        // Both of this machine's clocks may be fast, so another's must have shown that time too.
        is_fresh.then(|| self.peers.values().map(|peer| peer.shown).max().map_or(time, |shown| shown.min(time)))
    }

    /// The latest time that both the count and the date allow.
    fn kept_at_most(&self) -> Timestamp {
        let date = self.estimate.date.at(self.own).high;
        self.estimate.kept_with_gaps(self.own).map_or(date, |time| time.high.min(date)).plus(self.read_at)
    }

    /// The latest date that a right clock may show. None while the node waits for a check, and in a tie.
    pub fn latest_possible(&self) -> Option<Timestamp> {
        self.latest().map(|time| time.plus(self.estimate.leeway))
    }

    /// How far this node's wall clock is ahead of any time that its count allows.
    pub fn error_ms(&self) -> i64 {
        let wall = self.own.plus(self.read_at);
        let least = self.kept().unwrap_or_default().max(self.time(self.read_at).min(self.kept_at_most()));
        wall.0.wrapping_sub(wall.min(self.kept_at_most()).max(least).0) as i64
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use wire::PeerMessage;

    use crate::{
        Effect, Event, Now, Recovery,
        testing::{self, after_packets_at, at},
    };

    #[test]
    fn a_node_that_is_sent_its_own_packet_does_not_count_its_clock_twice() {
        let joined = Recovery { cluster_config: Some(testing::CLUSTER), ..Recovery::default() };
        let (mut node, now) = (testing::start(testing::config("n1"), joined).unwrap(), Now::default());
        node.handle(now, testing::store_shows(now));
        node.turn(now).for_each(drop);
        node.handle(now, Event::Packet("n2".into(), testing::packet(Vec::new())));
        let sent = |effect| if let Effect::Send(_, packet) = effect { packet.messages } else { Vec::new() };
        let asked = |message| if let PeerMessage::WhatTime(question) = message { Some(question) } else { None };
        let question = node.turn(now).flat_map(sent).find_map(asked).unwrap();
        for (from, has_quorum) in [("n1", false), ("n2", true)] {
            node.handle(now, Event::Packet(from.into(), testing::packet(vec![PeerMessage::ThisTime(question)])));
            node.turn(now).for_each(drop);
            assert_eq!(node.cx.clock.check.as_ref().is_none_or(|check| !check.answers.is_empty()), has_quorum);
            assert_eq!(node.cx.clock.date(now.elapsed).is_some(), has_quorum);
        }
    }

    /// It would match a count that has lost a whole gap.
    #[test]
    fn a_stalled_answer_ends_no_check_unless_the_next_is_slow_too() {
        let has_date = |times_ms: &[u64]| after_packets_at(times_ms).cx.clock.date(Duration::ZERO).is_some();
        assert_eq!([&[0, 180][..], &[0, 300], &[0, 300, 600]].map(has_date), [true, false, true]);
    }

    /// The check is begun again after the first slow answer, and then takes one that holds the date behind the node's right clock.
    #[test]
    fn an_answer_that_takes_most_of_a_second_dates_nothing_before_its_call() {
        let node = after_packets_at(&[0, 300, 1080]);
        let (now, clock) = (at(1080), &node.cx.clock);
        let date = clock.date(now.elapsed).unwrap();
        assert!(date < now.wall, "the answer has not held the date back");
        assert!(date.plus(clock.wait()) >= now.wall, "a call that comes now would be dated early");
    }

    #[test]
    fn a_node_takes_up_the_jumps_that_another_has_followed_and_never_forgets_them() {
        let jumps = wire::Jumps { last: at(0).wall, sum: Duration::from_secs(3600), has_gone_back: false };
        let mut node = after_packets_at(&[0, 20]);
        for told in [jumps, wire::Jumps::default()] {
            node.handle(at(20), Event::Packet("n2".into(), testing::packet(vec![PeerMessage::Jumps(told)])));
            assert_eq!(node.cx.clock.jumps(), Some(jumps));
        }
    }

    /// A kept time that it has only inherited may be from a fast clock.
    #[test]
    fn a_kept_time_that_is_ahead_of_most_clocks_has_passed_only_if_the_node_saw_them_step_back() {
        let (mut node, hour) = (after_packets_at(&[0, 20]), Duration::from_secs(3600));
        let clock = &mut node.cx.clock;
        clock.estimate.kept.iter_mut().for_each(|time| time.origin = time.origin.plus(hour));
        clock.peers.values_mut().for_each(|peer| peer.shown = peer.shown.plus(hour));
        clock.estimate.standing = super::Standing::SteppedBack;
        for has_seen_step in [false, true] {
            clock.estimate.has_seen_step = has_seen_step;
            assert_eq!(clock.earliest().unwrap() > at(20).wall, has_seen_step);
        }
    }
}
