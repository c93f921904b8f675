//! Overloads of three nodes that share one core. They judge speed, so they need `--release` and four idle cores.

use std::fs;

use rustix::thread::{CpuSet, sched_getaffinity};
use serde_json::Value;

use crate::report;

fn play(scenario: &str) -> Value {
    let (dir, allowed) = (tempfile::tempdir().unwrap(), sched_getaffinity(None).unwrap());
    fs::write(dir.path().join("overload.toml"), scenario).unwrap();
    let others = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).skip(1).map(|core| core.to_string());
    report(dir.path(), &format!("overload.toml --tls --http --client-cores {}", Vec::from_iter(others).join(",")), true)
}

fn slowest_second(report: &Value, from: usize, figure: &str) -> f64 {
    report["series"].as_array().unwrap()[from..].iter().filter_map(|it| it[figure].as_f64()).fold(0.0, f64::max)
}

/// Whether it shows depends on the machine.
#[test]
#[ignore = "needs four idle cores"]
fn by_hand_known_bug_2190_a_crowd_is_served_within_ten_seconds_of_a_stall() {
    let p99 = slowest_second(&play(include_str!("../../../../scenarios/one-core-stall.toml")), 21, "p99_ms");
    assert!(p99 < 1000.0, "the p99 was still {p99} ms");
}

#[test]
#[ignore = "needs four idle cores"]
#[should_panic(expected = "a payment waited")]
fn by_hand_known_bug_2191_no_payment_waits_twice_as_long_as_the_worst_seconds_median() {
    let report = play(include_str!("../../../../scenarios/one-core-overload.toml"));
    let (longest, median) = (report["longest_wait_ms"].as_f64().unwrap(), slowest_second(&report, 0, "p50_ms"));
    assert!(longest < 2.0 * median, "a payment waited {longest} ms, and the worst median was {median}");
}
