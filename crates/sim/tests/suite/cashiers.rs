//! A top-up's key pays once, whichever cashiers it is sent to.

use std::time::Duration;

use client::{Ask, PayError, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Shape, World};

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
    let mut shape = Shape::plain(5);
    shape.limits.retry_window = Duration::from_secs(1);
    let (mut world, currency) = (World::new(shape, seed, 0).unwrap(), "PNY".parse().unwrap());
    ask(&mut world, Ask::Issue(currency, 1_000_000.try_into().unwrap()));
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
