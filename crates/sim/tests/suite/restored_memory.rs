//! Machines go back, with their memory, to moments at which they were idle, were making a replica, or had an operator's word.

use std::time::Duration;

use client::Ask;
use ledger::{AccountId, Prefix};
use sim::{Failure, Fault, FaultId, Parties, Party, Shape, World};
use wire::{Intent, Role};

use crate::{
    archive_access::open_account,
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

/// The sleeper wakes among the others, which were idle when they were saved. Its shard has long gone on elsewhere.
fn wake_among_restored(
    mut world: World,
    snapshot: impl Fn() -> Result<World, Failure>,
    (spares, sleep): (&[usize], FaultId),
    echo: Option<FaultId>,
) -> Result<World, Failure> {
    let restored = &spares[1..];
    await_idle(&mut world, restored)?;
    let cuts = confine_callers(&mut world, spares)?;
    for &node in restored {
        world.revert_machine(node, snapshot()?)?;
        world.allow_for_revert(node);
    }
    echo.into_iter().chain([sleep]).try_for_each(|fault| world.heal(fault))?;
    world.run_for(3 * SECOND)?;
    assert!(!pays(&mut world)?, "a roster that was left behind has paid");
    cuts.into_iter().try_for_each(|cut| world.heal(cut))?;
    assert!(pays_within(10 * SECOND, &mut world), "the shard does not serve again");
    await_idle(&mut world, spares).map(|()| world)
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
        wake_among_restored(world, || cluster(6, seed), (&spares, sleep), None)
    });
}

/// Gives the prefix of the new shard, which has the payer.
fn split_onto_spares(world: &mut World, spares: &[usize]) -> Result<Prefix, Failure> {
    let payer = AccountId::reserve("PNY".parse().unwrap()).key();
    let upper: Prefix = "1".parse().unwrap();
    assert!(upper.contains(payer), "the payer is not in the half that moves");
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle())?;
    assert!(spares.iter().all(|&node| world.replicas(node).len() == 1), "the split has chosen other nodes");
    Ok(upper)
}

/// Bug 2000. With `has_echo`, all that the giver has sent to the spares comes again, and so do the first members' invitations.
fn assert_merged_shard_stays_ended(has_echo: bool) {
    assert_spends_once(|seed| {
        let mut world = cluster(6, seed)?;
        let (home, spares) = holders_and_spares(&world);
        let echo = Fault::Echo { from: parties(&home), to: parties(&spares[1..]) };
        let echo = has_echo.then(|| world.inject(echo)).transpose()?;
        let split = split_onto_spares(&mut world, &spares)?;
        let sleep = isolate(&mut world, spares[0]);
        assert!(pays(&mut world)?);
        world.ask(0, Ask::Merge(split))?;
        wake_among_restored(world, || cluster(6, seed), (&spares, sleep), echo)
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
