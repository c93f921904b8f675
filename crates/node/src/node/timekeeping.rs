//! Does what the [cluster's clock](crate::cluster::clock) needs of a node: reviews it, asks other nodes for their
//! clocks, and logs the trusted time.

use std::time::Duration;

use wire::{Addr, Format, Op, PeerMessage, Request};

use crate::{
    Node, Now,
    cluster::clock::{Census, ClusterClock, vote},
    env::{Env, wal::Record},
};

/// The longest between two records of the trusted time. It is as much as a key may be ahead anyway.
pub(super) const RECORD_INTERVAL: Duration = Duration::from_secs(10);

/// Format 2 has no such question. But every release answers [`Op::Cluster`] at once, with the request's id, and in a packet
/// that carries its clocks. A node asks that for nothing else.
fn ask_the_time(node: &Addr, question: u64, env: &mut Env) {
    let message = if env.format >= Format::V3 {
        PeerMessage::WhatTime(question)
    } else {
        PeerMessage::Request(Request::new(question, false, Op::Cluster))
    };
    env.output.send(node, message);
}

impl Node {
    /// Runs first in a turn.
    pub(super) fn read_clock(&mut self, now: Now) {
        let has_news = self.cx.clock.read(now);
        self.with_census(|clock, census| {
            if clock.polls.count(census, now.elapsed) || has_news {
                clock.review(census);
            }
        });
    }

    fn with_census(&mut self, act: impl FnOnce(&mut ClusterClock, &Census)) {
        let cx = &mut self.cx;
        let quorum = cx.env.cluster_config.map_or(usize::MAX, |cluster| usize::from(cluster.replicas) / 2 + 1);
        let (hints, own_machine) = (&cx.hints, cx.env.config.machine.clone());
        let machine_of = &|node: &Addr| Some(hints.node_records().get(node)?.machine.clone());
        act(
            &mut cx.clock,
            &Census { nodes: hints.nodes(), machines: hints.machines(), own_machine, machine_of, quorum },
        );
    }

    /// Runs after the leaders have had their turn, and goes on with a poll, or begins one if it is wanted.
    /// It also sends the watermark's challenge.
    pub(super) fn poll_clocks(&mut self, now: Now) {
        let (clock, env, nodes) = (&mut self.cx.clock, &mut self.cx.env, self.cx.hints.nodes());
        if let Some(question) = clock.watermark.ask(now.elapsed) {
            clock.witnesses().iter().for_each(|node| ask_the_time(node, question, env));
        }
        if clock.polls.due().is_some_and(|due| env.is_due(due)) {
            if !clock.polls.is_open() {
                clock.prepare_to_poll();
            }
            let question = ledger::digest(&(env.config.entropy, clock.polls.next()));
            // Each node begins elsewhere, and each of its polls finds the links of its last.
            let (own, vote) = (&env.config.addr, vote(now.wall, clock.trusted_time(now.elapsed)));
            let others = nodes.range::<Addr, _>(own..).chain(nodes.range::<Addr, _>(..own)).filter(|node| *node != own);
            let (question, wave) =
                clock.polls.ask(question, vote, others.take(env.config.limits.max_polled), now.elapsed);
            wave.iter().for_each(|node| ask_the_time(node, question, env));
            // Its own answer may be a majority.
            env.wake_by(env.now);
        }
    }

    /// Runs once in each round of gossip.
    pub(super) fn keep_time(&mut self) {
        self.with_census(ClusterClock::review);
        let (clock, env) = (&mut self.cx.clock, &mut self.cx.env);
        if !self.replicas.is_empty() {
            clock.prepare_to_lead(env.now);
        }
        if clock.is_disputed() {
            let unheard = self.cx.hints.nodes().iter().filter(|it| **it != env.config.addr && !clock.has_heard(it));
            let unheard = unheard.min_by_key(|node| ledger::digest(&(node, env.config.entropy, self.ticks)));
            // Every release answers this at once, and every packet carries its sender's clock.
            for node in unheard.into_iter().chain(clock.stalest().filter(|it| self.cx.hints.nodes().contains(*it))) {
                env.output.send(node, PeerMessage::Join);
            }
        }
    }

    /// Runs last in a turn. The record goes early if it can share a write, so that only an idle node syncs for it.
    pub(super) fn log_time(&mut self) {
        let (clock, env) = (&self.cx.clock, &mut self.cx.env);
        let early = if env.wal.has_open_write() { RECORD_INTERVAL * 9 / 10 } else { Duration::ZERO };
        // A node whose disk hangs must not pile up writes. One without replicas may be given some, and its peers ask it the time.
        if env.now + early >= self.next_time_record
            && env.format >= Format::V3
            && !env.disk_stall.is_suspected()
            && let Some(time) = clock.time_to_log(env.now)
        {
            self.next_time_record = env.now + RECORD_INTERVAL;
            env.wal.append(&Record::Time(time));
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{Event, Now, Recovery, testing};

    #[test]
    fn a_node_that_is_sent_its_own_packet_does_not_count_its_clock_twice() {
        let joined = Recovery { cluster_config: Some(testing::CLUSTER), ..Recovery::default() };
        let (mut node, now) = (testing::start(testing::config("n1"), joined).unwrap(), Now::default());
        for (from, has_quorum) in [("n1", false), ("n2", true)] {
            node.handle(now, Event::Packet(from.into(), testing::packet(Vec::new())));
            node.turn(now).for_each(drop);
            assert_eq!(node.cx.clock.latest_time(now.elapsed).is_some(), has_quorum);
        }
    }
}
