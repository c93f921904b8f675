//! A top-up's key pays once, whichever cashiers it is sent to.

use std::time::Duration;

use client::{Ask, PayError, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Shape, World};

use crate::fixtures::crowd::shards;

const PAYEES: [u128; 4] = [1001, 1002, 1003, 1004];

fn ask(world: &mut World, ask: Ask) -> usize {
    world.ask(0, ask).and_then(|call| world.settle().map(|()| call)).unwrap()
}

fn top_up(id: TransferId, payee: u128) -> Ask {
    let (to, amount) = (payee.into(), 50.try_into().unwrap());
    Ask::Pay(Transfer { id, from: AccountId::cashier("PNY".parse().unwrap(), to), to, amount }, Wait::Settled)
}

/// Two shards that forget keys after a second. Each payee's cashier is in funds.
fn cluster(seed: u64) -> World {
    let mut shape = Shape::plain(6);
    shape.limits.retry_window = Duration::from_secs(1);
    let (mut world, currency) = (World::new(shape, seed, 0).unwrap(), "PNY".parse().unwrap());
    ask(&mut world, Ask::Issue(currency, 1_000_000.try_into().unwrap()));
    world.run_for(Duration::from_secs(5)).unwrap();
    ask(&mut world, Ask::Split(Prefix::ROOT));
    for payee in PAYEES {
        let (from, to) = (AccountId::reserve(currency), AccountId::cashier(currency, payee.into()));
        let refill = Transfer { id: TransferId::new(world.date(), payee), from, to, amount: 1000.try_into().unwrap() };
        for step in [Ask::Open(payee.into(), currency), Ask::Open(to, currency), Ask::Pay(refill, Wait::Settled)] {
            ask(&mut world, step);
        }
    }
    world
}

/// Sends the key with every payee at once, and gives the one that is paid.
fn race(world: &mut World, id: TransferId) -> u128 {
    let calls = PAYEES.map(|payee| (payee, world.ask(0, top_up(id, payee)).unwrap()));
    world.run_for(Duration::from_secs(3)).unwrap();
    let is_paid = |&(_, call): &(u128, usize)| match &world.calls()[call].reply {
        Some((_, Reply::Paid(Ok(_)))) => true,
        Some((_, Reply::Paid(Err(PayError::Conflict)))) => false,
        other => panic!("a top-up got {other:?}"),
    };
    let paid = Vec::from_iter(calls.into_iter().filter(is_paid));
    assert_eq!(paid.len(), 1, "one key has paid {paid:?}");
    paid[0].0
}

/// Bug 2013.
#[test]
fn one_key_pays_one_payee_in_a_race_and_after_it_has_been_forgotten_and_merged() {
    for seed in 0..6 {
        let mut world = cluster(seed);
        let id = TransferId::new(world.date(), seed.into());
        let first = race(&mut world, id);
        world.run_for(Duration::from_secs(30)).unwrap();
        assert!(world.nodes().flat_map(|node| world.replicas(node)).all(|it| it.records == 0), "a key is remembered");
        world.ask(0, Ask::Merge("0".parse().unwrap())).and_then(|_| world.run_for(Duration::from_secs(2))).unwrap();
        assert_eq!(race(&mut world, id), first);
    }
}

/// Bug 2234. A key that is dated ahead waits for a check of the clocks, and the pause ends meanwhile.
#[test]
fn a_key_that_arrives_as_a_pause_ends_pays_one_payee() {
    let mut world = cluster(0);
    let shard = AccountId::from(PAYEES[0]).key();
    let paused = ask(&mut world, Ask::Pause(shard));
    let ahead = world.date().plus(Duration::from_secs(5));
    let (ids, mut calls) = (Vec::from_iter((0..16).map(|key| TransferId::new(ahead, key))), Vec::new());
    for (sent, &id) in ids.iter().enumerate() {
        if sent == 4 {
            world.ask(0, Ask::Resume(shard)).unwrap();
        }
        calls.push(world.ask(0, top_up(id, PAYEES[0])).unwrap());
        world.run_for(Duration::from_micros(300)).unwrap();
    }
    world.run_for(Duration::from_secs(3)).unwrap();
    assert!(calls.iter().any(|&call| world.calls()[call].paid().is_some()), "{:?}", world.calls()[paused].reply);
    for id in ids {
        race(&mut world, id);
    }
}

/// Bug 2231.
#[test]
fn no_caller_pays_from_a_register() {
    let mut world = cluster(0);
    let (id, to) = (TransferId::new(world.date(), 1), AccountId::cashier("PNY".parse().unwrap(), PAYEES[0].into()));
    for amount in [1, 5] {
        let transfer = Transfer { id, from: AccountId::register(to, id), to, amount: amount.try_into().unwrap() };
        let call = world.ask_with_token(0, 0, Ask::Pay(transfer, Wait::Committed), Duration::from_secs(1)).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        let reply = &world.calls()[call].reply;
        assert!(matches!(reply, Some((_, Reply::Paid(Err(PayError::Invalid(_)))))), "{reply:?}");
    }
    race(&mut world, id);
}

#[test]
#[should_panic(expected = "a top-up waits for another shard")]
fn known_bug_2230_a_top_up_within_a_healthy_shard_is_paid_while_another_is_down() {
    let mut world = cluster(0);
    let (healthy, dead): (Vec<_>, Vec<_>) =
        shards(&world).into_iter().partition(|it| it.0.contains(AccountId::from(PAYEES[0]).key()));
    assert!(dead[0].1.iter().all(|node| !healthy[0].1.contains(node)), "the shards share a node");
    for &node in &dead[0].1 {
        world.inject(crate::hold_clocks::kill(node)).unwrap();
    }
    let calls = Vec::from_iter((0..16).map(|key| top_up(TransferId::new(world.date(), key), PAYEES[0])));
    let calls = Vec::from_iter(calls.into_iter().map(|ask| world.ask(0, ask).unwrap()));
    world.run_for(Duration::from_secs(3)).unwrap();
    assert!(calls.iter().any(|&call| world.calls()[call].paid().is_some()), "the healthy shard is down");
    assert!(calls.iter().all(|&call| world.calls()[call].paid().is_some()), "a top-up waits for another shard");
}
