//! A machine is restored with its memory, and it and a laggard go on without a payment that the third replica has committed.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{Prefix, SetFrozen};
use node::Limits;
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
    fork_among(Shape::plain(nodes), formats, seed, |world| world.run_for(away).unwrap())
}

fn fork_among(
    shape: Shape,
    formats: Formats,
    seed: u64,
    meanwhile: impl FnOnce(&mut World),
) -> (World, usize, ReplicaStatus) {
    fork_losing(|world| assert!(pays_within(SECOND, world)), shape, formats, seed, meanwhile)
}

/// `change` makes what the fork loses.
fn fork_losing(
    change: impl FnOnce(&mut World),
    shape: Shape,
    formats: Formats,
    seed: u64,
    meanwhile: impl FnOnce(&mut World),
) -> (World, usize, ReplicaStatus) {
    let mut world = open_account(World::of_build(formats, shape, seed, 0).unwrap());
    let holder = leader(&world);
    let followers = Vec::from_iter(world.nodes().filter(|&it| it != holder && !world.replicas(it).is_empty()));
    world.allow_forks();
    world.discard_log_marks();
    world.inject(cut(Parties::node(holder))).unwrap();
    world.back_up_with_memory(followers[0]);
    let lag = isolate(&mut world, followers[1]);
    change(&mut world);
    let (absence, replica) = (isolate(&mut world, holder), world.replicas(holder).remove(0));
    restart(&mut world, followers[0], Some(Damage::Rollback));
    world.heal(lag).unwrap();
    assert!(pays_within(10 * SECOND, &mut world), "the log has not forked");
    meanwhile(&mut world);
    world.heal(absence).and_then(|()| world.run_for(2 * SECOND)).unwrap();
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
fn a_contradicted_replica_is_kept_though_it_was_replaced_while_it_was_away() {
    for seed in 0..8 {
        let (mut world, holder, replica) = fork(4, Formats::OF_THIS_BUILD, seed, 60 * SECOND);
        assert_kept_and_stopped(&mut world, holder, &replica);
    }
}

#[test]
fn so_is_one_whose_shard_has_been_split_and_has_moved() {
    let (mut world, holder, replica) = fork_among(Shape::plain(6), Formats::OF_THIS_BUILD, 0, |world| {
        world.run_for(20 * SECOND).unwrap();
        world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(20 * SECOND)).unwrap();
        let mut replicas = world.nodes().flat_map(|node| world.replicas(node));
        assert!(replicas.any(|it| it.marker.is_some_and(|marker| marker.prefix != Prefix::ROOT)));
    });
    assert_kept_and_stopped(&mut world, holder, &replica);
}

/// Its leader keeps little log, and its shard little history.
fn forgetful() -> Shape {
    let shape = Shape::plain(3);
    Shape { limits: Limits { tail_bytes: 256, retry_window: 10 * SECOND, ..shape.limits }, ..shape }
}

/// After the longer absence only the archive has the rival entry.
#[test]
fn so_is_one_that_is_sent_a_snapshot_before_any_append() {
    for (seed, away) in (0..4).flat_map(|seed| [(seed, 2 * SECOND), (seed, 120 * SECOND)]) {
        let (mut world, holder, replica) = fork_among(forgetful(), Formats::OF_THIS_BUILD, seed, |world| {
            (0..20).for_each(|_| assert!(pays_within(SECOND, world)));
            world.run_for(away).unwrap();
        });
        assert_kept_and_stopped(&mut world, holder, &replica);
    }
}

#[test]
fn one_that_cannot_be_checked_without_the_archive_is_set_aside_until_it_can() {
    for seed in 0..4 {
        let mut outage = None;
        let (mut world, holder, replica) = fork_among(forgetful(), Formats::OF_THIS_BUILD, seed, |world| {
            (0..20).for_each(|_| assert!(pays_within(SECOND, world)));
            world.run_for(120 * SECOND).unwrap();
            outage = Some(world.inject(cut(Parties::NODES)).unwrap());
        });
        world.run_for(5 * SECOND).unwrap();
        restart(&mut world, holder, None);
        world.run_for(5 * SECOND).unwrap();
        let (voters, aside): (Vec<_>, Vec<_>) =
            world.replicas(holder).into_iter().partition(|it| it.replica == replica.replica);
        assert!(voters[0].commands > replica.commands, "the voter has not caught up");
        assert_eq!(Vec::from_iter(aside.iter().map(|it| it.commands)), [replica.commands]);
        world.heal(outage.unwrap()).and_then(|()| world.run_for(10 * SECOND)).unwrap();
        assert_kept_and_stopped(&mut world, holder, &aside[0]);
    }
}

#[test]
fn what_was_set_aside_is_deleted_if_there_has_been_no_fork() {
    let mut world = open_account(World::new(forgetful(), 0, 0).unwrap());
    let laggard = (leader(&world) + 1) % 3;
    assert!(pays_within(SECOND, &mut world));
    let absence = isolate(&mut world, laggard);
    (0..20).for_each(|_| assert!(pays_within(5 * SECOND, &mut world)));
    world.run_for(120 * SECOND).and_then(|()| world.inject(cut(Parties::NODES))).unwrap();
    world.heal(absence).unwrap();
    assert!(pays_within(10 * SECOND, &mut world), "the shard does not serve with all of its nodes");
    // The others have recorded it as out, and serve without it.
    world.run_for(SECOND).unwrap();
    assert_eq!(world.replicas(laggard).len(), 2);
    world.settle().unwrap();
    assert_eq!(world.replicas(laggard).len(), 1);
}

/// The fork loses a freeze that was confirmed, and no payment.
fn assert_kept_with_a_freeze(away: Duration) {
    let freeze = |world: &mut World| {
        let change = SetFrozen { account: 1.into(), frozen: true, version: 0, nonce: 1 };
        let (call, deadline) = (world.ask(0, Ask::SetFrozen(change)).unwrap(), world.now() + SECOND);
        while world.calls()[call].is_open() && world.step(deadline).unwrap() {}
        assert!(matches!(&world.calls()[call].reply, Some((_, Reply::Read(Ok(Some(it))))) if it.frozen));
    };
    let (mut world, holder, replica) =
        fork_losing(freeze, Shape::plain(4), Formats::OF_THIS_BUILD, 0, |world| world.run_for(away).unwrap());
    world.run_for(10 * SECOND).unwrap();
    let is_kept = world.replicas(holder).iter().any(|it| it.replica == replica.replica);
    assert!(is_kept, "the only replica with the lost freeze is erased");
    assert_kept_and_stopped(&mut world, holder, &replica);
}

#[test]
fn a_replica_whose_lost_records_changed_no_balance_is_kept_if_it_returns_at_once() {
    assert_kept_with_a_freeze(Duration::ZERO);
}

#[test]
fn a_replica_whose_lost_records_changed_no_balance_is_kept_though_it_was_replaced() {
    assert_kept_with_a_freeze(60 * SECOND);
}

#[test]
fn a_replica_that_cannot_be_checked_is_kept_though_its_disk_has_no_room_to_set_it_aside() {
    let mut outage = None;
    let (mut world, holder, replica) = fork_among(forgetful(), Formats::OF_THIS_BUILD, 0, |world| {
        (0..20).for_each(|_| assert!(pays_within(SECOND, world)));
        outage = Some(world.run_for(120 * SECOND).and_then(|()| world.inject(cut(Parties::NODES))).unwrap());
        let absent = world.nodes().min_by_key(|&node| world.replicas(node)[0].commands).unwrap();
        world.measure_disk(absent, 0);
    });
    world.run_for(10 * SECOND).unwrap();
    let is_kept = world.replicas(holder).iter().any(|it| it.commands == replica.commands);
    assert!(is_kept, "the only replica with the lost payment is erased");
    world.heal(outage.unwrap()).and_then(|()| world.run_for(10 * SECOND)).unwrap();
    assert_kept_and_stopped(&mut world, holder, &replica);
}

/// The fork loses a token that was confirmed, which no record of history shows.
fn assert_kept_with_a_token(shape: Shape, away: Duration) {
    let make_token = |world: &mut World| {
        let call = world.ask(0, World::put_token(leader(world), World::token(1, false))).unwrap();
        let deadline = world.now() + SECOND;
        while world.calls()[call].is_open() && world.step(deadline).unwrap() {}
        assert!(matches!(world.calls()[call].reply, Some((_, Reply::TokenPut(Ok(_))))));
    };
    let (mut world, holder, replica) = fork_losing(make_token, shape, Formats::OF_THIS_BUILD, 0, |world| {
        (0..20).for_each(|_| assert!(pays_within(SECOND, world)));
        world.run_for(away).unwrap();
    });
    assert_kept_and_stopped(&mut world, holder, &replica);
}

#[test]
fn a_replica_with_a_lost_token_is_kept_though_it_is_sent_a_snapshot() {
    assert_kept_with_a_token(forgetful(), 2 * SECOND);
}

#[test]
#[should_panic(expected = "the fork has gone unnoticed")]
fn known_bug_17_a_replica_with_a_lost_token_is_kept_though_it_was_replaced() {
    assert_kept_with_a_token(Shape::plain(4), 60 * SECOND);
}
