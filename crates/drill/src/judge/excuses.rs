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
        // A key may grow old while the generator lags.
        let sent = self.start_date.plus(start.since(Time(0)) + self.lags[second(start)]);
        let is_old = payment.transfer.id.date().plus(self.retry_window) < sent;
        let outages = self.archive_outages.iter().filter(meets).filter(|_| is_old).map(|it| it.end.plus(GRACE));
        let over = outages.chain(Some(&self.overload).filter(meets).map(|it| it.end)).max();
        lag + over.unwrap_or(start).since(start)
    }
}

#[cfg(test)]
mod tests {
    use check::{Paid, Settlement};
    use ledger::{Amount, Outcome, Rejection, Transfer, TransferId};

    use super::*;

    fn at(ms: u64) -> Time {
        Duration::from_millis(ms).into()
    }

    #[test]
    fn an_outage_of_the_archive_excuses_only_a_key_that_may_have_been_old_when_it_was_sent() {
        let (lags, overload, archive_outages) =
            (vec![Duration::from_millis(50)], at(0)..at(0), vec![at(10_000)..at(18_000)]);
        let retry_window = Duration::from_secs(1);
        let excuses = Excuses { lags, overload, archive_outages, retry_window, start_date: Timestamp(0) };
        let is_excused = |key_ms| {
            let id = TransferId::new(Timestamp(key_ms), 0);
            let transfer = Transfer { id, from: 1.into(), to: 2.into(), amount: Amount::MIN };
            let answer =
                Some(Paid { at: at(18_100), outcome: Outcome::Rejected(Rejection::UnknownPayee), replayed: true });
            let payment =
                Payment { transfer, terms: None, start: at(10_200), answer, settlement: Settlement::NotAsked };
            excuses.of(&payment, at(18_100)) > retry_window
        };
        assert_eq!([9_100, 9_240, 9_260].map(is_excused), [true, true, false]);
    }
}
