//! Limits the nodes to which this one goes direct because the overlay seems to have failed.
//!
//! When every node is slow, every neighbour and every path seems to have failed. Each node would then connect to each other,
//! and the handshakes would keep them all slow.

use std::{collections::BTreeMap, time::Duration};

use wire::Addr;

use crate::cluster::timeouts::{BYPASS_INTERVAL, BYPASS_TIMEOUT};

/// So many bypasses may begin at once, which is all that a cluster of up to this size can need.
const BURST: u32 = 32;

#[derive(Default)]
pub(super) struct Bypasses {
    last_used: BTreeMap<Addr, Duration>,
    /// When the rate of new ones will have been kept to, as in the generic cell rate algorithm.
    paid_until: Duration,
}

impl Bypasses {
    pub fn admit(&mut self, node: &Addr, now: Duration) -> bool {
        if !self.last_used.contains_key(node) {
            if self.paid_until >= now + BYPASS_INTERVAL * BURST {
                return false;
            }
            self.paid_until = self.paid_until.max(now) + BYPASS_INTERVAL;
        }
        self.last_used.insert(node.clone(), now);
        true
    }

    pub fn review(&mut self, now: Duration) {
        self.last_used.retain(|_, used| now < *used + BYPASS_TIMEOUT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_bypasses_come_slowly_after_a_burst_and_old_ones_go_on() {
        let (mut bypasses, nodes) =
            (Bypasses::default(), Vec::from_iter((0..1_000).map(|it| Addr::from(&*format!("n{it}")))));
        let mut admitted = |now| nodes.iter().filter(|node| bypasses.admit(node, now)).count();
        assert_eq!([Duration::ZERO, Duration::ZERO, 4 * BYPASS_INTERVAL].map(&mut admitted), [32, 32, 36]);
    }
}
