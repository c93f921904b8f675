//! What the nodes that wrote lately said of themselves: the time, their load, and whether they reach the archive.

use std::time::Duration;

use ledger::Timestamp;
use rustc_hash::FxHashMap;
use wire::{Addr, Condition, Packet};

use super::clock::ClusterClock;
use crate::Now;

const FORGET_AFTER: Duration = Duration::from_secs(3);

pub(crate) struct Peers {
    nodes: FxHashMap<Addr, Peer>,
    clock: ClusterClock,
}

struct Peer {
    heard: Duration,
    /// What its clock said when this run's `elapsed` was zero.
    origin: Timestamp,
    led: u32,
    condition: Condition,
    reaches_archive: bool,
}

impl Peers {
    pub fn new(now: Now) -> Peers {
        Peers { nodes: FxHashMap::default(), clock: ClusterClock::new(now) }
    }

    pub fn hear(&mut self, from: &Addr, packet: &Packet, now: Duration) {
        let &Packet { clock, led, condition, reaches_archive, .. } = packet;
        self.nodes.insert(from.clone(), Peer { heard: now, origin: clock.minus(now), led, condition, reaches_archive });
    }

    /// `quorum` is the size of a shard's majority.
    pub fn review(&mut self, now: Now, quorum: usize) {
        self.nodes.retain(|_, node| now.elapsed - node.heard < FORGET_AFTER);
        self.clock.review(now, self.nodes.values().map(|node| node.origin), quorum);
    }

    pub fn time(&self, now: Duration) -> Timestamp {
        self.clock.time(now)
    }

    pub fn reaches_archive(&self, node: &Addr) -> bool {
        self.nodes.get(node).is_some_and(|node| node.reaches_archive)
    }

    /// The latest that it might be.
    pub fn latest_time(&self, now: Duration) -> Timestamp {
        self.clock.latest_time(now)
    }

    /// How far this node's wall clock is ahead of the time that the cluster has been keeping.
    pub fn clock_error_ms(&self) -> i64 {
        self.clock.error_ms()
    }

    /// None if it has not been heard lately.
    pub fn condition(&self, node: &Addr) -> Option<Condition> {
        self.nodes.get(node).map(|node| node.condition)
    }

    /// Among those that lead anything.
    pub fn median_led(&self) -> Option<u32> {
        let mut led = Vec::from_iter(self.nodes.values().map(|node| node.led).filter(|&led| led > 0));
        led.sort_unstable();
        led.get(led.len() / 2).copied()
    }

    pub fn led(&self, node: &Addr) -> Option<u32> {
        self.nodes.get(node).map(|node| node.led)
    }
}
