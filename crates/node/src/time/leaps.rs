//! Leaves word of a leap at the fence. The nodes that were down take it for their outage, and its watcher may be down when they ask.
//!
//! **Invariant:** a jump of the node's clocks is stored unless the time has been confirmed since, and no outage counts
//! for a hold until the node has read what the others have stored.
//!
//! Say that n2 and n3 are stopped, every clock leaps by a minute, and n1 then dies. When n2 and n3 return, their uptimes and
//! the store's clock all show a minute's outage. Only n1's note shows that it was none.

use std::{sync::Arc, time::Duration};

use ledger::{Leap, Millis, Reading};

use super::{Clock, Standing, limits::CHECK_TIMEOUT};
use crate::{LeapErrand, env::Env};

pub(super) struct Leaps {
    /// As the fence had them when this run last asked. None until it has.
    pub kept: Option<Arc<[Leap]>>,
    /// A node that has restarted reads them at once. Any other does only if it finds that timekeepers have had an outage.
    are_wanted: bool,
    /// The stopwatch's sum of jumps, as of the last turn.
    jumped: Millis,
    own: Own,
}

/// What has become of the node's latest jump.
enum Own {
    Settled,
    /// It came at this moment. Most are a pause, which a peer that has counted through it soon bears out.
    Watched(Duration),
    Unstored(Leap),
}

impl Leaps {
    pub fn new(reading: Reading, has_restarted: bool) -> Leaps {
        Leaps { kept: None, are_wanted: has_restarted, jumped: reading.jumped, own: Own::Settled }
    }
}

impl Clock {
    /// Runs in each turn.
    pub(super) fn note_leaps(&mut self, env: &Env) {
        let Reading { watch, jumped, jumped_lately, .. } = self.stopwatch.reading();
        if std::mem::replace(&mut self.leaps.jumped, jumped) != jumped {
            self.leaps.own = Own::Watched(env.now);
        }
        let is_unchecked = matches!(self.leaps.own, Own::Watched(since) if self.checked_at < since);
        if self.standing() == Standing::Confirmed && !is_unchecked {
            self.leaps.own = Own::Settled;
        } else if let Own::Watched(since) = self.leaps.own
            && env.now >= since + CHECK_TIMEOUT
            && self.store.want_after(since)
            && let Some(store) = self.store.time(self.own, env.now).filter(|_| self.store.was_read_after(since))
        {
            let at = store.time.high.plus(since).0 as Millis;
            self.leaps.own = Own::Unstored(Leap { watch, jumped, jumped_lately, at });
            self.store.want_after(env.now);
        }
    }

    /// What the next look at the fence must do besides.
    pub fn leap_errand(&self) -> Option<LeapErrand> {
        match self.leaps.own {
            // A fence that takes no writes must not keep an outage from counting.
            _ if self.leaps.are_wanted && self.leaps.kept.is_none() => Some(LeapErrand { new: None }),
            Own::Unstored(leap) => Some(LeapErrand { new: Some(leap) }),
            Own::Settled | Own::Watched(_) => None,
        }
    }

    pub fn want_leaps(&mut self) {
        self.leaps.are_wanted = true;
    }

    pub fn hear_leaps(&mut self, kept: Vec<Leap>) {
        if matches!(&self.leaps.own, Own::Unstored(leap) if kept.contains(leap)) {
            self.leaps.own = Own::Settled;
        }
        self.leaps.kept = Some(kept.into());
    }
}
