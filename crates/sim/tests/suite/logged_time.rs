//! Holds on their shards' timelines: at an upgrade, in backups, beside a slow store, and among more nodes than an anchor names.

use std::time::Duration;

use check::{Outage, Time};
use client::Ask;
use ledger::{Hold, Outcome, Prefix, TransferId};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;
use sim::{Failure, Fault, Parties, Party, World};

use crate::{
    fixtures::one_shard,
    hold_clocks::{out_of_reach::cut_off, *},
};

fn older_cluster(nodes: usize) -> World {
    let world = World::of_build(OLDER_BUILD, one_shard::shape(nodes), 0, 0).unwrap();
    let mut world = one_shard::with_accounts(world, RIDER, GATE, 1000);
    world.run_for(5 * SECOND).unwrap();
    world
}

fn open(world: &mut World, key_age: Duration, seconds: u64) -> Outcome {
    let id = TransferId::new(world.date().minus(key_age), world.calls().len() as u128);
    let (amount, expires_in) = (100.try_into().unwrap(), seconds.try_into().unwrap());
    let call = world.ask(0, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in })).unwrap();
    await_answers(world);
    world.calls()[call].paid().unwrap().outcome
}

fn unplug(world: &mut World, node: usize) -> sim::FaultId {
    world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap()
}

#[test]
fn a_hold_that_is_open_at_the_upgrade_is_on_time() {
    assert_lasted(time_a_hold(&mut older_cluster(3), Duration::ZERO, upgrade), 60..=61);
}

/// The hold has a timer at the upgrade, or else the kept time has followed the step.
#[test]
fn a_hold_that_is_open_at_the_upgrade_is_whole_though_every_clock_has_stepped_ahead() {
    for (skew_ms, before, after) in [(HOUR_MS, 5, 0), (12_000, 20, 0), (12_000, 1, 12_000), (0, 0, HOUR_MS)] {
        let story = |world: &mut World| {
            set_clocks(world, &[0, 1, 2], skew_ms);
            world.run_for(before * SECOND).unwrap();
            upgrade(world);
            set_clocks(world, &[0, 1, 2], skew_ms + after);
        };
        assert_lasted(time_a_hold(&mut older_cluster(3), Duration::ZERO, story), 60..=66);
    }
}

/// The hold has no timer, since its shard was down while the other nodes followed the step.
#[test]
fn so_is_it_if_its_shard_has_missed_that_step() {
    let story = |world: &mut World| {
        let outages = Vec::from_iter(holders(world).into_iter().map(|node| world.inject(kill(node)).unwrap()));
        set_clocks(world, &Vec::from_iter(0..7), 12_000);
        world.run_for(20 * SECOND).unwrap();
        outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
        world.run_for(2 * SECOND).unwrap();
        upgrade(world);
    };
    assert_lasted(time_a_hold(&mut older_cluster(7), Duration::ZERO, story), 60..=62);
}

/// Most timekeepers of the first hold's timeline have run on, and will move it ahead.
#[test]
fn a_hold_that_a_frozen_minority_opens_is_whole_beside_an_older_one() {
    let mut world = cluster(0, 7);
    open(&mut world, Duration::ZERO, 30);
    world.run_for(5 * SECOND).unwrap();
    let holders = holders(&world);
    let cut = cut_off(&mut world, &holders)[0];
    world.freeze_all(&holders, 60 * SECOND).unwrap();
    world.inject(Fault::StoreClock { skew_ms: -60_000 }).unwrap();
    assert_lasted(time_a_hold(&mut world, 60 * SECOND, |world| world.heal(cut).unwrap()), 60..=62);
}

#[test]
fn a_hold_that_a_minority_has_opened_is_whole_though_that_boots_with_an_error_that_the_store_shares() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    tap_in(&mut world);
    let outages = Vec::from_iter(holders(&world).into_iter().map(|node| unplug(&mut world, node)));
    set_clocks(&mut world, &Vec::from_iter(0..7), 3 * HOUR_MS);
    outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
    world.run_for(20 * SECOND).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
}

#[test]
fn a_hold_in_a_backup_of_either_format_ends_on_time_after_a_restore() {
    for (mut old, nodes) in [(older_cluster(3), 3), (cluster(0, 3), 3), (cluster(1, 7), 3), (cluster(0, 3), 5)] {
        let asked = old.date();
        open(&mut old, Duration::ZERO, 60);
        old.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| old.run_for(20 * SECOND)).unwrap();
        let (backup, rng) = (old.backups().next().unwrap(), &mut SmallRng::seed_from_u64(0));
        let mut world = World::restore(&old, backup, one_shard::shape(nodes), rng).unwrap();
        world.run_for(Duration::from_millis(asked.0 + 59_900 - world.date().0)).unwrap();
        assert_eq!(held(&mut world), 100, "the hold is short");
        world.run_for(1300 * MS).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long");
    }
}

/// Its caller was frozen too, and the power fails before a look that merely followed the opening could be logged.
#[test]
fn a_hold_from_the_moment_of_a_thaw_outlasts_a_power_cut_just_after_it() {
    for after_ms in [2, 5, 20] {
        let mut world = cluster(0, 3);
        world.freeze_all(&[0, 1, 2], 25 * SECOND).unwrap();
        let (id, amount) = (TransferId::new(world.date().minus(25 * SECOND), 1), 100.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() };
        world.ask(0, Ask::Hold(hold)).and_then(|_| world.run_for(after_ms * MS)).unwrap();
        let outages = [0, 1, 2].map(|node| unplug(&mut world, node));
        outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
        world.run_for(29 * SECOND).unwrap();
        assert_eq!(held(&mut world), 100, "the hold is short");
    }
}

/// Nothing tells that from a hold that was opened under right clocks just before a long power cut, so it is late by the outage.
#[test]
fn so_does_it_whatever_the_store_does_and_however_many_nodes_there_are() {
    let stores = [(MS, 0.0), (900 * MS, 0.0), (MS, 1.0)];
    let cases = [3, 12].into_iter().flat_map(|nodes| stores.map(|store| (nodes, store)));
    for ((nodes, (delay, failing)), after) in cases.flat_map(|it| [0, 30, 300, 3000].map(|ms| (it, ms * MS))) {
        let (mut world, all) = (cluster(0, nodes), Vec::from_iter(0..nodes));
        open(&mut world, Duration::ZERO, 10);
        world.keep_fence_in_the_archive();
        world.run_for(2100 * MS).and_then(|()| world.freeze_all(&all, 25 * SECOND)).unwrap();
        let trouble = world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing }).unwrap();
        let (id, amount) = (TransferId::new(world.date().minus(25 * SECOND), 99), 200.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() };
        world.ask(0, Ask::Hold(hold)).and_then(|_| world.run_for(30 * MS + after)).unwrap();
        let outages = Vec::from_iter(all.iter().map(|&node| unplug(&mut world, node)));
        outages.into_iter().chain([trouble]).for_each(|fault| world.heal(fault).unwrap());
        world.run_for(29 * SECOND - after).unwrap();
        assert!(held(&mut world) >= 200, "the hold is short: {nodes} nodes, {delay:?}, {failing}, {after:?}");
        world.run_for(40 * SECOND).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long: {nodes} nodes, {delay:?}, {failing}, {after:?}");
    }
}

/// Holds keep coming, so there is never a moment at which the store has been read since all of them.
#[test]
fn a_power_cut_makes_late_only_the_holds_of_its_last_moments() {
    let mut world = cut_the_power_among_holds(12);
    assert!(held(&mut world) <= 600, "a hold from over 600 ms before the power cut is late");
    world.run_for(19 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "a hold is late by more than the outage");
}

#[test]
fn it_makes_none_late_among_a_hundred_nodes_or_fewer() {
    [3, 7, 12, 40].into_iter().for_each(assert_no_hold_is_late);
}

#[test]
#[ignore = "long"]
#[should_panic(expected = "a hold is late")]
fn known_bug_1321_nor_does_it_among_more() {
    assert_no_hold_is_late(101);
}

fn assert_no_hold_is_late(nodes: usize) {
    assert_eq!(held(&mut cut_the_power_among_holds(nodes)), 0, "a hold is late among {nodes} nodes");
}

/// Gives the world just after an outage that has outlasted every hold.
fn cut_the_power_among_holds(nodes: usize) -> World {
    let mut world = cluster(0, nodes);
    for _ in 0..8 {
        open(&mut world, Duration::ZERO, 20);
        world.run_for(100 * MS).unwrap();
    }
    let outages = Vec::from_iter((0..nodes).map(|node| unplug(&mut world, node)));
    world.run_for(30 * SECOND).unwrap();
    outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
    world.run_for(3 * SECOND).unwrap();
    world
}

#[test]
fn a_hold_is_on_time_after_a_pause_that_only_a_node_outside_its_anchor_has_counted() {
    for runs in 0..12 {
        let story = |world: &mut World| {
            let pause = |node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
            let pauses = Vec::from_iter((0..12).filter(|&node| node != runs).map(pause));
            world.run_for(30 * SECOND).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, 12), Duration::ZERO, story), 60..=61);
    }
}

#[test]
fn a_hold_is_on_time_though_one_machine_boots_with_its_clock_far_behind_and_is_set_right() {
    let story = |world: &mut World| {
        let outages = [0, 1, 2].map(|node| unplug(world, node));
        set_clocks(world, &[0], -HOUR_MS);
        world.run_for(30 * SECOND).and_then(|()| world.heal(outages[0])).and_then(|()| world.run_for(SECOND)).unwrap();
        set_clocks(world, &[0], 0);
        outages[1..].iter().for_each(|&outage| world.heal(outage).unwrap());
    };
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=61);
}

#[test]
#[should_panic(expected = "the opening took")]
fn known_bug_928_with_right_clocks_no_hold_waits_for_the_store() {
    for key_age in [Duration::ZERO, 60 * SECOND] {
        let mut world = cluster(0, 3);
        world.keep_fence_in_the_archive();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 0.0 }).unwrap();
        for _ in 0..5 {
            let asked = world.now();
            assert!(matches!(open(&mut world, key_age, 60), Outcome::Held { .. }));
            assert!(world.now() < asked + 5 * MS, "the opening took {:?}", world.now() - asked);
            world.run_for(100 * MS).unwrap();
        }
    }
}

/// Each merge brings a timeline that the leader has not polled, and each poll waits half a second for the dead node.
#[test]
fn a_hold_is_on_time_beside_a_dead_node_though_its_shard_keeps_merging() {
    for phase in 0..4 {
        let mut world = cluster(0, 5);
        world.inject(kill((0..5).find(|node| !holders(&world).contains(node)).unwrap())).unwrap();
        world.run_for(10 * SECOND + phase * 120 * MS).unwrap();
        open(&mut world, Duration::ZERO, 3);
        let end = world.now() + 3300 * MS;
        for ask in [Ask::Split(Prefix::ROOT), Ask::Merge("1".parse().unwrap())].into_iter().cycle().take(22) {
            world.ask(0, ask).and_then(|_| world.run_for(150 * MS)).unwrap();
        }
        assert_eq!((world.now(), held(&mut world)), (end, 0), "the hold is long, in phase {phase}");
    }
}

/// A bucket tells only whole seconds in the odd seed.
#[test]
fn a_hold_is_on_time_after_a_power_cut_whenever_the_store_returns() {
    for (seed, nodes, away) in [(0, 3, 0), (1, 3, 0), (1, 3, 10), (0, 12, 10), (1, 40, 0)] {
        let story = |world: &mut World| {
            let outages = Vec::from_iter((0..nodes).map(|node| unplug(world, node)));
            let cut = cut_off_the_store(world);
            world.run_for(30 * SECOND).unwrap();
            outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
            world.run_for(away * SECOND).and_then(|()| world.heal(cut)).unwrap();
        };
        assert_lasted(time_a_hold(&mut cluster(seed, nodes), Duration::ZERO, story), 60..=61);
    }
}

#[test]
fn a_hold_from_before_the_store_has_proved_an_outage_is_not_shortened_by_that_proof() {
    let mut world = cluster(0, 3);
    open(&mut world, Duration::ZERO, 20);
    let cut = cut_off_the_store(&mut world);
    restart_all(&mut world, |_| ());
    world.run_for(5 * SECOND).unwrap();
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |world| world.heal(cut).unwrap()), 60..=61);
}

/// Half of the machines are back, and the shard has no leader, when every clock steps.
#[test]
fn a_hold_is_whole_though_half_of_the_machines_boot_after_a_step_that_the_store_shares() {
    for (seed, nodes) in (0..24).zip([4, 6, 12].into_iter().cycle()) {
        let mut world = cluster(seed, nodes);
        tap_in(&mut world);
        let mut order = Vec::from_iter(0..nodes);
        rand::seq::SliceRandom::shuffle(&mut order[..], &mut SmallRng::seed_from_u64(seed));
        order.sort_by_key(|&node| !world.replicas(node).is_empty() && nodes > 4);
        let outages = Vec::from_iter(order.iter().map(|&node| unplug(&mut world, node)));
        for (place, outage) in outages.into_iter().enumerate() {
            if place == nodes / 2 {
                world.run_for(2 * SECOND).unwrap();
                set_clocks(&mut world, &order, 3 * HOUR_MS);
                world.run_for(SECOND).unwrap();
            }
            world.heal(outage).unwrap();
        }
        world.run_for(20 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short, in seed {seed}");
    }
}

/// Every uptime leaps too, so the others take the leap for their outage, and the store's clock bears that out.
fn assert_whole_though_only_one_node_watches_a_leap(nodes: usize) {
    for watcher in 0..nodes {
        let story = |world: &mut World| {
            let others = (0..nodes).filter(|&node| node != watcher);
            let outages = Vec::from_iter(others.map(|node| world.inject(kill(node)).unwrap()));
            let leap = Fault::Leap { first: Parties::NODES, span: 20 * SECOND, store: true };
            world.inject(leap).and_then(|it| world.heal(it)).and_then(|()| world.run_for(SECOND)).unwrap();
            outages.into_iter().for_each(|it| world.heal(it).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, nodes), Duration::ZERO, story), 60..=63);
    }
}

#[test]
fn a_hold_is_whole_though_every_clock_leaps_while_only_one_node_watches() {
    [3, 5, 12].into_iter().for_each(assert_whole_though_only_one_node_watches_a_leap);
}

/// Bug 1821. Among twelve, some watchers are no timekeepers.
#[test]
fn so_is_it_if_that_node_is_down_when_the_others_return() {
    for (nodes, watcher) in [3, 12].into_iter().flat_map(|nodes| (0..nodes).map(move |watcher| (nodes, watcher))) {
        let story = |world: &mut World| {
            let others = (0..nodes).filter(|&node| node != watcher);
            let outages = Vec::from_iter(others.map(|node| world.inject(kill(node)).unwrap()));
            let leap = Fault::Leap { first: Parties::NODES, span: 20 * SECOND, store: true };
            world.inject(leap).and_then(|it| world.heal(it)).and_then(|()| world.run_for(SECOND)).unwrap();
            world.inject(kill(watcher)).unwrap();
            outages.into_iter().for_each(|it| world.heal(it).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(watcher as u64, nodes), Duration::ZERO, story), 60..=63);
    }
}

fn leap_all(world: &mut World, span: Duration) {
    let leap = Fault::Leap { first: Parties::NODES, span, store: true };
    world.inject(leap).and_then(|it| world.heal(it)).unwrap();
}

/// Bug 2330. Among twelve, the second watcher has had no quorum since its start.
#[test]
fn so_is_it_if_another_node_watches_a_second_leap() {
    for nodes in [3, 12] {
        let story = |world: &mut World| {
            let mut outages = Vec::from_iter((1..nodes).map(|node| world.inject(kill(node)).unwrap()));
            leap_all(world, 20 * SECOND);
            world.run_for(2 * SECOND).and_then(|()| world.heal(outages.remove(0))).unwrap();
            world.run_for(2 * SECOND).unwrap();
            outages.push(world.inject(kill(0)).unwrap());
            leap_all(world, 20 * SECOND);
            world.run_for(2 * SECOND).unwrap();
            outages.into_iter().for_each(|it| world.heal(it).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, nodes), Duration::ZERO, story), 60..=67);
    }
}

/// Bug 1821. The two watchers' sums agree, and each is longer than what either has missed. They have no quorum, and so log no anchor.
#[test]
fn so_is_it_if_those_two_then_watch_a_third_together() {
    for third in [20, 50] {
        let story = |world: &mut World| {
            let mut outages = Vec::from_iter((1..5).map(|node| world.inject(kill(node)).unwrap()));
            leap_all(world, 20 * SECOND);
            world.run_for(2 * SECOND).and_then(|()| world.heal(outages.remove(0))).unwrap();
            world.run_for(2 * SECOND).unwrap();
            let outage = world.inject(kill(0)).unwrap();
            leap_all(world, 20 * SECOND);
            world.run_for(2 * SECOND).and_then(|()| world.heal(outage)).unwrap();
            world.run_for(2 * SECOND).unwrap();
            leap_all(world, third * SECOND);
            world.run_for(2 * SECOND).unwrap();
            outages.into_iter().for_each(|it| world.heal(it).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, 5), Duration::ZERO, story), 60..=72);
    }
}

/// The same with steps and power cuts. The first watcher may still lead, and log an anchor. The two may be up together for a moment.
#[test]
fn so_is_it_if_another_node_watches_a_second_step() {
    let spans = [0, 100, 1000].into_iter().flat_map(|alone| [0, 150, 1200].map(|together| (alone * MS, together * MS)));
    for (place, (alone, together)) in spans.flat_map(|spans| [(0, spans), (1, spans)]) {
        let story = |world: &mut World| {
            let mut nodes = roles(world);
            nodes.rotate_left(place);
            let outages = [nodes[1], nodes[2]].map(|node| unplug(world, node));
            world.run_for(alone).unwrap();
            set_clocks(world, &nodes, 100_000);
            world.run_for(3 * SECOND).and_then(|()| world.heal(outages[0])).unwrap();
            world.run_for(together).unwrap();
            let outage = unplug(world, nodes[0]);
            world.run_for(3 * SECOND).unwrap();
            set_clocks(world, &nodes, 200_000);
            world.run_for(3 * SECOND).unwrap();
            // The first watcher stalls soon after its boot, so its last jump ends when the second's does.
            world.heal(outage).and_then(|()| world.run_for(together)).unwrap();
            let stall = world.inject(Fault::Pause { node: nodes[0], suspended: false }).unwrap();
            world.run_for(260 * MS).and_then(|()| world.heal(stall)).and_then(|()| world.heal(outages[1])).unwrap();
        };
        println!("node {place} is alone after {alone:?}, and with the next for {together:?}");
        assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=70);
    }
}

/// Bug 2333. Two machines have booted, and read the fence, before the note is there. The third boots once its watcher is gone.
#[test]
fn so_is_it_if_the_note_is_stored_just_after_the_others_have_started() {
    let story = |world: &mut World| {
        let holders = holders(world);
        let watcher = (0..4).find(|node| !holders.contains(node)).unwrap();
        let outages = Vec::from_iter(holders.iter().map(|&node| unplug(world, node)));
        leap_all(world, 40 * SECOND);
        outages[..2].iter().for_each(|&it| world.heal(it).unwrap());
        world.run_for(4 * SECOND).and_then(|()| world.inject(kill(watcher))).unwrap();
        world.heal(outages[2]).unwrap();
    };
    assert_lasted(time_a_hold(&mut cluster(0, 4), Duration::ZERO, story), 60..=66);
}

/// The same, but the shard has a leader that has read the fence, and waits for most machines to boot. The watcher is cut off, and
/// reaches the store late.
#[test]
fn so_is_it_if_the_note_is_stored_after_the_leader_has_looked_for_one() {
    let story = |world: &mut World| {
        world.keep_fence_in_the_archive();
        let holders = holders(world);
        let mut others = Vec::from_iter(world.nodes().filter(|node| !holders.contains(node)));
        let watcher = others.remove(0);
        let outages = Vec::from_iter(holders.iter().chain(&others).map(|&node| unplug(world, node)));
        let (from, to) = (Parties::node(watcher), Parties::NODES.without(Parties::node(watcher)));
        world.inject(Fault::Cut { from, to, both_ways: true }).unwrap();
        let silence = world.inject(Fault::Archive { nodes: from, delay: MS, failing: 1.0 }).unwrap();
        leap_all(world, 40 * SECOND);
        outages[..3].iter().for_each(|&it| world.heal(it).unwrap());
        world.run_for(4 * SECOND).and_then(|()| world.heal(silence)).and_then(|()| world.run_for(4 * SECOND)).unwrap();
        world.inject(kill(watcher)).unwrap();
        outages[3..].iter().for_each(|&it| world.heal(it).unwrap());
    };
    for seed in 0..4 {
        assert_lasted(time_a_hold(&mut cluster(seed, 7), Duration::ZERO, story), 60..=66);
    }
}

#[test]
#[should_panic(expected = "the hold was closed before its date")]
fn known_bug_1821_so_is_it_if_that_node_dies_before_its_note_is_stored() {
    let story = |world: &mut World| {
        let outages = [1, 2].map(|node| world.inject(kill(node)).unwrap());
        let leap = Fault::Leap { first: Parties::NODES, span: 20 * SECOND, store: true };
        world.inject(leap).and_then(|it| world.heal(it)).and_then(|()| world.run_for(SECOND / 4)).unwrap();
        world.inject(kill(0)).unwrap();
        outages.into_iter().for_each(|it| world.heal(it).unwrap());
    };
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=63);
}

#[test]
fn a_leap_that_a_dead_node_has_noted_is_not_taken_off_a_later_outage() {
    let mut world = cluster(0, 3);
    let leap = Fault::Leap { first: Parties::NODES, span: 20 * SECOND, store: true };
    world.inject(leap).and_then(|it| world.heal(it)).and_then(|()| world.run_for(30 * SECOND)).unwrap();
    // Its key bears the date that the clocks show.
    let (asked, account) = (world.now(), RIDER.into());
    let (id, amount) = (TransferId::new(world.date().plus(20 * SECOND), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account, amount, expires_in: 60.try_into().unwrap() }));
    let outages = [0, 1, 2].map(|node| world.inject(kill(node)).unwrap());
    world.run_for(30 * SECOND).unwrap();
    outages[1..].iter().for_each(|&it| world.heal(it).unwrap());
    world.run_for(asked + 59 * SECOND - world.now()).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
    world.run_for(3 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}

/// Bug 2320. All nodes stall while the store's clock is a day ahead. Among twelve, the one that is then lost may be no timekeeper.
#[test]
fn nor_is_one_that_a_wrong_store_has_dated_ahead() {
    for lost in 0..12 {
        let mut world = cluster(0, 12);
        world.inject(Fault::StoreClock { skew_ms: 24 * HOUR_MS }).unwrap();
        let pauses = Vec::from_iter((0..12).map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap()));
        world.run_for(20 * SECOND).unwrap();
        pauses.into_iter().for_each(|it| world.heal(it).unwrap());
        world.run_for(10 * SECOND).and_then(|()| world.inject(Fault::StoreClock { skew_ms: 0 })).unwrap();
        world.inject(kill(lost)).and_then(|_| world.run_for(30 * SECOND)).unwrap();
        let story = |world: &mut World| {
            let others = (0..12).filter(|&node| node != lost);
            let outages = Vec::from_iter(others.map(|node| world.inject(kill(node)).unwrap()));
            world.run_for(30 * SECOND).unwrap();
            outages.into_iter().for_each(|it| world.heal(it).unwrap());
        };
        assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=63);
    }
}

/// Pauses leave the nodes' counts behind, so those can no longer stand in for the wrong clock.
fn pay_beside_one_wrong_clock(seed: u64) -> Result<(), Failure> {
    let mut world = cluster(seed % 2, 3);
    let (rng, nodes) = (&mut SmallRng::seed_from_u64(seed), roles(&world));
    let (wrong, mut pauses) = (nodes[rng.random_range(0..2)], Vec::new());
    world.inject(Fault::Stall { from: Parties::node(nodes[2]), to: Parties::NODES })?;
    for _ in 0..12 {
        if rng.random_ratio(1, 4) {
            let skew_ms = *[-HOUR_MS, -1500, -700, 0, 1500, HOUR_MS].choose(rng).unwrap();
            world.inject(Fault::Clock { node: wrong, skew_ms, rate: *[25, 100, 100, 300].choose(rng).unwrap() })?;
        } else {
            pauses.push(world.inject(Fault::Pause { node: *nodes.choose(rng).unwrap(), suspended: rng.random() })?);
        }
        keep_paying(&mut world, rng.random_range(1..16), 50 * MS);
        if rng.random() {
            pauses.drain(..).try_for_each(|it| world.heal(it))?;
            keep_paying(&mut world, rng.random_range(1..16), 50 * MS);
        }
    }
    let wait = Outage { prefix: Prefix::ROOT, from: Time(0), until: world.now().into(), total: true };
    world.finish(vec![wait]).and_then(|()| world.check_records(30 * SECOND))
}

#[test]
fn one_wrong_clock_dates_nothing_early_among_pauses_and_stalls() {
    assert_all_are_dated_rightly(vec![241, 355, 386, 401, 973, 1001, 4421, 7356]);
}

#[test]
#[ignore = "long"]
fn nor_does_it_in_many_more_runs() {
    assert_all_are_dated_rightly(Vec::from_iter(0..2000));
}

fn assert_all_are_dated_rightly(seeds: Vec<u64>) {
    let failure = |seed| Some(format!("seed {seed}: {}", pay_beside_one_wrong_clock(seed).err()?));
    let failures: Vec<String> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
