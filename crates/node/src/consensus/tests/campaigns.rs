//! When a replica must not campaign, and whose campaigns it ignores.

use raft::eraftpb::{Message, MessageType};
use wire::{ClusterConfig, ClusterId};

use super::interleavings::member;
use crate::{consensus::*, env::wal::Wal, testing};

/// Far more than any election timeout.
const TICKS: usize = 1000;

/// The first of so many voters. None of its writes is ever synced.
pub(super) fn voter(replicas: usize) -> (Consensus, Env) {
    let cluster_config = Some(ClusterConfig::new(ClusterId(0), replicas as u8, 0));
    let mut env = Env::new(testing::config("n"), testing::IDENTITY, cluster_config, Wal::new(0, 1), Duration::ZERO);
    let (roster, (hard_state, entries, boots, scribes)) =
        (Roster::of((0..replicas).map(member).collect()), Default::default());
    let start = Start {
        group: GroupId(1),
        base: GENESIS,
        roster,
        scribes,
        hard_state,
        entries,
        applied: GENESIS.index,
        vouched: true,
        boots,
    };
    (Consensus::new(member(0).replica, start, &mut env), env)
}

fn campaigns(consensus: &mut Consensus, env: &mut Env) -> bool {
    (0..TICKS).any(|_| consensus.tick(false, env) || consensus.leads())
}

/// It would win at once, and Raft panics on a new leader whose log is not synced.
#[test]
fn a_sole_voter_does_not_campaign_until_its_log_is_synced() {
    let (mut consensus, mut env) = voter(1);
    assert!(campaigns(&mut consensus, &mut env));
    consensus.propose(b"an entry");
    consensus.step_down_to(consensus.term());
    assert!(!campaigns(&mut consensus, &mut env));
}

#[test]
fn a_replica_that_has_heard_of_its_removal_does_not_campaign() {
    let (mut consensus, mut env) = voter(3);
    assert!(campaigns(&mut consensus, &mut env));
    consensus.note_own_removal();
    assert!(!campaigns(&mut consensus, &mut env));
}

#[test]
fn a_member_takes_no_term_from_a_replica_that_its_roster_has_dropped() {
    for has_left in [false, true] {
        let (mut consensus, mut env) = voter(3);
        consensus.note_leavers(&Roster::of((0..3 + usize::from(has_left)).map(member).collect()));
        let (from, to, term) = (member(3).replica.0, consensus.id().0, consensus.term() + 5);
        let claim = Message { msg_type: MessageType::MsgHeartbeat, from, to, term, ..Message::default() };
        consensus.receive(&member(3).addr, codec::encode(&claim), &[], &mut env);
        assert_eq!(consensus.term() == term, !has_left);
    }
}
