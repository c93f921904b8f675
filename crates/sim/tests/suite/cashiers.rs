//! A top-up's key pays once, whichever cashiers it is sent to.

use std::time::Duration;

use client::{Ask, PayError, Reply, Wait};
use ledger::{AccountId, Prefix, Transfer, TransferId};
use sim::{Fault, Parties, Party, Shape, World};
use wire::{Formats, Role};

use crate::{
    fixtures::{crowd::shards, trace_level},
    hold_clocks::{OLDER_BUILD, SECOND, kill, upgrade},
    orders::reply,
};

const PAYEES: [u128; 4] = [1001, 1002, 1003, 1004];
/// The number of a token.
const STOLEN: u8 = 1;

fn ask(world: &mut World, ask: Ask) -> usize {
    world.ask(0, ask).and_then(|call| world.settle().map(|()| call)).unwrap()
}

fn top_up(id: TransferId, payee: u128) -> Ask {
    let (to, amount) = (payee.into(), 50.try_into().unwrap());
    Ask::Pay(Transfer { id, from: AccountId::cashier("PNY".parse().unwrap(), to), to, amount }, Wait::Settled)
}

/// Two shards that forget keys after a second. Each payee's cashier is in funds.
fn cluster(seed: u64) -> World {
    with_cashiers(World::new(shape(), seed, 0).unwrap())
}

fn shape() -> Shape {
    let mut shape = Shape::plain(6);
    shape.limits.retry_window = Duration::from_secs(1);
    shape
}

fn with_cashiers(mut world: World) -> World {
    let currency = "PNY".parse().unwrap();
    ask(&mut world, Ask::Issue(currency, 1_000_000.try_into().unwrap()));
    world.run_for(Duration::from_secs(5)).unwrap();
    ask(&mut world, Ask::Split(Prefix::ROOT));
    for payee in PAYEES {
        ask(&mut world, Ask::Open(payee.into(), currency));
        fund_cashier_of(&mut world, payee.into());
    }
    world
}

fn fund_cashier_of(world: &mut World, payee: AccountId) {
    let currency = "PNY".parse().unwrap();
    let (from, to) = (AccountId::reserve(currency), AccountId::cashier(currency, payee));
    let id = TransferId::new(world.date(), payee.into());
    ask(world, Ask::Open(to, currency));
    ask(world, Ask::Pay(Transfer { id, from, to, amount: 1000.try_into().unwrap() }, Wait::Settled));
}

/// Whether the top-up is paid, and gets no conflict.
fn pays(world: &mut World, id: TransferId, payee: u128) -> bool {
    let call = ask(world, top_up(id, payee));
    is_paid(world, call)
}

fn is_paid(world: &World, call: usize) -> bool {
    match &world.calls()[call].reply {
        Some((_, Reply::Paid(Ok(_)))) => true,
        Some((_, Reply::Paid(Err(PayError::Conflict)))) => false,
        other => panic!("a top-up got {other:?}"),
    }
}

/// Sends the key with every payee at once, and gives the one that is paid.
fn race(world: &mut World, id: TransferId) -> u128 {
    let calls = PAYEES.map(|payee| (payee, world.ask(0, top_up(id, payee)).unwrap()));
    world.run_for(Duration::from_secs(3)).unwrap();
    let paid = Vec::from_iter(calls.into_iter().filter(|&(_, call)| is_paid(world, call)));
    assert_eq!(paid.len(), 1, "one key has paid {paid:?}");
    paid[0].0
}

/// Bug 2013.
#[test]
fn one_key_pays_one_payee_in_a_race_and_after_it_has_been_forgotten_and_merged() {
    for seed in 0..6 {
        let mut world = cluster(seed);
        let id = TransferId::new(world.date(), seed.into());
        let first = race(&mut world, id);
        world.run_for(Duration::from_secs(30)).unwrap();
        assert!(world.nodes().flat_map(|node| world.replicas(node)).all(|it| it.records == 0), "a key is remembered");
        world.ask(0, Ask::Merge("0".parse().unwrap())).and_then(|_| world.run_for(Duration::from_secs(2))).unwrap();
        assert_eq!(race(&mut world, id), first);
    }
}

/// Bug 2234. A key that is dated ahead waits for a check of the clocks, and the pause ends meanwhile.
#[test]
fn a_key_that_arrives_as_a_pause_ends_pays_one_payee() {
    let mut world = cluster(0);
    let shard = AccountId::from(PAYEES[0]).key();
    let paused = ask(&mut world, Ask::Pause(shard));
    let ahead = world.date().plus(Duration::from_secs(5));
    let (ids, mut calls) = (Vec::from_iter((0..16).map(|key| TransferId::new(ahead, key))), Vec::new());
    for (sent, &id) in ids.iter().enumerate() {
        if sent == 4 {
            world.ask(0, Ask::Resume(shard)).unwrap();
        }
        calls.push(world.ask(0, top_up(id, PAYEES[0])).unwrap());
        world.run_for(Duration::from_micros(300)).unwrap();
    }
    world.run_for(Duration::from_secs(3)).unwrap();
    assert!(calls.iter().any(|&call| world.calls()[call].paid().is_some()), "{:?}", world.calls()[paused].reply);
    for id in ids {
        race(&mut world, id);
    }
}

/// Bug 2231.
#[test]
fn no_caller_pays_from_a_register() {
    let mut world = cluster(0);
    let (id, to) = (TransferId::new(world.date(), 1), AccountId::cashier("PNY".parse().unwrap(), PAYEES[0].into()));
    for amount in [1, 5] {
        let transfer = Transfer { id, from: AccountId::register(to, id), to, amount: amount.try_into().unwrap() };
        let call = world.ask_with_token(0, 0, Ask::Pay(transfer, Wait::Committed), Duration::from_secs(1)).unwrap();
        world.run_for(Duration::from_secs(1)).unwrap();
        let reply = &world.calls()[call].reply;
        assert!(matches!(reply, Some((_, Reply::Paid(Err(PayError::Invalid(_)))))), "{reply:?}");
    }
    race(&mut world, id);
}

/// Bug 2332.
#[test]
fn a_top_ups_key_does_not_pay_the_reserve_too_whichever_comes_first() {
    let (mut world, currency) = (cluster(0), "PNY".parse().unwrap());
    let reserve = AccountId::reserve(currency);
    fund_cashier_of(&mut world, reserve);
    for payees in [[PAYEES[0], reserve.into()], [reserve.into(), PAYEES[0]]] {
        let id = TransferId::new(world.date(), 1);
        assert_eq!(payees.map(|payee| pays(&mut world, id, payee)), [true, false]);
    }
}

/// Bug 2460. The cashier's leader can still reach the other shard, but has not heard of the revocation.
#[test]
fn a_deposed_leader_claims_no_key_for_a_revoked_token() {
    let mut world = World::new(Shape { clients: 2, ..shape() }, 0, 0).unwrap();
    world.require_tokens();
    let mut world = with_cashiers(world);
    let put = |world: &mut World, node, revoked| {
        let put = reply(world, 0, World::put_token(node, World::token(STOLEN, revoked)));
        assert!(matches!(put, Reply::TokenPut(Ok(_))), "{put:?}");
    };
    put(&mut world, 0, false);
    world.run_for(Duration::from_secs(3)).unwrap();
    let (_, nodes) = shards(&world).into_iter().find(|it| it.0.contains(AccountId::from(PAYEES[0]).key())).unwrap();
    let leads = |node: &usize| world.replicas(*node).iter().any(|it| it.role == Role::Leader);
    let (leader, follower): (Vec<_>, Vec<_>) = nodes.into_iter().partition(leads);
    let (leader, others) = (leader[0], Parties::NODES.without(Parties::node(leader[0])));
    let thief = Parties::from(Party::Client(1));
    world.ask_with_token(STOLEN, 1, top_up(TransferId::new(world.date(), 1), PAYEES[0]), SECOND).unwrap();
    world.run_for(SECOND).unwrap();

    let deaf = world.inject(Fault::Cut { from: others, to: Parties::node(leader), both_ways: false }).unwrap();
    let pause = world.inject(Fault::Pause { node: leader, suspended: true }).unwrap();
    world.inject(Fault::Cut { from: thief, to: others, both_ways: true }).unwrap();
    put(&mut world, follower[0], true);
    let ids = Vec::from_iter((0..16).map(|key| TransferId::new(world.date(), key)));
    for &id in &ids {
        world.ask_with_token(STOLEN, 1, top_up(id, PAYEES[0]), SECOND).unwrap();
    }
    world.heal(pause).and_then(|()| world.run_for(2 * SECOND)).unwrap();
    assert_eq!(world.is_revoked_at(leader, STOLEN), Some(false));
    world.heal(deaf).and_then(|()| world.run_for(3 * SECOND)).unwrap();
    assert!(ids.iter().all(|&id| pays(&mut world, id, PAYEES[1])), "a revoked token has used up a key");
}

/// Before `upgrade`, and with the given retry window.
fn old_cluster(seed: u64, retry_window: Duration) -> World {
    let mut shape = shape();
    shape.limits.retry_window = retry_window;
    with_cashiers(World::of_build(OLDER_BUILD, shape, seed, trace_level()).unwrap())
}

fn replace_programs(world: &mut World) {
    for node in Vec::from_iter(world.nodes()) {
        world.install(node, Formats::OF_THIS_BUILD);
        let outage = world.inject(kill(node)).unwrap();
        world.heal(outage).and_then(|()| world.run_for(4 * SECOND)).unwrap();
    }
}

/// Bug 2013. The keys are remembered or forgotten, and one is dated after the upgrade.
#[test]
fn a_key_from_before_the_upgrade_pays_no_other_payee_and_an_unused_one_pays_once() {
    for (seed, window) in (0..4).zip([SECOND, 600 * SECOND].repeat(2)) {
        let mut world = old_cluster(seed, window);
        let used = PAYEES.map(|payee| (TransferId::new(world.date(), payee), payee));
        let unused = TransferId::new(world.date(), 1);
        assert!(used.iter().all(|&(id, payee)| pays(&mut world, id, payee)));
        replace_programs(&mut world);
        let ahead = (TransferId::new(world.date().plus(8 * SECOND), 2), PAYEES[0]);
        assert!(pays(&mut world, ahead.0, ahead.1));
        ask(&mut world, Ask::Upgrade(Formats::OF_THIS_BUILD.newest));
        for (id, payee) in [ahead].into_iter().chain(used) {
            assert_eq!(race(&mut world, id), payee);
        }
        ask(&mut world, Ask::Merge("0".parse().unwrap()));
        world.run_for(30 * SECOND).unwrap();
        assert_eq!(race(&mut world, used[3].0), used[3].1);
        race(&mut world, unused);
    }
}

/// Bug 2013. Top-ups go on while the format is raised, shards split and merge, and a node dies.
#[test]
fn no_key_of_the_moment_of_the_upgrade_pays_another_payee() {
    for seed in 0..6 {
        let mut world = old_cluster(seed, SECOND);
        replace_programs(&mut world);
        ask(&mut world, Ask::Split("0".parse().unwrap()));
        let (mut sent, mut outage) = (Vec::new(), None);
        for step in 0..40 {
            match step {
                8 => _ = world.ask(0, Ask::Split("1".parse().unwrap())).unwrap(),
                9 => _ = world.ask(0, Ask::Merge("00".parse().unwrap())).unwrap(),
                10 => _ = world.ask(0, Ask::Upgrade(Formats::OF_THIS_BUILD.newest)).unwrap(),
                _ if step == 11 + 2 * seed => outage = Some(world.inject(kill(seed as usize)).unwrap()),
                _ => {}
            }
            let (id, payee) = (TransferId::new(world.date(), step.into()), PAYEES[step as usize % 4]);
            sent.push((id, payee, world.ask(0, top_up(id, payee)).unwrap()));
            world.run_for(Duration::from_millis(2)).unwrap();
        }
        world.run_for(2 * SECOND).and_then(|()| world.heal(outage.unwrap())).unwrap();
        world.run_for(3 * SECOND).unwrap();
        for (id, payee, call) in sent {
            assert!(is_paid(&world, call));
            assert!(PAYEES.iter().all(|&other| pays(&mut world, id, other) == (other == payee)), "seed {seed}: {id}");
        }
    }
}

/// Once the shards have been asked, a fresh key needs only its register's, also at a new leader. It is then as in a cluster that
/// was founded in format 7.
#[test]
fn fresh_keys_after_the_upgrade_wait_for_no_third_shard() {
    let mut world = old_cluster(0, SECOND);
    let (old, fresh) = (TransferId::new(world.date(), 0), |world: &World, key| TransferId::new(world.date(), key));
    assert!(pays(&mut world, old, PAYEES[1]));
    upgrade(&mut world);
    world.run_for(SECOND).unwrap();
    let id = fresh(&world, 0);
    assert!(pays(&mut world, id, PAYEES[0]));
    let (healthy, dead): (Vec<_>, Vec<_>) =
        shards(&world).into_iter().partition(|it| it.0.contains(AccountId::from(PAYEES[0]).key()));
    for &node in &healthy[0].1 {
        let outage = world.inject(kill(node)).unwrap();
        world.heal(outage).and_then(|()| world.run_for(3 * SECOND)).unwrap();
    }
    for &node in &dead[0].1 {
        world.inject(kill(node)).unwrap();
    }
    let cashier = AccountId::cashier("PNY".parse().unwrap(), PAYEES[0].into());
    let is_near = |id: &TransferId| healthy[0].0.contains(AccountId::register(cashier, *id).key());
    let id = (0..).map(|key| fresh(&world, key)).find(is_near).unwrap();
    let call = world.ask(0, top_up(id, PAYEES[0])).unwrap();
    world.run_for(SECOND).unwrap();
    assert!(is_paid(&world, call));
}

#[test]
#[should_panic(expected = "a top-up waits for another shard")]
fn known_bug_2230_a_top_up_within_a_healthy_shard_is_paid_while_another_is_down() {
    let mut world = cluster(0);
    let (healthy, dead): (Vec<_>, Vec<_>) =
        shards(&world).into_iter().partition(|it| it.0.contains(AccountId::from(PAYEES[0]).key()));
    assert!(dead[0].1.iter().all(|node| !healthy[0].1.contains(node)), "the shards share a node");
    for &node in &dead[0].1 {
        world.inject(kill(node)).unwrap();
    }
    let calls = Vec::from_iter((0..16).map(|key| top_up(TransferId::new(world.date(), key), PAYEES[0])));
    let calls = Vec::from_iter(calls.into_iter().map(|ask| world.ask(0, ask).unwrap()));
    world.run_for(Duration::from_secs(3)).unwrap();
    assert!(calls.iter().any(|&call| world.calls()[call].paid().is_some()), "the healthy shard is down");
    assert!(calls.iter().all(|&call| world.calls()[call].paid().is_some()), "a top-up waits for another shard");
}
