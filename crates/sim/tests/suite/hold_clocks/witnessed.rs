//! Errors of the clocks that only a clock outside the cluster can show. In odd seeds the store tells only whole seconds.

use super::*;

/// Plays the story on a cluster of three, and on the three nodes that are left of seven.
fn in_each_cluster(story: impl Fn(&mut World, &[usize])) {
    for (seed, nodes) in [(0, 3), (1, 3), (0, 7), (1, 7)] {
        println!("seed {seed}, with {nodes} nodes");
        let mut world = cluster(seed, nodes);
        tap_in(&mut world);
        world.run_for(10 * SECOND).unwrap();
        destroy_most_nodes(&mut world);
        let holders = holders(&world);
        story(&mut world, &holders);
    }
}

/// Sends a right key and an early one, and then sets every clock right. Says whether the first had to wait for that.
pub(super) fn assert_right_answers(world: &mut World) -> bool {
    let (asked, amount, expires_in) = (world.date(), 1.try_into().unwrap(), 7200.try_into().unwrap());
    let hold = Hold { id: TransferId::new(asked, 9), account: RIDER.into(), amount, expires_in };
    let (right, early) = (world.ask(0, Ask::Hold(hold)).unwrap(), send(world, asked.plus(30 * SECOND), None));
    world.run_for(3 * SECOND).unwrap();
    let has_waited = world.calls()[right].paid().is_none();
    assert_eq!(has_waited, world.status(leader(world)).unwrap().facts.are_clocks_tied, "a right key is called early");
    set_clocks(world, &Vec::from_iter(0..world.shape().nodes), 0);
    world.run_for(4 * SECOND).unwrap();
    assert!(!is_paid(world, early), "the early key was paid");
    let outcome = world.calls()[right].paid().expect("right clocks have not ended the wait").outcome;
    let Outcome::Held { expires } = outcome else { panic!("no hold was opened") };
    let allowed = expires_in.end(asked).minus(200 * MS)..expires_in.end(world.date());
    assert!(allowed.contains(&expires), "the hold's date is wrong");
    world.run_for(20 * SECOND).unwrap();
    assert_eq!(held(world), 901, "a hold is short");
    has_waited
}

#[test]
fn clocks_that_go_wrong_while_their_nodes_are_down_date_nothing_and_close_no_hold() {
    for skew_ms in [3 * HOUR_MS, 25_000, -30_000, -HOUR_MS] {
        in_each_cluster(|world, nodes| {
            restart_all(world, |world| set_clocks_of_nodes(world, nodes, skew_ms));
            // Clocks that are behind the log are known to be wrong, so the store's decides.
            assert_eq!(assert_right_answers(world), skew_ms != -HOUR_MS);
        });
    }
}

#[test]
fn clocks_that_all_step_while_their_nodes_run_date_nothing_however_long_that_lasts() {
    for (skew_ms, seconds) in [(3 * HOUR_MS, 0), (25_000, 40), (-HOUR_MS, 0)] {
        in_each_cluster(|world, nodes| {
            set_clocks_of_nodes(world, nodes, skew_ms);
            world.run_for(seconds * SECOND).unwrap();
            assert!(!assert_right_answers(world), "the count and the store agree, so nothing need wait");
        });
    }
}

/// The feed's `complete_until` follows the dates of entries, and allows for a step back of 3 seconds.
fn assert_no_date_steps_back(set: fn(&mut World, &[usize], i64)) {
    let mut world = cluster(0, 3);
    set(&mut world, &[0, 1, 2], HOUR_MS);
    let (first, _) = open_briefly(&mut world, 1);
    set(&mut world, &[0, 1, 2], 0);
    assert!(open_briefly(&mut world, 2).0 >= first, "the dates have stepped back");
}

#[test]
fn no_entry_is_dated_before_a_time_that_the_feed_has_passed() {
    assert_no_date_steps_back(set_clocks_of_nodes);
}

/// Clocks that all go wrong look like clocks that are all set right, so entries take the wrong date.
#[test]
fn dates_that_step_back_with_the_stores_clock_pay_no_key_twice() {
    let mut world = cluster(0, 3);
    set_clocks(&mut world, &[0, 1, 2], HOUR_MS);
    keep_paying(&mut world, 1, SECOND);
    let first = world.calls().last().unwrap().clone();
    set_clocks(&mut world, &[0, 1, 2], 0);
    assert_eq!(outcome(&mut world, first.ask.clone()), first.paid().unwrap().outcome);
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |_| ()), 60..=61);
    world.finish(Vec::new()).unwrap();
}

#[test]
fn no_early_key_is_paid_though_the_stores_clock_is_behind_the_log_too() {
    let mut world = cluster(0, 3);
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], -HOUR_MS));
    let date = world.date().plus(600 * SECOND);
    let call = send(&mut world, date, None);
    world.run_for(5 * SECOND).unwrap();
    assert!(!is_paid(&world, call), "the early key was paid");
}

#[test]
fn an_outage_that_the_store_has_not_witnessed_closes_no_hold() {
    in_each_cluster(|world, nodes| {
        let outage = cut_off_the_store(world);
        restart_all(world, |world| set_clocks_of_nodes(world, nodes, 3 * HOUR_MS));
        world.run_for(5 * SECOND).and_then(|()| world.heal(outage)).and_then(|()| world.run_for(2 * SECOND)).unwrap();
        assert_right_answers(world);
    });
}

#[test]
fn a_wrong_clock_at_the_store_dates_nothing_and_costs_at_most_a_wait() {
    for skew_ms in [3 * HOUR_MS, -30_000, -HOUR_MS] {
        in_each_cluster(|world, _| {
            set_stores_clock(world, skew_ms);
            world.run_for(40 * SECOND).unwrap();
            restart(world, leader(world), SECOND);
            // A jump ahead is just what a freeze of every node looks like.
            assert!(!assert_right_answers(world) || skew_ms > 0 || world.shape().nodes == 7);
        });
        in_each_cluster(|world, _| {
            restart_all(world, |world| set_stores_clock(world, skew_ms));
            assert_eq!(assert_right_answers(world), skew_ms != -HOUR_MS);
        });
    }
}

#[test]
fn a_store_whose_clock_drifts_stops_no_cluster_that_keeps_time_until_it_is_over_three_seconds_off() {
    for (seed, steps) in [(0, 6), (1, 6), (0, 7), (1, 9)] {
        assert_eq!(waits_after_a_drift(seed, steps), steps > 6);
    }
}

/// To the nodes, that is just like a drift of all their own clocks.
fn waits_after_a_drift(seed: u64, steps: i64) -> bool {
    let mut world = cluster(seed, 3);
    tap_in(&mut world);
    for step in 1..=steps {
        set_stores_clock(&mut world, step * 500);
        world.run_for(30 * SECOND).unwrap();
    }
    (0..3).for_each(|node| {
        restart(&mut world, node, SECOND);
        world.run_for(2 * SECOND).unwrap();
    });
    assert_right_answers(&mut world)
}

/// To the nodes, that is just like a short pause in which every clock has leapt.
#[test]
fn a_hold_is_late_by_no_more_than_a_pause_of_every_node() {
    for (seed, suspended) in [(0, false), (0, true), (1, false), (1, true)] {
        let story = |world: &mut World| {
            let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended }).unwrap());
            world.run_for(30 * SECOND).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(seed, 3), Duration::ZERO, story), 60..=92);
    }
}

#[test]
fn a_leap_of_every_clock_shortens_no_hold_though_the_store_shares_it() {
    let mut world = cluster(0, 3);
    tap_in(&mut world);
    world.run_for(10 * SECOND).unwrap();
    set_stores_clock(&mut world, 3 * HOUR_MS);
    (0..3).for_each(|node| leap_ahead(&mut world, node, 3 * HOUR_MS));
    world.run_for(20 * SECOND).unwrap();
    assert_ne!(held(&mut world), 0, "a hold is short");
}

#[test]
fn one_dead_node_and_one_that_restarts_with_a_wrong_clock_stop_no_transfer() {
    for (seed, wrong, skew_ms) in [(0, 0, HOUR_MS), (1, 1, HOUR_MS), (1, 0, 25_000), (0, 1, 25_000)] {
        let mut world = cluster(seed, 3);
        tap_in(&mut world);
        let nodes = roles(&world);
        let outages = [2, wrong].map(|role| world.inject(kill(nodes[role])).unwrap());
        set_clocks(&mut world, &[nodes[wrong]], skew_ms);
        world.heal(outages[1]).unwrap();
        assert!(!assert_right_answers(&mut world), "the transfer has waited");
    }
}

#[test]
fn one_clock_that_a_node_shares_with_the_store_does_not_outvote_a_right_one() {
    for (seed, frozen) in [(0, 0), (1, 1), (1, 0), (0, 1)] {
        let mut world = cluster(seed, 3);
        world.run_for(10 * SECOND).unwrap();
        let nodes = roles(&world);
        let outages = [2, 1 - frozen].map(|role| world.inject(kill(nodes[role])).unwrap());
        set_stores_clock(&mut world, -60_000);
        world.freeze(nodes[frozen], 60 * SECOND).and_then(|()| world.heal(outages[1])).unwrap();
        // The frozen node learns nothing until its next check.
        world.run_for(4 * SECOND).unwrap();
        (0..10).for_each(|_| assert_no_old_key_is_paid(&mut world));
        set_stores_clock(&mut world, 0);
        set_clocks_of_nodes(&mut world, &[nodes[frozen]], 60_000);
        keep_paying(&mut world, 1, 4 * SECOND);
        assert!(is_paid(&world, world.calls().len() - 1), "right clocks have not ended the wait");
    }
}

#[test]
fn a_hold_that_fell_due_in_an_outage_does_not_lower_what_is_available() {
    let mut world = cluster(0, 3);
    open_briefly(&mut world, 1);
    restart_all(&mut world, |_| ());
    world.run_for(SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "an overdue hold is still counted");
}

/// Freezes the shard's machines with all of their clocks, while they are cut off from the other nodes.
fn thaw_unawares(mut world: World) -> World {
    let holders = holders(&world);
    out_of_reach::cut_off(&mut world, &holders);
    world.freeze_all(&holders, 60 * SECOND).unwrap();
    world
}

fn assert_no_old_key_is_paid(world: &mut World) {
    let date = world.date().minus(60 * SECOND);
    let call = send(world, date, None);
    world.run_for(SECOND).unwrap();
    assert!(!is_paid(world, call), "the payment was dated by clocks that had stood still");
}

#[test]
fn a_shard_that_was_frozen_and_cut_off_dates_nothing_after_its_next_check() {
    let mut world = thaw_unawares(cluster(0, 7));
    world.run_for(4 * SECOND).unwrap();
    assert_no_old_key_is_paid(&mut world);
}

#[test]
fn a_key_that_is_ahead_of_frozen_clocks_is_neither_dated_nor_refused_by_them() {
    for (nodes, frozen_s) in [(3, 5), (3, 60), (7, 5), (7, 60)] {
        let mut world = cluster(0, nodes);
        let holders = holders(&world);
        out_of_reach::cut_off(&mut world, &holders);
        world.freeze_all(&holders, frozen_s * SECOND).unwrap();
        let date = world.date();
        let call = send(&mut world, date, None);
        world.run_for(SECOND).unwrap();
        let is_tied = world.status(leader(&world)).unwrap().facts.are_clocks_tied;
        assert!(world.calls()[call].is_open() && is_tied, "frozen clocks have judged the key");
        set_clocks_of_nodes(&mut world, &holders, i64::from(frozen_s) * 1000);
        world.run_for(3 * SECOND).unwrap();
        assert!(is_paid(&world, call));
    }
}

/// Until then it has seen just what it would if no time had passed, and a healthy shard's payment never waits for the store.
#[test]
fn nor_does_it_a_second_after_its_thaw_if_the_store_or_any_other_node_answers() {
    for (phase, (nodes, has_store)) in (0..12).zip([(3, true), (7, true), (7, false)].into_iter().cycle()) {
        let mut world = cluster(u64::from(phase % 2), nodes);
        let _outage = (!has_store).then(|| cut_off_the_store(&mut world));
        world.run_for(4 * SECOND + phase * 270 * MS).unwrap();
        let holders = holders(&world);
        let _cuts = has_store.then(|| out_of_reach::cut_off(&mut world, &holders));
        world.freeze_all(&holders, 60 * SECOND).and_then(|()| world.run_for(1050 * MS)).unwrap();
        if has_store {
            assert_no_old_key_is_paid(&mut world);
        } else {
            // The other nodes tell it the time, so it goes on paying.
            let (key, sent) = (world.date().minus(60 * SECOND), world.date());
            let call = send(&mut world, key, None);
            world.run_for(SECOND).unwrap();
            let date = world.date_of_last_entry(leader(&world));
            assert!(is_paid(&world, call) && date >= sent.minus(SECOND), "phase {phase}: {date:?} for {sent:?}");
        }
    }
}

#[test]
fn a_key_that_is_ahead_of_frozen_clocks_waits_for_a_slow_store() {
    for seed in 0..8 {
        let mut world = cluster(seed, 3);
        world.keep_fence_in_the_archive();
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: 450 * MS, failing: 0.0 }).unwrap();
        world.freeze_all(&[0, 1, 2], 8 * SECOND).unwrap();
        let date = world.date();
        let call = send(&mut world, date, None);
        world.run_for(3 * SECOND).unwrap();
        assert!(!is_paid(&world, call), "seed {seed}: the payment was dated by clocks that had stood still");
    }
}

/// With the store away, that is just like a run in which no time has passed.
#[test]
fn before_that_check_it_dates_early_by_no_more_than_its_freeze_and_shortens_no_hold() {
    let mut world = thaw_unawares(cluster(0, 7));
    let (frozen_at, cut) = (world.date().minus(60 * SECOND), cut_off_the_store(&mut world));
    let call = send(&mut world, frozen_at, None);
    await_answers(&mut world);
    assert!(is_paid(&world, call) && world.date_of_last_entry(leader(&world)) >= frozen_at);
    let set_right = |world: &mut World| {
        set_clocks_of_nodes(world, &holders(world), 60_000);
        world.heal(cut).unwrap();
    };
    assert_lasted(time_a_hold(&mut world, 60 * SECOND, set_right), 60..=65);
}

/// Case 5 of the fault model. The capture's key is from just before the freeze, so it does not show that either.
#[test]
#[should_panic(expected = "captured after its date")]
fn known_bug_178_no_hold_is_captured_after_its_date_by_machines_that_wake_from_a_freeze() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() }));
    let (frozen_at, mut world) = (world.date(), thaw_unawares(world));
    let capture = send(&mut world, frozen_at, Some(HoldTerm::Capture(id)));
    world.run_for(SECOND).unwrap();
    assert!(!is_paid(&world, capture), "it was captured after its date");
}

#[test]
fn a_whole_cluster_that_was_frozen_with_its_clocks_dates_nothing_after_its_next_look_at_the_fence() {
    let mut world = thaw_unawares(cluster(0, 3));
    world.run_for(35 * SECOND).unwrap();
    // A node that restarts with that clock must not take the others' word for it.
    for node in 0..3 {
        assert_no_old_key_is_paid(&mut world);
        let outage = world.inject(kill(node)).unwrap();
        set_clocks(&mut world, &[node], -60_000);
        world.heal(outage).and_then(|()| world.run_for(SECOND)).unwrap();
    }
    set_clocks(&mut world, &[0, 1, 2], 0);
    assert_holds_are_exact(&mut world, 1, 0);
}

#[test]
fn a_leader_whose_clocks_run_fast_dates_nothing_over_a_second_ahead() {
    for wall_gain_ms in [0, 40] {
        assert_no_date_is_early(3, |world, node, _| {
            for step in 0..200 {
                world.inject(Fault::Clock { node, skew_ms: step * wall_gain_ms, rate: 300 }).unwrap();
                keep_paying(world, 1, 20 * MS);
            }
            set_clocks(world, &[node], 0);
        });
    }
}
