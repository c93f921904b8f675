//! What a replica keeps, and what it claims, while no winner of its term has taken office.

use ledger::{GroupId, HashSecret, Shard};
use raft::eraftpb::{Entry, EntryType};
use wire::Tip;

use super::campaigns::voter;
use crate::{consensus::GENESIS, env::wal::Caveat, group::Group};

/// Bug 2542. Without the roster, the voters before it could be unopposed.
#[test]
fn a_replica_that_renounces_drops_only_the_entries_after_its_last_roster() {
    for entry_type in [EntryType::EntryConfChange, EntryType::EntryConfChangeV2] {
        let (mut consensus, _) = voter(3);
        let payment = |place| Entry {
            index: GENESIS.index + place,
            term: GENESIS.term,
            data: b"a payment"[..].into(),
            ..Entry::default()
        };
        consensus.raw.raft.raft_log.append(&[payment(1), Entry { entry_type, ..payment(2) }, payment(3)]);
        consensus.renounce(Tip { term: GENESIS.term, index: GENESIS.index + 9, digest: None });
        assert_eq!(consensus.last_index(), GENESIS.index + 2);
        assert!(consensus.has_short_log());
    }
}

/// Its winner may have been elected by the roster from before a rebuild.
#[test]
fn a_route_claims_a_term_only_once_the_log_has_an_entry_of_it() {
    let (id, term) = (GroupId(1), GENESIS.term + 1);
    let shard = Shard::root(id, 8, HashSecret::new(0));
    let (consensus, mut env) = voter(3);
    let mut group = Group { id, consensus, shard, applied: GENESIS, commands: 0 };
    group.consensus.step_down_to(term);
    group.consensus.settle_doubt(Caveat::None, &mut env);
    assert_eq!(group.claimed_term(), 0);
    group.consensus.raw.raft.raft_log.append(&[Entry { index: GENESIS.index + 1, term, ..Entry::default() }]);
    assert_eq!(group.claimed_term(), term);
}
