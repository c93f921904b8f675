//! Errors of the clocks that no node saw being made. Only a clock outside the cluster could show them, so each test is expected to fail.

use super::*;

fn assert_refused(world: &mut World, early_by: Duration) {
    let date = world.date().plus(early_by);
    let call = send(world, date, None);
    world.run_for(5 * SECOND).unwrap();
    assert!(!is_paid(world, call), "the early key was paid");
}

#[test]
#[should_panic(expected = "the early key was paid")]
fn known_bug_54_a_minority_that_restarts_with_its_clocks_ahead_pays_no_early_key() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let holders = holders(&world);
    restart_all(&mut world, |world| set_clocks(world, &holders, HOUR_MS));
    assert_refused(&mut world, 3000 * SECOND);
}

#[test]
#[should_panic(expected = "the early key was paid")]
fn known_bug_71_a_key_ten_minutes_early_is_refused_after_a_restart_with_clocks_behind_the_log() {
    let mut world = cluster(0, 3);
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], -HOUR_MS));
    assert_refused(&mut world, 600 * SECOND);
}

#[test]
#[should_panic(expected = "the hold is short")]
fn known_bug_442_a_hold_is_whole_though_the_clocks_move_forward_while_their_nodes_are_down() {
    let mut world = cluster(0, 3);
    tap_in(&mut world);
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], 3 * HOUR_MS));
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
}

/// The feed's `complete_until` follows the dates of entries, and allows for a step back of 3 seconds.
#[test]
#[should_panic(expected = "the dates have stepped back")]
fn known_bug_443_no_entry_is_dated_before_a_time_that_the_feed_has_passed() {
    let mut world = cluster(0, 3);
    set_clocks(&mut world, &[0, 1, 2], HOUR_MS);
    let (first, _) = open_briefly(&mut world, 1);
    set_clocks(&mut world, &[0, 1, 2], 0);
    assert!(open_briefly(&mut world, 2).0 >= first, "the dates have stepped back");
}

#[test]
#[should_panic(expected = "an overdue hold is still counted")]
fn known_bug_444_an_overdue_hold_does_not_lower_what_is_available() {
    let mut world = cluster(0, 3);
    open_briefly(&mut world, 1);
    restart_all(&mut world, |_| ());
    world.run_for(SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "an overdue hold is still counted");
}
