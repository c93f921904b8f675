//! Regains what the kept time has lost in gaps and restarts, while every wall clock in reach is wrong and so the counts date entries.
//!
//! **Invariant:** the kept time gains only what the store's clock has surely shown, and no more than it may have lost. So after
//! a long leap, a wrong store moves it no further than a leap that is too short to notice would.
//!
//! A bucket tells only whole seconds. So looks are aimed at the moments when its second may turn, and each halves what is in doubt.

use std::time::Duration;

use super::{
    Clock,
    limits::{MAX_JITTER, MIN_LOOK_INTERVAL},
    origin::{Bounds, Running, lead},
};
use crate::env::Env;

impl Clock {
    /// By how much the date may still be behind, while the counts give it. A call that needs a hold waits if this may take it past its end.
    pub fn hidden(&self) -> Duration {
        // The wall clocks still give the date if it is the store's that has gone back. Nothing then lowers the bound.
        let date = self.estimate.date.at(self.own);
        let is_counted = self.estimate.is_regaining() && !date.is_near(Bounds::exactly(self.own), MAX_JITTER);
        let kept = self.estimate.kept(self.own).filter(|_| is_counted);
        kept.map_or(Duration::ZERO, |kept| lead(kept.plus(self.estimate.loss.most), date.high))
    }

    /// Runs in each turn.
    pub(super) fn regain_lost_time(&mut self, env: &mut Env) {
        let (own, estimate) = (self.own, &mut self.estimate);
        if !estimate.is_regaining() {
            return;
        }
        let store = self.store.time(own, env.now).filter(|it| it.has_vote).zip(self.store.last_look());
        let Some(((store, look), kept)) = store.zip(estimate.kept(own)) else { return };
        estimate.loss.add_drift(env.now);
        estimate.loss.most = estimate.loss.most.min(lead(store.time.high, kept));
        let regained = store.time.low.min(kept.plus(estimate.loss.most)).max(kept);
        if regained > kept {
            estimate.keep(regained, own);
            estimate.date = Running { origin: regained.max(estimate.date.at(own).high), own };
        }
        // A look proves nothing about less than its own length.
        if estimate.loss.most > 2 * (look.end - look.start) + MIN_LOOK_INTERVAL {
            let turn = estimate.loss.next_turn(regained, look.start);
            if env.is_due(turn) {
                self.store.want_after(turn);
            }
        }
    }
}
