//! Gathers readings of the nodes' [stopwatches](super::stopwatch). They come with the answers to each check of the clocks.
//!
//! **Invariant:** a reading was taken between its question and its answer, and the node has seen all time pass since that
//! question. So a *poll* can say what each stopwatch showed at one moment, to within a round trip.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::{Leap, Millis, Reading, Timestamp};
use wire::Addr;

use super::{
    check::{Check, ask, asked_at},
    limits::CHECK_TIMEOUT,
    origin::millis,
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
    /// Those that watchers have left at the fence. None unless the node has read them at about that moment, or since.
    pub leaps: Option<Arc<[Leap]>>,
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

pub(super) struct Open {
    pub began: Duration,
    pub awaited: BTreeSet<Addr>,
    /// How many nodes it has asked, if they stand for the cluster.
    pub sample: Option<usize>,
}

#[derive(Default)]
pub(super) struct Polls {
    /// No question from before this counts.
    void_until: Duration,
    /// Each node's latest answer.
    heard: BTreeMap<Addr, Heard>,
    pub open: Option<Open>,
    pub last: Option<Poll>,
    /// To be asked with the next check, though they may not be on its panel.
    pub wanted: BTreeSet<Addr>,
    /// Other nodes' questions, which the next turn answers. An event's clocks may have been read before its question was asked.
    pub askers: Vec<(Addr, u64)>,
    /// When nodes were last asked, and how many.
    pub asked: (Duration, usize),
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
    pub fn end(&mut self, now: Duration) -> Option<Open> {
        let Open { began, awaited, .. } = self.open.as_mut()?;
        awaited.retain(|node| self.heard.get(node).is_none_or(|it| it.asked < *began));
        let ended = self.open.take_if(|it| it.awaited.is_empty() || now >= it.began + CHECK_TIMEOUT)?;
        self.heard.retain(|_, it| it.asked + 2 * CHECK_TIMEOUT >= ended.began);
        Some(ended)
    }

    /// How many other nodes have answered a question from this moment on.
    pub fn answers_since(&self, since: Duration) -> usize {
        self.heard.values().filter(|it| it.asked >= since).count()
    }

    /// The answers to questions from this moment on, as of the last of them.
    pub fn gather(&self, since: Duration, own: Reading, env: &Env) -> Poll {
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
