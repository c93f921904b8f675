//! Chooses a replica in this node's own zone to ask about a payee. Only speed depends on this.
//!
//! Any replica can say that an account exists, and a shard has one in each zone. Asking that one spares the payment a round trip
//! between zones, so its check mostly ends while it would wait for a beat anyway. In a rush, a tenth of all payments need one.

use std::{collections::BTreeMap, time::Duration};

use ledger::AccountId;
use wire::Addr;

use crate::{cluster::peers::Peers, context::Network, payments::timeouts::NEARBY_PAUSE};

#[derive(Default)]
pub(super) struct Nearby {
    /// The nodes that have not answered in time, and when.
    failed: BTreeMap<Addr, Duration>,
}

impl Nearby {
    /// None in a large cluster, whose nodes have links only to their neighbours in the overlay.
    pub fn replica_of(&self, account: AccountId, net: &Network) -> Option<Addr> {
        let (route, own) = (net.hints.routes().get(account.key())?, &net.env.config);
        let mut replicas = route.leader().into_iter().chain(&route.roster.voters).filter(|it| it.addr != own.addr);
        let near = replicas.find(|it| it.domain.shares_zone(&own.domain) && !self.failed.contains_key(&it.addr))?;
        (!net.overlay.is_large()).then(|| near.addr.clone())
    }

    pub fn note_failure(&mut self, node: Addr, now: Duration) {
        self.failed.insert(node, now);
    }

    /// A node is asked again once it has spoken well after its failure, so no payment waits twice for one that is down.
    pub fn review(&mut self, peers: &Peers) {
        self.failed.retain(|node, &mut at| peers.last_heard(node).is_none_or(|heard| heard < at + NEARBY_PAUSE));
    }
}
