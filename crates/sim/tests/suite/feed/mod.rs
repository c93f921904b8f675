//! The change feed on a simulated cluster. The seeds judge it under every other fault.

mod cursors;

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use sim::{Fault, Habits, Path, Shape, World};
use wire::Role;

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn under(bits: &str, nth: usize) -> AccountId {
    let prefix: Prefix = bits.parse().unwrap();
    (1..).map(AccountId::from).filter(|id| prefix.contains(id.key())).nth(nth).unwrap()
}

fn transfer(world: &mut World, from: AccountId, to: AccountId, amount: u64) {
    let id = TransferId::new(world.date(), world.calls().len() as _);
    world.ask(0, Ask::Pay(Transfer { id, from, to, amount: amount.try_into().unwrap() }, Wait::Committed)).unwrap();
}

/// Pays within the shard of this prefix.
fn pay(world: &mut World, bits: &str) {
    transfer(world, under(bits, 0), under(bits, 1), 1);
}

/// The shards 0 and 1, which share no node.
fn two_shards() -> World {
    let (mut world, currency) = (World::new(Shape::plain(6), 0, 0).unwrap(), "PNY".parse().unwrap());
    let opens = ["0", "1"].into_iter().flat_map(|bits| [0, 1].map(|nth| Ask::Open(under(bits, nth), currency)));
    for ask in [Ask::Issue(currency, 10_000.try_into().unwrap()), Ask::Split(Prefix::ROOT)].into_iter().chain(opens) {
        world.ask(0, ask).and_then(|_| world.settle()).unwrap();
    }
    ["0", "1"].iter().for_each(|bits| transfer(&mut world, AccountId::reserve(currency), under(bits, 0), 5000));
    world.settle().unwrap();
    world
}

fn follow(world: &mut World, span: Duration) {
    let end = world.now() + span;
    while world.now() < end {
        world.run_consumers().and_then(|()| world.step(world.consumers_due().min(end))).unwrap();
    }
}

fn follow_from_now(world: &mut World, wait: Duration) {
    world.add_consumer(Habits { wait, ..Habits::EAGER }, "now", world.now());
    follow(world, 300 * MS);
}

fn events(world: &World) -> usize {
    world.consumers()[0].events().count()
}

fn judge(mut world: World) {
    world.settle().and_then(|()| world.check_records(30 * SECOND)).and_then(|()| world.check_feed()).unwrap();
}

#[test]
fn a_waiting_consumer_costs_no_entry_and_hears_of_a_payment_within_milliseconds() {
    let mut world = two_shards();
    world.run_for(100 * SECOND).unwrap();
    follow_from_now(&mut world, 10 * SECOND);
    let entries = |world: &World| world.nodes().flat_map(|node| world.replicas(node)).map(|it| it.applied).sum::<u64>();
    let before = entries(&world);
    follow(&mut world, 3050 * MS);
    assert_eq!(entries(&world), before);
    pay(&mut world, "1");
    follow(&mut world, 20 * MS);
    assert_eq!(events(&world), 2);
    judge(world);
}

#[test]
fn while_one_shard_is_down_the_others_events_arrive_and_completeness_waits() {
    let mut world = two_shards();
    follow_from_now(&mut world, 100 * MS);
    let holders = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node)[0].anchor != Key(0)));
    holders.iter().for_each(|&node| _ = world.inject(Fault::Pause { node, suspended: false }).unwrap());
    let stopped = world.date();
    for paid in 1..=3 {
        pay(&mut world, "0");
        follow(&mut world, 2100 * MS);
        assert_eq!(events(&world), 2 * paid);
    }
    let (last, _) = world.consumers()[0].pages.last().unwrap();
    assert!(!last.caught_up && last.complete_until.is_some_and(|until| until <= stopped.plus(5 * MS)), "{last:?}");
    judge(world);
}

#[test]
fn a_leader_with_a_slower_clock_adds_nothing_to_a_time_that_was_complete() {
    let mut world = two_shards();
    let leads = |node: &usize| world.replicas(*node).iter().any(|it| it.anchor == Key(0) && it.role == Role::Leader);
    let node = world.nodes().find(leads).unwrap();
    world.inject(Fault::Clock { node, skew_ms: 900, rate: 100 }).unwrap();
    world.run_for(SECOND).unwrap();
    world.add_consumer(Habits { prefix: "0".parse().unwrap(), wait: 50 * MS, ..Habits::EAGER }, "", world.now());
    follow(&mut world, SECOND);
    world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
    for _ in 0..20 {
        pay(&mut world, "0");
        follow(&mut world, 100 * MS);
    }
    judge(world);
}

#[test]
fn the_feed_goes_on_after_all_clocks_have_been_a_year_ahead_though_only_one_shard_saw_that() {
    let mut world = two_shards();
    world.run_for(100 * SECOND).unwrap();
    world.add_consumer(Habits { prefix: "0".parse().unwrap(), ..Habits::EAGER }, "", world.now());
    let sleepers = Vec::from_iter(world.nodes().filter(|&node| world.replicas(node)[0].anchor != Key(0)));
    let crash = |node| Fault::Crash { node, loses_power: false, damage: None };
    sleepers[..2].iter().for_each(|&node| _ = world.inject(crash(node)).unwrap());
    let wrong = world.inject(Fault::TimeServer { skew_ms: 365 * 86_400_000, callers: false, store: true }).unwrap();
    pay(&mut world, "0");
    follow(&mut world, 3 * SECOND);
    world.heal(wrong).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    pay(&mut world, "0");
    follow(&mut world, 3 * SECOND);
    assert!(world.consumers()[0].events().last().unwrap().at <= world.date());
    assert_eq!(world.coverage()[Path::FeedCompletenessFell], 1);
    judge(world);
}
