//! Captures of holds whose lifetimes are over, and which are not closed yet.

use super::*;

/// Opens a hold, and makes its timer lose time. Its capture, just after its lifetime, must not be paid.
fn assert_no_late_capture(world: &mut World, seconds: u32, meanwhile: impl FnOnce(&mut World)) {
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    let expires_in = u64::from(seconds).try_into().unwrap();
    world.ask(0, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in })).unwrap();
    await_answers(world);
    let over = world.now() + seconds * SECOND;
    meanwhile(world);
    restart(world, leader(world), SECOND);
    world.run_for(over - world.now() - 100 * MS).unwrap();
    assert_eq!(held(world), 900, "the hold is short");
    world.run_for(over + 2 * MS - world.now()).unwrap();
    let capture = send(world, world.date(), Some(HoldTerm::Capture(id)));
    world.run_for(5 * SECOND).unwrap();
    assert_eq!((held(world), is_paid(world, capture)), (0, false));
}

/// The others vouch for the time through each leap, so no node takes its own for a pause.
fn leap_in_turn(world: &mut World, nodes: usize) {
    for node in 0..nodes {
        leap_ahead(world, node, 30_000);
        world.run_for(SECOND).unwrap();
    }
}

#[test]
fn a_hold_that_was_dated_by_clocks_that_had_leapt_is_not_captured_late() {
    for (nodes, seconds) in [(2, 2), (3, 2), (3, 15), (3, 60)] {
        let mut world = cluster(0, 3);
        leap_in_turn(&mut world, nodes);
        assert_no_late_capture(&mut world, seconds, |_| ());
    }
}

#[test]
fn a_hold_from_before_the_clocks_leapt_is_not_captured_late() {
    for nodes in [2, 3] {
        assert_no_late_capture(&mut cluster(0, 3), 15, |world| leap_in_turn(world, nodes));
    }
}

#[test]
fn a_hold_from_between_two_steps_of_every_clock_is_not_captured_late() {
    let mut world = cluster(0, 3);
    set_clocks(&mut world, &[0, 1, 2], 30_000);
    world.run_for(SECOND).unwrap();
    assert_no_late_capture(&mut world, 15, |world| set_clocks(world, &[0, 1, 2], HOUR_MS));
}

#[test]
fn a_capture_is_not_judged_by_a_reading_of_the_clocks_from_before_it_was_sent() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 3.try_into().unwrap() }));
    world.run_for(950 * MS).unwrap();
    let pause = world.pause_within_a_pass(leader(&world)).unwrap();
    world.run_for(100 * MS).unwrap();
    let date = world.date();
    let capture = send(&mut world, date, Some(HoldTerm::Capture(id)));
    world.run_for(MS).and_then(|()| world.heal(pause)).and_then(|()| world.run_for(SECOND)).unwrap();
    assert_eq!((held(&mut world), is_paid(&world, capture)), (0, false));
}

#[test]
fn a_hold_from_a_step_that_is_undone_and_made_again_is_not_captured_late() {
    for (step_ms, do_all_restart) in [(HOUR_MS, false), (HOUR_MS, true), (14_000, false), (14_000, true)] {
        let mut world = cluster(0, 3);
        set_clocks(&mut world, &[0, 1, 2], step_ms);
        world.run_for(SECOND).unwrap();
        assert_no_late_capture(&mut world, 15, |world| {
            set_clocks(world, &[0, 1, 2], 0);
            world.run_for(3 * SECOND).unwrap();
            if do_all_restart {
                bounce(world);
            }
            world.run_for(3 * SECOND).unwrap();
            set_clocks(world, &[0, 1, 2], step_ms);
            world.run_for(SECOND).unwrap();
        });
    }
}

#[test]
fn a_hold_is_not_captured_late_once_clocks_that_were_long_behind_are_set_right() {
    for do_all_restart in [false, true] {
        let mut world = cluster(0, 3);
        let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
        outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 620.try_into().unwrap() }));
        set_clocks(&mut world, &[0, 1, 2], -300_000);
        world.run_for(620 * SECOND).unwrap();
        if do_all_restart {
            bounce(&mut world);
        }
        world.run_for(10 * SECOND).unwrap();
        set_clocks(&mut world, &[0, 1, 2], 0);
        world.run_for(SECOND).unwrap();
        let date = world.date();
        let capture = send(&mut world, date, Some(HoldTerm::Capture(id)));
        world.run_for(5 * SECOND).unwrap();
        assert!(!is_paid(&world, capture));
    }
}

/// Machines with no clock battery start where they stopped, and their time daemons then set them right.
#[test]
fn a_hold_is_not_captured_late_after_an_outage_that_the_clocks_missed() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() }));
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], -60_000));
    world.run_for(3 * SECOND).unwrap();
    set_clocks(&mut world, &[0, 1, 2], 0);
    world.run_for(SECOND).unwrap();
    let date = world.date();
    let capture = send(&mut world, date, Some(HoldTerm::Capture(id)));
    world.run_for(30 * SECOND).unwrap();
    assert_eq!((held(&mut world), is_paid(&world, capture)), (0, false));
}
