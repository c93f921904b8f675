//! Plays random histories of restarts, reboots, pauses and cuts, each with one source of wrong clocks, and times every hold.

use std::num::NonZeroU32;

use ledger::Reading;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};

use super::*;

const STEP: Millis = 100;
const FAULTS_END: Millis = 100_000;
const END: Millis = 260_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    None,
    /// Its clocks step, leap, race and freeze.
    OneMachine,
    /// Every node's clock steps, at any time.
    TimeServer,
    Store,
    /// Every clock steps, the store's too, while at least half of the machines are on.
    SharedSteps,
    /// Every clock and uptime leaps, while every node runs or is paused.
    SharedLeaps,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Up,
    Paused,
    Killed,
    Off,
    Frozen,
}

#[derive(Clone)]
struct Machine {
    addr: Addr,
    state: State,
    until: Millis,
    cut_until: Millis,
    wall: Millis,
    uptime: Millis,
    rate: Millis,
    /// Those two clocks at its node's last turn.
    last: (Millis, Millis),
    reading: Reading,
}

impl Machine {
    fn run(&mut self, now: Millis) {
        if self.state != State::Frozen {
            (self.wall, self.uptime) = (self.wall + STEP * self.rate, self.uptime + STEP * self.rate);
        }
        if self.state != State::Up && now < self.until {
            return;
        }
        let (wall, uptime, reading) = (self.wall - self.last.0, self.uptime - self.last.1, &mut self.reading);
        let has_run_on = matches!(self.state, State::Up | State::Frozen) && uptime <= 2 * STEP;
        let jumped = reading.jumped;
        match std::mem::replace(&mut self.state, State::Up) {
            State::Off => (reading.off, reading.stretch) = (reading.off + wall.max(0), reading.stretch + MAX_GAPS),
            State::Killed => {
                (reading.stopped, reading.stretch) = (reading.stopped + uptime, reading.stretch + MAX_GAPS)
            }
            _ if has_run_on => {
                (reading.seen, reading.jumped) = (reading.seen + uptime, reading.jumped + (wall - uptime).max(0))
            }
            _ => reading.jumped += uptime.max(wall),
        }
        if reading.jumped > jumped {
            (reading.jumped_lately, reading.jumped_to) = (reading.jumped, self.wall);
        }
        reading.unbroken = if has_run_on && wall == uptime { reading.unbroken + uptime } else { 0 };
        reading.stretch += u32::from(!has_run_on);
        self.last = (self.wall, self.uptime);
    }
}

struct Hold {
    timeline: TimelineId,
    end: Millis,
    /// When its lifetime is truly over.
    over: Millis,
}

struct History {
    rng: SmallRng,
    now: Millis,
    machines: Vec<Machine>,
    store: Millis,
    store_away_until: Millis,
    skew: Millis,
}

impl History {
    fn new(seed: u64, nodes: usize) -> History {
        let machine = |number| Machine {
            addr: format!("n{number}").as_str().into(),
            state: State::Up,
            until: 0,
            cut_until: 0,
            wall: 0,
            uptime: 0,
            rate: 1,
            last: (0, 0),
            reading: Reading::default(),
        };
        let (rng, machines) = (SmallRng::seed_from_u64(seed), (0..nodes).map(machine).collect());
        History { rng, now: 0, machines, store: 0, store_away_until: 0, skew: 0 }
    }

    /// `is_mild` leaves out pauses and cuts, and all faults while another lasts.
    fn strike(&mut self, is_mild: bool) {
        let History { rng, now, machines, .. } = self;
        if is_mild && machines.iter().any(|it| *now < it.until + 1000) {
            return;
        }
        let span = *[300, 1000, 5000, 20_000].choose(rng).unwrap();
        let (kind, share) = (rng.random_range(0..if is_mild { 2 } else { 5 }), *[0.3, 1.0].choose(rng).unwrap());
        for it in machines.iter_mut().filter(|it| it.state == State::Up) {
            let until = *now + span + rng.random_range(0..3) * 1000;
            match kind {
                _ if !rng.random_bool(share) => {}
                0..3 => (it.state, it.until) = ([State::Killed, State::Off, State::Paused][kind], until),
                3 => it.cut_until = until,
                _ => self.store_away_until = until,
            }
        }
    }

    fn disturb(&mut self, source: Source) {
        let to = *[0, 0, 800, -800, 10_000, -10_000, 3_600_000, -3_600_000].choose(&mut self.rng).unwrap();
        let count = |states: &[State]| self.machines.iter().filter(|it| states.contains(&it.state)).count();
        let (by, are_most_off) = (to - self.skew, 2 * count(&[State::Off]) > self.machines.len());
        let (nodes, uptimes, store) = match source {
            Source::TimeServer => (by, 0, 0),
            Source::Store => (0, 0, by),
            Source::SharedSteps if !are_most_off => (by, 0, by),
            Source::SharedLeaps if to > 0 && count(&[State::Off, State::Killed]) == 0 => (to, to, to),
            Source::OneMachine => {
                let it = &mut self.machines[0];
                match self.rng.random_range(0..4) {
                    0 => (it.wall, it.rate) = (self.now + to, 1),
                    1 => (it.wall, it.uptime) = (it.wall + to.abs(), it.uptime + to.abs()),
                    2 => it.rate = 2,
                    _ if it.state == State::Up => (it.state, it.until) = (State::Frozen, self.now + 8000),
                    _ => {}
                }
                return;
            }
            _ => return,
        };
        self.machines.iter_mut().for_each(|it| (it.wall, it.uptime) = (it.wall + nodes, it.uptime + uptimes));
        (self.store, self.skew) = (self.store + store, to);
    }

    /// None unless two of the shard's three nodes are in reach. The date is the median clock's, however wrong that is.
    fn poll(&mut self) -> Option<Poll> {
        let is_in_reach = |it: &&Machine| it.state == State::Up && self.now >= it.cut_until;
        self.machines[..3].iter().filter(is_in_reach).nth(1)?;
        let reached = Vec::from_iter(self.machines.iter().filter(is_in_reach));
        let answer = |it: &&Machine| {
            let age = Interval { low: 0, high: self.rng.random_range(0..4) };
            (
                it.addr.clone(),
                Answer {
                    reading: it.reading,
                    age,
                    wall: ledger::Timestamp(it.wall as u64),
                    is_regular: true,
                    ..Answer::default()
                },
            )
        };
        Some(Poll {
            answers: reached.iter().map(answer).collect(),
            store: (self.now >= self.store_away_until).then_some(Interval::exactly(self.store)),
            date: nth_highest(reached.len() / 2 + 1, reached.iter().map(|it| it.wall).collect()),
            leaps: Some([].into()),
            ..Poll::default()
        })
    }

    /// Gives by how much the earliest hold was short, and the latest was late beyond the last fault before its end.
    fn play(mut self, source: Source, is_mild: bool) -> (Millis, Millis) {
        let members = BTreeSet::from_iter(self.machines.iter().map(|it| it.addr.clone()));
        let (mut timelines, mut holds) = (Vec::<Timeline>::new(), Vec::<Hold>::new());
        let (mut short, mut late) = (0, 0);
        while self.now < FAULTS_END || self.now < END && !holds.is_empty() {
            if self.now < FAULTS_END && self.rng.random_ratio(1, 60) {
                self.strike(is_mild);
            }
            if self.now < FAULTS_END && self.rng.random_ratio(1, 80) {
                self.disturb(source);
            }
            (self.now, self.store) = (self.now + STEP, self.store + STEP);
            self.machines.iter_mut().for_each(|it| it.run(self.now));
            let Some(poll) = self.poll() else { continue };
            let evidence = Evidence { poll: &poll, members: &members };
            if self.now < FAULTS_END && self.rng.random_ratio(1, 10) {
                let (place, chosen) =
                    evidence.choose(&Vec::from_iter(&timelines), poll.store.is_some()).unwrap_or_else(|| {
                        (
                            timelines.len(),
                            evidence.begin(TimelineId(NonZeroU32::new(self.now as u32).unwrap()), poll.store.is_some()),
                        )
                    });
                let lifetime = *[3000, 30_000, 90_000].choose(&mut self.rng).unwrap();
                let end = evidence.not_passed(&chosen.anchor) + lifetime;
                holds.push(Hold { timeline: chosen.id, end, over: self.now + lifetime });
                timelines.splice(place..timelines.len().min(place + 1), [chosen]);
            }
            // A leader revises its anchors only now and then.
            if self.rng.random_ratio(1, 3) {
                timelines = timelines.iter().map(|it| evidence.revise(it, true)).collect();
            }
            let calm_since = self.machines.iter().map(|it| it.until).max().unwrap();
            for timeline in &timelines {
                let reached = evidence.reached(timeline);
                for hold in holds.extract_if(.., |it| it.timeline == timeline.id && it.end <= reached) {
                    (short, late) = (short.max(hold.over - self.now), late.max(self.now - hold.over.max(calm_since)));
                }
            }
            timelines.retain(|timeline| holds.iter().any(|it| it.timeline == timeline.id));
        }
        (short, if holds.is_empty() { late } else { Millis::MAX })
    }
}

fn assert_no_hold_is_short(seeds: impl Iterator<Item = u64> + Clone) {
    use Source::*;
    let mut failures = Vec::new();
    for source in [None, OneMachine, TimeServer, Store, SharedSteps, SharedLeaps] {
        for (seed, nodes) in seeds.clone().map(|seed| (seed, [3, 4, 7, 12][seed as usize % 4])) {
            let (short, _) = History::new(seed, nodes).play(source, false);
            failures.extend((short > 0).then(|| format!("seed {seed}, {nodes} nodes, {source:?}: {short} ms")));
        }
    }
    assert!(failures.is_empty(), "holds are short: {failures:?}");
}

#[test]
fn no_hold_is_short_whichever_clocks_are_wrong() {
    assert_no_hold_is_short((0..32).chain([99, 136, 239, 244]));
}

#[test]
#[ignore = "long"]
fn nor_is_one_in_many_more_histories() {
    assert_no_hold_is_short(32..1000);
}

#[test]
fn with_right_clocks_restarts_and_reboots_make_no_hold_late() {
    for (seed, nodes) in (0..100).zip([3, 4, 7, 12].into_iter().cycle()) {
        let (short, late) = History::new(seed, nodes).play(Source::None, true);
        assert!(short <= 0 && late <= 5 * STEP, "seed {seed}, {nodes} nodes: {short} ms short, {late} ms late");
    }
}
