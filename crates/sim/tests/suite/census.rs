//! A census says that the cluster is whole only when the next machine may be taken away, and costs no node much.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{AccountId, Key, Prefix};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IteratorRandom};
use sim::{Damage, Fault, Party, Shape, World};
use wire::Formats;

use crate::{
    archive_access::leader,
    fixtures::both_formats,
    forks::isolate,
    reverted_machines::{self, crash, pays},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Stops at the very step at which the reply arrives.
fn reply_to(world: &mut World, call: usize) -> Option<Reply> {
    let deadline = world.now() + 5 * SECOND;
    while world.calls()[call].is_open() && world.step(deadline).unwrap() {}
    world.calls()[call].reply.clone().map(|(_, reply)| reply)
}

fn ask_for_census(world: &mut World, node: usize) -> usize {
    world.ask(0, Ask::Census(Some(Party::Node(node).addr()))).unwrap()
}

fn is_whole(world: &mut World, node: usize) -> bool {
    let call = ask_for_census(world, node);
    matches!(reply_to(world, call), Some(Reply::Whole(Ok(true))))
}

fn cluster(nodes: usize, depth: u8, seed: u64) -> World {
    cluster_of(Shape::plain(nodes), depth, seed)
}

fn cluster_of(shape: Shape, depth: u8, seed: u64) -> World {
    split(World::new(with_room_for(depth, shape), seed, 0).unwrap(), depth)
}

fn with_room_for(depth: u8, shape: Shape) -> Shape {
    Shape { max_depth: depth + 1, ..shape }
}

fn split(mut world: World, depth: u8) -> World {
    world.run_for(4 * SECOND).unwrap();
    for depth in 0..depth {
        for shard in 0..1u64 << depth {
            world.ask(0, Ask::Split(Prefix::of(Key(shard.reverse_bits()), depth))).unwrap();
        }
        world.run_for(2 * SECOND).unwrap();
    }
    world
}

/// Takes five machines in turn, each at the moment when a census has passed, while shards split and merge.
fn roll(seed: u64, loses_power: bool, damage: Option<Damage>, comes_back: bool) {
    let (mut world, mut rng) = (cluster(9, 2, seed), SmallRng::seed_from_u64(seed));
    for _ in 0..5 {
        let shards = world.nodes().flat_map(|node| world.replicas(node)).filter_map(|it| it.marker);
        let prefix = shards.choose(&mut rng).unwrap().prefix;
        world.ask(0, if rng.random() { Ask::Split(prefix) } else { Ask::Merge(prefix) }).unwrap();
        world.run_for(rng.random_range(0..60) * MS).unwrap();

        let in_use = world.nodes().filter(|&node| world.is_running(node) && !world.replicas(node).is_empty());
        let node = in_use.choose(&mut rng).unwrap();
        let crash = world.inject(Fault::Crash { node, loses_power, damage }).unwrap();
        if comes_back {
            world.heal(crash).unwrap();
        }
        let asked =
            if comes_back { node } else { world.nodes().filter(|&it| world.is_running(it)).choose(&mut rng).unwrap() };
        let deadline = world.now() + 40 * SECOND;
        while !is_whole(&mut world, asked) {
            assert!(world.now() < deadline, "seed {seed}: the cluster was never whole again");
        }
        let running = world.nodes().filter(|&node| world.is_running(node));
        let replicas = Vec::from_iter(running.flat_map(|node| world.replicas(node)));
        for leader in replicas.iter().filter(|it| it.role == wire::Role::Leader && it.marker.is_some()) {
            let is_sound = |voter: &wire::Member| replicas.iter().any(|it| it.replica == voter.replica && it.vouched);
            assert!(leader.roster.voters.iter().all(is_sound), "seed {seed}: a census passed {leader:?}");
        }
    }
    for account in (1..=32).map(AccountId::from) {
        let call = world.ask(0, Ask::Read(account)).unwrap();
        assert!(matches!(reply_to(&mut world, call), Some(Reply::Read(Ok(_)))), "seed {seed}: a shard was lost");
    }
}

#[test]
fn machines_that_are_destroyed_as_soon_as_a_census_passes_cost_no_shard() {
    (0..6).for_each(|seed| roll(seed, true, Some(Damage::Wipe), false));
}

#[test]
fn machines_that_are_restarted_rebooted_or_wiped_as_soon_as_a_census_passes_cost_no_shard() {
    for (loses_power, damage) in [(false, None), (true, None), (true, Some(Damage::Wipe))] {
        (0..6).for_each(|seed| roll(seed, loses_power, damage, true));
    }
}

/// `NODES=120 cargo test -p sim --test suite census_at_once -- --nocapture` prints the counts at another size.
#[test]
fn nodes_that_all_ask_for_a_census_at_once_share_its_calls() {
    let nodes: usize = std::env::var("NODES").map_or(32, |text| text.parse().unwrap());
    let mut world = cluster(nodes, nodes.ilog2() as u8, 0);
    while !is_whole(&mut world, 0) {}
    world.run_for(SECOND).unwrap();
    world.count_traffic();
    let (calls, began) = (Vec::from_iter((0..nodes).map(|node| ask_for_census(&mut world, node))), world.now());
    assert!(calls.into_iter().all(|call| matches!(reply_to(&mut world, call), Some(Reply::Whole(Ok(true))))));

    let asked = |node| world.traffic(node).unwrap().get("request.group_status").map_or(0, |sent| sent.messages);
    let leads = |node| world.replicas(node).iter().filter(|it| it.role == wire::Role::Leader).count() as u64;
    let [statuses, shards] = [&asked as &dyn Fn(usize) -> u64, &leads].map(|count| (0..nodes).map(count).sum::<u64>());
    println!("{nodes} nodes, {shards} shards: {statuses} statuses, in {:?}", world.now() - began);
    // The first caller has a round of its own, and each round asks a shard's two followers.
    assert!(statuses >= 2 * shards && (0..nodes).all(|node| asked(node) <= 4 * leads(node)));
}

/// What one census of three nodes sends, where they have two to the power of `depth` shards: its bytes, and its messages.
fn cost_of_a_census(formats: Formats, depth: u8) -> (u64, u64) {
    let mut world = split(World::of_build(formats, with_room_for(depth, Shape::plain(3)), 0, 0).unwrap(), depth);
    while !is_whole(&mut world, 0) {}
    world.run_for(SECOND).unwrap();
    world.count_traffic();
    assert!(is_whole(&mut world, 0));
    let sent = world.nodes().flat_map(|node| world.traffic(node).unwrap().clone());
    let statuses = sent.filter(|(kind, _)| kind.contains("status"));
    statuses.fold((0, 0), |(bytes, messages), (_, sent)| (bytes + sent.bytes, messages + sent.messages))
}

/// Bug 2042. Each shard's census asked for the status of all replicas on each of its nodes.
#[test]
fn the_bytes_of_a_census_grow_no_faster_than_the_shards_of_each_node() {
    for formats in both_formats() {
        let [(few, _), (many, _)] = [3, 6].map(|depth| cost_of_a_census(formats, depth));
        assert!(many < 8 * 3 * few, "8 shards take {few} bytes, and 64 take {many}");
    }
}

/// A probe has the same time however many shards there are, so calls for each of them use that up on a machine that is slow enough.
#[test]
#[should_panic(expected = "and 64 take")]
fn known_bug_2042_the_calls_of_a_census_do_not_grow_with_them() {
    let [(_, few), (_, many)] = [3, 6].map(|depth| cost_of_a_census(Formats::OF_THIS_BUILD, depth));
    assert!(many < 2 * few, "8 shards take {few} messages, and 64 take {many}");
}

/// A sync takes 10 ms, and a split or a merge begins every 20 ms, so there is hardly a moment without one.
#[test]
fn every_census_passes_while_shards_keep_splitting_and_merging() {
    let (nodes, depth, handoffs) = (32, 5, 192);
    let mut world = cluster_of(Shape { disk_latency: 10 * MS, ..Shape::plain(nodes) }, depth, 0);
    while !is_whole(&mut world, 0) {}
    let (first_call, mut censuses) = (world.calls().len(), Vec::new());
    for step in 0..handoffs {
        let prefix = Prefix::of(Key((step as u64).reverse_bits()), depth);
        let splits = (step >> depth) % 2 == 0;
        world.ask(0, if splits { Ask::Split(prefix) } else { Ask::Merge(prefix.halves().unwrap()[0]) }).unwrap();
        world.run_for(20 * MS).unwrap();
        censuses.extend((step % 13 == 0).then(|| ask_for_census(&mut world, step % nodes)));
    }
    assert!(censuses.into_iter().all(|call| matches!(reply_to(&mut world, call), Some(Reply::Whole(Ok(true))))));
    let begun = world.calls()[first_call..].iter().filter(|it| matches!(it.reply, Some((_, Reply::Begun(Ok(_))))));
    assert!(begun.count() > handoffs * 9 / 10);
}

#[test]
fn every_census_of_seven_replicas_passes_though_some_are_distant() {
    for (seed, delay_ms) in (0..).zip([2, 5, 10, 20, 40, 80]) {
        let mut world = cluster_of(Shape { replicas: 7, zones: 3, ..Shape::plain(9) }, 2, seed);
        (3..9).for_each(|node| _ = world.inject(Fault::Distant { node, delay: delay_ms * MS / 2 }).unwrap());
        world.run_for(5 * SECOND).unwrap();
        let failed = Vec::from_iter((0..90).filter(|turn| !is_whole(&mut world, turn % 9)));
        assert!(failed.is_empty(), "with a delay of {delay_ms} ms, these failed: {failed:?}");
    }
}

/// No check reads a shard's own newest mark. The followers restart first, and so forget what they were told of it.
#[test]
#[should_panic(expected = "a census has passed, and the next machine has stopped the shard")]
fn known_bug_908_any_machine_may_be_taken_after_a_census_though_a_mark_is_damaged() {
    let (mut world, [.., laggard]) = reverted_machines::cluster(0);
    let lag = isolate(&mut world, laggard);
    assert!(pays(&mut world).unwrap());
    world.heal(lag).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    let first = leader(&world);
    for node in (0..3).filter(|&node| node != first) {
        crash(&mut world, node).and_then(|it| world.heal(it)).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    }
    assert!(is_whole(&mut world, first));
    world.damage_log_marks();
    world.run_for(10 * SECOND).unwrap();
    if is_whole(&mut world, first) {
        crash(&mut world, first).unwrap();
        assert!(pays(&mut world).unwrap(), "a census has passed, and the next machine has stopped the shard");
    }
}
