//! 10,000 clients at a light load, on the machines of `crowd.rs`, just after a shard has had its majority back.

use std::time::Duration;

use client::{Ask, Wait};
use disk::Sizes;
use ledger::{AccountId, Prefix, Transfer, TransferId};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Call, Capacity, Fault, Party, Shape, World};
use wire::{Policy, Role};

const MICROS: Duration = Duration::from_micros(1);
const SECOND: Duration = Duration::from_secs(1);
const CLIENTS: usize = 10_000;
const ACCOUNTS: u128 = 256;

/// A cluster that has been split evenly in these steps, and whose shards every client has read from.
fn cluster(nodes: usize, splits: &[&str]) -> World {
    let shape = Shape {
        nodes,
        machines: nodes,
        zones: 0,
        clients: CLIENTS,
        replicas: 3,
        max_depth: 4,
        policy: Policy { autoscale: false, ..Policy::default() },
        memory_bytes: 1 << 30,
        limits: Limits::default(),
        sizes: Sizes::default(),
        network_latency: 200 * MICROS,
        disk_latency: 200 * MICROS,
        event_cost: 8 * MICROS,
        capacity: Capacity { frame_cost: 50 * MICROS, packet_cost: 50 * MICROS, ..Capacity::default() },
    };
    let (mut world, currency) = (World::new(shape, 1, 0).unwrap(), "PNY".parse().unwrap());
    let mut ask_all = |asks: Vec<Ask>| {
        for (client, ask) in asks.into_iter().enumerate() {
            world.ask(client, ask).and_then(|_| world.run_for(500 * MICROS)).unwrap();
        }
        world.settle().unwrap();
        world.date()
    };
    ask_all(vec![Ask::Issue(currency, 1_000_000_000.try_into().unwrap())]);
    let date = ask_all((1..=ACCOUNTS).map(|id| Ask::Open(id.into(), currency)).collect());
    let (from, amount) = (AccountId::reserve(currency), 1_000_000.try_into().unwrap());
    let top_up = |to: u128| Transfer { id: TransferId::new(date, to), from, to: to.into(), amount };
    ask_all((1..=ACCOUNTS).map(|to| Ask::Pay(top_up(to), Wait::Settled)).collect());
    splits.iter().for_each(|prefix| _ = ask_all(vec![Ask::Split(prefix.parse().unwrap())]));
    let shard = |id: AccountId| (Prefix::of(id.key(), (splits.len() + 1).ilog2() as u8), id);
    for account in std::collections::BTreeMap::from_iter((1..=ACCOUNTS).map(|id| shard(id.into()))).into_values() {
        ask_all(vec![Ask::Read(account); CLIENTS]);
    }
    world
}

/// Payments between random accounts, from random clients. Those of a payer that is not `wanted` are left out.
fn offer(world: &mut World, rate: u32, seconds: u32, is_wanted: impl Fn(AccountId) -> bool) {
    let rng = &mut SmallRng::seed_from_u64(world.calls().len() as u64);
    for _ in 0..rate * seconds {
        let from = rng.random_range(1..=ACCOUNTS);
        let to = 1 + (from + rng.random_range(0..ACCOUNTS - 1)) % ACCOUNTS;
        let id = TransferId::new(world.date(), world.calls().len() as _);
        let transfer = Transfer { id, from: from.into(), to: to.into(), amount: 1.try_into().unwrap() };
        if is_wanted(transfer.from) {
            world.ask(rng.random_range(0..CLIENTS), Ask::Pay(transfer, Wait::Committed)).unwrap();
        }
        world.run_for(SECOND / rate).unwrap();
    }
}

/// Each shard, with its nodes. The leader's is first.
fn shards(world: &World) -> Vec<(Prefix, Vec<usize>)> {
    let leaders = world.nodes().flat_map(|node| world.replicas(node)).filter(|it| it.role == Role::Leader);
    Vec::from_iter(leaders.map(|mut it| {
        it.roster.voters.sort_by_key(|voter| voter.replica != it.replica);
        (it.marker.unwrap().prefix, it.roster.voters.iter().map(|voter| Party::node_at(&voter.addr)).collect())
    }))
}

/// A call that is still open counts as ending now.
fn assert_prompt<'a>(world: &World, calls: impl Iterator<Item = &'a Call>) {
    let mut waits = Vec::from_iter(calls.map(|call| call.reply.as_ref().map_or(world.now(), |it| it.0) - call.start));
    waits.sort();
    let (late, count) = (waits.iter().filter(|wait| **wait > 2 * SECOND).count(), waits.len());
    let (median, longest) = (waits[count / 2], waits[count - 1]);
    assert!(
        late == 0,
        "{late} of {count} payments waited over 2 s: the median {median:.1?}, the longest {longest:.1?}"
    );
}

/// The leader and one follower are paused, and then go on. Promise 12 gives the cluster 10 seconds to be normal again,
/// and flow-control.md says that no pause is longer than 2 s.
fn serve_after_a_pause_of(seconds: u32) {
    let mut world = cluster(3, &[]);
    offer(&mut world, 2000, 1, |_| true);
    let (_, nodes) = shards(&world).remove(0);
    let pause = |&node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
    let faults = Vec::from_iter(nodes[..2].iter().map(pause));
    offer(&mut world, 2000, 3, |_| true);
    offer(&mut world, 10, seconds - 3, |_| true);
    faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
    offer(&mut world, 2000, 10, |_| true);
    let first = world.calls().len();
    offer(&mut world, 2000, 1, |_| true);
    world.run_for(60 * SECOND).unwrap();
    assert_prompt(&world, world.calls()[first..].iter());
}

#[test]
fn service_is_normal_ten_seconds_after_a_short_pause() {
    serve_after_a_pause_of(3);
}

#[test]
#[ignore = "long"]
fn service_is_normal_ten_seconds_after_a_long_pause() {
    serve_after_a_pause_of(20);
}
