//! Fault drills beside a store with real delays, which is what `pennyrail drill` gives them by default.
//!
//! While a replica is away, each commit and each election still waits for that store. So these runs may miss a time limit that the
//! same drill keeps beside a folder, by a few seconds. Nothing else is excused.

use std::{fs, path::Path};

use serde_json::{Value, json};

use crate::{SHORT, drill, known_bugs::may_fail_with};

const LATE: &str = "a time limit was missed";
/// As much as the known issues give for bug 505.
const MAX_OVERRUN_MS: f64 = 3_000.0;

/// Fails unless every answer was right and every event landed. Gives the report.
pub fn assert_safe(dir: &Path, arguments: &str) -> Value {
    let output = drill(dir, &format!("{arguments} --report report.json")).output().unwrap();
    let said = String::from_utf8_lossy(&[output.stderr, output.stdout].concat()).into_owned();
    let report: Value = serde_json::from_slice(&fs::read(dir.join("report.json")).unwrap()).expect(&said);

    let is_of_time = |promise: &Value| promise["promise"] == "progress" || promise["promise"] == "isolated";
    let promises = report["promises"].as_array().unwrap();
    assert!(promises.iter().all(|promise| promise["held"] == true || is_of_time(promise)), "{said}");
    assert_eq!((&report["events_missed"], &report["expectations_unmet"]), (&json!([]), &json!([])), "{said}");
    report
}

/// Asserts the time limits too, as those of an open bug, which may miss them by `max_overrun_ms` at most.
pub fn allow_lateness(report: &Value, max_overrun_ms: f64) {
    let overrun = report["longest_overrun_ms"].as_f64().unwrap();
    assert!(overrun <= max_overrun_ms, "a call was {overrun} ms over its limit: {}", report["violations"]);
    may_fail_with(LATE, || assert!(report["passed"] == true, "{LATE}: {}", report["violations"]));
}

fn assert_safe_and_perhaps_timely(scenario: &str, flags: &str) {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("scenario.toml"), scenario).unwrap();
    let report = assert_safe(dir.path(), &format!("scenario.toml{flags}"));
    assert!(report["store_requests"].as_u64() > Some(100), "the drill had no slow store");
    allow_lateness(&report, MAX_OVERRUN_MS);
}

#[test]
#[ignore = "long"]
fn known_bug_505_every_kind_of_machine_failure_keeps_its_time_limit() {
    assert_safe_and_perhaps_timely(include_str!("../../../../scenarios/broken-machines.toml"), "");
}

#[test]
#[ignore = "long"]
fn known_bug_505_dead_shards_delay_no_other() {
    assert_safe_and_perhaps_timely(include_str!("../../../../scenarios/dead-shards.toml"), "");
}

#[test]
#[ignore = "long"]
fn known_bug_505_handoffs_keep_their_time_limit_while_retries_are_answered_from_the_archive() {
    assert_safe_and_perhaps_timely(include_str!("../../../../scenarios/forgetful.toml"), "");
}

#[test]
#[ignore = "long"]
fn known_bug_505_handoffs_keep_their_time_limit_while_first_attempts_are_looked_up_in_the_archive() {
    assert_safe_and_perhaps_timely(include_str!("../../../../scenarios/late-keys.toml"), "");
}

#[test]
#[ignore = "long"]
fn known_bug_505_the_wallets_operations_keep_their_time_limits() {
    assert_safe_and_perhaps_timely(include_str!("../../../../scenarios/wallet.toml"), " --http");
}

#[test]
#[ignore = "long"]
fn known_bug_505_a_power_cut_in_a_handoff_keeps_its_time_limit() {
    let power_cut = "[[event]]\nat = 4\ndo = 'reboot'\non = 'all'\nwhen = 'sealed'\nfor = 1";
    assert_safe_and_perhaps_timely(&format!("{SHORT}{power_cut}"), "");
}
