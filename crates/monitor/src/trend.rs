//! Rates and waits over time, from the growth of each node's counts between surveys.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    time::Duration,
};

use serde::Serialize;
use utoipa::ToSchema;
use wire::{Addr, Counters, Histogram};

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
    /// Transfers that got a final "no", each second. Retries of them are not counted.
    pub rejections: f64,
    /// Requests that were told to try again, each second, by reason.
    pub refusals: BTreeMap<&'static str, f64>,
}

impl Point {
    /// From each node's counters at the start and at the end of the interval.
    fn between<'a>(
        nodes: impl Iterator<Item = (&'a Counters, &'a Counters)>,
        interval: Duration,
        receipts: u64,
        at: Duration,
    ) -> Point {
        let (mut waits, mut rejected, mut refused) = (Histogram::default(), 0, BTreeMap::new());
        for (earlier, later) in nodes {
            waits.add_growth(&earlier.latency, &later.latency);
            rejected += later.rejected.saturating_sub(earlier.rejected);
            for (reason, count) in &later.refusals {
                let growth = count.saturating_sub(earlier.refusals.get(reason).copied().unwrap_or(0));
                *refused.entry(reason.into()).or_default() += growth;
            }
        }
        refused.retain(|_, count| *count > 0);
        let a_second = |count: u64| (100.0 * count as f64 / interval.as_secs_f64()).round() / 100.0;
        let [p50_ms, p99_ms] = [0.5, 0.99].map(|share| waits.quantile(share).map(millis));
        Point {
            at_s: millis(at).round() / 1e3,
            rate: a_second(waits.count()).round() as u64,
            p50_ms,
            p99_ms,
            receipts,
            rejections: a_second(rejected),
            refusals: refused.into_iter().map(|(reason, count)| (reason, a_second(count))).collect(),
        }
    }
}

#[derive(Default)]
pub(crate) struct Trend {
    pub points: VecDeque<Point>,
    last: Option<(Duration, HashMap<Addr, Counters>)>,
}

impl Trend {
    /// A node counts only if it answered both surveys, and did not start again between them.
    pub fn add(&mut self, survey: &Survey, receipts: u64, at: Duration) {
        let counters: HashMap<_, _> = survey.up().map(|node| (node.addr.clone(), node.counters.clone())).collect();
        if let Some((then, earlier)) = &self.last {
            let pairs = counters.iter().filter_map(|(node, later)| Some((earlier.get(node)?, later)));
            let pairs = pairs.filter(|(earlier, later)| later.latency.count() >= earlier.latency.count());
            self.points.push_back(Point::between(pairs, at - *then, receipts, at));
        }
        if self.points.len() > POINTS_KEPT {
            self.points.pop_front();
        }
        self.last = Some((at, counters));
    }
}

#[cfg(test)]
mod tests {
    use wire::Unavailable::{Crowded, NoOwner};

    use super::*;

    #[test]
    fn a_point_has_what_all_nodes_rejected_and_refused_in_its_interval_only() {
        let counted = |rejected, refusals: &[_]| Counters {
            rejected,
            refusals: refusals.iter().copied().collect(),
            ..Counters::default()
        };
        let one = (counted(10, &[(NoOwner, 5), (Crowded, 7)]), counted(11, &[(NoOwner, 8), (Crowded, 7)]));
        let other = (counted(0, &[]), counted(2, &[(NoOwner, 2)]));
        let nodes = [(&one.0, &one.1), (&other.0, &other.1)].into_iter();
        let point = Point::between(nodes, Duration::from_secs(2), 0, Duration::ZERO);
        assert_eq!((point.rejections, point.refusals), (1.5, [("no_owner", 2.5)].into()));
    }
}
