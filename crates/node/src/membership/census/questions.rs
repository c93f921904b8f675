//! The calls that a node makes for its censuses.
//!
//! **Invariant:** an answer goes only to those who had asked before its call was sent. So one call about a node or a link is open at
//! a time, and all who ask meanwhile share the next. A thousand shards on three nodes then cost few calls but those about each shard.

use std::collections::{BTreeMap, btree_map::Entry};

use ledger::{GroupId, Handoff, Prefix};
use routing::Target;
use wire::{Addr, AdminOp, Op, PeerOp};

use crate::{
    context::{Network, RpcTag},
    membership::timeouts::{CENSUS_TIMEOUT, VOTER_TIMEOUT},
};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Question {
    /// To a node, about itself and one group. Before format 7 it can only be asked about all groups.
    Status(Addr, Option<GroupId>),
    /// To a leader's node or a scribe's.
    Scribing(Addr),
    /// To a node, whether it reaches the other.
    Link(Addr, Addr),
    /// To the giver of a split, about the members of its new group, which no route names.
    Receiver(Addr, Handoff),
    /// To the taker of another prefix's census.
    Part(Prefix),
}

/// The prefix of a round, and the number of its attempt.
pub(super) type Asker = (Prefix, u64);

#[derive(Default)]
pub(super) struct Questions {
    open: BTreeMap<u64, (Question, Vec<Asker>)>,
    /// For each shared question that is open, those who wait for its next call.
    queued: BTreeMap<Question, Vec<Asker>>,
    last_call: u64,
}

impl Questions {
    pub fn ask(&mut self, question: Question, asker: Asker, net: &mut Network) {
        // The taker of a part has rounds for its callers to share.
        if !matches!(question, Question::Part(_)) {
            match self.queued.entry(question.clone()) {
                Entry::Occupied(queue) => return queue.into_mut().push(asker),
                Entry::Vacant(queue) => _ = queue.insert(Vec::new()),
            }
        }
        self.call(question, vec![asker], net);
    }

    /// Ends a call. Gives its question, and who had asked that.
    pub fn close(&mut self, call: u64, net: &mut Network) -> Option<(Question, Vec<Asker>)> {
        let (question, askers) = self.open.remove(&call)?;
        match self.queued.get_mut(&question).map(std::mem::take).filter(|next| !next.is_empty()) {
            Some(next) => self.call(question.clone(), next, net),
            None => _ = self.queued.remove(&question),
        }
        Some((question, askers))
    }

    fn call(&mut self, question: Question, askers: Vec<Asker>, net: &mut Network) {
        self.last_call += 1;
        self.open.insert(self.last_call, (question.clone(), askers));
        let tag = RpcTag::Census(self.last_call);
        let (node, op, round_trips) = match question {
            Question::Part(prefix) => return ask(prefix, tag, net),
            Question::Status(node, Some(group)) => (node, Op::Peer(PeerOp::GroupStatus(group)), 1),
            Question::Status(node, None) => (node, Op::Admin(AdminOp::StatusAndFacts), 1),
            Question::Scribing(node) => (node, Op::Admin(AdminOp::Scribing), 1),
            Question::Link(node, other) => (node, Op::Admin(AdminOp::Reach(other)), 2),
            Question::Receiver(giver, split) => (giver, Op::Admin(AdminOp::ReceiverRoster(split.into())), 1),
        };
        let deadline = net.env.now + round_trips * VOTER_TIMEOUT;
        net.calls.start_direct(net.env.now, net.hints.routes(), op, Target::Node(node), deadline, tag);
    }
}

/// Asks for the census of a prefix. The overlay keeps its taker from gaining every other node as a peer.
pub(crate) fn ask(prefix: Prefix, tag: RpcTag, net: &mut Network) {
    let (op, target) = (Op::Peer(PeerOp::Census(prefix)), Target::Node(taker(prefix, net)));
    let call = net.calls.start_direct(net.env.now, net.hints.routes(), op, target, net.env.now + CENSUS_TIMEOUT, tag);
    net.overlay.carry(call);
}

/// The node that takes the census of a prefix: the leader of its lowest key, or else this one. Any node would find the same.
fn taker(prefix: Prefix, net: &Network) -> Addr {
    let leader = net.hints.routes().get(prefix.first()).and_then(|route| route.leader());
    let record = leader.and_then(|leader| net.hints.node_records().get(&leader.addr));
    record.map_or(&net.env.config.addr, |it| &it.addr).clone()
}
