//! How soon after each fault the p99 of a second was back, and stayed back until the next fault or the end.

use std::{collections::BTreeSet, ops::Range, time::Duration};

use serde::Serialize;

use super::Tally;
use crate::{clock::seconds, conduct::Occurrence};

/// The old p99 is the median of those of so many seconds before the fault, which an earlier fault does not raise.
const SECONDS_BEFORE: usize = 10;

/// A tap at a fare gate must be answered within this, in milliseconds.
const TAP_MS: f64 = super::latencies::TAP.as_millis() as f64;

/// A commit that takes longer than this counts as late.
const LATE: Duration = Duration::from_millis(100);

#[derive(Debug, Serialize)]
pub struct Recovery {
    /// The second in which one or more faults landed.
    pub second: usize,
    pub p99_before_ms: f64,
    /// Counted from the start of that second. Null if the last second before the next fault, or the end, was still over.
    pub under_300_ms_after_s: Option<usize>,
    pub within_twice_after_s: Option<usize>,
    /// The seconds' worth of commits that were late, until the next fault or the end.
    pub late_s: f64,
}

pub fn recoveries(occurrences: &[Occurrence], tally: &Tally) -> Vec<Recovery> {
    let faults = occurrences.iter().filter(|it| it.is_fault).filter_map(|it| it.fired);
    let starts = BTreeSet::from_iter(faults.map(|fired| seconds(fired) as usize));
    let p99s = Vec::from_iter(tally.seconds.iter().map(|second| second.commit.in_ms().p99));
    let recovery = |(&second, end): (&usize, usize)| {
        let mut before = Vec::from_iter(p99s.iter().take(second).rev().take(SECONDS_BEFORE).copied());
        before.sort_by(f64::total_cmp);
        let p99_before_ms = before.get(before.len() / 2).copied().unwrap_or_default();
        let [under_300_ms_after_s, within_twice_after_s] =
            [TAP_MS, 2.0 * p99_before_ms].map(|limit| back_after(&p99s, second..end, limit));
        let late_s = tally.seconds.iter().take(end).skip(second).map(|it| it.commit.share_over(LATE)).sum();
        Recovery { second, p99_before_ms, under_300_ms_after_s, within_twice_after_s, late_s }
    };
    starts.iter().zip(starts.iter().copied().skip(1).chain([p99s.len()])).map(recovery).collect()
}

fn back_after(p99s: &[f64], seconds: Range<usize>, limit: f64) -> Option<usize> {
    let p99s = p99s.get(seconds)?;
    Some(p99s.iter().rposition(|&p99| p99 > limit).map_or(0, |last| last + 1)).filter(|&after| after < p99s.len())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_p99_is_back_only_once_it_stays_back() {
        let p99s = [5.0, 900.0, 5.0, 40.0, 5.0, 20.0];
        assert_eq!([1e3, 300.0, 30.0, 10.0].map(|it| back_after(&p99s, 1..6, it)), [Some(0), Some(1), Some(3), None]);
    }
}
