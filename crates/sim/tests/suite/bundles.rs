//! Calls that reach a node together each get their own answer, and none waits for another.

use std::time::Duration;

use client::{Ask, Error, Reply, Wait};
use ledger::{AccountId, Outcome, Prefix, Rejection, Transfer, TransferId};
use node::Limits;
use sim::{Capacity, Fault, Shape, World};
use wire::{Failpoint, Stage};

const MS: Duration = Duration::from_millis(1);

/// Accounts under this prefix. The first ten are open.
fn account(prefix: &str, nth: usize) -> AccountId {
    let prefix: Prefix = prefix.parse().unwrap();
    (1..).map(AccountId::from).filter(|account| prefix.contains(account.key())).nth(nth).unwrap()
}

fn pay(world: &mut World, from: AccountId, to: AccountId, amount: u64) -> usize {
    let (id, amount) = (TransferId::new(world.date(), world.calls().len() as _), amount.try_into().unwrap());
    world.ask(0, Ask::Pay(Transfer { id, from, to, amount }, Wait::Committed)).unwrap()
}

/// Two shards, on nodes whose turns are so long that all of a burst of calls comes in one or two.
fn two_shards(limits: Limits) -> World {
    let capacity = Capacity { frame_cost: MS, ..Capacity::default() };
    let mut world = World::new(Shape { limits, capacity, ..Shape::plain(6) }, 0, 0).unwrap();
    world.clients_linger = true;
    let currency = "PNY".parse().unwrap();
    world.ask(0, Ask::Issue(currency, 1_000_000.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    for account in ["00", "01", "1"].into_iter().flat_map(|prefix| (0..10).map(move |nth| account(prefix, nth))) {
        world.ask(0, Ask::Open(account, currency)).and_then(|_| world.settle()).unwrap();
        pay(&mut world, AccountId::reserve(currency), account, 1_000);
    }
    world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle()).unwrap();
    world
}

/// Makes calls of every kind that may be in a bundle, does `meanwhile`, and requires that each gets the answer that it is owed.
fn assert_own_answers(mut world: World, meanwhile: impl FnOnce(&mut World)) {
    let (mut payments, mut reads) = (Vec::new(), Vec::new());
    for nth in 0..10 {
        let payer = account("00", nth);
        payments.extend([
            (pay(&mut world, payer, account("1", 10 + nth), 1), Some(Rejection::UnknownPayee)),
            (pay(&mut world, payer, account("1", 0), 1), None),
            (pay(&mut world, payer, account("1", nth), 1), None),
            (pay(&mut world, payer, account("01", nth), 1), None),
            (pay(&mut world, account("00", 10 + nth), payer, 1), Some(Rejection::UnknownPayer)),
            (pay(&mut world, account("1", nth), payer, 1), None),
        ]);
        reads.push((world.ask(0, Ask::Read(payer)).unwrap(), payer));
    }
    meanwhile(&mut world);
    world.settle().unwrap();
    for (call, expected) in payments {
        let outcome = world.calls()[call].paid().unwrap().outcome;
        assert_eq!(if let Outcome::Rejected(reason) = outcome { Some(reason) } else { None }, expected);
    }
    for (call, id) in reads {
        assert!(matches!(world.calls()[call].reply, Some((_, Reply::Read(Ok(Some(account))))) if account.id == id));
    }
    world.finish(Vec::new()).unwrap();
}

/// One payee is in the first shard's cache, so that its payments stay in their bundles.
fn with_a_known_payee(limits: Limits) -> World {
    let mut world = two_shards(limits);
    pay(&mut world, account("00", 0), account("1", 0), 1);
    world.settle().unwrap();
    world
}

#[test]
fn each_call_in_a_bundle_gets_its_own_answer_however_the_limits_cut_it() {
    for (batch_commands, open_requests) in [(4096, 4096), (7, 4096), (1, 4096), (4096, 16)] {
        assert_own_answers(with_a_known_payee(Limits { batch_commands, open_requests, ..Limits::default() }), |_| {});
    }
}

#[test]
fn each_call_in_a_bundle_gets_its_own_answer_whenever_its_leader_is_paused() {
    for after in 0..8 {
        let world = with_a_known_payee(Limits { batch_commands: 7, ..Limits::default() });
        let leaders = Vec::from_iter(world.groups().values().filter_map(|group| Some(group.leader?.1)));
        assert_own_answers(world, |world| {
            world.run_for(after * MS).unwrap();
            let pauses = Vec::from_iter(
                leaders.iter().map(|&node| world.inject(Fault::Pause { node, suspended: false }).unwrap()),
            );
            world.run_for(1_000 * MS).unwrap();
            pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        });
    }
}

#[test]
fn an_opening_in_a_bundle_needs_its_own_currency_to_exist() {
    // The network reorders calls, so any one of them may come first in its bundle.
    for unknown in 20..30 {
        let mut world = two_shards(Limits::default());
        for nth in 10..30 {
            let currency = if nth == unknown { "XXX" } else { "PNY" }.parse().unwrap();
            world.ask(0, Ask::EnsureOpen(account("00", nth), currency)).unwrap();
        }
        // The simulator's judges expect no call to name an unknown currency, so the right answer ends the run.
        let ending = format!("{:?}", world.settle());
        assert!(ending.contains("Opened(Err(UnknownCurrency))") && ending.contains("XXX"), "{ending}");
    }
}

#[test]
fn a_loss_account_cannot_be_opened_in_another_currency() {
    for ask in [Ask::EnsureOpen, Ask::Open] {
        let mut world = two_shards(Limits::default());
        world.ask(0, ask(AccountId::loss("EUR".parse().unwrap()), "PNY".parse().unwrap())).unwrap();
        // The simulator's judges expect no invalid call, so the right answer ends the run.
        let ending = format!("{:?}", world.settle());
        assert!(ending.contains("loss account"), "{ending}");
    }
}

#[test]
fn each_opening_in_a_bundle_gets_its_own_answer() {
    let mut world = two_shards(Limits::default());
    let [issued, other] = ["PNY", "EUR"].map(|code| code.parse().unwrap());
    world.ask(0, Ask::Issue(other, 1.try_into().unwrap())).and_then(|_| world.settle()).unwrap();
    let mut calls = Vec::new();
    for (nth, prefix) in (0..10).zip(["00", "1"].into_iter().cycle()) {
        let openings = [(10 + nth, issued), (nth, issued), (nth, other)];
        calls.push(
            openings.map(|(nth, currency)| world.ask(0, Ask::EnsureOpen(account(prefix, nth), currency)).unwrap()),
        );
    }
    world.settle().unwrap();
    for calls in calls {
        let created = calls.map(|call| match &world.calls()[call].reply {
            Some((_, Reply::Opened(opened))) => opened.clone().map(|it| it.created),
            other => panic!("{other:?}"),
        });
        assert!(matches!(created, [Ok(true), Ok(false), Err(Error::Conflict(_))]), "{created:?}");
    }
    world.finish(Vec::new()).unwrap();
}

#[test]
fn a_frame_that_is_cut_into_several_entries_is_applied_whole_and_once() {
    let mut world = two_shards(Limits::default());
    let (payers, payee) = ([1, 2, 3].map(|nth| account("00", nth)), account("00", 0));
    let calls = Vec::from_iter((0..2_500).map(|nth| pay(&mut world, payers[nth % 3], payee, 1)));
    world.settle().unwrap();
    assert!(calls.iter().all(|&call| matches!(world.calls()[call].paid().unwrap().outcome, Outcome::Committed { .. })));
    world.finish(Vec::new()).unwrap();
}

#[test]
fn payments_of_a_sealed_half_hold_up_no_others_of_their_frame() {
    let mut world = with_a_known_payee(Limits::default());
    let prefix = "0".parse().unwrap();
    world.inject(Fault::Hold(Failpoint { prefix, stage: Stage::Sealed })).unwrap();
    world.ask(0, Ask::Split(prefix)).and_then(|_| world.run_for(1_000 * MS)).unwrap();
    let calls = Vec::from_iter(
        (0..10).map(|nth| ["01", "00"].map(|half| pay(&mut world, account(half, nth), account("1", 0), 1))),
    );
    world.run_for(30 * MS).unwrap();
    for pair in calls {
        assert_eq!(pair.map(|call| world.calls()[call].is_open()), [true, false]);
    }
}
