//! Bug 1801. An entry passes for another in the same place only if their digests agree.

use raft::eraftpb::{Entry, Message, MessageType};
use wire::Tip;

use super::{campaigns::voter, interleavings::member};
use crate::consensus::*;

/// A follower with one entry that is not committed, and the tips of that entry and of a rival.
fn follower() -> (Consensus, Env, Tip, Tip) {
    let (mut consensus, env) = voter(3);
    let (index, term) = (GENESIS.index + 1, GENESIS.term);
    consensus.raw.raft.raft_log.append(&[Entry { index, term, data: b"a payment"[..].into(), ..Entry::default() }]);
    let own = consensus.tip_at(index);
    (consensus, env, own, Tip { digest: own.digest.map(|it| it ^ 1), ..own })
}

#[test]
fn a_log_does_not_reach_a_snapshot_that_ends_in_a_rival_of_its_entry() {
    let (consensus, _, own, rival) = follower();
    assert!(consensus.reaches(own));
    assert!(!consensus.reaches(rival), "the snapshot would be dropped, and the rival entry kept");
}

#[test]
fn a_ballot_commits_an_entry_only_if_it_has_its_digest() {
    let is_committed_by = |told: Tip| {
        let (mut consensus, mut env, ..) = follower();
        let (from, to, term) = (member(1).replica.0, consensus.id().0, GENESIS.term + 1);
        let (commit, commit_term, reject_hint) = (told.index, told.term, told.digest.unwrap_or(0));
        // Raft learns of a commit from a ballot that it refuses, as it does this one of an empty log.
        let ballot = Message { from, to, term, commit, commit_term, reject_hint, ..Message::default() };
        let mut envelope = codec::encode(&Message { msg_type: MessageType::MsgRequestPreVote, ..ballot });
        envelope.vouched = true;
        consensus.receive(&member(1).addr, envelope, &[], &mut env);
        consensus.raw.raft.raft_log.committed == told.index
    };
    let (.., own, rival) = follower();
    assert_eq!([own, rival, Tip { digest: None, ..own }].map(is_committed_by), [true, false, false]);
}

#[test]
fn only_the_leader_of_a_copys_term_names_its_end() {
    let (mut consensus, mut env) = voter(3);
    let mut names_end = |consensus: &Consensus, term| {
        consensus.name_snapshot_end(member(1).replica, term, consensus.tip_at(GENESIS.index), &mut env);
        !env.output.take_own(&member(1).addr).is_empty()
    };
    consensus.raw.raft.become_candidate();
    consensus.raw.raft.become_leader();
    let term = consensus.term();
    assert!(names_end(&consensus, term));
    assert!(!names_end(&consensus, term - 1), "it has named the end of a copy from an earlier term");
    consensus.step_down_to(term + 1);
    assert!(!names_end(&consensus, term), "it has sent an append after it was deposed");
}
