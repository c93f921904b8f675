//! Fees and refunds, in short histories that are written out by hand.

use check::{History, Paid, Payment, Promise, Settlement, Time};
use types::{Account, AccountId, Fee, Outcome, Rejection, Terms, Transfer};

use crate::model::{check_both_ways, currency, run};

const OPENING_BALANCE: u64 = 100;

/// A transfer's id, payer, payee and amount; its terms; and why it was rejected, if it was.
pub type Step = ([u128; 4], Terms, Option<Rejection>);

const SALE: [u128; 4] = [1, 1, 2, 30];

fn fee(to: u128) -> Terms {
    Terms { fees: vec![Fee { to: to.into(), amount: 5.try_into().unwrap() }], ..Terms::default() }
}

fn sale() -> Step {
    (SALE, fee(3), None)
}

fn refund(id: u128, from: u128, amount: u128, rejection: Option<Rejection>) -> Step {
    ([id, from, 1, amount], Terms { refund_of: Some(1.into()), ..Terms::default() }, rejection)
}

/// Accounts 1 to 5 exist. The last holds another currency.
fn opening(id: AccountId) -> Option<Account> {
    (u128::from(id) <= 5).then(|| Account::new(id, currency(id), OPENING_BALANCE, 1))
}

/// The steps happen one after another, and each that is not rejected moves its money.
pub fn history(steps: &[Step]) -> History {
    let mut history = History { finals: (0..=5).filter_map(|id| opening(id.into())).collect(), ..History::default() };
    for (([id, from, to, amount], terms, rejection), at) in steps.iter().cloned().zip((0..).step_by(10)) {
        let transfer =
            Transfer { id: id.into(), from: from.into(), to: to.into(), amount: (amount as u64).try_into().unwrap() };
        let mut post = |id: AccountId, change: i64| {
            let account = &mut history.finals[u128::from(id) as usize];
            (account.sequence, account.balance) = (account.sequence + 1, account.balance.strict_add_signed(change));
            Outcome::Committed { sequence: account.sequence, balance: account.balance, receipt: None }
        };
        let outcome = rejection.map(Outcome::Rejected).unwrap_or_else(|| {
            terms.legs(transfer).for_each(|leg| _ = post(leg.to, leg.amount.get() as i64));
            post(transfer.from, -(terms.total(transfer.amount) as i64))
        });
        let (answer, settlement) = (Some(Paid { at: Time(at + 5), outcome, replayed: false }), Settlement::NotAsked);
        history.payments.push(Payment { transfer, terms: terms.boxed(), start: Time(at), answer, settlement });
    }
    history
}

pub fn broken(history: &History) -> Vec<Promise> {
    broken_after_salvage(history, Vec::new())
}

pub fn broken_after_salvage(history: &History, rebuilt: Vec<check::Rebuilt>) -> Vec<Promise> {
    check_both_ways(history, &check::Run { rebuilt, ..run(&opening) }).broken.into_keys().collect()
}

#[test]
fn every_rightful_outcome_passes() {
    let steps = [
        refund(2, 2, 1, Some(Rejection::UnknownPayment)),
        sale(),
        (SALE, fee(4), Some(Rejection::IdempotencyConflict)),
        ([3, 1, 2, 65], fee(3), Some(Rejection::InsufficientFunds { sequence: 2, balance: 65 })),
        ([4, 1, 2, 1], fee(5), Some(Rejection::CurrencyMismatch)),
        ([5, 1, 2, 1], fee(9), Some(Rejection::UnknownFeePayee)),
        refund(6, 3, 5, Some(Rejection::UnknownPayment)),
        refund(7, 2, 31, Some(Rejection::RefundExceedsPayment)),
        refund(8, 2, 30, None),
        refund(9, 2, 1, Some(Rejection::AlreadyRefunded)),
    ];
    assert_eq!(broken(&history(&steps)), []);
}

#[test]
fn each_wrong_outcome_breaks_its_promise() {
    for (steps, promise) in [
        (vec![sale(), refund(2, 2, 1, None), refund(3, 2, 1, None)], Promise::RefundedOnce),
        (vec![sale(), refund(2, 2, 31, None)], Promise::RefundedOnce),
        (vec![sale(), refund(2, 3, 5, None)], Promise::RefundedOnce),
        (vec![refund(2, 2, 1, None), sale()], Promise::RefundedOnce),
        (vec![sale(), refund(2, 2, 1, Some(Rejection::UnknownPayment))], Promise::JustRejection),
        (vec![sale(), refund(2, 2, 30, Some(Rejection::RefundExceedsPayment))], Promise::JustRejection),
        (
            vec![sale(), refund(2, 2, 20, None), refund(3, 2, 20, Some(Rejection::RefundExceedsPayment))],
            Promise::JustRejection,
        ),
        (
            vec![sale(), refund(2, 2, 1, Some(Rejection::AlreadyRefunded)), refund(3, 2, 1, None)],
            Promise::JustRejection,
        ),
        (vec![(SALE, fee(3), Some(Rejection::UnknownFeePayee))], Promise::JustRejection),
        (vec![(SALE, fee(3), Some(Rejection::CurrencyMismatch))], Promise::JustRejection),
        (vec![(SALE, fee(5), None)], Promise::Conserved),
        (vec![sale(), (SALE, fee(3), Some(Rejection::IdempotencyConflict))], Promise::SameOutcome),
    ] {
        assert_eq!(broken(&history(&steps)), [promise], "{steps:?}");
    }
}

#[test]
fn a_fee_that_never_arrives() {
    let mut history = history(&[sale()]);
    history.finals[3] = opening(3.into()).unwrap();
    assert_eq!(broken(&history), [Promise::Durable, Promise::Conserved]);
}

#[test]
fn a_retry_with_another_reference_that_is_taken_for_a_replay() {
    let mut history = history(&[sale()]);
    let mut retry = history.payments[0].clone();
    retry.terms = Terms { reference: "other".parse().ok(), ..fee(3) }.boxed();
    retry.answer = retry.answer.map(|paid| Paid { replayed: true, ..paid });
    history.payments.push(retry);
    assert_eq!(broken(&history), [Promise::AtMostOnce]);
}
