//! Self-repair (promise 11) under a steady load, when a spare machine is further away than the voters.

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use sim::{Fault, Party, Shape, World};
use wire::{Role, Roster};

const MS: Duration = Duration::from_millis(1);

/// The roster at the end, unless the lost voter was replaced.
fn unrepaired(round_trip: Duration) -> Option<Roster> {
    let (roster, [_, lost]) = repair(4, round_trip);
    votes(lost, &roster).then_some(roster)
}

fn votes(node: usize, roster: &Roster) -> bool {
    roster.voters.iter().any(|voter| Party::node_at(&voter.addr) == node)
}

/// Kills a follower, and gives the roster after a minute of 1,000 reads a second, the distant spare and the lost node. Any
/// other spare is away for the first 13 seconds.
fn repair(nodes: usize, round_trip: Duration) -> (Roster, [usize; 2]) {
    let shape = Shape { network_latency: MS / 5, disk_latency: MS / 5, ..Shape::plain(nodes) };
    let (mut world, currency) = (World::new(shape, 1, 0).unwrap(), "PNY".parse().unwrap());
    world.ask(0, Ask::Issue(currency, 1000.try_into().unwrap())).unwrap();
    world.settle().unwrap();
    let role = |node| world.replicas(node).first().map(|replica| replica.role);
    let [spare, lost] = [None, Some(Role::Follower)].map(|it| world.nodes().find(|node| role(*node) == it).unwrap());
    let other = world.nodes().find(|node| role(*node).is_none() && *node != spare);
    let mut pause = other.map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap());
    world.inject(Fault::Distant { node: spare, delay: round_trip / 2 }).unwrap();
    world.inject(Fault::Crash { node: lost, loses_power: true, damage: None }).unwrap();

    for step in 0..60_000 {
        pause.take_if(|_| step == 13_000).into_iter().for_each(|pause| world.heal(pause).unwrap());
        world.ask(0, Ask::Read(AccountId::reserve(currency))).unwrap();
        world.run_for(MS).unwrap();
    }
    let leader = world.nodes().flat_map(|node| world.replicas(node)).find(|it| it.role == Role::Leader).unwrap();
    (leader.roster, [spare, lost])
}

#[test]
#[ignore = "long"]
fn a_lost_voter_is_replaced_by_a_spare_that_is_near() {
    assert_eq!(unrepaired(10 * MS), None);
}

#[test]
#[ignore = "long"]
fn a_lost_voter_is_replaced_by_a_spare_that_is_20_ms_away() {
    assert_eq!(unrepaired(20 * MS), None);
}

#[test]
fn a_lost_voter_is_replaced_by_a_spare_that_is_150_ms_away() {
    assert_eq!(unrepaired(150 * MS), None);
}

/// It never comes within half a second of the log, just as with a disk that is that slow. But the group has nothing better.
#[test]
fn a_lost_voter_is_replaced_by_the_only_spare_though_that_stays_behind() {
    assert_eq!(unrepaired(600 * MS), None);
}

#[test]
#[ignore = "long"]
fn a_spare_that_stays_behind_gives_way_to_another() {
    let (roster, unwanted) = repair(5, 600 * MS);
    assert!(!unwanted.iter().any(|&node| votes(node, &roster)), "{roster:?}");
}

#[test]
#[ignore = "long"]
fn the_only_spare_keeps_its_first_copy_though_it_stays_behind() {
    let [near, distant] = [10, 600].map(|round_trip| repair(4, round_trip * MS).0.version);
    assert_eq!(distant, near, "the roster was changed more often than for a spare that is near");
}
