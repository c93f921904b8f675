//! While the cluster's clocks are right, a hold does not expire early (holds, promise 25).

use std::time::Duration;

use client::Ask;
use ledger::{Hold, Outcome, TransferId};
use sim::{Fault, World};

use crate::fixtures::riders::{RIDERS, cluster};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Opens a hold of a minute every 2 ms, for 4 s. Gives the most by which one of them was given less.
fn shortfall(world: &mut World) -> Duration {
    let mut calls = Vec::new();
    for number in 0..2000 {
        let (date, expires_in) = (world.date(), 60.try_into().unwrap());
        let (id, account) = (TransferId::new(date, number), (number % RIDERS).into());
        let hold = Hold { id, account, amount: 1.try_into().unwrap(), expires_in };
        calls.push((world.ask(0, Ask::Hold(hold)).unwrap(), date.plus(60 * SECOND)));
        world.run_for(2 * MS).unwrap();
    }
    let shortfalls = calls.into_iter().filter_map(|(call, due)| match world.calls()[call].paid()?.outcome {
        Outcome::Held { expires } => Some(Duration::from_millis(due.0.saturating_sub(expires.0))),
        other => panic!("{other:?}"),
    });
    shortfalls.max().unwrap()
}

/// One leader among twelve nodes is paused for so long. It soon leads again, and the packets that waited for it are then most of
/// what it knows of the time. Gives the shortfall under each of ten seeds.
fn shortfalls_after(pause: Duration) -> Vec<Duration> {
    let shortfall = |seed| {
        let mut world = cluster(12, 4, seed);
        let (_, node) = world.groups().values().find_map(|group| group.leader).unwrap();
        let fault = world.inject(Fault::Pause { node, suspended: false }).unwrap();
        world.run_for(pause).and_then(|()| world.heal(fault)).unwrap();
        shortfall(&mut world)
    };
    (0..10).map(shortfall).collect()
}

#[test]
#[ignore = "long"]
fn a_hold_is_given_its_whole_lifetime() {
    let shortfalls = shortfalls_after(Duration::ZERO);
    assert!(shortfalls.iter().all(|it| *it < 50 * MS), "holds were short by {shortfalls:?}");
}

#[test]
#[ignore = "long"]
fn so_is_one_that_is_opened_just_after_a_leader_has_been_paused() {
    let shortfalls = shortfalls_after(3 * SECOND);
    assert!(shortfalls.iter().all(|it| *it < 50 * MS), "holds were short by {shortfalls:?}");
}
