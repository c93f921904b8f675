//! Tells an order whose command still runs from one that has arrived late, or has been left in the copy.
//!
//! Each of the standby's reports has a version of its own, and a command keeps rewriting its order with that of the latest.
//!
//! **Invariant:** the standby acts on an order only within [`TIMEOUT`] of a moment at which its command had yet to read a report.
//! That needs no clock but the standby's own stopwatch.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{StandbyOrder, StandbyReport};

const TIMEOUT: Duration = Duration::from_secs(5);
/// An order lapses only once its command has also missed so many reports. A standby that has stalled has written none.
const MAX_MISSED_REPORTS: usize = 6;

/// What one run of a standby knows of its operator's wishes.
pub struct Orders {
    /// The latest report's. It begins at random, so that no other run has had it.
    version: u64,
    /// The [beats](StandbyReport::beat) of the recent reports, oldest first, each with a time before it was sent.
    reports: VecDeque<(u64, Instant)>,
    order: Option<StandbyOrder>,
}

impl Default for Orders {
    fn default() -> Orders {
        // JSON's readers keep 53 bits.
        Orders { version: rand::random::<u64>() >> 12, reports: VecDeque::new(), order: None }
    }
}

impl Orders {
    /// Gives a report its version, just before it is sent.
    pub fn stamp(&mut self, report: StandbyReport) -> StandbyReport {
        self.version += 1;
        let report = StandbyReport { version: self.version, ..report };
        self.reports.push_back((report.beat(), Instant::now()));
        while self.reports.len() > MAX_MISSED_REPORTS && self.reports[0].1.elapsed() >= TIMEOUT {
            self.reports.pop_front();
        }
        report
    }

    /// Takes what the copy holds. An order does not replace one that answers a later report.
    pub fn take(&mut self, order: Option<StandbyOrder>) {
        let rank = |order: Option<StandbyOrder>| order.and_then(|it| Some((self.answered(it)?, it.is_due())));
        if order.is_none() || rank(order) >= rank(self.order) {
            self.order = order;
        }
    }

    /// The order whose command may still be running.
    pub fn standing(&self) -> Option<StandbyOrder> {
        self.order.filter(|&order| self.answered(order).is_some())
    }

    /// Whether the standby may act on that order now.
    pub fn is_fresh(&self) -> bool {
        self.order.and_then(|order| self.answered(order)).is_some_and(|sent| sent.elapsed() < TIMEOUT)
    }

    /// Whether no command runs. One may have yet to see that the standby has restarted.
    pub fn is_idle(&self) -> bool {
        self.order.is_none() || self.standing().is_none() && self.reports.len() >= MAX_MISSED_REPORTS
    }

    /// When the report that this order answers was sent, if it is a recent one.
    fn answered(&self, order: StandbyOrder) -> Option<Instant> {
        self.reports.iter().find(|(beat, _)| *beat == order.beat).map(|&(_, sent)| sent)
    }
}
