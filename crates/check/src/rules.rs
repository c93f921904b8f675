//! Checks one payer against the rules on its payments: its caps, its conditions and its closure.
//!
//! Debits are numbered, so a [`Rulebook`] replays them in their true order. Rejections are not, so each must be explained by the
//! payments that may have come before it.

use std::collections::BTreeMap;

use types::{Account, AccountId, Cap, CapName, CapTotal, Outcome, Rejection, Terms, Transfer, TransferId};

use crate::{Payment, Promise, Rebuilt, Retry, Run, Violation, mention::Mention, moment::Moment, pockets};

type Fault = (Promise, &'static str);

/// What some of one account's debits have used up.
#[derive(Clone, Default)]
pub struct Rulebook {
    /// By name and period.
    paid: BTreeMap<CapName, BTreeMap<u64, u64>>,
    /// By the refunded payment's payer and id.
    refundable: BTreeMap<(AccountId, TransferId), u64>,
    is_closed: bool,
}

impl Rulebook {
    /// Takes the next debit, with the amount that it paid, its ruling, and the sequence number and the balance that it left.
    pub fn take(&mut self, transfer: Transfer, terms: &Terms, sequence: u64, balance: u64) -> Result<(), Fault> {
        let (rules, was_closed) = (terms.rules(), self.is_closed);
        self.count(transfer, terms);
        let refunded = terms.refund_of.filter(|_| rules.partial);
        let refundable = refunded.and_then(|id| self.refundable.insert((transfer.to, id), rules.ruling.refundable));
        let caps = || terms.caps().iter();
        let owed = terms.effects().owed;
        Err(match () {
            _ if was_closed && !rules.closes => (Promise::Closed, "paid after it was closed"),
            _ if rules.closes && balance > 0 => (Promise::Closed, "was not swept of all that it had"),
            _ if rules.if_sequence.is_some_and(|named| named + 1 != sequence) => {
                (Promise::Conditional, "paid at another sequence number than the one that was named")
            }
            _ if rules.ruling.unpaid > 0 && !terms.may_pay_less() => (Promise::Conditional, "paid less than was asked"),
            _ if refundable.is_some_and(|before| before < transfer.amount.get() + rules.ruling.refundable) => {
                (Promise::RefundedOnce, "overlooked an earlier partial refund")
            }
            _ if caps().any(|cap| self.paid_under(cap) > cap.max.get()) => {
                (Promise::Capped, "paid more than a cap's max")
            }
            _ if owed > rules.ruling.unpaid || caps().any(|cap| self.paid_under(cap) + owed > cap.max.get()) => {
                (Promise::Capped, "was told that it owed more than its fare or a cap allowed")
            }
            _ if caps().any(|cap| self.is_over(cap)) => (Promise::Capped, "paid in a period that was over"),
            _ if self.paid.len() > Cap::MAX_NAMES => (Promise::Capped, "paid under too many names"),
            _ => return Ok(()),
        })
    }

    fn count(&mut self, transfer: Transfer, terms: &Terms) {
        self.is_closed |= terms.rules().closes;
        terms.caps().iter().for_each(|cap| self.add(cap, terms.total(transfer.amount)));
    }

    fn add(&mut self, cap: &Cap, total: u64) {
        let paid = self.paid.entry(cap.name.clone()).or_default().entry(cap.period).or_default();
        *paid = paid.saturating_add(total);
    }

    /// The book once these rebuilt debits have been counted too, each if its retry is `included`.
    fn with(&self, rebuilt: &[&Rebuilt], included: impl Fn(Retry) -> bool) -> Rulebook {
        let mut book = self.clone();
        for debit in rebuilt {
            debit.counted.iter().filter(|(_, retry)| included(*retry)).for_each(|(cap, _)| book.add(cap, debit.total));
        }
        book
    }

    /// What a read of the caps should show, in the order of their names.
    pub fn totals(&self) -> Vec<CapTotal> {
        let kept = self.paid.iter().flat_map(|(name, periods)| {
            let highest = periods.iter().skip(periods.len().saturating_sub(2));
            highest.map(|(&period, &paid)| CapTotal { name: name.clone(), period, paid })
        });
        kept.collect()
    }

    fn paid_under(&self, cap: &Cap) -> u64 {
        self.paid.get(&cap.name).and_then(|periods| periods.get(&cap.period)).copied().unwrap_or(0)
    }

    fn is_over(&self, cap: &Cap) -> bool {
        self.paid.get(&cap.name).and_then(|periods| periods.keys().nth_back(1)).is_some_and(|&kept| kept > cap.period)
    }
}

/// Judges one account, which had no cap when the run began. It compares every pair of operations, so it first makes sure that
/// rules played a part.
pub fn judge<'a>(
    opening: Account,
    mentions: impl Iterator<Item = Mention<'a>> + Clone,
    run: &Run,
) -> Result<(), Violation> {
    let plays_a_part = |mention: Mention| match mention {
        Mention::Payer(fate) => {
            fate.payment.terms().rules.is_some()
                || matches!(fate.outcome(), Some(Outcome::Rejected(it)) if is_by_a_rule(it))
        }
        _ => mention.found().is_some_and(|found| found.closed),
    };
    if !mentions.clone().any(plays_a_part) {
        return Ok(());
    }
    let moments = Vec::from_iter(mentions.map(|mention| Moment::of(mention, run.clock_error)));
    let payments = moments.iter().filter_map(|&at| match at.by {
        Mention::Payer(fate) if !matches!(fate.outcome(), Some(Outcome::Rejected(_))) => Some((at, fate.payment)),
        _ => None,
    });
    let rebuilt = run.rebuilt.iter().filter(|it| it.transfer.from == opening.id).collect();
    let payer = Payer { opening, payments: payments.collect(), moments, rebuilt };
    payer.check_debits()?;
    payer
        .moments
        .iter()
        .try_for_each(|moment| payer.fault(moment).map_or(Ok(()), |it| Err(payer.violation(it, moment))))
}

fn is_by_a_rule(rejection: Rejection) -> bool {
    use Rejection::*;
    matches!(rejection, SequenceMismatch | CapExceeded | CapPeriodOver | TooManyCaps | AccountClosed)
}

struct Payer<'a> {
    opening: Account,
    moments: Vec<Moment<'a>>,
    /// Those of its payments, holds and closings that were made, or may have been.
    payments: Vec<(Moment<'a>, &'a Payment)>,
    rebuilt: Vec<&'a Rebuilt>,
}

impl Payer<'_> {
    fn violation(&self, (promise, what): Fault, at: &Moment) -> Violation {
        let near = self.payments.iter().rev().filter(|(other, it)| it.terms().rules.is_some() && !at.precedes(other));
        let shown_by = [at.by].into_iter().chain(near.map(|(other, _)| other.by));
        Violation::new(promise, format!("account {} {what}", self.opening.id), shown_by)
    }

    fn check_debits(&self) -> Result<(), Violation> {
        let mut debits =
            Vec::from_iter(self.payments.iter().filter_map(|(at, payment)| match payment.answer?.outcome {
                Outcome::Committed { sequence, balance, .. } => Some((sequence, balance, at, payment)),
                _ => None,
            }));
        debits.sort_by_key(|&(sequence, ..)| sequence);
        // A hold, or a payment that was never answered, may have taken what a debit seems to have left.
        let is_all_known = self.payments.iter().all(|(_, it)| it.answer.is_some() && it.terms().opens_hold().is_none());
        let mut book = Rulebook { is_closed: self.opening.closed, ..Rulebook::default() };
        for (sequence, balance, at, payment) in debits {
            let (rules, rebuilt) =
                (payment.terms().rules(), self.rebuilt.iter().find(|it| it.transfer == payment.transfer));
            let left = balance.saturating_sub(rebuilt.map_or(0, |it| it.max_leftover));
            let take = |book: &mut Rulebook| {
                book.take(payment.transfer, payment.terms(), sequence, left).map_err(|fault| self.violation(fault, at))
            };
            if !self.rebuilt.is_empty() {
                take(&mut book.with(&self.rebuilt, |retry| retry.end < at.start))?;
            }
            take(&mut book)?;
            let late = |cap| Rulebook::default().with(&self.rebuilt, |retry| retry.start <= at.end).paid_under(cap);
            let (caps, owed) = (payment.terms().caps(), payment.terms().effects().owed);
            let is_under_caps = |more| caps.iter().all(|cap| book.paid_under(cap) + late(cap) + more < cap.max.get());
            let has_room = pockets::least_reachable(payment, at, &self.moments, left) > 0 && is_under_caps(0);
            // Earlier formats never say what is owed, and take no other request that has several caps.
            let says_owed = owed > 0 || caps.len() > 1;
            if says_owed && owed < rules.ruling.unpaid && is_under_caps(owed) && is_all_known && rebuilt.is_none() {
                return Err(self.violation((Promise::Capped, "was let off a part of a fare that no cap covered"), at));
            }
            if rules.ruling.unpaid > 0 && has_room && is_all_known {
                return Err(self.violation((Promise::Conditional, "paid less than it could have"), at));
            }
        }
        Ok(())
    }

    /// What is wrong with this operation's answer, if anything.
    fn fault(&self, moment: &Moment) -> Option<Fault> {
        let mut closings = self.payments.iter().filter(|(_, payment)| payment.terms().rules().closes);
        let mut retries = self.rebuilt.iter().filter_map(|it| it.closed);
        let is_closed = self.opening.closed
            || closings.clone().any(|(at, _)| at.precedes(moment))
            || retries.clone().any(|retry| retry.end < moment.start);
        let may_be_closed = self.opening.closed
            || closings.any(|(at, _)| !moment.precedes(at))
            || retries.any(|retry| retry.start <= moment.end);
        match moment.by {
            Mention::Statement(_) => None,
            Mention::Payer(fate) => match fate.outcome()? {
                Outcome::Rejected(Rejection::AccountClosed)
                    if may_be_closed && !fate.payment.terms().rules().closes =>
                {
                    None
                }
                Outcome::Rejected(reason) => (is_by_a_rule(reason) && !self.explains(reason, fate.payment, moment))
                    .then_some((Promise::JustRejection, "was refused by a rule that it had kept")),
                Outcome::NothingSwept { .. } if !fate.payment.terms().rules().closes => {
                    Some((Promise::Closed, "was closed by a payment"))
                }
                _ => (is_closed && !fate.payment.terms().rules().closes)
                    .then_some((Promise::Closed, "paid after it was closed")),
            },
            by => {
                let is_possible = if by.found()?.closed { may_be_closed } else { !is_closed };
                (!is_possible).then_some((Promise::Closed, "was shown as closed while it was open, or the reverse"))
            }
        }
    }

    /// Whether the payment's sequence number or its cap may have given this reason.
    fn explains(&self, reason: Rejection, payment: &Payment, moment: &Moment) -> bool {
        let rules = payment.terms().rules();
        let mut most = Rulebook::default().with(&self.rebuilt, |retry| retry.start <= moment.end);
        self.payments
            .iter()
            .filter(|(at, _)| !moment.precedes(at))
            .for_each(|(_, it)| most.count(it.transfer, it.terms()));
        let mut caps = payment.terms().caps().iter();
        match reason {
            Rejection::SequenceMismatch => rules.if_sequence.is_some_and(|named| !self.was_surely_at(named, moment)),
            Rejection::CapExceeded => {
                caps.any(|cap| most.paid_under(cap).saturating_add(payment.least_total()) > cap.max.get())
            }
            Rejection::CapPeriodOver => caps.any(|cap| most.is_over(cap)),
            Rejection::TooManyCaps => {
                let others = most.paid.keys().filter(|&name| caps.clone().all(|cap| *name != cap.name));
                caps.len() > 0 && others.count() + caps.len() > Cap::MAX_NAMES
            }
            _ => false,
        }
    }

    fn was_surely_at(&self, sequence: u64, moment: &Moment) -> bool {
        let has_reached =
            |it: &Moment| it.precedes(moment) && it.sequences().is_some_and(|(_, after)| after == sequence);
        let has_stayed =
            |it: &Moment| moment.precedes(it) && it.sequences().is_some_and(|(before, _)| before == sequence);
        (self.opening.sequence == sequence || self.moments.iter().any(has_reached))
            && self.moments.iter().any(has_stayed)
    }
}
