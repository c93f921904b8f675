//! How much of this node's lease has passed by other nodes' clocks.
//!
//! A virtual machine may be frozen with all of its clocks. So each peer's wall clock and uptime serve as
//! [stopwatches], and a lease ends before such a node can commit with another, or lend to it.
//!
//! **Invariant:** whatever either clock of a peer gains during a lease counts as time that has passed, and only a later lease excuses it.

use std::{collections::BTreeMap, time::Duration};

use ledger::Timestamp;
use wire::{Addr, Packet};

use super::stopwatches::{self, Stopwatches};
use crate::time::{MAX_SKEW, lead};

/// A machine boots by its hardware clock, which may be a few seconds off.
const MAX_BOOT_ERROR: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct PeerClocks {
    walls: Stopwatches,
    uptimes: Stopwatches,
    /// The last [tag](Packet::origin_tag) of each peer.
    tags: BTreeMap<Addr, Duration>,
    /// By how much a peer's new origins have moved its unstepped clock ahead.
    shifts: BTreeMap<Addr, Duration>,
}

#[derive(Clone, Default)]
pub(super) struct Origins {
    walls: stopwatches::Origins,
    uptimes: stopwatches::Origins,
}

impl PeerClocks {
    pub fn hear(&mut self, from: &Addr, packet: &Packet) {
        self.walls.hear(from, packet.clock, packet.trusted_time);
        let unstepped = packet.unstepped_clock().minus(self.shifts.get(from).copied().unwrap_or_default());
        self.uptimes.hear(from, unstepped, packet.trusted_time.max(Some(packet.clock)));
    }

    /// A reboot sets a peer's unstepped clock to its wall clock, which is no gain of its uptime. But that may be the only sign of
    /// a freeze, so it counts unless the wall clock had agreed with the time that this node has kept, and has run on as expected.
    pub fn hear_origin(&mut self, from: &Addr, packet: &Packet, kept: Option<Timestamp>, uptime: Duration) {
        let distance = |one, other| lead(one, other).max(lead(other, one));
        if let Some(tag) = packet.origin_tag()
            && self.tags.insert(from.clone(), tag).is_some_and(|last| last != tag)
            && let Some((wall, unstepped)) = self.walls.expected(from, uptime).zip(self.uptimes.expected(from, uptime))
            && kept.is_some_and(|kept| distance(wall, kept) <= MAX_SKEW)
            && [packet.clock, packet.unstepped_clock()].into_iter().all(|it| distance(wall, it) <= MAX_BOOT_ERROR)
        {
            self.shifts.insert(from.clone(), lead(wall, unstepped));
        }
    }

    /// Takes an uptime that was read after the packets had come.
    pub fn read(&mut self, heard: Duration) {
        self.walls.read(heard);
        self.uptimes.read(heard);
    }

    /// What this node's uptime would be by the clock that has moved furthest.
    pub fn uptime(&self) -> Duration {
        self.walls.uptime().max(self.uptimes.uptime())
    }

    pub fn origins(&self) -> Origins {
        Origins { walls: self.walls.origins(), uptimes: self.uptimes.origins() }
    }

    pub fn limit_to_lender(&self, lender: &Addr, Origins { walls, uptimes }: Origins) -> Origins {
        Origins {
            walls: self.walls.limit_to_lender(lender, walls),
            uptimes: self.uptimes.limit_to_lender(lender, uptimes),
        }
    }

    pub fn begin_lease(&mut self, own_origin: Timestamp, Origins { walls, uptimes }: Origins) {
        self.walls.begin_lease(own_origin, walls);
        self.uptimes.begin_lease(own_origin, uptimes);
    }
}
