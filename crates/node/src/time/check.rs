//! One *check* of the clocks: a question to a few nodes, and what their answers prove.
//!
//! **Invariant:** an answer bounds its sender's clocks on both sides. It repeats the question, which says when it was asked,
//! so its delay is known. Any other packet may have waited for any time.
//!
//! The nodes that are asked are the check's *panel*. A *wide* panel stands for the cluster: it is every node, or an even sample
//! of them. A *narrow* panel is a few of the last wide one's majority. It can only bear out what the node believes already, and
//! only if all of it does, since most of it may have been frozen or cut off together with this node.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use ledger::Timestamp;
use wire::{Addr, NodeRecord, PeerMessage};

use super::{
    limits::{MAX_JITTER, MAX_PANEL, URGENT_INTERVAL},
    origin::{Bounds, Running, lead},
};
use crate::env::Env;

/// Whose clocks there are to ask.
pub(crate) struct Members<'a> {
    /// All that are meant to be on.
    pub nodes: &'a BTreeSet<Addr>,
    pub records: &'a BTreeMap<Addr, NodeRecord>,
}

impl Members<'_> {
    /// The others of a panel of this size. They are evenly spread in order of address, so each rack or zone has its share,
    /// and each node is on equally many panels.
    fn sample(&self, size: usize, own: &Addr) -> impl Iterator<Item = &Addr> {
        let count = self.nodes.len();
        let ring = self.nodes.range::<Addr, _>(own..).chain(self.nodes.range::<Addr, _>(..own));
        ring.enumerate().skip(1).filter(move |(place, _)| place * size % count < size).map(|(_, node)| node)
    }

    pub(super) fn machine_of(&self, node: &Addr) -> Option<Arc<str>> {
        Some(self.records.get(node)?.domain.machine().into())
    }
}

/// The others of a narrow panel.
pub(super) struct Witnesses {
    pub nodes: BTreeSet<Addr>,
    /// The size of the cluster from which they were chosen.
    among: usize,
}

pub(super) struct Check {
    pub began: Duration,
    pub is_wide: bool,
    /// The size of the cluster, as this node knew it when the panel was chosen.
    among: usize,
    /// Each node's machine, if that is known. This node is among them.
    panel: BTreeMap<Addr, Option<Arc<str>>>,
    /// When each node was last asked. One that is not on the panel counts only where the panel has no majority.
    asked: BTreeMap<Addr, Duration>,
    pub answers: BTreeMap<Addr, Answer>,
}

#[derive(Clone, Copy)]
pub(super) struct Answer {
    pub wall: Running,
    pub kept: Option<Running>,
    pub round_trip: Duration,
}

/// One node's wall clock, and the time that it keeps, if it keeps one.
#[derive(Clone, Copy)]
pub(super) struct Reading {
    pub wall: Bounds,
    pub kept: Option<Bounds>,
}

/// What is true of the time if most of a panel's wall clocks are right.
#[derive(Clone, Copy)]
pub(super) struct Majority {
    pub time: Bounds,
    /// How far apart the clocks are that it rests on, beyond what their delays explain.
    pub spread: Duration,
}

impl Check {
    pub fn wide(members: &Members, env: &mut Env) -> Check {
        let size = MAX_PANEL.min(env.config.limits.max_polled.max(narrow_size(env)));
        Check::begin(members.sample(size, &env.config.addr).cloned().collect(), true, members, env)
    }

    /// None if nodes have come or gone since the witnesses were chosen.
    pub fn narrow(witnesses: &Witnesses, members: &Members, env: &mut Env) -> Option<Check> {
        (witnesses.among == members.nodes.len()).then(|| Check::begin(witnesses.nodes.clone(), false, members, env))
    }

    fn begin(others: BTreeSet<Addr>, is_wide: bool, members: &Members, env: &mut Env) -> Check {
        let mut panel = BTreeMap::from_iter(others.iter().map(|node| (node.clone(), members.machine_of(node))));
        panel.insert(env.config.addr.clone(), Some(env.config.domain.machine().into()));
        let (among, (asked, answers)) = (members.nodes.len(), Default::default());
        let mut check = Check { began: env.now, is_wide, among, panel, asked, answers };
        others.iter().for_each(|node| check.ask(node, env));
        check
    }

    /// Asks a node that has just been heard, unless it has answered. A question may be lost, and most of a wide panel may be
    /// down while the nodes that share a shard with this one are not.
    pub fn remind(&mut self, node: &Addr, env: &mut Env) {
        let is_due = match self.asked.get(node) {
            Some(&asked) => env.now >= asked + URGENT_INTERVAL && !self.answers.contains_key(node),
            None => self.is_wide && self.asked.len() < 2 * MAX_PANEL,
        };
        if is_due {
            self.ask(node, env);
        }
    }

    fn ask(&mut self, node: &Addr, env: &mut Env) {
        self.asked.insert(node.clone(), env.now);
        ask(node, env);
    }

    /// How long ago this question was asked, if it is one of this check's.
    pub fn round_trip(&self, question: u64, env: &Env) -> Option<Duration> {
        asked_at(question, env).filter(|asked| asked.as_micros() >= self.began.as_micros()).map(|asked| env.now - asked)
    }

    pub fn asked(&self) -> BTreeSet<Addr> {
        self.asked.keys().cloned().collect()
    }

    pub fn is_sample(&self, members: &Members) -> bool {
        self.panel.len() < members.nodes.len()
    }

    /// The others of the panel whose wall clocks show this time.
    fn showing(&self, time: Bounds, own: Timestamp) -> impl Iterator<Item = &Addr> {
        let shows_it = move |answer: &Answer| answer.at(own).wall.is_near(time, MAX_JITTER);
        self.panel.keys().filter(move |node| self.answers.get(*node).is_some_and(shows_it))
    }

    pub fn is_unanimous(&self, time: Bounds, own: Timestamp) -> bool {
        self.showing(time, own).count() + 1 == self.panel.len()
    }

    /// An even choice among those that show this time. None if too few do, or a wide panel would be no larger.
    /// They become the timekeepers of holds, of which two must outlast any zone. So each zone gets its share.
    pub fn witnesses(&self, time: Bounds, own: Timestamp, members: &Members, env: &Env) -> Option<Witnesses> {
        let mut showing = Vec::from_iter(self.showing(time, own));
        showing.sort_by_key(|&node| members.records.get(node).and_then(|record| record.domain.zone()));
        let (count, size, among) = (showing.len(), narrow_size(env) - 1, self.among);
        let chosen = showing.into_iter().enumerate().filter(|(place, _)| place * size % count < size);
        let nodes = chosen.map(|(_, node)| node.clone()).collect();
        (among > size + 1 && count >= self.panel.len() / 2).then_some(Witnesses { nodes, among })
    }

    /// The least that any wall clock in reach shows.
    pub fn earliest(&self, own: Timestamp) -> Timestamp {
        self.answers.values().map(|answer| answer.at(own).wall.low).fold(own, Timestamp::min)
    }

    /// By how much this origin is ahead of every time in the answers.
    pub fn lead_of(&self, origin: Timestamp, own: Timestamp) -> Duration {
        let times = self.answers.values().flat_map(|answer| answer.kept.into_iter().chain([answer.wall]));
        times.map(|time| lead(origin, time.at(own).low)).min().unwrap_or_default()
    }

    pub fn unanswered(&self) -> impl Iterator<Item = &Addr> {
        self.asked.keys().filter(|node| !self.answers.contains_key(*node))
    }

    /// The answers, and the node's own reading. Where the nodes of one machine say the same, only one of them counts.
    pub fn readings(&self, own: Reading, members: &Members, env: &Env) -> Vec<Reading> {
        let mut distinct = vec![(own, Some(env.config.domain.machine().into()))];
        for (node, answer) in &self.answers {
            let (new, machine) = (answer.at(own.wall.low), members.machine_of(node));
            let says_it = |other: &Reading| {
                let has_kept = |kept| other.kept.is_some_and(|it| it.is_near(kept, MAX_JITTER));
                other.wall.is_near(new.wall, MAX_JITTER) && new.kept.is_none_or(has_kept)
            };
            if machine.is_none() || !distinct.iter().any(|other| other.1 == machine && says_it(&other.0)) {
                distinct.push((new, machine));
            }
        }
        distinct.into_iter().map(|(reading, _)| reading).collect()
    }

    /// None until most of the panel has answered. The nodes of one machine share its clock, so most machines must have too.
    pub fn majority(&self, own: Timestamp, env: &Env) -> Option<Majority> {
        let wall_of = |node| match self.answers.get(node) {
            None => (*node == env.config.addr).then_some(Bounds::exactly(own)),
            Some(answer) => Some(answer.at(own).wall),
        };
        let mut votes = Vec::from_iter(self.panel.iter().filter_map(|(node, machine)| Some((wall_of(node)?, machine))));
        let most_nodes = quorum(env).max(self.panel.len() / 2 + 1);
        let most_machines = BTreeSet::from_iter(self.panel.values().flatten()).len() / 2 + 1;
        // The time of the vote that completes a majority, counting from the earliest or from the latest.
        let mut deciding = |end: fn(Bounds) -> Timestamp, from_latest: bool| {
            votes.sort_by_key(|vote| end(vote.0));
            if from_latest {
                votes.reverse();
            }
            let mut machines = BTreeSet::new();
            (1..).zip(&votes).find_map(|(count, &(wall, machine))| {
                machines.extend(machine);
                (count >= most_nodes && machines.len() >= most_machines).then(|| end(wall))
            })
        };
        let time = Bounds { low: deciding(|it| it.low, true)?, high: deciding(|it| it.high, false)? };
        Some(Majority { time, spread: lead(deciding(|it| it.low, false)?, deciding(|it| it.high, true)?) })
    }
}

impl Answer {
    fn at(self, own: Timestamp) -> Reading {
        let bounds = |time: Running| Bounds { low: time.at(own).low, high: time.at(own).high.plus(self.round_trip) };
        Reading { wall: bounds(self.wall), kept: self.kept.map(bounds) }
    }
}

/// As many nodes as a shard needs for a commit. A node never waits for more clocks than that to date an entry.
pub(super) fn quorum(env: &Env) -> usize {
    usize::from(env.full_voters()) / 2 + 1
}

/// The nodes of one shard are no majority of so many.
pub(super) fn narrow_size(env: &Env) -> usize {
    2 * usize::from(env.replicas()) + 1
}

pub(super) fn ask(node: &Addr, env: &mut Env) {
    env.output.send(node, PeerMessage::WhatTime(salt(env).wrapping_add(env.now.as_micros() as u64)));
}

/// The microsecond in which this run asked the question, if it may have.
pub(super) fn asked_at(question: u64, env: &Env) -> Option<Duration> {
    Some(Duration::from_micros(question.wrapping_sub(salt(env)))).filter(|&asked| asked <= env.now)
}

/// A question is this number plus the microsecond at which it was asked. The number differs from run to run.
fn salt(env: &Env) -> u64 {
    ledger::digest(&env.config.entropy)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{env::wal::Wal, testing};

    #[test]
    fn one_witness_that_is_silent_or_differs_keeps_a_narrow_panel_from_being_unanimous() {
        let mut env = Env::new(testing::config("a"), testing::IDENTITY, None, Wal::new(0, 1), Duration::ZERO);
        let (nodes, own) = (BTreeSet::from(["b", "c", "d", "e", "f", "g"].map(Addr::from)), Timestamp(1_000_000));
        let members = Members { nodes: &nodes, records: &BTreeMap::new() };
        let mut check = Check::begin(nodes.clone(), false, &members, &mut env);
        let showing = |origin| Answer { wall: Running { origin, own }, kept: None, round_trip: Duration::ZERO };
        check.answers.extend(nodes.iter().skip(1).map(|node| (node.clone(), showing(own))));
        let verdicts = [None, Some(own.plus(Duration::from_secs(8))), Some(own)].map(|time| {
            check.answers.extend(time.map(|time| (Addr::from("b"), showing(time))));
            check.is_unanimous(Bounds::exactly(own), own)
        });
        assert_eq!(verdicts, [false, false, true]);
    }

    /// Begins a wide check among the first `known` of 30 nodes, of which those that `answer` do.
    fn witnesses(known: usize, answers: impl Fn(usize) -> bool) -> Option<Vec<usize>> {
        let name = |number: usize| format!("n{number:02}");
        let mut env =
            Env::new(testing::config("n00"), testing::IDENTITY, Some(testing::CLUSTER), Wal::new(0, 1), Duration::ZERO);
        let (addr, own) = (|number| Addr::from(name(number).as_str()), Timestamp(1_000_000));
        let record = |number: usize| NodeRecord {
            addr: addr(number),
            version: 0,
            intent: wire::Intent::Serve,
            name: name(number).into(),
            domain: wire::FailureDomain::new(&name(number), Some(["a", "b", "c"][number % 3])),
            formats: wire::Formats::OF_THIS_BUILD,
        };
        let records = &BTreeMap::from_iter((0..30).map(|number| (addr(number), record(number))));
        let mut check = Check::wide(&Members { nodes: &(0..known).map(addr).collect(), records }, &mut env);
        let answer = Answer { wall: Running { origin: own, own }, kept: None, round_trip: Duration::ZERO };
        check.answers.extend((1..30).filter(|&number| answers(number)).map(|number| (addr(number), answer)));
        let members = Members { nodes: &(0..30).map(addr).collect(), records };
        let chosen = check.witnesses(Bounds::exactly(own), own, &members, &env)?.nodes;
        Some((0..30).filter(|&number| chosen.contains(&addr(number))).collect())
    }

    #[test]
    fn a_check_from_before_the_node_knew_its_cluster_gives_no_witnesses() {
        assert_eq!(witnesses(2, |_| true), None);
        assert_eq!(witnesses(30, |_| true).unwrap().len(), 6);
    }

    /// A check ends with its first majority, which has all of the node's own zone.
    #[test]
    fn two_witnesses_are_in_other_zones() {
        for first in 1..20 {
            let chosen = witnesses(30, |number| number % 3 == 0 || (first..first + 9).contains(&number)).unwrap();
            assert!(chosen.iter().filter(|&number| number % 3 != 0).count() >= 2, "{chosen:?}");
        }
    }
}
