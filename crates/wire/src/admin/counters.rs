//! What a node has counted since it started. For people and their tools: no node acts on it.

use std::{collections::BTreeMap, time::Duration};

use serde::{Deserialize, Serialize};
use types::Handoff;

use crate::{Stage, Unavailable};

/// Transfers and handoffs are counted by the leader that ends them, so the sum over all nodes has each once.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    pub committed: u64,
    pub rejected: u64,
    /// Retries that got their first outcome again.
    pub replayed: u64,
    /// From a transfer's arrival at its leader to its answer. It leaves out the network, and earlier attempts.
    pub latency: Histogram,
    /// The times that a client was told to try again.
    pub refusals: BTreeMap<Unavailable, u64>,
    pub splits: u64,
    pub merges: u64,
    pub aborts: u64,
    pub gaps: Histogram,
    pub elections_won: u64,
    pub roster_changes: u64,
    /// The latest that a replica here took part in.
    pub handoffs: Vec<HandoffReport>,
}

/// One handoff, as far as one node has seen it go.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HandoffReport {
    pub handoff: Handoff,
    pub stage: Stage,
    /// Why it was begun or aborted, if that was decided here.
    pub reason: Option<String>,
    /// Since the node first saw it, and since it reached `stage`.
    pub age: Duration,
    pub in_stage: Duration,
    /// From the seal until the activation was heard of: how long nobody served the moving keys.
    pub gap: Option<Duration>,
}

/// Times, counted in fixed buckets so that those of several nodes can be added.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Histogram {
    /// One for each of [`Histogram::BOUNDS_MICROS`], and one for all that is longer.
    pub counts: [u64; Histogram::BOUNDS_MICROS.len() + 1],
    pub sum_micros: u64,
}

impl Histogram {
    pub const BOUNDS_MICROS: [u64; 19] = [
        500, 1_000, 1_500, 2_000, 3_000, 4_000, 6_000, 8_000, 10_000, 15_000, 25_000, 40_000, 60_000, 100_000, 200_000,
        300_000, 500_000, 1_000_000, 2_000_000,
    ];

    pub fn record(&mut self, time: Duration) {
        let micros = time.as_micros() as u64;
        self.counts[Self::BOUNDS_MICROS.partition_point(|&bound| bound < micros)] += 1;
        self.sum_micros += micros;
    }

    pub fn count(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// Adds what `later` has counted since it was `earlier`.
    pub fn add_growth(&mut self, earlier: &Histogram, later: &Histogram) {
        for (count, (earlier, later)) in self.counts.iter_mut().zip(earlier.counts.iter().zip(&later.counts)) {
            *count += later.saturating_sub(*earlier);
        }
        self.sum_micros += later.sum_micros.saturating_sub(earlier.sum_micros);
    }

    /// Estimated as if each bucket's times were evenly spread. It is never more than the last bound.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let (mut rank, mut floor) = (self.count() as f64 * share, 0);
        for (&count, bound) in self.counts.iter().zip(Self::BOUNDS_MICROS) {
            if count > 0 && rank <= count as f64 {
                return Some(Duration::from_micros(floor + ((bound - floor) as f64 * rank / count as f64) as u64));
            }
            (rank, floor) = (rank - count as f64, bound);
        }
        (self.count() > 0).then_some(Duration::from_micros(floor))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_fall_in_the_bucket_of_the_true_one() {
        let (mut latencies, millis) = (Histogram::default(), Duration::from_millis);
        assert_eq!(latencies.quantile(0.5), None);
        (0..98).for_each(|_| latencies.record(millis(3)));
        let earlier = latencies.clone();
        [90, 5_000].into_iter().for_each(|latency| latencies.record(millis(latency)));
        assert_eq!(latencies.quantile(0.49), Some(Duration::from_micros(2_500)));
        assert_eq!([0.99, 1.0].map(|share| latencies.quantile(share)), [Some(millis(100)), Some(millis(2_000))]);

        let mut growth = Histogram::default();
        growth.add_growth(&earlier, &latencies);
        assert_eq!((growth.count(), growth.sum_micros), (2, 5_090_000));
    }
}
