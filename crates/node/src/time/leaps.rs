//! Leaves word of a leap at the fence. The nodes that were down take it for their outage, and its watcher may be down when they ask.
//!
//! **Invariant:** a jump of the node's clocks is stored unless the time has been confirmed since, and no outage counts
//! for a hold until the node has read what the others have stored, at the time of the poll that shows that outage.
//!
//! Say that n2 and n3 are stopped, every clock leaps by a minute, and n1 then dies. When n2 and n3 return, their uptimes and
//! the store's clock all show a minute's outage. Only n1's note shows that it was none.

use std::{sync::Arc, time::Duration};

use ledger::{Leap, Millis, Reading, Timestamp};

use super::{
    limits::{CHECK_TIMEOUT, LOOK_INTERVAL, MAX_GAP},
    origin::millis,
    store::StoreClock,
};
use crate::LeapErrand;

pub(super) struct Leaps {
    /// As the fence had them when this run last asked, and what the stopwatch had seen by the answer.
    kept: Option<(Millis, Arc<[Leap]>)>,
    are_wanted: bool,
    /// Whether the node has run before, and has yet to poll for any hold.
    pub has_restarted: bool,
    /// When a look was last asked for, for their sake. That is done once a second at most.
    asked_at: Option<Duration>,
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
        Leaps {
            kept: None,
            are_wanted: false,
            has_restarted,
            asked_at: None,
            jumped: reading.jumped,
            own: Own::Settled,
        }
    }

    /// None if they were read long before the stopwatch had seen this much. A watcher that has not answered may have noted one since.
    pub fn read_since(&self, seen: Millis) -> Option<Arc<[Leap]>> {
        self.kept.clone().filter(|(at, _)| *at + millis(MAX_GAP) >= seen).map(|(_, kept)| kept)
    }

    pub fn want(&mut self, now: Duration) {
        self.are_wanted = true;
        self.asked_at = self.asked_at.filter(|&at| now < at + LOOK_INTERVAL).or(Some(now));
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
        if let Some(asked_at) = self.asked_at.filter(|_| self.are_wanted) {
            store.want_after(asked_at);
        }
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
        (new.is_some() || self.are_wanted).then_some(LeapErrand { new })
    }

    pub fn hear(&mut self, kept: Vec<Leap>, seen: Millis) {
        if matches!(&self.own, Own::Unstored(leap) if kept.contains(leap)) {
            self.own = Own::Settled;
        }
        (self.kept, self.are_wanted) = (Some((seen, kept.into())), false);
    }
}
