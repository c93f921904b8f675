//! An operator's orders: a change of a node's record, of the scaling policy, or of the cluster's format.
//!
//! **Invariant:** an order is confirmed only once it is on the disks of two nodes, so it outlasts the loss of either, and
//! only if it is later than every order about the same thing that was confirmed before. The only exception is a node that
//! knows of no other.
//!
//! A majority of the voters of the first key's shard must sync each order, so any two orders meet
//! at one. A voter that has a later order says so, and the caller then tries again, with a higher version. Gossip spreads
//! an order to the other nodes, whether or not it is ever confirmed. A voter whose folder may be empty or old does not count.
//! Later voters [inherit](super::succession) every order.
//!
//! An edit of the policy must also keep the fields that it does not name. So only that shard's leader makes one: it first
//! has the present policy kept, which brings any later one to light, and then the edited one. Voters take a policy only
//! from their leader, and its version begins with the leader's term, so a deposed leader's edit can undo nothing.
//!
//! A drain, its undoing and a removal take two rounds too, and are made by that leader in the same
//! way. So one that was never confirmed is outbid by any that follows it. The voters tell of every node's record, and the
//! machines that a drain leaves are counted after each round. Of two drains, one at least then sees the other.
//! The same leader also makes a [release](super::release), once the node has offered it.
//!
//! A request may itself arrive late. So it names the version that its caller last heard of, and is refused for any other.
//!
//! A write of the whole policy is an edit that names the policy it was based on, and is refused if that has become anything
//! else.

use std::collections::BTreeMap;

use ledger::Key;
use routing::{Target, Work};
use wire::{
    Addr, Answer, Gossip, Intent, NodeRecord, Op, Order, PeerMessage, PeerOp, Policy, PolicyDigest, PolicyEdit,
    TokenId, Unavailable,
};

use super::keepers::Keepers;
use crate::{
    cluster::gossip::Hints,
    context::{NetworkMut, RPC_TIMEOUT, RpcTag},
    env::{Env, output::Caller},
    group::Groups,
};

/// The version of a leader's order has its leader's term above this many bits.
const TERM_SHIFT: u32 = 32;

/// An edit of the policy, and the number of replicas if it sets that too.
type Edit = (PolicyEdit, Option<u8>);

#[derive(Default)]
pub(crate) struct Orders {
    next_id: u64,
    /// Orders that too few voters have synced yet.
    copying: BTreeMap<u64, Copying>,
    /// Callers who are answered once the log write with that number is synced here, each with its order and its answer.
    syncing: Vec<(u64, Caller, Order, News, Answer)>,
}

/// What a node is told along with the answer to its order.
enum News {
    /// The later order about the same thing, if there is one.
    Successor,
    /// Every node's record, if the order is about a node. Otherwise it is like `Successor`.
    AllRecords,
}

/// Why the voters are asked to sync an order.
#[derive(Clone, Copy)]
enum Round {
    Upgraded,
    /// This edit is made once the present policy is known to be the latest.
    BeforeEdit(Edit),
    Edited,
    /// The node gets this intent once its present record is known to be the latest.
    BeforeAssigning(Intent),
    Assigned,
    /// A node's offer to be released is settled once its present record is known to be the latest. This intent is wanted
    /// for it, unless the offer is void already.
    BeforeSettling(Option<Intent>),
    Settled,
}

struct Copying {
    caller: Caller,
    order: Order,
    round: Round,
    /// For a write of the whole policy, those that its caller knows.
    known: Vec<PolicyDigest>,
    keepers: Keepers,
}

impl Orders {
    pub fn edit_policy(
        &mut self,
        caller: Caller,
        edit: Edit,
        known: Vec<PolicyDigest>,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let hints = &*net.hints;
        self.ask_voters(
            caller,
            Order::Policy(hints.policy_version(), hints.policy()),
            Round::BeforeEdit(edit),
            known,
            groups,
            net,
        );
    }

    fn make_edit(
        &mut self,
        caller: Caller,
        (edit, replicas): Edit,
        known: Vec<PolicyDigest>,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let Some(least) = least_version(groups) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        };
        let replicas = replicas.filter(|&count| count != env.replicas());
        if let Some(why) = replicas.and_then(|count| hints.why_not_replicas(count, env)) {
            return env.output.answer(caller, Answer::Conflict(why));
        }
        let version = wire::PolicyVersion(hints.policy_version()).next(least, replicas).0;
        let policy = edit.applied_to(hints.policy());
        hints.adopt_policy((version, policy), env);
        self.ask_voters(caller, Order::Policy(version, policy), Round::Edited, known, groups, net);
    }

    pub fn assign(&mut self, caller: Caller, node: &Addr, intent: Intent, groups: &impl Groups, net: &mut NetworkMut) {
        // The caller saw the record on some node, so gossip will soon bring it here.
        let Some(record) = net.hints.node_records().get(node) else {
            return net.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        };
        self.ask_voters(caller, Order::Node(record.clone()), Round::BeforeAssigning(intent), Vec::new(), groups, net);
    }

    /// Takes a node's offer to be released, or its withdrawal. An offer stands only while the record that it names is the latest.
    pub fn judge_offer(
        &mut self,
        caller: Caller,
        named: NodeRecord,
        is_withdrawn: bool,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        net.hints.adopt_node_record(named.clone(), net.env);
        let present = net.hints.node_records()[&named.addr].clone();
        let wanted = if is_withdrawn { Intent::Serve } else { Intent::Released };
        let wanted = (present == named && named.intent == Intent::Serve).then_some(wanted);
        self.ask_voters(caller, Order::Node(present), Round::BeforeSettling(wanted), Vec::new(), groups, net);
    }

    fn settle_offer(
        &mut self,
        caller: Caller,
        node: &Addr,
        wanted: Option<Intent>,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let Some(least) = least_version(groups) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        };
        hints.settle(node, wanted, least, env);
        let node_record = hints.node_records()[node].clone();
        self.ask_voters(caller, Order::Node(node_record), Round::Settled, Vec::new(), groups, net);
    }

    fn change_intent(
        &mut self,
        caller: Caller,
        node: &Addr,
        intent: Intent,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let (hints, env) = (&mut *net.hints, &mut *net.env);
        let Some(least) = least_version(groups) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        };
        // Only `leavers` has a leader give an order to itself.
        let is_automatic = matches!(&caller, Caller::Node(from, _) if *from == env.config.addr);
        let answer = hints.assign(node, intent, is_automatic, least, env);
        if answer != Answer::Done {
            return env.output.answer(caller, answer);
        }
        let node_record = hints.node_records()[node].clone();
        self.ask_voters(caller, Order::Node(node_record), Round::Assigned, Vec::new(), groups, net);
    }

    /// An order that changed nothing is copied too: it may be the retry of one that is on this disk alone.
    pub fn copy_order(&mut self, caller: Caller, order: Order, groups: &impl Groups, net: &mut NetworkMut) {
        self.ask_voters(caller, order, Round::Upgraded, Vec::new(), groups, net);
    }

    fn ask_voters(
        &mut self,
        caller: Caller,
        order: Order,
        round: Round,
        known: Vec<PolicyDigest>,
        groups: &impl Groups,
        net: &mut NetworkMut,
    ) {
        let Some(roster) = groups.first_led().map(|group| group.consensus.roster().clone()) else {
            return net.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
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
        self.advance_order(id, Copying { caller, order, round, known, keepers }, groups, net);
    }

    /// Logs an order of the first shard's leader.
    pub fn keep_for_leader(&mut self, caller: Caller, order: Order, groups: &impl Groups, net: &mut NetworkMut) {
        match keeps_for(&caller, groups, net.hints) {
            true => self.log_order(caller, order, News::AllRecords, net),
            false => net.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner)),
        }
    }

    /// Logs the record of a node that enrols.
    pub fn keep(&mut self, caller: Caller, order: Order, net: &mut NetworkMut) {
        self.log_order(caller, order, News::Successor, net);
    }

    fn log_order(&mut self, caller: Caller, order: Order, news: News, net: &mut NetworkMut) {
        match order.clone() {
            Order::Node(node_record) => net.hints.adopt_node_record(node_record, net.env),
            Order::Policy(version, policy) => net.hints.adopt_policy((version, policy), net.env),
            // It was logged when the packet arrived.
            Order::Format => {}
        }
        self.syncing.push((net.env.wal.latest(), caller, order, news, Answer::Done));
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
            let answer = if let Answer::Conflict(_) = answer { Answer::Retry(Unavailable::NoOwner) } else { answer };
            return net.env.output.answer(copying.caller, answer);
        }
        self.advance_order(id, copying, groups, net);
    }

    fn advance_order(&mut self, id: u64, copying: Copying, groups: &impl Groups, net: &mut NetworkMut) {
        if !copying.keepers.are_enough() {
            self.copying.insert(id, copying);
        } else if net.hints.policy().is_other_than(&copying.known) {
            // If it were told to try again, it would do so at another node, which does not know what it has read.
            net.env.output.answer(copying.caller, Answer::Conflict(Policy::HAS_CHANGED.into()));
        } else if successor(&copying.order, net.hints).is_some() {
            net.env.output.answer(copying.caller, Answer::Retry(Unavailable::NoOwner));
        } else if let Round::BeforeEdit(edit) = copying.round {
            self.make_edit(copying.caller, edit, copying.known, groups, net);
        } else if let (Round::BeforeAssigning(intent), Order::Node(record)) = (copying.round, &copying.order) {
            self.change_intent(copying.caller, &record.addr, intent, groups, net);
        } else if let (Round::BeforeSettling(wanted), Order::Node(record)) = (copying.round, &copying.order) {
            self.settle_offer(copying.caller, &record.addr, wanted, groups, net);
        } else if let Round::Settled = copying.round {
            let answer = Answer::NodeRecords(net.hints.node_records().values().cloned().collect());
            self.syncing.push((net.env.wal.latest(), copying.caller, copying.order, News::Successor, answer));
        } else if let (Round::Assigned, Order::Node(record)) = (copying.round, &copying.order)
            && let Some(why) = net.hints.why_unconfirmed(record, net.env)
        {
            net.env.output.answer(copying.caller, Answer::Conflict(why));
        } else {
            self.syncing.push((net.env.wal.latest(), copying.caller, copying.order, News::Successor, Answer::Done));
        }
    }

    /// The drain of a node that `is_chosen` by a split which this node leads waits for that split's abort.
    pub fn confirm_synced(&mut self, is_chosen: impl Fn(&Addr) -> bool, hints: &Hints, env: &mut Env) {
        let is_due = |(write, _, order, news, _): &mut (u64, Caller, Order, News, Answer)| {
            let is_confirmation = matches!(news, News::Successor);
            let awaits_abort = matches!(order, Order::Node(it) if it.intent == Intent::Drain && is_chosen(&it.addr));
            env.wal.is_synced(*write) && !(is_confirmation && awaits_abort)
        };
        for (_, caller, order, news, answer) in self.syncing.extract_if(.., is_due) {
            let news = match order {
                Order::Node(_) if let News::AllRecords = news => {
                    let node_records = hints.node_records().values().cloned().collect();
                    Some(Gossip { node_records, ..Gossip::default() })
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

/// What this node has in place of an order that it has adopted, if it has a later one.
fn successor(order: &Order, hints: &Hints) -> Option<Gossip> {
    match order {
        Order::Node(record) => {
            let later = hints.node_records().get(&record.addr).filter(|&known| known != record)?;
            Some(Gossip { node_records: vec![later.clone()], ..Gossip::default() })
        }
        &Order::Policy(version, policy) => {
            let known = (hints.policy_version(), hints.policy());
            (known != (version, policy)).then(|| Gossip { policy: Some(known), ..Gossip::default() })
        }
        Order::Format => None,
    }
}

/// Where the versions of this leader's term begin.
fn least_version(groups: &impl Groups) -> Option<u64> {
    Some(groups.first_led()?.consensus.term() << TERM_SHIFT)
}

/// Whether a vouched replica here follows the caller in the first key's shard, or the caller is that shard's only voter.
/// A node whose replica has been moved or lost must not count, since it cannot tell that the caller has been deposed.
fn keeps_for(caller: &Caller, groups: &impl Groups, hints: &Hints) -> bool {
    let (Caller::Node(from, _), Some(route)) = (caller, hints.routes().get(Key(0))) else { return false };
    let mut own = groups.all().filter(|group| group.id == route.marker.group).map(|group| &group.consensus);
    own.any(|it| it.is_vouched() && it.leader().and_then(|leader| it.addr_of(leader)) == Some(from))
        || route.roster.voters.iter().all(|voter| voter.addr == *from)
}
