//! What the nodes that wrote lately said of themselves: the time, their load, and whether they reach the archive.
//!
//! The ledger refuses ids dated in the future. Were that judged by the leader's own clock, one slow clock would
//! stop a shard, so a node goes by the median of its neighbours' clocks and its own. Most clocks can also be set back
//! at once, by one bad time server, so for that judgement a step back is believed only after a while.

use std::time::Duration;

use ledger::Timestamp;
use rustc_hash::FxHashMap;
use wire::{Addr, Condition, Packet};

use crate::Now;

const FORGET_AFTER: Duration = Duration::from_secs(3);
const DOUBT_STEP_BACK: Duration = Duration::from_secs(600);

pub(crate) struct Peers {
    nodes: FxHashMap<Addr, Peer>,
    /// The agreed time when this run's `elapsed` was zero.
    origin: Timestamp,
    /// The latest that `origin` has lately been, and when.
    latest: (Timestamp, Duration),
}

struct Peer {
    heard: Duration,
    origin: Timestamp,
    led: u32,
    condition: Condition,
    reaches_archive: bool,
}

impl Peers {
    pub fn new(now: Now) -> Peers {
        let origin = now.wall.minus(now.elapsed);
        Peers { nodes: FxHashMap::default(), origin, latest: (origin, now.elapsed) }
    }

    pub fn hear(&mut self, from: &Addr, packet: &Packet, now: Duration) {
        let &Packet { clock, led, condition, reaches_archive, .. } = packet;
        self.nodes.insert(from.clone(), Peer { heard: now, origin: clock.minus(now), led, condition, reaches_archive });
    }

    pub fn review(&mut self, now: Now) {
        self.nodes.retain(|_, node| now.elapsed - node.heard < FORGET_AFTER);
        let mut origins: Vec<_> = self.nodes.values().map(|node| node.origin).collect();
        origins.push(now.wall.minus(now.elapsed));
        origins.sort_unstable();
        self.origin = origins[origins.len() / 2];
        if self.origin >= self.latest.0 || now.elapsed - self.latest.1 > DOUBT_STEP_BACK {
            self.latest = (self.origin, now.elapsed);
        }
    }

    pub fn time(&self, now: Duration) -> Timestamp {
        self.origin.plus(now)
    }

    pub fn reaches_archive(&self, node: &Addr) -> bool {
        self.nodes.get(node).is_some_and(|node| node.reaches_archive)
    }

    /// The latest that it might be.
    pub fn latest_time(&self, now: Duration) -> Timestamp {
        self.latest.0.plus(now)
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
