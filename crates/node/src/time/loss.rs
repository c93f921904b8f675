//! A bound on the real time that a node's count has left out. The store's clock may [regain](super::regain) no more.

use std::time::Duration;

use ledger::Timestamp;

use super::limits::{DRIFT_SHARE, MAX_GAP, MAX_UNWITNESSED};

/// By how much the kept time may be behind.
#[derive(Default)]
pub(super) struct Loss {
    pub most: Duration,
    /// The drift of the node's clocks has been allowed for until this moment.
    counted_until: Duration,
}

impl Loss {
    pub fn add(&mut self, span: Duration) {
        self.most = MAX_UNWITNESSED.min(self.most + span);
    }

    /// A short gap may all be a pause. Had a long one been, the count would no longer agree with the store's clock. So that
    /// was a leap, which hides only the time between two turns.
    pub fn add_gap(&mut self, span: Duration) {
        self.add(if span <= MAX_UNWITNESSED { span } else { MAX_GAP });
    }

    pub fn add_drift(&mut self, now: Duration) {
        let span = now - std::mem::replace(&mut self.counted_until, now);
        self.add(span / DRIFT_SHARE);
    }

    pub fn make_good(&mut self, gain: Duration) {
        self.most = self.most.saturating_sub(gain);
    }

    /// Clocks that are right have borne out the kept time.
    pub fn clear(&mut self, now: Duration) {
        *self = Loss { most: Duration::ZERO, counted_until: now };
    }

    /// The first moment after this one at which the store's second turns, if the count with this origin has lost half of the most.
    pub fn next_turn(&self, kept: Timestamp, after: Duration) -> Duration {
        after + Duration::from_millis(1000 - kept.plus(self.most / 2).plus(after).0 % 1000)
    }
}
