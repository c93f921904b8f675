//! Gathers readings of the nodes' [stopwatches](super::stopwatch). They come with the answers to each check of the clocks.
//!
//! **Invariant:** a reading was taken between its question and its answer, and the node has seen all time pass since that
//! question. So a *poll* can say what each stopwatch showed at one moment, to within a round trip.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::{Millis, Reading, Timestamp};
use wire::Addr;

use super::{
    Clock, Members,
    check::{Check, ask, asked_at, quorum},
    limits::{CHECK_TIMEOUT, MIN_INTERVAL},
    origin::{lead, millis},
};
use crate::env::Env;

/// The least and the most that a count may be.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Interval {
    pub low: Millis,
    pub high: Millis,
}

impl Interval {
    pub fn exactly(count: Millis) -> Interval {
        Interval { low: count, high: count }
    }
}

/// What the nodes in reach, and the store, showed at one moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Poll {
    /// That moment, by this node's stopwatch.
    pub at: Millis,
    /// This node's own is among them.
    pub answers: BTreeMap<Addr, Answer>,
    /// The nodes that have had their time to answer, and have not.
    pub silent: BTreeSet<Addr>,
    /// Whether most of a sample that stands for the cluster have answered.
    pub is_wide: bool,
    /// None if the store's clock has not been read since the node's last gap, or if the last look at it failed.
    pub store: Option<Interval>,
    pub date: Option<Millis>,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Answer {
    pub reading: Reading,
    /// How long before the poll's moment it was taken.
    pub age: Interval,
    /// The wall clock in the same packet.
    pub wall: Timestamp,
    pub machine: Option<Arc<str>>,
    /// Whether this node's checks ask that one anyway.
    pub is_regular: bool,
}

struct Heard {
    reading: Reading,
    wall: Timestamp,
    asked: Duration,
    round_trip: Duration,
    /// This node's own reading when the answer came.
    own: Reading,
}

struct Open {
    began: Duration,
    awaited: BTreeSet<Addr>,
    /// How many nodes it has asked, if they stand for the cluster.
    sample: Option<usize>,
}

#[derive(Default)]
pub(super) struct Polls {
    /// No question from before this counts.
    void_until: Duration,
    /// Each node's latest answer.
    heard: BTreeMap<Addr, Heard>,
    open: Option<Open>,
    last: Option<Poll>,
    /// To be asked with the next check, though they may not be on its panel.
    wanted: BTreeSet<Addr>,
    /// Other nodes' questions, which the next turn answers. An event's clocks may have been read before its question was asked.
    pub askers: Vec<(Addr, u64)>,
    /// When nodes were last asked, and how many.
    asked: (Duration, usize),
}

impl Polls {
    /// Follows a gap, which may have lasted for any time.
    pub fn forget(&mut self, now: Duration) {
        *self = Polls { void_until: now, askers: std::mem::take(&mut self.askers), ..Polls::default() };
    }

    /// Goes with a check, which has just asked its panel.
    pub fn join(&mut self, check: &Check, env: &mut Env) {
        let mut panel = check.asked();
        for node in std::mem::take(&mut self.wanted) {
            if node != env.config.addr && panel.insert(node.clone()) {
                ask(&node, env);
            }
        }
        self.asked = (env.now, panel.len());
        let sample = check.is_wide.then_some(panel.len());
        self.open.get_or_insert(Open { began: env.now, awaited: panel, sample });
    }

    pub fn hear(&mut self, from: Addr, question: u64, reading: Reading, wall: Timestamp, own: Reading, env: &Env) {
        // A question tells only its microsecond.
        let asked =
            asked_at(question, env).map(|it| it + Duration::from_nanos(999)).filter(|&it| it >= self.void_until);
        if let Some(asked) = asked.filter(|&asked| self.heard.get(&from).is_none_or(|it| it.asked <= asked)) {
            self.heard.insert(from, Heard { reading, wall, asked, round_trip: env.now.saturating_sub(asked), own });
        }
    }

    /// Ends the open poll if it has learnt all that it will.
    fn end(&mut self, now: Duration) -> Option<Open> {
        let Open { began, awaited, .. } = self.open.as_mut()?;
        awaited.retain(|node| self.heard.get(node).is_none_or(|it| it.asked < *began));
        let ended = self.open.take_if(|it| it.awaited.is_empty() || now >= it.began + CHECK_TIMEOUT)?;
        self.heard.retain(|_, it| it.asked + 2 * CHECK_TIMEOUT >= ended.began);
        Some(ended)
    }

    /// The answers to questions from this moment on, as of the last of them.
    fn gather(&self, since: Duration, own: Reading, env: &Env) -> Poll {
        let fresh = self.heard.iter().filter(|(_, it)| it.asked >= since);
        let own = fresh.clone().map(|(_, it)| it.own).max_by_key(|it| it.seen).unwrap_or(own);
        let answer = |Heard { reading, wall, round_trip, own: then, .. }: &Heard| {
            // Readings are whole milliseconds.
            let age = Interval { low: own.seen - then.seen - 1, high: own.seen - then.seen + millis(*round_trip) + 2 };
            Answer { reading: *reading, age, wall: *wall, ..Answer::default() }
        };
        let mut answers = BTreeMap::from_iter(fresh.map(|(node, it)| (node.clone(), answer(it))));
        answers.insert(env.config.addr.clone(), Answer { reading: own, ..Answer::default() });
        Poll { at: own.seen, answers, ..Poll::default() }
    }
}

impl Clock {
    /// Runs in each turn, once the turn's answers have been taken.
    pub(super) fn advance_polls(&mut self, members: &Members, env: &mut Env) {
        for (node, question) in std::mem::take(&mut self.polls.askers) {
            env.output.send(&node, wire::PeerMessage::ThisReading(question, self.stopwatch.reading().into()));
        }
        if let Some(Open { began, awaited: silent, sample }) = self.polls.end(env.now) {
            let is_wide = sample.is_some_and(|asked| 2 * silent.len() <= asked);
            self.polls.last = Some(Poll { silent, is_wide, ..self.gather(began, members, env) });
        }
    }

    /// What this node's stopwatch has seen.
    pub fn seen(&self) -> Millis {
        self.stopwatch.reading().seen
    }

    /// The last poll that has ended, with what is known by now of the store's clock at its moment.
    pub fn last_poll(&self) -> Option<Poll> {
        self.polls.last.clone().map(|poll| self.with_dates(poll))
    }

    /// A poll of the nodes that have answered so far, to questions from this moment on.
    pub fn poll_since(&self, since: Duration, members: &Members, env: &Env) -> Poll {
        self.with_dates(self.gather(since, members, env))
    }

    /// Whether such a poll is worth taking. If no check has asked anybody since, this asks the `nodes`.
    pub fn has_readings_since(
        &mut self,
        since: Duration,
        nodes: impl FnOnce() -> BTreeSet<Addr>,
        env: &mut Env,
    ) -> bool {
        if self.polls.asked.0 < since && env.is_due(self.polls.asked.0 + MIN_INTERVAL) {
            let mut nodes = nodes();
            nodes.remove(&env.config.addr);
            nodes.iter().for_each(|node| ask(node, env));
            self.polls.asked = (env.now, nodes.len());
        }
        let (asked_at, asked) = self.polls.asked;
        let readings = 1 + self.polls.heard.values().filter(|it| it.asked >= since).count();
        readings >= quorum(env) && (2 * readings > 1 + asked || env.is_due(asked_at + self.patience()))
    }

    /// Has the next poll ask these nodes too.
    pub fn include_in_polls(&mut self, nodes: impl IntoIterator<Item = Addr>) {
        self.polls.wanted.extend(nodes);
    }

    /// Likewise, and has it come soon.
    pub fn want_poll(&mut self, nodes: impl IntoIterator<Item = Addr>) {
        self.include_in_polls(nodes);
        if self.polls.open.is_none() {
            self.want_urgent_check();
        }
    }

    /// Has the next poll stand for the whole cluster.
    pub fn want_wide_poll(&mut self) {
        self.witnesses = None;
        self.want_check();
    }

    /// The time that has passed since a poll. Both of this machine's clocks may be fast, so another's must have shown it too.
    pub fn passed_since(&self, poll: &Poll) -> Millis {
        let gain = |(node, it): (&Addr, &Answer)| Some(millis(lead(self.peers.get(node)?.wall, it.wall)) - it.age.high);
        poll.answers.iter().filter_map(gain).max().unwrap_or(Millis::MAX).min(self.seen() - poll.at).max(0)
    }

    fn gather(&self, since: Duration, members: &Members, env: &Env) -> Poll {
        let mut poll = self.polls.gather(since, self.stopwatch.reading(), env);
        for (node, answer) in &mut poll.answers {
            let is_own = *node == env.config.addr;
            answer.machine = if is_own { Some(env.config.domain.machine().into()) } else { members.machine_of(node) };
            answer.is_regular = is_own || self.witnesses.as_ref().is_some_and(|it| it.nodes.contains(node));
        }
        poll
    }

    fn with_dates(&self, poll: Poll) -> Poll {
        let then = |time: Timestamp| time.0 as Millis - (self.seen() - poll.at);
        let store = self.store.time(self.own, self.read_at).filter(|_| !self.store.is_silent).map(|store| {
            let [low, high] = [store.time.low, store.time.high].map(|origin| then(origin.plus(self.read_at)));
            Interval { low, high }
        });
        Poll { store, date: self.date(self.read_at).map(then), ..poll }
    }
}
