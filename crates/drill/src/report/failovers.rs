//! What a fault on a leader's node costs its own shards' payers, and everybody else.

use std::time::Duration;

use check::{Payment, Settlement, Time};
use ledger::Prefix;
use serde::Serialize;
use wire::Note;

use super::{Latencies, Percentiles};
use crate::{
    clock::seconds,
    conduct::Occurrence,
    watch::{Entry, Fact},
};

const WINDOW: Duration = Duration::from_secs(2);
/// A transfer that was due this much before the fault may still have been caught by it.
const IN_FLIGHT: Duration = Duration::from_millis(100);
/// Fast failover (promise 8), in milliseconds.
const MAX_WAIT_MS: f64 = 1_000.0;

pub struct Failover {
    at: Time,
    led: Vec<Prefix>,
    own: Latencies,
    others: Latencies,
    others_before: Latencies,
}

#[derive(Debug, Serialize)]
pub struct FailedOver {
    pub at: f64,
    pub prefixes: Vec<String>,
    /// Until the drill had heard of a new leader for each of those shards. Null if one had none within two seconds.
    pub elected_ms: Option<f64>,
    pub own_ms: Percentiles,
    pub others_ms: Percentiles,
    pub others_before_ms: Percentiles,
}

impl FailedOver {
    /// What to say, if it took longer than is promised.
    pub fn lateness(&self) -> Option<String> {
        let FailedOver { at, own_ms: Percentiles { max, .. }, .. } = self;
        (*max > MAX_WAIT_MS).then(|| format!("the failover at {at:.1} s kept a payment waiting for {max:.0} ms"))
    }
}

impl Failover {
    /// None unless the event hit a node that led a shard.
    pub fn of(occurrence: &Occurrence) -> Option<Failover> {
        let at = occurrence.fired.filter(|_| !occurrence.led.is_empty())?;
        let [own, others, others_before] = Default::default();
        Some(Failover { at, led: occurrence.led.clone(), own, others, others_before })
    }

    pub fn time(&mut self, payment: &Payment, wait: Duration) {
        let start = payment.start.plus(IN_FLIGHT);
        if payment.settlement != Settlement::NotAsked || start.plus(WINDOW) < self.at || self.at.plus(WINDOW) < start {
            return;
        }
        let key = payment.transfer.from.key();
        match (self.led.iter().any(|prefix| prefix.contains(key)), start >= self.at) {
            (true, true) => self.own.record(wait),
            (true, false) => {}
            (false, true) => self.others.record(wait),
            (false, false) => self.others_before.record(wait),
        }
    }

    pub fn add(&mut self, other: &Failover) {
        self.own.add(&other.own);
        self.others.add(&other.others);
        self.others_before.add(&other.others_before);
    }

    fn elected_after(&self, log: &[Entry]) -> Option<Duration> {
        let window = log.iter().filter(|entry| (self.at..self.at.plus(WINDOW)).contains(&entry.at));
        let wins = window.filter_map(|entry| match entry.fact {
            Fact::Note(Note::Leads { marker, .. }) => Some((marker?.prefix, entry.at.since(self.at))),
            _ => None,
        });
        self.led.iter().try_fold(Duration::ZERO, |longest, &led| {
            wins.clone().find(|&(prefix, _)| prefix == led).map(|(_, took)| longest.max(took))
        })
    }

    pub fn report(&self, log: &[Entry]) -> FailedOver {
        FailedOver {
            at: seconds(self.at),
            prefixes: self.led.iter().map(Prefix::to_string).collect(),
            elected_ms: self.elected_after(log).map(|took| took.as_secs_f64() * 1e3),
            own_ms: self.own.in_ms(),
            others_ms: self.others.in_ms(),
            others_before_ms: self.others_before.in_ms(),
        }
    }
}

#[cfg(test)]
mod tests {
    use ledger::{AccountId, Transfer};

    use super::*;

    #[test]
    fn waits_are_sorted_by_payer_and_by_which_side_of_the_fault_they_began() {
        let (ms, led): (_, Prefix) = (Duration::from_millis, "1".parse().unwrap());
        let (due, fired) = (ms(10_000).into(), Some(ms(10_000).into()));
        let occurrence = Occurrence {
            title: "".into(),
            is_fault: true,
            due,
            fired,
            caught: None,
            led: vec![led],
            completed: None,
            detail: "".into(),
        };
        let mut failover = Failover::of(&occurrence).unwrap();
        let mut pay = |is_led, start, wait| {
            let from = (0..).map(AccountId::from).find(|id| led.contains(id.key()) == is_led).unwrap();
            let transfer = Transfer { id: 1.into(), from, to: 99.into(), amount: 1.try_into().unwrap() };
            let (start, settlement) = (ms(start).into(), Settlement::NotAsked);
            failover.time(&Payment { transfer, terms: None, start, answer: None, settlement }, ms(wait));
        };
        for (is_led, start, wait) in [(true, 9_990, 400), (false, 11_000, 2), (false, 9_000, 1), (false, 13_000, 900)] {
            pay(is_led, start, wait);
        }
        let FailedOver { own_ms, others_ms, others_before_ms, .. } = failover.report(&[]);
        assert_eq!([own_ms, others_ms, others_before_ms].map(|latencies| latencies.max.floor()), [400.0, 2.0, 1.0]);
    }
}
