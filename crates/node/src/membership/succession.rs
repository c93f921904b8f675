//! What a packet's messages must not arrive without. It goes at the head of the same packet, so the receiver syncs it no later.
//!
//! **Invariant:** a node that takes a shard's entries, snapshot or keys, or borrows a lease, has every revocation that the sender
//! knew. So a split's new shard has its giver's revocations before it serves, and its leader then logs them. And a backup has the policy
//! that the first shard had at its cut.

use ledger::Key;
use wire::{Addr, Answer, ClusterId, Gossip, PeerMessage, RaftMessage, Response, TokensVersion};

use crate::{
    cluster::gossip::Hints,
    consensus::codec::{is_acknowledgement, is_vote},
    group::{Group, Groups},
    membership::orders::clerk::has_taken_over,
    tokens::store::Tokens,
};

/// A backup has the policy that its node knows. So that node is sent the policy with each answer about the first shard's copy.
pub(crate) fn with_policy(mut messages: Vec<PeerMessage>, hints: &Hints) -> Vec<PeerMessage> {
    if messages.iter().any(tells_of_first_copy) {
        messages.splice(..0, Gossip::default().with_settings(hints.settings()));
    }
    messages
}

/// A founder, a restore and a folder of format 5 have orders that no log has yet. Until the first shard's has, they go with each vote,
/// new roster and first entry of that shard. So every later leader has them, by Raft's own argument.
pub(crate) fn with_orders(
    mut messages: Vec<PeerMessage>,
    groups: &impl Groups,
    hints: &Hints,
    cluster: Option<ClusterId>,
) -> Vec<PeerMessage> {
    let needs_orders =
        |it: &Group| it.shard.anchor().0 == Key(0) && !cluster.is_some_and(|own| has_taken_over(&it.shard, own));
    let passes_them_on =
        |raft: &RaftMessage| changes_hands(raft) && groups.of_replica(raft.from).is_some_and(needs_orders);
    if messages.iter().filter_map(PeerMessage::raft).any(passes_them_on) {
        let gossip = Gossip { node_records: hints.node_records().values().cloned().collect(), ..Gossip::default() };
        messages.splice(..0, gossip.with_settings(hints.settings()));
    }
    messages
}

/// Whether it is a vote, or has a roster or a leader's first entry, which is empty.
fn changes_hands(raft: &RaftMessage) -> bool {
    is_vote(raft) || raft.entries.iter().any(|entry| entry.changes_roster || entry.data.is_empty())
}

/// It sends only those that the peer has not shown. No log has those of a folder of format 5, so a leader needs those of its followers too.
pub(crate) fn with_revocations(mut messages: Vec<PeerMessage>, to: &Addr, tokens: &Tokens) -> Vec<PeerMessage> {
    let lends = |message: &PeerMessage| matches!(message, PeerMessage::ThisLease { .. } | PeerMessage::Looked(_));
    if messages.iter().any(|it| it.is_bulky() || it.raft().is_some_and(is_acknowledgement) || lends(it)) {
        let tokens = tokens.revocations_for(to);
        if !tokens.is_empty() {
            messages.insert(0, PeerMessage::Tokens { since: TokensVersion::default(), tokens });
        }
    }
    messages
}

fn tells_of_first_copy(message: &PeerMessage) -> bool {
    matches!(message, PeerMessage::Response(Response { answer: Answer::Copy { serves, .. }, .. }) if serves.contains(Key(0)))
}

#[cfg(test)]
mod tests {
    use wire::{Fingerprint, Grant, ReplicaId, Token};

    use super::*;

    /// A leader that lacked it could go on to replace the voters that have it.
    #[test]
    fn a_follower_acknowledges_no_entry_without_the_revocations_that_its_leader_has_not_shown() {
        let (mut tokens, grant) = (Tokens::default(), Grant::unlimited("stolen"));
        let stolen = Token { fingerprint: Fingerprint([7; 32]), grant, revoked: true }.into();
        tokens.merge(&stolen);
        let acknowledgement = RaftMessage {
            from: ReplicaId(1),
            to: ReplicaId(2),
            kind: 1,
            term: 1,
            log_term: 0,
            index: 2,
            commit: 1,
            commit_term: 0,
            reject: false,
            reject_hint: 0,
            context: Default::default(),
            entries: Vec::new(),
            vouched: true,
            run: None,
            echo: None,
            replicated: 0,
            unapplied: 0,
        };
        assert!(is_acknowledgement(&acknowledgement));
        let sent = with_revocations(vec![PeerMessage::Raft(acknowledgement)], &"n2".into(), &tokens);
        assert!(matches!(&sent[..], [PeerMessage::Tokens { tokens, .. }, _] if *tokens == [stolen]), "{sent:?}");
    }
}
