//! Notices that this node's machine may have been restored with its memory. If all of a shard's machines were, only the archive
//! knows better, so their leader then [compares itself again](crate::history::rollback).
//!
//! **Invariant:** this only ever adds a comparison, so a wrong clock costs time and nothing else.

use std::{ops::RangeInclusive, time::Duration};

use ledger::Timestamp;

use super::timeouts::MIN_LEAP;
use crate::{Now, time::lead};

#[derive(Default)]
pub(crate) struct Returns {
    own: Option<Now>,
    /// When the last look that read the store's clock began, and the latest time that this may have shown.
    store: Option<(Duration, Timestamp)>,
}

impl Returns {
    /// Returns whether either clock has leapt ahead since the last reading. A node that leads reads them many times a second.
    pub fn read_clocks(&mut self, now: Now) -> bool {
        let has_leapt = |last: Now| now.elapsed.saturating_sub(last.elapsed).max(lead(now.wall, last.wall)) >= MIN_LEAP;
        self.own.replace(now).is_some_and(has_leapt)
    }

    /// Returns whether the store's clock has gained on this node's, as it does if that was restored too.
    pub fn hear_store(&mut self, since: Now, shown: &RangeInclusive<Timestamp>, now: Duration) -> bool {
        self.store.replace((since.elapsed, *shown.end())).is_some_and(|(began, latest)| {
            let passed = now.saturating_sub(began);
            lead(*shown.start(), latest) >= passed + passed / 8 + MIN_LEAP
        })
    }
}
