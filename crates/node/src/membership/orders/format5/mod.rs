//! Orders in format 5, whose log cannot hold them. Nothing here is used once the cluster has been upgraded.
//!
//! **Invariant:** an order is confirmed only once a majority of the first shard's voters have synced it, so any two orders meet at one.
//! That is less than a payment rests on: it does not outlast a machine that is reverted.
//!
//! Only that shard's leader makes one, in two rounds. It first has the present record or policy kept, which brings any later one to
//! light, and then the changed one. Voters take an order only from their leader, and its version begins with the leader's term, so a
//! deposed leader's order can undo nothing. Gossip spreads an order whether or not it is ever confirmed. Later voters
//! [inherit](succession) every order.

mod keepers;
mod records;
pub(crate) mod succession;

use std::collections::BTreeMap;

use ledger::Key;
use routing::{Target, Work};
use wire::{Addr, AdminOp, Answer, Format, Gossip, Op, Order, PeerMessage, PeerOp, TokenId, Unavailable};

use self::keepers::Keepers;
use super::{
    Drains,
    judging::{Verdict, judge, wanted_by_offer},
    least_version,
};
use crate::{
    cluster::gossip::Hints,
    context::{NetworkMut, PendingRequest, RPC_TIMEOUT, RpcTag},
    env::{Env, output::Caller},
    group::Groups,
};

const AGAIN: Answer = Answer::Retry(Unavailable::NoOwner);

#[derive(Default)]
pub(crate) struct Orders {
    next_id: u64,
    /// Orders that too few voters have synced yet.
    copying: BTreeMap<u64, Copying>,
    /// Callers who are answered once the log write with that number is synced here, each with its order and its answer.
    syncing: Vec<(u64, Caller, Order, Role, Answer)>,
}

/// This node's part in an order that it syncs.
#[derive(PartialEq)]
enum Role {
    Leader,
    /// It tells its leader of every node's record, or else of a later policy.
    Voter,
}

struct Copying {
    request: PendingRequest,
    order: Order,
    /// Whether the order is what the request has changed, and not what it found.
    is_made: bool,
    keepers: Keepers,
}

impl Orders {
    /// Takes a request at the leader of the first key.
    pub fn take(&mut self, request: PendingRequest, groups: &impl Groups, net: &mut NetworkMut) {
        if let Op::Peer(PeerOp::Release { record, .. }) = &request.op {
            net.hints.adopt_node_record((**record).clone(), net.env);
        }
        let present = |node: &Addr| Order::Node(net.hints.node_records()[node].clone());
        let (order, is_made) = match (&request.op, judge(&request, 0, net.hints, net.env)) {
            // It may be the retry of one that is on this disk alone.
            (Op::Admin(AdminOp::Upgrade(_)), _) => (Order::Format, true),
            (_, Verdict::Unchanged(answer)) if !matches!(answer, Answer::Conflict(_)) => {
                return net.env.output.answer(request.caller, answer);
            }
            (Op::Admin(AdminOp::AssignIf(node, ..)), _) => (present(node), false),
            (Op::Peer(PeerOp::Release { record, .. }), _) => (present(&record.addr), false),
            _ => (present_policy(net.hints), false),
        };
        self.ask_voters(request, order, is_made, groups, net);
    }

    /// Makes the order, now that the voters have shown what it is about to be the latest.
    fn make(&mut self, request: PendingRequest, groups: &impl Groups, net: &mut NetworkMut) {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let Some(least) = groups.first_led().map(least_version) else {
            return env.output.answer(request.caller, AGAIN);
        };
        let node = match (&request.op, judge(&request, least, hints, env)) {
            (Op::Peer(PeerOp::Release { record, is_withdrawn }), _) => {
                let wanted = wanted_by_offer(record, *is_withdrawn, &hints.node_records()[&record.addr]);
                records::settle(&record.addr, wanted, least, hints, env);
                Some(record.addr.clone())
            }
            (_, Verdict::Unchanged(answer)) => return env.output.answer(request.caller, answer),
            (_, Verdict::Assigned(record) | Verdict::Settled(record)) => {
                records::assign(record.clone(), least, hints, env);
                Some(record.addr)
            }
            (_, Verdict::Settings(settings)) => {
                hints.adopt_settings(settings, env);
                None
            }
        };
        let order = node.map_or_else(|| present_policy(hints), |node| Order::Node(hints.node_records()[&node].clone()));
        self.ask_voters(request, order, true, groups, net);
    }

    fn ask_voters(
        &mut self,
        request: PendingRequest,
        order: Order,
        is_made: bool,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let Some(roster) = groups.first_led().map(|group| group.consensus.roster().clone()) else {
            return net.env.output.answer(request.caller, AGAIN);
        };
        let own = &net.env.config.addr;
        let (id, keepers) = (self.next_id, Keepers::new(own, roster, net.hints.fingers(own)));
        self.next_id += 1;
        for voter in &keepers.unanswered {
            let work = Work { op: Op::Peer(PeerOp::KeepForLeader(Box::new(order.clone()))), token: TokenId::NONE };
            let (target, deadline) = (Target::Node(voter.clone()), net.env.now + RPC_TIMEOUT);
            let (now, routes, tag) = (net.env.now, net.hints.routes(), RpcTag::Order(id, Box::new(voter.clone())));
            net.calls.start_direct(now, routes, work, target, deadline, tag);
        }
        self.advance_order(id, Copying { request, order, is_made, keepers }, groups, net);
    }

    /// Logs an order of the first shard's leader.
    pub fn keep_for_leader(&mut self, caller: Caller, order: Order, groups: &impl Groups, net: &mut NetworkMut) {
        if !keeps_for(&caller, groups, net.hints) {
            return net.env.output.answer(caller, AGAIN);
        }
        match order.clone() {
            Order::Node(node_record) => net.hints.adopt_node_record(node_record, net.env),
            Order::Policy(version, policy) => net.hints.adopt_settings((version, policy).into(), net.env),
            // It was logged when the packet arrived.
            Order::Format => {}
        }
        self.syncing.push((net.env.wal.latest(), caller, order, Role::Voter, Answer::Done));
    }

    pub fn heard_from_voter(
        &mut self,
        id: u64,
        voter: &Addr,
        answer: Answer,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let Some(mut copying) = self.copying.remove(&id) else { return };
        copying.keepers.hear(voter, answer == Answer::Done);
        if !copying.keepers.may_be_enough() {
            let answer = if let Answer::Conflict(_) = answer { AGAIN } else { answer };
            return net.env.output.answer(copying.request.caller, answer);
        }
        self.advance_order(id, copying, groups, net);
    }

    fn advance_order(&mut self, id: u64, copying: Copying, groups: &impl Groups, net: &mut NetworkMut) {
        if !copying.keepers.are_enough() {
            self.copying.insert(id, copying);
            return;
        }
        let Copying { request, order, is_made, .. } = copying;
        let is_changed = |known| net.hints.policy().is_other_than(known);
        let answer = match (&request.op, &order) {
            // If it were told to try again, it would do so at another node, which does not know what it has read.
            (Op::Admin(AdminOp::EditPolicyIf(_, known, _)), _) if is_changed(known) => {
                Answer::Conflict(wire::Policy::HAS_CHANGED.into())
            }
            _ if successor(&order, net.hints).is_some() => AGAIN,
            _ if !is_made && net.env.format < Format::V6 => return self.make(request, groups, net),
            _ if !is_made => AGAIN,
            (Op::Peer(_), _) => Answer::NodeRecords(net.hints.node_records().values().cloned().collect()),
            (_, Order::Node(record)) if let Some(why) = records::why_unconfirmed(record, net.hints, net.env) => {
                Answer::Conflict(why)
            }
            _ => Answer::Done,
        };
        self.syncing.push((net.env.wal.latest(), request.caller, order, Role::Leader, answer));
    }

    /// An order that the upgrade has overtaken is made again, in the log.
    pub fn confirm_synced(&mut self, drains: &mut Drains, hints: &Hints, env: &mut Env) {
        for (_, caller, order, role, answer) in self.syncing.extract_if(.., |(write, ..)| env.wal.is_synced(*write)) {
            let news = match &order {
                _ if env.format >= Format::V6 => {
                    env.output.answer(caller, AGAIN);
                    continue;
                }
                Order::Node(_) if role == Role::Voter => {
                    Some(Gossip { node_records: hints.node_records().values().cloned().collect(), ..Gossip::default() })
                }
                Order::Node(record) if record.intent == wire::Intent::Drain && answer == Answer::Done => {
                    drains.0.push((record.addr.clone(), caller));
                    continue;
                }
                _ => successor(&order, hints),
            };
            // It goes in the same packet as the answer, so it cannot be lost alone.
            if let (Caller::Node(node, _), Some(news)) = (&caller, news) {
                env.output.send(node, PeerMessage::Gossip(Box::new(news)));
            }
            env.output.answer(caller, answer);
        }
    }
}

fn present_policy(hints: &Hints) -> Order {
    Order::Policy(hints.settings().version, hints.policy())
}

/// What this node has in place of an order that it has adopted, if it has a later one.
fn successor(order: &Order, hints: &Hints) -> Option<Gossip> {
    match order {
        Order::Node(record) => {
            let later = hints.node_records().get(&record.addr).filter(|&known| known != record)?;
            Some(Gossip { node_records: vec![later.clone()], ..Gossip::default() })
        }
        &Order::Policy(version, policy) => {
            let known = (hints.settings().version, hints.policy());
            (known != (version, policy)).then(|| Gossip { policy: Some(known), ..Gossip::default() })
        }
        Order::Format => None,
    }
}

/// Whether a vouched replica here follows the caller in the first key's shard, or the caller is that shard's only voter.
/// A node whose replica has been moved or lost must not count, since it cannot tell that the caller has been deposed.
fn keeps_for(caller: &Caller, groups: &impl Groups, hints: &Hints) -> bool {
    let (Caller::Node(from, _), Some(route)) = (caller, hints.routes().get(Key(0))) else { return false };
    let mut own = groups.all().filter(|group| group.id == route.marker.group).map(|group| &group.consensus);
    own.any(|it| it.is_vouched() && it.leader().and_then(|leader| it.addr_of(leader)) == Some(from))
        || route.roster.voters.iter().all(|voter| voter.addr == *from)
}
