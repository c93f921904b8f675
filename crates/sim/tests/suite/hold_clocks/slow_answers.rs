//! An answer that took longer than a freeze fits both the right time and the one at which the frozen machine stopped.

use super::*;

/// Freezes the leader for 300 ms, after which its wall clock is off by this much. The answers of the slow nodes take 400 ms.
fn wake_to_slow_answers(world: &mut World, node: usize, skew_ms: i64, slow: Parties) {
    let stall = world.inject(Fault::Stall { from: slow, to: Parties::NODES }).unwrap();
    let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
    world.run_for(300 * MS).unwrap();
    set_clocks(world, &[node], skew_ms);
    world.heal(pause).and_then(|()| world.run_for(400 * MS)).and_then(|()| world.heal(stall)).unwrap();
}

/// The follower that answered quickly is then killed, so the next check has to wait for it.
fn assert_one_slow_answer_dates_nothing_early(skew_ms: i64) {
    assert_no_date_is_early(3, |world, _, _| {
        let [node, slow, quick] = roles(world);
        wake_to_slow_answers(world, node, skew_ms, Parties::node(slow));
        world.inject(kill(quick)).unwrap();
        keep_paying(world, 60, 10 * MS);
    });
}

#[test]
fn a_slow_answer_does_not_uphold_a_date_from_before_a_freeze() {
    assert_one_slow_answer_dates_nothing_early(-HOUR_MS);
}

#[test]
fn a_slow_answer_does_not_uphold_a_wall_clock_that_stood_still() {
    assert_one_slow_answer_dates_nothing_early(-300);
}

/// The leader's machine loses too little time for a gap, and the check that this calls for waits for a node that is silent.
#[test]
fn a_missing_answer_does_not_uphold_clocks_that_are_over_200_ms_behind() {
    let mut world = cluster(0, 3);
    let [node, silent, _] = roles(&world);
    world.run_for(230 * MS).and_then(|()| world.inject(Fault::Pause { node: silent, suspended: false })).unwrap();
    world.revert_machine(node, cluster(0, 3)).and_then(|()| world.run_for(60 * MS)).unwrap();
    for _ in 0..10 {
        let date = world.date();
        send(&mut world, date, None);
        await_answers(&mut world);
        assert!(world.date_of_last_entry(leader(&world)) >= date.minus(200 * MS), "the date is early");
    }
}

/// Only the machine's uptime shows the freeze, since the first payment overtakes the stalled packets.
#[test]
fn slow_answers_from_all_peers_do_not_uphold_a_wall_clock_that_stood_still() {
    assert_no_date_is_early(3, |world, node, others| {
        wake_to_slow_answers(world, node, -300, others);
        keep_paying(world, 60, 10 * MS);
    });
}

/// The packets that follow the answers are lost, so none shows the leader a later time.
#[test]
fn slow_answers_from_all_peers_do_not_uphold_a_date_from_before_a_freeze() {
    assert_no_date_is_early(3, |world, node, others| {
        let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
        let stall = world.inject(Fault::Stall { from: others, to: Parties::NODES }).unwrap();
        world.run_for(300 * MS).unwrap();
        set_clocks(world, &[node], -HOUR_MS);
        world.heal(pause).and_then(|()| world.run_for(20 * MS)).unwrap();
        let cut = world.inject(Fault::Cut { from: others, to: Parties::NODES, both_ways: false }).unwrap();
        world.run_for(380 * MS).and_then(|()| world.heal(stall)).unwrap();
        keep_paying(world, 10, MS);
        world.heal(cut).unwrap();
    });
}

/// The check is begun again after the first stall, and then takes answers that hold the date behind the leader's right clock.
#[test]
fn answers_that_take_most_of_a_second_date_nothing_early() {
    for stalled_ms in [760, 775, 790] {
        assert_no_date_is_early(3, |world, node, others| {
            // One follower alone cannot depose the leader.
            world.inject(kill((node + 1) % 3)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
            let stall = Fault::Stall { from: others, to: Parties::node(node) };
            let (first, date) = (world.inject(stall).unwrap(), world.date());
            send(world, date.plus(2 * SECOND), None);
            world.run_for(300 * MS).and_then(|()| world.heal(first)).and_then(|()| world.run_for(MS / 16)).unwrap();
            for (payments, gap) in [(1, stalled_ms * MS), (20, 5 * MS)] {
                let next = world.inject(stall).unwrap();
                keep_paying(world, payments, gap);
                world.heal(next).unwrap();
            }
        });
    }
}

#[test]
fn stalled_answers_do_not_pass_a_leap_off_as_time() {
    let story = |world: &mut World| {
        let stall = world.inject(Fault::Stall { from: Parties::NODES, to: Parties::NODES }).unwrap();
        leap_all(world, 300);
        world.run_for(350 * MS).and_then(|()| world.heal(stall)).unwrap();
    };
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=62);
}

#[test]
fn answers_that_are_always_slow_do_not_pass_a_step_off_as_time() {
    let story = |world: &mut World| {
        let [_, followers @ ..] = roles(world);
        let delays = followers.map(|node| world.inject(Fault::Distant { node, delay: 150 * MS }).unwrap());
        set_clocks(world, &[0, 1, 2], 340);
        world.run_for(5 * SECOND).unwrap();
        delays.into_iter().for_each(|delay| world.heal(delay).unwrap());
    };
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=62);
}

/// Delays every packet between the leader and its peers by this much, and gives the leader.
fn distance_the_followers(world: &mut World, delay: Duration) -> usize {
    let [leader, followers @ ..] = roles(world);
    followers.into_iter().for_each(|node| _ = world.inject(Fault::Distant { node, delay }).unwrap());
    world.run_for(SECOND).unwrap();
    leader
}

/// Opens holds for some seconds. Each must be dated this many milliseconds after its call.
#[track_caller]
fn assert_dated(world: &mut World, after_ms: RangeInclusive<i64>) {
    for serial in 10..30 {
        let surplus = surplus_ms(world, serial);
        assert!(after_ms.contains(&surplus), "a hold is dated {surplus} ms after its call");
    }
}

/// Each answer takes longer than the suspension did, so none refutes the time from before that.
#[test]
fn a_clock_that_is_behind_dates_nothing_early_however_many_checks_are_slow() {
    let mut world = cluster(0, 3);
    let node = distance_the_followers(&mut world, 150 * MS);
    let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
    world.run_for(140 * MS).unwrap();
    set_clocks(&mut world, &[node], -HOUR_MS);
    world.heal(pause).unwrap();
    assert_dated(&mut world, -52..=700);
}

/// The wall clock runs on through a suspension and the monotonic one does not, so the first seems to step. A slow start is alike.
#[test]
fn slow_answers_move_no_date_off_a_right_clock() {
    let mut world = cluster(0, 3);
    let node = distance_the_followers(&mut world, 45 * MS);
    let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
    world.run_for(90 * MS).and_then(|()| world.heal(pause)).and_then(|()| world.run_for(150 * MS)).unwrap();
    for _ in 0..20 {
        let date = world.date();
        send(&mut world, date, None);
        await_answers(&mut world);
        let after_ms = world.date_of_last_entry(node).0 as i64 - date.0 as i64;
        assert!((0..=10).contains(&after_ms), "a payment is dated {after_ms} ms after its call");
    }
    world
        .inject(Fault::Pause { node, suspended: true })
        .and_then(|it| world.run_for(90 * MS).and(world.heal(it)))
        .unwrap();
    world.run_for(150 * MS).unwrap();
    // Each opening waits for one round trip.
    assert_dated(&mut world, 90..=100);
}

/// The leader's clock is within a second of what its only peer's answers allow.
#[test]
fn slow_answers_let_no_clock_date_entries_over_a_second_ahead() {
    let mut world = cluster(0, 3);
    let node = distance_the_followers(&mut world, 150 * MS);
    world.inject(kill((node + 1) % 3)).unwrap();
    set_clocks(&mut world, &[node], 1100);
    world.run_for(2 * SECOND).unwrap();
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 60.try_into().unwrap() };
    let call = world.ask(0, Ask::Hold(hold)).unwrap();
    await_answers(&mut world);
    let Outcome::Held { expires } = world.calls()[call].paid().unwrap().outcome else { panic!("no hold was opened") };
    // The commit took a round trip.
    let proposed = world.date().minus(300 * MS);
    assert!(expires <= hold.expires_in.end(proposed).plus(SECOND), "the date is over a second ahead");
}
