//! What is searched. A set of voters has voter 0 as its last bit.

use rayon::prelude::*;

use crate::{
    protocol::{Kind, Step},
    search::{every_state, story, walks},
    world::{Flaw, Flaw::*, Set, World},
};

const THREE: &[Set] = &[0b111];
const FIVE: &[Set] = &[0b11111];
const REPLACING: &[Set] = &[0b00111, 0b01011, 0b11001];
const GROWING: &[Set] = &[0b00111, 0b11111];
const SHRINKING: &[Set] = &[0b11111, 0b00111];
const TWO_THEN_THREE: &[Set] = &[0b011, 0b111];

const SCRIBES: &[Set] = &[0b0111];
const CHANGING_SCRIBES: &[Set] = &[0b0111, 0b1011];

fn anyone_at_risk(voters: &[Set]) -> World {
    World::of(voters, 0).with_anyone_at_risk()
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
        ("the leader and a scribe are harmed", World::of(THREE, 0b001).with_scribes(SCRIBES, true, 0b1)),
        ("a follower and a scribe are harmed", World::of(THREE, 0b010).with_scribes(SCRIBES, true, 0b1)),
        ("a harmed leader changes scribes", World::of(THREE, 0b001).with_scribes(CHANGING_SCRIBES, true, 0b1100)),
        ("scribes are enlisted and changed", anyone_at_risk(THREE).with_scribes(CHANGING_SCRIBES, false, 0b1)),
        ("voters and scribes are replaced", anyone_at_risk(REPLACING).with_scribes(CHANGING_SCRIBES, true, 0b1)),
        ("three with scribes grow to five", anyone_at_risk(GROWING).with_scribes(SCRIBES, true, 0b1)),
        (
            "a split's new group enlists scribes",
            World { is_new: true, ..World::of(REPLACING, 0b100) }.with_scribes(SCRIBES, false, 0b1),
        ),
        ("a follower with scribes is rebuilt from", rebuilt(REPLACING, 0b001, 1).with_scribes(SCRIBES, true, 0b1)),
        ("a leader with scribes is rebuilt from", rebuilt(REPLACING, 0b010, 0).with_scribes(SCRIBES, true, 0b1)),
        ("three are overruled, and one comes back old", World::of(THREE, 0b010).overruled()),
        ("voters with scribes are overruled", World::of(THREE, 0b010).with_scribes(SCRIBES, true, 0b1).overruled()),
        (
            "voters are overruled and replaced, and so are scribes",
            anyone_at_risk(REPLACING).with_scribes(CHANGING_SCRIBES, true, 0b1).overruled(),
        ),
        ("five are overruled", anyone_at_risk(FIVE).overruled()),
        ("the power fails, and one of three comes back old", World::of(THREE, 0).with_copies_of(0b001)),
        ("a founder comes back old", World::founded(3).with_copies_of(0b001)),
        ("its second voter does", World::founded(3).with_copies_of(0b010)),
        ("a founding machine is restored with its memory", World::founded(3).with_anyone_at_risk().with_copies_of(0)),
        ("the first two of five come back old", World::founded(5).with_copies_of(0b11)),
        ("five are founded, and the harm moves", World::founded(5).with_anyone_at_risk()),
        ("a restore's first machine comes back old", World::restored(THREE).with_copies_of(0b001)),
        ("two serve before the third, and one comes back old", World::restored(TWO_THEN_THREE).with_copies_of(0b001)),
        ("or is restored with its memory", World::restored(TWO_THEN_THREE).with_anyone_at_risk().with_copies_of(0)),
        ("three serve before five", World::restored(GROWING).with_anyone_at_risk()),
    ]
}

fn assert_walks_hold(seeds: u64) {
    let breach = |(name, world)| walks(&world, seeds).map(|breach| format!("{name}: {breach:?}"));
    let breaches = Vec::from_iter(worlds().into_iter().filter_map(breach));
    assert!(breaches.is_empty(), "{}", breaches.join("\n\n"));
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
        World::of(THREE, 0b010).with_scribes(SCRIBES, true, 0b1).within(1, 2, 1),
    ];
    small.par_iter().enumerate().for_each(|(place, world)| println!("{place}: {} states", every_state(world).unwrap()));
}

const FLAWS_OF_SCRIBES: &[Flaw] = &[
    TwoScribesStandIn,
    OneScribeMeets,
    ElectionIgnoresScribes,
    MarksIgnoreScribes,
    CrewIgnoresScribes,
    RebuildIgnoresScribes,
    ScribeTakesEarlierTerm,
    ScribeTakesRivalTip,
    WinnerIgnoresScribesTip,
    EnlistmentCountsAtOnce,
    DismissalCountsAtOnce,
    DismissedScribesStandIn,
    ScribesChangeUnsettled,
    RenouncingDropsDismissal,
    AnyVoterDisownsItsLog,
];

/// The world in which a flaw shows soonest.
fn world_for(flaw: Flaw) -> World {
    match flaw {
        ElectionDropsCrews => World::of(THREE, 0b010),
        CrewOutlastsGrowth => anyone_at_risk(GROWING),
        RosterDropsRecordedMember => World::of(REPLACING, 0),
        RebuildIgnoresCrews => rebuilt(THREE, 0, 2),
        RebuildIgnoresScribes => rebuilt(THREE, 0, 2).with_scribes(SCRIBES, true, 0),
        EnlistmentCountsAtOnce => World::of(THREE, 0b010).with_scribes(SCRIBES, false, 0b1),
        ScribesChangeUnsettled => World::of(THREE, 0b001).with_scribes(CHANGING_SCRIBES, true, 0b1),
        RenouncingDropsDismissal | AnyVoterDisownsItsLog => World::of(THREE, 0b010).with_scribes(SCRIBES, true, 0b1),
        _ if FLAWS_OF_SCRIBES.contains(&flaw) => World::of(THREE, 0b001).with_scribes(SCRIBES, true, 0b1),
        _ => World::of(THREE, 0b001),
    }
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
    assert_each_fails(&flaws);
}

#[test]
#[ignore = "long"]
fn each_rule_of_scribes_is_needed() {
    assert_each_fails(FLAWS_OF_SCRIBES);
}

fn assert_each_fails_in(rules: impl IntoIterator<Item = (Flaw, World)>) {
    let holds = |(flaw, world)| walks(&World { flaw: Some(flaw), ..world }, 300_000).is_none().then_some(flaw);
    let needless = Vec::from_iter(rules.into_iter().filter_map(holds));
    assert!(needless.is_empty(), "no history fails with {needless:?}");
}

fn follower_and_scribe_harmed() -> World {
    World::of(THREE, 0b010).with_scribes(SCRIBES, true, 0b1)
}

/// Bug 2420.
#[test]
#[ignore = "long"]
fn an_overruling_stands_in_for_no_disk_that_is_kept() {
    assert_each_fails_in([
        (OverrulingStandsInForAnyVoter, World::of(THREE, 0b010).overruled()),
        (OverrulingStandsInForAnyVoter, follower_and_scribe_harmed().overruled()),
        (OverruledMajorityElects, World::of(THREE, 0b010).overruled()),
        (AnyLostDiskIsWaived, anyone_at_risk(REPLACING).overruled()),
    ]);
}

/// The first three are bugs 2471, 2500 and 2540.
#[test]
#[ignore = "long"]
fn each_rule_of_founding_and_of_reboots_is_needed() {
    assert_each_fails_in([
        (NewcomerNeedNotEndorse, World::founded(3).with_anyone_at_risk()),
        (GrowthLeavesNoNote, World::founded(3).with_copies_of(0b001)),
        (AnyBootMayGrow, World::founded(3).with_copies_of(0b001)),
        (NewcomerNeedNotHold, World::founded(3).with_anyone_at_risk()),
        (DoubtNeedsNoReading, World::founded(5).with_copies_of(0b11)),
    ]);
}

/// Bugs 1330 and 2421. Each of these rules would end a wait for an operator.
#[test]
#[ignore = "long"]
fn no_more_waits_can_be_ended() {
    assert_each_fails_in([
        // Two scribes and a mark would endorse a winner that lacks its crew.
        (ElectionIgnoresCrews, follower_and_scribe_harmed()),
        (AnyShortRosterIsUnanimous, World::founded(5).with_copies_of(0b11)),
    ]);
}

/// Bug 1733. The history is too long for a walk. Voter 2 sleeps while a crew replaces it. A later term then closes the crew with no
/// mark, and replaces voter 1, which therefore shows no replica when voter 2 wakes beside an old copy of voter 0.
#[test]
fn a_member_that_has_vanished_does_not_meet_its_crew() {
    let confirms_rivals = |flaw| {
        let world = World { flaw, ..World::of(REPLACING, 0b001) };
        let goes_on = |step: &Step| match *step {
            Step::Append { by, .. } | Step::LearnCommit { by, .. } | Step::Vote { by, .. } => by != 2,
            Step::Endorse { by, .. } => by != 2,
            _ => matches!(step, Step::Commit { .. } | Step::Propose { kind: Kind::Roster, .. }),
        };
        let turns: [fn(&Step) -> bool; 5] = [
            |step| matches!(step, Step::Mark { crew: 0b011, hears: true, .. }),
            |step| matches!(step, Step::Campaign { by: 3, term: 2, .. }),
            |step| matches!(step, Step::WinUnopposed { .. }),
            |step| matches!(step, Step::Campaign { by: 2, term: 3, .. }),
            |step| matches!(step, Step::WinWithMark { campaign: 1, crew: 0, hears: true }),
        ];
        story(&world, &turns, goes_on).is_some()
    };
    assert!(confirms_rivals(Some(VanishedMemberMeetsCrew)) && !confirms_rivals(None));
}

/// Bug 2542, which no walk had found. Voter 3 replaces voter 2, and pays with voter 0, which then goes back to before all that.
#[test]
fn a_voter_that_renounces_keeps_its_rosters() {
    let turns: [fn(&Step) -> bool; 17] = [
        |step| matches!(step, Step::Propose { kind: Kind::Roster, .. }),
        |step| matches!(step, Step::Append { by: 1, .. }),
        |step| matches!(step, Step::Append { by: 2, .. }),
        |step| matches!(step, Step::Commit { entry: 1, .. }),
        |step| matches!(step, Step::Propose { kind: Kind::Roster, .. }),
        |step| matches!(step, Step::Append { by: 1, entry: 2, .. }),
        |step| matches!(step, Step::Mark { tip: 2, crew: 0, hears: true, .. }),
        |step| matches!(step, Step::Propose { kind: Kind::Payment, .. }),
        |step| matches!(step, Step::Append { by: 3, entry: 3, .. }),
        |step| matches!(step, Step::Mark { tip: 3, crew: 0, hears: true, .. }),
        |step| matches!(step, Step::Campaign { by: 1, term: 2, .. }),
        |step| matches!(step, Step::Renounce { by: 1, .. }),
        |step| matches!(step, Step::Campaign { by: 2, term: 3, .. }),
        |step| matches!(step, Step::Vote { by: 1, campaign: 1 } | Step::Endorse { by: 1, campaign: 1 }),
        |step| matches!(step, Step::WinUnopposed { campaign: 1 }),
        |step| matches!(step, Step::Append { by: 1, entry: 4, .. }),
        |step| matches!(step, Step::Commit { entry: 4, .. }),
    ];
    let confirms_rivals = |flaw| story(&World { flaw, ..World::of(REPLACING, 0b001) }, &turns, |_| false).is_some();
    assert!(confirms_rivals(Some(RenouncingDropsRoster)) && !confirms_rivals(None));
}

fn assert_each_fails(flaws: &[Flaw]) {
    assert_each_fails_in(flaws.iter().map(|&flaw| (flaw, world_for(flaw))));
}

#[test]
fn harm_beyond_the_fault_model_confirms_rival_entries() {
    let two_scribes = World::of(THREE, 0b001).with_scribes(SCRIBES, true, 0b11);
    for world in [two_scribes, World::of(THREE, 0b011), World::of(FIVE, 0b00111), rebuilt(THREE, 0b100, 2)] {
        assert!(walks(&world, 100_000).is_some());
    }
}
