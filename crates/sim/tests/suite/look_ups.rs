//! What one call must look up goes together, and a page ends in time however many files it would need.

use std::time::Duration;

use client::{Ask, Reply, Wait};
use ledger::{
    AccountId, Fee, Instruction, Outcome, Period, Prefix, Query, Rejection, Terms, Timestamp, Transfer, TransferId,
};
use node::Limits;
use sim::{Fault, Parties, Path, Shape, World};

use crate::{
    fixtures::{crowd::shards, one_shard, riders},
    hold_clocks::{GATE, MS, RIDER, SECOND},
};

/// It forgets a record after a second.
fn forgetful(seed: u64) -> World {
    let shape = Shape { limits: Limits { retry_window: SECOND, ..Limits::default() }, ..one_shard::shape(3) };
    one_shard::with_accounts(World::new(shape, seed, 0).unwrap(), RIDER, GATE, 1000)
}

fn transfer(date: Timestamp, serial: u128, from: u128, to: u128) -> Transfer {
    Transfer { id: TransferId::new(date, serial), from: from.into(), to: to.into(), amount: 1.try_into().unwrap() }
}

/// Gives the call, and how long it took.
fn time(world: &mut World, ask: Ask) -> (usize, Duration) {
    let call = world.ask(0, ask).unwrap();
    while world.calls()[call].is_open() {
        world.run_for(10 * MS).unwrap();
    }
    (call, world.calls()[call].reply.as_ref().unwrap().0 - world.calls()[call].start)
}

/// Bug 505. The refund's own key, its payment and that payment's mark each need one read, of up to 600 ms.
#[test]
fn a_refund_takes_as_long_as_the_slowest_of_its_three_searches() {
    for seed in 0..10 {
        let mut world = forgetful(seed);
        let date = world.date();
        let sale = transfer(date, 1, RIDER, GATE);
        for it in [sale, transfer(date, 2, RIDER, GATE), transfer(date, 3, GATE, RIDER)] {
            world.ask(0, Ask::Pay(it, Wait::Committed)).unwrap();
        }
        world.run_for(10 * SECOND).unwrap();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * MS, failing: 0.0 }).unwrap();
        let (terms, reads) = (Terms { refund_of: Some(sale.id), ..Terms::default() }, world.coverage()[Path::FileRead]);
        let refund = Instruction { transfer: transfer(date, 4, GATE, RIDER), terms };
        let (call, took) = time(&mut world, Ask::pay(refund, Wait::Committed));
        assert!(matches!(world.calls()[call].paid().unwrap().outcome, Outcome::Committed { .. }));
        assert_eq!(world.coverage()[Path::FileRead] - reads, 3, "seed {seed}");
        assert!(took < 650 * MS, "in seed {seed} it took {took:?}");
    }
}

/// Bug 1157. Each entry is in a file of its own, and a read takes up to 400 ms.
#[test]
fn a_page_of_a_statement_ends_in_time_and_its_cursor_leads_on() {
    let mut world = forgetful(0);
    for serial in 1..=40 {
        let sale = transfer(world.date(), serial, RIDER, GATE);
        world.ask(0, Ask::Pay(sale, Wait::Committed)).and_then(|_| world.run_for(2 * SECOND)).unwrap();
    }
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 400 * MS, failing: 0.0 }).unwrap();
    let (mut sequences, mut from) = (Vec::new(), None);
    loop {
        let query = Query::Statement { account: GATE.into(), period: Period::ALL, limit: 100, from };
        let (call, took) = time(&mut world, Ask::Search(query));
        assert!(took < 2 * SECOND, "a page took {took:?}");
        let Some((_, Reply::Statement(Ok(Some(page))))) = &world.calls()[call].reply else { panic!("it has no page") };
        sequences.extend(page.entries.iter().map(|it| it.sequence().unwrap()));
        from = page.next;
        if from.is_none() {
            break;
        }
    }
    assert_eq!(sequences, Vec::from_iter((1..=40).rev()));
}

/// Pays eight accounts of a shard that is 50 ms away, and gives the outcome and the round trips that it took.
fn pay_afar(accounts: std::ops::Range<u128>) -> (Outcome, u128) {
    let mut world = riders::cluster(12, 2, 1);
    let shards = shards(&world);
    let mut pairs = shards.iter().flat_map(|one| shards.iter().map(move |other| (one, other)));
    let is_apart = |one: &[usize], other: &[usize]| one.iter().all(|node| !other.contains(node));
    let reserve = AccountId::reserve("PNY".parse().unwrap()).key();
    // The reserve's shard has paid every rider, and so knows them all.
    let ((near, _), (far, nodes)) = pairs
        .find(|(near, far)| {
            !near.0.contains(reserve) && is_apart(&Vec::from_iter(near.1.clone()), &Vec::from_iter(far.1.clone()))
        })
        .unwrap();
    for node in nodes.clone() {
        world.inject(Fault::Distant { node, delay: 25 * MS }).unwrap();
    }
    let under = |prefix: Prefix, ids: std::ops::Range<u128>| {
        ids.map(AccountId::from).filter(move |id| prefix.contains(id.key()))
    };
    let (from, mut payees) = (under(*near, 0..riders::RIDERS).next().unwrap(), under(*far, accounts));
    let (to, amount) = (under(*near, 0..riders::RIDERS).nth(1).unwrap(), 1.try_into().unwrap());
    let fees = payees.by_ref().take(7).map(|to| Fee { to, amount }).collect();
    let transfer = Transfer { id: TransferId::new(world.date(), 1), from, to, amount };
    let instruction = Instruction { transfer, terms: Terms { fees, ..Terms::default() } };
    let (call, took) = time(&mut world, Ask::pay(instruction, Wait::Committed));
    (world.calls()[call].paid().unwrap().outcome, took.as_millis() / 50)
}

/// Bug 2440.
#[test]
fn the_payees_of_a_payments_fees_are_checked_together() {
    let (outcome, round_trips) = pay_afar(0..riders::RIDERS);
    assert!(matches!(outcome, Outcome::Committed { .. }), "{outcome:?}");
    assert!((1..=2).contains(&round_trips), "it took {round_trips} round trips");
}

/// That one takes a question, and then a read that its shard must confirm.
#[test]
fn none_is_checked_after_one_that_is_missing() {
    let (outcome, round_trips) = pay_afar(1000..2000);
    assert_eq!(outcome, Outcome::Rejected(Rejection::UnknownFeePayee));
    assert!(round_trips <= 5, "it took {round_trips} round trips");
}
