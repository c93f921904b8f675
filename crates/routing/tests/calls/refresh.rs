//! A caller whose calls all succeed, while the machines that it knows are replaced.

use routing::Dialling;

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
