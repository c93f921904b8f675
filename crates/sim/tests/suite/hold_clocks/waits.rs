//! With right clocks and a store that answers, no call waits long for a hold. One caller's clock delays no other.

use sim::Shape;

use super::*;
use crate::fixtures::{ask_at_once, fund};

fn hold(id: TransferId, account: u128, seconds: u64) -> Ask {
    let (amount, expires_in) = (100.try_into().unwrap(), seconds.try_into().unwrap());
    Ask::Hold(Hold { id, account: account.into(), amount, expires_in })
}

/// Bug 2081.
#[test]
fn a_key_that_is_ahead_delays_no_other_hold_while_the_store_hangs() {
    let mut world = cluster(0, 3);
    world.keep_fence_in_the_archive();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 6000 * SECOND, failing: 0.0 }).unwrap();
    let date = world.date();
    world.ask(0, hold(TransferId::new(date.plus(3 * SECOND), 1), RIDER, 60)).and_then(|_| world.run_for(MS)).unwrap();
    let timely = world.ask(0, hold(TransferId::new(date, 2), RIDER, 60)).unwrap();
    world.run_for(220 * MS).unwrap();
    assert!(world.calls()[timely].paid().is_some(), "it has waited behind the key that is ahead");
}

/// Bug 2038. Closing all of these holds takes ten commands, and each commit takes up to a tenth of a second.
#[test]
fn a_hold_that_a_payment_waits_for_is_closed_before_the_crowd_that_expires_with_it() {
    const CROWD: u128 = 10_000;
    let mut world = World::new(Shape { max_depth: 4, ..one_shard::shape(3) }, 0, 0).unwrap();
    fund(&mut world, 0..CROWD, 100, ask_at_once);
    let date = world.date();
    ask_at_once(&mut world, (0..CROWD).map(|account| hold(TransferId::new(date, 1), account, 5)).collect());
    let end = world.date().plus(5 * SECOND);
    world.run_for(Duration::from_millis(end.0 - world.date().0) - SECOND).unwrap();
    for node in 0..3 {
        world.inject(Fault::SlowDisk { node, delay: 100 * MS }).unwrap();
    }
    world.run_for(SECOND).unwrap();
    let spend = |from: u128| {
        let (id, amount) = (TransferId::new(end, 2), 100.try_into().unwrap());
        Ask::Pay(Transfer { id, from: from.into(), to: (from + 1).into(), amount }, Wait::Committed)
    };
    let calls = Vec::from_iter((0..CROWD).step_by(500).map(|from| world.ask(0, spend(from)).unwrap()));
    world.run_for(900 * MS).unwrap();
    let waiting = calls.iter().filter(|&&call| !is_paid(&world, call)).count();
    assert_eq!(waiting, 0, "payments still wait for holds that are over");
}

/// Bug 2080. The kernels have run on, and counted all but three seconds of the pause at most.
#[test]
fn a_hold_is_hardly_late_after_a_pause_of_every_process() {
    for (seed, nodes) in [(0, 3), (1, 3), (0, 6)] {
        let story = |world: &mut World| {
            let pause = |node| world.inject(Fault::Pause { node, suspended: false }).unwrap();
            let pauses = Vec::from_iter((0..nodes).map(pause));
            world.run_for(30 * SECOND).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(seed, nodes), Duration::ZERO, story), 60..=64);
    }
}

/// Every clock leaps in the middle of the pause, the store's too.
#[test]
fn no_leap_within_such_a_pause_passes_for_time() {
    for (phase, leap_ms) in (0..8).zip([900, 20_000].into_iter().cycle()) {
        let story = |world: &mut World| {
            world.run_for(phase * 130 * MS).unwrap();
            let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap());
            world.run_for(10 * SECOND).unwrap();
            let leap = Fault::Leap { first: Parties::NODES, span: leap_ms * MS, store: true };
            world.inject(leap).and_then(|it| world.heal(it)).and_then(|()| world.run_for(10 * SECOND)).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        };
        assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=85);
    }
}

/// Nothing has run, so nothing tells this from a leap of every clock.
#[test]
#[should_panic(expected = "the hold is long")]
fn known_bug_2080_a_hold_is_on_time_after_every_machine_was_suspended() {
    let story = |world: &mut World| {
        let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended: true }).unwrap());
        world.run_for(30 * SECOND).unwrap();
        pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    };
    assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=64);
}
