//! However many statements a token asks for, a turn walks only a few, and other tokens are served as before.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{AccountId, Period, Query, Timestamp, Transfer, TransferId};
use sim::{Party, Shape, World};

const MS: Duration = Duration::from_millis(1);
const MERCHANT: u128 = 1;
/// More than one statement passes over.
const SALES: usize = 5000;
/// What the default rate lets a token send to one node at once.
const BURST: usize = 500;

fn sale(world: &World) -> Ask {
    let (id, from) =
        (TransferId::new(world.date(), world.calls().len() as _), AccountId::reserve("PNY".parse().unwrap()));
    Ask::Pay(Transfer { id, from, to: MERCHANT.into(), amount: 1.try_into().unwrap() }, Wait::Committed)
}

fn statement(period: Period, limit: u16) -> Ask {
    Ask::Search(Query::Statement { account: MERCHANT.into(), period, limit, from: None })
}

/// One shard with a busy merchant. Each client has a token of its own, and knows the leader.
fn cluster() -> World {
    let shape = Shape { clients: 2, network_latency: MS / 10, disk_latency: MS / 10, ..Shape::plain(3) };
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1_000_000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    world.ask(1, Ask::Open(MERCHANT.into(), currency)).and_then(|_| world.settle()).unwrap();
    (0..SALES).for_each(|_| _ = world.ask(0, sale(&world)).unwrap());
    world.settle().unwrap();
    world
}

/// Returns the most of the burst that were answered within any 10 ms.
fn most_in_ten_milliseconds(greedy: Ask) -> usize {
    let mut world = cluster();
    let burst = Vec::from_iter((0..BURST).map(|_| world.ask(0, greedy.clone()).unwrap()));
    for _ in 0..10 {
        let others = [sale(&world), statement(Period::ALL, 20), Ask::Status(None)].map(|it| world.ask(1, it).unwrap());
        world.run_for(20 * MS).unwrap();
        assert!(others.iter().all(|&call| !world.calls()[call].is_open()), "another token was kept waiting");
    }
    world.settle().unwrap();
    let mut answered = Vec::from_iter(burst.into_iter().map(|call| match &world.calls()[call].reply {
        Some((at, Reply::Statement(Ok(Some(_))))) => *at,
        other => panic!("a statement of the burst ended with {other:?}"),
    }));
    answered.sort();
    let within = |(first, &at): (usize, &Duration)| answered.partition_point(|&it| it < at + 10 * MS) - first;
    answered.iter().enumerate().map(within).max().unwrap()
}

#[test]
fn statements_that_pass_over_thousands_of_entries_are_answered_a_few_at_a_time() {
    let most = most_in_ten_milliseconds(statement(Period { until: Timestamp(1), ..Period::ALL }, 20));
    assert!(most <= 5, "{most} were answered within 10 ms");
}

#[test]
fn so_are_the_longest_pages() {
    let most = most_in_ten_milliseconds(statement(Period::ALL, Query::MAX_LIMIT));
    assert!(most <= 5, "{most} were answered within 10 ms");
}

#[test]
fn a_burst_of_questions_about_a_node_is_spread_over_turns_too() {
    let mut world = cluster();
    let burst = Vec::from_iter((0..BURST).map(|_| world.ask(0, Ask::Status(Some(Party::Node(0).addr()))).unwrap()));
    world.run_for(10 * MS).unwrap();
    let answered = burst.iter().filter(|&&call| !world.calls()[call].is_open()).count();
    assert!((1..BURST / 2).contains(&answered), "{answered} were answered within 10 ms");
    world.settle().unwrap();
}
