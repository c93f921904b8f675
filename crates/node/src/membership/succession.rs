//! How [orders](super::orders) pass to the later leaders and voters of the first key's shard, and into backups.
//!
//! **Invariant:** every quorum of that shard has a voter with each confirmed order, or a later one, on its disk.
//!
//! It is Raft's own argument, with the orders sent beside the log. They go at the head of any packet that has one of these
//! messages of that shard, so the receiver syncs them no later than the message.
//!
//! - **A vote.** A voter takes an order only while it follows the leader that made it, so before it votes for another.
//!   Every later leader therefore has the order.
//! - **A new roster.** The quorums of two successive rosters meet, and a roster is proposed only once the one before is
//!   committed. So before an order's voters can become too few, a quorum has synced it again.
//! - **A leader's first entry.** After a power cut that entry vouches for a voter, whose folder may be an old copy.
//!
//! No handoff moves the first key, since a split's giver keeps the lower half, and a merge's receiver has it already.
//! A restored cluster has new nodes, and the policy that the backup's node knew. So that node is sent the policy with each
//! answer about the first shard's copy.
//!
//! **Revocations** pass on in the same way, in every shard. Those that a peer has not shown go with each entry, snapshot,
//! acknowledgement and parcel. So a leader has any that a quorum has, before it commits a roster or a seal, and a new voter
//! has them before it has the shard. They go with a lease too, since the fence tells a replacement of some.

use ledger::Key;
use wire::{
    Addr, Answer, Gossip, Intent, Op, Order, PeerMessage, PeerOp, RaftMessage, Request, Response, TokensVersion,
};

use crate::{
    cluster::gossip::Hints,
    consensus::codec::{is_acknowledgement, is_vote},
    group::Groups,
    tokens::store::Tokens,
};

/// One packet's messages, after the orders that they must not arrive without.
pub(crate) fn with_orders(mut messages: Vec<PeerMessage>, groups: &impl Groups, hints: &Hints) -> Vec<PeerMessage> {
    let is_of_first_shard =
        |raft: &RaftMessage| groups.of_replica(raft.from).is_some_and(|group| group.shard.anchor().0 == Key(0));
    let needs_all = messages.iter().filter_map(PeerMessage::raft).any(|it| changes_hands(it) && is_of_first_shard(it))
        || messages.iter().any(orders_a_drain);
    if needs_all || messages.iter().any(tells_of_first_copy) {
        let node_records = if needs_all { hints.node_records().values().cloned().collect() } else { Vec::new() };
        let policy = Some((hints.policy_version(), hints.policy()));
        messages.insert(0, PeerMessage::Gossip(Box::new(Gossip { node_records, policy, ..Gossip::default() })));
    }
    messages
}

/// One packet's messages, after the revocations that they must not arrive without.
pub(crate) fn with_revocations(mut messages: Vec<PeerMessage>, to: &Addr, tokens: &Tokens) -> Vec<PeerMessage> {
    let lends = |message: &PeerMessage| matches!(message, PeerMessage::ThisLease { .. });
    if messages.iter().any(|it| it.is_bulky() || it.raft().is_some_and(is_acknowledgement) || lends(it)) {
        let tokens = tokens.revocations_for(to);
        if !tokens.is_empty() {
            messages.insert(0, PeerMessage::Tokens { since: TokensVersion::default(), tokens });
        }
    }
    messages
}

/// Whether it is a vote, or has a roster or a leader's first entry, which is empty.
fn changes_hands(raft: &RaftMessage) -> bool {
    is_vote(raft) || raft.entries.iter().any(|entry| entry.changes_roster || entry.data.is_empty())
}

/// A drain also changes the records of the spare nodes that it needs.
fn orders_a_drain(message: &PeerMessage) -> bool {
    let PeerMessage::Request(Request { op: Op::Peer(PeerOp::Keep(order) | PeerOp::KeepForLeader(order)), .. }) =
        message
    else {
        return false;
    };
    matches!(&**order, Order::Node(record) if record.intent == Intent::Drain)
}

fn tells_of_first_copy(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Response(Response { answer: Answer::Copy { serves, .. }, .. }) if serves.contains(Key(0)))
}
