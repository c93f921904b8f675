//! A node with little to do seldom wakes, sends little, and keeps a small log.

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use sim::{Shape, World};
use wire::Note;

const MS: Duration = Duration::from_millis(1);
const SECONDS: u32 = 5;

/// Three nodes, each with a replica of every shard that these splits leave.
fn at_rest(splits: &[&str]) -> World {
    let mut world = World::new(Shape { max_depth: 3, limits: Default::default(), ..Shape::plain(3) }, 0, 0).unwrap();
    let issue = Ask::Issue("PNY".parse().unwrap(), 1.try_into().unwrap());
    for ask in [issue].into_iter().chain(splits.iter().map(|prefix| Ask::Split(prefix.parse().unwrap()))) {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    world.run_for(10_000 * MS).unwrap();
    world.count_traffic();
    world
}

/// The packets and the messages of this kind, for each node and second.
fn each_second(world: &World, kind: &str) -> [u64; 2] {
    let sent = world.nodes().filter_map(|node| world.traffic(node).unwrap().get(kind));
    sent.fold([0, 0], |sum, it| [sum[0] + it.packets, sum[1] + it.messages]).map(|sum| sum / 3 / u64::from(SECONDS))
}

/// Twenty heartbeats a second, to two nodes and from two, are 80 packets and at most 100 turns.
#[test]
fn an_idle_node_wakes_for_little_but_heartbeats_which_all_its_groups_share() {
    let mut world = at_rest(&["", "0", "1", "00", "01", "10", "11"]);
    world.run_for(SECONDS * 1000 * MS).unwrap();
    let ([packets, _], [_, turns]) = (each_second(&world, "raft"), each_second(&world, "turn"));
    assert!(packets <= 85 && turns <= 125, "{packets} packets and {turns} turns a second");
}

#[test]
fn a_leader_sends_no_heartbeats_between_frequent_entries() {
    let mut world = at_rest(&[]);
    for _ in 0..40 * SECONDS {
        world.ask(0, Ask::Read(AccountId::from(1))).and_then(|_| world.run_for(25 * MS)).unwrap();
    }
    let [[_, raft], [_, entries]] = ["raft", "raft.entries"].map(|kind| each_second(&world, kind));
    assert!(raft <= 2 * entries + 2, "{raft} messages of Raft, for {entries} with entries");
}

#[test]
#[ignore = "long"]
fn a_node_with_small_snapshots_checkpoints_long_before_its_log_reaches_the_limit() {
    let mut world = at_rest(&[]);
    let has_checkpointed = (0..150_000).any(|_| {
        world.ask(0, Ask::Read(AccountId::from(1))).and_then(|_| world.run_for(2 * MS)).unwrap();
        world.take_notes().iter().any(|(_, note)| *note == Note::Checkpointed)
    });
    assert!(has_checkpointed);
}
