//! The archive cannot stand in for a voter at the node that wins, and the shard must find another way to serve.

use std::time::Duration;

use sim::{Damage, Fault, Parties};

use crate::{
    archive_access::{cut, leader, pay},
    forks::{isolate, pays_within},
    reverted_machines::{assert_spends_once, cluster, crash, leave_beyond_the_log, pays, waive},
};

const SECOND: Duration = Duration::from_secs(1);

/// Bug 717.
#[test]
fn a_shard_serves_if_only_its_shorter_log_is_beside_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [mut winner, mut lost, laggard]) = cluster(seed);
        if seed >= 10 {
            (winner, lost) = (lost, winner);
        }
        let lag = isolate(&mut world, laggard);
        assert!(pays(&mut world)? && pays(&mut world)?);
        world.inject(cut(Parties::node(winner)))?;
        crash(&mut world, lost).and_then(|_| world.heal(lag))?;
        assert!(pays_within(2 * SECOND, &mut world), "with seed {seed} the shard waits");
        Ok(world)
    });
}

#[test]
fn so_it_does_if_that_log_needs_a_slow_snapshot() {
    assert_spends_once(|seed| {
        let (mut world, nodes @ [.., laggard]) = cluster(seed);
        let absence = leave_beyond_the_log(&mut world, nodes)?;
        world.run_for(SECOND)?;
        let lost = if seed < 10 { leader(&world) } else { 3 - leader(&world) - laggard };
        world.inject(cut(Parties::node(3 - lost - laggard)))?;
        world.inject(Fault::SlowDisk { node: laggard, delay: SECOND / 20 })?;
        crash(&mut world, lost).and_then(|_| world.heal(absence))?;
        assert!(pays_within(30 * SECOND, &mut world), "with seed {seed} the laggard never leads");
        Ok(world)
    });
}

/// Bug 621. The machine has led or followed. It comes back as it was, on an old copy, or with entries that no other has.
#[test]
fn a_shard_serves_after_each_reboot_though_the_archive_is_away() {
    assert_spends_once(|seed| {
        let mut world = cluster(seed).0;
        world.inject(cut(Parties::NODES))?;
        for round in seed..seed + 9 {
            let node = (leader(&world) + round as usize) % 3;
            let (damage, is_ahead) =
                [(None, false), (Some(Damage::Rollback), false), (None, true)][round as usize / 3 % 3];
            world.back_up(node);
            assert!(pays(&mut world)?);
            let lag = is_ahead.then(|| isolate(&mut world, node));
            pay(&mut world);
            world.run_for(SECOND / 100)?;
            let absence = world.inject(Fault::Crash { node, loses_power: true, damage })?;
            world.run_for(seed as u32 / 10 * 15 * SECOND)?;
            lag.into_iter().chain([absence]).try_for_each(|fault| world.heal(fault))?;
            assert!(pays_within(5 * SECOND, &mut world), "with seed {seed} the shard waits in round {round}");
            world.run_for(SECOND)?;
        }
        Ok(world)
    });
}

/// The rebooted voter is heard, and hears nobody.
#[test]
fn a_shard_that_holds_out_in_vain_can_be_overruled_and_tries_again() {
    assert_spends_once(|seed| {
        let (mut world, [.., node]) = cluster(seed);
        world.inject(cut(Parties::NODES))?;
        let to = Parties::node(node);
        let deafness = world.inject(Fault::Cut { from: Parties::NODES.without(to), to, both_ways: false })?;
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it))?;
        assert!(!pays(&mut world)?, "a bare majority has confirmed a payment");
        world.run_for(5 * SECOND)?;
        if seed < 10 {
            waive(&mut world)?
        } else {
            world.heal(deafness).and_then(|()| world.run_for(20 * SECOND))?
        }
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 740. Two winners that gave way for this could overtake each other's marks for ever.
#[test]
fn a_winner_whose_number_was_taken_by_its_predecessor_waits_for_a_slow_archive() {
    assert_spends_once(|seed| {
        let (mut world, [.., lost]) = cluster(seed);
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 3 * SECOND, failing: 0.0 })?;
        crash(&mut world, lost)?;
        for _ in 0..10 {
            let first = leader(&world);
            pay(&mut world);
            let absence = world.run_for(SECOND / 20).map(|()| isolate(&mut world, first))?;
            world.run_for(SECOND / 2).and_then(|()| world.heal(absence)).and_then(|()| world.run_for(SECOND / 2))?;
            let term = world.replicas(first)[0].term;
            assert!(pays_within(30 * SECOND, &mut world));
            assert_eq!(world.replicas(first)[0].term, term, "with seed {seed} a winner has given way");
        }
        Ok(world)
    });
}

#[test]
#[should_panic(expected = "the shard waits for an archive that hangs")]
fn known_bug_621_a_shard_serves_after_a_reboot_though_the_archive_hangs() {
    let (mut world, [.., node]) = cluster(0);
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 }).unwrap();
    assert!(pays(&mut world).unwrap());
    world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it)).unwrap();
    assert!(pays_within(5 * SECOND, &mut world), "the shard waits for an archive that hangs");
}

#[test]
#[should_panic(expected = "the shard waits beside an empty disk")]
fn known_bug_621_a_shard_serves_after_a_machine_returns_empty_though_the_archive_is_away() {
    let (mut world, [.., node]) = cluster(0);
    world.inject(cut(Parties::NODES)).unwrap();
    assert!(pays(&mut world).unwrap());
    let wipe = Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
    world.inject(wipe).and_then(|it| world.heal(it)).unwrap();
    assert!(pays_within(30 * SECOND, &mut world), "the shard waits beside an empty disk");
}

/// A mark is two requests in turn. The first is under way before the voter counts as out.
#[test]
#[should_panic(expected = "payments have stopped")]
fn known_bug_931_a_reboot_beside_a_very_slow_archive_stops_payments_for_five_seconds_at_most() {
    for seed in 0..10 {
        let (mut world, [.., node]) = cluster(seed);
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 6 * SECOND, failing: 0.0 }).unwrap();
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it)).unwrap();
        assert!((0..3).all(|_| pays_within(5 * SECOND, &mut world)), "payments have stopped");
    }
}
