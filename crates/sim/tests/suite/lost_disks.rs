//! A disk that `trust` has given up comes back. It might have the only copy of a payment.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use node::Limits;
use sim::{Fault, Parties, Shape, World};
use wire::{Formats, Trust};

use crate::archive_access::open_account;

const SECOND: Duration = Duration::from_secs(1);

/// The others have replaced its replica if it is `away` for long. If they `restart`, only their logs remember the disk.
fn assert_is_kept(formats: Formats, away: Duration, is_rebooted: bool, restart: bool) {
    let limits = Limits { log_bytes: 1, ..Limits::default() };
    let mut world = World::of_build(formats, Shape { limits, ..Shape::plain(6) }, 0, 0).unwrap();
    let currency = "PNY".parse().unwrap();
    for ask in [Ask::Issue(currency, 100.try_into().unwrap()), Ask::Open(1.into(), currency)] {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    let voters = Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty()));
    let crash = |world: &mut World, node, loses_power| world.inject(Fault::Crash { node, loses_power, damage: None });
    let start_again = |world: &mut World, nodes: &[usize], loses_power| {
        let crashes = Vec::from_iter(nodes.iter().map(|&node| crash(world, node, loses_power).unwrap()));
        crashes.into_iter().for_each(|crash| world.heal(crash).unwrap());
    };
    let lost = voters[0];
    let held = |world: &World| Vec::from_iter(world.replicas(lost).iter().map(|it| (it.replica, it.term)));
    let before = held(&world);
    world.keep_lost_disk(lost);
    let absence = crash(&mut world, lost, is_rebooted).unwrap();
    start_again(&mut world, &voters[1..], true);
    world.run_for(3 * SECOND).unwrap();
    for &node in &voters[1..] {
        world.ask(0, world.trust(node, Prefix::ROOT, true)).unwrap();
    }
    let (id, from, amount) = (TransferId::new(world.date(), 1), AccountId::reserve(currency), 1.try_into().unwrap());
    let payment = world.ask(0, Ask::Pay(Transfer { id, from, to: 1.into(), amount }, Wait::Committed)).unwrap();
    world.run_for(away).unwrap();
    assert!(matches!(world.calls()[payment].reply, Some((_, Reply::Paid(Ok(_))))));
    if restart {
        let others = Vec::from_iter(world.nodes().filter(|&node| node != lost));
        start_again(&mut world, &others, false);
    }

    world.heal(absence).unwrap();
    world.run_for(15 * SECOND).unwrap();
    assert_eq!(held(&world), before, "the disk was overwritten: {away:?}, {is_rebooted}, {restart}");
}

#[test]
fn a_disk_that_was_given_up_keeps_its_replica_whenever_and_however_it_returns() {
    for away in [3 * SECOND, 30 * SECOND] {
        for (is_rebooted, restart) in [(false, false), (false, true), (true, false), (true, true)] {
            assert_is_kept(Formats::OF_THIS_BUILD, away, is_rebooted, restart);
            assert_is_kept(crate::hold_clocks::OLDER_BUILD, away, is_rebooted, restart);
        }
    }
}

#[test]
fn a_voter_that_has_had_no_gossip_since_the_trust_does_not_overwrite_a_disk_that_was_only_cut_off() {
    for formats in [Formats::OF_THIS_BUILD, crate::hold_clocks::OLDER_BUILD] {
        // The first shard's votes come with gossip, so another shard is revived.
        let mut world = open_account(World::of_build(formats, Shape::plain(3), 0, 0).unwrap());
        world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle()).unwrap();
        let (prefix, [lost, rebooted, running]) = ("1".parse::<Prefix>().unwrap(), [0, 1, 2]);
        let term = |world: &World| world.replicas(lost).iter().find(|it| prefix.contains(it.anchor)).map(|it| it.term);
        for (from, to) in [(lost, Parties::NODES), (rebooted, Parties::node(lost))] {
            world.inject(Fault::Cut { from: Parties::node(from), to, both_ways: false }).unwrap();
        }
        let crash = world.inject(Fault::Crash { node: rebooted, loses_power: true, damage: None }).unwrap();
        world.heal(crash).and_then(|()| world.run_for(5 * SECOND)).unwrap();

        world.inject(Fault::NoGossip(Parties::node(running))).unwrap();
        let (before, disk) = (term(&world), world.status(lost).unwrap().disk);
        let trust = Trust { prefix, broken_logs: true, lost: vec![disk] };
        world.keep_lost_disk(lost);
        world.ask(0, Ask::TrustWithout(world.status(rebooted).unwrap().addr, Box::new(trust))).unwrap();
        world.run_for(5 * SECOND).unwrap();
        assert_eq!((world.is_running(lost), term(&world)), (false, before));
    }
}
