//! Asks about payees at a replica in this node's own zone. Only speed depends on this.
//!
//! Any replica can say that an account exists, and a shard has one in each zone. Asking that one spares the payment a round trip
//! between zones, so its check mostly ends while it would wait for a beat anyway. In a rush, a tenth of all payments need one.

use std::{collections::BTreeMap, time::Duration};

use ledger::AccountId;
use routing::Target;
use wire::{Addr, Op, PeerOp};

use crate::{
    cluster::peers::Peers,
    context::{Network, RpcTag},
    payments::timeouts::{NEARBY_PAUSE, NEARBY_TIMEOUT},
};

#[derive(Default)]
pub(crate) struct Nearby {
    /// The nodes that have not answered in time, and when.
    failed: BTreeMap<Addr, Duration>,
    /// Whether a look at this node's own replicas has passed over one, since the last questions were asked.
    pub has_passed_over: bool,
}

impl Nearby {
    /// Asks about accounts of one shard. The answer goes to `tag`, whoever gives it.
    pub fn ask(&self, accounts: Vec<AccountId>, tag: RpcTag, net: &mut Network) {
        let Some(node) = self.replica_of(accounts[0], net) else {
            return net.call(PeerOp::CurrenciesOf(accounts), Target::Owner, tag);
        };
        let (question, target) = (Op::Peer(PeerOp::CurrenciesOf(accounts.clone())), Target::Node(node.clone()));
        let (now, tag) = (net.env.now, RpcTag::Nearby(Box::new((node, accounts, tag))));
        let call = net.calls.start(now, net.hints.routes(), question, target, now + NEARBY_TIMEOUT, tag);
        net.overlay.pass_by(call);
    }

    /// None in a large cluster, whose nodes have links only to their neighbours in the overlay.
    fn replica_of(&self, account: AccountId, net: &Network) -> Option<Addr> {
        let (route, own) = (net.hints.routes().get(account.key())?, &net.env.config);
        if self.has_passed_over && route.roster.voters.iter().any(|it| it.addr == own.addr) {
            return Some(own.addr.clone());
        }
        let mut replicas = route.leader().into_iter().chain(&route.roster.voters).filter(|it| it.addr != own.addr);
        let near = replicas.find(|it| it.domain.shares_zone(&own.domain) && !self.failed.contains_key(&it.addr))?;
        (!net.overlay.is_large()).then(|| near.addr.clone())
    }

    /// Follows a question that the nearby replica has not answered.
    pub fn ask_leader_instead(&mut self, (node, accounts, tag): (Addr, Vec<AccountId>, RpcTag), net: &mut Network) {
        self.failed.insert(node, net.env.now);
        net.call(PeerOp::CurrenciesOf(accounts), Target::Owner, tag);
    }

    /// A node is asked again once it has spoken well after its failure, so no payment waits twice for one that is down.
    pub fn review(&mut self, peers: &Peers) {
        self.failed.retain(|node, &mut at| peers.last_heard(node).is_none_or(|heard| heard < at + NEARBY_PAUSE));
    }
}
