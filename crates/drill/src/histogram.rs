//! A histogram of waits, and its percentiles.

use std::time::Duration;

use check::Time;
use hdrhistogram::Histogram;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
    pub count: u64,
}

/// Waits in microseconds, each rounded up by a thousandth at most. An empty one takes no memory.
#[derive(Clone, Default)]
pub struct Latencies(Option<Histogram<u64>>);

impl Latencies {
    pub fn record(&mut self, wait: Duration) {
        self.histogram().record(Time::from(wait).0).expect("the histogram grows as needed");
    }

    pub fn add(&mut self, other: &Latencies) {
        other.0.iter().for_each(|other| *self.histogram() += other);
    }

    fn histogram(&mut self) -> &mut Histogram<u64> {
        self.0.get_or_insert_with(|| Histogram::new(3).expect("3 digits are allowed"))
    }

    pub fn in_ms(&self) -> Percentiles {
        let Some(histogram) = &self.0 else { return Percentiles::default() };
        let at = |quantile| histogram.value_at_quantile(quantile) as f64 / 1e3;
        Percentiles { p50: at(0.5), p99: at(0.99), p999: at(0.999), max: at(1.0), count: histogram.len() }
    }

    /// The share of them that were longer than this.
    pub fn share_over(&self, wait: Duration) -> f64 {
        self.0.as_ref().map_or(0.0, |histogram| 1.0 - histogram.quantile_below(Time::from(wait).0))
    }

    pub fn sum<'a>(parts: impl IntoIterator<Item = &'a Latencies>) -> Latencies {
        let mut sum = Latencies::default();
        parts.into_iter().for_each(|part| sum.add(part));
        sum
    }
}
