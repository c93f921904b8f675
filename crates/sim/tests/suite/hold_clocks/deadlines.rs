//! Holds that lose their leader before any check of the clocks has confirmed their dates.

use super::*;

/// Opens a hold of 30 seconds, and returns as soon as it is answered.
fn open(world: &mut World) -> (TransferId, Timestamp) {
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 30.try_into().unwrap() };
    let call = world.ask(0, Ask::Hold(hold)).unwrap();
    await_answers(world);
    let Outcome::Held { expires } = world.calls()[call].paid().unwrap().outcome else { panic!("no hold was opened") };
    (id, expires)
}

fn run_until(world: &mut World, date: Timestamp) {
    world.run_for(Duration::from_millis(date.0 - world.date().0)).unwrap();
}

#[test]
fn a_new_hold_is_late_only_by_its_first_change_of_leader() {
    let mut world = cluster(0, 12);
    let (_, expires) = open(&mut world);
    for _ in 0..5 {
        let node = leader(&world);
        restart(&mut world, node, 2 * SECOND);
        for handoff in [Ask::Split(Prefix::ROOT), Ask::Merge(Prefix::ROOT.halves().unwrap()[1])] {
            world.ask(0, handoff).and_then(|_| world.run_for(1700 * MS)).unwrap();
        }
    }
    run_until(&mut world, expires.minus(10 * MS));
    assert_eq!(held(&mut world), 900, "the hold is short");
    world.run_for(500 * MS).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}

#[test]
fn a_hold_is_not_captured_between_its_date_and_its_deadline() {
    for outage in [10 * MS, 30 * MS, 5 * SECOND] {
        let mut world = cluster(0, 3);
        let (id, expires) = open(&mut world);
        let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended: true }).unwrap());
        world.run_for(outage).unwrap();
        if outage > SECOND {
            bounce(&mut world);
        }
        pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        run_until(&mut world, expires.minus(SECOND));
        assert_eq!(held(&mut world), 900, "the hold is short");
        run_until(&mut world, expires.plus(2 * MS));
        let capture = send(&mut world, expires, Some(HoldTerm::Capture(id)));
        world.run_for(7 * SECOND).unwrap();
        assert_eq!((held(&mut world), is_paid(&world, capture)), (0, false), "after {outage:?}");
    }
}

/// No check can confirm its date, so in format 5 it gets a timer. That loses time with its leader, and then becomes a deadline.
fn assert_not_captured_after_its_timer_has_lost_time(is_leader_paused: bool) {
    let mut world = cluster(0, 3);
    let [node, down, wrong] = roles(&world);
    let outage = world.inject(kill(down)).unwrap();
    set_clocks(&mut world, &[wrong], -HOUR_MS);
    world.run_for(4 * SECOND).unwrap();
    let (id, expires) = open(&mut world);
    restart(&mut world, node, 2 * SECOND);
    set_clocks(&mut world, &[wrong], 0);
    world.heal(outage).unwrap();
    run_until(&mut world, expires.minus(50 * MS));
    let pause = is_leader_paused.then(|| world.pause_within_a_pass(leader(&world)).unwrap());
    run_until(&mut world, expires.plus(2 * MS));
    let capture = send(&mut world, expires, Some(HoldTerm::Capture(id)));
    world.run_for(MS).and_then(|()| pause.into_iter().try_for_each(|it| world.heal(it))).unwrap();
    world.run_for(7 * SECOND).unwrap();
    assert_eq!((held(&mut world), is_paid(&world, capture)), (0, false));
}

#[test]
fn nor_is_one_whose_timer_has_lost_time() {
    assert_not_captured_after_its_timer_has_lost_time(false);
}

#[test]
fn not_even_by_a_reading_of_the_clocks_from_before_its_date() {
    assert_not_captured_after_its_timer_has_lost_time(true);
}

#[test]
fn clocks_that_are_all_ahead_after_a_restart_give_a_new_hold_no_distant_deadline() {
    let mut world = cluster(0, 3);
    open(&mut world);
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], HOUR_MS));
    world.run_for(2 * SECOND).unwrap();
    set_clocks(&mut world, &[0, 1, 2], 0);
    bounce(&mut world);
    world.run_for(35 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}

#[test]
fn a_new_timer_counts_to_the_deadline_that_the_last_one_has_left() {
    let mut world = cluster(0, 3);
    set_clocks(&mut world, &[0, 1, 2], 15_000);
    world.run_for(SECOND).unwrap();
    let (asked, id) = (world.now(), TransferId::new(world.date().plus(15 * SECOND), 1));
    let (amount, expires_in) = (900.try_into().unwrap(), 70.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in }));
    set_clocks(&mut world, &[0, 1, 2], 27_000);
    world.run_for(32 * SECOND).unwrap();
    set_clocks(&mut world, &[0, 1, 2], 57_000);
    world.run_for(asked + 69_990 * MS - world.now()).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
    world.run_for(2 * SECOND).unwrap();
    assert_eq!(held(&mut world), 0, "the hold is long");
}
