//! Which promises a run put to the test. One that it did not cannot have been broken, so to call it held would mislead.

use std::collections::BTreeSet;

use check::{Payment, Promise};
use ledger::{Outcome, Rejection};

#[derive(Default)]
pub struct Exercised(BTreeSet<Promise>);

impl Exercised {
    pub fn note(&mut self, payment: &Payment) {
        let Some(paid) = payment.answer else { return };
        let promises: &[Promise] = match paid.outcome {
            Outcome::Committed { .. } if payment.terms().refund_of.is_some() => &[Promise::RefundedOnce],
            Outcome::Committed { .. } => &[Promise::Durable, Promise::AtMostOnce],
            Outcome::Held { .. } => &[Promise::Held],
            Outcome::Rejected(Rejection::InsufficientFunds { .. }) => &[Promise::JustRejection, Promise::NoOverdraft],
            Outcome::Rejected(Rejection::AccountFrozen) => &[Promise::JustRejection, Promise::Frozen],
            Outcome::Rejected(Rejection::CapExceeded) => &[Promise::JustRejection, Promise::Capped],
            Outcome::Rejected(Rejection::SequenceMismatch) => &[Promise::JustRejection, Promise::Conditional],
            Outcome::Rejected(Rejection::AccountClosed) => &[Promise::JustRejection, Promise::Closed],
            Outcome::NothingSwept { .. } => &[],
            Outcome::Rejected(_) => &[Promise::JustRejection],
        };
        self.0.extend(promises.iter().copied().chain([Promise::Progress]));
        self.0.extend(paid.replayed.then_some(Promise::SameOutcome));
    }

    pub fn add(&mut self, other: Exercised) {
        self.0.extend(other.0);
    }

    /// Every account could be read in the end, so the money was added up.
    pub fn note_final_sum(&mut self) {
        self.0.insert(Promise::Conserved);
    }

    pub fn contains(&self, promise: Promise) -> bool {
        // Every run reads accounts.
        matches!(promise, Promise::Linearizable | Promise::Answered) || self.0.contains(&promise)
    }
}
