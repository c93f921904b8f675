//! What the nodes that wrote lately said of themselves: the time, their load, and whether they reach the archive.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::time::Duration;

use ledger::Timestamp;
use placement::PeerReport;
use rustc_hash::FxHashMap;
use wire::{Addr, Packet};

use super::clock::{ClusterClock, PeerClock};
use crate::Now;

const FORGET_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Peers {
    nodes: FxHashMap<Addr, Peer>,
    clock: ClusterClock,
}

struct Peer {
    clock: PeerClock,
    report: PeerReport,
    queueing_ms: u16,
}

impl Peers {
    pub fn new(now: Now) -> Peers {
        Peers { nodes: FxHashMap::default(), clock: ClusterClock::new(now) }
    }

    pub fn hear(&mut self, from: &Addr, packet: &Packet, now: Duration) {
        let &Packet { clock, leader_load, condition, health, queueing_ms, reaches_archive, .. } = packet;
        let report = PeerReport { heard: now, leader_load, condition, health, reaches_archive };
        let clock = PeerClock { wall: clock.minus(now), trusted: packet.trusted_time.map(|time| time.minus(now)) };
        self.nodes.insert(from.clone(), Peer { clock, report, queueing_ms });
    }

    /// `quorum` is the size of a shard's majority.
    pub fn review(&mut self, now: Now, quorum: usize) {
        self.nodes.retain(|_, node| now.elapsed - node.report.heard < FORGET_AFTER);
        self.clock.review(now, self.nodes.values().map(|node| node.clock), quorum);
    }

    pub fn time(&self, now: Duration) -> Timestamp {
        self.clock.time(now)
    }

    pub fn trusted_time(&self, now: Duration) -> Option<Timestamp> {
        self.clock.trusted_time(now)
    }

    pub fn last_heard(&self, node: &Addr) -> Option<Duration> {
        self.nodes.get(node).map(|node| node.report.heard)
    }

    pub fn reaches_archive(&self, node: &Addr) -> bool {
        self.nodes.get(node).is_some_and(|node| node.report.reaches_archive)
    }

    /// The standing queueing delay that a node last reported. Zero if it has not written lately.
    pub fn queueing_delay(&self, node: &Addr) -> Duration {
        Duration::from_millis(self.nodes.get(node).map_or(0, |node| node.queueing_ms.into()))
    }

    /// The latest that it might be.
    pub fn latest_time(&self, now: Duration) -> Timestamp {
        self.clock.latest_time(now)
    }

    /// How far this node's wall clock is ahead of the time that the cluster has been keeping.
    pub fn clock_error_ms(&self) -> i64 {
        self.clock.error_ms()
    }
}

impl placement::Peers for Peers {
    fn report(&self, node: &Addr) -> Option<PeerReport> {
        self.nodes.get(node).map(|node| node.report)
    }

    fn reports(&self) -> Vec<PeerReport> {
        self.nodes.values().map(|node| node.report).collect()
    }
}
