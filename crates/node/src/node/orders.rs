//! An operator's orders: a change of a node's record, of the scaling policy, or of the cluster's format.
//!
//! **Invariant:** an order is confirmed only once it is on the disks of two nodes, so it outlasts the loss of either.
//! The only exception is a node that knows of no other.
//!
//! The node that takes an order sends it to a few others at once, and answers when the first of them has synced it.
//! Gossip spreads it to the rest, whether or not it is ever confirmed.

use std::collections::BTreeMap;

use routing::{Target, Work};
use wire::{Addr, Answer, Intent, Op, Order, PeerOp, Policy, TokenId};

use crate::{
    Node,
    context::{RPC_TIMEOUT, RpcTag},
    env::output::Caller,
};

#[derive(Default)]
pub(crate) struct Orders {
    next_id: u64,
    /// Orders that no other node has synced yet. Each has its caller, and the number of nodes that may still answer.
    copying: BTreeMap<u64, (Caller, usize)>,
    /// Callers who are told "done" once the log write with that number is synced here.
    syncing: Vec<(u64, Caller)>,
}

impl Node {
    pub(crate) fn set_policy(&mut self, caller: Caller, policy: Policy) {
        let version = self.cx.hints.set_policy(policy, &mut self.cx.env);
        self.copy_order(caller, Order::Policy(version, policy));
    }

    pub(crate) fn assign(&mut self, caller: Caller, node: &Addr, intent: Intent) {
        let (hints, env) = (&mut self.cx.hints, &mut self.cx.env);
        let answer = match intent {
            Intent::Released if *node == env.config.addr => hints.release(self.replicas.len(), env),
            _ => hints.assign(node, intent, env),
        };
        if answer != Answer::Done {
            return env.output.answer(caller, answer);
        }
        let node_record = hints.node_records()[node].clone();
        self.copy_order(caller, Order::Node(node_record));
    }

    /// An order that changed nothing is copied too: it may be the retry of one that is on this disk alone.
    pub(super) fn copy_order(&mut self, caller: Caller, order: Order) {
        let cx = &mut self.cx;
        let keepers = cx.hints.keepers(&mut cx.env);
        if keepers.is_empty() {
            return self.confirm_once_synced(caller);
        }
        let id = self.orders.next_id;
        self.orders.next_id += 1;
        self.orders.copying.insert(id, (caller, keepers.len()));
        for keeper in keepers {
            let work = Work { op: Op::Peer(PeerOp::Keep(Box::new(order.clone()))), token: TokenId::NONE };
            let (target, deadline) = (Target::Node(keeper), cx.env.now + RPC_TIMEOUT);
            cx.calls.start_direct(cx.env.now, cx.hints.routes(), work, target, deadline, RpcTag::Order(id));
        }
    }

    /// Logs an order that another node took.
    pub(crate) fn keep_order(&mut self, caller: Caller, order: Order) {
        match order {
            Order::Node(node_record) => self.cx.hints.adopt_node_record(node_record, &mut self.cx.env),
            Order::Policy(version, policy) => self.cx.hints.adopt_policy((version, policy), &mut self.cx.env),
            // It was logged when the packet arrived.
            Order::Format => {}
        }
        self.confirm_once_synced(caller);
    }

    pub(crate) fn heard_from_keeper(&mut self, id: u64, answer: Answer) {
        let Some((caller, unanswered)) = self.orders.copying.remove(&id) else { return };
        match answer {
            Answer::Done => self.confirm_once_synced(caller),
            _ if unanswered > 1 => _ = self.orders.copying.insert(id, (caller, unanswered - 1)),
            _ => self.cx.env.output.answer(caller, answer),
        }
    }

    fn confirm_once_synced(&mut self, caller: Caller) {
        self.orders.syncing.push((self.cx.env.wal.latest(), caller));
    }

    pub(crate) fn confirm_synced_orders(&mut self) {
        let env = &mut self.cx.env;
        for (_, caller) in self.orders.syncing.extract_if(.., |(write, _)| env.wal.is_synced(*write)) {
            env.output.answer(caller, Answer::Done);
        }
    }
}
