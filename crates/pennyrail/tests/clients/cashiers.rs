//! Top-ups from cashiers, over HTTP and the command line.

use std::fs;

use client::AccountId;
use serde_json::json;

use crate::{
    history::wait_until_forgotten,
    up::{Up, new_key},
};

#[test]
fn a_top_up_is_paid_once_through_splits_and_though_its_cashier_runs_dry() {
    let up = Up::start(1);
    up.says("currency PNY 1000000");
    up.says("open 1001 PNY");
    let refill = |balance: u64| {
        let read = up.get("/v1/currencies/PNY/cashiers/version").body;
        let path = format!("/v1/currencies/PNY/cashiers?version={}", read["version"].as_str().unwrap());
        up.send("PUT", &path, json!({ "balance": balance }))
    };
    let top_up = |key: &str| up.pay(key, "cashier:PNY", 1001, 60);
    top_up(&new_key()).assert_problem(422, "unknown_account");
    assert_eq!(refill(100).body, json!({ "cashiers": 1024, "lowest": 0, "drawn": 102_400, "returned": 0 }));

    let (paid, dry) = (new_key(), new_key());
    let first = top_up(&paid);
    assert_eq!((first.status, &first.body["balance"]), (201, &json!(40)));
    let rejected = top_up(&dry);
    rejected.assert_problem(422, "insufficient_funds");
    assert_eq!(rejected.headers["idempotency-key"], dry);

    up.reshape("split", "", &["0", "1"]);
    up.reshape("split", "1", &["0", "10", "11"]);
    assert_eq!(refill(100).body, json!({ "cashiers": 1024, "lowest": 40, "drawn": 60, "returned": 0 }));
    let again = top_up(&paid);
    assert_eq!((again.is_replayed(), &again.body), (true, &first.body));
    top_up(&dry).assert_problem(422, "insufficient_funds");
    assert!(up.says(&format!("pay cashier:PNY 1001 60 --key {paid}")).starts_with("already paid"));
    assert_eq!(up.balance(1001), 60);

    let detail = |answer: crate::up::Answer| answer.body["detail"].as_str().unwrap().to_owned();
    let conflict = detail(up.pay(&paid, "cashier:PNY", 1001, 61));
    let payer = conflict.rsplit(' ').next().unwrap();
    assert_eq!(up.get(&format!("/v1/accounts/{payer}/transfers/{paid}")).body["amount"], 60, "{conflict}");
    assert!(detail(up.get(&format!("/v1/accounts/cashier:PNY/transfers/{paid}"))).contains("the cashier's own id"));

    let batch = json!({ "transfers": [{ "id": new_key(), "from": "cashier:PNY", "to": "1001", "amount": 5 }] });
    let outcome = &up.send("POST", "/v1/transfers/batch", batch).body["outcomes"][0];
    assert_eq!(outcome["transfer"]["from"], first.body["from"]);

    refill(1_000).assert_problem(409, "conflict");
    up.says("cashiers PNY 0");
    assert_eq!(up.says("balance reserve:PNY"), "999935 PNY\n");
}

#[test]
#[ignore = "long"]
fn a_refill_needs_the_archive_only_to_shut_out_one_that_has_failed() {
    let up = Up::start_with(2, vec![("PENNYRAIL_RETRY_WINDOW", "500ms".into())]);
    up.says("currency PNY 1000000");
    up.says("cashiers PNY 100");
    let (archive, away) = (up.path("archive"), up.path("away"));
    wait_until_forgotten(&up);
    fs::rename(&archive, &away).unwrap();
    up.says("cashiers PNY 200");
    assert!(!up.run("cashiers PNY 1000").status.success());
    up.says("cashiers PNY 50");
    fs::rename(&away, &archive).unwrap();

    // The logbook is left as by a refill that was killed.
    let logbook = AccountId::logbook("PNY".parse().unwrap());
    up.says(&format!("freeze {logbook}"));
    wait_until_forgotten(&up);
    up.says("cashiers PNY 0");
    assert_eq!(up.says("balance reserve:PNY"), "1000000 PNY\n");
    assert_eq!(up.get(&format!("/v1/accounts/{logbook}")).body["frozen"], false);
}
