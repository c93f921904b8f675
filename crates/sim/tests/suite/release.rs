//! Nodes that agree to be switched off, are stopped, and come back.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::Prefix;
use sim::{Fault, FaultId, Parties, Party, Shape, World};
use wire::{Intent, Note};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One shard, on three of the nodes.
fn cluster(nodes: usize, seed: u64) -> World {
    let mut world = World::new(Shape::plain(nodes), seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world
}

fn idle(world: &World) -> Vec<usize> {
    world.nodes().filter(|node| world.replicas(*node).is_empty()).collect()
}

fn assign(world: &mut World, node: usize, intent: Intent) -> usize {
    world.ask(0, Ask::Assign(Party::Node(node).addr(), intent)).unwrap()
}

/// The client has every node for a seed, and most are off. It turns first to the one that it heard last.
fn hear_from(world: &mut World, node: usize) {
    world.ask(0, Ask::Status(Some(Party::Node(node).addr()))).unwrap();
    world.run_for(10 * MS).unwrap();
}

fn is_done(world: &World, call: usize) -> bool {
    matches!(world.calls()[call].reply, Some((_, Reply::Done(Ok(())))))
}

fn power_off(world: &mut World, node: usize) -> FaultId {
    world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap()
}

/// Stops at the very step at which the node has agreed.
fn await_release(world: &mut World, node: usize) {
    let (call, deadline) = (assign(world, node, Intent::Released), world.now() + SECOND);
    while !is_done(world, call) {
        assert!(world.step(deadline).unwrap(), "n{node} does not agree");
    }
}

/// Cuts the node's power at the very step at which it has agreed.
fn release(world: &mut World, node: usize) -> FaultId {
    await_release(world, node);
    power_off(world, node)
}

#[test]
#[ignore = "long"]
fn a_node_that_is_chosen_as_it_is_released_either_refuses_or_stays_empty() {
    let (mut agreed_too_late, mut refused) = (0, 0);
    for seed in 0..48 {
        let mut world = cluster(6, seed);
        world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
        world.run_for(MS / 2 * (seed as u32 / 3)).unwrap();
        let asked = idle(&world).into_iter().take(1 + seed as usize % 3);
        let calls = Vec::from_iter(asked.map(|node| (node, assign(&mut world, node, Intent::Released))));
        // A split that a released node refuses is given up at once, so its roster is not there for long.
        let (deadline, mut chosen) = (world.now() + 200 * MS, BTreeSet::new());
        while world.step(deadline).unwrap() {
            for replica in world.nodes().flat_map(|other| world.replicas(other)) {
                chosen.extend(replica.roster.members().map(|member| Party::node_at(&member.addr)));
            }
        }
        for (node, call) in calls {
            if is_done(&world, call) {
                assert_eq!(world.replicas(node), [], "seed {seed}: n{node} agreed to be stopped");
                agreed_too_late += usize::from(chosen.contains(&node));
                power_off(&mut world, node);
            } else {
                refused += 1;
            }
        }

        // A group that was promised a released node has been given another, or its split has been given up.
        world.run_for(20 * SECOND).unwrap();
        for replica in world.nodes().flat_map(|node| world.replicas(node)) {
            let running = replica.roster.voters.iter().filter(|it| world.is_running(Party::node_at(&it.addr)));
            assert_eq!((running.count(), replica.handoff), (3, None), "seed {seed}: {replica:?}");
        }
        world.finish(Vec::new()).unwrap();
    }
    assert!(agreed_too_late > 0 && refused > 0, "the race was not met: {agreed_too_late}, {refused}");
}

#[test]
fn nobody_writes_to_a_released_node_even_to_place_a_split_or_a_repair() {
    let mut world = cluster(12, 1);
    let released = idle(&world).split_off(2);
    released.iter().for_each(|node| _ = release(&mut world, *node));
    world.run_for(SECOND).unwrap();
    world.count_traffic();
    world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    world.run_for(SECOND).unwrap();
    power_off(&mut world, 0);
    world.run_for(15 * SECOND).unwrap();

    let running = Vec::from_iter(world.nodes().filter(|node| world.is_running(*node)));
    assert_eq!(running.iter().map(|node| world.replicas(*node).len()).sum::<usize>(), 6);
    for node in running {
        let peers = &world.traffic(node).unwrap()["all"].peers;
        assert!(released.iter().all(|off| !peers.contains(off)), "n{node} wrote to {peers:?}");
    }
}

/// The `first` nodes hand the shard to their heirs, and are switched off. The sleeper, which knows only them, must be put to use.
fn assert_finds_the_heirs(world: &mut World, (sleeper, sleeper_off): (usize, FaultId), first: &[usize], heir: usize) {
    world.run_for(5 * SECOND).unwrap();
    for &node in first {
        hear_from(world, heir);
        assign(world, node, Intent::Drain);
        world.run_for(3 * SECOND).unwrap();
        assert_eq!(world.replicas(node), []);
        power_off(world, node);
    }

    world.set_seeds(first);
    world.heal(sleeper_off).unwrap();
    world.run_for(5 * SECOND).unwrap();
    hear_from(world, heir);
    world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(world.replicas(sleeper).len(), 1);
}

#[test]
fn a_node_comes_back_although_every_node_that_it_knew_to_be_on_is_off() {
    let mut world = cluster(96, 1);
    let (mut spare, first) = (idle(&world), Vec::from_iter(world.nodes().filter(|n| !world.replicas(*n).is_empty())));
    let (sleeper, heirs) = (spare.pop().unwrap(), spare.split_off(spare.len() - 3));
    spare.iter().for_each(|node| _ = release(&mut world, *node));
    let heirs_off = Vec::from_iter(heirs.iter().map(|node| release(&mut world, *node)));
    world.run_for(3 * SECOND).unwrap();
    let sleeper_off = release(&mut world, sleeper);

    heirs_off.into_iter().for_each(|fault| world.heal(fault).unwrap());
    assert_finds_the_heirs(&mut world, (sleeper, sleeper_off), &first, heirs[0]);
}

/// It never hears that it is released, so only what it synced before its offer can make it search.
#[test]
fn a_node_that_lost_power_during_its_release_comes_back_although_the_nodes_that_it_knew_are_off() {
    let mut world = cluster(7, 1);
    let (mut heirs, first) = (idle(&world), Vec::from_iter(world.nodes().filter(|n| !world.replicas(*n).is_empty())));
    let sleeper = heirs.pop().unwrap();
    let heirs_off = Vec::from_iter(heirs.iter().map(|node| release(&mut world, *node)));
    world.run_for(3 * SECOND).unwrap();
    let deaf = Fault::Cut { from: Parties::NODES, to: Parties::node(sleeper), both_ways: false };
    let deaf = world.inject(deaf).unwrap();
    assign(&mut world, sleeper, Intent::Released);
    world.run_for(100 * MS).unwrap();
    let sleeper_off = power_off(&mut world, sleeper);
    world.heal(deaf).unwrap();

    heirs_off.into_iter().for_each(|fault| world.heal(fault).unwrap());
    assert_finds_the_heirs(&mut world, (sleeper, sleeper_off), &first, heirs[0]);
}

#[test]
fn a_node_with_a_replica_refuses_and_no_order_undoes_a_release() {
    let mut world = cluster(4, 1);
    let spare = idle(&world)[0];
    for (node, intent, expected) in
        [(0, Intent::Released, false), (spare, Intent::Released, true), (spare, Intent::Serve, false)]
    {
        let call = assign(&mut world, node, intent);
        world.run_for(SECOND).unwrap();
        assert_eq!(is_done(&world, call), expected, "n{node}: {intent:?}");
    }
}

fn is_listed(world: &mut World, node: usize) -> bool {
    let call = world.ask(0, Ask::NodeRecordsAt(Party::Node(0).addr())).unwrap();
    world.run_for(SECOND).unwrap();
    let Some((_, Reply::NodeRecords(Ok(records)))) = &world.calls()[call].reply else { panic!("no records") };
    records.iter().any(|record| record.addr == Party::Node(node).addr())
}

/// Its caller could not reach it, and took it for stopped.
#[test]
fn a_released_node_that_is_removed_while_it_runs_stays_removed_until_it_is_started_again() {
    let mut world = cluster(4, 1);
    let spare = idle(&world)[0];
    for intent in [Intent::Released, Intent::Removed] {
        let call = assign(&mut world, spare, intent);
        world.run_for(5 * SECOND).unwrap();
        assert!(is_done(&world, call), "{intent:?}");
    }
    assert!(!is_listed(&mut world, spare), "a removal was undone");

    let outage = power_off(&mut world, spare);
    world.heal(outage).and_then(|()| world.run_for(3 * SECOND)).unwrap();
    assert!(is_listed(&mut world, spare));
}

/// A scheduler that has restarted repeats a release before it stops the node, or starts it.
#[test]
fn a_release_may_be_repeated_though_the_node_is_needed_again() {
    for is_off in [false, true] {
        let mut world = cluster(5, 1);
        let [released, spare] = idle(&world)[..] else { panic!("the shard is not on three nodes") };
        let voter = world.nodes().find(|node| ![released, spare].contains(node)).unwrap();
        for (node, intent) in [(released, Intent::Released), (voter, Intent::Drain), (spare, Intent::Removed)] {
            if intent == Intent::Drain {
                power_off(&mut world, spare);
            }
            let call = assign(&mut world, node, intent);
            world.run_for(10 * SECOND).unwrap();
            assert!(is_done(&world, call), "{intent:?}");
        }
        let call = match is_off {
            false => assign(&mut world, released, Intent::Released),
            true => {
                power_off(&mut world, released);
                world.ask(0, Ask::ConfirmRelease(Party::Node(released).addr())).unwrap()
            }
        };
        world.run_for(10 * SECOND).unwrap();
        assert!(is_done(&world, call), "off: {is_off}: {:?}", world.calls()[call].reply);
    }
}

/// The split's giver is not the shard that confirms the release, and the node hears from it only afterwards.
#[test]
fn a_released_node_never_makes_a_replica_that_was_on_its_way() {
    let mut world = cluster(9, 1);
    let others = idle(&world);
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle()).unwrap();
    let (spare, deadline) = (idle(&world)[0], world.now() + 5 * SECOND);
    let from = others.iter().copied().filter(|&node| node != spare).map(Party::Node).collect();
    // The split would rather go to the first shard's nodes.
    let to = world.nodes().filter(|node| !others.contains(node)).map(Party::Node).collect();
    world.inject(Fault::Cut { from, to, both_ways: true }).unwrap();
    world.take_notes();
    world.ask(0, Ask::Split("1".parse().unwrap())).unwrap();
    while !world.take_notes().iter().any(|(_, note)| matches!(note, Note::Decided { .. })) {
        assert!(world.step(deadline).unwrap(), "no split was decided");
    }
    let stall = world.inject(Fault::Stall { from, to: Parties::node(spare) }).unwrap();
    await_release(&mut world, spare);

    world.heal(stall).unwrap();
    let (deadline, mut was_chosen) = (world.now() + SECOND, false);
    while world.step(deadline).unwrap() {
        assert_eq!(world.replicas(spare), [], "a released node made a replica");
        for replica in world.nodes().flat_map(|node| world.replicas(node)) {
            was_chosen |= replica.roster.members().any(|member| Party::node_at(&member.addr) == spare);
        }
    }
    assert!(was_chosen, "the race was not met");
}
