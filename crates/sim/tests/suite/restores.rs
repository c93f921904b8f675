//! A restored ledger is spread over its nodes as their memory allows.

use std::time::Duration;

use client::Ask;
use ledger::{Key, Prefix};
use node::Limits;
use placement::node_load::max_accounts;
use rand::{SeedableRng, rngs::SmallRng};
use sim::{Capacity, Fault, Party, Shape, World};

use crate::fixtures::chosen_seeds;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const NODES: usize = 12;
/// Each node may hold 853 accounts, which is about four of the shards.
const MEMORY: u64 = 80 << 10;

/// Sixteen shards with 3,200 accounts in all, and a backup of them.
fn backed_up() -> World {
    let (mut world, currency) = (World::new(Shape::plain(3), 1, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    (0..3200).for_each(|account| _ = world.ask(0, Ask::Open(account.into(), currency)).unwrap());
    for depth in 0..4 {
        world.settle().unwrap();
        for number in 0..1u64 << depth {
            world.ask(0, Ask::Split(Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))).unwrap();
        }
    }
    world.settle().unwrap();
    world.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    world
}

/// Restores it, and starts all nodes but the first two `late`. Every shard must get its three voters, and no node but the
/// first may ever hold more than its limit.
fn restore(old: &World, late: Duration, capacity: Capacity, seed: u64) {
    // A copy takes many slices, as a real shard's does.
    let limits = Limits { slice_records: 4, max_accounts: max_accounts(MEMORY), ..Limits::default() };
    let shape = Shape { memory_bytes: MEMORY, limits, capacity, ..Shape::plain(NODES) };
    let backup = old.backups().next().unwrap();
    let mut world = World::restore(old, backup, shape, &mut SmallRng::seed_from_u64(seed)).unwrap();
    let stops = Vec::from_iter((2..NODES).map(|node| world.inject(Fault::Stop(node)).unwrap()));
    world.run_for(late).unwrap();
    stops.into_iter().for_each(|stop| world.heal(stop).unwrap());
    let mut most = 0;
    for _ in 0..1000 {
        world.run_for(20 * MS).unwrap();
        let held = (1..NODES).map(|node| world.replicas(node).iter().map(|replica| replica.accounts).sum::<u64>());
        most = held.fold(most, u64::max);
    }
    let voters = world.replicas(0).into_iter().map(|replica| replica.roster.voters.len());
    assert_eq!(Vec::from_iter(voters), [3; 16]);
    assert!(most <= max_accounts(MEMORY), "a node was given {most} accounts, with seed {seed}");
}

/// If all the copies go to one node, they take some seconds.
fn narrow_links() -> Capacity {
    Capacity { link_bandwidth: Some(30_000), ..Capacity::default() }
}

#[test]
fn shards_that_are_restored_together_do_not_all_find_room_on_one_spare() {
    let old = backed_up();
    chosen_seeds().unwrap_or(0..3).for_each(|seed| restore(&old, Duration::ZERO, narrow_links(), seed));
}

#[test]
fn copies_that_the_first_node_to_join_cannot_hold_go_to_later_nodes() {
    let old = backed_up();
    chosen_seeds().unwrap_or(0..3).for_each(|seed| restore(&old, SECOND, narrow_links(), seed));
}

#[test]
fn a_node_is_not_overfilled_though_it_stays_the_only_spare_for_seconds() {
    restore(&backed_up(), 5 * SECOND, Capacity::default(), 0);
}
