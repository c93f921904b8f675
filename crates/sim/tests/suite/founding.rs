//! Machines reboot before the first shard has all its replicas.

use std::time::Duration;

use client::Ask;
use sim::{Damage, Failure, Fault, FaultId, Parties, Shape, World};

use crate::{
    archive_access::open_account,
    reverted_machines::{assert_spends_once, crash, pays},
    scribes::heal,
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn unplug(world: &mut World, node: usize, damage: Option<Damage>) -> Result<FaultId, Failure> {
    world.inject(Fault::Crash { node, loses_power: true, damage })
}

/// So many nodes run for a while, and then lose power. All are then switched on together.
fn assert_serves_after_a_power_cut_of(running: usize, replicas: u8) {
    assert_spends_once(|seed| {
        let shape = Shape { replicas, ..Shape::plain(replicas.into()) };
        let mut world = World::new(shape, seed, crate::fixtures::trace_level())?;
        let mut faults = Vec::from_iter((running..replicas.into()).map(|node| crash(&mut world, node).unwrap()));
        world.run_for(2 * SECOND)?;
        faults.extend((0..running).map(|node| unplug(&mut world, node, None).unwrap()));
        heal(&mut world, faults).and_then(|()| world.run_for(5 * SECOND))?;
        let is_whole = world.nodes().all(|node| world.replicas(node).iter().any(|it| it.vouched));
        assert!(is_whole, "with seed {seed} the shard waits for an operator");
        world = open_account(world);
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve");
        Ok(world)
    });
}

#[test]
fn a_founder_that_has_rebooted_alone_needs_no_operator() {
    assert_serves_after_a_power_cut_of(1, 3);
}

#[test]
fn nor_does_most_of_a_full_roster() {
    assert_serves_after_a_power_cut_of(2, 3);
    assert_serves_after_a_power_cut_of(3, 5);
}

/// Bug 2501. The power goes while the last voter's promotion is in the logs, and not every one of them has applied it.
#[test]
fn nor_does_a_roster_whose_last_voter_is_being_promoted() {
    assert_spends_once(|seed| {
        let nodes = if seed < 14 { 3 } else { 5 };
        let shape = Shape { replicas: nodes as u8, ..Shape::plain(nodes) };
        let mut world = World::new(shape, seed, crate::fixtures::trace_level())?;
        let late = crash(&mut world, nodes - 1)?;
        world.run_for(2 * SECOND)?;
        let distance = world.inject(Fault::Distant { node: 0, delay: 30 * MS })?;
        world.heal(late)?;
        // The founder proposes the promotion at a tick soon after the newcomer has its copy.
        let has_copy = (0..20_000).any(|_| {
            world.run_for(MS).unwrap();
            world.replicas(nodes - 1).iter().any(|it| it.applied > 0)
        });
        assert!(has_copy, "with seed {seed}");
        world.run_for((seed as u32 % 14 + 1) * 20 * MS)?;
        let cuts = Vec::from_iter((0..nodes).map(|node| unplug(&mut world, node, None).unwrap()));
        heal(&mut world, [cuts, vec![distance]].concat()).and_then(|()| world.run_for(5 * SECOND))?;
        assert!(world.replicas(0)[0].vouched, "with seed {seed} the shard waits for an operator");
        world = open_account(world);
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve");
        Ok(world)
    });
}

/// Bug 2471. n1 fails once it has acknowledged n2's promotion, and never hears that this is committed. The other two pay.
/// The founder is then put back, with its memory, to before n2 came, and n2 is away for a while.
#[test]
fn a_voter_that_has_promoted_a_third_is_not_unopposed_without_it() {
    assert_spends_once(|seed| {
        let mut world = World::new(Shape::plain(3), seed, crate::fixtures::trace_level())?;
        let late = crash(&mut world, 2)?;
        world.run_for(2 * SECOND)?;
        world.back_up_with_memory(0);
        let distance = world.inject(Fault::Distant { node: 1, delay: SECOND / 100 })?;
        world.heal(late)?;
        let is_promoted = (0..20_000).any(|_| {
            world.run_for(SECOND / 1000).unwrap();
            world.replicas(0)[0].roster.voters.len() == 3
        });
        assert!(is_promoted && world.replicas(1)[0].roster.voters.len() == 2, "with seed {seed}");
        let failure = crash(&mut world, 1)?;
        world.heal(distance).and_then(|()| world.run_for(2 * SECOND))?;
        let currency = "PNY".parse().unwrap();
        for ask in [Ask::Issue(currency, 1_000_000.try_into().unwrap()), Ask::Open(1.into(), currency)] {
            world.ask(0, ask).and_then(|_| world.run_for(SECOND))?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the founder and the third do not serve");
        let away = crash(&mut world, 2)?;
        let revert = world.inject(Fault::Crash { node: 0, loses_power: false, damage: Some(Damage::Rollback) })?;
        heal(&mut world, vec![revert, failure]).and_then(|()| world.run_for(5 * SECOND))?;
        world.heal(away).and_then(|()| world.run_for(15 * SECOND))?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve");
        Ok(world)
    });
}

/// Both may be old copies.
#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_bug_2421_nor_do_two_of_five() {
    assert_serves_after_a_power_cut_of(2, 5);
}

/// It hears from no node that knows better.
#[test]
fn a_copy_of_the_founders_folder_from_before_anybody_joined_founds_nothing_again() {
    assert_spends_once(|seed| {
        let mut world = World::new(Shape::plain(5), seed, crate::fixtures::trace_level())?;
        world.back_up(0);
        world = open_account(world);
        let holders = Vec::from_iter((1..5).filter(|&node| !world.replicas(node).is_empty()));
        holders.into_iter().try_for_each(|node| crash(&mut world, node).map(drop))?;
        let restore = unplug(&mut world, 0, Some(Damage::Rollback))?;
        world.inject(Fault::Cut { from: Parties::NODES, to: Parties::node(0), both_ways: false })?;
        world.heal(restore).and_then(|()| world.run_for(5 * SECOND))?;
        let copy = &world.replicas(0)[0];
        assert_eq!((copy.roster.voters.len(), copy.term), (1, 1), "with seed {seed} the copy has been elected");
        Ok(world)
    });
}
