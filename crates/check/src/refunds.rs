//! Checks the refunds that one account made, or was refused.
//!
//! A refund comes from its payment's payee, so that account's mentions hold both the payment and every refund of it.

use std::{collections::BTreeMap, time::Duration};

use types::{AccountId, Outcome, Rejection, TransferId};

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

impl Case<'_> {
    fn judge(&self, refund: &Fate, clock_error: Duration) -> Result<(), Violation> {
        let end = |fate: &Fate| fate.payment.answered().plus(clock_error);
        let may_be_earlier =
            |fate: &Fate| (is_committed(fate) || fate.outcome().is_none()) && fate.start <= end(refund);
        let is_earlier = |fate: &Fate| is_committed(fate) && end(fate) < refund.start;
        let (mut payments, asked) = (self.payments.iter().copied(), refund.payment.transfer.amount);
        let mut rivals = self.refunds.iter().copied().filter(|it| it.payment.transfer.id != refund.payment.transfer.id);

        let (promise, what) = match refund.outcome() {
            Some(Outcome::Committed { .. }) if rivals.any(is_committed) => {
                (Promise::RefundedOnce, "a payment was refunded twice")
            }
            Some(Outcome::Committed { .. })
                if !payments.any(|it| may_be_earlier(it) && it.payment.transfer.amount >= asked) =>
            {
                (Promise::RefundedOnce, "more was refunded than had been paid")
            }
            Some(Outcome::Rejected(Rejection::UnknownPayment)) if payments.any(is_earlier) => {
                (Promise::JustRejection, "a refund did not find a payment that had been made")
            }
            Some(Outcome::Rejected(Rejection::RefundExceedsPayment))
                if !payments.any(|it| may_be_earlier(it) && it.payment.transfer.amount < asked) =>
            {
                (Promise::JustRejection, "a refund was said to exceed its payment, and did not")
            }
            Some(Outcome::Rejected(Rejection::AlreadyRefunded)) if !rivals.any(may_be_earlier) => {
                (Promise::JustRejection, "a payment was said to have been refunded, and had not")
            }
            _ => return Ok(()),
        };
        let shown_by = [&refund].into_iter().chain(&self.payments).chain(&self.refunds).map(|fate| fate.payment);
        Err(Violation::new(promise, what.into(), shown_by))
    }
}
