//! A node with little to do seldom wakes, sends little, and keeps a small log.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use sim::{Fault, FaultId, Parties, Party, Shape, World};
use wire::{Note, Policy};

use crate::{
    archive_access::cut,
    fixtures::{ask_at_once, fund},
};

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

fn cut_power(world: &mut World) -> Vec<FaultId> {
    let cuts = Vec::from_iter(world.nodes().map(|node| Fault::Crash { node, loses_power: true, damage: None }));
    cuts.into_iter().map(|cut| world.inject(cut).unwrap()).collect()
}

#[test]
fn a_node_that_waits_for_the_others_after_a_power_cut_sleeps_through_most_ticks() {
    let mut world = at_rest(&[]);
    let first = cut_power(&mut world)[0];
    world.heal(first).and_then(|_| world.run_for(1000 * MS)).unwrap();
    world.count_traffic();
    world.run_for(1000 * MS).unwrap();
    let turns = world.traffic(0).unwrap()["turn"].messages;
    assert!(turns <= 60, "{turns} turns in a second");
}

#[test]
fn a_shard_splits_for_a_load_that_lasts_and_not_for_the_backlog_of_a_power_cut() {
    let mut world = at_rest(&[]);
    let policy = Policy { autoscale: true, split_above: Some(20), ..Policy::default() };
    world.ask(0, Ask::ReplacePolicy(policy)).and_then(|_| world.settle()).unwrap();
    cut_power(&mut world).into_iter().for_each(|cut| world.heal(cut).unwrap());
    let shards = [(); 2].map(|()| {
        for _ in 0..500 {
            world.ask(0, Ask::Read(AccountId::from(world.calls().len() as u128))).unwrap();
            world.run_for(20 * MS).unwrap();
        }
        world.groups().values().filter(|group| group.serving.is_some()).count()
    });
    assert!(shards[0] == 1 && shards[1] > 1, "{shards:?}");
}

/// No shard can serve until its leader has reached the archive. First none can, while callers ask every node for its routes. Then half
/// can, and owe receipts to the others.
#[test]
#[ignore = "long"]
fn a_large_cluster_that_waits_for_its_archive_after_a_power_cut_does_not_flood_itself_with_retries() {
    const NODES: usize = 48;
    const ACCOUNTS: u128 = 256;
    let mut world = World::new(Shape { max_depth: 5, clients: 8, ..Shape::plain(NODES) }, 0, 0).unwrap();
    world.require_tokens();
    fund(&mut world, 1..=ACCOUNTS, 1_000, ask_at_once);
    for depth in 0..5 {
        let split = |number: u64| Ask::Split(Prefix::of(Key(number.reverse_bits()), depth));
        ask_at_once(&mut world, (0..1 << depth).map(split).collect());
    }
    world.run_for(5_000 * MS).unwrap();
    let pay = |world: &mut World, number: u128| {
        let [from, to] = [number, number + 1 + number / ACCOUNTS].map(|it| (it % ACCOUNTS + 1).into());
        let id = TransferId::new(world.date(), world.calls().len() as u128);
        world.ask(0, Ask::Pay(Transfer { id, from, to, amount: 1.try_into().unwrap() }, Wait::Committed)).unwrap();
    };
    (0..2_000).for_each(|number| pay(&mut world, number));
    world.settle().unwrap();
    (0..2_000).for_each(|number| pay(&mut world, number));
    world.run_for(10 * MS).unwrap();
    let half = Parties::from_iter((0..NODES / 2).map(Party::Node));
    let slow = Fault::Archive { nodes: Parties::NODES.without(half), delay: 30_000 * MS, failing: 0.0 };
    let outages = [cut(half), slow].map(|fault| world.inject(fault).unwrap());
    cut_power(&mut world).into_iter().for_each(|cut| world.heal(cut).unwrap());

    let sent_in_a_second = |world: &mut World, kind: &str| {
        for half_second in 0..10 {
            if half_second == 8 {
                world.count_traffic();
            }
            (0..8).for_each(|client| _ = world.ask_with_token(0, client, Ask::Routes(None), 500 * MS).unwrap());
            world.run_for(500 * MS).unwrap();
        }
        world.nodes().filter_map(|node| world.traffic(node).unwrap().get(kind)).map(|it| it.messages).sum::<u64>()
    };
    let questions = sent_in_a_second(&mut world, "request.status");
    world.heal(outages[0]).unwrap();
    let deliveries = sent_in_a_second(&mut world, "forward.deliver");
    assert!(
        questions < 4_000 && deliveries < 2_500,
        "{questions} questions about tokens, {deliveries} hops of deliveries"
    );
    world.heal(outages[1]).and_then(|()| world.run_for(35_000 * MS)).unwrap();
    assert!(world.nodes().flat_map(|node| world.replicas(node)).all(|replica| replica.receipts == 0));
}
