//! Hands each letter to the part of the node that it is for.

use wire::{Addr, DeliveryId, Letter, Op, PeerOp, Request};

use crate::{Node, env::output::Caller, replica::Replica};

impl Node {
    pub(super) fn read_letter(&mut self, from: Addr, letter: Letter) {
        let stream = match letter {
            Letter::Deliver(delivery) => {
                let caller = Caller::Mail(Box::new((from, DeliveryId::of(&delivery))));
                return self.admit(caller, Request::new(0, false, Op::Peer(PeerOp::Deliver(delivery))));
            }
            Letter::WhichPayees(first) => return self.payees.share_cache(&from, first, &mut self.cx.env),
            Letter::Payees { first, next, payees } => {
                return self.payees.hear_cache(&from, (first, next), payees.into(), &mut self.cx.env);
            }
            Letter::Credited(delivery) | Letter::Returned(delivery) => delivery.stream,
            Letter::Awaited(receipt) => receipt.stream,
        };
        let owner = self.cx.hints.owner(stream.0).and_then(|group| self.replicas.leader_mut(group));
        if let Some(Replica { leader: Some(leader), group, .. }) = owner {
            leader.receipts().read_letter(&letter, &group.shard, &self.cx.overlay, &self.cx.env);
        }
    }
}
