//! Stretches of time: the one that a statement asks for, and the day that a file of the archive holds.

use serde::{Deserialize, Serialize};

use crate::Timestamp;

/// From `since`, which is included, to `until`, which is not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Period {
    pub since: Timestamp,
    pub until: Timestamp,
}

impl Period {
    /// All of time.
    pub const ALL: Period = Period { since: Timestamp(0), until: Timestamp(u64::MAX) };

    pub fn contains(self, time: Timestamp) -> bool {
        self.since <= time && time < self.until
    }

    /// Whether it contains any time from the first of these to the second, both included.
    pub fn overlaps(self, (earliest, latest): (Timestamp, Timestamp)) -> bool {
        self.contains(earliest.max(self.since)) && self.since <= latest
    }
}

/// A day in UTC, counted from 1970. The last one, 6 June 2149, also stands for every later day.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Day(pub u16);

impl Day {
    const MILLISECONDS: u64 = 86_400_000;

    pub fn of(time: Timestamp) -> Day {
        Day((time.0 / Day::MILLISECONDS).try_into().unwrap_or(u16::MAX))
    }

    /// The midnight at which it starts.
    pub fn start(self) -> Timestamp {
        Timestamp(u64::from(self.0) * Day::MILLISECONDS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_period_overlaps_exactly_the_spans_that_share_a_time_with_it() {
        let pairs = || (0..5).flat_map(|one| (0..5).map(move |other| (Timestamp(one), Timestamp(other))));
        for (period, span) in pairs().flat_map(|(since, until)| pairs().map(move |it| (Period { since, until }, it))) {
            let shares = (span.0.0..=span.1.0).any(|time| period.contains(Timestamp(time)));
            assert!(span.0 > span.1 || period.overlaps(span) == shares, "{period:?} and {span:?}");
        }
    }
}
