//! What lets a single payment wait longer than its range may stall.

use std::{ops::Range, time::Duration};

use check::{GRACE, Payment, Time};
use ledger::Timestamp;

use crate::{
    conduct::Occurrence,
    report::Tally,
    scenario::{Action, Fault, Other, Scenario},
};

pub struct Excuses {
    /// How late the generator was at worst, in each second of the load.
    lags: Vec<Duration>,
    overload: Range<Time>,
    archive_outages: Vec<Range<Time>>,
    retry_window: Duration,
    start_date: Timestamp,
}

impl Excuses {
    pub fn new(scenario: &Scenario, occurrences: &[Occurrence], tally: &Tally, start_date: Timestamp) -> Excuses {
        let archive_outage = |occurrence: &Occurrence| {
            let event = scenario.events.iter().find(|event| event.title == occurrence.title)?;
            let Action::Fault { fault: Fault::Cut { from: Other::Archive, .. }, lasts, .. } = event.action else {
                return None;
            };
            occurrence.fired.map(|fired| fired..fired.plus(lasts.unwrap_or(scenario.end())))
        };
        let [from, until] = scenario.expect.overload.map_or([Time(0); 2], |span| span.map(|it| it.0.into()));
        Excuses {
            lags: tally.seconds.iter().map(|it| Duration::from_secs_f64(it.lag.in_ms().max / 1e3)).collect(),
            overload: from..until,
            archive_outages: occurrences.iter().filter_map(archive_outage).collect(),
            retry_window: scenario.retry_window(),
            start_date,
        }
    }

    pub fn of(&self, payment: &Payment, end: Time) -> Duration {
        let start = payment.start;
        let second = |time: Time| (time.since(Time(0)).as_secs() as usize).min(self.lags.len() - 1);
        let lag = self.lags[second(start)..=second(end)].iter().max().copied().unwrap_or_default();
        let meets = |span: &&Range<Time>| span.start <= end && start < span.end;
        let is_old = payment.transfer.id.date().plus(self.retry_window) < self.start_date.plus(start.since(Time(0)));
        let outages = self.archive_outages.iter().filter(meets).filter(|_| is_old).map(|it| it.end.plus(GRACE));
        let over = outages.chain(Some(&self.overload).filter(meets).map(|it| it.end)).max();
        lag + over.unwrap_or(start).since(start)
    }
}
