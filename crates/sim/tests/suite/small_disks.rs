//! A node's files are bounded by the size of its shards, and its background work leaves the last of the disk to the log.

use std::time::Duration;

use client::Ask;
use disk::Sizes;
use ledger::Prefix;
use node::Limits;
use sim::{Shape, World};
use wire::Note;

use crate::heavy_handoffs::{funded, pay_fares, run};

const MS: Duration = Duration::from_millis(1);
const KB: u64 = 1000;

/// Four shards on three nodes, whose snapshots soon come to about 300 kB.
fn four_shards() -> World {
    let limits = Limits {
        slice_records: 16,
        file_rows: 128,
        remembered_records: 1000,
        log_bytes: 100 * KB,
        ..Limits::default()
    };
    let sizes = Sizes { first_segment_bytes: 8192, largest_segment_bytes: 8192 };
    let mut world = funded(Shape { limits, sizes, ..Shape::plain(3) });
    ["", "0", "1"].into_iter().for_each(|prefix| run(&mut world, Ask::Split(prefix.parse().unwrap())));
    world
}

/// The most that the first node's files take in three seconds of load, on a disk of this size.
fn peak_use(world: &mut World, size: u64) -> u64 {
    let used = (0..300).map(|_| {
        pay_fares(world);
        world.measure_disk(0, size)
    });
    used.max().unwrap()
}

#[test]
fn a_busy_nodes_files_take_under_three_times_its_snapshots() {
    let used = peak_use(&mut four_shards(), u64::MAX);
    assert!((500 * KB..800 * KB).contains(&used), "its files took {used} bytes");
}

#[test]
fn a_node_that_is_short_of_disk_keeps_a_shorter_log_and_fewer_records() {
    let used = peak_use(&mut four_shards(), 300 * KB);
    assert!(used < 300 * KB, "its files took {used} bytes");
}

#[test]
fn a_snapshot_that_has_no_room_is_deleted_and_begun_again_once_there_is_room() {
    let mut world = four_shards();
    let has_checkpointed = |world: &mut World| world.take_notes().contains(&(0, Note::Checkpointed));
    let snapshots = |world: &World| world.files(0).iter().filter(|name| name.starts_with("snapshot")).count();
    while snapshots(&world) > 4 || !has_checkpointed(&mut world) {
        pay_fares(&mut world);
    }
    while snapshots(&world) == 4 {
        pay_fares(&mut world);
    }
    world.measure_disk(0, 0);
    peak_use(&mut world, 0);
    assert!(!has_checkpointed(&mut world));
    assert_eq!(snapshots(&world), 4);
    peak_use(&mut world, u64::MAX);
    assert!(has_checkpointed(&mut world));
    world.finish(Vec::new()).unwrap();
}

#[test]
fn a_handoff_is_refused_if_any_voter_of_the_receiver_is_short_of_disk() {
    let mut world = four_shards();
    let prefix: Prefix = "11".parse().unwrap();
    for (node, ask) in [0, 1, 2].into_iter().flat_map(|node| [(node, Ask::Merge(prefix)), (node, Ask::Split(prefix))]) {
        world.measure_disk(node, 0);
        let before = world.handoffs().len();
        world.ask(0, ask).and_then(|_| world.run_for(6000 * MS)).unwrap();
        assert!(world.handoffs()[before..].iter().all(|it| it.aborted), "n{node} took the copy");
        world.measure_disk(node, u64::MAX);
    }
    run(&mut world, Ask::Merge(prefix));
    assert_eq!(world.replicas(0).len(), 3);
    world.finish(Vec::new()).unwrap();
}

/// Bug 833. Its zone would be evened out onto it, one shard after another.
#[test]
fn an_empty_node_with_a_full_disk_is_given_no_replica_that_can_wait() {
    let policy = wire::Policy { autoscale: false, ..wire::Policy::default() };
    let mut world = funded(Shape { zones: 3, policy, ..Shape::plain(6) });
    ["", "0", "1", "00", "01", "10", "11"].into_iter().for_each(|it| run(&mut world, Ask::Split(it.parse().unwrap())));
    let assign = |intent| Ask::Assign(sim::Party::Node(3).addr(), intent);
    run(&mut world, assign(wire::Intent::Drain));
    world.measure_disk(3, 2000 * KB);
    world.ask(0, assign(wire::Intent::Serve)).and_then(|_| world.run_for(20_000 * MS)).unwrap();
    assert_eq!(world.replicas(3).len(), 0);
    world.measure_disk(3, u64::MAX);
    world.run_for(20_000 * MS).unwrap();
    assert!(!world.replicas(3).is_empty(), "the zone is not evened out once there is room");
}
