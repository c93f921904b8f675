//! The cluster's time is the median of the nodes' clocks, so one wrong clock expires no hold (holds, promise 25).

use std::time::Duration;

use client::{Ask, Reply};
use ledger::{Hold, TransferId};
use sim::Fault;

use crate::fixtures::riders::{RIDERS, cluster};

const SECOND: Duration = Duration::from_secs(1);

/// Every rider has a hold of two hours. One node of three restarts with its clock so far ahead, and the balancer hands it a
/// lead at once. Gives the number of holds that are gone five seconds later, under each of eight seeds.
fn holds_lost(skew_ms: i64) -> Vec<usize> {
    let lost = |seed| {
        let mut world = cluster(3, 3, seed);
        let (amount, expires_in) = (1000.try_into().unwrap(), 7200.try_into().unwrap());
        for rider in 0..RIDERS {
            let hold = Hold { id: TransferId::new(world.date(), rider), account: rider.into(), amount, expires_in };
            world.ask(0, Ask::Hold(hold)).unwrap();
        }
        world.settle().unwrap();

        let (_, node) = world.groups().values().find_map(|group| group.leader).unwrap();
        let crash = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap();
        world.run_for(3 * SECOND).and_then(|()| world.heal(crash)).unwrap();
        world.run_for(5 * SECOND).unwrap();

        let reads = Vec::from_iter((0..RIDERS).map(|rider| world.ask(0, Ask::Read(rider.into())).unwrap()));
        world.run_for(SECOND).unwrap();
        let is_lost = |&read: &usize| match &world.calls()[read].reply {
            Some((_, Reply::Read(Ok(Some(account))))) => account.held == 0,
            other => panic!("{other:?}"),
        };
        reads.into_iter().filter(is_lost).count()
    };
    (0..8).map(lost).collect()
}

#[test]
fn a_restart_expires_no_hold() {
    assert_eq!(holds_lost(0), [0; 8]);
}

#[test]
fn nor_does_that_of_a_node_whose_clock_is_a_day_ahead() {
    assert_eq!(holds_lost(86_400_000), [0; 8]);
}

/// One node of three is down, and another restarts with its clock so far behind. It hears one other clock, and goes by the
/// earlier. Gives the number of new holds of two hours that are given less than one.
fn short_holds(skew_ms: i64) -> usize {
    let mut world = cluster(3, 3, 0);
    let crash = |node| Fault::Crash { node, loses_power: false, damage: None };
    world.inject(crash(0)).unwrap();
    let restart = world.inject(crash(1)).unwrap();
    world.inject(Fault::Clock { node: 1, skew_ms: -skew_ms, rate: 100 }).unwrap();
    world.heal(restart).and_then(|()| world.run_for(30 * SECOND)).unwrap();

    let (date, amount, expires_in) = (world.date(), 1000.try_into().unwrap(), 7200.try_into().unwrap());
    let hold = |rider| Hold { id: TransferId::new(date, rider), account: rider.into(), amount, expires_in };
    let calls = Vec::from_iter((0..RIDERS).map(|rider| world.ask(0, Ask::Hold(hold(rider))).unwrap()));
    world.run_for(SECOND).unwrap();
    let is_short = |&call: &usize| match &world.calls()[call].reply {
        Some((_, Reply::Held(Ok(held)))) => held.expires < date.plus(3600 * SECOND),
        other => panic!("{other:?}"),
    };
    calls.into_iter().filter(is_short).count()
}

#[test]
fn a_restart_while_a_node_is_down_shortens_no_hold() {
    assert_eq!(short_holds(0), 0);
}

#[test]
fn nor_does_one_with_a_clock_that_is_a_day_behind() {
    assert_eq!(short_holds(86_400_000), 0);
}
