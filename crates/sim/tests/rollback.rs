//! Every folder goes back to an old copy. That is beyond the fault model, and only the archive can tell.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Fault, Parties, Shape, World};
use wire::{Failpoint, Stage};

const NODES: usize = 3;
const SECOND: Duration = Duration::from_secs(1);

/// Two shards with two accounts each, of which the first has 100. Everything is archived.
fn two_shards(seed: u64) -> (World, [[AccountId; 2]; 2]) {
    let mut world = World::new(Shape::plain(NODES), seed, 0).unwrap();
    let currency = "PNY".parse().unwrap();
    finish(&mut world, Ask::Issue(currency, 200.try_into().unwrap()));
    let accounts = Prefix::ROOT.halves().unwrap().map(|half| {
        let mut ids = (1..).map(AccountId::from).filter(|id| half.contains(id.key()));
        [(); 2].map(|()| ids.next().unwrap())
    });
    for pair in accounts {
        pair.into_iter().for_each(|account| finish(&mut world, Ask::Open(account, currency)));
        pay(&mut world, [AccountId::reserve(currency), pair[0]]);
    }
    finish(&mut world, Ask::Split(Prefix::ROOT));
    archive(&mut world);
    (world, accounts)
}

fn finish(world: &mut World, ask: Ask) {
    world.ask(0, ask).unwrap();
    world.settle().unwrap();
}

fn pay(world: &mut World, [from, to]: [AccountId; 2]) {
    let id = TransferId::new(world.date(), world.calls().len() as u128);
    let call = world.ask(0, Ask::Pay(Transfer { id, from, to, amount: 100.try_into().unwrap() }, Wait::Committed));
    world.run_for(5 * SECOND).unwrap();
    assert!(matches!(world.calls()[call.unwrap()].reply, Some((_, Reply::Paid(Ok(_))))));
}

/// Runs for long enough that every shard which serves writes its files.
fn archive(world: &mut World) {
    world.run_for(30 * SECOND).unwrap();
}

/// None if there is no answer within 10 seconds.
fn balance(world: &mut World, account: AccountId) -> Option<u64> {
    let call = world.ask(0, Ask::Read(account)).unwrap();
    world.run_for(10 * SECOND).unwrap();
    match world.calls()[call].reply {
        Some((_, Reply::Read(Ok(Some(account))))) => Some(account.balance),
        _ => None,
    }
}

fn exchange_folders(world: &mut World, loses_power: bool) {
    let stop = |node| world.inject(Fault::Crash { node, loses_power, damage: None }).unwrap();
    let stops = Vec::from_iter((0..NODES).map(stop));
    world.run_for(SECOND).unwrap();
    world.exchange_all_folders();
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
}

/// The receiver's own keys lack nothing, so it is soon in no doubt, and would serve whatever it was then given.
#[test]
fn old_copies_of_a_sealed_merge_serve_no_key_that_the_archive_has_seen_change() {
    for seed in 0..5 {
        let (mut world, [_, upper]) = two_shards(seed);
        let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
        world.ask(0, Ask::Merge("1".parse().unwrap())).unwrap();
        world.run_for(SECOND).unwrap();
        assert!(world.groups().values().any(|group| group.is_sealed));
        (0..NODES).for_each(|node| world.back_up(node));
        world.heal(hold).unwrap();
        world.settle().unwrap();
        finish(&mut world, Ask::Split(Prefix::ROOT));
        pay(&mut world, upper);
        archive(&mut world);

        world.inject(Fault::Archive { nodes: Parties::NODES, delay: SECOND, failing: 0.0 }).unwrap();
        exchange_folders(&mut world, true);
        assert_eq!(balance(&mut world, upper[0]), None, "seed {seed}");

        exchange_folders(&mut world, false);
        assert_eq!(balance(&mut world, upper[0]), Some(0), "seed {seed}");
    }
}

/// The lower shard has not changed since the copy, so to it the old folders are the latest, and it serves.
#[test]
#[should_panic(expected = "the latest folders are outdated too")]
fn known_bug_05_the_latest_folders_serve_again_though_an_idle_shard_has_served_from_the_old_ones() {
    let (mut world, [lower, upper]) = two_shards(0);
    (0..NODES).for_each(|node| world.back_up(node));
    pay(&mut world, upper);
    archive(&mut world);

    exchange_folders(&mut world, true);
    pay(&mut world, lower);
    archive(&mut world);

    exchange_folders(&mut world, false);
    assert_eq!(balance(&mut world, upper[0]), Some(0));
    assert_eq!(balance(&mut world, lower[0]), Some(0), "the latest folders are outdated too");
}
