//! Takes orders and changes of tokens to their leaders, and has the node heed what its replicas have logged.

use ledger::{GroupId, Shard};
use wire::{AdminOp, Answer, Op};

use super::requests::dispatch::local_owner;
use crate::{
    Node,
    context::{PendingRequest, network},
    membership::{orders::heed, upgrade::upgrade},
    replica::Replica,
};

impl Node {
    /// Dispatches a request that a shard's clerk must take.
    pub(super) fn dispatch_order(&mut self, request: PendingRequest) {
        match local_owner(&request, Shard::serves, &self.replicas, &self.cx) {
            Ok(group) => self.take_order(group.id, request),
            Err(diversion) => self.divert(request, diversion),
        }
    }

    fn take_order(&mut self, group: GroupId, request: PendingRequest) {
        if let Op::Admin(AdminOp::Upgrade(format)) = request.op
            && let Err(objection) = upgrade(format, &self.cx.hints, &mut self.cx.env)
        {
            return self.cx.env.output.answer(request.caller, Answer::Conflict(objection));
        }
        self.replicas.leading(group).0.clerk.take(request);
        self.cx.env.wake_by(self.cx.env.now);
    }

    /// It must run after the replicas have applied their entries, and before a new leader is given any request.
    pub(super) fn advance_orders(&mut self) {
        let cx = &mut self.cx;
        for Replica { group, heeded_orders, .. } in self.replicas.values_mut().filter(|it| !it.group.shard.is_lent()) {
            heed(group, heeded_orders, &mut self.tokens, &mut cx.hints, &mut cx.env);
        }
        for Replica { leader, group, .. } in self.replicas.values_mut() {
            leader.iter_mut().for_each(|leader| leader.advance_orders(group, &self.tokens, &mut self.drains, cx));
        }
        self.revocations.advance(&mut self.tokens, network!(cx));
        let is_chosen =
            |node: &_| self.replicas.values().flat_map(|it| &it.leader).any(|it| it.is_splitting_onto(node));
        self.drains.confirm(is_chosen, &mut cx.env);
    }
}
