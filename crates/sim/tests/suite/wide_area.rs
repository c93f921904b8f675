//! Fast failover (promise 8) is owed "over round trips well under 450 ms". Seeded runs try none over 2.5 ms.

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use rayon::prelude::*;
use sim::{Fault, Parties, Shape, World};
use wire::{Note, Role};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// The longest that a read waits when the leader of three loses its power. Nothing else goes wrong, but the archive may be slow.
fn longest_wait(round_trip: Duration, archive_delay: Option<Duration>, seed: u64) -> Duration {
    let shape = Shape { network_latency: round_trip / 2, ..Shape::plain(3) };
    let (mut world, currency) = (World::new(shape, seed, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).unwrap();
    world.settle().unwrap();
    if let Some(delay) = archive_delay {
        world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 }).unwrap();
    }
    let read_for = |world: &mut World, span: Duration| {
        for _ in 0..span.as_millis() / 20 {
            world.ask(0, Ask::Read(AccountId::reserve(currency))).unwrap();
            world.run_for(20 * MS).unwrap();
        }
    };
    read_for(&mut world, 3 * SECOND);
    let node = world.nodes().find(|node| world.replicas(*node)[0].role == Role::Leader).unwrap();
    world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
    // Only calls that begin after the fault count.
    let first = world.calls().len();
    read_for(&mut world, SECOND);
    world.run_for(10 * SECOND).unwrap();
    world.calls()[first..].iter().map(|call| call.reply.as_ref().unwrap().0 - call.start).max().unwrap()
}

fn assert_fast(round_trip: Duration) {
    assert_fast_beside(round_trip, None);
}

fn assert_fast_beside(round_trip: Duration, archive_delay: Option<Duration>) {
    let mut late = Vec::from_iter(
        (0..100).map(|seed| longest_wait(round_trip, archive_delay, seed)).filter(|wait| *wait > SECOND),
    );
    late.sort();
    assert!(late.is_empty(), "{} failovers of 100 took over a second, and the longest {:?}", late.len(), late.last());
}

#[test]
#[ignore = "long"]
fn a_leader_is_replaced_within_a_second_over_round_trips_of_20_ms() {
    assert_fast(20 * MS);
}

#[test]
#[ignore = "long"]
fn a_leader_is_replaced_within_a_second_over_round_trips_of_60_ms() {
    assert_fast(60 * MS);
}

#[test]
#[ignore = "long"]
fn a_leader_is_replaced_within_a_second_over_round_trips_of_100_ms() {
    assert_fast(100 * MS);
}

/// Bug 1360 made one failover in a hundred late, which the hundred seeds above may miss.
#[test]
#[ignore = "long"]
fn so_it_is_in_900_more_failovers() {
    let (wait, seed) = (100..1000).into_par_iter().map(|it| (longest_wait(100 * MS, None, it), it)).max().unwrap();
    assert!(wait <= SECOND, "the failover of seed {seed} took {wait:?}");
}

/// An election, the new leader's first entry, the caller's discovery and its read take about seven round trips.
#[test]
#[ignore = "long"]
#[should_panic(expected = "took over a second")]
fn known_bug_37_a_leader_is_replaced_within_a_second_over_round_trips_of_150_ms() {
    assert_fast(150 * MS);
}

/// Two of five are dead, and only one of the others can reach both of the other voters. It must not keep giving way to them.
#[test]
fn the_only_replica_that_can_win_is_elected_whatever_ties_it_loses() {
    for seed in 0..40 {
        let shape = Shape { replicas: 5, network_latency: 50 * MS, ..Shape::plain(5) };
        let mut world = World::new(shape, seed, 0).unwrap();
        world.settle().and_then(|()| world.run_for(3 * SECOND)).unwrap();
        let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
        let mut others = Vec::from_iter(world.nodes().filter(|&node| node != leader));
        others.rotate_left(seed as usize % 4);
        for node in [leader, others[0]] {
            world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
        }
        let (from, to) = (Parties::node(others[1]), Parties::node(others[2]));
        world.inject(Fault::Cut { from, to, both_ways: true }).unwrap();
        world.take_notes();
        world.run_for(4 * SECOND).unwrap();
        let is_led = world.take_notes().iter().any(|(_, note)| matches!(note, Note::Leads { .. }));
        assert!(is_led, "seed {seed}: no leader was elected in 4 s");
    }
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "took over a second")]
fn known_bug_505_a_leader_is_replaced_within_a_second_though_the_archive_is_slow() {
    assert_fast_beside(100 * MS, Some(500 * MS));
}
