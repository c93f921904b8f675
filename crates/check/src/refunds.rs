//! Checks the refunds that one account made, or was refused.
//!
//! A refund comes from its payment's payee, so that account's mentions hold both the payment and every refund of it.

use std::{collections::BTreeMap, time::Duration};

use types::{AccountId, Outcome, Rejection, Rules, TransferId};

use crate::{Promise, Violation, attempts::Fate, mention::Mention};

/// What names one payment.
#[derive(Default)]
struct Case<'a> {
    /// There are several only if no answer decided the id.
    payments: Vec<&'a Fate<'a>>,
    refunds: Vec<&'a Fate<'a>>,
}

pub fn judge<'a>(mentions: impl Iterator<Item = Mention<'a>> + Clone, clock_error: Duration) -> Result<(), Violation> {
    let mut cases: BTreeMap<(AccountId, TransferId), Case> = BTreeMap::new();
    for mention in mentions.clone() {
        if let Mention::Payer(fate) = mention
            && let Some(id) = fate.payment.terms().refund_of
        {
            cases.entry((fate.payment.transfer.to, id)).or_default().refunds.push(fate);
        }
    }
    if cases.is_empty() {
        return Ok(());
    }
    for mention in mentions {
        if let Mention::Payee(fate) = mention
            && let Some(case) = cases.get_mut(&(fate.payment.transfer.from, fate.payment.transfer.id))
        {
            case.payments.push(fate);
        }
    }
    cases.values().try_for_each(|case| case.refunds.iter().try_for_each(|refund| case.judge(refund, clock_error)))
}

fn is_committed(fate: &Fate) -> bool {
    matches!(fate.outcome(), Some(Outcome::Committed { .. }))
}

fn is_partial(fate: &Fate) -> bool {
    fate.payment.terms().rules().partial
}

fn sequence(fate: &Fate) -> Option<u64> {
    if let Some(Outcome::Committed { sequence, .. }) = fate.outcome() { Some(sequence) } else { None }
}

fn amount(fate: &Fate) -> u64 {
    fate.payment.transfer.amount.get()
}

impl Case<'_> {
    fn judge(&self, refund: &Fate, clock_error: Duration) -> Result<(), Violation> {
        let end = |fate: &Fate| fate.payment.answered().plus(clock_error);
        let may_be_earlier =
            |fate: &Fate| (is_committed(fate) || fate.outcome().is_none()) && fate.start <= end(refund);
        let is_earlier = |fate: &Fate| is_committed(fate) && end(fate) < refund.start;
        let (mut payments, ruling) = (self.payments.iter().copied(), refund.payment.terms().rules().ruling);
        let asked = amount(refund) + ruling.unpaid;
        let mut rivals = self.refunds.iter().copied().filter(|it| it.payment.transfer.id != refund.payment.transfer.id);
        let excludes = |rival: &Fate| !is_partial(rival) || !is_partial(refund);
        // The least and the most that had been refunded before it.
        let least: u64 =
            rivals.clone().filter(|it| is_committed(it) && sequence(it) < sequence(refund)).map(amount).sum();
        let most: u64 = rivals.clone().filter(|it| may_be_earlier(it) && !excludes(it)).map(amount).sum();
        let is_all_known = self.payments.iter().chain(&self.refunds).all(|it| it.outcome().is_some());

        let (promise, what) = match refund.outcome() {
            Some(Outcome::Committed { .. }) if rivals.clone().any(|it| is_committed(it) && excludes(it)) => {
                (Promise::RefundedOnce, "a payment was refunded twice")
            }
            Some(Outcome::Committed { .. })
                if !payments.clone().any(|it| may_be_earlier(it) && amount(it) >= least + asked) =>
            {
                (Promise::RefundedOnce, "more was refunded than had been paid")
            }
            Some(Outcome::Committed { .. })
                if is_partial(refund)
                    && is_all_known
                    && !payments.any(|it| amount(it) == least + amount(refund) + ruling.refundable) =>
            {
                (Promise::RefundedOnce, "a partial refund was told a wrong remainder")
            }
            Some(Outcome::Rejected(Rejection::TooManyRefunds))
                if rivals.clone().count() < Rules::MAX_REFUNDS.into() =>
            {
                (Promise::JustRejection, "a payment was said to have had too many refunds")
            }
            Some(Outcome::Rejected(Rejection::UnknownPayment)) if payments.any(is_earlier) => {
                (Promise::JustRejection, "a refund did not find a payment that had been made")
            }
            Some(Outcome::Rejected(Rejection::RefundExceedsPayment))
                if !payments.any(|it| {
                    may_be_earlier(it)
                        && (amount(it) < most + asked || it.outcome().is_none() && it.payment.terms().may_pay_less())
                }) =>
            {
                (Promise::JustRejection, "a refund was said to exceed its payment, and did not")
            }
            Some(Outcome::Rejected(Rejection::AlreadyRefunded))
                if !rivals.any(|it| may_be_earlier(it) && excludes(it)) =>
            {
                (Promise::JustRejection, "a payment was said to have been refunded, and had not")
            }
            _ => return Ok(()),
        };
        let shown_by = [&refund].into_iter().chain(&self.payments).chain(&self.refunds).map(|fate| fate.payment);
        Err(Violation::new(promise, what.into(), shown_by))
    }
}
