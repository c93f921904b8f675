//! Holds that fall due while most clocks are behind the time that the nodes have kept.

use super::*;

/// Opens a hold while every node takes clocks that are an hour ahead for right, and then sets them right.
fn open_in_a_wrong_time(world: &mut World, key_lead: Duration, seconds: u64) -> TransferId {
    restart_all(world, |world| set_clocks_and_uptimes(world, &[0, 1, 2], HOUR_MS));
    world.run_for(15 * SECOND).unwrap();
    let (id, amount) = (TransferId::new(world.date().plus(key_lead), 1), 900.try_into().unwrap());
    outcome(world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: seconds.try_into().unwrap() }));
    set_clocks(world, &[0, 1, 2], 0);
    id
}

#[test]
fn a_hold_from_a_wrong_time_is_closed_on_time_after_the_clocks_are_set_right() {
    for restarts_leader in [false, true] {
        let mut world = cluster(0, 3);
        let hold = open_in_a_wrong_time(&mut world, Duration::ZERO, 60);
        if restarts_leader {
            let node = leader(&world);
            restart(&mut world, node, MS);
        }
        world.run_for(57_900 * MS).unwrap();
        assert_eq!(held(&mut world), 900, "the hold is short");
        world.run_for(400 * MS).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long");
        assert_eq!(tap_out(&mut world, hold), Outcome::Rejected(Rejection::HoldNotOpen));
    }
}

#[test]
fn a_hold_from_a_wrong_time_is_counted_out_if_every_node_restarts_as_the_clocks_are_set_right() {
    let mut world = cluster(0, 3);
    let hold = open_in_a_wrong_time(&mut world, 3600 * SECOND, 3);
    bounce(&mut world);
    world.run_for(20 * SECOND).unwrap();
    assert_eq!(tap_out(&mut world, hold), Outcome::Rejected(Rejection::HoldNotOpen));
}

/// The other two inherit that node's count, so to all three it looks as if every clock had stepped back.
#[test]
fn a_count_that_ran_fast_while_the_others_were_down_closes_no_hold() {
    for fast in 0..3 {
        let story = |world: &mut World| {
            let outages = [1, 2].map(|place| world.inject(kill((fast + place) % 3)).unwrap());
            run_both_clocks_twice_as_fast(world, fast);
            set_clocks(world, &[fast], 0);
            outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=62);
    }
}

/// The leader's clock is the middle one, and near enough to the right one to agree with it.
#[test]
fn a_hold_is_whole_though_most_clocks_are_a_little_behind_the_count_of_its_next_leader() {
    for (phase, age) in (0..3).flat_map(|phase| [(phase, Duration::ZERO), (phase, 300 * MS)]) {
        let mut world = cluster(0, 3);
        let [node, other, _] = roles(&world);
        world.run_for(phase * SECOND).unwrap();
        [(node, -800), (other, -HOUR_MS)].into_iter().for_each(|it| set_clocks(&mut world, &[it.0], it.1));
        let asked = world.now();
        open_briefly(&mut world, 1);
        let outage = world.run_for(age).and_then(|()| world.inject(kill(node))).unwrap();
        set_clocks(&mut world, &[node, other], 0);
        world.heal(outage).and_then(|()| world.run_for(asked + 2990 * MS - world.now())).unwrap();
        assert_eq!(held(&mut world), 1, "the hold is short");
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long");
    }
}

/// The third node keeps the right count while it is cut off, and the others take that over once their clocks are right again.
fn open_while_a_node_is_cut_off(skew_ms: i64, mut world: World) {
    let [node, other, away] = roles(&world);
    let cut = out_of_reach::cut_off(&mut world, &[away])[0];
    set_clocks(&mut world, &[node, other], skew_ms);
    world.run_for(5 * SECOND).unwrap();
    let asked = world.now();
    open_briefly(&mut world, 1);
    set_clocks(&mut world, &[node, other], 0);
    world.heal(cut).and_then(|()| world.run_for(asked + 2990 * MS - world.now())).unwrap();
    assert_eq!(held(&mut world), 1, "the hold is short");
}

#[test]
fn a_hold_is_whole_though_a_node_was_cut_off_at_its_opening() {
    open_while_a_node_is_cut_off(0, cluster(0, 3));
}

#[test]
fn so_is_it_if_that_node_has_missed_a_small_step_back_of_most_clocks() {
    open_while_a_node_is_cut_off(-800, cluster(0, 3));
}

/// The log's time has passed the hold's date, though its lifetime is far from over.
#[test]
fn a_capture_waits_ten_minutes_at_most_once_every_node_has_restarted_behind_its_log() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 7200.try_into().unwrap() }));
    set_clocks(&mut world, &[0, 1, 2], 3 * HOUR_MS);
    world.run_for(660 * SECOND).unwrap();
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], 0));
    world.run_for(601 * SECOND).unwrap();
    assert!(matches!(tap_out(&mut world, id), Outcome::Committed { .. }));
}
