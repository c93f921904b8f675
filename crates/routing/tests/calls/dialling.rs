//! A caller whose connections are dear meets a leader that it is not connected to.

use std::collections::BTreeSet;

use routing::{Dialling, Routes, Target};
use wire::{Answer, Op, Relay, Response, Unavailable};

use crate::{
    assert_goes_straight_to,
    world::{Mood, World, addr, route},
};

/// It is connected to node 0 alone, which has just given up the lead to node 1.
fn after_a_change_of_leader(entropy: u64) -> World {
    let mut world = World::new(entropy);
    world.calls.set_dialling(Dialling::Aside);
    assert_goes_straight_to(&mut world, 0);
    world.truth = route(2, [1, 2, 0]);
    world.sent.clear();
    world
}

fn calls_to(world: &World, node: usize) -> Vec<Relay> {
    world
        .sent
        .iter()
        .filter(|(to, request)| *to == node && Op::is_routine(&request.op))
        .map(|(_, it)| it.relay)
        .collect()
}

#[test]
fn no_call_waits_for_a_handshake_and_calls_go_straight_once_it_is_done() {
    for entropy in 0..20 {
        let mut world = after_a_change_of_leader(entropy);
        world.moods[1] = Mood::CutOffFromCaller;
        world.load(1000, 10);
        assert!(world.max_latency() <= 2 && calls_to(&world, 1).is_empty());
        world.moods[1] = Mood::Well;
        world.load(1000, 10);
        assert_goes_straight_to(&mut world, 1);
    }
}

#[test]
fn few_of_a_crowd_connect_with_their_first_call() {
    let dials = (0..800).map(after_a_change_of_leader).filter_map(|mut world| {
        world.load(10, 10);
        world.sent.iter().any(|(node, _)| *node == 1).then_some(())
    });
    assert!((60..140).contains(&dials.count()));
}

#[test]
fn a_caller_connects_ahead_of_need_so_its_first_call_goes_straight_to_a_new_leader() {
    for (entropy, next_leader) in (0..20).zip([1, 2, 4].into_iter().cycle()) {
        let mut world = World::new(entropy);
        world.calls.set_dialling(Dialling::Aside);
        world.load(10_000, 100);
        world.truth = route(2, [next_leader, 3, 0]);
        world.sent.clear();
        world.load(10, 10);
        assert_eq!(calls_to(&world, next_leader), [Relay::No]);
    }
}

#[test]
fn dials_ahead_are_over_a_second_apart_delay_no_call_and_try_a_dead_node_once() {
    for entropy in 0..20 {
        let mut world = World::new(entropy);
        world.calls.set_dialling(Dialling::Aside);
        (world.moods[1], world.moods[4]) = (Mood::Paused, Mood::Killed);
        for seconds in 0..30 {
            world.load(1000, 10);
            assert!(world.sent.iter().filter(|(node, _)| *node != 0).count() <= seconds.min(3));
        }
        assert_eq!(world.max_latency(), 1);
    }
}

#[test]
fn a_caller_with_many_seeds_connects_ahead_to_sixteen_nodes() {
    let mut world = World::new(0);
    world.calls.set_dialling(Dialling::Aside);
    world.calls.set_seeds((0..1000).map(addr).collect());
    let mut nodes = BTreeSet::new();
    for _ in 0..200 {
        world.call(Target::Owner);
        for (node, request) in Vec::from_iter(world.calls.drain()) {
            world.calls.handle(world.time(), &mut world.routes, &node, Response::new(request.id, Answer::Done));
            nodes.insert(node);
        }
        world.now += 1000;
    }
    assert_eq!(nodes.len(), 16);
}

#[test]
fn a_carrier_that_fails_costs_one_call_one_silence_at_most() {
    for (mood, limit) in [(Mood::Killed, 2), (Mood::Says(Answer::Retry(Unavailable::NoOwner)), 2), (Mood::Paused, 122)]
    {
        for entropy in 0..20 {
            let mut world = after_a_change_of_leader(entropy);
            world.routes.learn(world.truth.clone());
            world.moods[0] = mood.clone();
            world.call(Target::Owner);
            assert!(world.max_latency() <= limit);
            assert_goes_straight_to(&mut world, 1);
        }
    }
}

#[test]
fn beyond_its_limit_on_connections_a_relay_goes_through_its_own_node() {
    let mut world = after_a_change_of_leader(0);
    world.calls.set_dialling(Dialling::UpTo { nodes: 1, gateway: addr(0) });
    world.routes = Routes::default();
    world.load(100, 10);
    assert_eq!((calls_to(&world, 0), calls_to(&world, 1)), (vec![Relay::Gateway; 10], vec![]));

    world.moods[0] = Mood::Says(Answer::Retry(Unavailable::Crowded));
    world.load(10, 10);
    world.moods[0] = Mood::Well;
    world.load(100, 10);
    assert_eq!(calls_to(&world, 1), [Relay::No], "only the retry goes straight to the leader");
}
