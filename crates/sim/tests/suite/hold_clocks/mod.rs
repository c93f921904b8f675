//! A minority of wrong clocks must not close a hold early, nor date an entry before it was sent.

mod deadlines;
mod late_captures;
mod leaps;
mod minorities;
pub(crate) mod out_of_reach;
mod overdue;
mod rules;
mod slow_answers;
mod steps_back;
mod stops;
mod ties;
mod unaffordable;
mod waits;
mod weak_witness;
mod witnessed;

use std::{ops::RangeInclusive, time::Duration};

use client::{Ask, Reply, Wait};
use ledger::{
    AccountId, Hold, HoldTerm, Instruction, Outcome, Prefix, Rejection, Terms, Timestamp, Transfer, TransferId,
};
use node::Limits;
use sim::{Damage, Fault, FaultId, Parties, Party, World};
use wire::{Addr, Formats, Intent, Role};

use crate::fixtures::one_shard;

pub(crate) const MS: Duration = Duration::from_millis(1);
pub(crate) const SECOND: Duration = Duration::from_secs(1);
pub(crate) const HOUR_MS: i64 = 3_600_000;
pub(crate) const RIDER: u128 = 1;
pub(crate) const GATE: u128 = 2;
pub(crate) const OLDER_BUILD: Formats = Formats { newest: Formats::OF_THIS_BUILD.oldest, ..Formats::OF_THIS_BUILD };

/// One shard on three of the nodes, whose clocks have agreed for some seconds. The rider has 1,000.
pub(crate) fn cluster(seed: u64, nodes: usize) -> World {
    let mut world = young_cluster(seed, nodes);
    world.run_for(5 * SECOND).unwrap();
    world
}

fn young_cluster(seed: u64, nodes: usize) -> World {
    one_shard::with_accounts(
        World::new(one_shard::shape(nodes), seed, crate::fixtures::trace_level()).unwrap(),
        RIDER,
        GATE,
        1000,
    )
}

/// Restarts the nodes in turn with this build, and raises the format.
pub(crate) fn upgrade(world: &mut World) {
    for node in Vec::from_iter(world.nodes()) {
        world.install(node, Formats::OF_THIS_BUILD);
        restart(world, node, MS);
        world.run_for(2 * SECOND).unwrap();
    }
    world.ask(0, Ask::Upgrade(Formats::OF_THIS_BUILD.newest)).unwrap();
    await_answers(world);
}

pub(crate) fn outcome(world: &mut World, ask: Ask) -> Outcome {
    let call = world.ask(0, ask).unwrap();
    world.run_for(2 * SECOND).unwrap();
    world.calls()[call].paid().expect("there is no answer").outcome
}

/// Opens a hold of 900 for two hours.
pub(crate) fn tap_in(world: &mut World) -> TransferId {
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 7200.try_into().unwrap() };
    assert!(matches!(outcome(world, Ask::Hold(hold)), Outcome::Held { .. }));
    id
}

fn tap_out(world: &mut World, hold: TransferId) -> Outcome {
    let (id, amount) = (TransferId::new(world.date(), 2), 250.try_into().unwrap());
    let transfer = Transfer { id, from: RIDER.into(), to: GATE.into(), amount };
    let terms = Terms { hold: Some(HoldTerm::Capture(hold)), ..Terms::default() };
    outcome(world, Ask::pay(Instruction { transfer, terms }, Wait::Committed))
}

/// Sends a payment of 1 with a key of this date, and gives its call.
fn send(world: &mut World, date: Timestamp, hold: Option<HoldTerm>) -> usize {
    let (id, amount) = (TransferId::new(date, world.calls().len() as u128), 1.try_into().unwrap());
    let transfer = Transfer { id, from: RIDER.into(), to: GATE.into(), amount };
    let instruction = Instruction { transfer, terms: Terms { hold, ..Terms::default() } };
    world.ask(0, Ask::pay(instruction, Wait::Committed)).unwrap()
}

fn is_paid(world: &World, call: usize) -> bool {
    world.calls()[call].paid().is_some_and(|paid| matches!(paid.outcome, Outcome::Committed { .. }))
}

pub(crate) fn kill(node: usize) -> Fault {
    Fault::Crash { node, loses_power: false, damage: None }
}

pub(crate) fn leader(world: &World) -> usize {
    world.nodes().find(|&node| world.replicas(node).iter().any(|replica| replica.role == Role::Leader)).unwrap()
}

/// The leader, and then the two followers, in a cluster of three.
pub(crate) fn roles(world: &World) -> [usize; 3] {
    [0, 1, 2].map(|place| (leader(world) + place) % 3)
}

fn restart(world: &mut World, node: usize, away: Duration) {
    let fault = world.inject(kill(node)).unwrap();
    world.run_for(away).and_then(|()| world.heal(fault)).unwrap();
}

/// The seeds in which the capture of a hold that is seconds old is not paid.
fn lost_captures(nodes: usize, story: fn(&mut World, i64) -> TransferId, skew_ms: i64) -> Vec<(u64, Outcome)> {
    let outcomes = (0..40).map(|seed| {
        let mut world = cluster(seed, nodes);
        let hold = story(&mut world, skew_ms);
        (seed, tap_out(&mut world, hold))
    });
    outcomes.filter(|(_, outcome)| !matches!(outcome, Outcome::Committed { .. })).collect()
}

/// A follower restarts with a wrong clock, and the leader is stopped just after.
fn restart_and_lead(world: &mut World, skew_ms: i64) -> TransferId {
    let (hold, [leader, wrong, _]) = (tap_in(world), roles(world));
    world.inject(Fault::Clock { node: wrong, skew_ms, rate: 100 }).unwrap();
    restart(world, wrong, MS);
    world.run_for(60 * MS).unwrap();
    world.inject(Fault::Stop(leader)).unwrap();
    world.run_for(5 * SECOND).unwrap();
    hold
}

/// One node is down, and another has a wrong clock. The third, whose clock is right, restarts. The hold is opened 5 seconds
/// later, and then the first node returns.
fn restart_beside_a_wrong_clock(world: &mut World, skew_ms: i64) -> TransferId {
    let [down, wrong, right] = roles(world);
    world.inject(Fault::Clock { node: wrong, skew_ms, rate: 100 }).unwrap();
    let outage = world.inject(kill(down)).unwrap();
    world.run_for(4 * SECOND).unwrap();
    restart(world, right, SECOND);
    world.run_for(5 * SECOND).unwrap();
    let hold = tap_in(world);
    world.heal(outage).and_then(|()| world.run_for(2 * SECOND)).unwrap();
    hold
}

/// In order of address, so these are the nodes whose gossip the leader hears most.
fn leader_and_those_before_it(world: &World, count: usize) -> Vec<usize> {
    let (mut ring, leader) = (Vec::from_iter(world.nodes()), leader(world));
    ring.sort_by_key(|&node| world.status(node).unwrap().addr);
    ring.into_iter().rev().cycle().skip_while(|&node| node != leader).take(count).collect()
}

/// Nothing restarts. A third of the nodes get wrong clocks: the leader, and those just before it in order of address.
fn a_third_is_wrong(world: &mut World, skew_ms: i64) -> TransferId {
    let hold = tap_in(world);
    for node in leader_and_those_before_it(world, world.shape().nodes / 3) {
        world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap();
    }
    world.run_for(20 * SECOND).unwrap();
    hold
}

#[test]
#[ignore = "long"]
fn a_third_of_the_clocks_cannot_expire_a_hold() {
    assert_eq!(lost_captures(24, a_third_is_wrong, 3 * HOUR_MS), []);
}

#[test]
#[ignore = "long"]
fn with_right_clocks_no_hold_is_closed() {
    assert_eq!(lost_captures(24, a_third_is_wrong, 0), []);
    assert_eq!(lost_captures(3, restart_and_lead, 0), []);
    assert_eq!(lost_captures(3, restart_beside_a_wrong_clock, 0), []);
}

#[test]
fn a_node_that_leads_just_after_it_starts_does_not_expire_holds_by_its_own_clock() {
    assert_eq!(lost_captures(3, restart_and_lead, 3 * HOUR_MS), []);
}

#[test]
fn a_node_that_starts_beside_one_slow_clock_does_not_date_holds_by_it() {
    assert_eq!(lost_captures(3, restart_beside_a_wrong_clock, -3 * HOUR_MS), []);
}

/// The checker judges a hold by when it was asked for, and a minority of wrong clocks excuses nothing.
#[test]
fn the_checker_finds_no_fault_with_those_holds() {
    for seed in 0..40 {
        let mut world = cluster(seed, 3);
        let hold = restart_beside_a_wrong_clock(&mut world, -3 * HOUR_MS);
        tap_out(&mut world, hold);
        world.finish(Vec::new()).unwrap();
    }
}

#[test]
fn a_bad_time_server_does_not_expire_a_hold_in_a_minute() {
    let mut world = cluster(0, 3);
    let hold = tap_in(&mut world);
    world.run_for(120 * SECOND).unwrap();
    let fault = world.inject(Fault::TimeServer { skew_ms: 3 * HOUR_MS, callers: false, store: true }).unwrap();
    world.run_for(60 * SECOND).unwrap();
    let date = world.date();
    let capture = send(&mut world, date, Some(HoldTerm::Capture(hold)));
    world.run_for(2 * SECOND).unwrap();
    assert!(world.calls()[capture].paid().is_none(), "the wrong clocks have decided the capture");
    world.heal(fault).and_then(|()| world.run_for(2 * SECOND)).unwrap();
    assert!(is_paid(&world, capture));
}

/// The wrong clocks outlast the ten minutes after which a step is trusted, and then every node starts afresh.
#[test]
#[ignore = "long"]
fn a_third_of_the_clocks_cannot_expire_a_hold_by_lasting_or_after_a_restart() {
    for seed in 0..3 {
        let mut world = cluster(seed, 24);
        let hold = a_third_is_wrong(&mut world, 3 * HOUR_MS);
        world.run_for(660 * SECOND).unwrap();
        let kills = Vec::from_iter(world.nodes().map(kill));
        let kills = Vec::from_iter(kills.into_iter().map(|fault| world.inject(fault).unwrap()));
        kills.into_iter().for_each(|fault| world.heal(fault).unwrap());
        world.run_for(10 * SECOND).unwrap();
        assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "seed {seed}");
    }
}

/// Stops every node for two minutes. Those that `returns` chooses start again, with clocks that are a minute behind.
/// So is the store's. Gives the faults that keep the others down.
fn restart_a_minute_behind(world: &mut World, returns: impl Fn(usize) -> bool) -> Vec<FaultId> {
    let mut kills =
        Vec::from_iter(Vec::from_iter(world.nodes()).into_iter().map(|it| (it, world.inject(kill(it)).unwrap())));
    world.run_for(120 * SECOND).unwrap();
    set_stores_clock(world, -60_000);
    for (node, fault) in kills.extract_if(.., |(node, _)| returns(*node)) {
        world.inject(Fault::Clock { node, skew_ms: -60_000, rate: 100 }).and_then(|_| world.heal(fault)).unwrap();
    }
    world.run_for(5 * SECOND).unwrap();
    Vec::from_iter(kills.into_iter().map(|(_, fault)| fault))
}

/// Opens a hold of a minute, with a key of this age, and then plays the story. Gives for how long the hold was open.
/// It must not be closed before the date that it was answered with.
pub(crate) fn time_a_hold(world: &mut World, key_age: Duration, story: impl FnOnce(&mut World)) -> Duration {
    let (asked, account) = (world.now(), RIDER.into());
    let (id, amount) = (TransferId::new(world.date().minus(key_age), 1), 900.try_into().unwrap());
    let Outcome::Held { expires } =
        outcome(world, Ask::Hold(Hold { id, account, amount, expires_in: 60.try_into().unwrap() }))
    else {
        panic!("no hold was opened")
    };
    story(world);
    while held(world) > 0 {
        assert!(world.now() < asked + 600 * SECOND, "the hold is never closed");
        world.run_for(100 * MS).unwrap();
    }
    assert!(world.date() >= expires, "the hold was closed before its date");
    world.now() - asked
}

pub(crate) fn held(world: &mut World) -> u64 {
    held_of(world, RIDER)
}

pub(crate) fn held_of(world: &mut World, account: u128) -> u64 {
    let call = world.ask(0, Ask::Read(account.into())).unwrap();
    await_answers(world);
    let Some((_, Reply::Read(Ok(Some(account))))) = &world.calls()[call].reply else { panic!("no account was read") };
    account.held
}

#[track_caller]
pub(crate) fn assert_lasted(lasted: Duration, seconds: RangeInclusive<u32>) {
    assert!(lasted >= *seconds.start() * SECOND, "the hold is short: it lasted {lasted:?}");
    assert!(lasted <= *seconds.end() * SECOND, "the hold is long: it lasted {lasted:?}");
}

/// Starts the nodes that are down, and puts every clock right. Then every node restarts, and so keeps no wrong time.
fn put_right(world: &mut World, faults: Vec<FaultId>) {
    faults.into_iter().for_each(|fault| world.heal(fault).unwrap());
    set_clocks(world, &Vec::from_iter(world.nodes()), 0);
    bounce(world);
}

/// Restarts every node at once.
fn bounce(world: &mut World) {
    let kills = Vec::from_iter(world.nodes().map(kill));
    let kills = Vec::from_iter(kills.into_iter().map(|fault| world.inject(fault).unwrap()));
    kills.into_iter().for_each(|fault| world.heal(fault).unwrap());
}

/// To those three nodes this looks just like an outage of one minute, after which every clock is right.
#[test]
fn a_hold_is_whole_though_every_node_that_is_up_has_restarted_with_its_clock_behind() {
    for seed in 0..4 {
        let mut world = cluster(seed, 7);
        let holders = holders(&world);
        let outages = restart_a_minute_behind(&mut world, |node| holders.contains(&node));
        assert_lasted(time_a_hold(&mut world, 60 * SECOND, |world| put_right(world, outages)), 60..=65);
    }
}

/// The hold lasts its time, but the date in its answer is by the only clocks that there are.
#[test]
#[should_panic(expected = "the date is early")]
fn outside_the_fault_model_a_hold_has_its_whole_date_though_every_node_that_is_up_has_restarted_with_its_clock_behind()
{
    let mut world = cluster(0, 7);
    let holders = holders(&world);
    restart_a_minute_behind(&mut world, |node| holders.contains(&node));
    let (date, amount, expires_in) = (world.date(), 900.try_into().unwrap(), 7200.try_into().unwrap());
    let hold = Hold { id: TransferId::new(date.minus(60 * SECOND), 1), account: RIDER.into(), amount, expires_in };
    let Outcome::Held { expires } = outcome(&mut world, Ask::Hold(hold)) else { panic!("no hold was opened") };
    assert!(expires >= expires_in.end(date), "the date is early");
}

/// The hold's age is in the log, and goes with its account.
#[test]
fn such_a_hold_keeps_its_age_through_a_split_and_new_leaders() {
    let mut world = cluster(0, 7);
    let holders = holders(&world);
    let outages = restart_a_minute_behind(&mut world, |node| holders.contains(&node));
    let story = |world: &mut World| {
        world.run_for(20 * SECOND).unwrap();
        put_right(world, outages);
        world.run_for(20 * SECOND).unwrap();
        split(world);
    };
    assert_lasted(time_a_hold(&mut world, 60 * SECOND, story), 60..=66);
}

#[test]
fn nor_is_it_cut_short_by_a_leader_whose_monotonic_clock_runs_fast_or_leaps() {
    let run_fast = |world: &mut World, node| _ = world.inject(Fault::Clock { node, skew_ms: 0, rate: 150 }).unwrap();
    for harm in [run_fast, leap_an_hour_ahead] {
        let mut world = cluster(0, 7);
        let holders = holders(&world);
        let outages = restart_a_minute_behind(&mut world, |node| holders.contains(&node));
        let story = |world: &mut World| {
            put_right(world, outages);
            world.run_for(5 * SECOND).unwrap();
            harm(world, leader(world));
        };
        assert_lasted(time_a_hold(&mut world, 60 * SECOND, story), 60..=66);
    }
}

fn split(world: &mut World) {
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    assert_eq!(world.groups().values().filter(|group| group.serving.is_some()).count(), 2);
}

/// To the nodes this looks just like an outage of one minute, and a key that is a minute early.
#[test]
#[should_panic(expected = "there is no answer")]
fn outside_the_fault_model_a_right_key_is_paid_though_the_clocks_are_behind_by_less_than_the_outage() {
    let mut world = cluster(0, 3);
    restart_a_minute_behind(&mut world, |_| true);
    let (id, amount) = (TransferId::new(world.date(), 1), 1.try_into().unwrap());
    outcome(&mut world, Ask::Pay(Transfer { id, from: RIDER.into(), to: GATE.into(), amount }, Wait::Committed));
}

#[test]
fn an_early_key_is_refused_though_every_node_has_restarted_with_its_clock_behind_its_log() {
    refuse_a_key_after_such_a_restart(86_400 * SECOND);
}

#[test]
fn a_key_an_hour_early_is_refused_though_every_node_has_restarted_with_its_clock_behind_its_log() {
    refuse_a_key_after_such_a_restart(3600 * SECOND);
}

fn refuse_a_key_after_such_a_restart(early_by: Duration) {
    let mut world = cluster(0, 3);
    restart_all(&mut world, |world| set_clocks(world, &[0, 1, 2], -HOUR_MS));
    let (id, amount) = (TransferId::new(world.date().plus(early_by), 1), 1.try_into().unwrap());
    let transfer = Transfer { id, from: RIDER.into(), to: GATE.into(), amount };
    let call = world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
    world.run_for(5 * SECOND).unwrap();
    assert!(world.calls()[call].paid().is_none(), "the key was paid");
}

pub(crate) fn await_answers(world: &mut World) {
    let deadline = world.now() + 5 * SECOND;
    while world.open_calls() > 0 {
        assert!(world.step(deadline).unwrap(), "there is no answer");
    }
}

/// Opens a hold of two hours. Gives the milliseconds by which it outlasts that, which is negative if it is short.
fn surplus_ms(world: &mut World, serial: u128) -> i64 {
    let (date, amount, expires_in) = (world.date(), 1.try_into().unwrap(), 7200.try_into().unwrap());
    let (account, id) = (RIDER.into(), TransferId::new(date.minus(120 * SECOND), serial));
    let call = world.ask(0, Ask::Hold(Hold { id, account, amount, expires_in })).unwrap();
    await_answers(world);
    world.ask(0, Ask::ReleaseHold(account, id)).unwrap();
    await_answers(world);
    let Outcome::Held { expires } = world.calls()[call].paid().unwrap().outcome else { panic!("no hold was opened") };
    expires.0 as i64 - expires_in.end(date).0 as i64
}

/// Opens ten holds a second, and wants each to last as long as was asked, to within the time that a packet takes.
fn assert_holds_are_exact(world: &mut World, seconds: u128, seed: u64) {
    for serial in 0..seconds * 10 {
        let surplus = surplus_ms(world, 10 + serial);
        assert!(surplus >= -5, "seed {seed}: the hold is short by {} ms, after {} s", -surplus, serial / 10);
        assert!(surplus <= 1000, "seed {seed}: the hold is long by {surplus} ms, after {} s", serial / 10);
        world.run_for(100 * MS).unwrap();
    }
}

pub(crate) fn holders(world: &World) -> Vec<usize> {
    Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty()))
}

/// Stops every node for a minute, and does something to the world meanwhile.
pub(crate) fn restart_all(world: &mut World, meanwhile: impl FnOnce(&mut World)) {
    let kills = Vec::from_iter(world.nodes().map(kill));
    let kills = Vec::from_iter(kills.into_iter().map(|fault| world.inject(fault).unwrap()));
    world.run_for(60 * SECOND).unwrap();
    meanwhile(world);
    kills.into_iter().for_each(|fault| world.heal(fault).unwrap());
}

/// If those are all the nodes, the cause is their time server, and the fence's store has the same one.
pub(crate) fn set_clocks(world: &mut World, nodes: &[usize], skew_ms: i64) {
    set_clocks_of_nodes(world, nodes, skew_ms);
    if nodes.len() == world.shape().nodes {
        set_stores_clock(world, skew_ms);
    }
}

fn set_clocks_and_uptimes(world: &mut World, nodes: &[usize], skew_ms: i64) {
    set_clocks(world, nodes, skew_ms);
    world.leap_uptimes(skew_ms as u32 * MS);
}

pub(crate) fn cut_off_the_store(world: &mut World) -> FaultId {
    world.keep_fence_in_the_archive();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap()
}

fn set_stores_clock(world: &mut World, skew_ms: i64) {
    world.inject(Fault::StoreClock { skew_ms }).unwrap();
}

fn set_clocks_of_nodes(world: &mut World, nodes: &[usize], skew_ms: i64) {
    nodes.iter().for_each(|&node| _ = world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap());
}

/// Seven nodes on three machines. Gives the five that share the leader's.
fn lopsided(seed: u64) -> (World, Vec<usize>) {
    let mut world = cluster(seed, 7);
    let mut big = Vec::from_iter(world.nodes().filter(|node| !holders(&world).contains(node)));
    for &node in &big {
        world.relabel(node, world.machine(leader(&world)));
        restart(&mut world, node, MS);
        world.run_for(4 * SECOND).unwrap();
    }
    big.push(leader(&world));
    (world, big)
}

#[test]
fn a_machine_that_runs_most_nodes_cannot_expire_a_hold() {
    let (mut world, big) = lopsided(0);
    let hold = tap_in(&mut world);
    set_clocks(&mut world, &big, 3 * HOUR_MS);
    world.run_for(660 * SECOND).unwrap();
    restart_all(&mut world, |_| ());
    world.run_for(10 * SECOND).unwrap();
    assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }));
}

#[test]
fn nor_can_it_shorten_one() {
    let (mut world, big) = lopsided(0);
    set_clocks(&mut world, &big, -3 * HOUR_MS);
    world.run_for(660 * SECOND).unwrap();
    assert_holds_are_exact(&mut world, 5, 0);
    restart_all(&mut world, |_| ());
    world.run_for(5 * SECOND).unwrap();
    assert_holds_are_exact(&mut world, 5, 0);
}

/// The shard's three machines are frozen for a minute, with both of their clocks, so they notice nothing.
fn freeze_the_holders(world: &mut World) {
    let holders = holders(world);
    let pause = |&node: &usize| world.inject(Fault::Pause { node, suspended: true }).unwrap();
    let pauses = Vec::from_iter(holders.iter().map(pause));
    world.run_for(60 * SECOND).unwrap();
    set_clocks(world, &holders, -60_000);
    pauses.into_iter().for_each(|fault| world.heal(fault).unwrap());
}

#[test]
#[ignore = "long"]
fn machines_whose_clocks_stood_still_date_holds_by_those_that_ran_on() {
    for (seed, nodes) in (0..12).zip([7, 12, 24].into_iter().cycle()) {
        let mut world = cluster(seed, nodes);
        freeze_the_holders(&mut world);
        world.run_for(SECOND).unwrap();
        assert_holds_are_exact(&mut world, 20, seed);
    }
}

/// Nothing tells them that any time has passed, since the store's clock has stood still too. Gives the cut.
fn freeze_and_cut_off_the_holders(world: &mut World) -> FaultId {
    let holders = holders(world);
    let others = holders.iter().fold(Parties::NODES, |others, &node| others.without(Parties::node(node)));
    let cut = world.inject(Fault::Cut { from: others, to: Parties::NODES, both_ways: true }).unwrap();
    freeze_the_holders(world);
    set_stores_clock(world, -60_000);
    cut
}

#[test]
fn a_hold_is_whole_though_its_shard_was_frozen_and_has_heard_no_other_node_since() {
    let mut world = cluster(0, 7);
    let cut = freeze_and_cut_off_the_holders(&mut world);
    assert_lasted(time_a_hold(&mut world, 60 * SECOND, |world| put_right(world, vec![cut])), 60..=65);
}

#[test]
#[should_panic(expected = "the hold is short")]
fn outside_the_fault_model_a_hold_has_its_whole_date_though_its_shard_was_frozen_and_has_heard_no_other_node_since() {
    let mut world = cluster(0, 7);
    freeze_and_cut_off_the_holders(&mut world);
    assert_holds_are_exact(&mut world, 1, 0);
}

#[test]
#[ignore = "long"]
fn a_hold_that_is_asked_for_at_the_moment_of_a_thaw_has_its_whole_date() {
    for (seed, nodes) in (0..12).zip([7, 12, 24].into_iter().cycle()) {
        let mut world = cluster(seed, nodes);
        freeze_the_holders(&mut world);
        assert_holds_are_exact(&mut world, 1, seed);
    }
}

/// No packet has told the shard of its freeze yet, so the hold's date is early. Its clocks are then set right.
#[test]
#[ignore = "long"]
fn a_hold_that_is_asked_for_as_a_frozen_shard_is_reconnected_is_whole() {
    for (phase, nodes) in (0..6).zip([7, 12].into_iter().cycle()) {
        let mut world = cluster(0, nodes);
        world.run_for(phase * 30 * MS).unwrap();
        let cut = freeze_and_cut_off_the_holders(&mut world);
        world.heal(cut).unwrap();
        let set_right = |world: &mut World| set_clocks(world, &holders(world), 0);
        assert_lasted(time_a_hold(&mut world, 60 * SECOND, set_right), 60..=62);
    }
}

/// Five clocks of twelve are ahead, so the leader has a majority only while it remembers every right one.
#[test]
fn a_minority_that_stays_ahead_lengthens_no_hold_once_the_others_have_been_asked() {
    for seed in 0..12 {
        let mut world = cluster(seed, 12);
        let wrong = leader_and_those_before_it(&world, 5);
        set_clocks(&mut world, &wrong, HOUR_MS);
        world.run_for(5 * SECOND).unwrap();
        assert_holds_are_exact(&mut world, 30, seed);
    }
}

/// Until it has heard most nodes, the leader cannot rule out that its own clock is the right one.
#[test]
fn a_minority_that_is_ahead_lengthens_no_hold_just_after_every_node_has_restarted() {
    for seed in 0..8 {
        let mut world = cluster(seed, 24);
        let wrong = leader_and_those_before_it(&world, 8);
        restart_all(&mut world, |world| set_clocks(world, &wrong, HOUR_MS));
        assert!(surplus_ms(&mut world, 10) < HOUR_MS / 2, "the hold is long");
    }
}

/// It lasts for 30 seconds, and leaves the node's wall clock that far ahead.
fn run_both_clocks_twice_as_fast(world: &mut World, node: usize) {
    for step in 0..1500 {
        let fault = world.inject(Fault::Clock { node, skew_ms: step * 20, rate: 200 });
        fault.and_then(|_| world.run_for(20 * MS)).unwrap();
    }
    set_clocks(world, &[node], 30_000);
}

fn leap_an_hour_ahead(world: &mut World, node: usize) {
    leap_ahead(world, node, HOUR_MS);
}

fn leap_ahead(world: &mut World, node: usize, skew_ms: i64) {
    let pause = world.inject(Fault::Pause { node, suspended: false }).unwrap();
    world.inject(Fault::Clock { node, skew_ms: 0, rate: 100 * (skew_ms as u32 + 1) }).unwrap();
    world.run_for(MS).unwrap();
    world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap();
    world.heal(pause).unwrap();
}

/// To the leader, that is just what it would see if its own two clocks had stood still for an hour.
#[test]
fn a_follower_whose_two_clocks_leap_ahead_together_lengthens_no_hold() {
    let mut world = cluster(0, 3);
    let [_, node, _] = roles(&world);
    leap_an_hour_ahead(&mut world, node);
    for serial in 10..110 {
        assert!(surplus_ms(&mut world, serial) < HOUR_MS / 2, "the hold is long");
        world.run_for(10 * MS).unwrap();
    }
}

#[test]
fn a_follower_that_leaps_ahead_lengthens_no_hold_by_a_second() {
    let mut world = cluster(0, 3);
    let [_, node, _] = roles(&world);
    leap_an_hour_ahead(&mut world, node);
    assert_holds_are_exact(&mut world, 1, 0);
}

/// The follower does not count its leap, so the time that it keeps bears the leader out.
#[test]
fn a_follower_that_leaps_ahead_lengthens_no_hold_while_the_third_node_is_down() {
    let mut world = cluster(0, 3);
    let [_, node, third] = roles(&world);
    world.inject(kill(third)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    leap_an_hour_ahead(&mut world, node);
    assert_holds_are_exact(&mut world, 1, 0);
}

#[test]
fn nor_does_a_leader_whose_two_clocks_do() {
    for (seed, nodes) in (0..12).zip([3, 7, 12].into_iter().cycle()) {
        let mut world = cluster(seed, nodes);
        let node = leader(&world);
        leap_an_hour_ahead(&mut world, node);
        assert_holds_are_exact(&mut world, 5, seed);
    }
}

#[test]
fn nor_does_a_minority_at_the_moment_of_its_step() {
    for seed in 0..8 {
        let mut world = cluster(seed, 24);
        let wrong = leader_and_those_before_it(&world, 11);
        set_clocks(&mut world, &wrong[seed as usize % 2..], HOUR_MS);
        assert_holds_are_exact(&mut world, 3, seed);
    }
}

/// Opens a hold of ten seconds, and says whether it is still open five seconds after its end.
fn outlasts_its_end(world: &mut World) -> bool {
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 10.try_into().unwrap() };
    assert!(matches!(outcome(world, Ask::Hold(hold)), Outcome::Held { .. }));
    world.run_for(13 * SECOND).unwrap();
    matches!(tap_out(world, id), Outcome::Committed { .. })
}

#[test]
fn holds_expire_though_no_two_clocks_agree() {
    let mut world = cluster(0, 3);
    restart_all(&mut world, |world| {
        [(1, 1500), (2, -1500)].into_iter().for_each(|it| set_clocks(world, &[it.0], it.1))
    });
    assert!(!outlasts_its_end(&mut world));
}

#[test]
fn holds_expire_though_both_clocks_of_their_leader_are_wrong() {
    let mut world = cluster(0, 3);
    world.run_for(120 * SECOND).unwrap();
    world.inject(Fault::Clock { node: leader(&world), skew_ms: HOUR_MS, rate: 200 }).unwrap();
    world.run_for(30 * SECOND).unwrap();
    assert!(!outlasts_its_end(&mut world));
}

/// Every clock is an hour ahead for long enough to be trusted. One node is down while they are put right.
#[test]
fn a_wrong_time_in_one_log_gives_way_to_the_time_that_most_nodes_trust() {
    let mut world = cluster(0, 3);
    let fault = world.inject(Fault::TimeServer { skew_ms: HOUR_MS, callers: false, store: true }).unwrap();
    world.run_for(620 * SECOND).unwrap();
    let outage = world.inject(kill(0)).unwrap();
    world.heal(fault).and_then(|()| world.run_for(620 * SECOND)).and_then(|()| world.heal(outage)).unwrap();
    world.run_for(5 * SECOND).unwrap();
    while let other @ 1.. = leader(&world) {
        restart(&mut world, other, 2 * SECOND);
        world.run_for(5 * SECOND).unwrap();
    }
    assert_holds_are_exact(&mut world, 1, 0);
}

/// Most nodes held no replica before the outage, and then the shard moves to three of those.
#[test]
fn a_node_that_held_nothing_also_knows_that_the_clocks_are_behind() {
    let mut world = cluster(0, 7);
    world.run_for(10 * SECOND).unwrap();
    let (holders, all) = (holders(&world), Vec::from_iter(world.nodes()));
    restart_all(&mut world, |world| set_clocks_of_nodes(world, &all, -HOUR_MS));
    world.run_for(5 * SECOND).unwrap();
    for &node in &holders {
        world.ask(0, Ask::Assign(world.status(node).unwrap().addr, Intent::Drain)).unwrap();
        world.run_for(5 * SECOND).unwrap();
    }
    assert!(!holders.contains(&leader(&world)));
    tap_in(&mut world);
}

/// Four nodes of seven are destroyed, and the other three are then off for a minute. Every clock is right.
fn restart_without_most_nodes() -> (World, Vec<Addr>) {
    let mut world = cluster(0, 7);
    let gone = destroy_most_nodes(&mut world);
    restart_all(&mut world, |_| ());
    (world, gone)
}

pub(crate) fn destroy_most_nodes(world: &mut World) -> Vec<Addr> {
    let gone = Vec::from_iter(world.nodes().filter(|node| !holders(world).contains(node)));
    for &node in &gone {
        world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Destroy) }).unwrap();
    }
    Vec::from_iter(gone.into_iter().map(|node| Party::Node(node).addr()))
}

#[test]
fn holds_expire_on_time_after_a_restart_though_most_nodes_are_gone() {
    assert!(!outlasts_its_end(&mut restart_without_most_nodes().0), "the hold is still open");
}

/// Only the key's date tells this from the last case. The hold is answered with a date that is a minute late, and keeps it.
#[test]
fn but_not_before_their_dates_if_the_clocks_that_are_left_are_ahead() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let holders = holders(&world);
    cut_off_the_store(&mut world);
    restart_all(&mut world, |world| set_clocks_and_uptimes(world, &holders, 60_000));
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |_| ()), 120..=125);
}

#[test]
fn an_older_hold_is_not_closed_early_by_such_clocks() {
    let mut world = cluster(0, 7);
    let story = |world: &mut World| {
        destroy_most_nodes(world);
        let holders = holders(world);
        set_clocks(world, &holders, HOUR_MS);
        bounce(world);
    };
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=75);
}

#[test]
fn a_hold_expires_without_most_nodes_and_no_earlier_for_clocks_that_are_ahead() {
    for (skew_ms, seconds) in [(0, 60..=135), (HOUR_MS, 60..=80)] {
        let mut world = cluster(0, 7);
        let story = |world: &mut World| {
            destroy_most_nodes(world);
            let holders = holders(world);
            set_clocks(world, &holders, skew_ms);
            bounce(world);
        };
        assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), seconds);
    }
}

/// Both holds seem due. The long one may be, for all that the nodes know, so its capture waits until the clocks are right.
#[test]
fn the_timer_of_one_hold_closes_no_other() {
    let mut world = cluster(0, 7);
    let long = tap_in(&mut world);
    let (id, amount) = (TransferId::new(world.date(), 3), 1.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 10.try_into().unwrap() }));
    destroy_most_nodes(&mut world);
    let holders = holders(&world);
    set_clocks(&mut world, &holders, 3 * HOUR_MS);
    bounce(&mut world);
    world.run_for(40 * SECOND).unwrap();
    assert_eq!(held(&mut world), 900);
    set_clocks(&mut world, &holders, 0);
    assert!(matches!(tap_out(&mut world, long), Outcome::Committed { .. }));
}

/// The nodes that are left had yet to log any time when they restarted.
#[test]
fn a_hold_expires_though_no_node_that_is_left_has_a_time_in_its_log() {
    let mut world = young_cluster(0, 7);
    let story = |world: &mut World| {
        destroy_most_nodes(world);
        bounce(world);
    };
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=135);
}

/// Only the store's clock tells this from a moment's outage, after which their clocks are ahead and the right ones cut off.
#[test]
fn a_hold_from_before_a_restart_expires_on_time_though_most_nodes_are_gone() {
    let mut world = cluster(0, 7);
    let story = |world: &mut World| {
        destroy_most_nodes(world);
        restart_all(world, |_| ());
    };
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=70);
}

#[test]
fn holds_expire_on_time_again_once_the_nodes_that_are_gone_are_removed() {
    let (mut world, gone) = restart_without_most_nodes();
    gone.into_iter().for_each(|node| _ = world.ask(0, Ask::Assign(node, Intent::Removed)).unwrap());
    assert!(!outlasts_its_end(&mut world));
}

#[test]
fn a_run_can_end_with_most_nodes_destroyed() {
    let (mut world, _) = restart_without_most_nodes();
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 1.try_into().unwrap() }));
    world.finish(Vec::new()).unwrap();
}

/// Opens a hold for a few seconds, and gives the date that it was answered with, and how long the answer took.
fn open_briefly(world: &mut World, serial: u128) -> (Timestamp, Duration) {
    let (asked, id, amount) = (world.now(), TransferId::new(world.date(), serial), 1.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 3.try_into().unwrap() };
    let call = world.ask(0, Ask::Hold(hold)).unwrap();
    await_answers(world);
    let Outcome::Held { expires } = world.calls()[call].paid().unwrap().outcome else { panic!("no hold was opened") };
    (expires, world.now() - asked)
}

/// No check of the clocks finds a majority, and neither the old leader nor the new one has proposed anything since its start.
#[test]
fn checks_that_fail_make_no_failover_take_a_second() {
    for seed in 0..4 {
        let mut world = cluster(seed, 7);
        destroy_most_nodes(&mut world);
        restart_all(&mut world, |_| ());
        world.run_for(8 * SECOND).unwrap();
        world.inject(Fault::HungDisk(leader(&world))).unwrap();
        let (_, took) = open_briefly(&mut world, 10);
        assert!(took < 500 * MS, "seed {seed}: the failover took {took:?}");
    }
}

#[test]
fn a_hold_is_opened_at_once_though_most_nodes_are_gone() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let (_, took) = open_briefly(&mut world, 10);
    assert!(took < 10 * MS, "it took {took:?}");
}

/// The questions about the time that the leader has sent since traffic was first counted.
fn questions(world: &World) -> u64 {
    world.traffic(leader(world)).unwrap().get("what_time").map_or(0, |sent| sent.messages)
}

#[test]
fn a_leader_asks_six_nodes_for_each_batch_of_holds_however_many_nodes_there_are() {
    for nodes in [12, 80] {
        let mut world = cluster(0, nodes);
        world.count_traffic();
        assert_holds_are_exact(&mut world, 3, 0);
        let before = questions(&world);
        assert!(before <= 30 * 6, "it asked {before} times for 30 holds among {nodes} nodes");
        for serial in 100..130 {
            let (id, amount) = (TransferId::new(world.date(), serial), 1.try_into().unwrap());
            let hold = Hold { id, account: RIDER.into(), amount, expires_in: 60.try_into().unwrap() };
            world.ask(0, Ask::Hold(hold)).unwrap();
        }
        await_answers(&mut world);
        assert!(questions(&world) - before <= 2 * 6, "it asked {} times for one batch", questions(&world) - before);
        let before = questions(&world);
        for serial in 1000..3000 {
            let (id, amount) = (TransferId::new(world.date(), serial), 1.try_into().unwrap());
            let hold = Hold { id, account: GATE.into(), amount, expires_in: 60.try_into().unwrap() };
            world.ask(0, Ask::Hold(hold)).and_then(|_| world.run_for(MS / 2)).unwrap();
        }
        assert!(questions(&world) - before <= 334 * 6, "it asked {} times in a second", questions(&world) - before);
    }
}

/// Only an opening needs a check of its own.
#[test]
fn a_leader_asks_six_nodes_a_second_while_holds_expire_however_many_nodes_there_are() {
    for nodes in [12, 80] {
        let mut world = cluster(0, nodes);
        for serial in 10..18 {
            open_briefly(&mut world, serial);
            world.run_for(350 * MS).unwrap();
        }
        assert_eq!(held(&mut world), 8);
        world.count_traffic();
        keep_paying(&mut world, 30, 100 * MS);
        assert!(questions(&world) <= 24, "it asked {} times among {nodes} nodes", questions(&world));
        assert_eq!(held(&mut world), 0);
    }
}

/// Beside its panel of seven, it asks only nodes that have written to it, and so have a link to it already.
#[test]
fn a_node_with_few_links_confirms_the_time_by_a_small_panel() {
    let mut world = cluster(0, 24);
    world.set_limits(Limits { max_polled: 3, ..Limits::default() });
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |world| restart_all(world, |_| ())), 60..=64);
    world.run_for(5 * SECOND).unwrap();
    world.count_traffic();
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, |_| ()), 60..=61);
    assert!(questions(&world) <= 3 * 60, "it asked {} times", questions(&world));
}

/// By that clock, the peers' last readings seem older than they are, and so their clocks further on.
fn assert_no_hold_closes_early_under_a_fast_leader(world: &mut World, skew_ms: i64) {
    let node = leader(world);
    world.inject(Fault::Clock { node, skew_ms, rate: 200 }).unwrap();
    for serial in 10..20 {
        let (expires, _) = open_briefly(world, serial);
        let deadline = world.now() + 60 * SECOND;
        while held(world) > 0 {
            assert!(world.now() < deadline, "the hold is never closed");
            world.run_for(5 * MS).unwrap();
        }
        assert!(world.date() >= expires, "the hold was closed {} ms before its date", expires.0 - world.date().0);
    }
}

#[test]
fn a_monotonic_clock_that_runs_fast_closes_no_hold_before_its_date() {
    for seed in 0..4 {
        assert_no_hold_closes_early_under_a_fast_leader(&mut cluster(seed, 9), -HOUR_MS);
    }
}

#[test]
fn nor_does_it_at_a_leader_that_trusts_no_time() {
    let mut world = restart_without_most_nodes().0;
    world.run_for(5 * SECOND).unwrap();
    assert_no_hold_closes_early_under_a_fast_leader(&mut world, 0);
}

/// The time in its log runs on by that clock, and no poll overrules it.
#[test]
fn a_leader_whose_monotonic_clock_runs_ten_times_too_fast_lengthens_no_hold() {
    let mut world = cluster(0, 3);
    restart_all(&mut world, |_| ());
    world.run_for(SECOND).unwrap();
    world.inject(Fault::Clock { node: leader(&world), skew_ms: -HOUR_MS, rate: 1000 }).unwrap();
    world.run_for(10 * SECOND).unwrap();
    let surplus = surplus_ms(&mut world, 10);
    assert!(surplus < 10_000, "the hold is long by {surplus} ms");
}

/// With the third node down, the leader's own clock confirms no time, and so its kept time is never replaced.
#[test]
fn nor_does_one_that_hears_no_majority_of_right_clocks() {
    let mut world = cluster(0, 3);
    let [node, _, third] = roles(&world);
    world.inject(kill(third)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    world.inject(Fault::Clock { node, skew_ms: -HOUR_MS, rate: 300 }).unwrap();
    world.run_for(30 * SECOND).unwrap();
    assert_eq!(leader(&world), node);
    let surplus = surplus_ms(&mut world, 10);
    assert!(surplus < 1500, "the hold is long by {surplus} ms");
}

/// The leader's two clocks agree with each other, and it hears as many wrong clocks as right ones.
#[test]
fn a_leader_whose_two_clocks_leap_ahead_expires_no_hold() {
    for is_third_down in [false, true] {
        for seed in 0..4 {
            let mut world = cluster(seed, 3);
            let (hold, [node, _, third]) = (tap_in(&mut world), roles(&world));
            if is_third_down {
                world.inject(kill(third)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
            }
            leap_ahead(&mut world, node, 3 * HOUR_MS);
            world.run_for(5 * SECOND).unwrap();
            assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }), "seed {seed}");
        }
    }
}

/// The dead follower's last reading runs on by the leader's clocks, and so seems to bear them out against the live one.
#[test]
fn a_leader_whose_two_clocks_run_fast_expires_no_hold_by_a_follower_that_has_just_died() {
    for dies in [1, 2] {
        let mut world = cluster(0, 3);
        let nodes = roles(&world);
        let (expires, _) = open_briefly(&mut world, 10);
        world.run_for(300 * MS).and_then(|()| world.inject(kill(nodes[dies]))).unwrap();
        let mut skew_ms = 0;
        while world.date().plus(300 * MS) < expires {
            world.inject(Fault::Clock { node: nodes[0], skew_ms, rate: 200 }).unwrap();
            world.run_for(20 * MS).unwrap();
            skew_ms += 20;
        }
        assert_eq!((leader(&world), held(&mut world)), (nodes[0], 1), "the hold is short");
        world.run_for(SECOND).unwrap();
        assert_eq!(held(&mut world), 0, "the hold is long");
    }
}

/// Whichever of the two restarts learns the time from the other.
#[test]
fn nor_does_a_leap_that_a_restarted_node_has_inherited() {
    for leaps in [0, 1] {
        let mut world = cluster(0, 3);
        let (hold, nodes) = (tap_in(&mut world), roles(&world));
        world.inject(kill(nodes[2])).and_then(|_| world.run_for(5 * SECOND)).unwrap();
        leap_ahead(&mut world, nodes[leaps], 3 * HOUR_MS);
        restart(&mut world, nodes[1 - leaps], MS);
        world.run_for(10 * SECOND).unwrap();
        assert!(matches!(tap_out(&mut world, hold), Outcome::Committed { .. }));
    }
}

#[test]
fn but_one_wall_clock_that_steps_back_delays_no_expiry_while_the_third_node_is_down() {
    for steps in [0, 1] {
        let mut world = cluster(0, 3);
        let nodes = roles(&world);
        world.inject(kill(nodes[2])).and_then(|_| world.run_for(5 * SECOND)).unwrap();
        set_clocks(&mut world, &[nodes[steps]], -HOUR_MS);
        assert!(!outlasts_its_end(&mut world));
    }
}

/// To those three this looks just like a pause of three hours, with every clock right.
#[test]
fn no_hold_expires_though_both_clocks_of_every_node_that_is_up_leap_ahead() {
    let mut world = cluster(0, 7);
    tap_in(&mut world);
    destroy_most_nodes(&mut world);
    holders(&world).into_iter().for_each(|node| leap_ahead(&mut world, node, 3 * HOUR_MS));
    world.run_for(5 * SECOND).unwrap();
    assert_eq!(held(&mut world), 900, "the hold is short");
}

/// Sends so many payments, this far apart, and waits for none.
pub(crate) fn keep_paying(world: &mut World, count: usize, gap: Duration) {
    for _ in 0..count {
        let (id, amount) = (TransferId::new(world.date(), world.calls().len() as u128), 1.try_into().unwrap());
        let transfer = Transfer { id, from: RIDER.into(), to: GATE.into(), amount };
        world.ask(0, Ask::Pay(transfer, Wait::Committed)).and_then(|_| world.run_for(gap)).unwrap();
    }
}

/// Plays the story with the leader and all other nodes. No outcome may be dated before its call.
fn assert_no_date_is_early(nodes: usize, story: impl Fn(&mut World, usize, Parties)) {
    let mut world = cluster(0, nodes);
    let node = leader(&world);
    story(&mut world, node, Parties::NODES.without(Parties::node(node)));
    world.finish(Vec::new()).and_then(|_| world.check_records(30 * SECOND)).unwrap();
}

/// Suspends the leader for two seconds. The first packets that it then hears have waited for all that time.
fn wake_to_old_packets(world: &mut World, node: usize, others: Parties, meanwhile: impl FnOnce(&mut World)) {
    let stall = world.inject(Fault::Stall { from: others, to: Parties::node(node) }).unwrap();
    world.run_for(60 * MS).unwrap();
    let cut = world.inject(Fault::Cut { from: others, to: Parties::NODES, both_ways: false }).unwrap();
    let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
    world.run_for(2 * SECOND).unwrap();
    meanwhile(world);
    world.heal(pause).and_then(|()| world.run_for(110 * MS)).and_then(|()| world.heal(stall)).unwrap();
    keep_paying(world, 10, MS);
    world.heal(cut).unwrap();
}

/// Every wall clock is right. The old packets agree with the time that the leader has kept, which stood still.
#[test]
fn a_machine_that_wakes_to_old_packets_dates_nothing_by_them() {
    assert_no_date_is_early(3, |world, node, others| wake_to_old_packets(world, node, others, |_| ()));
}

#[test]
fn nor_does_it_if_its_wall_clock_was_set_back_meanwhile() {
    assert_no_date_is_early(3, |world, node, others| {
        wake_to_old_packets(world, node, others, |world| set_clocks(world, &[node], -HOUR_MS));
    });
}

/// The first peer that it hears was frozen with both of its clocks, and so agrees with the time that the leader has kept.
#[test]
fn nor_does_it_go_by_the_first_peer_that_answers() {
    assert_no_date_is_early(5, |world, node, others| {
        let frozen = holders(world).into_iter().find(|&it| it != node).unwrap();
        let from = others.without(Parties::node(frozen));
        let cut = world.inject(Fault::Cut { from, to: Parties::NODES, both_ways: false }).unwrap();
        let pauses = [node, frozen].map(|node| world.inject(Fault::Pause { node, suspended: true }).unwrap());
        world.run_for(2 * SECOND).unwrap();
        [(node, -HOUR_MS), (frozen, -2000)].into_iter().for_each(|it| set_clocks(world, &[it.0], it.1));
        pauses.into_iter().for_each(|fault| world.heal(fault).unwrap());
        keep_paying(world, 30, 10 * MS);
        world.heal(cut).unwrap();
    });
}

/// With the third node down, a hold is opened, so the clocks are checked. Then the leader's machine is frozen with both of its
/// clocks. The packets that have waited for it are each a little later than the one before, so none shows a step.
fn freeze_after_a_check(world: &mut World, span: Duration) {
    let [node, _, third] = roles(world);
    world.inject(kill(third)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    surplus_ms(world, 10);
    let pause = world.inject(Fault::Pause { node, suspended: true }).unwrap();
    world.run_for(span).unwrap();
    set_clocks(world, &[node], -(span.as_millis() as i64));
    world.heal(pause).and_then(|()| world.run_for(100 * MS)).unwrap();
    assert_eq!(leader(world), node);
}

#[test]
fn a_check_from_before_a_freeze_dates_nothing_early() {
    for span in [1100 * MS, 4 * SECOND] {
        assert_no_date_is_early(3, |world, _, _| {
            freeze_after_a_check(world, span);
            keep_paying(world, 100, 20 * MS);
        });
    }
}

#[test]
fn nor_does_it_shorten_a_hold() {
    let mut world = cluster(0, 3);
    freeze_after_a_check(&mut world, 4 * SECOND);
    let set_right = |world: &mut World| set_clocks(world, &[leader(world)], 0);
    assert_lasted(time_a_hold(&mut world, 4 * SECOND, set_right), 60..=66);
}

/// The old packets are most of the clocks, and bear each other out.
#[test]
fn packets_that_come_twice_do_not_set_back_a_leader_whose_own_clock_is_behind() {
    for skew_ms in [-645, -HOUR_MS] {
        assert_no_date_is_early(3, |world, node, others| {
            set_clocks(world, &[node], skew_ms);
            world.run_for(SECOND).unwrap();
            let echo = world.inject(Fault::Echo { from: others, to: Parties::node(node) }).unwrap();
            keep_paying(world, 300, 10 * MS);
            world.heal(echo).unwrap();
            keep_paying(world, 100, MS / 5);
        });
    }
}

/// The step back hides for a while how far the monotonic clock has fallen behind the wall clock.
#[test]
fn a_leader_whose_clocks_slip_back_and_slow_down_dates_nothing_early() {
    for phase in 0..4 {
        assert_no_date_is_early(3, |world, node, _| {
            world.run_for(phase * 50 * MS).unwrap();
            world.inject(Fault::Clock { node, skew_ms: -667, rate: 25 }).unwrap();
            keep_paying(world, 100, 10 * MS);
        });
    }
}

/// To the leader, its wall clock's step forward looks just like a moment in which its monotonic clock stood still.
#[test]
fn a_clock_that_was_a_little_wrong_and_is_set_right_dates_nothing_ahead() {
    for (nodes, skew_ms) in [(3, -900), (7, -900), (3, 900)] {
        let mut world = cluster(0, nodes);
        let fault = world.inject(Fault::Clock { node: leader(&world), skew_ms, rate: 100 }).unwrap();
        world.run_for(1500 * MS).and_then(|()| world.heal(fault)).unwrap();
        for serial in 10..40 {
            let surplus = surplus_ms(&mut world, serial);
            assert!((-5..50).contains(&surplus), "the date is {surplus} ms ahead");
            world.run_for(10 * MS).unwrap();
        }
    }
}

/// To those three this looks just like right clocks and a right key.
#[test]
#[should_panic(expected = "before its date")]
fn outside_the_fault_model_a_hold_keeps_its_date_though_its_key_and_the_clocks_that_are_left_are_ahead() {
    let mut world = cluster(0, 7);
    destroy_most_nodes(&mut world);
    let holders = holders(&world);
    restart_all(&mut world, |world| set_clocks(world, &holders, 8000));
    set_stores_clock(&mut world, 8000);
    let (id, amount) = (TransferId::new(world.date().plus(8 * SECOND), 1), 1.try_into().unwrap());
    let hold = Hold { id, account: RIDER.into(), amount, expires_in: 10.try_into().unwrap() };
    let Outcome::Held { expires } = outcome(&mut world, Ask::Hold(hold)) else { panic!("no hold was opened") };
    world.run_for(12 * SECOND).unwrap();
    assert!(held(&mut world) > 0 || world.date() >= expires, "the hold was closed before its date");
}

/// No clock is right afterwards, not even the store's.
fn leap_all(world: &mut World, skew_ms: i64) {
    set_stores_clock(world, skew_ms);
    let nodes = Vec::from_iter(world.nodes());
    let pauses =
        Vec::from_iter(nodes.iter().map(|&node| world.inject(Fault::Pause { node, suspended: false }).unwrap()));
    nodes.into_iter().for_each(|node| leap_ahead(world, node, skew_ms));
    world.leap_uptimes(skew_ms as u32 * MS);
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
}

/// The nodes follow a jump of 20 seconds after as long again, and the restart would make them follow any.
#[test]
fn a_hold_is_whole_though_every_clock_jumps_ahead_for_good() {
    let step_all = |world: &mut World, skew_ms| set_clocks(world, &[0, 1, 2], skew_ms);
    for jump in [leap_all, step_all] {
        for (skew_ms, restarts) in [(600, false), (20_000, false), (HOUR_MS, true)] {
            let story = |world: &mut World| {
                jump(world, skew_ms);
                split(world);
                if restarts {
                    bounce(world);
                }
            };
            assert_lasted(time_a_hold(&mut cluster(0, 3), Duration::ZERO, story), 60..=63);
        }
    }
}

#[test]
fn a_hold_that_outlasts_its_date_is_shown_as_overdue_until_it_ends() {
    let overdue = |world: &World| world.nodes().map(|node| world.backlogs(node).unwrap().overdue_holds).sum::<u64>();
    let story = |world: &mut World| {
        assert_eq!(overdue(world), 0);
        leap_all(world, HOUR_MS);
        world.run_for(Duration::from_secs(10)).unwrap();
        assert_eq!(overdue(world), 1);
    };
    let mut world = cluster(0, 3);
    assert_lasted(time_a_hold(&mut world, Duration::ZERO, story), 60..=63);
    assert_eq!(overdue(&world), 0);
}

#[test]
fn a_hold_is_on_time_after_an_outage_of_every_node() {
    for nodes in [3, 40] {
        let story = |world: &mut World| restart_all(world, |_| ());
        assert_lasted(time_a_hold(&mut cluster(0, nodes), Duration::ZERO, story), 62..=64);
    }
}

#[test]
fn a_hold_is_on_time_after_a_pause_that_one_other_node_has_counted() {
    let story = |world: &mut World| {
        let pause = |node| Fault::Pause { node, suspended: false };
        let pauses = Vec::from_iter(holders(world).into_iter().map(|node| world.inject(pause(node)).unwrap()));
        world.run_for(30 * SECOND).unwrap();
        pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    };
    assert_lasted(time_a_hold(&mut cluster(0, 4), Duration::ZERO, story), 60..=61);
}

/// With most nodes gone, nothing confirms the outage, so the hold stays open for a while after its date.
#[test]
fn a_hold_that_fell_due_in_an_outage_is_not_captured_and_gets_no_payment_rejected() {
    for are_most_gone in [false, true] {
        let mut world = cluster(0, 7);
        let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
        let expires_in = 10.try_into().unwrap();
        outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in }));
        if are_most_gone {
            destroy_most_nodes(&mut world);
        }
        restart_all(&mut world, |_| ());
        let calls = [(2, Some(HoldTerm::Capture(id))), (3, None)].map(|(serial, hold)| {
            let id = TransferId::new(world.date(), serial);
            let transfer = Transfer { id, from: RIDER.into(), to: GATE.into(), amount };
            let instruction = Instruction { transfer, terms: Terms { hold, ..Terms::default() } };
            world.ask(0, Ask::pay(instruction, Wait::Committed)).unwrap()
        });
        world.run_for(30 * SECOND).unwrap();
        let [capture, payment] = calls.map(|call| {
            let again = world.calls()[call].ask.clone();
            outcome(&mut world, again)
        });
        assert_eq!(capture, Outcome::Rejected(Rejection::HoldNotOpen));
        assert!(matches!(payment, Outcome::Committed { .. }), "{payment:?}");
    }
}

/// No node has counted the suspension, so the hold stays open after its date.
#[test]
fn a_hold_that_fell_due_while_every_machine_was_suspended_is_not_captured() {
    let mut world = cluster(0, 3);
    let (id, amount) = (TransferId::new(world.date(), 1), 900.try_into().unwrap());
    outcome(&mut world, Ask::Hold(Hold { id, account: RIDER.into(), amount, expires_in: 3.try_into().unwrap() }));
    let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended: true }).unwrap());
    world.run_for(20 * SECOND).unwrap();
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    assert_eq!(tap_out(&mut world, id), Outcome::Rejected(Rejection::HoldNotOpen));
}
