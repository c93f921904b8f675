//! Scribes, on a second machine of each zone, stand in for a replica that is late or away.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::Prefix;
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, FaultId, Parties, Party, Shape, World};
use wire::{Failpoint, Incomplete, Intent, Note, RebuildProgress, Role, Stage};

use crate::{
    archive_access::{cut, leader, open_account, pay},
    crews::{is_ready, pay_for, records},
    forks::{isolate, pays_within},
    lost_members::run_until,
    placement::{Cluster, shape},
    reverted_machines::{assert_spends_once, crash, has_spent_twice, pays},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// A healthy shard takes up to 5 ms. This leaves time for the wait for the last voter, and for the scribes' round.
const TWO_ROUNDS: Duration = Duration::from_millis(12);

/// The nodes that this node's replica has as scribes.
fn scribes_at(world: &World, node: usize) -> Vec<usize> {
    let scribes = world.scribing(node).into_iter().flat_map(|it| it.scribes).flat_map(|(_, scribes)| scribes);
    scribes.map(|scribe| Party::node_at(&scribe.addr)).collect()
}

fn has_post(world: &World, node: usize) -> bool {
    world.scribing(node).is_some_and(|it| !it.posts.is_empty())
}

/// One shard in three zones. Gives its voters, with the leader first, and the scribe in the zone of each.
fn cluster_of(shape: Shape, seed: u64) -> Result<(World, [usize; 3], [usize; 3]), Failure> {
    let mut world = open_account(World::new(Shape { zones: 3, ..shape }, seed, crate::fixtures::trace_level())?);
    world.run_for(3 * SECOND)?;
    let first = leader(&world);
    let in_zone = |nodes: &[usize], place| *nodes.iter().find(|&&node| node % 3 == (first + place) % 3).unwrap();
    let voters = Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty()));
    let [voters, scribes] = [voters, scribes_at(&world, first)].map(|nodes| [0, 1, 2].map(|it| in_zone(&nodes, it)));
    Ok((world, voters, scribes))
}

pub fn cluster(seed: u64) -> Result<(World, [usize; 3], [usize; 3]), Failure> {
    cluster_of(Shape::plain(6), seed)
}

pub fn heal(world: &mut World, faults: impl IntoIterator<Item = FaultId>) -> Result<(), Failure> {
    faults.into_iter().try_for_each(|fault| world.heal(fault))
}

fn destroy(world: &mut World, nodes: impl IntoIterator<Item = usize>) -> Result<(), Failure> {
    let wipe = |node| Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
    let faults = Result::<Vec<_>, _>::from_iter(nodes.into_iter().map(|node| world.inject(wipe(node))))?;
    heal(world, faults)
}

fn assert_pays_fast(world: &mut World, seed: u64) -> Result<(), Failure> {
    (0..20).try_for_each(|_| {
        assert!(pays_within(TWO_ROUNDS, world), "with seed {seed} a payment waits");
        world.run_for(100 * MS)
    })
}

/// Whoever is away, and however it went.
#[test]
fn a_shard_serves_without_one_node_and_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, voters, _) = cluster(seed)?;
        let node = voters[seed as usize % 2];
        world.inject(cut(Parties::NODES))?;
        match seed / 2 % 4 {
            0 => crash(&mut world, node)?,
            1 => isolate(&mut world, node),
            2 => world.inject(Fault::Stop(node))?,
            _ => world.inject(Fault::Pause { node, suspended: false })?,
        };
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits");
        assert_pays_fast(&mut world, seed).map(|()| world)
    });
}

/// The split's new group has no scribes yet.
#[test]
#[should_panic(expected = "the range is still sealed")]
fn known_bug_2720_a_split_ends_without_one_node_and_the_archive() {
    let (mut world, ..) = cluster(0).unwrap();
    world.inject(cut(Parties::NODES)).unwrap();
    let seal = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(SECOND)).unwrap();
    let node = world.nodes().find(|&node| world.replicas(node).iter().any(|it| it.marker.is_none())).unwrap();
    world.inject(Fault::Pause { node, suspended: false }).and_then(|_| world.heal(seal)).unwrap();
    world.run_for(2 * SECOND).unwrap();
    // These accounts are in both halves.
    let reads = Vec::from_iter((1..=16).map(|id| world.ask(0, Ask::Read(id.into())).unwrap()));
    world.run_for(SECOND).unwrap();
    assert!(reads.into_iter().all(|call| !world.calls()[call].is_open()), "the range is still sealed after 3 s");
}

/// Without scribes these are bugs 621 and 931.
#[test]
fn it_does_beside_an_archive_that_hangs_if_that_node_reboots_or_returns_empty() {
    assert_spends_once(|seed| {
        let (mut world, voters, _) = cluster(seed)?;
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 })?;
        let (node, damage) = (voters[seed as usize % 2], (seed >= 10).then_some(Damage::Wipe));
        let absence = world.inject(Fault::Crash { node, loses_power: true, damage })?;
        world.run_for(SECOND).and_then(|()| world.heal(absence))?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits");
        assert_pays_fast(&mut world, seed).map(|()| world)
    });
}

/// Bug 2045. The fence is in the archive, which refuses, or fails only after a long time.
fn lose_both_stores(world: &mut World, seed: u64) -> Result<(), Failure> {
    world.keep_fence_in_the_archive();
    let delay = [MS, 3 * SECOND][seed as usize / 10];
    world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 1.0 })?;
    (0..world.nodes().count()).try_for_each(|node| world.supervise(node))?;
    world.run_for(5 * SECOND)
}

/// The machine is back before, during or after the failover. In the end no machine of its zone is left to take a replacement.
#[test]
#[ignore = "long"]
fn so_it_does_through_one_reboot_of_its_leader_after_another() {
    assert_spends_once(|seed| {
        let (mut world, ..) = cluster_of(Shape::plain(6 + seed as usize % 2 * 3), seed)?;
        lose_both_stores(&mut world, seed)?;
        for away in [0, 2000, 100, 200, 500, 150] {
            let absence = world.inject(Fault::Crash { node: leader(&world), loses_power: true, damage: None })?;
            pay(&mut world);
            world.run_for(away * MS).and_then(|()| world.heal(absence))?;
            assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits after {away} ms");
            for _ in 0..50 {
                assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits for its repair");
                world.run_for(100 * MS)?;
            }
        }
        Ok(world)
    });
}

#[test]
#[ignore = "long"]
fn every_shard_serves_once_a_zone_is_back_from_a_reboot_though_both_stores_are_away() {
    (0..20).into_par_iter().for_each(|seed| {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6 + seed as usize % 2 * 3) }, 4, seed).with_accounts();
        lose_both_stores(&mut cluster.world, seed).unwrap();
        for (zone, away) in [(0, 4), (1, 12), (2, 0)] {
            let outage = cluster.strike_zone(zone, |node| Fault::Crash { node, loses_power: true, damage: None });
            cluster.flood_until(20, away * SECOND, |_| false);
            cluster.heal(&outage);
            cluster.run(SECOND);
            assert!(cluster.p99(SECOND / 4) < SECOND / 4, "with seed {seed} a shard waits after zone {zone}'s reboot");
            cluster.run(2 * SECOND);
        }
    });
}

#[test]
fn a_killed_leader_is_replaced_and_then_repaired_with_no_mark() {
    assert_spends_once(|seed| {
        let (mut world, [first, ..], _) = cluster(seed)?;
        let marks = world.log_marks_written();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.0 })?;
        crash(&mut world, first)?;
        assert!(pays_within(60 * MS, &mut world), "with seed {seed} the failover is slow");
        pay_for(15 * SECOND, &mut world)?;
        assert!(is_ready(&mut world)?, "with seed {seed} the shard is not repaired");
        assert_eq!((world.log_marks_written() - marks, records(&mut world)), (0, vec![]), "with seed {seed}");
        Ok(world)
    });
}

#[test]
fn a_straggler_delays_no_payment_though_the_trouble_moves() {
    assert_spends_once(|seed| {
        let (mut world, [_, followers @ ..], _) = cluster(seed)?;
        let marks = world.log_marks_written();
        for node in [followers, followers].concat() {
            let faults = [Fault::SlowDisk { node, delay: 20 * MS }, Fault::Distant { node, delay: 20 * MS }];
            let trouble = world.inject(faults[seed as usize % 2])?;
            assert_pays_fast(&mut world, seed).and_then(|()| world.heal(trouble))?;
        }
        assert_eq!(world.log_marks_written(), marks, "with seed {seed}");
        Ok(world)
    });
}

/// That holds again as soon as a straggler has recovered.
#[test]
fn a_healthy_shard_only_reads_its_scribes_pages_every_few_seconds() {
    let (mut world, [first, node, _], _) = cluster(0).unwrap();
    let trouble = world.inject(Fault::SlowDisk { node, delay: 20 * MS }).unwrap();
    pay_for(SECOND, &mut world).and_then(|()| world.heal(trouble)).and_then(|()| pay_for(SECOND, &mut world)).unwrap();
    world.count_traffic();
    pay_for(10 * SECOND, &mut world).unwrap();
    assert_eq!(world.traffic(first).unwrap()["to_scribe"].messages, 9);
}

#[test]
fn a_shard_without_a_zone_dismisses_its_scribes_and_enlists_them_again_on_its_return() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        let zone = seed as usize % 2;
        let outage = [voters[zone], scribes[zone]].map(|node| match seed / 2 % 2 {
            0 => crash(&mut world, node).unwrap(),
            _ => isolate(&mut world, node),
        });
        if seed < 10 {
            pay_for(3 * SECOND, &mut world)?
        } else {
            world.run_for(3 * SECOND)?
        }
        assert_eq!((records(&mut world), scribes_at(&world, voters[2])), (vec![1], vec![]), "with seed {seed}");
        let more = [world.inject(cut(Parties::NODES))?, crash(&mut world, scribes[2])?];
        assert!(pays(&mut world)? && pays_within(5 * MS, &mut world), "with seed {seed} a payment waits");
        heal(&mut world, [outage, more].concat()).and_then(|()| world.run_for(5 * SECOND))?;
        assert_eq!(scribes_at(&world, voters[2]).len(), 3, "with seed {seed}");
        Ok(world)
    });
}

/// Bug 2037. Each mark takes up to 50 ms. A leader's silence is first judged by its followers, which takes up to a quarter of a second.
#[test]
fn a_zone_that_falls_silent_is_recorded_as_out_with_one_of_the_first_marks() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 50 * MS, failing: 0.0 })?;
        pay_for(SECOND, &mut world)?;
        let (zone, marks) = (seed as usize % 2, world.log_marks_written());
        for node in [voters[zone], scribes[zone]] {
            world.inject(Fault::Crash { node, loses_power: true, damage: None })?;
        }
        pay_for([400, 250][zone] * MS, &mut world)?;
        assert_eq!(records(&mut world), [1], "with seed {seed}");
        assert_pays_fast(&mut world, seed)?;
        assert!(
            zone > 0 || world.log_marks_written() - marks == 1,
            "with seed {seed} the winner has stored more marks"
        );
        Ok(world)
    });
}

/// The payment is on two replicas and the scribes, and has no mark. A replica and a scribe then forget it.
fn swap_holder_for_laggard(
    seed: u64,
    meanwhile: impl FnOnce(&mut World, usize) -> Vec<FaultId>,
) -> Result<World, Failure> {
    let (mut world, [mut reverted, mut holder, laggard], scribes) = cluster(seed)?;
    if seed % 2 == 1 {
        (reverted, holder) = (holder, reverted);
    }
    let [forgetful, sound] = [0, 1].map(|place| scribes[(place + seed as usize / 2) % 3]);
    let lag = isolate(&mut world, laggard);
    assert!(pays(&mut world)?);
    let mut faults = meanwhile(&mut world, sound);
    faults.push(isolate(&mut world, holder));
    world.allow_forks();
    [reverted, forgetful].into_iter().try_for_each(|node| world.revert_machine(node, cluster(seed)?.0))?;
    world.heal(lag)?;
    assert!(!pays(&mut world)?, "with seed {seed} they have confirmed a payment");
    heal(&mut world, faults)?;
    assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
    Ok(world)
}

#[test]
fn a_reverted_replica_a_reverted_scribe_and_a_laggard_confirm_nothing() {
    assert_spends_once(|seed| swap_holder_for_laggard(seed, |_, _| Vec::new()));
}

#[test]
fn nor_do_they_while_a_sound_scribe_is_away_or_after_its_restart() {
    assert_spends_once(|seed| swap_holder_for_laggard(seed, |world, node| vec![isolate(world, node)]));
    let reboot = |world: &mut World, node| {
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it)).unwrap();
        Vec::new()
    };
    assert_spends_once(|seed| swap_holder_for_laggard(seed, reboot));
}

/// One scribe has missed the payment, and another forgets it. They must not be taken for all three.
#[test]
fn a_payment_that_one_scribe_has_missed_needs_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [holder, reverted, laggard], [absent, forgetful, sound]) = cluster(seed)?;
        let (outage, lags) = (world.inject(cut(Parties::NODES))?, [laggard, absent].map(|it| isolate(&mut world, it)));
        assert!(!pays_within(100 * MS, &mut world), "with seed {seed} two scribes have stood in");
        world.heal(outage)?;
        assert!(pays(&mut world)?);
        world.allow_forks();
        [holder, sound].into_iter().for_each(|node| _ = isolate(&mut world, node));
        [reverted, forgetful].into_iter().try_for_each(|node| world.revert_machine(node, cluster(seed)?.0))?;
        heal(&mut world, lags)?;
        assert!(!pays(&mut world)?, "with seed {seed} they have confirmed a payment");
        Ok(world)
    });
}

/// Its successor has been elected by the scribes alone, so the archive has nothing against it.
#[test]
fn a_leader_that_lacks_its_scribes_confirms_nothing_with_a_reverted_follower_and_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [first, followers @ ..], _) = cluster(seed)?;
        let sleep = world.inject(Fault::Pause { node: first, suspended: true })?;
        world.run_for(SECOND)?;
        assert!(pays(&mut world)?);
        world.allow_forks();
        let reverted = followers[seed as usize % 2];
        world.revert_machine(reverted, cluster(seed)?.0)?;
        let pair = Parties::from_iter([first, reverted].map(Party::Node));
        world.inject(Fault::Cut { from: pair, to: Parties::NODES.without(pair), both_ways: true })?;
        world.heal(sleep)?;
        assert!(!pays(&mut world)?, "with seed {seed} they have confirmed a payment");
        Ok(world)
    });
}

/// The scribes would know nothing of that mark, and elect the laggard and a reverted follower.
#[test]
fn a_leader_that_lacks_its_scribes_confirms_nothing_with_a_follower_and_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [first, follower, laggard], scribes) = cluster(seed)?;
        let to = scribes.map(Party::Node).into_iter().collect();
        world.inject(Fault::Cut { from: Parties::node(first), to, both_ways: true })?;
        let lag = world.inject(Fault::Lag(laggard))?;
        pays_within(100 * MS, &mut world);
        isolate(&mut world, first);
        world.allow_forks();
        world.revert_machine(follower, cluster(seed)?.0).and_then(|()| world.heal(lag))?;
        assert!(pays(&mut world)?, "with seed {seed} the others do not go on");
        Ok(world)
    });
}

/// Bug 1500. An idle shard records its crew with no word to the scribes.
#[test]
fn nor_does_its_crew_commit_their_dismissal() {
    assert_spends_once(|seed| {
        let (mut world, [first, follower, laggard], scribes) = cluster(seed)?;
        let to = scribes.map(Party::Node).into_iter().collect();
        world.inject(Fault::Cut { from: Parties::node(first), to, both_ways: true })?;
        let lag = isolate(&mut world, laggard);
        world.run_for(4 * SECOND)?;
        assert!(pays(&mut world)?);
        isolate(&mut world, first);
        world.allow_forks();
        world.revert_machine(follower, cluster(seed)?.0).and_then(|()| world.heal(lag))?;
        pays(&mut world).map(|_| world)
    });
}

/// The rest of bug 1500. The winner may be an old copy, and so commits its first entry on a mere reading of the newest mark.
#[test]
fn nor_does_a_winner_in_doubt() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        scribes.into_iter().try_for_each(|node| crash(&mut world, node).map(drop))?;
        world.run_for(950 * MS).and_then(|()| world.inject(Fault::Lag(voters[2])))?;
        let is_dismissal = |note: &Note| matches!(note, Note::Decided { reason, .. } if reason.starts_with("dismiss"));
        while !world.take_notes().iter().any(|(_, note)| is_dismissal(note)) && world.step(Duration::MAX)? {}
        world.run_for(20 * MS)?;
        let cuts = voters.map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap());
        heal(&mut world, cuts).and_then(|()| world.run_for(3 * SECOND))?;
        let are_bound = voters.iter().all(|&node| scribes_at(&world, node).len() == 3);
        assert!(are_bound, "with seed {seed} a bare majority has dismissed the scribes");
        Ok(world)
    });
}

/// It has not yet read their pages, and gives the laggard a rival of what they hold.
#[test]
fn a_reverted_leader_gets_no_rival_tip_taken() {
    assert_spends_once(|seed| {
        let (mut world, [first, holder, laggard], _) = cluster(seed)?;
        let lag = world.inject(Fault::Lag(laggard))?;
        assert!(pays_within(TWO_ROUNDS, &mut world));
        let absence = isolate(&mut world, holder);
        world.allow_forks();
        world.revert_machine(first, cluster(seed)?.0).and_then(|()| world.heal(lag))?;
        for _ in 0..=seed % 3 {
            pay(&mut world);
            world.run_for(MS)?;
        }
        assert!(!pays(&mut world)?, "with seed {seed} it has confirmed a payment");
        world.heal(absence)?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Without scribes, it would have gone on with its follower and the archive. It has led all along, or has just won.
#[test]
fn a_leader_that_reaches_too_few_scribes_gives_way_to_its_follower() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        let [unlucky, lost] = [[0, 2], [1, 0], [2, 0]][seed as usize % 3].map(|place| voters[place]);
        let to = scribes[seed as usize / 10..].iter().map(|&node| Party::Node(node)).collect();
        world.inject(Fault::Cut { from: Parties::node(unlucky), to, both_ways: true })?;
        crash(&mut world, lost)?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits");
        Ok(world)
    });
}

/// Stops a replica and two scribes at once. Gives those faults, and the other replicas.
fn lose_three(seed: u64) -> Result<(World, [FaultId; 3], [usize; 2]), Failure> {
    let (mut world, mut voters, scribes) = cluster(seed)?;
    voters.rotate_left(seed as usize % 2);
    let faults = [voters[0], scribes[0], scribes[1]].map(|node| crash(&mut world, node).unwrap());
    assert!(!pays(&mut world)?, "with seed {seed} a bare majority and one scribe have confirmed a payment");
    let waits = |node| world.replicas(node)[0].role == Role::AwaitsCrew;
    assert!(waits(voters[1]) || waits(voters[2]), "with seed {seed} status shows no wait");
    Ok((world, faults, [voters[1], voters[2]]))
}

/// This is the price of scribes.
#[test]
fn a_shard_without_a_replica_and_two_scribes_waits_for_any_of_them() {
    assert_spends_once(|seed| {
        let (mut world, faults, _) = lose_three(seed)?;
        world.heal(faults[seed as usize % 3])?;
        assert!(pays_within(3 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

#[test]
fn or_for_an_operator() {
    assert_spends_once(|seed| {
        let (mut world, _, nodes) = lose_three(seed)?;
        if seed < 10 {
            nodes.into_iter().try_for_each(|node| world.ask(0, world.trust(node, Prefix::ROOT, false)).map(drop))?;
        } else {
            world.rebuild(&nodes[..1], nodes, 10 * SECOND)?;
        }
        assert!(pays_within(5 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        world.run_for(5 * SECOND)?;
        assert_eq!(scribes_at(&world, nodes[0]), [], "with seed {seed}");
        Ok(world)
    });
}

/// Bug 2701. The scribes and the drained voter fail in a joint roster. The winner's first commit ends that, and leaves no voter lost.
#[test]
fn a_winner_that_bypasses_its_scribes_is_recorded_though_it_inherits_the_end_of_a_move() {
    assert_spends_once(|seed| {
        let (mut world, [first, other, drained], _) = cluster_of(Shape::plain(9), seed)?;
        world.ask(0, Ask::Assign(Party::Node(drained).addr(), Intent::Drain))?;
        run_until(&mut world, |world| world.replicas(first)[0].roster.joint.is_some());
        let scribes = scribes_at(&world, first).into_iter().filter(|&node| world.replicas(node).is_empty());
        for node in Vec::from_iter(scribes.chain([drained])) {
            crash(&mut world, node)?;
        }
        world.run_for(4 * SECOND)?;
        for node in [first, other] {
            world.ask(0, world.trust(node, Prefix::ROOT, false))?;
        }
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        assert_eq!(world.recorded_rebuilds(), 1, "with seed {seed} nothing shuts the lost voter out");
        Ok(world)
    });
}

/// Bug 2102. Its roster may have been left behind before that disk was lost, which only the scribes could show.
#[test]
fn but_not_on_a_word_that_was_meant_for_another_shard() {
    assert_spends_once(|seed| {
        let (mut world, scribes, voters) = cluster(seed)?;
        world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle()).and_then(|()| world.run_for(5 * SECOND))?;
        assert_eq!(scribes_at(&world, voters[0]).len(), 3, "with seed {seed} the payer's shard has no scribes");
        let lost = vec![world.status(voters[2]).unwrap().disk];
        let reboot = world.inject(Fault::Crash { node: scribes[0], loses_power: true, damage: None })?;
        for node in [voters[2], scribes[1], scribes[2]] {
            crash(&mut world, node)?;
        }
        world.heal(reboot).and_then(|()| world.run_for(3 * SECOND))?;
        let other_shard = wire::Trust { prefix: "0".parse().unwrap(), broken_logs: true, lost };
        world.ask(0, Ask::TrustWithout(Party::Node(scribes[0]).addr(), other_shard.into()))?;
        assert!(!pays(&mut world)?, "with seed {seed} the shard has done without its scribes");
        for node in [voters[0], voters[1]] {
            world.ask(0, world.trust(node, "1".parse().unwrap(), false))?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 1501. The operator gives up the only disk that has the payment, which nothing but the scribes show.
#[test]
fn trust_for_an_old_copy_and_a_laggard_undoes_no_payment() {
    assert_spends_once(|seed| {
        let (mut world, [holder, old, laggard], scribes) = cluster(seed)?;
        let lag = isolate(&mut world, laggard);
        world.back_up(old);
        assert!(pays(&mut world)?);
        world.allow_forks();
        world.allow_blind_trust(old);
        for node in scribes {
            world.inject(Fault::Distant { node, delay: 10 * MS })?;
        }
        let mut unplug = |node, damage| world.inject(Fault::Crash { node, loses_power: true, damage });
        let cuts = [lag, unplug(laggard, None)?, unplug(old, Some(Damage::Rollback))?];
        unplug(holder, None)?;
        heal(&mut world, cuts).and_then(|()| world.run_for(3 * SECOND))?;
        for node in [laggard, old] {
            world.ask(0, world.trust(node, Prefix::ROOT, false)).and_then(|_| world.run_for(SECOND))?;
        }
        pays(&mut world).map(|_| world)
    });
}

#[test]
fn a_shard_is_rebuilt_from_the_one_zone_that_is_left() {
    assert_spends_once(|seed| {
        let (mut world, mut voters, mut scribes) = cluster(seed)?;
        [&mut voters, &mut scribes].into_iter().for_each(|nodes| nodes.rotate_left(seed as usize % 2));
        isolate(&mut world, voters[2]);
        assert!(pays(&mut world)?);
        destroy(&mut world, [voters[1], scribes[1], scribes[2]]).and_then(|()| world.run_for(2 * SECOND))?;
        let rebuilt = world.rebuild(&voters[..1], [voters[0], scribes[0]], 15 * SECOND)?;
        assert_eq!(rebuilt, [(Prefix::ROOT, Some(RebuildProgress::Done))], "with seed {seed}");
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// No mark shows that it was late.
#[test]
fn a_survivor_is_refused_if_a_scribe_has_more_and_waits_if_none_answers() {
    assert_spends_once(|seed| {
        let (mut world, [first, second, late], scribes) = cluster(seed)?;
        let lag = isolate(&mut world, late);
        assert!(pays(&mut world)?);
        let [absence, ..] = scribes.map(|node| crash(&mut world, node).unwrap());
        crash(&mut world, first).and_then(|_| crash(&mut world, second)).and_then(|_| world.heal(lag))?;
        assert_eq!(world.rebuild(&[late], [late], 5 * SECOND)?, [(Prefix::ROOT, Some(RebuildProgress::AwaitsScribe))]);
        world.heal(absence)?;
        let refusal = world.rebuild(&[late], [late], 5 * SECOND)?;
        assert_eq!(refusal, [(Prefix::ROOT, Some(RebuildProgress::Refused(Incomplete::Late)))]);
        Ok(world)
    });
}

/// Bug 1762. Without scribes, only an old copy is behind the archive's levels and no log mark.
#[test]
fn a_survivor_that_is_behind_the_archive_is_called_late_and_no_old_copy() {
    assert_spends_once(|seed| {
        let limits = Limits { retry_window: SECOND, ..Limits::default() };
        let (mut world, [first, second, late], scribes) = cluster_of(Shape { limits, ..Shape::plain(6) }, seed)?;
        let lag = world.inject(Fault::Lag(late))?;
        pay_for(5 * SECOND, &mut world)?;
        scribes.into_iter().chain([first, second]).try_for_each(|node| crash(&mut world, node).map(drop))?;
        world.heal(lag)?;
        let refusal = world.rebuild(&[late], [late], 5 * SECOND)?;
        assert_eq!(refusal, [(Prefix::ROOT, Some(RebuildProgress::Refused(Incomplete::Late)))], "with seed {seed}");
        Ok(world)
    });
}

/// The lost pair was only cut off, with two of the scribes. It then reaches the third, and still no store.
#[test]
fn a_rebuild_shuts_the_lost_pair_out_at_its_one_scribe() {
    assert_spends_once(|seed| {
        let (mut world, [first, second, survivor], [one, other, kept]) = cluster_of(Shape::plain(9), seed)?;
        let lost = Parties::from_iter([first, second, one, other].map(Party::Node));
        // A write that fails may still land.
        let hang = |nodes| Fault::Archive { nodes, delay: 1000 * SECOND, failing: 0.0 };
        let apart = |from: Parties| Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true };
        let split = world.inject(hang(lost)).and_then(|_| world.inject(apart(lost)))?;
        world.rebuild(&[survivor], [survivor], 15 * SECOND)?;
        assert!(pays(&mut world)?, "with seed {seed} the shard is not rebuilt");
        let with_scribe = Parties::from_iter([first, second, one, other, kept].map(Party::Node));
        world
            .inject(hang(with_scribe))
            .and_then(|_| world.inject(apart(with_scribe)))
            .and_then(|_| world.heal(split))?;
        let applied = world.replicas(first)[0].applied;
        world.run_for(5 * SECOND)?;
        assert!(world.replicas(first).iter().all(|it| it.applied == applied), "with seed {seed} the lost pair commits");
        Ok(world)
    });
}

#[test]
fn a_scribe_that_is_dead_or_wiped_is_replaced_and_the_cluster_is_not_ready_until_then() {
    assert_spends_once(|seed| {
        let (mut world, [first, ..], scribes) = cluster_of(Shape::plain(9), seed)?;
        let node = scribes[seed as usize % 3];
        assert!(is_ready(&mut world)?);
        if seed < 10 {
            isolate(&mut world, node);
            assert!(!is_ready(&mut world)?, "with seed {seed} the cluster is ready without a scribe");
        } else {
            destroy(&mut world, [node])?;
        }
        world.run_for(10 * SECOND)?;
        assert!(is_ready(&mut world)?, "with seed {seed} the cluster is not ready again");
        world.inject(cut(Parties::NODES)).and_then(|_| crash(&mut world, first))?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the new scribes do not stand in");
        Ok(world)
    });
}

/// All three go at once, and a replica follows.
#[test]
fn a_scribes_node_has_left_or_is_released_only_once_its_shard_does_without_it() {
    assert_spends_once(|seed| {
        let (mut world, voters, scribes) = cluster(seed)?;
        let deadline = world.now() + 2 * SECOND;
        let mut releases = Vec::new();
        for node in scribes {
            match seed % 2 {
                0 => world.set_notice(node, true),
                _ => releases.push(world.ask(0, Ask::Assign(Party::Node(node).addr(), Intent::Released))?),
            }
        }
        for (place, node) in scribes.into_iter().enumerate() {
            let is_released =
                |world: &World| matches!(world.calls()[releases[place]].reply, Some((_, Reply::Done(Ok(())))));
            while !if releases.is_empty() { world.has_left(node)? } else { is_released(&world) } {
                assert!(world.now() < deadline, "with seed {seed} a scribe cannot go");
                world.run_for(MS)?;
            }
            assert!(!has_post(&world, node));
            crash(&mut world, node)?;
        }
        crash(&mut world, voters[seed as usize / 2 % 2])?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits for its scribes");
        Ok(world)
    });
}

#[test]
fn posts_end_with_their_shard_or_its_need_of_them() {
    let (mut world, _, scribes) = cluster(0).unwrap();
    let posts = |world: &World| world.nodes().flat_map(|node| world.scribing(node).unwrap().posts).count();
    for (ask, shards) in [(Ask::Split(Prefix::ROOT), 2), (Ask::Merge(Prefix::ROOT.halves().unwrap()[0]), 1)] {
        world.ask(0, ask).and_then(|_| world.run_for(5 * SECOND)).unwrap();
        assert_eq!(posts(&world), 3 * shards);
    }
    let absence = crash(&mut world, scribes[0]).unwrap();
    world.run_for(10 * SECOND).unwrap();
    world.ask(0, Ask::Assign(Party::Node(scribes[1]).addr(), Intent::Drain)).unwrap();
    world.heal(absence).and_then(|()| world.run_for(25 * SECOND)).unwrap();
    assert_eq!(posts(&world), 0);
}

fn with_short_logs() -> Shape {
    let limits = Limits { log_bytes: 10_000, tail_bytes: 1000, slice_records: 4, ..Limits::default() };
    Shape { limits, ..Shape::plain(6) }
}

/// The entry that enlisted them is long gone from every log.
#[test]
fn snapshots_keep_the_scribes() {
    assert_spends_once(|seed| {
        let (mut world, [first, second, laggard], scribes) = cluster_of(with_short_logs(), seed)?;
        let (enlisted, absence) = (scribes_at(&world, first), crash(&mut world, laggard)?);
        pay_for(4 * SECOND, &mut world).and_then(|()| world.heal(absence)).and_then(|()| world.run_for(2 * SECOND))?;
        assert_eq!(scribes_at(&world, laggard), enlisted, "with seed {seed}");
        for node in [laggard, second].into_iter().chain(scribes) {
            crash(&mut world, node).and_then(|it| world.heal(it)).and_then(|()| world.run_for(300 * MS))?;
            assert!(scribes_at(&world, node) == enlisted || has_post(&world, node), "with seed {seed}");
        }
        world.inject(cut(Parties::NODES)).and_then(|_| crash(&mut world, first))?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the scribes do not stand in");
        Ok(world)
    });
}

/// A node's own replicas fill its log, and its posts do not change meanwhile.
#[test]
fn a_checkpoint_keeps_the_posts() {
    let (mut world, ..) = cluster_of(with_short_logs(), 0).unwrap();
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(3 * SECOND)).unwrap();
    pay_for(4 * SECOND, &mut world).unwrap();
    for node in 0..6 {
        let posts = world.scribing(node).unwrap().posts;
        crash(&mut world, node).and_then(|it| world.heal(it)).and_then(|()| world.run_for(300 * MS)).unwrap();
        assert_eq!((posts.len(), world.scribing(node).unwrap().posts[0].id), (1, posts[0].id));
    }
}

/// Pays among faults of nodes, zones, links and the archive. They last long enough for scribes and crews to come and go.
pub fn stir(world: &mut World, faults: &mut Vec<FaultId>, rng: &mut SmallRng) -> Result<(), Failure> {
    for _ in 0..rng.random_range(1..8) {
        let voters = Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty()));
        let node = if rng.random() { *voters.choose(rng).unwrap() } else { rng.random_range(0..6) };
        let (from, to) = (Parties::node(node), Parties::node(rng.random_range(0..6)));
        match rng.random_range(0..22) {
            0 => faults.push(isolate(world, node)),
            1 => faults.push(crash(world, node)?),
            2 => faults.extend([node, (node + 3) % 6].map(|node| isolate(world, node))),
            3 => faults.push(world.inject(Fault::Stop(node))?),
            4 | 5 => faults.push(world.inject(Fault::Lag(node))?),
            6 => faults.push(world.inject(Fault::Cut { from, to, both_ways: rng.random() })?),
            7 => faults.push(world.inject(Fault::Echo { from, to })?),
            8 => faults.push(world.inject(cut(Parties::NODES))?),
            9 => faults.push(world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.3 })?),
            10 => {
                // It reaches only one other node.
                let to = Parties::NODES.without(from).without(Parties::node(*voters.choose(rng).unwrap()));
                faults.push(world.inject(Fault::Cut { from, to, both_ways: true })?)
            }
            _ if !faults.is_empty() => world.heal(faults.remove(rng.random_range(0..faults.len())))?,
            _ => {}
        }
        if rng.random_ratio(3, 4) {
            pay(world);
        }
        let longest: f64 = if rng.random_ratio(1, 3) { 2500.0 } else { 50.0 };
        world.run_for(MS.mul_f64(longest.powf(rng.random::<f64>().sqrt())))?;
    }
    Ok(())
}

/// Both machines of a zone go back, each to a moment of its own, and then do so again. Gives whether any scribe had a tip before that.
fn revert_a_zone_at_random(seed: u64) -> Result<bool, Failure> {
    let after = |stirs| {
        let shape = if seed % 4 == 3 { with_short_logs() } else { Shape::plain(6) };
        let (mut world, mut faults, mut rng) = (cluster_of(shape, seed)?.0, Vec::new(), SmallRng::seed_from_u64(seed));
        (0..stirs).try_for_each(|_| stir(&mut world, &mut faults, &mut rng)).map(|()| (world, faults, rng))
    };
    let (mut world, mut faults, mut rng) = after(2)?;
    let posts = world.nodes().filter_map(|node| world.scribing(node)).flat_map(|it| it.posts);
    let has_had_tip = posts.into_iter().any(|post| post.page.tip.index > 0);
    let zone = if rng.random() { cluster(seed)?.1[0] % 3 } else { rng.random_range(0..3) };
    world.allow_forks();
    for _ in 0..2 {
        if rng.random() {
            heal(&mut world, faults.drain(..))?;
            faults.push(isolate(&mut world, rng.random_range(0..6)));
        }
        for node in [zone, zone + 3] {
            world.revert_machine(node, after(rng.random_range(0..2))?.0)?;
        }
        stir(&mut world, &mut faults, &mut rng)?;
    }
    heal(&mut world, faults).and_then(|()| world.run_for(5 * SECOND))?;
    let serves = pays(&mut world)?;
    // Each node is away in turn, so that the others show what they hold.
    for node in 0..6 {
        let absence = isolate(&mut world, node);
        pays(&mut world).and_then(|_| world.heal(absence)).and_then(|()| world.run_for(SECOND))?;
    }
    assert!(!has_spent_twice(&world), "seed {seed}: a balance was spent twice");
    let states = world.nodes().flat_map(|node| world.replicas(node)).map(|it| (it.role, it.term, it.outdated));
    assert!(serves, "seed {seed}: the shard does not serve again: {:?}", Vec::from_iter(states));
    Ok(has_had_tip)
}

#[test]
#[ignore = "long"]
fn a_zone_may_be_reverted_twice_while_scribes_and_crews_come_and_go() {
    let play = |seed| revert_a_zone_at_random(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let seeds = crate::fixtures::chosen_seeds().unwrap_or(0..1000).into_par_iter();
    let ends: Vec<_> = seeds.map(|seed| (seed, std::panic::catch_unwind(|| play(seed)).ok())).collect();
    let failed = Vec::from_iter(ends.iter().filter(|it| it.1.is_none()).map(|it| it.0));
    assert!(failed.is_empty(), "it failed under the seeds {failed:?}");
    assert!(ends.iter().filter(|it| it.1 == Some(true)).count() >= ends.len() / 3, "few seeds have used their scribes");
}
