//! Holds and terms take memory, so they count against the limits on accounts and on history.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Fee, Hold, Instruction, Lifetime, Outcome, Terms, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Shape, World};

const MS: Duration = Duration::from_millis(1);
const RIDERS: u128 = 10;

/// One shard, whose riders have money.
fn cluster(limits: Limits, capacity: Capacity) -> World {
    let shape = Shape {
        max_depth: 1,
        limits,
        network_latency: MS / 10,
        disk_latency: MS / 10,
        event_cost: Duration::from_micros(1),
        capacity,
        ..Shape::plain(3)
    };
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1_000_000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    for rider in 0..RIDERS {
        let (id, from) = (TransferId::new(world.date(), rider), AccountId::reserve(currency));
        let top_up = Transfer { id, from, to: rider.into(), amount: 1000.try_into().unwrap() };
        for ask in [Ask::Open(rider.into(), currency), Ask::Pay(top_up, Wait::Committed)] {
            world.ask(0, ask).and_then(|_| world.settle()).unwrap();
        }
    }
    world
}

/// Asks, and says whether that is carried out within 100 ms.
fn succeeds(world: &mut World, ask: Ask) -> bool {
    let call = world.ask(0, ask).unwrap();
    world.run_for(100 * MS).unwrap();
    world.calls()[call].paid().is_some_and(|paid| !matches!(paid.outcome, Outcome::Rejected(_)))
}

fn pay(world: &World, number: u128, terms: Terms) -> Ask {
    let (id, amount) = (TransferId::new(world.date(), number), 1.try_into().unwrap());
    Ask::pay(Instruction { transfer: Transfer { id, from: 0.into(), to: 1.into(), amount }, terms }, Wait::Committed)
}

#[test]
fn a_full_node_opens_no_more_holds_until_some_are_closed_and_still_pays() {
    let mut world = cluster(Limits { max_accounts: 40, ..Limits::default() }, Capacity::default());
    let (date, amount) = (world.date(), 1.try_into().unwrap());
    let hold =
        |n| Hold { id: TransferId::new(date, n), account: (n % RIDERS).into(), amount, expires_in: Lifetime::MAX };

    let opened = (0..8 * RIDERS).take_while(|&n| succeeds(&mut world, Ask::Hold(hold(n)))).count();
    assert_eq!(opened, 19, "11 accounts, and 10 of them with holds, leave room for 19");
    let refused = world.calls().len() - 1;
    assert!(succeeds(&mut world, Ask::Hold(hold(0))), "a retry takes no memory");
    let payment = pay(&world, 100, Terms::default());
    assert!(succeeds(&mut world, payment));
    assert_eq!(world.calls()[refused].paid(), None);

    world.ask(0, Ask::ReleaseHold(hold(0).account, hold(0).id)).and_then(|_| world.settle()).unwrap();
    assert!(matches!(world.calls()[refused].paid().unwrap().outcome, Outcome::Held { .. }));
}

#[test]
fn without_the_archive_a_shard_takes_fewer_transfers_the_more_terms_they_have() {
    let taken = |terms: Terms| {
        let stuck = Capacity { archive_bandwidth: Some(1), ..Capacity::default() };
        let mut world = cluster(Limits { unarchived_records: 141, ..Limits::default() }, stuck);
        let is_taken = |&number: &u128| {
            let payment = pay(&world, number, terms.clone());
            succeeds(&mut world, payment)
        };
        (0..100).take_while(is_taken).count()
    };
    let reference = Terms { reference: Some("x".repeat(64).parse().unwrap()), ..Terms::default() };
    let fees = Terms { fees: vec![Fee { to: 2.into(), amount: 1.try_into().unwrap() }], ..Terms::default() };
    // The top-ups and the issue have left room for 120 records.
    assert_eq!([Terms::default(), reference, fees].map(taken), [60, 15, 20]);
}
