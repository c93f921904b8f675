//! Decides whether a new hold may expire by its date, or needs a [timer](super::timers). No opening waits for that.
//!
//! **Invariant:** a hold goes without a timer only while its date is known to be no earlier than its request. A machine that has
//! been frozen with both of its clocks cannot tell that by itself. So a hold is opened without a timer only if its caller's
//! clock, which dated its key, bears the date out. The node's next check of the clocks then has the last word, either way.

use std::{collections::VecDeque, time::Duration};

use ledger::{AccountId, Lifetime, Shard, Timestamp, Timing, TransferId};
use wire::Format;

use crate::{
    context::{Context, PendingRequest},
    time::{MAX_JITTER, Standing},
};

/// An older key says nothing of its caller's clock. One that has been retried through a power cut is about this old.
const MAX_KEY_AGE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Openings {
    /// The holds that this leader has opened since the node's last check began.
    unchecked: VecDeque<Opening>,
    /// The first date of those that the last review has given timers.
    first_refuted: Option<Timestamp>,
}

struct Opening {
    account: AccountId,
    id: TransferId,
    lifetime: Lifetime,
    expires: Timestamp,
    /// The monotonic time at which its request arrived.
    arrival: Duration,
    /// The node's count of time when it was opened.
    counted: Duration,
    has_timer: bool,
}

/// Whether a hold with this key must be opened with a timer. Format 3 could not give it one later.
pub(crate) fn needs_timer(id: TransferId, cx: &Context) -> bool {
    let is_fresh = |date: Timestamp| (date.minus(MAX_KEY_AGE)..=date.plus(MAX_JITTER)).contains(&id.date());
    let is_confirmed = cx.clock.standing() == Standing::Confirmed;
    cx.env.format < Format::V4 || !is_confirmed || !cx.clock.latest_time(cx.env.now).is_some_and(is_fresh)
}

impl Openings {
    pub fn opened(&mut self, request: &PendingRequest, expires: Timestamp, shard: &Shard, cx: &Context) {
        let Some((transfer, terms)) = request.op.payment() else { return };
        let (account, id, arrival, counted) = (transfer.from, transfer.id, request.arrival(), cx.clock.counted());
        let has_timer = shard.has_timer(account, id);
        let opening = |lifetime| Opening { account, id, lifetime, expires, arrival, counted, has_timer };
        self.unchecked.extend(terms.opens_hold().map(opening));
    }

    /// Lowers a time that has passed, so that no hold expires by it whose date may yet prove to be early.
    pub fn restrain(&self, passed: Timestamp) -> Timestamp {
        let dates = self.unchecked.iter().filter(|hold| !hold.has_timer).map(|hold| hold.expires);
        dates.chain(self.first_refuted).fold(passed, |time, date| time.min(date.minus(Duration::from_millis(1))))
    }

    /// Judges up to `limit` of the holds that a check has followed, and gives the changes that they need.
    /// Those of the last review must have been applied.
    pub fn review(&mut self, limit: usize, cx: &mut Context) -> Vec<(AccountId, TransferId, Timing)> {
        let (clock, now, mut timings) = (&mut cx.clock, cx.env.now, Vec::new());
        self.first_refuted = None;
        while timings.len() < limit
            && let Some(time) = clock.latest_time(now)
            && let Some(hold) = self.unchecked.pop_front_if(|hold| hold.arrival < clock.checked_at())
        {
            let end = hold.lifetime.end(time.minus(now - hold.arrival));
            let is_right = clock.standing() == Standing::Confirmed && end <= hold.expires.plus(MAX_JITTER);
            if is_right && hold.has_timer {
                timings.push((hold.account, hold.id, Timing::Dated(end)));
            } else if !is_right && !hold.has_timer && cx.env.format >= Format::V4 {
                let age = clock.counted().saturating_sub(hold.counted);
                let left = Duration::from_secs(hold.lifetime.seconds()).saturating_sub(age);
                timings.push((hold.account, hold.id, Timing::Left(left)));
                self.first_refuted = self.first_refuted.into_iter().chain([hold.expires]).min();
            }
        }
        if !self.unchecked.is_empty() {
            clock.want_check();
        }
        timings
    }
}
