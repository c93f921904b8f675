//! While the cluster's clocks are right, a hold does not expire early (holds, promise 25).

use std::time::Duration;

use client::{Ask, Wait};
use disk::Sizes;
use ledger::{AccountId, Hold, Outcome, Prefix, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Fault, Shape, World};
use wire::Policy;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const RIDERS: u128 = 256;

/// Every shard's prefix has `depth` bits, and every rider has money.
fn cluster(nodes: usize, depth: u8, seed: u64) -> World {
    let shape = Shape {
        nodes,
        machines: nodes,
        zones: 0,
        clients: 1,
        replicas: 3,
        max_depth: depth,
        policy: Policy { autoscale: false, ..Policy::default() },
        memory_bytes: 1 << 30,
        limits: Limits::default(),
        sizes: Sizes::default(),
        network_latency: MS / 5,
        disk_latency: MS / 5,
        event_cost: Duration::from_micros(1),
        capacity: Capacity::default(),
    };
    let (mut world, currency) = (World::new(shape, seed, 0).unwrap(), "PNY".parse().unwrap());
    let mut ask_all = |asks: Vec<Ask>| {
        asks.into_iter().for_each(|ask| _ = world.ask(0, ask).unwrap());
        world.settle().unwrap();
        world.date()
    };
    ask_all(vec![Ask::Issue(currency, 1_000_000_000.try_into().unwrap())]);
    let date = ask_all((0..RIDERS).map(|rider| Ask::Open(rider.into(), currency)).collect());
    let (from, amount) = (AccountId::reserve(currency), 1000.try_into().unwrap());
    let top_up = |to: u128| Transfer { id: TransferId::new(date, to), from, to: to.into(), amount };
    ask_all((0..RIDERS).map(|to| Ask::Pay(top_up(to), Wait::Settled)).collect());
    let mut shards = vec![Prefix::ROOT];
    for _ in 0..depth {
        ask_all(shards.iter().map(|&shard| Ask::Split(shard)).collect());
        shards = shards.iter().flat_map(|shard| shard.halves().unwrap()).collect();
    }
    world.run_for(10 * SECOND).unwrap();
    world
}

/// Opens a hold of a minute every 2 ms, for 4 s. Gives the most by which one of them was given less.
fn shortfall(world: &mut World) -> Duration {
    let mut calls = Vec::new();
    for number in 0..2000 {
        let (date, expires_in) = (world.date(), 60.try_into().unwrap());
        let (id, account) = (TransferId::new(date, number), (number % RIDERS).into());
        let hold = Hold { id, account, amount: 1.try_into().unwrap(), expires_in };
        calls.push((world.ask(0, Ask::Hold(hold)).unwrap(), date.plus(60 * SECOND)));
        world.run_for(2 * MS).unwrap();
    }
    let shortfalls = calls.into_iter().filter_map(|(call, due)| match world.calls()[call].paid()?.outcome {
        Outcome::Held { expires } => Some(Duration::from_millis(due.0.saturating_sub(expires.0))),
        other => panic!("{other:?}"),
    });
    shortfalls.max().unwrap()
}

/// One leader among twelve nodes is paused for so long. It soon leads again, and the packets that waited for it are then most of
/// what it knows of the time. Gives the shortfall under each of ten seeds.
fn shortfalls_after(pause: Duration) -> Vec<Duration> {
    let shortfall = |seed| {
        let mut world = cluster(12, 4, seed);
        let (_, node) = world.groups().values().find_map(|group| group.leader).unwrap();
        let fault = world.inject(Fault::Pause { node, suspended: false }).unwrap();
        world.run_for(pause).and_then(|()| world.heal(fault)).unwrap();
        shortfall(&mut world)
    };
    (0..10).map(shortfall).collect()
}

#[test]
#[ignore = "long"]
fn a_hold_is_given_its_whole_lifetime() {
    let shortfalls = shortfalls_after(Duration::ZERO);
    assert!(shortfalls.iter().all(|it| *it < 50 * MS), "holds were short by {shortfalls:?}");
}

#[test]
#[ignore = "long"]
fn so_is_one_that_is_opened_just_after_a_leader_has_been_paused() {
    let shortfalls = shortfalls_after(3 * SECOND);
    assert!(shortfalls.iter().all(|it| *it < 50 * MS), "holds were short by {shortfalls:?}");
}
