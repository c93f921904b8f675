//! A shard that has lately been busy hands over its accounts, and little of its history.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use node::Limits;
use sim::{Fault, Parties, Shape, World};

const MS: Duration = Duration::from_millis(1);
const RIDERS: u128 = 32;
const PAYMENTS: usize = 2000;

/// One shard, whose riders have money.
pub fn funded(shape: Shape) -> World {
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    run(&mut world, Ask::Issue(currency, 10_000_000.try_into().unwrap()));
    for rider in 0..RIDERS {
        let (id, from) = (TransferId::new(world.date(), rider), AccountId::reserve(currency));
        let top_up = Transfer { id, from, to: rider.into(), amount: 100_000.try_into().unwrap() };
        run(&mut world, Ask::Open(rider.into(), currency));
        run(&mut world, Ask::Pay(top_up, Wait::Committed));
    }
    world
}

pub fn run(world: &mut World, ask: Ask) {
    world.ask(0, ask).and_then(|_| world.settle()).unwrap();
}

/// Has 20 riders pay their neighbours, and lets 10 ms pass.
pub fn pay_fares(world: &mut World) -> Vec<Ask> {
    let fares = Vec::from_iter((world.calls().len() as u128..).take(20).map(|number| {
        let (id, amount) = (TransferId::new(world.date(), number), 1.try_into().unwrap());
        let [from, to] = [number, number + 1].map(|number| (number % RIDERS).into());
        Ask::Pay(Transfer { id, from, to, amount }, Wait::Committed)
    }));
    fares.iter().for_each(|fare| _ = world.ask(0, fare.clone()).unwrap());
    world.run_for(10 * MS).unwrap();
    fares
}

/// Two shards, and their payments, which are all archived and all within the retry window.
fn after_a_peak() -> (World, Vec<Ask>) {
    let limits = Limits { slice_records: 16, file_rows: 256, ..Limits::default() };
    let mut world = funded(Shape { limits, ..Shape::plain(3) });
    run(&mut world, Ask::Split(Prefix::ROOT));
    let fares = (0..PAYMENTS / 20).flat_map(|_| pay_fares(&mut world)).collect();
    world.run_for(11_000 * MS).unwrap();
    (world, fares)
}

fn records(world: &World) -> u64 {
    world.replicas(0).iter().map(|replica| replica.records).sum()
}

#[test]
fn a_handoff_leaves_the_moving_ranges_old_records_to_the_archive_and_no_retry_pays_again() {
    let upper: Prefix = "1".parse().unwrap();
    for (ask, moving) in [(Ask::Merge(upper), upper), (Ask::Split(upper), "11".parse().unwrap())] {
        let (mut world, old_fares) = after_a_peak();
        let riders_moving = (0..RIDERS).filter(|&rider| moving.contains(AccountId::from(rider).key())).count();
        let young_fares = Vec::from_iter((0..20).flat_map(|_| pay_fares(&mut world)));
        let before = records(&world);
        run(&mut world, ask);

        let moved = (2 * (PAYMENTS + young_fares.len()) * riders_moving) as u64 / RIDERS as u64;
        let forgotten = before - records(&world);
        assert!((80..90).contains(&(100 * forgotten / moved)), "{forgotten} records were forgotten, of {moved}");
        old_fares.into_iter().step_by(7).chain(young_fares).for_each(|fare| _ = world.ask(0, fare).unwrap());
        world.finish(Vec::new()).unwrap();
    }
}

#[test]
fn without_the_archive_a_handoff_carries_every_record() {
    let (mut world, _) = after_a_peak();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    pay_fares(&mut world);
    world.run_for(11_000 * MS).unwrap();
    let before = records(&world);
    world.ask(0, Ask::Merge("1".parse().unwrap())).unwrap();
    world.run_for(5000 * MS).unwrap();
    assert_eq!((world.replicas(0).len(), records(&world)), (1, before));
}
