//! No call waits for a hold that was opened just before an outage or a backup, and whose date has since passed.

use rand::{SeedableRng, rngs::SmallRng};

use super::*;

/// Holds all of the rider's money, and returns as soon as that is answered.
fn hold_all(world: &mut World, seconds: u64) -> TransferId {
    let (id, amount) = (TransferId::new(world.date(), 1), 1000.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: seconds.try_into().unwrap() };
    world.ask(0, Ask::Hold(hold)).unwrap();
    await_answers(world);
    id
}

/// Sends a payment that needs the hold's money. However long that has waited, the hold's release must get it paid.
fn assert_paid_within(world: &mut World, hold: TransferId, limit: Duration) {
    let date = world.date();
    let call = send(world, date, None);
    world.run_for(limit).unwrap();
    let was_in_time = is_paid(world, call);
    world.ask(0, Ask::ReleaseHold(RIDER.into(), hold)).and_then(|_| world.run_for(3 * SECOND)).unwrap();
    assert!(is_paid(world, call), "the release did not end the wait");
    assert!(was_in_time, "the payment waited for an overdue hold");
}

/// Each story has its fault once the hold is of this age.
fn outage(age: Duration) {
    for nodes in [3, 5, 12] {
        let mut world = cluster(0, nodes);
        let hold = hold_all(&mut world, 30);
        world.run_for(age).unwrap();
        restart_all(&mut world, |_| {});
        assert_paid_within(&mut world, hold, 5 * SECOND);
    }
}

fn backup(age: Duration) {
    let mut world = cluster(0, 3);
    let hold = hold_all(&mut world, 3600);
    world.run_for(age).and_then(|()| world.ask(0, Ask::Backup(Party::Node(0).addr(), 1))).unwrap();
    restore_after_two_hours(world, hold);
}

fn restore_after_two_hours(mut old: World, hold: TransferId) {
    old.run_for(5 * SECOND).unwrap();
    old.skip_to(old.date().plus(7200 * SECOND)).unwrap();
    let backup = old.backups().next().unwrap();
    let mut world = World::restore(&old, backup, old.shape().clone(), &mut SmallRng::seed_from_u64(0)).unwrap();
    assert_paid_within(&mut world, hold, 30 * SECOND);
}

fn restart_with_clocks_ahead(age: Duration) {
    let mut world = cluster(0, 3);
    let hold = hold_all(&mut world, 3600);
    world.run_for(age).unwrap();
    restart_all(&mut world, |world| set_clocks_of_nodes(world, &[0, 1, 2], 3 * HOUR_MS));
    world.run_for(3 * SECOND).unwrap();
    set_clocks(&mut world, &[0, 1, 2], 0);
    let date = world.date();
    let call = send(&mut world, date, None);
    world.run_for(SECOND).unwrap();
    let outcome = world.calls()[call].paid().expect("the payment waited for an overdue hold").outcome;
    assert!(matches!(outcome, Outcome::Rejected(Rejection::FundsHeld { .. })), "the hold is short");
    assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }));
}

#[test]
fn a_hold_that_was_two_seconds_old_at_an_outage_or_a_backup_keeps_no_payment_waiting() {
    for story in [outage, backup, restart_with_clocks_ahead] {
        story(2 * SECOND);
    }
}

#[test]
fn a_hold_from_just_before_an_outage_keeps_no_payment_waiting() {
    outage(Duration::ZERO);
}

#[test]
fn nor_does_one_that_was_opened_beside_a_slow_store() {
    let mut world = cluster(0, 3);
    world.keep_fence_in_the_archive();
    let slowness = world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 0.0 }).unwrap();
    let (asked, hold) = (world.now(), hold_all(&mut world, 30));
    assert!(world.now() < asked + 220 * MS, "the opening has waited for the store");
    restart_all(&mut world, |world| world.heal(slowness).unwrap());
    assert_paid_within(&mut world, hold, 5 * SECOND);
}

#[test]
fn a_hold_from_just_before_a_backup_keeps_no_payment_waiting_after_a_restore() {
    // Each hold is opened just before the backup's cut. At some lags no pass over the timers comes between the two.
    for lag in 0..10 {
        let mut world = cluster(0, 3);
        world.run_for(lag * 10 * MS).unwrap();
        world.ask(0, Ask::Backup(Party::Node(0).addr(), 1)).and_then(|_| world.run_for(80 * MS)).unwrap();
        let hold = hold_all(&mut world, 3600);
        restore_after_two_hours(world, hold);
    }
}

#[test]
fn a_hold_from_just_before_a_restart_with_clocks_ahead_keeps_no_payment_waiting() {
    restart_with_clocks_ahead(Duration::ZERO);
}

/// The machines that hold the shard are off for a minute.
fn cut_the_holders_power(world: &mut World) {
    let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
    let outages = Vec::from_iter(holders(world).into_iter().map(|node| world.inject(unplug(node)).unwrap()));
    world.run_for(60 * SECOND).unwrap();
    outages.into_iter().for_each(|outage| world.heal(outage).unwrap());
}

fn assert_paid_after_a_power_cut_that_most_nodes_do_not_outlast(limit: Duration) {
    let mut world = cluster(0, 7);
    let hold = hold_all(&mut world, 30);
    destroy_most_nodes(&mut world);
    cut_the_holders_power(&mut world);
    assert_paid_within(&mut world, hold, limit);
}

/// To those three, that is just like a short power cut after which their clocks and the store's are ahead.
#[test]
fn a_payment_waits_no_longer_than_a_hold_had_left_after_a_power_cut_that_most_nodes_do_not_outlast() {
    assert_paid_after_a_power_cut_that_most_nodes_do_not_outlast(35 * SECOND);
}

#[test]
#[should_panic(expected = "the payment waited for an overdue hold")]
fn known_bug_55_a_hold_is_on_time_after_a_power_cut_that_most_nodes_do_not_outlast() {
    assert_paid_after_a_power_cut_that_most_nodes_do_not_outlast(5 * SECOND);
}

#[test]
#[should_panic(expected = "the payment waited for an overdue hold")]
fn known_bug_445_a_hold_that_was_opened_without_most_nodes_is_on_time_after_a_power_cut() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let hold = hold_all(&mut world, 30);
    cut_the_holders_power(&mut world);
    assert_paid_within(&mut world, hold, 5 * SECOND);
}

#[test]
fn a_hold_that_was_opened_without_most_nodes_keeps_no_payment_waiting_after_an_outage() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let hold = hold_all(&mut world, 30);
    restart_all(&mut world, |_| {});
    assert_paid_within(&mut world, hold, 5 * SECOND);
}

fn open_after_a_pause(is_moved: bool) {
    let half: Prefix = "1".parse().unwrap();
    let rider = (3..).find(|&id| half.contains(AccountId::from(id).key())).unwrap();
    let mut world = one_shard::with_accounts(World::new(one_shard::shape(3), 0, 0).unwrap(), rider, GATE, 1000);
    world.run_for(5 * SECOND).unwrap();
    out_of_reach::pause_all(&mut world, 3 * SECOND);
    world.run_for(SECOND).unwrap();
    let (id, amount) = (TransferId::new(world.date(), 1), 1.try_into().unwrap());
    world.ask(0, Ask::Hold(Hold { id, account: rider.into(), amount, expires_in: 15.try_into().unwrap() })).unwrap();
    let end = world.now() + 20 * SECOND;
    for ask in [Ask::Split(Prefix::ROOT), Ask::Merge(half)].into_iter().cycle().take(40) {
        if is_moved {
            world.ask(0, ask).unwrap();
        }
        world.run_for(400 * MS).unwrap();
    }
    world.run_for(end - world.now()).unwrap();
    assert_eq!(held_of(&mut world, rider), 0, "the hold is long");
}

#[test]
fn a_hold_from_just_after_a_pause_of_all_nodes_is_on_time() {
    open_after_a_pause(false);
}

#[test]
fn so_is_it_if_its_account_keeps_moving() {
    open_after_a_pause(true);
}

/// Every node's clocks leap, so only their counts keep the time, and each leap takes a little off those.
fn leap_and_restart_in_turn(world: &mut World, leaps: usize) {
    world.keep_fence_in_the_archive();
    for node in (0..3).cycle().take(leaps) {
        let leap = world.inject(Fault::Leap { store: false, first: Parties::NODES, span: 30 * SECOND }).unwrap();
        world.heal(leap).and_then(|()| world.run_for(3 * SECOND)).unwrap();
        restart(world, node, MS);
        world.run_for(7 * SECOND).unwrap();
    }
}

fn assert_captured_until_its_date_and_no_longer(world: &mut World, seed: u64) {
    for (offset_ms, is_owed) in [(50, false), (-50, true)] {
        let (id, amount) = (TransferId::new(world.date(), 1), 10.try_into().unwrap());
        let hold = Hold { id, account: RIDER.into(), amount, expires_in: 4.try_into().unwrap() };
        let Outcome::Held { expires } = outcome(world, Ask::Hold(hold)) else { panic!("no hold was opened") };
        world.run_for(Duration::from_millis(expires.0.saturating_add_signed(offset_ms) - world.date().0)).unwrap();
        let capture = send(world, expires, Some(HoldTerm::Capture(id)));
        world.run_for(2 * SECOND).unwrap();
        assert_eq!(is_paid(world, capture), is_owed, "a capture {offset_ms} ms after the date, in seed {seed}");
    }
}

/// Bug 1850. A bucket tells only whole seconds in the odd seeds.
#[test]
fn a_hold_is_captured_until_its_date_and_no_longer_while_every_clock_is_wrong() {
    for (seed, leaps) in [(0, 3), (1, 3), (2, 9), (3, 9), (5, 3), (7, 6)] {
        let mut world = cluster(seed, 3);
        leap_and_restart_in_turn(&mut world, leaps);
        assert_captured_until_its_date_and_no_longer(&mut world, seed);
    }
}

#[test]
fn so_is_it_if_those_nodes_have_all_been_paused() {
    for seed in 0..4 {
        let mut world = cluster(seed, 3);
        set_clocks_of_nodes(&mut world, &[0, 1, 2], HOUR_MS);
        world.run_for(5 * SECOND).unwrap();
        out_of_reach::pause_all(&mut world, 700 * MS);
        world.run_for(5 * SECOND).unwrap();
        assert_captured_until_its_date_and_no_longer(&mut world, seed);
    }
}

/// Its lead looks just like time that was hidden in the leap.
#[test]
fn a_store_that_is_ahead_takes_no_more_off_a_hold_than_a_leap_may_hide() {
    for seed in 0..2 {
        let mut world = cluster(seed, 3);
        world.keep_fence_in_the_archive();
        set_clocks_of_nodes(&mut world, &[0, 1, 2], HOUR_MS);
        world.run_for(5 * SECOND).unwrap();
        let (end, hold) = (world.now() + 14 * SECOND, hold_all(&mut world, 14));
        world.inject(Fault::StoreClock { skew_ms: 800 }).unwrap();
        leap_and_restart_in_turn(&mut world, 1);
        world.run_for(end - 350 * MS - world.now()).unwrap();
        assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "the hold is short, in seed {seed}");
    }
}

/// Bug 1850. The store's whole seconds have not yet shown how much of the gap was time.
#[test]
fn no_hold_is_captured_after_its_date_just_after_a_pause_while_every_clock_is_wrong() {
    for phase in 0..5 {
        let mut world = cluster(1, 3);
        set_clocks_of_nodes(&mut world, &[0, 1, 2], HOUR_MS);
        world.run_for(5 * SECOND + phase * 200 * MS).unwrap();
        let hold = hold_all(&mut world, 2);
        world.run_for(1400 * MS).unwrap();
        out_of_reach::pause_all(&mut world, 700 * MS);
        assert!(!matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "it was captured after its date");
    }
}

/// The nodes see the same at first, but none of this gap was time.
#[test]
fn a_capture_that_waits_for_that_is_paid_once_the_store_shows_that_it_is_in_time() {
    for phase in 0..5 {
        let mut world = cluster(1, 3);
        world.keep_fence_in_the_archive();
        set_clocks_of_nodes(&mut world, &[0, 1, 2], HOUR_MS);
        world.run_for(5 * SECOND + phase * 200 * MS).unwrap();
        let hold = hold_all(&mut world, 4);
        world.run_for(1400 * MS).unwrap();
        let leap = world.inject(Fault::Leap { store: false, first: Parties::NODES, span: 2900 * MS }).unwrap();
        world.heal(leap).unwrap();
        assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "the hold is short, in phase {phase}");
    }
}

/// Bug 2662. Every node's clock is right, so the pause has hidden nothing from the dates.
#[test]
fn no_capture_waits_after_a_pause_if_only_the_stores_clock_is_wrong() {
    for seed in 0..2 {
        let mut world = cluster(seed, 3);
        world.keep_fence_in_the_archive();
        world.inject(Fault::StoreClock { skew_ms: -60_000 }).and_then(|_| world.run_for(8 * SECOND)).unwrap();
        out_of_reach::pause_all(&mut world, 2500 * MS);
        world.run_for(5 * SECOND).unwrap();
        let hold = hold_all(&mut world, 2);
        world.run_for(1900 * MS).unwrap();
        assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "the hold is short, in seed {seed}");
    }
}
