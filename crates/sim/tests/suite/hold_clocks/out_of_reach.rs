//! Clocks that go wrong while a shard, or most of the cluster, is down, distant or cut off.

use super::*;

pub fn cut_off(world: &mut World, nodes: &[usize]) -> Vec<FaultId> {
    let from = nodes.iter().fold(Parties::NODES, |others, &node| others.without(Parties::node(node)));
    vec![world.inject(Fault::Cut { from, to: Parties::NODES.without(from), both_ways: true }).unwrap()]
}

pub fn pause_all(world: &mut World, span: Duration) {
    let running = Vec::from_iter(world.nodes().filter(|&node| world.is_running(node)));
    let pause = |node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
    let pauses = Vec::from_iter(running.into_iter().map(pause));
    world.run_for(span).unwrap();
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
}

fn step_all(world: &mut World, skew_ms: i64) {
    set_clocks(world, &Vec::from_iter(world.nodes()), skew_ms);
}

/// Every clock jumps 12 seconds ahead, and the other nodes have followed that by the time that the shard is back.
fn assert_whole_after_a_jump_during(outage: fn(&mut World) -> Vec<FaultId>) {
    for (jump, restarts) in [step_all, leap_all].into_iter().zip([false, true]) {
        let story = |world: &mut World| {
            let faults = outage(world);
            jump(world, 12_000);
            world.run_for(20 * SECOND).unwrap();
            faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
            if restarts {
                bounce(world);
            }
        };
        assert_lasted(time_a_hold(&mut cluster(0, 7), Duration::ZERO, story), 60..=62);
    }
}

#[test]
fn a_hold_is_whole_though_every_clock_jumped_while_its_shard_was_cut_off() {
    assert_whole_after_a_jump_during(|world| cut_off(world, &holders(world)));
}

#[test]
fn a_hold_is_whole_though_every_clock_jumped_while_its_shard_was_down() {
    assert_whole_after_a_jump_during(|world| {
        holders(world).into_iter().map(|node| world.inject(kill(node)).unwrap()).collect()
    });
}

#[test]
fn a_hold_is_whole_though_a_step_of_every_clock_is_undone_and_made_again() {
    for pause in [20, 60, 100, 140, 180] {
        let story = |world: &mut World| {
            for (skew_ms, span) in [(20_000, 15 * SECOND), (0, pause * MS), (20_000, SECOND)] {
                step_all(world, skew_ms);
                world.run_for(span).unwrap();
            }
        };
        assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=62);
    }
}

/// Freezes the shard's nodes and others, so many in all. Those are `stride` apart by address, from the `first` before the leader.
fn assert_whole_after_a_freeze_of(nodes: usize, count: usize, first: usize, stride: usize) {
    let mut world = cluster(0, nodes);
    let mut frozen = holders(&world);
    let others = leader_and_those_before_it(&world, nodes).into_iter().filter(|it| !holders(&world).contains(it));
    frozen.extend(others.cycle().skip(first).step_by(stride).take(count - 3));
    let cut = cut_off(&mut world, &frozen);
    let pause = |&node: &usize| world.inject(Fault::Pause { node, suspended: true }).unwrap();
    let pauses = Vec::from_iter(frozen.iter().map(pause));
    world.run_for(8 * SECOND).unwrap();
    set_clocks(&mut world, &frozen, -8000);
    set_stores_clock(&mut world, -8000);
    pauses.into_iter().for_each(|fault| world.heal(fault).unwrap());
    world.run_for(5 * SECOND).unwrap();
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |world| put_right(world, cut)), 60..=65);
}

/// The frozen nodes are enough to fill most of a narrow panel, or all of it.
#[test]
fn a_hold_is_whole_though_a_large_minority_was_frozen_and_cut_off_with_its_shard() {
    for (nodes, count) in [(12, 5), (24, 11)] {
        assert_whole_after_a_freeze_of(nodes, count, 0, 1);
    }
}

#[test]
fn a_follower_whose_wall_clock_races_stops_no_payment_among_distant_nodes() {
    let mut world = cluster(0, 3);
    (0..3).for_each(|node| _ = world.inject(Fault::Distant { node, delay: 15 * MS }).unwrap());
    world.run_for(5 * SECOND).unwrap();
    let ([_, racer, _], mut calls) = (roles(&world), Vec::new());
    for step in 1..=400 {
        set_clocks(&mut world, &[racer], step * 100);
        let date = world.date();
        calls.push(send(&mut world, date, None));
        world.run_for(10 * MS).unwrap();
    }
    assert_eq!(calls[..350].iter().filter(|&&call| !is_paid(&world, call)).count(), 0);
}

#[test]
fn an_overdue_hold_is_not_captured_after_a_restart_without_most_nodes_and_a_pause() {
    let mut world = cluster(0, 7);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() }));
    destroy_most_nodes(&mut world);
    restart_all(&mut world, |_| ());
    world.run_for(3 * SECOND).unwrap();
    pause_all(&mut world, 300 * MS);
    let date = world.date();
    let capture = send(&mut world, date, Some(HoldTerm::Capture(id)));
    world.run_for(5 * SECOND).unwrap();
    assert!(!is_paid(&world, capture), "the hold was captured");
}

#[test]
fn one_clock_of_the_three_that_are_left_gets_no_future_key_paid() {
    for wrong in 0..3 {
        let mut world = cluster(0, 7);
        destroy_most_nodes(&mut world);
        let wrong = holders(&world)[wrong];
        restart_all(&mut world, |world| set_clocks(world, &[wrong], 3 * HOUR_MS));
        world.run_for(5 * SECOND).unwrap();
        let calls = [world.date(), world.date().plus(3600 * SECOND)].map(|date| send(&mut world, date, None));
        world.run_for(5 * SECOND).unwrap();
        assert_eq!(calls.map(|call| is_paid(&world, call)), [true, false]);
    }
}

/// Nothing shows the shard its freeze before every node restarts, and the hold's key is stale by just as much.
#[test]
fn a_hold_is_whole_though_its_frozen_leader_is_gone_before_any_check_of_its_date() {
    for phase in 0..4 {
        let mut world = cluster(0, 7);
        world.run_for(phase * 700 * MS).unwrap();
        let cut = freeze_and_cut_off_the_holders(&mut world);
        let (id, amount) = (TransferId::new(world.date().minus(60 * SECOND), 1), 900.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() };
        world.ask(0, Ask::Hold(hold)).unwrap();
        await_answers(&mut world);
        put_right(&mut world, vec![cut]);
        world.run_for(29 * SECOND).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short");
        world.run_for(4 * SECOND).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long");
    }
}

/// The leader's sample is 31 of the 40 nodes, and all 19 wrong clocks are in it.
#[test]
fn a_minority_that_is_most_of_a_sample_dates_no_hold() {
    let mut world = cluster(0, 40);
    let mut ring = leader_and_those_before_it(&world, 40);
    ring[1..].reverse();
    let wrong = Vec::from_iter((0..40).filter(|place| place * 31 % 40 < 31).map(|place| ring[place]).take(19));
    set_clocks(&mut world, &wrong, HOUR_MS);
    assert_holds_are_exact(&mut world, 2, 0);
}

#[test]
fn a_hold_that_fell_due_in_an_outage_is_closed_within_a_tenth_of_a_second_of_the_first_answer() {
    for seed in 0..4 {
        let mut world = cluster(seed, 3);
        open_briefly(&mut world, 1);
        world.run_for(2 * SECOND).unwrap();
        restart_all(&mut world, |_| ());
        held(&mut world);
        world.run_for(100 * MS).unwrap();
        assert_eq!(held(&mut world), 0, "seed {seed}");
    }
}

/// The third node is down. The time in the restarted node's log is later than any that its peer has kept.
#[test]
fn a_node_that_restarts_beside_a_frozen_one_does_not_take_its_time() {
    let mut world = cluster(0, 3);
    let [node, frozen, third] = roles(&world);
    world.inject(kill(third)).unwrap();
    let pause = world.inject(Fault::Pause { node: frozen, suspended: true }).unwrap();
    world.run_for(30 * SECOND).unwrap();
    set_clocks(&mut world, &[frozen], -30_000);
    world.heal(pause).unwrap();
    world.run_for(15 * SECOND).unwrap();
    restart(&mut world, node, SECOND);
    world.run_for(10 * SECOND).unwrap();
    let date = world.date();
    let call = send(&mut world, date, None);
    world.run_for(5 * SECOND).unwrap();
    assert!(is_paid(&world, call));
    assert_holds_are_exact(&mut world, 1, 0);
}

/// After the pause no time is confirmed for ten seconds, so the hold keeps its timer for most of its life.
#[test]
fn a_hold_that_is_freed_of_its_timer_is_not_captured_just_after_its_date() {
    for phase in 0..4 {
        let mut world = cluster(0, 3);
        pause_all(&mut world, 3 * SECOND);
        world.run_for(2 * SECOND + phase * 25 * MS).unwrap();
        let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 15.try_into().unwrap() };
        let Outcome::Held { expires } = outcome(&mut world, Ask::Hold(hold)) else { panic!("no hold was opened") };
        world.run_for(Duration::from_millis(expires.0 + 10 - world.date().0)).unwrap();
        let capture = send(&mut world, expires, Some(HoldTerm::Capture(id)));
        world.run_for(300 * MS).unwrap();
        assert_eq!((held(&mut world), is_paid(&world, capture)), (0, false));
        assert!(world.date() < expires.plus(SECOND), "the hold is long");
    }
}

/// The suspension is too short to be seen as a step, and the answers to a check wait for its end.
#[test]
fn a_machine_that_is_suspended_during_a_check_dates_nothing_early() {
    let mut world = cluster(0, 3);
    world.count_traffic();
    while questions(&world) == 0 {
        world.step(Duration::MAX).unwrap();
    }
    let pause = world.inject(Fault::Pause { node: leader(&world), suspended: true }).unwrap();
    world.run_for(30 * MS).and_then(|()| world.heal(pause)).unwrap();
    assert_holds_are_exact(&mut world, 1, 0);
}

#[test]
fn a_hold_that_is_opened_a_quarter_of_a_second_before_an_outage_is_on_time() {
    let mut world = cluster(0, 5);
    for serial in 1..4 {
        open_briefly(&mut world, serial);
        world.run_for(250 * MS).unwrap();
    }
    restart_all(&mut world, |_| ());
    held(&mut world);
    world.run_for(100 * MS).unwrap();
    assert_eq!(held(&mut world), 0);
}

/// The first restart comes before any check of the hold's date, and costs its timer only a moment.
#[test]
fn a_hold_that_has_kept_its_timer_is_on_time_after_a_later_outage() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    world.ask(0, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() })).unwrap();
    await_answers(&mut world);
    bounce(&mut world);
    world.run_for(10 * SECOND).unwrap();
    restart_all(&mut world, |_| ());
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}

/// The sum of all jumps is all that a shard knows if it finds out only when the hold seems due, and that includes the first.
#[test]
fn a_hold_that_is_opened_between_two_jumps_of_every_clock_is_not_late_by_the_first() {
    let mut world = cluster(0, 3);
    step_all(&mut world, 20_000);
    world.run_for(40 * SECOND).unwrap();
    let (id, amount) = (TransferId::new(world.date().plus(20 * SECOND), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 60.try_into().unwrap() }));
    step_all(&mut world, 32_000);
    world.run_for(57_900 * MS).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
    world.run_for(SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}

/// Each run freezes other nodes with the shard, so that in some they are most of the leader's narrow panel, but not all of it.
/// A cut can name no more than 16 nodes.
#[test]
#[ignore = "long"]
fn a_hold_is_whole_though_most_of_the_nodes_that_its_leader_checks_were_frozen_with_it() {
    for first in 0..13 {
        assert_whole_after_a_freeze_of(16, 7, first, 2);
    }
}

#[test]
fn a_hold_whose_key_is_older_than_a_jump_of_every_clock_is_not_late_by_that() {
    let mut world = cluster(0, 3);
    step_all(&mut world, 20_000);
    world.run_for(40 * SECOND).unwrap();
    let (id, amount) = (TransferId::new(world.date().minus(60 * SECOND), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 1.try_into().unwrap() }));
    assert_eq!(held(&mut world), 0, "the hold is long");
}

#[test]
fn a_hold_with_an_old_key_is_timed_for_no_more_than_its_lifetime_after_a_jump() {
    let story = |world: &mut World| {
        let outages = Vec::from_iter(holders(world).into_iter().map(|node| world.inject(kill(node)).unwrap()));
        // The others log the jump, and restart as it is undone.
        step_all(world, HOUR_MS);
        world.run_for(2 * SECOND).unwrap();
        step_all(world, 0);
        outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
        bounce(world);
    };
    let mut world = cluster(0, 7);
    let (id, amount) = (TransferId::new(world.date().minus(86_400 * SECOND), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 10.try_into().unwrap() }));
    story(&mut world);
    world.run_for(5900 * MS).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
    world.run_for(12 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}
