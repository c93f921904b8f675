//! A machine is restored with its memory, and it and a laggard go on without a payment that the third replica has committed.

use std::time::Duration;

use sim::{Damage, Fault, FaultId, Parties, Shape, World};
use wire::{Formats, ReplicaStatus};

use crate::archive_access::{cut, leader, open_account, pay};

const SECOND: Duration = Duration::from_secs(1);

pub fn isolate(world: &mut World, node: usize) -> FaultId {
    let from = Parties::node(node);
    world.inject(Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true }).unwrap()
}

fn restart(world: &mut World, node: usize, damage: Option<Damage>) {
    world.inject(Fault::Crash { node, loses_power: false, damage }).and_then(|crash| world.heal(crash)).unwrap();
}

pub fn pays_within(limit: Duration, world: &mut World) -> bool {
    let deadline = world.now() + limit;
    pay(world);
    while world.calls().last().unwrap().is_open() && world.step(deadline).unwrap() {}
    world.calls().last().unwrap().paid().is_some()
}

/// Gives the node that has the first payment, and its replica as it was. It comes back `away` after the second payment.
fn fork(nodes: usize, formats: Formats, seed: u64, away: Duration) -> (World, usize, ReplicaStatus) {
    let mut world = open_account(World::of_build(formats, Shape::plain(nodes), seed, 0).unwrap());
    let holder = leader(&world);
    let followers = Vec::from_iter(world.nodes().filter(|&it| it != holder && !world.replicas(it).is_empty()));
    world.allow_forks();
    world.discard_log_marks();
    world.inject(cut(Parties::node(holder))).unwrap();
    world.back_up_with_memory(followers[0]);
    let lag = isolate(&mut world, followers[1]);
    assert!(pays_within(SECOND, &mut world));
    let (absence, replica) = (isolate(&mut world, holder), world.replicas(holder).remove(0));
    restart(&mut world, followers[0], Some(Damage::Rollback));
    world.heal(lag).unwrap();
    assert!(pays_within(10 * SECOND, &mut world), "the log has not forked");
    world.run_for(away).and_then(|()| world.heal(absence)).and_then(|()| world.run_for(2 * SECOND)).unwrap();
    (world, holder, replica)
}

#[track_caller]
fn assert_kept_and_stopped(world: &mut World, holder: usize, before: &ReplicaStatus) {
    let is_paid = pays_within(60 * SECOND, world);
    let is_kept = |it: &ReplicaStatus| (it.replica, it.commands) == (before.replica, before.commands) && it.outdated;
    assert!(world.replicas(holder).iter().any(is_kept), "the fork has gone unnoticed");
    assert!(!is_paid, "the shard serves on");
}

#[test]
fn a_contradicted_replica_is_kept_and_stops_its_shard_before_the_upgrade_too() {
    let oldest = Formats::OF_THIS_BUILD.oldest;
    for seed in 0..8 {
        let (mut world, holder, replica) = fork(3, Formats { oldest, newest: oldest }, seed, seed as u32 * SECOND);
        assert_kept_and_stopped(&mut world, holder, &replica);
    }
}

#[test]
fn a_contradicted_replica_outlasts_a_restart_of_every_node_beside_a_spare() {
    for seed in 0..8 {
        let (mut world, holder, replica) = fork(4, Formats::OF_THIS_BUILD, seed, Duration::ZERO);
        isolate(&mut world, holder);
        (0..4).for_each(|node| restart(&mut world, node, None));
        assert_kept_and_stopped(&mut world, holder, &replica);
    }
}

#[test]
#[should_panic(expected = "the fork has gone unnoticed")]
fn known_bug_17_a_contradicted_replica_is_kept_though_it_was_replaced_while_it_was_away() {
    let (mut world, holder, replica) = fork(4, Formats::OF_THIS_BUILD, 0, 60 * SECOND);
    assert_kept_and_stopped(&mut world, holder, &replica);
}
