//! Measures how a node's work grows with the load that it leads.
//!
//! Much of a leader's time goes on log entries, syncs and wake-ups, which cost the same however little they carry. A split does
//! not divide that part, but adds as much again. So a forecast scales only the rest.

use std::collections::{BTreeMap, VecDeque};

use crate::params::{CURVE_SAMPLES, MIN_CURVE_RISE, MIN_GROWING_SHARE};

/// The node's latest samples, for each doubling of the load at which it has been seen.
#[derive(Default)]
pub(crate) struct LoadCurve(BTreeMap<Option<u32>, VecDeque<Point>>);

#[derive(Clone, Copy)]
struct Point {
    ops: f32,
    utilization: f32,
}

impl Point {
    /// The mean of the samples, without the dearest of several. A steep rise leaves only two or three in each doubling,
    /// so one that caught other work would hide much of the slope.
    fn typical(samples: &VecDeque<Point>) -> Point {
        let cost = |sample: &Point| sample.utilization / sample.ops.max(1.0);
        let mut kept = Vec::from_iter(samples);
        kept.sort_by(|one, other| cost(one).total_cmp(&cost(other)));
        kept.truncate((samples.len() - 1).max(1));
        let mean = |figure: fn(&&Point) -> f32| kept.iter().map(figure).sum::<f32>() / kept.len() as f32;
        Point { ops: mean(|it| it.ops), utilization: mean(|it| it.utilization) }
    }
}

impl LoadCurve {
    pub fn record(&mut self, ops: u32, utilization: f32) {
        let samples = self.0.entry(ops.checked_ilog2()).or_default();
        samples.push_front(Point { ops: ops as f32, utilization });
        samples.truncate(CURVE_SAMPLES);
    }

    /// The most utilization that this load could cause, going by the nearest below it.
    pub fn estimate(&self, ops: u32) -> Option<f32> {
        let (_, samples) = self.0.range(Some(0)..=Some(ops.checked_ilog2()?)).next_back()?;
        let near = Point::typical(samples);
        Some(near.utilization * (ops as f32 / near.ops).max(1.0))
    }

    /// The share of the node's work at this load that grows in proportion to it. None until it has seen a much lighter one.
    pub fn growing_share(&self, ops: u32) -> Option<f32> {
        let mut lighter = self.0.range(..=ops.checked_ilog2()).rev().map(|(_, samples)| Point::typical(samples));
        let high = lighter.next().filter(|high| high.utilization > 0.0)?;
        let low = lighter.find(|low| low.ops * MIN_CURVE_RISE <= high.ops)?;
        let slope = (high.utilization - low.utilization).max(0.0) / (high.ops - low.ops);
        let ops = high.ops.max(ops as f32);
        Some((slope * ops / (high.utilization + slope * (ops - high.ops))).clamp(MIN_GROWING_SHARE, 1.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_sample_that_caught_other_work_does_not_flatten_a_steep_rise() {
        let mut curve = LoadCurve::default();
        curve.record(1_050, 0.2);
        for ops in (1_400..4_000).step_by(400) {
            curve.record(ops, 0.04 + ops as f32 * 0.000_04);
        }
        let share = curve.growing_share(4_000).unwrap();
        assert!((share - 0.8).abs() < 0.01, "{share}");
    }
}
