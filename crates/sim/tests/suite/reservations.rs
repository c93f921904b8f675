//! A node takes only the replicas that it has room for, whoever sends them.

use std::time::Duration;

use client::Ask;
use ledger::{Key, Prefix};
use node::Limits;
use sim::{Damage, Fault, Shape, World};
use wire::Formats;

const ACCOUNTS: u64 = 800;

/// A cluster whose accounts are in shards of this depth.
fn with_shards(formats: Formats, shape: Shape, depth: u8) -> World {
    let mut world = World::of_build(formats, shape, 1, 0).unwrap();
    let currency = "PNY".parse().unwrap();
    world.ask(0, Ask::Issue(currency, 1.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    for depth in 0..depth {
        world.settle().unwrap();
        for number in 0..1u64 << depth {
            world.ask(0, Ask::Split(Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))).unwrap();
        }
    }
    world.settle().unwrap();
    (1..u128::from(ACCOUNTS)).for_each(|account| _ = world.ask(0, Ask::Open(account.into(), currency)).unwrap());
    world.settle().unwrap();
    world
}

fn held(world: &World, node: usize) -> u64 {
    world.replicas(node).iter().map(|replica| replica.accounts).sum()
}

/// The most accounts that the node holds in the next six seconds.
fn most_held(world: &mut World, node: usize) -> u64 {
    let first = held(world, node);
    (0..1500)
        .map(|_| world.run_for(Duration::from_millis(4)).map(|()| held(world, node)).unwrap())
        .fold(first, u64::max)
}

/// Three nodes hold eight shards, and share the leading of them. One loses power, and returns with this limit. Gives the most
/// accounts that it holds at any time, and in how many shards it votes at the end.
fn reboot(formats: Formats, slice_records: u32, max_accounts: u64, damage: Option<Damage>) -> (u64, usize) {
    let limits = Limits { slice_records, ..Limits::default() };
    let mut world = with_shards(formats, Shape { limits: limits.clone(), ..Shape::plain(3) }, 3);
    world.set_limits(Limits { max_accounts, ..limits });
    let crash = world.inject(Fault::Crash { node: 2, loses_power: true, damage }).unwrap();
    world.heal(crash).unwrap();
    let most = most_held(&mut world, 2);
    let votes =
        |it: &&wire::ReplicaStatus| it.vouched && it.roster.voters.iter().any(|voter| voter.replica == it.replica);
    (most, world.replicas(2).iter().filter(votes).count())
}

#[test]
fn an_empty_node_takes_what_fits_of_the_shards_that_two_leaders_send_at_once() {
    for formats in [crate::hold_clocks::OLDER_BUILD, Formats::OF_THIS_BUILD] {
        let (most, shards) = reboot(formats, 4, 360, Some(Damage::Wipe));
        assert!(most <= 360 && shards == 3, "it was given {most} accounts, and votes in {shards} shards");
    }
}

#[test]
fn a_full_node_gets_all_its_replicas_back_after_a_reboot_without_holding_them_all_twice() {
    // A copy of one slice ends long before the replica that it replaces has gone.
    for slice_records in [4, 4096] {
        let (most, shards) = reboot(Formats::OF_THIS_BUILD, slice_records, ACCOUNTS, None);
        assert!(most <= ACCOUNTS * 7 / 6 && shards == 8, "it held {most} accounts, and votes in {shards} shards");
    }
}

#[test]
fn a_merge_is_aborted_before_it_overfills_a_node_of_the_receiver() {
    for formats in [crate::hold_clocks::OLDER_BUILD, Formats::OF_THIS_BUILD] {
        let limits = Limits { slice_records: 4, ..Limits::default() };
        let mut world = with_shards(formats, Shape { limits: limits.clone(), ..Shape::plain(6) }, 1);
        let only_receives = |&node: &usize| world.replicas(node).iter().map(|it| it.anchor).eq([Key(0)]);
        let (node, max_accounts) = (world.nodes().find(only_receives).unwrap(), ACCOUNTS * 5 / 8);
        world.set_limits(Limits { max_accounts, ..limits });
        let crash = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        world.heal(crash).and_then(|()| world.run_for(Duration::from_secs(2))).unwrap();

        world.ask(0, Ask::Merge("1".parse().unwrap())).unwrap();
        let most = most_held(&mut world, node);
        world.settle().unwrap();
        // The parcels that are under way when it fills up still arrive.
        assert!(most <= max_accounts + ACCOUNTS / 16, "it held {most} accounts");
        assert!(held(&world, node) < max_accounts);
    }
}
