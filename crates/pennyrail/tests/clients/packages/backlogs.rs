//! Calls that come faster than a package can send them.

use serde_json::json;

use super::{Driver, LONG, Language, driver, gathering::at_once};
use crate::up::Up;

in_each_language![a_burst_of_reads_is_answered];

fn a_burst_of_reads_is_answered(language: Language) {
    let up = Up::with_accounts(1, 1);
    let mut package = Driver::start(language, &[up.url(0)], &up.token, 2 * LONG);
    let accounts = at_once(&mut package, &vec![json!(["account", "1"]); 30_000]);
    assert_eq!(accounts.iter().filter(|account| account["balance"] != 100).count(), 0);
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_python_client_works_off_a_backlog() {
    assert!(driver::python("clients/python/tests/backlog.py").status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn an_async_clients_stuck_reads_and_look_ups_hold_up_no_other_though_it_has_few_files() {
    assert!(driver::python("clients/python/tests/backlog.py").arg("--gathered").status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
#[should_panic(expected = "it was held up")]
fn known_bug_367_an_async_clients_stuck_statements_hold_up_no_fresh_one() {
    let status = driver::python("clients/python/tests/backlog.py").arg("--few-files").status().unwrap();
    assert!(status.success(), "it was held up");
}
