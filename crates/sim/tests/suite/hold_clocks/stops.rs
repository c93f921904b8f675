//! Time that no node has seen pass, and that the wall clocks and the store's all show wrongly.

use super::{witnessed::assert_right_answers, *};

/// Stops these nodes for a second, with or without their machines, and does something to the world meanwhile.
fn restart_these(world: &mut World, nodes: &[usize], loses_power: bool, meanwhile: impl FnOnce(&mut World)) {
    let crash = |&node: &usize| world.inject(Fault::Crash { node, loses_power, damage: None }).unwrap();
    let outages = Vec::from_iter(nodes.iter().map(crash));
    world.run_for(SECOND).unwrap();
    meanwhile(world);
    outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
}

fn leap_with_the_store(world: &mut World, span: Duration) {
    let leap = world.inject(Fault::Leap { first: Parties::NODES, span, store: true });
    leap.and_then(|leap| world.heal(leap)).unwrap();
}

pub(super) fn pause_all(world: &mut World, suspended: bool, span: Duration, meanwhile: impl FnOnce(&mut World)) {
    let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended }).unwrap());
    world.run_for(span).unwrap();
    meanwhile(world);
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
}

#[test]
fn a_hold_is_whole_though_the_uptimes_and_the_store_share_a_leap() {
    for (seed, span) in [(0, 600 * MS), (0, 30 * SECOND), (1, 30 * SECOND)] {
        let story = |world: &mut World| leap_with_the_store(world, span);
        assert_lasted(time_a_hold(&mut cluster(seed, 3), Duration::ZERO, story), 60..=62);
    }
}

#[test]
fn a_hold_is_whole_though_that_leap_comes_while_all_nodes_are_stopped() {
    for seed in 0..2 {
        let story = |world: &mut World| pause_all(world, false, 100 * MS, |it| leap_with_the_store(it, 30 * SECOND));
        assert_lasted(time_a_hold(&mut cluster(seed, 3), Duration::ZERO, story), 60..=62);
    }
}

/// A machine takes the length of its suspension from a clock that may be set meanwhile.
#[test]
fn a_hold_is_whole_though_all_machines_overstate_their_suspension() {
    let overstate = |world: &mut World| {
        set_clocks(world, &[0, 1, 2], 30_000);
        world.leap_uptimes(30 * SECOND);
    };
    let story = |world: &mut World| pause_all(world, true, 100 * MS, overstate);
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=62);
}

#[test]
fn a_hold_is_whole_though_a_minority_restarts_just_after_a_shared_leap() {
    for phase in 0..3 {
        let story = |world: &mut World| {
            destroy_most_nodes(world);
            world.run_for((5 + phase * 3) * SECOND).unwrap();
            leap_with_the_store(world, 4 * SECOND);
            world.run_for(100 * MS).unwrap();
            bounce(world);
        };
        assert_lasted(time_a_hold(&mut cluster(0, 7), Duration::ZERO, story), 60..=62);
    }
}

#[test]
fn right_clocks_are_not_tied_by_a_pause_and_a_restart_while_the_store_is_away() {
    for (suspended, seconds) in [(false, 12), (true, 12), (false, 60), (true, 60)] {
        let mut world = cluster(0, 3);
        cut_off_the_store(&mut world);
        pause_all(&mut world, suspended, seconds * SECOND, |_| ());
        for _ in 0..2 {
            keep_paying(&mut world, 3, SECOND);
            bounce(&mut world);
            keep_paying(&mut world, 1, 5 * SECOND);
            assert!(is_paid(&world, world.calls().len() - 1), "right clocks are tied");
        }
    }
}

#[test]
fn a_hold_is_whole_though_the_store_shares_an_error_with_which_nodes_restart() {
    for (nodes, loses_power) in [(3, false), (7, false), (7, true)] {
        assert_whole_after_a_shared_error(nodes, loses_power);
    }
}

/// The node that is cut off keeps the others' checks open, so the one that boots asks them while they are still in doubt.
#[test]
fn a_hold_is_whole_though_one_machine_boots_just_after_a_step_that_the_store_shares() {
    for phase in 0..12 {
        let mut world = cluster(0, 7);
        tap_in(&mut world);
        world.run_for(10 * SECOND).unwrap();
        let (holders, all) = (holders(&world), Vec::from_iter(world.nodes()));
        let idle = Vec::from_iter(world.nodes().filter(|node| !holders.contains(node)));
        let outage = world.inject(Fault::Crash { node: idle[0], loses_power: true, damage: None }).unwrap();
        let others = Parties::NODES.without(Parties::node(idle[0])).without(Parties::node(idle[1]));
        world.inject(Fault::Cut { from: Parties::node(idle[1]), to: others, both_ways: true }).unwrap();
        set_clocks(&mut world, &all, 3 * HOUR_MS);
        world.run_for(phase * 50 * MS).unwrap();
        world.heal(outage).unwrap();
        world.run_for(20 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short, in phase {phase}");
    }
}

/// The store contradicts the kept time, so no node that boots inherits it, and in the end none keeps time.
#[test]
fn a_hold_is_whole_though_the_machines_boot_in_turn_between_the_stores_step_and_their_own() {
    for (seed, apart, leaps) in (0..4).flat_map(|seed| [(seed, 0, false), (seed, 2, false), (seed, 0, true)]) {
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        world.run_for(10 * SECOND).unwrap();
        set_stores_clock(&mut world, 3 * HOUR_MS);
        while !(0..3).all(|node| world.status(node).unwrap().facts.are_clocks_tied) {
            assert!(world.now() < 120 * SECOND, "no look at the fence has shown the step");
            world.run_for(100 * MS).unwrap();
        }
        for node in 0..3 {
            restart_these(&mut world, &[node], true, |_| ());
            world.run_for(3 * SECOND).unwrap();
        }
        for node in 0..3 {
            match leaps {
                true => leap_ahead(&mut world, node, 3 * HOUR_MS),
                false => set_clocks_of_nodes(&mut world, &[node], 3 * HOUR_MS),
            }
            world.run_for(apart * SECOND).unwrap();
        }
        world.run_for(20 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short, in seed {seed}");
    }
}

/// The third node starts with the others, or after their first checks have ended.
#[test]
fn one_clock_that_the_store_shares_twice_does_not_outvote_two_right_ones_after_a_restart() {
    for (seed, wrong, late) in [(0, 0, 0), (0, 1, 0), (1, 2, 0), (0, 0, 2), (0, 1, 2), (1, 0, 2), (2, 1, 2)] {
        println!("seed {seed}, with node {wrong} wrong and node 2 late by {late} s");
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        set_clocks_of_nodes(&mut world, &[wrong], -60_000);
        set_stores_clock(&mut world, -60_000);
        world.run_for(12 * SECOND).unwrap();
        let outages = [0, 1, 2].map(|node| world.inject(kill(node)).unwrap());
        for (outage, seconds) in outages.into_iter().zip([70, 0, late]) {
            world.run_for(seconds * SECOND).and_then(|()| world.heal(outage)).unwrap();
        }
        for skew_ms in [-60_000, 0, -60_000] {
            set_stores_clock(&mut world, skew_ms);
            world.run_for(3 * SECOND).unwrap();
        }
        let has_waited = assert_right_answers(&mut world);
        assert!(!has_waited || late > 0, "the nodes have not counted their whole stop");
    }
}

/// To the nodes, that is just like a power cut that was longer by the error.
#[test]
fn a_hold_is_short_by_no_more_than_an_error_that_the_store_shares_and_with_which_most_machines_boot() {
    let story = |world: &mut World| restart_these(world, &[0, 1, 2], true, |it| set_clocks(it, &[0, 1, 2], 30_000));
    assert_ends_by_the_wrong_clocks(story);
}

/// And this is just like a restart that took longer.
#[test]
fn nor_by_more_than_a_leap_of_every_clock_and_uptime_while_all_nodes_are_down() {
    let story = |world: &mut World| restart_these(world, &[0, 1, 2], false, |it| leap_with_the_store(it, 30 * SECOND));
    assert_ends_by_the_wrong_clocks(story);
}

/// The story puts every clock 30 seconds ahead.
fn assert_ends_by_the_wrong_clocks(story: impl FnOnce(&mut World)) {
    let mut world = cluster(0, 3);
    let (asked, id, amount) = (world.now(), TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 60.try_into().unwrap() }));
    story(&mut world);
    world.run_for(asked + 29_900 * MS - world.now()).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short by more than the error");
    world.run_for(32 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
    assert_eq!(tap_out(&mut world, id), Outcome::Rejected(Rejection::HoldNotOpen));
}

fn assert_whole_after_a_shared_error(nodes: usize, loses_power: bool) {
    let mut world = cluster(0, nodes);
    tap_in(&mut world);
    world.run_for(10 * SECOND).unwrap();
    destroy_most_nodes(&mut world);
    let (holders, all) = (holders(&world), Vec::from_iter(world.nodes()));
    restart_these(&mut world, &holders, loses_power, |world| set_clocks(world, &all, 3 * HOUR_MS));
    world.run_for(20 * SECOND).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
}

/// Moves the clocks of all three nodes this far, by steps that are too small to be seen.
fn drift(world: &mut World, skew_ms: i64) {
    for step in 1..=skew_ms.abs() / 20 {
        set_clocks_of_nodes(world, &[0, 1, 2], step * 20 * skew_ms.signum());
        world.run_for(SECOND).unwrap();
    }
    world.run_for(35 * SECOND).unwrap();
}

#[test]
fn clocks_that_have_all_drifted_by_over_three_seconds_date_nothing() {
    for (seed, skew_ms) in [(0, -3200), (0, 3200), (1, -4200), (1, 4200)] {
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        drift(&mut world, skew_ms);
        let date = world.date();
        let call = send(&mut world, date, None);
        world.run_for(2 * SECOND).unwrap();
        assert!(!is_paid(&world, call), "clocks that are off by {skew_ms} ms have dated a payment");
        set_clocks_of_nodes(&mut world, &[0, 1, 2], 0);
        world.run_for(3 * SECOND).unwrap();
        assert!(is_paid(&world, call), "right clocks have not ended the wait");
    }
}

#[test]
fn a_hold_that_slow_clocks_have_dated_outlasts_a_power_cut_that_sets_them_right() {
    for skew_ms in [-600, -2500] {
        let mut world = cluster(0, 3);
        drift(&mut world, skew_ms);
        let story =
            |world: &mut World| restart_these(world, &[0, 1, 2], true, |it| set_clocks_of_nodes(it, &[0, 1, 2], 0));
        assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=63);
    }
}

#[test]
fn clocks_that_contradict_their_uptimes_date_nothing_while_the_store_is_away() {
    for (restarts, skew_ms) in [(false, HOUR_MS), (true, 300_000), (true, -30_000)] {
        let mut world = cluster(0, 3);
        world.set_lease(2 * 3600 * SECOND);
        tap_in(&mut world);
        world.run_for(35 * SECOND).unwrap();
        cut_off_the_store(&mut world);
        match restarts {
            true => restart_all(&mut world, |world| set_clocks_of_nodes(world, &[0, 1, 2], skew_ms)),
            false => set_clocks_of_nodes(&mut world, &[0, 1, 2], skew_ms),
        }
        assert_right_answers(&mut world);
    }
}

/// The store might yet refute their clocks, so they wait until that look has failed, which takes 20 s. They wait for no other.
#[test]
fn right_clocks_wait_for_one_look_at_a_store_that_hangs_when_all_nodes_restart() {
    let mut world = cluster(0, 3);
    world.run_for(10 * SECOND).unwrap();
    world.keep_fence_in_the_archive();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 }).unwrap();
    restart_all(&mut world, |_| ());
    let date = world.date();
    let first = send(&mut world, date, None);
    world.run_for(21 * SECOND).unwrap();
    assert!(is_paid(&world, first));
    for _ in 0..30 {
        let date = world.date();
        let call = send(&mut world, date, None);
        world.run_for(SECOND).unwrap();
        assert!(is_paid(&world, call));
    }
}

/// The machines boot with right clocks while the store is away. Every clock steps while all nodes run.
#[test]
fn a_hold_is_whole_though_one_node_restarts_after_a_power_cut_and_a_shared_step() {
    for (seed, node) in (0..8).flat_map(|seed| [0, 1, 2].map(|node| (seed, node))) {
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        world.run_for(10 * SECOND).unwrap();
        let cut = cut_off_the_store(&mut world);
        restart_these(&mut world, &[0, 1, 2], true, |_| ());
        world.run_for(6 * SECOND).unwrap();
        set_clocks(&mut world, &[0, 1, 2], 3 * HOUR_MS);
        world.run_for(4 * SECOND).unwrap();
        restart(&mut world, node, 100 * MS);
        world.run_for(3 * SECOND).and_then(|()| world.heal(cut)).unwrap();
        world.run_for(20 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short, in seed {seed} with node {node}");
    }
}

/// Node 2 has a right clock, and starts after the others' first checks have ended.
#[test]
fn one_clock_that_the_store_shares_twice_dates_nothing_though_a_right_node_starts_late() {
    for (seed, wrong) in (0..20).flat_map(|seed| [(seed, 0), (seed, 1)]) {
        println!("seed {seed}, with node {wrong} wrong");
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        set_clocks_of_nodes(&mut world, &[wrong], -10_000);
        set_stores_clock(&mut world, -10_000);
        world.run_for(12 * SECOND).unwrap();
        let outages = [0, 1, 2].map(|node| world.inject(kill(node)).unwrap());
        for (outage, seconds) in outages.into_iter().zip([15, 0, 2]) {
            world.run_for(seconds * SECOND).and_then(|()| world.heal(outage)).unwrap();
        }
        for skew_ms in [-10_000, 0, -10_000] {
            set_stores_clock(&mut world, skew_ms);
            world.run_for(3 * SECOND).unwrap();
        }
        let (asked, amount, expires_in) = (world.date(), 1.try_into().unwrap(), 7200.try_into().unwrap());
        let hold = Hold { id: TransferId::new(asked.minus(10 * SECOND), 9), account: RIDER.into(), amount, expires_in };
        let call = world.ask(0, Ask::Hold(hold)).unwrap();
        world.run_for(3 * SECOND).unwrap();
        if let Some(Outcome::Held { expires }) = world.calls()[call].paid().map(|paid| paid.outcome) {
            assert!(expires >= expires_in.end(asked).minus(3 * SECOND), "the hold's date is wrong");
        }
    }
}
