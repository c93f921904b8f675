//! The dates of the ids that a bucket has forgotten, as a short list of spans.
//!
//! A floor alone cannot survive a wrong clock: one forgotten id from next year puts a year of fresh ids below it, and a
//! floor can never be lowered. So an id may have been forgotten only if its date is also inside one of these spans.
//! Ids from a wrong date get a span of their own, and the true present stays in the gap below it.
//!
//! **Invariant:** the spans cover the date of every id that the bucket has forgotten, and a date that is covered stays
//! covered. Safety needs nothing else, so any gap may be closed at any time.
//!
//! To stay short, the list must close gaps, with no clock to say which one holds the present. So gaps are sorted into
//! classes by length, each four times the one before, and a gap is closed once four later gaps are in its class. Those
//! four are together longer than it is. If a clock jumped over the gap and then made them by running on, true time has
//! crossed the gap meanwhile. Older dates, which any caller can choose, have no say in whether a gap is closed.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// A shorter gap is always closed, so a busy bucket has one span. True time crosses such a gap in 16 seconds.
const MIN_GAP_MS: u64 = 1 << 14;
/// Both the ratio between one class of gaps and the next, and the number of gaps that a class keeps.
const GAPS_PER_CLASS: u64 = 4;
/// An id's date has 48 bits, which makes 17 classes and 69 spans at most. This many hold any 64-bit length.
const CLASSES: usize = (u64::MAX / MIN_GAP_MS).ilog(GAPS_PER_CLASS) as usize + 1;

/// Both ends are included.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct DateSpan {
    pub first: Timestamp,
    pub last: Timestamp,
}

impl DateSpan {
    /// Zero for a date inside it.
    fn distance_ms(self, date: Timestamp) -> u64 {
        self.first.0.saturating_sub(date.0).max(date.0.saturating_sub(self.last.0))
    }

    fn extend_to(&mut self, date: Timestamp) {
        *self = DateSpan { first: self.first.min(date), last: self.last.max(date) };
    }
}

/// Spans that do not overlap, oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct ForgottenDates(Vec<DateSpan>);

impl ForgottenDates {
    pub fn spans(&self) -> &[DateSpan] {
        &self.0
    }

    pub fn covers(&self, date: Timestamp) -> bool {
        self.0.iter().rfind(|span| span.first <= date).is_some_and(|span| date <= span.last)
    }

    /// The spans once these dates are forgotten too.
    pub fn with(&self, dates: impl Iterator<Item = Timestamp>) -> ForgottenDates {
        let mut spans = self.0.clone();
        for date in dates {
            match spans.last_mut() {
                // Nearly every date is near the one before, which leaves little to sort.
                Some(span) if span.distance_ms(date) < MIN_GAP_MS => span.extend_to(date),
                _ => spans.push(DateSpan { first: date, last: date }),
            }
        }
        spans.sort_unstable_by_key(|span| Reverse(span.last));
        let mut later_gaps = [0; CLASSES];
        spans.dedup_by(|earlier, later| {
            let gap = later.distance_ms(earlier.last);
            let is_closed = (gap / MIN_GAP_MS).checked_ilog(GAPS_PER_CLASS).is_none_or(|class| {
                later_gaps[class as usize] += 1;
                later_gaps[class as usize] > GAPS_PER_CLASS
            });
            if is_closed {
                later.extend_to(earlier.first);
            }
            is_closed
        });
        spans.reverse();
        ForgottenDates(spans)
    }

    /// Sets or drops the span that starts at `first`, and gives the one that was there.
    pub(super) fn replace(&mut self, first: Timestamp, span: Option<DateSpan>) -> Option<DateSpan> {
        let from = self.0.partition_point(|span| span.first < first);
        let to = self.0.partition_point(|span| span.first <= first);
        self.0.splice(from..to, span).next()
    }
}

#[cfg(test)]
mod model;
