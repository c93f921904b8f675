//! Machines go back, with their memory, to moments at which they were idle, were making a replica, or had an operator's word.

use std::time::Duration;

use client::Ask;
use ledger::{AccountId, Prefix};
use sim::{Failure, Fault, FaultId, Parties, Party, Shape, World};
use wire::{Format, Formats, Intent, Note, Role, Stage};

use crate::{
    archive_access::{cut, leader, open_account},
    fixtures::trace_level,
    forks::{isolate, pays_within},
    reverted_machines::{assert_spends_once, crash, pays},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn cluster(nodes: usize, seed: u64) -> Result<World, Failure> {
    World::new(Shape::plain(nodes), seed, trace_level()).map(open_account)
}

fn parties(nodes: &[usize]) -> Parties {
    nodes.iter().map(|&node| Party::Node(node)).collect()
}

/// The nodes that hold a replica, and those that hold none.
fn holders_and_spares(world: &World) -> (Vec<usize>, Vec<usize>) {
    world.nodes().partition(|&node| !world.replicas(node).is_empty())
}

fn assign(world: &mut World, nodes: &[usize], intent: Intent) -> Result<(), Failure> {
    for &node in nodes {
        world.ask(0, Ask::Assign(Party::Node(node).addr(), intent)).and_then(|_| world.run_for(SECOND))?;
    }
    Ok(())
}

#[track_caller]
fn await_idle(world: &mut World, nodes: &[usize]) -> Result<(), Failure> {
    let deadline = world.now() + 60 * SECOND;
    while nodes.iter().any(|&node| !world.replicas(node).is_empty()) {
        assert!(world.now() < deadline, "{nodes:?} keep their replicas");
        world.run_for(100 * MS)?;
    }
    Ok(())
}

/// Cuts these nodes and the callers off from all other nodes.
fn confine_callers(world: &mut World, nodes: &[usize]) -> Result<[FaultId; 2], Failure> {
    let others = Parties::NODES.without(parties(nodes));
    let mut cut = |from| world.inject(Fault::Cut { from, to: others, both_ways: true });
    Ok([cut(parties(nodes))?, cut(Parties::CLIENTS)?])
}

/// The sleeper, which is the first of the spares, wakes among the others. They were idle when they were saved, and its shard has long
/// gone on elsewhere. The `faults` end then.
fn wake_among_restored(mut world: World, seed: u64, spares: &[usize], faults: &[FaultId]) -> Result<World, Failure> {
    await_idle(&mut world, &spares[1..]).and_then(|()| restore(&mut world, || cluster(6, seed), &spares[1..]))?;
    faults.iter().try_for_each(|&fault| world.heal(fault))?;
    let cuts = confine_callers(&mut world, spares)?;
    world.run_for(3 * SECOND)?;
    assert!(!pays(&mut world)?, "a roster that was left behind has paid");
    cuts.into_iter().try_for_each(|cut| world.heal(cut))?;
    assert!(pays_within(10 * SECOND, &mut world), "the shard does not serve again");
    await_idle(&mut world, spares).map(|()| world)
}

/// To the beginning of their cluster.
fn restore(world: &mut World, start: impl Fn() -> Result<World, Failure>, nodes: &[usize]) -> Result<(), Failure> {
    nodes.iter().try_for_each(|&node| world.revert_machine(node, start()?).map(|()| world.allow_for_revert(node)))
}

/// Bug 2000.
#[test]
fn restored_spares_do_not_revive_the_roster_of_a_shard_that_has_moved_on() {
    assert_spends_once(|seed| {
        let mut world = cluster(6, seed)?;
        let (home, spares) = holders_and_spares(&world);
        assign(&mut world, &home, Intent::Drain).and_then(|()| await_idle(&mut world, &home))?;
        let sleep = isolate(&mut world, spares[0]);
        assert!(pays(&mut world)?);
        assign(&mut world, &home, Intent::Serve).and_then(|()| assign(&mut world, &spares, Intent::Drain))?;
        wake_among_restored(world, seed, &spares, &[sleep])
    });
}

/// Moves the payer to a new shard on the spares, and gives its prefix. Once the split has reached the stage `until`, its leader is cut
/// from the `listeners`, who will hear all that it has sent them again when the two faults end.
fn split_with_echo(world: &mut World, listeners: &[usize], until: Stage) -> Result<(Prefix, [FaultId; 2]), Failure> {
    let (upper, spares) = ("1".parse::<Prefix>().unwrap(), holders_and_spares(world).1);
    assert!(
        upper.contains(AccountId::reserve("PNY".parse().unwrap()).key()),
        "the payer is not in the half that moves"
    );
    let (from, to) = (Parties::node(leader(world)), parties(listeners));
    let echo = world.inject(Fault::Echo { from, to })?;
    world.ask(0, Ask::Split(Prefix::ROOT))?;
    let has_reached = |(_, note): &(_, Note)| matches!(note, Note::Handoff { stage, .. } if *stage == until);
    while !world.take_notes().iter().any(has_reached) {
        world.step(Duration::MAX)?;
    }
    let cut = world.inject(Fault::Cut { from, to, both_ways: false })?;
    world.run_for(2 * SECOND)?;
    assert!(spares.iter().all(|&node| world.replicas(node).len() == 1), "the split has chosen other nodes");
    Ok((upper, [cut, echo]))
}

/// Bug 2000. With `has_echo`, the giver's invitations reach the restored machines again.
fn assert_merged_shard_stays_ended(has_echo: bool) {
    assert_spends_once(|seed| {
        let mut world = cluster(6, seed)?;
        let spares = holders_and_spares(&world).1;
        let (upper, [cut, echo]) =
            split_with_echo(&mut world, if has_echo { &spares[1..] } else { &[] }, Stage::Copying)?;
        let sleep = isolate(&mut world, spares[0]);
        assert!(pays(&mut world)?);
        world.ask(0, Ask::Merge(upper))?;
        wake_among_restored(world, seed, &spares, &[cut, echo, sleep])
    });
}

#[test]
fn nor_do_they_revive_a_shard_that_was_merged_away() {
    assert_merged_shard_stays_ended(false);
}

#[test]
fn nor_do_they_if_the_split_invites_them_again() {
    assert_merged_shard_stays_ended(true);
}

/// Bug 2160. Every first member goes back to before the split, and hears all of it again.
fn assert_a_repeated_split_revives_nothing(formats: Formats, is_archive_away: bool) {
    assert_spends_once(|seed| {
        let start = || World::of_build(formats, Shape::plain(6), seed, trace_level()).map(open_account);
        let mut world = start()?;
        let spares = holders_and_spares(&world).1;
        let (upper, faults) = split_with_echo(&mut world, &spares, Stage::Activated)?;
        assert!(pays(&mut world)?);
        world.ask(0, Ask::Merge(upper)).and_then(|_| await_idle(&mut world, &spares))?;
        restore(&mut world, start, &spares)?;
        if is_archive_away {
            // The judges would end the run before a caller could be answered.
            world.allow_forks();
            world.inject(cut(parties(&spares)))?;
        }
        faults.into_iter().try_for_each(|fault| world.heal(fault))?;
        confine_callers(&mut world, &spares).and_then(|_| world.run_for(SECOND))?;
        assert!(!pays(&mut world)?, "a group that has ended has paid");
        let read = world.ask(0, Ask::Read(AccountId::reserve("PNY".parse().unwrap())))?;
        world.run_for(5 * SECOND)?;
        let reply = &world.calls()[read].reply;
        assert!(
            !matches!(reply, Some((_, client::Reply::Read(Ok(_))))),
            "a group that has ended has answered {reply:?}"
        );
        Ok(world)
    });
}

#[test]
fn nor_do_all_three_if_the_whole_split_is_repeated() {
    for is_archive_away in [false, true] {
        assert_a_repeated_split_revives_nothing(Formats::OF_THIS_BUILD, is_archive_away);
    }
}

/// Format 6 has no way to ask the giver whether its split is still under way. Only the archive would then stop the revived group.
#[test]
#[should_panic(expected = "a group that has ended has answered")]
fn known_bug_2160_nor_do_they_before_the_upgrade() {
    assert_a_repeated_split_revives_nothing(Formats { newest: Format::V6, ..Formats::OF_THIS_BUILD }, true);
}

/// Two of the three holders are down, and so is the only spare. The survivor has been asked to rebuild for so long.
fn awaiting_a_place(seed: u64, asked_for: Duration) -> Result<(World, [usize; 4], [FaultId; 3]), Failure> {
    let mut world = cluster(4, seed)?;
    let (mut holders, spares) = holders_and_spares(&world);
    holders.rotate_left(seed as usize % 3);
    let nodes = [holders[0], holders[1], holders[2], spares[0]];
    let outages = [crash(&mut world, nodes[1])?, crash(&mut world, nodes[2])?, crash(&mut world, nodes[3])?];
    world.run_for(2 * SECOND)?;
    world.rebuild(&nodes[..1], [nodes[0]], asked_for)?;
    Ok((world, nodes, outages))
}

/// The lost voters return after all, and a payment is confirmed by all three. They go again, the survivor is restored, and the
/// spare starts. Under half of the seeds the survivor has lost power at the moment when it was saved.
fn assert_an_overtaken_rebuild_stays_ended(asked_for: impl Fn(u64) -> Duration + Sync) {
    assert_spends_once(|seed| {
        let (mut world, [survivor, lost @ .., _], [first, second, spare]) = awaiting_a_place(seed, asked_for(seed))?;
        if seed % 2 == 1 {
            for node in [survivor, lost[0], lost[1]] {
                world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it))?;
            }
        }
        world.heal(first).and_then(|()| world.heal(second)).and_then(|()| world.run_for(5 * SECOND))?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve once all are back");
        let outages = [crash(&mut world, lost[0])?, crash(&mut world, lost[1])?];
        world.revert_machine(survivor, awaiting_a_place(seed, asked_for(seed))?.0)?;
        world.allow_for_revert(survivor);
        world.heal(spare).and_then(|()| world.run_for(5 * SECOND))?;
        assert!(!pays(&mut world)?, "with seed {seed} the restored survivor has rebuilt the shard");
        assert!(world.replicas(survivor)[0].role != Role::Survivor, "with seed {seed} it still leads alone");
        outages.into_iter().try_for_each(|outage| world.heal(outage))?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 2001.
#[test]
fn a_restored_survivor_does_not_resume_a_rebuild_that_was_overtaken() {
    assert_an_overtaken_rebuild_stays_ended(|_| 3 * SECOND);
}

/// Bug 2001. It is saved before, during or just after its examination.
#[test]
fn nor_does_it_begin_one_on_an_order_that_it_remembers() {
    assert_an_overtaken_rebuild_stays_ended(|seed| (550 + 100 * (seed as u32 / 2)) * MS);
}

/// Bug 2001's fix must not let two survivors depose each other for ever.
#[test]
fn of_two_survivors_that_are_asked_at_the_same_moments_one_rebuilds_the_shard() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape { replicas: 5, ..Shape::plain(8) }, seed, trace_level())?);
        let (holders, _) = holders_and_spares(&world);
        holders[2..].iter().try_for_each(|&node| crash(&mut world, node).map(drop))?;
        world.run_for(2 * SECOND)?;
        let survivors = world.wrecks(world.nodes()).remove(0).survivors;
        for _ in 0..60 {
            survivors.iter().try_for_each(|survivor| world.ask_survivor(survivor).map(drop))?;
            world.run_for(100 * MS)?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the shard is not rebuilt");
        Ok(world)
    });
}

/// Every machine goes back with its memory, to before a payment that the archive has by now. That is beyond the fault model.
fn restore_all(seed: u64, are_clocks_set: bool) -> Result<World, Failure> {
    let mut world = cluster(3, seed)?;
    let saved_at = world.now();
    assert!(pays(&mut world)?);
    world.run_for(30 * SECOND)?;
    world.allow_forks();
    for node in 0..3 {
        world.revert_machine(node, cluster(3, seed)?)?;
        if are_clocks_set {
            world.set_clock_forward(node, world.now() - saved_at)?;
        }
    }
    Ok(world)
}

#[test]
fn a_shard_whose_machines_are_all_restored_answers_nothing_once_their_clocks_are_set() {
    assert_spends_once(|seed| {
        let mut world = restore_all(seed, true)?;
        let read = world.ask(0, Ask::Read(1.into()))?;
        assert!(!pays(&mut world)?, "with seed {seed} it pays");
        assert!(
            !matches!(world.calls()[read].reply, Some((_, client::Reply::Read(Ok(_))))),
            "with seed {seed} it reads"
        );
        assert!(world.replicas(0)[0].outdated, "with seed {seed}");
        Ok(world)
    });
}

#[test]
fn if_their_clocks_are_not_set_it_stops_at_the_next_look_at_the_fence() {
    assert_spends_once(|seed| {
        let mut world = restore_all(seed, false)?;
        world.run_for(2 * SECOND)?;
        assert!(!pays(&mut world)? && world.replicas(0)[0].outdated, "with seed {seed} it still serves");
        Ok(world)
    });
}
