//! Nodes that could write the next format log none of its commands until the cluster is upgraded.

use client::Ask;
use ledger::ClearCap;
use sim::{Fault, World};
use wire::Formats;

use crate::fixtures::one_shard;

#[test]
fn no_cap_is_cleared_before_the_upgrade() {
    let world = World::of_build("4".parse().unwrap(), one_shard::shape(3), 0, 0).unwrap();
    let mut world = one_shard::with_accounts(world, 1, 2, 1000);
    for node in 0..3 {
        world.install(node, Formats::OF_THIS_BUILD);
        let stop = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        world.heal(stop).and_then(|()| world.settle()).unwrap();
    }
    let order = ClearCap { account: 1.into(), name: "fares".parse().unwrap(), sequence: 1 };
    let refusal = world.ask(0, Ask::ClearCap(order.into())).and_then(|_| world.settle()).unwrap_err().to_string();
    assert!(refusal.contains(ClearCap::NEEDS_UPGRADE), "{refusal}");
}
