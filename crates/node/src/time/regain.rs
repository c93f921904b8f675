//! Regains what the kept time has lost in gaps and restarts, while every wall clock in reach is wrong and so the counts date entries.
//!
//! **Invariant:** the kept time gains only what the store's clock has surely shown, and no more than it may have lost. So after
//! a long leap, a wrong store moves it no further than a leap that is too short to notice would.
//!
//! A bucket tells only whole seconds. So looks are aimed at the moments when its second may turn, and each halves what is in doubt.

use std::time::Duration;

use ledger::Timestamp;

use super::{
    Clock, Standing,
    limits::{DRIFT_SHARE, MAX_GAP, MAX_UNWITNESSED, MIN_INTERVAL},
    origin::{Running, lead},
};
use crate::env::Env;

/// By how much the kept time may be behind.
#[derive(Default)]
pub(super) struct Loss {
    most: Duration,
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

    pub fn make_good(&mut self, gain: Duration) {
        self.most = self.most.saturating_sub(gain);
    }

    /// Clocks that are right have borne out the kept time.
    pub fn clear(&mut self, now: Duration) {
        *self = Loss { most: Duration::ZERO, counted_until: now };
    }

    /// The first moment after this one at which the store's second turns, if the count with this origin has lost half of the most.
    fn next_turn(&self, kept: Timestamp, after: Duration) -> Duration {
        after + Duration::from_millis(1000 - kept.plus(self.most / 2).plus(after).0 % 1000)
    }
}

impl Clock {
    /// Runs in each turn.
    pub(super) fn regain_lost_time(&mut self, env: &mut Env) {
        let (own, estimate) = (self.own, &mut self.estimate);
        if !estimate.goes_by_counts || estimate.standing != Standing::Unconfirmed {
            return;
        }
        let store = self.store.time(own, env.now).filter(|it| it.has_vote).zip(self.store.last_look());
        let Some(((store, look), kept)) = store.zip(estimate.kept(own)) else { return };
        let drift = (env.now - std::mem::replace(&mut estimate.loss.counted_until, env.now)) / DRIFT_SHARE;
        estimate.loss.add(drift);
        estimate.loss.most = estimate.loss.most.min(lead(store.time.high, kept));
        let regained = store.time.low.min(kept.plus(estimate.loss.most)).max(kept);
        if regained > kept {
            estimate.keep(regained, own);
            estimate.date = Running { origin: regained.max(estimate.date.at(own).high), own };
        }
        // A look proves nothing about less than its own length.
        if estimate.loss.most > 2 * (look.end - look.start) + MIN_INTERVAL {
            let turn = estimate.loss.next_turn(regained, look.start);
            if env.is_due(turn) {
                self.store.want_after(turn);
            }
        }
    }
}
