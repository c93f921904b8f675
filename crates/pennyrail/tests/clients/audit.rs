//! The audit, by HTTP and on the command line.

use std::thread;

use rustix::process::Signal;
use serde_json::json;

use crate::up::{SUPPLY, Up, eventually, new_key};

#[test]
#[ignore = "long"]
fn it_adds_up_while_money_and_keys_move() {
    let up = Up::with_accounts(2, 100);
    thread::scope(|scope| {
        let payments = scope.spawn(|| {
            for payer in (1..100).cycle().take(300) {
                up.pay(&new_key(), payer, payer + 1, 1);
            }
        });
        let handoffs = scope.spawn(|| {
            up.reshape("split", "1", &["0", "10", "11"]);
            up.reshape("merge", "11", &["0", "1"]);
        });
        while !payments.is_finished() || !handoffs.is_finished() {
            let answer = eventually("an audit is answered", || Some(up.get("/v1/audit")).filter(|it| it.status != 503));
            let [balances, in_flight] = ["balances", "in_flight"].map(|it| answer.body["currencies"][0][it].as_u64());
            assert_eq!(balances.zip(in_flight).map(|(a, b)| a + b), Some(SUPPLY), "{answer:?}");
        }
    });

    let at_rest = json!([{ "code": "PNY", "supply": SUPPLY, "balances": SUPPLY, "in_flight": 0, "customers": 10_000, "balanced": true }]);
    eventually("nothing is in flight", || (up.get("/v1/audit").body["currencies"] == at_rest).then_some(()));
    assert_eq!(
        up.says("audit"),
        format!("PNY: supply {SUPPLY} = {SUPPLY} in accounts + 0 in flight\nPNY: customers hold 10000\n")
    );
}

#[test]
#[ignore = "long"]
fn it_names_the_shards_that_it_cannot_reach() {
    let mut up = Up::with_accounts(2, 1);
    let secret = std::fs::read_to_string(up.path("credentials/node/secret")).unwrap().trim().to_owned();
    up.wait_for_shards(&["0", "1"]);
    [1, 2].into_iter().for_each(|node| up.signal(node, Signal::STOP));
    let unchecked = up.request(0, "GET", "/v1/audit", None, "");
    let token = std::mem::replace(&mut up.token, secret);
    let answer = up.request(0, "GET", "/v1/audit", None, "");
    [1, 2].into_iter().for_each(|node| up.signal(node, Signal::CONT));

    // A node that cannot check a token tells it nothing of the shards.
    unchecked.assert_problem(503, "unavailable");
    assert!(unchecked.body["detail"].as_str().unwrap().contains("[*]"), "{unchecked:?}");
    answer.assert_problem(503, "unavailable");
    assert!(answer.body["detail"].as_str().unwrap().contains("[0*, 1*]"), "{answer:?}");
    up.token = token;
    eventually("it is answered again", || (up.get("/v1/audit").status == 200).then_some(()));
}
