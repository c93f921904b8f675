//! What the nodes that wrote lately said of themselves: their load, and whether they reach the archive.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::time::Duration;

use placement::PeerReport;
use rustc_hash::FxHashMap;
use wire::{Addr, Packet};

use super::timeouts::PEER_TIMEOUT;

#[derive(Default)]
pub(crate) struct Peers {
    nodes: FxHashMap<Addr, Peer>,
}

struct Peer {
    report: PeerReport,
    queueing_ms: u16,
}

impl Peers {
    pub fn hear(&mut self, from: &Addr, packet: &Packet, now: Duration) {
        let &Packet { leader_load, condition, health, queueing_ms, reaches_archive, .. } = packet;
        let report = PeerReport { heard: now, leader_load, condition, unfit: packet.unfit(), health, reaches_archive };
        self.nodes.insert(from.clone(), Peer { report, queueing_ms });
    }

    pub fn review(&mut self, now: Duration) {
        self.nodes.retain(|_, node| now - node.report.heard < PEER_TIMEOUT);
    }

    /// In order, so that a seed replays exactly.
    pub fn addrs(&self) -> Vec<&Addr> {
        let mut addrs = Vec::from_iter(self.nodes.keys());
        addrs.sort();
        addrs
    }

    pub fn last_heard(&self, node: &Addr) -> Option<Duration> {
        self.nodes.get(node).map(|node| node.report.heard)
    }

    pub fn reaches_archive(&self, node: &Addr) -> bool {
        self.nodes.get(node).is_some_and(|node| node.report.reaches_archive)
    }

    pub fn any_reaches_archive(&self) -> bool {
        self.nodes.values().any(|node| node.report.reaches_archive)
    }

    /// The standing queueing delay that a node last reported. Zero if it has not written lately.
    pub fn queueing_delay(&self, node: &Addr) -> Duration {
        Duration::from_millis(self.nodes.get(node).map_or(0, |node| node.queueing_ms.into()))
    }
}

impl placement::Peers for Peers {
    fn report(&self, node: &Addr) -> Option<PeerReport> {
        self.nodes.get(node).map(|node| node.report)
    }

    fn reports(&self) -> Vec<(Addr, PeerReport)> {
        self.nodes.iter().map(|(addr, node)| (addr.clone(), node.report)).collect()
    }
}
