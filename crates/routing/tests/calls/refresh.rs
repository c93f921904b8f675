//! A client, which hears no gossip, while its routes go stale.

use std::time::Duration;

use routing::{Dialling, Target};
use wire::{Answer, DataOp, Op, Response};

use crate::world::{Mood, World, addr, route};

/// Its seeds are the shard's first three nodes.
fn settled(dialling: Dialling, gap: u64) -> World {
    let mut world = World::new(0);
    world.calls.set_seeds([0, 1, 2].map(addr).into());
    world.calls.set_dialling(dialling);
    world.calls.keep_routes_fresh();
    world.load(500 * gap, gap);
    world
}

fn kill(world: &mut World, node: usize) {
    world.moods[node] = Mood::Killed;
    world.calls.unreachable(world.time(), &world.routes, &addr(node));
}

#[test]
fn a_caller_outlives_a_leader_whose_followers_were_replaced() {
    for (gap, span) in [(20, 3000), (2000, 32_000)] {
        let mut world = settled(Dialling::AtOnce, gap);
        world.truth = route(2, [0, 3, 4]);
        [1, 2].into_iter().for_each(|node| kill(&mut world, node));
        world.load(span, gap);
        world.truth = route(3, [3, 4, 0]);
        kill(&mut world, 0);
        world.load(span, gap);
        assert!(world.max_latency() < 120);
    }
}

#[test]
fn a_caller_whose_leader_died_between_two_calls_outlives_its_carriers() {
    let mut world = settled(Dialling::Aside, 20);
    world.truth = route(2, [3, 4, 1]);
    kill(&mut world, 0);
    world.load(3000, 20);
    [1, 2].into_iter().for_each(|node| kill(&mut world, node));
    world.load(1000, 20);
    assert!(world.max_latency() < 120);
}

#[test]
fn questions_are_few_and_go_only_to_a_node_that_is_connected() {
    for (gap, most) in [(20, 5), (500, 500 / 32)] {
        let mut world = settled(Dialling::AtOnce, gap);
        world.run(60_000);
        assert!(world.sent.len() <= 500 + most && world.sent.iter().all(|(node, _)| *node == 0));
    }
}

/// Folders have gone back, so the shard uses its terms again, with other leaders.
#[test]
fn a_route_from_a_history_that_was_rolled_back_is_given_up() {
    for (term, mood) in [(5, Mood::Well), (3, Mood::Well), (3, Mood::Killed), (3, Mood::Paused)] {
        let mut world = settled(Dialling::AtOnce, 20);
        world.routes.learn(route(5, [0, 1, 2]));
        (world.truth, world.moods[0]) = (route(term, [1, 0, 2]), mood);
        world.call(Target::Owner);
        assert!(world.max_latency() < 3500);
        assert_eq!(world.routes.pick(0), Some(&world.truth));
    }
}

#[test]
fn a_caller_that_has_slept_through_many_splits_finds_all_the_shards_at_once() {
    let mut world = World::new(0);
    world.calls.keep_routes_fresh();
    (world.truth, world.depth) = (route(1, [3, 4, 0]), 6);
    (0..3).for_each(|node| kill(&mut world, node));
    for account in 0..400 {
        let read = Op::Data(DataOp::Read(account.into()));
        world.calls.start(world.time(), &world.routes, read, Target::Owner, world.deadline(), 0);
    }
    assert!(world.max_latency() < 500);
}

#[test]
fn a_seed_is_asked_before_the_other_nodes_that_have_gone() {
    for (entropy, hangs_up) in (0..20).flat_map(|entropy| [(entropy, true), (entropy, false)]) {
        let mut world = World::new(entropy);
        world.calls.keep_routes_fresh();
        world.calls.handle(world.time(), &mut world.routes, &addr(3), Response::new(0, Answer::Done));
        world.truth = route(2, [4, 3, 0]);
        world.moods[..4].fill(Mood::Paused);
        (0..4).filter(|_| hangs_up).for_each(|node| kill(&mut world, node));
        world.call(Target::Owner);
        assert!(world.max_latency() < if hangs_up { 400 } else { 1000 });
    }
}

#[test]
fn calls_with_a_short_timeout_leave_a_silent_leader() {
    for (timeout, is_paused) in [(10, true), (100, true), (120, true), (10, false), (100, false)] {
        let mut world = settled(Dialling::AtOnce, 20);
        world.moods[0] = if is_paused { Mood::Paused } else { Mood::CutOffFromCaller };
        if is_paused {
            world.truth = route(2, [1, 0, 2]);
        }
        for _ in 0..10 {
            let (read, deadline) = (Op::Data(DataOp::Read(1.into())), world.time() + Duration::from_millis(timeout));
            world.calls.start(world.time(), &world.routes, read, Target::Owner, deadline, world.now);
            world.run(2000);
        }
        assert!(world.expired.len() <= if is_paused { 1 } else { 2 }, "{timeout} ms: {:?}", world.expired);
    }
}
