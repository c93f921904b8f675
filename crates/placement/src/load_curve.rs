//! Measures how a node's work grows with the load that it leads.
//!
//! Much of a leader's time goes on log entries, syncs and wake-ups, which cost the same however little they carry. A split does
//! not divide that part, but adds as much again. So a forecast scales only the rest.

use std::collections::BTreeMap;

use crate::params::{CURVE_SAMPLES, MIN_CURVE_RISE, MIN_GROWING_SHARE};

/// The node's mean load and utilization, for each doubling of the load at which it has been seen.
#[derive(Default)]
pub(crate) struct LoadCurve(BTreeMap<Option<u32>, Point>);

#[derive(Clone, Copy, Default)]
struct Point {
    ops: f32,
    utilization: f32,
    samples: u32,
}

impl LoadCurve {
    pub fn record(&mut self, ops: u32, utilization: f32) {
        let point = self.0.entry(ops.checked_ilog2()).or_default();
        point.samples = CURVE_SAMPLES.min(point.samples + 1);
        point.ops += (ops as f32 - point.ops) / point.samples as f32;
        point.utilization += (utilization - point.utilization) / point.samples as f32;
    }

    /// The most utilization that this load could cause, going by the nearest below it.
    pub fn estimate(&self, ops: u32) -> Option<f32> {
        let (_, near) = self.0.range(Some(0)..=Some(ops.checked_ilog2()?)).next_back()?;
        Some(near.utilization * (ops as f32 / near.ops).max(1.0))
    }

    /// The share of the node's work at this load that grows in proportion to it. None until it has seen a much lighter one.
    pub fn growing_share(&self, ops: u32) -> Option<f32> {
        let mut lighter = self.0.range(..=ops.checked_ilog2()).rev().map(|(_, point)| point);
        let high = lighter.next().filter(|high| high.utilization > 0.0)?;
        let low = lighter.find(|low| low.ops * MIN_CURVE_RISE <= high.ops)?;
        let slope = (high.utilization - low.utilization).max(0.0) / (high.ops - low.ops);
        let ops = high.ops.max(ops as f32);
        Some((slope * ops / (high.utilization + slope * (ops - high.ops))).clamp(MIN_GROWING_SHARE, 1.0))
    }
}
