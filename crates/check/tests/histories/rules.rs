//! Rules on a payment, in short histories that are written out by hand. Every account starts with 100, at sequence number 1.

use check::{History, Promise, Rebuilt, Retry, Time};
use types::{
    Amount, Cap,
    Rejection::{self, *},
    Rules, Ruling, Terms,
};

use crate::terms::{self, Step, broken, broken_after_salvage};

fn step(id: u128, paid: u128, rules: Rules, rejection: Option<Rejection>) -> Step {
    ([id, 1, 2, paid], Terms::default().with(rules), rejection)
}

fn plain(id: u128, rejection: Option<Rejection>) -> Step {
    step(id, 30, Rules::default(), rejection)
}

fn capped(period: u64) -> Rules {
    Rules { cap: Some(Cap { name: "fares".parse().unwrap(), period, max: 10.try_into().unwrap() }), ..Rules::default() }
}

fn short_by(unpaid: u64, rules: Rules) -> Rules {
    Rules { up_to: true, ruling: Ruling { unpaid, ..Ruling::NONE }, ..rules }
}

fn at(sequence: u64) -> Rules {
    Rules { if_sequence: Some(sequence), ..Rules::default() }
}

fn sweep(id: u128, swept: u64) -> Step {
    let ruling = Ruling { unpaid: Amount::MAX.get() - swept, ..Ruling::NONE };
    step(id, swept.into(), Rules { closes: true, ruling, ..Rules::default() }, None)
}

fn refund(id: u128, amount: u128, refundable: u64, rejection: Option<Rejection>) -> Step {
    let rules = Rules { partial: true, ruling: Ruling { refundable, ..Ruling::NONE }, ..Rules::default() };
    ([id, 2, 1, amount], Terms { refund_of: Some(1.into()), ..Terms::default() }.with(rules), rejection)
}

fn history(steps: &[Step]) -> History {
    let mut history = terms::history(steps);
    history.finals[1].closed = steps.iter().any(|(_, terms, _)| terms.rules().closes);
    history
}

#[test]
fn every_rightful_ruling_passes() {
    let steps = [
        step(1, 30, at(1), None),
        step(2, 1, at(1), Some(SequenceMismatch)),
        step(3, 7, capped(5), None),
        step(4, 4, capped(5), Some(CapExceeded)),
        step(5, 3, short_by(1, capped(5)), None),
        step(6, 7, capped(6), None),
        step(7, 7, capped(4), Some(CapPeriodOver)),
        refund(8, 20, 10, None),
        refund(9, 11, 0, Some(RefundExceedsPayment)),
        refund(10, 10, 0, None),
        sweep(11, 83),
        plain(12, Some(AccountClosed)),
    ];
    assert_eq!(broken(&history(&steps)), []);
}

#[test]
fn each_wrong_ruling_breaks_its_promise() {
    let (fare, sale) = (|id, period| step(id, 7, capped(period), None), || plain(1, None));
    for (steps, promise) in [
        (vec![fare(1, 5), fare(2, 5)], Promise::Capped),
        (vec![fare(1, 5), fare(2, 6), fare(3, 4)], Promise::Capped),
        (vec![fare(1, 5), step(2, 3, capped(5), Some(CapExceeded))], Promise::JustRejection),
        (vec![fare(1, 5), step(2, 9, short_by(0, capped(5)), Some(CapExceeded))], Promise::JustRejection),
        (vec![fare(1, 5), step(2, 1, capped(4), Some(CapPeriodOver))], Promise::JustRejection),
        (vec![step(1, 1, capped(4), Some(TooManyCaps))], Promise::JustRejection),
        (vec![step(1, 1, at(2), None)], Promise::Conditional),
        (vec![step(1, 1, at(1), Some(SequenceMismatch))], Promise::JustRejection),
        (vec![step(1, 9, short_by(5, capped(5)), None)], Promise::Conditional),
        (vec![sale(), refund(2, 20, 10, None), refund(3, 11, 0, None)], Promise::RefundedOnce),
        (vec![sale(), refund(2, 20, 9, None)], Promise::RefundedOnce),
        (vec![sale(), refund(2, 20, 10, None), refund(3, 1, 0, Some(AlreadyRefunded))], Promise::JustRejection),
        (vec![sale(), refund(2, 20, 10, None), refund(3, 10, 0, Some(RefundExceedsPayment))], Promise::JustRejection),
        (vec![sweep(1, 99)], Promise::Closed),
        (vec![sweep(1, 100), ([2, 2, 1, 30], Terms::default(), None), plain(3, None)], Promise::Closed),
        (vec![plain(1, Some(AccountClosed)), sweep(2, 100)], Promise::JustRejection),
    ] {
        assert_eq!(broken(&history(&steps)), [promise], "{steps:?}");
    }
}

#[test]
fn a_retry_must_be_told_the_same_amount() {
    for (unpaid, expected) in [(5, vec![]), (4, vec![Promise::AtMostOnce])] {
        let mut history = history(&[step(1, 10, short_by(5, capped(5)), None)]);
        let mut retry = history.payments[0].clone();
        let request = retry.terms().request(retry.transfer);
        (retry.transfer, retry.terms) = (request.transfer, request.terms.boxed());
        retry.rule(unpaid, 0);
        retry.answer.iter_mut().for_each(|paid| paid.replayed = true);
        history.payments.push(retry);
        assert_eq!(broken(&history), expected);
    }
}

#[test]
fn an_account_with_an_unanswered_up_to_is_still_judged() {
    // The second payment asked for 15 and paid 10, which left 60.
    for (balance, changes, is_possible) in [(60, 0, true), (54, 0, false), (71, 0, false), (60, 1, false)] {
        let mut history = history(&[plain(1, None), step(2, 10, short_by(5, capped(5)), None)]);
        let payment = &mut history.payments[1];
        let request = payment.terms().request(payment.transfer);
        (payment.transfer, payment.terms, payment.answer) = (request.transfer, request.terms.boxed(), None);
        (history.finals[1].balance, history.finals[2].balance) = (balance, 200 - balance);
        history.finals[1].sequence += changes;
        assert_eq!(broken(&history) == [Promise::Answered, Promise::Progress], is_possible, "{balance} {changes}");
    }
}

/// The first step is a rebuilt debit, and `edit` says what is known of it.
fn broken_with_rebuilt(history: &History, edit: impl FnOnce(&mut Rebuilt)) -> Vec<Promise> {
    let transfer = history.payments[0].transfer;
    let mut rebuilt =
        Rebuilt { transfer, total: transfer.amount.get(), max_leftover: 0, counted: vec![], closed: None };
    edit(&mut rebuilt);
    broken_after_salvage(history, vec![rebuilt])
}

#[test]
fn a_rebuilt_debits_rules_hold_from_its_retry_on_and_not_before() {
    // The second step is from 10 to 15.
    let [before, after] = [7, 17].map(|at| Retry { start: Time(at), end: Time(at + 1) });
    let rebuilt = || step(1, 7, Rules::default(), None);
    for (second, is_closing, wrong_retry, promise) in [
        (step(2, 7, capped(5), None), false, before, Promise::Capped),
        (step(2, 7, capped(5), Some(CapExceeded)), false, after, Promise::JustRejection),
        (step(2, 3, short_by(4, capped(5)), None), false, after, Promise::Conditional),
        (plain(2, None), true, before, Promise::Closed),
        (plain(2, Some(AccountClosed)), true, after, Promise::JustRejection),
    ] {
        let mut history = history(&[rebuilt(), second]);
        history.finals[1].closed = is_closing;
        for retry in [before, after] {
            let broken = broken_with_rebuilt(&history, |it| match is_closing {
                true => it.closed = Some(retry),
                false => it.counted.extend(capped(5).cap.map(|cap| (cap, retry))),
            });
            assert_eq!(broken, Vec::from_iter((retry.start == wrong_retry.start).then_some(promise)), "{history:?}");
        }
    }
}

#[test]
fn a_rebuilt_sweep_leaves_only_what_may_have_been_credited_after_it() {
    let history = history(&[sweep(1, 90)]);
    let broken = [9, 10].map(|credited| broken_with_rebuilt(&history, |it| it.max_leftover = credited));
    assert_eq!(broken, [vec![Promise::Closed], vec![]]);
}
