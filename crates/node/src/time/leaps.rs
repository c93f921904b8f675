//! Leaves word of a leap at the fence. The nodes that were down take it for their outage, and its watcher may be down when they ask.
//!
//! **Invariant:** a jump of the node's clocks is stored unless the time has been confirmed since, and no outage counts
//! for a hold until the node has read what the others have stored.
//!
//! Say that n2 and n3 are stopped, every clock leaps by a minute, and n1 then dies. When n2 and n3 return, their uptimes and
//! the store's clock all show a minute's outage. Only n1's note shows that it was none.

use std::{sync::Arc, time::Duration};

use ledger::{Leap, Millis, Reading, Timestamp};

use super::{limits::CHECK_TIMEOUT, store::StoreClock};
use crate::LeapErrand;

pub(super) struct Leaps {
    /// As the fence had them when this run last asked. None until it has.
    pub kept: Option<Arc<[Leap]>>,
    /// A node that has restarted reads them at once. Any other does only if it finds that timekeepers have had an outage.
    pub are_wanted: bool,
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

    /// Runs in each turn. `confirmed` is when the last check began, if the time stands confirmed.
    pub fn review(
        &mut self,
        reading: Reading,
        confirmed: Option<Duration>,
        store: &mut StoreClock,
        own: Timestamp,
        now: Duration,
    ) {
        let Reading { watch, jumped, jumped_lately, .. } = reading;
        if std::mem::replace(&mut self.jumped, jumped) != jumped {
            self.own = Own::Watched(now);
        }
        let watched = if let Own::Watched(since) = self.own { Some(since) } else { None };
        if confirmed.is_some() && confirmed >= watched {
            self.own = Own::Settled;
        } else if let Some(since) = watched.filter(|&since| now >= since + CHECK_TIMEOUT)
            && store.want_after(since)
            && let Some(shown) = store.time(own, now).filter(|_| store.was_read_after(since))
        {
            let at = shown.time.high.plus(since).0 as Millis;
            self.own = Own::Unstored(Leap { watch, jumped, jumped_lately, at });
            store.want_after(now);
        }
    }

    pub fn errand(&self) -> Option<LeapErrand> {
        let new = if let Own::Unstored(leap) = self.own { Some(leap) } else { None };
        (new.is_some() || self.are_wanted && self.kept.is_none()).then_some(LeapErrand { new })
    }

    pub fn hear(&mut self, kept: Vec<Leap>) {
        if matches!(&self.own, Own::Unstored(leap) if kept.contains(leap)) {
            self.own = Own::Settled;
        }
        self.kept = Some(kept.into());
    }
}
