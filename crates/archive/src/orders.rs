//! Tells an order whose command still runs from one that has arrived late, or has been left in the copy.
//!
//! Each of the standby's reports has a version of its own, and a command keeps rewriting its order with that of the latest.
//!
//! **Invariant:** the standby acts on an order only within [`TIMEOUT`] of a moment at which its command had yet to read a report.
//! That needs no clock but the standby's own stopwatch.
//!
//! A command of format 6's program only counts its writes. Its order stands while that count keeps reaching new heights, which no
//! single late write can feign.

use std::{collections::VecDeque, time::Duration};

use tokio::time::Instant;

use crate::{StandbyOrder, StandbyReport};

const TIMEOUT: Duration = Duration::from_secs(5);
/// An order lapses only once its command has also missed so many reports. A standby that has stalled has written none.
const MAX_MISSED_REPORTS: usize = 6;
/// A report's beat is at least a date, so one below this is a count.
const MAX_COUNT: u64 = 1 << 32;
/// A count must have risen so often within [`TIMEOUT`].
const MIN_RISES: usize = 4;

/// What one run of a standby knows of its operator's wishes.
pub struct Orders {
    /// The latest report's. It begins at random, so that no other run has had it.
    version: u64,
    /// The [beats](StandbyReport::beat) of the recent reports, oldest first, each with a time before it was sent.
    reports: VecDeque<(u64, Instant)>,
    order: Option<StandbyOrder>,
    /// The id of the last order that had a count, and its highest.
    count: Option<(u64, u64)>,
    /// When that was last seen to rise, oldest first.
    rises: VecDeque<Instant>,
}

impl Default for Orders {
    fn default() -> Orders {
        // JSON's readers keep 53 bits.
        Orders {
            version: rand::random::<u64>() >> 12,
            reports: VecDeque::new(),
            order: None,
            count: None,
            rises: VecDeque::new(),
        }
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
        let order = order.map(|it| if it.beat < MAX_COUNT { self.judge_count(it) } else { it });
        let rank = |order: Option<StandbyOrder>| order.and_then(|it| Some((self.answered(it)?, it.is_due())));
        if order.is_none() || rank(order) >= rank(self.order) {
            self.order = order;
        }
    }

    /// One whose count has kept rising passes for an answer to the latest report.
    fn judge_count(&mut self, order: StandbyOrder) -> StandbyOrder {
        match self.count.filter(|&(id, _)| id == order.id) {
            Some((_, highest)) if order.beat <= highest => return order,
            Some(_) => self.rises.retain(|at| at.elapsed() < TIMEOUT),
            None => self.rises.clear(),
        }
        self.count = Some((order.id, order.beat));
        self.rises.push_back(Instant::now());
        let latest = self.reports.back().filter(|_| self.rises.len() >= MIN_RISES);
        StandbyOrder { beat: latest.map_or(order.beat, |&(beat, _)| beat), ..order }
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
        let is_counting = self.rises.back().is_some_and(|at| at.elapsed() < TIMEOUT);
        self.order.is_none() || self.standing().is_none() && !is_counting && self.reports.len() >= MAX_MISSED_REPORTS
    }

    /// When the report that this order answers was sent, if it is a recent one.
    fn answered(&self, order: StandbyOrder) -> Option<Instant> {
        self.reports.iter().find(|(beat, _)| *beat == order.beat).map(|&(_, sent)| sent)
    }
}
