//! How the orders of format 5 pass to the later leaders and voters of the first key's shard, until its log has taken them over.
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

use ledger::Key;
use wire::{Gossip, Intent, Op, Order, PeerMessage, PeerOp, RaftMessage, Request};

use crate::{
    cluster::gossip::Hints,
    consensus::codec::is_vote,
    group::{Group, Groups},
    membership::orders::clerk::has_taken_over,
};

/// One packet's messages, after the orders that they must not arrive without.
pub(crate) fn with_orders(
    mut messages: Vec<PeerMessage>,
    groups: &impl Groups,
    hints: &Hints,
    format: wire::Format,
    cluster: Option<wire::ClusterId>,
) -> Vec<PeerMessage> {
    let needs_orders =
        |it: &Group| it.shard.anchor().0 == Key(0) && !cluster.is_some_and(|own| has_taken_over(&it.shard, own));
    let passes_them_on =
        |raft: &RaftMessage| changes_hands(raft) && groups.of_replica(raft.from).is_some_and(needs_orders);
    if messages.iter().filter_map(PeerMessage::raft).any(passes_them_on) || messages.iter().any(orders_a_drain) {
        let gossip = Gossip { node_records: hints.node_records().values().cloned().collect(), ..Gossip::default() };
        messages.splice(..0, gossip.with_settings(hints.settings(), format));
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
