//! One clock of each peer, read against this node's uptime. What date it shows does not matter, only how far it has moved.

use std::{collections::BTreeMap, time::Duration};

use ledger::Timestamp;
use wire::Addr;

use crate::time::{MAX_SKEW, lead};

#[derive(Default)]
pub(super) struct Stopwatches {
    /// The clocks and kept times in the packets since the last turn.
    arrived: Vec<(Addr, Timestamp, Option<Timestamp>)>,
    last: BTreeMap<Addr, Reading>,
    /// As of the beginning of the lease.
    origins: Origins,
    /// It stands in for the origin of a peer that had not been heard by then.
    own_origin: Timestamp,
    uptime: Duration,
}

struct Reading {
    clock: Timestamp,
    /// This node's uptime when it was heard.
    heard: Duration,
}

/// What each peer's clock showed when this node's uptime was zero. A packet's delay makes it earlier, and a lease shorter.
#[derive(Clone, Default)]
pub(super) struct Origins(BTreeMap<Addr, Timestamp>);

impl Stopwatches {
    pub fn hear(&mut self, from: &Addr, clock: Timestamp, kept: Option<Timestamp>) {
        self.arrived.push((from.clone(), clock, kept));
    }

    /// Takes an uptime that was read after the packets had come.
    pub fn read(&mut self, heard: Duration) {
        for (from, clock, kept) in self.arrived.drain(..) {
            let first = self.own_origin.minus(lead(kept.unwrap_or_default(), clock)).min(clock.minus(heard));
            let origin = self.origins.0.entry(from.clone()).or_insert(first);
            // A clock that has gone back counts on from where it was.
            let last = self.last.insert(from, Reading { clock, heard });
            if let Some(step) = last.map(|last| lead(last.clock, clock)).filter(|&step| step > MAX_SKEW) {
                *origin = origin.minus(step);
            }
            self.uptime = self.uptime.max(lead(clock, *origin));
        }
    }

    /// What this node's uptime would be by the clock that has moved furthest.
    pub fn uptime(&self) -> Duration {
        self.uptime
    }

    /// What a peer's clock shows at this uptime, if it has run on with it since it was last heard.
    pub fn expected(&self, node: &Addr, uptime: Duration) -> Option<Timestamp> {
        self.last.get(node).map(|last| last.clock.plus(uptime.saturating_sub(last.heard)))
    }

    pub fn origins(&self) -> Origins {
        Origins(self.last.iter().map(|(node, last)| (node.clone(), last.clock.minus(last.heard))).collect())
    }

    fn origin_of(&self, node: &Addr) -> Timestamp {
        self.origins.0.get(node).copied().unwrap_or(self.own_origin)
    }

    /// A lender may have been frozen too, so its lease excuses no more than its own clock has gained.
    pub fn limit_to_lender(&self, lender: &Addr, mut origins: Origins) -> Origins {
        let gain = origins.0.get(lender).map_or(Duration::ZERO, |&origin| lead(origin, self.origin_of(lender)));
        for (node, origin) in &mut origins.0 {
            *origin = self.origin_of(node).plus(gain).min(*origin);
        }
        origins
    }

    /// Goes by a new lease, which is counted from the moment of these origins.
    pub fn begin_lease(&mut self, own_origin: Timestamp, origins: Origins) {
        (self.own_origin, self.origins) = (own_origin, origins);
        let uptimes = self.last.iter().map(|(node, last)| lead(last.clock, self.origin_of(node)));
        self.uptime = uptimes.max().unwrap_or_default();
    }
}
