//! Whether the call that opens an account, or creates a currency, is told that it did, while it has to be sent again.

use std::time::Duration;

use client::{Ask, Error, Reply};
use ledger::{Amount, Prefix};
use sim::{Fault, Parties, Party, Shape, World};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Clients that know their shard's leader, which is given too.
fn cluster(seed: u64) -> (World, usize) {
    let mut world = World::new(Shape { clients: 2, ..Shape::plain(3) }, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    for client in 0..2 {
        world.ask(client, Ask::Issue("PNY".parse().unwrap(), Amount::MAX)).and_then(|_| world.settle()).unwrap();
    }
    let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
    (world, leader)
}

fn opening(seed: u64) -> Ask {
    match seed % 2 {
        0 => Ask::Open(77.into(), "PNY".parse().unwrap()),
        _ => Ask::Issue("EUR".parse().unwrap(), Amount::MAX),
    }
}

fn created(world: &World, call: usize) -> Result<bool, Error> {
    match &world.calls()[call].reply {
        Some((_, Reply::Opened(opened))) => opened.clone().map(|opened| opened.created),
        other => panic!("{other:?}"),
    }
}

/// Each call is made by a client of its own, and the leader fails at a moment that the seed picks.
fn open_in_a_failover(seed: u64, asks: &[Ask]) -> (World, Vec<Result<bool, Error>>) {
    let (mut world, node) = cluster(seed);
    let calls = Vec::from_iter((0..).zip(asks).map(|(client, ask)| world.ask(client, ask.clone()).unwrap()));
    world.run_for(MS / 8 * seed as u32).unwrap();
    let fault = match seed % 3 {
        0 => Fault::Crash { node, loses_power: false, damage: None },
        1 => Fault::Cut { from: Parties::NODES, to: Parties::node(node), both_ways: false },
        _ => Fault::Pause { node, suspended: false },
    };
    let fault = world.inject(fault).unwrap();
    world.run_for(2 * SECOND).and_then(|()| world.heal(fault)).and_then(|()| world.settle()).unwrap();
    let answers = calls.into_iter().map(|call| created(&world, call)).collect();
    (world, answers)
}

#[test]
fn of_the_calls_that_open_an_account_in_a_failover_exactly_one_is_told_that_it_did() {
    for seed in 0..48 {
        assert_eq!(open_in_a_failover(seed, &[opening(seed)]).1, [Ok(true)], "seed {seed}");
        let (_, answers) = open_in_a_failover(seed, &[opening(seed), opening(seed)]);
        assert!(answers.contains(&Ok(true)) && answers.contains(&Ok(false)), "seed {seed}: {answers:?}");
    }
}

/// The client hears the answer to its probe, and then nothing until the account has been moved twice, and every node has
/// been restarted.
#[test]
fn an_opening_is_recognised_after_a_split_a_merge_and_a_restart() {
    for seed in 0..4 {
        let (mut world, leader) = cluster(seed);
        let hung = [0, 1, 2].map(|node| world.inject(Fault::HungDisk(node)).unwrap());
        let call = world.ask(0, opening(seed)).unwrap();
        world.run_for(20 * MS).unwrap();
        let to = [Party::Client(0)].into_iter().collect();
        let deaf = world.inject(Fault::Cut { from: Parties::NODES, to, both_ways: true }).unwrap();
        hung.into_iter().for_each(|fault| world.heal(fault).unwrap());
        world.run_for(SECOND).unwrap();
        assert_eq!(world.replicas(leader)[0].accounts, 2);
        for (ask, shards) in [(Ask::Split(Prefix::ROOT), 2), (Ask::Merge("1".parse().unwrap()), 1)] {
            world.ask(1, ask).and_then(|_| world.run_for(5 * SECOND)).unwrap();
            assert_eq!(world.replicas(leader).len(), shards);
        }
        let crashes = [0, 1, 2].map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }));
        crashes.into_iter().for_each(|crash| world.heal(crash.unwrap()).unwrap());
        assert!(world.calls()[call].reply.is_none());
        world.heal(deaf).and_then(|()| world.settle()).unwrap();
        assert_eq!(created(&world, call), Ok(true), "seed {seed}");
    }
}

/// The client cannot reach the leader, so another node passes its probe on, and then its opening.
#[test]
fn an_opening_that_is_relayed_is_recognised_too() {
    for seed in 0..4 {
        let (mut world, leader) = cluster(seed);
        let client = [Party::Client(0)].into_iter().collect();
        world.inject(Fault::Cut { from: client, to: Parties::node(leader), both_ways: true }).unwrap();
        let accounts = |world: &World| world.replicas(leader)[0].accounts;
        let (before, call) = (accounts(&world), world.ask(0, opening(seed)).unwrap());
        // What the leader sends in the step that opens the account never arrives.
        loop {
            let stall = world.inject(Fault::Stall { from: Parties::node(leader), to: Parties::NODES }).unwrap();
            assert!(world.step(Duration::MAX).unwrap());
            if accounts(&world) > before {
                break;
            }
            world.heal(stall).unwrap();
        }
        world.inject(Fault::Crash { node: leader, loses_power: false, damage: None }).unwrap();
        world.run_for(5 * SECOND).unwrap();
        assert_eq!(created(&world, call), Ok(true), "seed {seed}");
    }
}
