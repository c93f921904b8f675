//! Removes the nodes that have left on a notice and gone. Where machines come and go by themselves nobody else would, and each
//! record would hold up upgrades and revocations.
//!
//! The first shard's leader does it with the same [order](super::orders) that an operator would give. A node that was only cut off
//! publishes its record again.

use std::{collections::BTreeMap, time::Duration};

use routing::Target;
use wire::{Addr, AdminOp, Intent, Op, PeerOp};

use super::timeouts::{LEAVER_PROBE_INTERVAL, LEAVER_TIMEOUT};
use crate::{
    cluster::peers::Peers,
    context::{Network, RPC_TIMEOUT, RpcTag},
};

#[derive(Default)]
pub(crate) struct Leavers {
    /// When each was last heard, or first found to be in no roster.
    heard: BTreeMap<Addr, Duration>,
    next_probe: Duration,
}

impl Leavers {
    pub fn tick(&mut self, leads_first_key: bool, peers: &Peers, net: &mut Network) {
        let (hints, now) = (net.hints, net.env.now);
        if now < self.next_probe {
            return;
        }
        self.next_probe = now + LEAVER_PROBE_INTERVAL;
        let earlier = std::mem::take(&mut self.heard);
        if !leads_first_key {
            return;
        }
        for record in hints.node_records().values().filter(|it| it.has_notice() && !hints.is_member(&it.addr)) {
            let node = &record.addr;
            let heard = peers.last_heard(node).max(earlier.get(node).copied()).unwrap_or(now);
            self.heard.insert(node.clone(), heard);
            if now < heard + LEAVER_TIMEOUT || !hints.routes().names_every_member() {
                net.call(PeerOp::Capacity, Target::Node(node.clone()), RpcTag::Nobody);
            } else {
                let order = Op::Admin(AdminOp::AssignIf(node.clone(), Intent::Removed, record.version));
                let itself = Target::Node(net.env.config.addr.clone());
                net.calls.start(now, hints.routes(), order, itself, now + RPC_TIMEOUT, RpcTag::Nobody);
            }
        }
    }
}
