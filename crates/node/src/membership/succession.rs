//! What a packet's messages must not arrive without. It goes at the head of the same packet, so the receiver syncs it no later.
//!
//! **Invariant:** a node that takes a shard's entries, snapshot or keys, or borrows a lease, has every revocation that the sender
//! knew. So a split's new shard has its giver's revocations before it serves, and its leader then logs them. And a backup has the policy
//! that the first shard had at its cut.

use ledger::Key;
use wire::{Addr, Answer, Format, Gossip, PeerMessage, Response, TokensVersion};

use crate::{cluster::gossip::Hints, consensus::codec::is_acknowledgement, tokens::store::Tokens};

/// A backup has the policy that its node knows. So that node is sent the policy with each answer about the first shard's copy.
pub(crate) fn with_policy(mut messages: Vec<PeerMessage>, hints: &Hints, format: Format) -> Vec<PeerMessage> {
    if messages.iter().any(tells_of_first_copy) {
        messages.splice(..0, Gossip::default().with_settings(hints.settings(), format));
    }
    messages
}

/// It sends only those that the peer has not shown. In format 5 no log has them, so a leader needs those of its followers too.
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
