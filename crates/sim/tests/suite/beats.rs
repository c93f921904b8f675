//! How often a busy node proposes and syncs.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Fault, Shape, World};
use wire::{Failpoint, Role, Stage};

const MS: Duration = Duration::from_millis(1);
/// At this cost for each event, 2,000 payments a second take over half of a leader's time.
const SLOW: Duration = Duration::from_micros(160);

/// Three nodes with one shard, a reserve and account 1.
fn cluster(event_cost: Duration) -> World {
    let (network_latency, disk_latency, limits) = (MS / 2, MS, Default::default());
    let shape = Shape { max_depth: 1, network_latency, disk_latency, event_cost, limits, ..Shape::plain(3) };
    let (mut world, currency) = (World::new(shape, 0, 0).unwrap(), "PNY".parse().unwrap());
    for ask in [Ask::Issue(currency, 1_000_000.try_into().unwrap()), Ask::Open(1.into(), currency)] {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    // The load begins with one of the nodes' reports, however long the founding has taken.
    world.run_for((500 - world.now().subsec_millis() % 500) * MS).unwrap();
    world
}

fn pay(world: &mut World) {
    let (id, from) =
        (TransferId::new(world.date(), world.calls().len() as u128), AccountId::reserve("PNY".parse().unwrap()));
    let transfer = Transfer { id, from, to: 1.into(), amount: 1.try_into().unwrap() };
    world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
}

/// Makes 2,000 payments a second for so long. Returns the time between two entries at the end, in whole milliseconds.
fn beat_after(world: &mut World, millis: u32) -> u64 {
    for left in (0..2 * millis).rev() {
        if left == 600 {
            world.count_traffic();
        }
        pay(world);
        world.run_for(MS / 2).unwrap();
    }
    let appends = world.nodes().filter_map(|node| Some(world.traffic(node)?.get("raft.entries")?.messages)).max();
    (600.0 / appends.unwrap() as f64).round() as u64
}

#[test]
fn only_a_node_that_is_short_of_cpu_proposes_half_as_often() {
    assert_eq!([SLOW / 8, SLOW].map(|cost| beat_after(&mut cluster(cost), 2_000)), [3, 6]);
}

#[test]
fn a_lone_call_after_a_rush_waits_for_no_long_beat() {
    let world = &mut cluster(SLOW);
    assert_eq!(beat_after(world, 4_000), 6);
    world.run_for(200 * MS).unwrap();
    let start = world.now();
    for _ in 0..20 {
        pay(world);
        while world.calls().last().unwrap().reply.is_none() {
            world.run_for(MS / 10).unwrap();
        }
    }
    assert!(world.now() - start < 20 * 5 * MS, "{:?}", world.now() - start);
}

#[test]
fn beats_are_short_while_payers_move_and_long_again_after_a_failover() {
    let world = &mut cluster(SLOW);
    assert_eq!(beat_after(world, 4_000), 6);
    let leads = |&node: &usize| world.replicas(node).iter().any(|it| it.role == Role::Leader);
    let node = world.nodes().find(leads).unwrap();
    let pause = world.inject(Fault::Pause { node, suspended: false }).unwrap();
    beat_after(world, 500);
    world.heal(pause).unwrap();
    assert_eq!(beat_after(world, 4_000), 6);

    let hold = world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Begun })).unwrap();
    world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    assert_eq!(beat_after(world, 400), 3);
    world.heal(hold).and_then(|()| world.finish(Vec::new())).unwrap();
}
