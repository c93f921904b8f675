//! A rebooted node is sent each of its shards afresh, and all of those copies share one queue to its disk.

use std::time::Duration;

use client::Ask;
use ledger::{Key, Prefix};
use sim::{Fault, Shape, World};
use wire::Role;

const DEPTH: u8 = 7;

#[test]
#[ignore = "long"]
fn a_node_with_many_shards_and_a_slow_disk_catches_up() {
    let mut world = World::new(Shape { max_depth: DEPTH, ..Shape::plain(3) }, 0, 0).unwrap();
    world.settle().unwrap();
    for depth in 0..DEPTH {
        for number in 0..1u64 << depth {
            world.ask(0, Ask::Split(Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))).unwrap();
            world.settle().unwrap();
        }
    }
    world.inject(Fault::SlowDisk { node: 2, delay: Duration::from_millis(200) }).unwrap();
    let reboot = world.inject(Fault::Crash { node: 2, loses_power: true, damage: None }).unwrap();
    world.heal(reboot).unwrap();

    // One after another, the copies' writes take about 40 seconds.
    world.run_for(Duration::from_secs(60)).unwrap();
    let voters = world.replicas(2).into_iter().filter(|replica| replica.vouched && replica.role != Role::Learner);
    assert_eq!(voters.count(), 1 << DEPTH);
}
