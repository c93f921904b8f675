//! What is searched. A set of voters has voter 0 as its last bit.

use rayon::prelude::*;

use crate::{
    search::{every_state, walks},
    world::{Flaw, Flaw::*, Set, World},
};

const THREE: &[Set] = &[0b111];
const FIVE: &[Set] = &[0b11111];
const REPLACING: &[Set] = &[0b00111, 0b01011, 0b11001];
const GROWING: &[Set] = &[0b00111, 0b11111];
const SHRINKING: &[Set] = &[0b11111, 0b00111];

fn anyone_at_risk(voters: &[Set]) -> World {
    World { at_risk: 0b11111 & voters.iter().fold(0, |all, it| all | it), ..World::of(voters, 0) }
}

fn rebuilt(voters: &[Set], harmed: Set, survivor: u8) -> World {
    World { survivor: Some(survivor), ..World::of(voters, harmed) }
}

fn worlds() -> Vec<(&'static str, World)> {
    vec![
        ("the leader of three is harmed", World::of(THREE, 0b001)),
        ("a follower of three is harmed", World::of(THREE, 0b010)),
        ("the leader of five is harmed, and another", World::of(FIVE, 0b00011)),
        ("two followers of five are harmed", World::of(FIVE, 0b00110)),
        ("voters are replaced, and none is harmed", World::of(REPLACING, 0)),
        ("voters are replaced by a harmed leader", World::of(REPLACING, 0b00001)),
        ("voters are replaced, and the harm moves", anyone_at_risk(REPLACING)),
        ("three grow to five", anyone_at_risk(GROWING)),
        ("five shrink to three", anyone_at_risk(SHRINKING)),
        ("a split's new group, whose placeholder is harmed", World { is_new: true, ..World::of(REPLACING, 0b100) }),
        ("a follower is rebuilt from", rebuilt(REPLACING, 0b001, 1)),
        ("the leader is rebuilt from", rebuilt(REPLACING, 0b010, 0)),
        ("one of five is rebuilt from", rebuilt(FIVE, 0b00011, 4)),
    ]
}

fn assert_walks_hold(seeds: u64) {
    for (name, world) in worlds() {
        let breach = walks(&world, seeds);
        assert!(breach.is_none(), "{name}: {breach:?}");
    }
}

#[test]
fn random_histories_confirm_no_rival_entries() {
    assert_walks_hold(1_000);
}

#[test]
#[ignore = "long"]
fn many_random_histories_confirm_no_rival_entries() {
    assert_walks_hold(20_000);
}

#[test]
#[ignore = "by hand"]
fn by_hand_a_million_histories_of_each_world() {
    assert_walks_hold(1_000_000);
}

#[test]
#[ignore = "by hand"]
fn by_hand_every_state_of_small_worlds() {
    let small = [
        World::of(THREE, 0b001).within(1, 2, 1),
        World::of(THREE, 0b010).within(1, 2, 2),
        rebuilt(THREE, 0b010, 2).within(1, 2, 2),
    ];
    small.par_iter().enumerate().for_each(|(place, world)| println!("{place}: {} states", every_state(world).unwrap()));
}

/// The world in which a flaw shows soonest.
fn world_for(flaw: Flaw) -> World {
    let world = match flaw {
        ElectionDropsCrews => World::of(THREE, 0b010),
        CrewOutlastsGrowth => anyone_at_risk(GROWING),
        RosterDropsRecordedMember => World::of(REPLACING, 0),
        RebuildIgnoresCrews => rebuilt(THREE, 0, 2),
        _ => World::of(THREE, 0b001),
    };
    World { flaw: Some(flaw), ..world }
}

/// That also shows that the walks go far enough to matter.
#[test]
fn each_rule_is_needed() {
    let flaws = [
        ArchiveTakesEarlierTerm,
        ArchiveIgnoresTip,
        CrewCommitsUnrecorded,
        ElectionIgnoresCrews,
        MarksIgnoreCrews,
        AnyMemberMeetsCrew,
        ElectionDropsCrews,
        CrewIsTakenFromAReading,
        CrewIsDroppedWithoutRecall,
        RecallIsAnEmptyEntry,
        RecallNeedsNoMember,
        DroppingMarkMayLackTheRecall,
        CrewOutlastsGrowth,
        RosterDropsRecordedMember,
        EndorsementIsNotSynced,
        ReadsAreAlike,
        RebuildIgnoresCrews,
    ];
    let needless = Vec::from_iter(flaws.into_iter().filter(|&flaw| walks(&world_for(flaw), 300_000).is_none()));
    assert!(needless.is_empty(), "no history fails with {needless:?}");
}

#[test]
fn harm_beyond_the_fault_model_confirms_rival_entries() {
    for world in [World::of(THREE, 0b011), World::of(FIVE, 0b00111), rebuilt(THREE, 0b100, 2)] {
        assert!(walks(&world, 100_000).is_some());
    }
}
