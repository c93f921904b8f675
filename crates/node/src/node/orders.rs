//! An operator's orders: a change of a node's record, of the scaling policy, or of the cluster's format.
//!
//! **Invariant:** an order is confirmed only once it is on the disks of two nodes, so it outlasts the loss of either, and
//! only if it is later than every order about the same thing that was confirmed before. The only exception is a node that
//! knows of no other.
//!
//! The *keepers* are the voters of the first key's shard. A majority of them must sync each order, so any two orders meet
//! at one. A keeper that has a later order says so, and the caller then tries again, with a higher version. Gossip spreads
//! an order to the other nodes, whether or not it is ever confirmed. A voter whose folder may be empty or old does not count.
//!
//! An edit of the policy must also keep the fields that it does not name. So only that shard's leader makes one: it first
//! has the present policy kept, which brings any later one to light, and then the edited one. Keepers take a policy only
//! from their leader, and its version begins with the leader's term, so a deposed leader's edit can undo nothing.
//!
//! A write of the whole policy does not say what it was based on. So a node remembers what each connection has read and
//! written, and such a write is refused if the policy has since become anything else.

use std::collections::BTreeMap;

use ledger::Key;
use routing::{Target, Work};
use wire::{
    Addr, Answer, Format, Gossip, Intent, Op, Order, PeerMessage, PeerOp, Policy, PolicyEdit, TokenId, Unavailable,
};

use crate::{
    ClientId, Node,
    cluster::gossip::Hints,
    context::{RPC_TIMEOUT, RpcTag},
    env::output::Caller,
};

/// A policy's version has its leader's term above this many bits.
const TERM_SHIFT: u32 = 32;

/// The connections whose view of the policy is remembered. Beyond it the oldest is forgotten.
const MAX_POLICY_READERS: usize = 4096;
/// For one connection: the policy that it read, or its last writes, any of which may have failed.
const MAX_KNOWN_POLICIES: usize = 8;

const POLICY_HAS_CHANGED: &str =
    "the policy has changed since this client read it; read it again, and repeat the change";

#[derive(Default)]
pub(crate) struct Orders {
    next_id: u64,
    /// Orders that too few keepers have synced yet.
    copying: BTreeMap<u64, Copying>,
    /// Callers who are answered once the log write with that number is synced here, each with its order and its answer.
    syncing: Vec<(u64, Caller, Order, Answer)>,
    /// The policy that each connection was last shown, and then those that it has written.
    known: BTreeMap<ClientId, Vec<Policy>>,
}

impl Orders {
    pub fn shown(&mut self, caller: &Caller, policy: Policy) {
        let &Caller::Client(client, ..) = caller else { return };
        self.known.insert(client, vec![policy]);
        if self.known.len() > MAX_POLICY_READERS {
            self.known.pop_first();
        }
    }

    /// A caller knows what its own edit makes of the policy.
    pub fn edited(&mut self, caller: &Caller, edit: PolicyEdit) {
        let Caller::Client(client, ..) = caller else { return };
        if let Some(&last) = self.known.get(client).and_then(|known| known.last()) {
            self.known_to(caller, edit.applied_to(last));
        }
    }

    /// The policies that a caller means to replace, if it writes this one. With none, it has read none, and means any.
    pub fn known_to(&mut self, caller: &Caller, written: Policy) -> Vec<Policy> {
        let Caller::Client(client, ..) = caller else { return Vec::new() };
        let Some(known) = self.known.get_mut(client) else { return Vec::new() };
        known.retain(|policy| *policy != written);
        known.push(written);
        known.drain(..known.len().saturating_sub(MAX_KNOWN_POLICIES));
        known.clone()
    }
}

fn is_stale(known: &[Policy], hints: &Hints) -> bool {
    !known.is_empty() && !known.contains(&hints.policy())
}

struct Copying {
    caller: Caller,
    order: Order,
    /// The edit that is made once this policy is known to be the latest.
    edit: Option<PolicyEdit>,
    /// For a write of the whole policy, those that its caller knows.
    known: Vec<Policy>,
    /// How many more keepers must sync it, and how many may still answer.
    needed: usize,
    unanswered: usize,
}

impl Node {
    /// Replaces the whole policy, as any node may before [`Format::REPAIRS`].
    pub(crate) fn set_policy(&mut self, caller: Caller, policy: Policy) {
        let hints = &mut self.cx.hints;
        let known = self.orders.known_to(&caller, policy);
        if is_stale(&known, hints) {
            return self.cx.env.output.answer(caller, Answer::Conflict(POLICY_HAS_CHANGED.into()));
        }
        let version = hints.policy_version() + u64::from(policy != hints.policy());
        hints.adopt_policy((version, policy), &mut self.cx.env);
        self.ask_keepers(caller, Order::Policy(version, policy), None, known);
    }

    pub(crate) fn edit_policy(&mut self, caller: Caller, edit: PolicyEdit, known: Vec<Policy>) {
        let hints = &self.cx.hints;
        self.ask_keepers(caller, Order::Policy(hints.policy_version(), hints.policy()), Some(edit), known);
    }

    fn make_edit(&mut self, caller: Caller, edit: PolicyEdit, known: Vec<Policy>) {
        let (hints, env) = (&mut self.cx.hints, &mut self.cx.env);
        let first = self.replicas.values().find(|it| it.leader.is_some() && it.group.shard.serves(Key(0)));
        let Some(first) = first else { return env.output.answer(caller, Answer::Retry(Unavailable::NoOwner)) };
        let version = (hints.policy_version() + 1).max(first.group.consensus.term() << TERM_SHIFT);
        let policy = edit.applied_to(hints.policy());
        hints.adopt_policy((version, policy), env);
        self.ask_keepers(caller, Order::Policy(version, policy), None, known);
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
        self.ask_keepers(caller, order, None, Vec::new());
    }

    fn ask_keepers(&mut self, caller: Caller, order: Order, edit: Option<PolicyEdit>, known: Vec<Policy>) {
        let (remembers, cx) = (!self.may_have_lost_orders(), &mut self.cx);
        let Some((keepers, needed)) = cx.hints.keepers(&cx.env.config.addr, remembers) else {
            return cx.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        };
        let (id, unanswered) = (self.orders.next_id, keepers.len());
        self.orders.next_id += 1;
        for keeper in keepers {
            let work = Work { op: Op::Peer(PeerOp::Keep(Box::new(order.clone()))), token: TokenId::NONE };
            let (target, deadline) = (Target::Node(keeper), cx.env.now + RPC_TIMEOUT);
            cx.calls.start_direct(cx.env.now, cx.hints.routes(), work, target, deadline, RpcTag::Order(id));
        }
        self.advance_order(id, Copying { caller, order, edit, known, needed, unanswered });
    }

    /// Logs an order that another node took.
    pub(crate) fn keep_order(&mut self, caller: Caller, order: Order) {
        match order.clone() {
            Order::Node(node_record) => self.cx.hints.adopt_node_record(node_record, &mut self.cx.env),
            Order::Policy(..) if self.cx.env.format >= Format::REPAIRS && self.follows_another_than(&caller) => {
                return self.cx.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
            }
            Order::Policy(version, policy) => self.cx.hints.adopt_policy((version, policy), &mut self.cx.env),
            // It was logged when the packet arrived.
            Order::Format => {}
        }
        // Nodes of the last release would pass that answer on to the operator, as if it were final.
        let answer = if self.cx.env.format >= Format::REPAIRS && self.may_have_lost_orders() {
            Answer::Conflict("this node may have lost earlier orders".into())
        } else {
            Answer::Done
        };
        self.orders.syncing.push((self.cx.env.wal.latest(), caller, order, answer));
    }

    /// Whether this node is named as a voter of the first key's shard, but has no replica of it that is vouched for.
    fn may_have_lost_orders(&self) -> bool {
        self.cx.hints.routes().get(Key(0)).is_some_and(|route| {
            route.roster.voters.iter().any(|voter| voter.addr == self.cx.env.config.addr)
                && self.replicas.of(route.marker.group).is_none_or(|replica| !replica.group.consensus.is_vouched())
        })
    }

    /// Whether this node has a replica of the first key's shard that does not take the caller for its leader.
    fn follows_another_than(&self, caller: &Caller) -> bool {
        let first = self.cx.hints.routes().get(Key(0)).and_then(|route| self.replicas.of(route.marker.group));
        first.is_some_and(|replica| {
            let consensus = &replica.group.consensus;
            let leader = consensus.leader().and_then(|leader| consensus.addr_of(leader));
            !matches!(caller, Caller::Node(from, _) if leader == Some(from))
        })
    }

    pub(crate) fn heard_from_keeper(&mut self, id: u64, answer: Answer) {
        let Some(mut copying) = self.orders.copying.remove(&id) else { return };
        copying.unanswered -= 1;
        copying.needed -= usize::from(answer == Answer::Done);
        if copying.unanswered < copying.needed {
            let answer = if let Answer::Conflict(_) = answer { Answer::Retry(Unavailable::NoOwner) } else { answer };
            return self.cx.env.output.answer(copying.caller, answer);
        }
        self.advance_order(id, copying);
    }

    fn advance_order(&mut self, id: u64, copying: Copying) {
        if copying.needed > 0 {
            self.orders.copying.insert(id, copying);
        } else if is_stale(&copying.known, &self.cx.hints) {
            // If it were told to try again, it would do so at another node, which does not know what it has read.
            self.cx.env.output.answer(copying.caller, Answer::Conflict(POLICY_HAS_CHANGED.into()));
        } else if successor(&copying.order, &self.cx.hints).is_some() {
            self.cx.env.output.answer(copying.caller, Answer::Retry(Unavailable::NoOwner));
        } else if let Some(edit) = copying.edit {
            self.make_edit(copying.caller, edit, copying.known);
        } else {
            self.orders.syncing.push((self.cx.env.wal.latest(), copying.caller, copying.order, Answer::Done));
        }
    }

    pub(crate) fn confirm_synced_orders(&mut self) {
        let env = &mut self.cx.env;
        for (_, caller, order, answer) in self.orders.syncing.extract_if(.., |(write, ..)| env.wal.is_synced(*write)) {
            // It goes in the same packet as the answer, so it cannot be lost alone.
            if let (Caller::Node(node, _), Some(later)) = (&caller, successor(&order, &self.cx.hints)) {
                env.output.send(node, PeerMessage::Gossip(Box::new(later)));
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
