//! What a candidate makes of the caveats in its votes, for every kind of voter in every order.

use bytes::Bytes;
use wire::{ClusterConfig, ClusterId};

use super::interleavings::member;
use crate::{consensus::*, env::wal::Wal, testing};

/// A vote with no caveat, an overruled one, a deferred one, and those of a provisional voter without and with a deferred doubt.
const CONTEXTS: [&str; 5] = ["", "!", "~", "?", "?~"];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Candidate {
    Outright,
    Provisional,
    Deferred,
}

pub(super) fn campaign(candidate: Candidate, roster: Roster) -> (Consensus, Env) {
    let cluster_config = Some(ClusterConfig::new(ClusterId(0), roster.members().count() as u8, 0));
    let mut env = Env::new(testing::config("n"), testing::IDENTITY, cluster_config, Wal::new(0, 1), Duration::ZERO);
    let (hard_state, entries, boots) = Default::default();
    let start = Start {
        group: ledger::GroupId(1),
        base: GENESIS,
        roster,
        scribes: Vec::new(),
        hard_state,
        entries,
        applied: GENESIS.index,
        vouched: true,
        boots,
    };
    let mut consensus = Consensus::new(member(0).replica, start, &mut env);
    match candidate {
        Candidate::Outright => {}
        Candidate::Provisional => consensus.vouch(),
        Candidate::Deferred => consensus.set_caveat(Caveat::Deferred, &mut env),
    }
    consensus.raw.raft.become_candidate();
    let id = consensus.id().0;
    consensus.raw.raft.mut_prs().record_vote(id, true);
    (consensus, env)
}

pub(super) fn vote(consensus: &mut Consensus, voter: usize, context: &'static str, env: &mut Env) {
    let (from, to, term) = (member(voter).replica.0, consensus.id().0, consensus.term());
    let request = Message { msg_type: MessageType::MsgRequestVote, ..Message::default() };
    let mut asked = codec::encode(&request);
    consensus.vouching.stamp(&request, Caveat::None, &mut asked);
    let grant = Message { msg_type: MessageType::MsgRequestVoteResponse, from, to, term, ..Message::default() };
    let envelope =
        RaftMessage { vouched: true, echo: asked.run, context: Bytes::from(context), ..codec::encode(&grant) };
    consensus.receive(&member(voter).addr, envelope, &[], env);
    consensus.advance(env);
    consensus.confirm_vouching(env);
}

#[test]
fn a_deferred_doubt_is_dropped_only_by_a_quorum_that_is_vouched_for_outright_and_has_no_caveat() {
    for replicas in [3, 5] {
        for candidate in [Candidate::Outright, Candidate::Provisional, Candidate::Deferred] {
            for order in 0..CONTEXTS.len().pow(replicas as u32 - 1) {
                let (mut consensus, mut env) = campaign(candidate, Roster::of((0..replicas).map(member).collect()));
                let mut votes = Vec::new();
                for voter in 1..replicas {
                    votes.push(CONTEXTS[order / CONTEXTS.len().pow(voter as u32 - 1) % CONTEXTS.len()]);
                    vote(&mut consensus, voter, votes[voter - 1], &mut env);

                    let is_outright = candidate == Candidate::Outright;
                    let sound = votes.iter().filter(|it| it.is_empty()).count() + usize::from(is_outright);
                    let has_quorum = 2 * sound > replicas;
                    if candidate == Candidate::Deferred || !has_quorum && votes.iter().any(|it| it.ends_with('~')) {
                        assert_eq!(consensus.caveat, Caveat::Deferred, "{candidate:?} of {replicas} after {votes:?}");
                    } else if has_quorum && is_outright && !votes.contains(&"!") {
                        assert!(!consensus.is_in_doubt(), "{candidate:?} of {replicas} is in doubt after {votes:?}");
                    }
                }
                assert!(consensus.leads());
            }
        }
    }
}
