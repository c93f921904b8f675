//! Keys that are not UUIDv7s, which the binary port once took.

use std::path::Path;

use client::{PayError, Wait};
use ledger::{Hold, Lifetime, Transfer, TransferId, UsedKey};
use serde_json::json;

use crate::{
    backups::said,
    harness::{Bench, top_up, wallet},
    samples::restore,
};

const FARE: &str = "019b76da-a800-4c3e-9d41-5be0a6f2c917";
const HOLD: &str = "019b76da-a800-4c3e-9d41-5be0a6f2c918";

fn id(key: &str) -> TransferId {
    key.parse::<UsedKey>().unwrap().0
}

#[test]
fn the_binary_port_refuses_a_new_key_that_http_would() {
    let bench = Bench::start(1);
    bench.pay(1);
    let transfer = Transfer { id: id(FARE), ..top_up() };
    let paid = bench.runtime.block_on(bench.client.transfer(transfer, Wait::Settled));
    assert!(matches!(&paid, Err(PayError::Invalid(why)) if why.contains("UUIDv7")), "{paid:?}");
    let hold = Hold { id: id(HOLD), account: wallet(), amount: transfer.amount, expires_in: Lifetime::MAX };
    let held = bench.runtime.block_on(bench.client.hold(hold));
    assert!(matches!(held, Err(PayError::Invalid(_))), "{held:?}");
    assert_eq!(bench.balance(), 1);
}

/// In this backup of format 2, account 1001 had 1,000. It has paid 100 to 9001 under `FARE`, and held 500 under `HOLD`.
#[test]
fn what_an_earlier_version_took_under_such_keys_is_looked_up_retried_refunded_and_released() {
    let bench = restore(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/keys-of-version-4"));
    let http = |request: &str, body: &str| bench.http(0, &bench.cluster.admin, request, body);
    assert_eq!(http(&format!("GET /v1/accounts/1001/transfers/{FARE}"), "").0, 200);
    said(bench.run(["transfer", "1001", FARE]));

    let fare = Transfer { id: id(FARE), from: wallet(), to: 9001.into(), amount: 100.try_into().unwrap() };
    assert!(bench.runtime.block_on(bench.client.transfer(fare, Wait::Settled)).unwrap().replayed);
    let refund = json!({ "from": "9001", "to": "1001", "amount": 100, "refund_of": FARE });
    assert_eq!(http("POST /v1/transfers", &refund.to_string()).0, 201);

    assert_eq!(http(&format!("DELETE /v1/accounts/1001/holds/{HOLD}"), "").0, 204);
    said(bench.run(["release-hold", "1001", HOLD]));
    assert_eq!(http("GET /v1/accounts/1001", "").1["available"], 1000);
}
