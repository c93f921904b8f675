//! A new cluster's first group gains its voters with no joint roster.

use super::{
    caveats::{Candidate, campaign, vote},
    interleavings::member,
};
use crate::consensus::*;

/// Bug 2580. The leader may have been restored with its memory, after it had committed a rival of that entry with the newcomer.
#[test]
fn an_entry_that_follows_a_promotion_needs_the_new_voter_or_a_stand_in() {
    let roster = Roster { learners: vec![member(2)], ..Roster::of(vec![member(0), member(1)]) };
    let (mut leader, mut env) = campaign(Candidate::Outright, roster.clone());
    vote(&mut leader, 1, "", &mut env);
    leader.propose_roster(&Roster { version: roster.version + 1, ..Roster::of(roster.members().cloned().collect()) });
    let (promotion, later) = (leader.last_index(), leader.propose(&[]));
    leader.advance(&mut env);
    let shared_by = [0, 1, 2].map(|voter| {
        leader.raw.raft.mut_prs().get_mut(member(voter).replica.0).unwrap().matched = later;
        leader.last_on_duty()
    });
    assert_eq!(shared_by, [0, promotion, later]);
}
