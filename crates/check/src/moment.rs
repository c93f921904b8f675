//! Which of two operations on one account surely took effect first.
//!
//! Freezes and holds change no balance, so they have no sequence number of their own. They are ordered by real time, and
//! by the sequence numbers that their answers show.

use std::time::Duration;

use types::{Outcome, Rejection};

use crate::{Time, mention::Mention};

/// What is known of when an operation took effect.
#[derive(Clone, Copy)]
pub struct Moment<'a> {
    pub by: Mention<'a>,
    pub start: Time,
    pub end: Time,
    /// Twice the sequence number that it saw. The debit that made a sequence number comes just before.
    rank: Option<u64>,
}

impl<'a> Moment<'a> {
    pub fn of(by: Mention<'a>, clock_error: Duration) -> Moment<'a> {
        let rank = match by {
            Mention::Payer(fate) => match fate.outcome() {
                Some(Outcome::Committed { sequence, .. }) => Some(sequence.saturating_mul(2).saturating_sub(1)),
                Some(
                    Outcome::Rejected(
                        Rejection::InsufficientFunds { sequence, .. } | Rejection::FundsHeld { sequence, .. },
                    )
                    | Outcome::NothingSwept { sequence },
                ) => Some(sequence.saturating_mul(2)),
                _ => None,
            },
            _ => by.found().map(|account| account.sequence.saturating_mul(2)),
        };
        let (start, end) = by.span();
        Moment { by, start, end: end.plus(clock_error), rank }
    }

    /// The account's sequence number just before it and just after it, if its answer shows them.
    pub fn sequences(&self) -> Option<(u64, u64)> {
        self.rank.map(|rank| (rank / 2, rank.div_ceil(2)))
    }

    pub fn precedes(&self, other: &Moment) -> bool {
        self.end < other.start || self.rank.zip(other.rank).is_some_and(|(own, others)| own < others)
    }
}
