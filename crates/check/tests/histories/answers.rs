//! Wrong answers, planted in valid histories.

use std::time::Duration;

use check::{Audit, History, Paid, Payment, Promise, Read, Run, Settlement, Time};
use types::{Account, AccountId, Outcome, Rejection, Timestamp, Transfer, TransferId};

use crate::model::{self, Shape, generate};

/// After every operation and receipt of a small history.
const LATE: Time = Time(500_000);

fn caught(promise: Promise, plant: impl Fn(&mut History)) {
    for seed in 0..200 {
        let mut history = generate(Shape::SMALL, seed);
        plant(&mut history);
        let verdict = Shape::SMALL.check(&history, Duration::ZERO);
        assert!(verdict.broken.contains_key(&promise), "seed {seed}: {:#?}", verdict.violations);
    }
}

fn last_state(history: &mut History, id: AccountId) -> &mut Account {
    history.finals.iter_mut().find(|account| account.id == id).unwrap()
}

/// Adds `times` changes of `amount` to an account's final state, or takes them away.
fn shift(history: &mut History, id: AccountId, times: i64, amount: i64) {
    let account = last_state(history, id);
    account.sequence = account.sequence.wrapping_add_signed(times);
    account.balance = account.balance.wrapping_add_signed(times * amount);
}

/// Records an answer given after all others, and changes no account.
fn answer_late(history: &mut History, from: u128, to: u128, amount: u64, outcome: Outcome) -> Payment {
    let id = TransferId::new(Timestamp(1_000), history.payments.len() as u128);
    let transfer = Transfer { id, from: from.into(), to: to.into(), amount: amount.try_into().unwrap() };
    let answer = Some(Paid { at: Time(LATE.0 + 10), outcome, replayed: false });
    history.payments.push(Payment { transfer, terms: None, start: LATE, answer, settlement: Settlement::NotAsked });
    history.payments[history.payments.len() - 1].clone()
}

/// A last, valid transfer of 7 from the rich account 0 to account 1.
fn pay_late(history: &mut History) -> Payment {
    shift(history, 0.into(), 1, -7);
    shift(history, 1.into(), 1, 7);
    let Account { sequence, balance, .. } = *last_state(history, 0.into());
    answer_late(history, 0, 1, 7, Outcome::Committed { sequence, balance, receipt: None })
}

fn read_at(history: &mut History, start: u64, found: Account) {
    history.reads.push(Read { account: found.id, start: Time(start), answer: Some((Time(start + 10), Some(found))) });
}

fn answer_again(history: &mut History, mut payment: Payment, change: impl Fn(&mut Transfer, &mut Paid)) {
    let paid = payment.answer.as_mut().unwrap();
    paid.replayed = true;
    change(&mut payment.transfer, paid);
    history.payments.push(payment);
}

#[test]
fn the_plants_start_from_something_valid() {
    let mut history = generate(Shape::SMALL, 1);
    let payment = pay_late(&mut history);
    answer_again(&mut history, payment, |_, _| {});
    let found = *last_state(&mut history, 1.into());
    read_at(&mut history, LATE.0 + 20, found);
    assert_eq!(Shape::SMALL.check(&history, Duration::ZERO).violations, []);
}

#[test]
fn a_lost_transfer() {
    caught(Promise::Durable, |history| {
        pay_late(history);
        shift(history, 0.into(), -1, -7);
        shift(history, 1.into(), -1, 7);
    });
}

#[test]
fn a_lost_credit() {
    for promise in [Promise::Durable, Promise::Conserved] {
        caught(promise, |history| {
            pay_late(history);
            shift(history, 1.into(), -1, 7);
        });
    }
}

/// Account 1 cannot be read in the end. What was seen of it before still counts.
#[test]
fn an_account_that_cannot_be_read_is_not_lost() {
    let (gone, opening) = (AccountId::from(1), |id| Shape::SMALL.opening(id));
    let run = Run { unreadable: vec![types::Prefix::of(gone.key(), 32)], ..model::run(&opening) };
    let broken = |history: &History| {
        let finals = history.finals.iter().filter(|account| account.id != gone).copied().collect();
        Vec::from_iter(model::check_both_ways(&History { finals, ..history.clone() }, &run).broken.into_keys())
    };
    for seed in 0..200 {
        let mut history = generate(Shape::SMALL, seed);
        assert_eq!(broken(&history), [], "seed {seed}");
        let stale = *last_state(&mut history, gone);
        pay_late(&mut history);
        read_at(&mut history, LATE.0 + 11, stale);
        assert_eq!(broken(&history), [Promise::Linearizable], "seed {seed}");
    }
}

/// Account 0's shard still holds a receipt for account 1 when that is read in the end.
#[test]
fn a_credit_that_is_on_its_way_is_not_lost_unless_its_payer_was_told_that_it_had_settled() {
    let opening = |id| Shape::SMALL.opening(id);
    let owing = Run { unsettled: vec![types::Prefix::of(AccountId::from(0).key(), 32)], ..model::run(&opening) };
    let broken = |history: &History, run: &Run| Vec::from_iter(model::check_both_ways(history, run).broken.into_keys());
    for seed in 0..200 {
        let mut history = generate(Shape::SMALL, seed);
        pay_late(&mut history);
        let answer = history.payments.last_mut().and_then(|it| it.answer.as_mut()).unwrap();
        let Outcome::Committed { receipt, .. } = &mut answer.outcome else { unreachable!() };
        *receipt = Some(types::ReceiptId { stream: types::Stream(types::Key(0)), number: u64::MAX });
        shift(&mut history, 1.into(), -1, 7);
        assert_eq!(broken(&history, &owing), [], "seed {seed}");
        assert!(broken(&history, &model::run(&opening)).contains(&Promise::Conserved), "seed {seed}");

        let mut doubled = history.clone();
        shift(&mut doubled, 1.into(), 2, 7);
        assert_eq!(broken(&doubled, &owing), [Promise::AtMostOnce], "seed {seed}");
        history.payments.last_mut().unwrap().settlement = Settlement::Known(Time(LATE.0 + 20));
        assert_ne!(broken(&history, &owing), [], "seed {seed}");
    }
}

#[test]
fn a_lost_account() {
    caught(Promise::Durable, |history| history.finals.retain(|account| account.id != 3.into()));
}

#[test]
fn a_doubled_transfer() {
    caught(Promise::AtMostOnce, |history| {
        pay_late(history);
        shift(history, 0.into(), 1, -7);
        shift(history, 1.into(), 1, 7);
    });
}

#[test]
fn a_transfer_applied_that_nobody_sent() {
    caught(Promise::AtMostOnce, |history| {
        let unique = |it: &Payment| history.payments.iter().filter(|to| to.transfer.id == it.transfer.id).count() == 1;
        let committed = |it: &Payment| matches!(it.answer.unwrap().outcome, Outcome::Committed { .. });
        let at = history.payments.iter().position(|it| committed(it) && unique(it)).unwrap();
        history.payments.remove(at);
    });
}

#[test]
fn a_retry_committed_again() {
    caught(Promise::AtMostOnce, |history| {
        let id = pay_late(history).transfer.id;
        pay_late(history);
        history.payments.last_mut().unwrap().transfer.id = id;
    });
}

#[test]
fn a_rejected_transfer_that_credits() {
    caught(Promise::AtMostOnce, |history| {
        answer_late(history, 99, 1, 7, Outcome::Rejected(Rejection::UnknownPayer));
        shift(history, 1.into(), 1, 7);
    });
}

#[test]
fn one_balance_spent_by_two_shards() {
    caught(Promise::Durable, |history| {
        let outcome = pay_late(history).answer.unwrap().outcome;
        answer_late(history, 0, 2, 7, outcome);
        shift(history, 2.into(), 1, 7);
    });
}

#[test]
fn an_overdraft_that_wraps_or_stops_at_zero() {
    for balance in [0, u64::MAX] {
        caught(Promise::NoOverdraft, |history| {
            let payer = *last_state(history, 2.into());
            let sequence = payer.sequence + 1;
            *last_state(history, payer.id) = Account { sequence, balance, ..payer };
            shift(history, 1.into(), 1, payer.balance as i64 + 1);
            answer_late(history, 2, 1, payer.balance + 1, Outcome::Committed { sequence, balance, receipt: None });
        });
    }
}

#[test]
fn a_read_that_misses_a_debit_or_a_settled_credit() {
    for id in [0, 1] {
        caught(Promise::Linearizable, |history| {
            let stale = *last_state(history, id.into());
            pay_late(history);
            read_at(history, LATE.0 + 11, stale);
        });
    }
}

#[test]
fn a_read_that_sees_a_debit_or_a_credit_before_it_was_sent() {
    for id in [0, 1] {
        caught(Promise::Linearizable, |history| {
            pay_late(history);
            let early = *last_state(history, id.into());
            read_at(history, LATE.0 - 11, early);
        });
    }
}

#[test]
fn a_balance_that_no_choice_of_credits_makes() {
    caught(Promise::Linearizable, |history| {
        let before = *last_state(history, 1.into());
        read_at(history, LATE.0 - 100, before);
        for amount in [10, 30] {
            shift(history, 0.into(), 1, -amount);
            shift(history, 1.into(), 1, amount);
            let Account { sequence, balance, .. } = *last_state(history, 0.into());
            answer_late(history, 0, 1, amount as u64, Outcome::Committed { sequence, balance, receipt: None });
        }
        read_at(history, LATE.0, Account { sequence: before.sequence + 1, balance: before.balance + 20, ..before });
    });
}

#[test]
fn a_credit_of_the_wrong_amount() {
    caught(Promise::Conserved, |history| last_state(history, 1.into()).balance += 1);
}

#[test]
fn retries_that_disagree() {
    let changes: [fn(&mut Transfer, &mut Paid); 3] = [
        |_, paid| paid.outcome = Outcome::Rejected(Rejection::UnknownPayee),
        |_, paid| paid.outcome = Outcome::Rejected(Rejection::IdempotencyConflict),
        |_, paid| paid.replayed = false,
    ];
    for change in changes {
        caught(Promise::SameOutcome, |history| {
            let payment = pay_late(history);
            answer_again(history, payment, change);
        });
    }
}

#[test]
fn other_contents_that_get_no_conflict() {
    caught(Promise::AtMostOnce, |history| {
        let payment = pay_late(history);
        answer_again(history, payment, |transfer, _| transfer.to = 2.into());
    });
}

#[test]
fn rejections_without_cause() {
    for rejection in [Rejection::UnknownPayer, Rejection::UnknownPayee, Rejection::CurrencyMismatch] {
        caught(Promise::JustRejection, |history| _ = answer_late(history, 0, 1, 7, Outcome::Rejected(rejection)));
    }
    // The true balance, which is enough; and a balance that is too low, but false.
    for balance in [None, Some(6)] {
        caught(Promise::JustRejection, |history| {
            let payer = *last_state(history, 0.into());
            let (sequence, balance) = (payer.sequence, balance.unwrap_or(payer.balance));
            answer_late(history, 0, 1, 7, Outcome::Rejected(Rejection::InsufficientFunds { sequence, balance }));
        });
    }
}

#[test]
fn operations_left_open() {
    caught(Promise::Answered, |history| history.reads[0].answer = None);
    caught(Promise::Answered, |history| {
        let remote = |it: &&mut Payment| matches!(it.settlement, Settlement::Known(_));
        history.payments.iter_mut().find(remote).unwrap().settlement = Settlement::Awaited;
    });
}

#[test]
fn an_audit_that_does_not_add_up() {
    let currency = model::currency(0.into());
    let holds = |supply, balances, in_flight| {
        let audits = vec![Audit { at: LATE, currency, supply, balances, in_flight }];
        let run = Run { supplies: vec![(currency, 100)], ..model::run(&|_| None) };
        check::check(&History { audits, ..History::default() }, &run).holds()
    };
    assert!(holds(100, 90, 10));
    assert!(!holds(100, 90, 9) && !holds(101, 91, 10));
}
