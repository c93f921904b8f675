//! How much of this node's lease has passed by other nodes' clocks.
//!
//! A virtual machine may be frozen with all of its clocks. So each peer's wall clock and uptime serve as
//! [stopwatches], and a lease ends before such a node can commit with another, or lend to it.
//!
//! **Invariant:** whatever either clock of a peer gains during a lease counts as time that has passed, and only a later lease excuses it.

use std::time::Duration;

use ledger::Timestamp;
use wire::{Addr, Packet};

use super::stopwatches::{self, Stopwatches};

#[derive(Default)]
pub(super) struct PeerClocks {
    walls: Stopwatches,
    uptimes: Stopwatches,
}

#[derive(Clone, Default)]
pub(super) struct Origins {
    walls: stopwatches::Origins,
    uptimes: stopwatches::Origins,
}

impl PeerClocks {
    pub fn hear(&mut self, from: &Addr, packet: &Packet) {
        self.walls.hear(from, packet.clock, packet.trusted_time);
        self.uptimes.hear(from, packet.unstepped_clock(), packet.trusted_time.max(Some(packet.clock)));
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
