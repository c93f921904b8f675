//! Rate and wait over time, from the growth of each node's counts between surveys.

use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};

use serde::Serialize;
use utoipa::ToSchema;
use wire::{Addr, Histogram};

use crate::{Survey, millis};

const POINTS_KEPT: usize = 300;

/// The whole cluster, between one survey and the next.
#[derive(Clone, Debug, PartialEq, Serialize, ToSchema)]
pub struct Point {
    /// When it ended, in seconds from any fixed moment.
    pub at_s: f64,
    /// Transfers answered each second.
    pub rate: u64,
    /// Their wait at the leader. Null if there were none.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Credits in flight at its end.
    pub receipts: u64,
}

#[derive(Default)]
pub(crate) struct Trend {
    pub points: VecDeque<Point>,
    last: Option<(Duration, HashMap<Addr, Histogram>)>,
}

impl Trend {
    /// A node counts only if it answered both surveys, and did not start again between them.
    pub fn add(&mut self, survey: &Survey, receipts: u64, at: Duration) {
        let latencies: HashMap<_, _> =
            survey.up().map(|node| (node.addr.clone(), node.counters.latency.clone())).collect();
        if let Some((then, earlier)) = &self.last {
            let mut growth = Histogram::default();
            for (earlier, later) in latencies.iter().filter_map(|(node, later)| Some((earlier.get(node)?, later))) {
                if later.count() >= earlier.count() {
                    growth.add_growth(earlier, later);
                }
            }
            let rate = (growth.count() as f64 / (at - *then).as_secs_f64()).round() as u64;
            let [p50_ms, p99_ms] = [0.5, 0.99].map(|share| growth.quantile(share).map(millis));
            self.points.push_back(Point { at_s: millis(at).round() / 1e3, rate, p50_ms, p99_ms, receipts });
        }
        if self.points.len() > POINTS_KEPT {
            self.points.pop_front();
        }
        self.last = Some((at, latencies));
    }
}
