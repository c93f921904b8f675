//! The judge, on the festival as a faultless ledger in memory would have answered it.

use std::{collections::BTreeMap, time::SystemTime};

use client::{Ask, Commit, PayError, Reply, Wait};
use ledger::{Account, AccountId, Rejection, Transfer, TransferId};
use rustc_hash::FxHashMap;

use super::*;
use crate::{
    balances::Reading,
    fleet::Recorder,
    history::Watched,
    load::{Part, Schedule},
    watch::sample::ROOT,
};

/// Longer than any resend of the festival is late, in seconds.
const MEMORY: usize = 22;

struct Model {
    accounts: FxHashMap<AccountId, Account>,
    /// By the second of their keys.
    outcomes: BTreeMap<u64, FxHashMap<TransferId, (bool, u64, u64)>>,
}

impl Model {
    fn pay(&mut self, Transfer { id, from, to, amount }: Transfer) -> Result<Commit, PayError> {
        if self.outcomes.len() > MEMORY {
            self.outcomes.pop_first();
        }
        let (outcomes, mut replayed) = (self.outcomes.entry(id.date().0 / 1000).or_default(), true);
        let (is_paid, sequence, balance) = *outcomes.entry(id).or_insert_with(|| {
            let (is_paid, amount) = (self.accounts[&from].balance >= amount.get(), amount.get().cast_signed());
            for (id, change) in [(from, -amount), (to, amount)].into_iter().filter(|_| is_paid) {
                let account = self.accounts.get_mut(&id).unwrap();
                (account.balance, account.sequence) =
                    (account.balance.wrapping_add_signed(change), account.sequence + 1);
            }
            replayed = false;
            (is_paid, self.accounts[&from].sequence, self.accounts[&from].balance)
        });
        let rejected = PayError::Rejected { reason: Rejection::InsufficientFunds { sequence, balance }, replayed };
        is_paid
            .then_some(Commit {
                effects: None,
                sequence,
                balance: Some(balance),
                receipt: None,
                settled: true,
                replayed,
                unpaid: 0,
                refundable: 0,
            })
            .ok_or(rejected)
    }
}

/// `tamper` may change each account before it is read in the end.
fn judged(scale: f64, tamper: impl FnMut(Account) -> Account) -> Report {
    judged_without(0, scale, tamper)
}

/// The history lacks its last batches, and does not say that it is finished.
fn judged_without(lost: usize, scale: f64, tamper: impl FnMut(Account) -> Account) -> Report {
    let text = include_str!("../../../../scenarios/festival.toml").into();
    let source = Source { text, scale, seed: None, http: false, routed: false };
    let (scenario, start) = (source.read().unwrap(), SystemTime::UNIX_EPOCH);
    let book = Book::new(&scenario);
    let accounts = book.ids().filter_map(book.opening()).map(|account| (account.id, account)).collect();
    let (mut model, mut recorder, mut batches) =
        (Model { accounts, outcomes: BTreeMap::new() }, Recorder::default(), Vec::new());
    for planned in Schedule::new(&scenario, Part::WHOLE).unwrap() {
        let (now, answered) = (planned.at, Time::from(planned.at + Duration::from_millis(5)));
        let (ask, ticket) = recorder.begin(planned, 0, now);
        let reply = match ask {
            Ask::Pay(transfer, _) => Reply::Paid(model.pay(transfer)),
            Ask::Read(id) => Reply::Read(Ok(model.accounts.get(&id).copied())),
            _ => unreachable!("the festival has no {ask:?}"),
        };
        let settles = matches!((&ask, &reply), (Ask::Pay(_, Wait::Settled), Reply::Paid(Ok(_))));
        for reply in [reply].into_iter().chain(settles.then_some(Reply::Settled(Ok(())))) {
            recorder.hear(ticket, reply, answered);
        }
        batches.extend(recorder.is_full().then(|| Packed::new(&recorder.take(answered))));
    }
    batches.push(Packed::new(&recorder.take(scenario.end().into())));
    batches.truncate(batches.len() - lost);

    let finals = Vec::from_iter(model.accounts.into_values().map(tamper));
    let finals = finals.chunks(4096).map(|finals| Packed::new(&Batch { finals: finals.into(), ..Batch::default() }));
    let reading = Reading { source: source.clone(), began: start + scenario.end(), unreadable: Vec::new() };
    let balances = Balances { reading, batches: finals.collect() };
    let watched = Some(Watched { markers: vec![ROOT], ..Watched::default() });
    let heading = Heading { source, part: Part::WHOLE, start, nodes: Vec::new(), watched };
    judge(vec![Recording { heading, batches, is_finished: lost == 0 }], &Outside::default(), Duration::ZERO, |_, _| {
        Ok(balances)
    })
    .unwrap()
}

/// The model has no nodes, so its shard has no leader, which is not `tidy`.
fn broken(report: &Report) -> Vec<&str> {
    report.promises.iter().filter(|it| !it.held && it.promise != "tidy").map(|it| it.promise.as_str()).collect()
}

#[test]
fn a_change_to_an_account_that_no_payment_touched_is_found() {
    const SCALE: f64 = 0.0003;
    assert_eq!(broken(&judged(SCALE, |account| account)), [""; 0]);
    let mut gift = Some(1);
    let report = judged(SCALE, |account| {
        let gift = gift.take_if(|_| account.id.is_cashier() && account.sequence == 1);
        Account { balance: account.balance + gift.unwrap_or(0), ..account }
    });
    assert_eq!(broken(&report), ["conserved"]);
}

#[test]
fn a_part_that_lost_its_last_batches_is_judged_and_money_from_nowhere_is_still_found() {
    const SCALE: f64 = 0.0003;
    let report = judged_without(3, SCALE, |account| account);
    assert_eq!(broken(&report), [""; 0]);
    assert!(report.unanswered > 1000 && report.offered == judged(SCALE, |account| account).offered);
    assert!(report.expectations_unmet.iter().any(|it| it.starts_with("part 1 did not finish")));
    let mut gift = Some(1);
    let report = judged_without(3, SCALE, |it| Account { balance: it.balance + gift.take().unwrap_or(0), ..it });
    assert!(broken(&report).contains(&"conserved"));
}

#[test]
#[ignore = "a measurement: run it with --release --nocapture"]
fn by_hand_the_whole_festival() {
    assert_eq!(broken(&judged(1.0, |account| account)), [""; 0]);
}
