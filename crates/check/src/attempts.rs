//! Reduces all attempts with one payer and id to one fate.
//!
//! The first contents to be applied decide an id for ever. So every answer but a conflict must be the same answer
//! to the same contents, and a conflict needs other contents that could have come first.

use std::time::Duration;

use types::{Outcome, Rejection};

use crate::{Paid, Payment, Promise, Settlement, Time, Verdict, Violation};

const CONFLICT: Outcome = Outcome::Rejected(Rejection::IdempotencyConflict);

/// What all attempts with the same contents show together.
#[derive(Clone, Copy)]
pub struct Fate<'a> {
    /// The attempt answered first. If none was, the transfer may or may not have been applied.
    pub payment: &'a Payment,
    /// The first start: any attempt may be the one that was applied.
    pub start: Time,
    /// When the payee was first known to be credited.
    pub settled: Time,
}

impl<'a> Fate<'a> {
    fn of(contents: &Payment, attempts: impl Iterator<Item = &'a Payment> + Clone) -> Option<Fate<'a>> {
        let alike = attempts.filter(move |attempt| attempt.has_contents_of(contents));
        Some(Fate {
            payment: alike.clone().min_by_key(|attempt| attempt.answered())?,
            start: alike.clone().map(|attempt| attempt.start).min()?,
            settled: alike.map(settled).min()?,
        })
    }

    pub fn outcome(&self) -> Option<Outcome> {
        outcome(self.payment)
    }
}

fn outcome(payment: &Payment) -> Option<Outcome> {
    payment.answer.map(|paid| paid.outcome)
}

fn settled(payment: &Payment) -> Time {
    match (payment.answer, payment.settlement) {
        (Some(Paid { at, outcome: Outcome::Committed { receipt: None, .. }, .. }), _) => at,
        (_, Settlement::Known(at)) => at,
        _ => Time::NEVER,
    }
}

fn is_open(payment: &Payment) -> bool {
    match outcome(payment) {
        Some(Outcome::Committed { receipt: Some(_), .. }) => payment.settlement == Settlement::Awaited,
        outcome => outcome.is_none() && !payment.is_abandoned(),
    }
}

/// Judges the attempts of one id. Adds its fate or, if no answer decided it, one for each contents that may have won.
pub fn judge<'a>(
    attempts: impl Iterator<Item = &'a Payment> + Clone,
    clock_error: Duration,
    fates: &mut Vec<Fate<'a>>,
    verdict: &mut Verdict,
) {
    let broken = |verdict: &mut Verdict, promise, what: &str| {
        verdict.report(Violation::new(promise, what.into(), attempts.clone()));
    };
    if attempts.clone().any(is_open) {
        broken(verdict, Promise::Answered, "a transfer was left without its final answer");
    }

    let conflicts = attempts.clone().filter(|attempt| outcome(attempt) == Some(CONFLICT));
    let decided = attempts.clone().filter(|attempt| outcome(attempt).is_some_and(|outcome| outcome != CONFLICT));
    let is_commit = |attempt: &&Payment| {
        matches!(
            outcome(attempt),
            Some(Outcome::Committed { .. } | Outcome::Held { .. } | Outcome::NothingSwept { .. })
        )
    };
    let winner = decided.clone().find(is_commit).or_else(|| decided.clone().next());

    let first_fate = fates.len();
    verdict.transfers.offered += 1;
    if let Some(winner) = winner {
        if is_commit(&winner) {
            verdict.transfers.committed += 1;
        } else {
            verdict.transfers.rejected += 1;
        }
        let agrees = |other: &Payment| outcome(other) == outcome(winner) && other.is_ruled_like(winner);
        let firsts = decided.clone().filter(|attempt| attempt.answer.is_some_and(|paid| !paid.replayed));
        if decided.clone().filter(is_commit).any(|other| !agrees(other)) {
            broken(verdict, Promise::AtMostOnce, "one id was committed in two ways");
        } else if !decided.clone().all(agrees) {
            broken(verdict, Promise::SameOutcome, "one id got two outcomes");
        } else if firsts.count() > 1 {
            broken(verdict, Promise::SameOutcome, "two answers to one id each claim to be the first");
        }
        fates.extend(
            Fate::of(winner, attempts.clone())
                .map(|fate| if fate.outcome() == outcome(winner) { fate } else { Fate { payment: winner, ..fate } }),
        );
    } else {
        verdict.transfers.unanswered += 1;
        for attempt in attempts.clone() {
            let refused = conflicts.clone().any(|conflict| conflict.has_contents_of(attempt));
            if !refused && fates[first_fate..].iter().all(|fate| !fate.payment.has_contents_of(attempt)) {
                fates.extend(Fate::of(attempt, attempts.clone()));
            }
        }
    }

    let has_cause = |conflict: &Payment| {
        let by = conflict.answered().plus(clock_error);
        fates[first_fate..].iter().any(|fate| !fate.payment.has_contents_of(conflict) && fate.start <= by)
    };
    if !conflicts.clone().all(has_cause) {
        broken(verdict, Promise::SameOutcome, "a conflict was reported, but no other contents had taken the id");
    }
}
