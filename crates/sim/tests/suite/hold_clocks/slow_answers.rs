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
