//! Predicts a busy group's next entry, so that a node can wait for all the entries of one beat, and sync them together.

use std::time::Duration;

/// Entries that are further apart than this on average do not come on every beat.
const MAX_GAP: Duration = Duration::from_millis(7);
/// An entry is expected from this long before its time, until this long after.
const TOLERANCE: Duration = Duration::from_micros(900);

#[derive(Default)]
pub(super) struct Rhythm {
    last: Duration,
    /// A moving average of the time between two entries.
    gap: Duration,
}

impl Rhythm {
    pub fn record(&mut self, now: Duration) {
        let gap = now - std::mem::replace(&mut self.last, now);
        self.gap = (self.gap * 7 + gap.min(2 * MAX_GAP)) / 8;
    }

    /// Whether an entry is due about now, or `within` so long. None is if they come so often that one would always be.
    pub fn is_due(&self, now: Duration, within: Duration) -> bool {
        let due = self.last + self.gap;
        (2 * TOLERANCE..MAX_GAP).contains(&self.gap) && due < now + within.max(TOLERANCE) && now < due + TOLERANCE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_entry_is_expected_only_about_one_beat_after_the_last() {
        for (gap, expected) in [(1, vec![]), (2, vec![2]), (3, vec![3]), (6, vec![6]), (9, vec![])] {
            let mut rhythm = Rhythm::default();
            (1..=100).for_each(|beat| rhythm.record(Duration::from_millis(beat * gap)));
            let is_due = |after: &u64| rhythm.is_due(Duration::from_millis(100 * gap + after), Duration::ZERO);
            assert_eq!(Vec::from_iter((0..10).filter(is_due)), expected);
        }
    }
}
