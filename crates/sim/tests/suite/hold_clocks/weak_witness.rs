//! The store's clock differs from the nodes', or is slow to read, and then something else happens.

use super::{witnessed::assert_right_answers, *};

fn cluster_with_a_hold(seed: u64) -> World {
    let mut world = cluster(seed, 3);
    tap_in(&mut world);
    world
}

#[test]
fn a_mended_clock_ties_no_node_though_the_stores_has_drifted_ahead() {
    for seed in 0..2 {
        let mut world = cluster_with_a_hold(seed);
        for step in 1..=6 {
            set_stores_clock(&mut world, step * 500);
            world.run_for(30 * SECOND).unwrap();
        }
        let node = leader(&world);
        for skew_ms in [60_000, 0] {
            set_clocks_of_nodes(&mut world, &[node], skew_ms);
            world.run_for(35 * SECOND).unwrap();
        }
        assert!(!world.status(node).unwrap().facts.are_clocks_tied, "the old drift is taken for a jump");
        assert!(!assert_right_answers(&mut world));
    }
}

/// The store's clock falls 15 seconds behind. So many seconds later, every node is paused for so many.
fn pause_beside_a_late_store(seed: u64, after: u32, pause: u32) {
    let mut world = cluster_with_a_hold(seed);
    set_stores_clock(&mut world, -15_000);
    world.run_for(after * SECOND).unwrap();
    let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap());
    world.run_for(pause * SECOND).unwrap();
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    world.run_for(10 * SECOND).unwrap();
    assert_right_answers(&mut world);
}

#[test]
fn a_store_whose_clock_is_behind_dates_nothing_after_a_longer_pause_of_every_node() {
    (0..2).for_each(|seed| pause_beside_a_late_store(seed, 0, 22));
}

#[test]
fn a_store_whose_clock_was_seen_to_be_behind_dates_nothing_after_any_pause() {
    for pause in [15, 5, 22] {
        (0..2).for_each(|seed| pause_beside_a_late_store(seed, 35, pause));
    }
}

#[test]
fn nor_does_one_that_has_just_lost_as_much_as_the_pause_lasts() {
    pause_beside_a_late_store(0, 0, 15);
}

/// The small leaps are within what the store's clock tolerates, so the nodes follow them, and that clock is then behind their time.
#[test]
fn small_leaps_of_every_node_do_not_discredit_the_store_before_a_large_one() {
    for (phase, pause) in (0..10).flat_map(|phase| [(phase, SECOND), (phase, 12 * SECOND)]) {
        let mut world = cluster(1, 3);
        world.run_for(phase * 100 * MS).unwrap();
        for span in [600 * MS, 600 * MS, 600 * MS, 5 * SECOND] {
            let first = if span < SECOND { Parties::node(0) } else { Parties::NODES };
            let leap = world.inject(Fault::Leap { first, span, store: false }).unwrap();
            world.run_for(200 * MS).and_then(|()| world.heal(leap)).unwrap();
            world.run_for(if span < SECOND { pause } else { Duration::ZERO }).unwrap();
        }
        keep_paying(&mut world, 1, SECOND);
        let date = world.date_of_last_entry(leader(&world));
        assert!(date <= world.date().plus(3 * SECOND), "an entry is dated {} ms ahead", date.0 - world.date().0);
    }
}

/// Every node restarts with its clock five minutes ahead, and a look at the fence takes up to `delay`.
fn start_beside_a_slow_store(delay: Duration) {
    for seed in 0..4 {
        let mut world = cluster(seed, 3);
        world.keep_fence_in_the_archive();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 }).unwrap();
        restart_all(&mut world, |world| set_clocks_of_nodes(world, &[0, 1, 2], 300_000));
        let mut early = Vec::new();
        for _ in 0..15 {
            let date = world.date();
            early.extend([280, 300].map(|lead| send(&mut world, date.plus(lead * SECOND), None)));
            world.run_for(SECOND).unwrap();
        }
        assert!(!early.iter().any(|&call| is_paid(&world, call)), "seed {seed}: the early key was paid");
    }
}

#[test]
fn nodes_that_start_with_wrong_clocks_wait_for_a_slow_store() {
    start_beside_a_slow_store(2 * SECOND);
}

#[test]
fn they_wait_for_it_however_slow_it_is() {
    start_beside_a_slow_store(19 * SECOND);
}

#[test]
fn a_hold_that_slow_clocks_have_dated_outlasts_a_restart_with_right_ones() {
    let mut world = cluster(0, 3);
    let cut = cut_off_the_store(&mut world);
    world.freeze_all(&[0, 1, 2], 25 * SECOND).unwrap();
    let lasted = time_a_hold(&mut world, 25 * SECOND, |world| {
        world.heal(cut).unwrap();
        let outages = [0, 1, 2].map(|node| world.inject(kill(node)).unwrap());
        set_clocks_of_nodes(world, &[0, 1, 2], 0);
        outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
    });
    assert_lasted(lasted, 60..=90);
}

/// Its caller was frozen too, so only the store's clock shows the freeze.
#[test]
fn a_hold_that_is_asked_for_as_all_machines_wake_outlasts_a_power_cut_that_sets_their_clocks() {
    for seed in 0..2 {
        let mut world = cluster(seed, 3);
        world.freeze_all(&[0, 1, 2], 25 * SECOND).unwrap();
        let (id, amount) = (TransferId::new(world.date().minus(25 * SECOND), 1), 900.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() };
        world.ask(0, Ask::Hold(hold)).and_then(|_| world.run_for(SECOND)).unwrap();
        let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
        let outages = [0, 1, 2].map(|node| world.inject(unplug(node)).unwrap());
        outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
        world.run_for(28 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short");
    }
}

/// Every clock is right. Gives the world two seconds after the pause.
fn pause_beside_a_store_that_hangs() -> World {
    let mut world = cluster(0, 3);
    world.keep_fence_in_the_archive();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 }).unwrap();
    stops::pause_all(&mut world, false, 3 * SECOND, |_| ());
    world.run_for(2 * SECOND).unwrap();
    world
}

#[test]
fn reads_go_on_after_a_pause_of_every_node_beside_a_store_that_hangs() {
    let mut world = pause_beside_a_store_that_hangs();
    let call = world.ask(0, Ask::Read(RIDER.into())).unwrap();
    world.run_for(SECOND).unwrap();
    assert!(matches!(world.calls()[call].reply, Some((_, Reply::Read(Ok(Some(_)))))), "the read waits for the store");
}

/// To the nodes, that is just like a leap of all their clocks beside a slow store.
#[test]
fn payments_go_on_once_a_look_at_a_store_that_hangs_has_timed_out() {
    let mut world = pause_beside_a_store_that_hangs();
    keep_paying(&mut world, 1, 21 * SECOND);
    assert!(is_paid(&world, world.calls().len() - 1), "the payment waits for more than one look");
}

#[test]
#[should_panic(expected = "the payment waits for the store")]
fn known_bug_822_payments_go_on_after_a_pause_of_every_node_beside_a_store_that_hangs() {
    let mut world = pause_beside_a_store_that_hangs();
    keep_paying(&mut world, 1, 3 * SECOND);
    assert!(is_paid(&world, world.calls().len() - 1), "the payment waits for the store");
}

#[test]
fn payments_go_on_as_soon_as_that_look_ends() {
    let mut world = cluster(0, 3);
    world.keep_fence_in_the_archive();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 10 * SECOND, failing: 1.0 }).unwrap();
    stops::pause_all(&mut world, false, 3 * SECOND, |_| ());
    keep_paying(&mut world, 1, 11 * SECOND);
    assert!(is_paid(&world, world.calls().len() - 1), "the payment waits for more than one look");
}

/// The store no longer hangs, but refuses, so no look is waited for.
#[test]
fn payments_go_on_if_all_nodes_restart_after_that_pause() {
    let mut world = cluster(0, 3);
    world.keep_fence_in_the_archive();
    let hang = world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 }).unwrap();
    stops::pause_all(&mut world, false, 6 * SECOND, |_| ());
    keep_paying(&mut world, 12, SECOND);
    world.heal(hang).unwrap();
    cut_off_the_store(&mut world);
    bounce(&mut world);
    keep_paying(&mut world, 1, 5 * SECOND);
    assert!(is_paid(&world, world.calls().len() - 1), "right clocks are tied");
}
