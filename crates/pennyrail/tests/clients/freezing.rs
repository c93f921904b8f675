//! A lost card, over HTTP and from the command line.

use serde_json::json;

use crate::up::{Up, new_key};

#[test]
fn a_lost_card_stops_paying_through_a_split_and_a_restart() {
    let mut up = Up::with_accounts(1, 2);
    let patch = |up: &Up, body| up.send("PATCH", "/v1/accounts/1", body);
    let (earlier, refused) = (new_key(), new_key());
    assert_eq!(up.pay(&earlier, 1, 2, 30).status, 201);

    for bad in [json!({"frozen": true}), json!({"frozen": 1, "version": 0}), json!({"frozen": true, "version": -1})] {
        patch(&up, bad).assert_problem(400, "invalid_request");
    }
    let freeze = json!({"frozen": true, "version": 0});
    up.send("PATCH", "/v1/accounts/9", freeze.clone()).assert_problem(404, "account_not_found");
    let frozen = patch(&up, freeze.clone());
    assert_eq!((frozen.status, &frozen.body["frozen"], &frozen.body["version"]), (200, &json!(true), &json!(1)));
    assert_eq!(frozen.body, up.get("/v1/accounts/1").body);
    patch(&up, freeze).assert_problem(409, "version_mismatch");

    up.reshape("split", "", &["0", "1"]);
    up.restart(2);
    up.pay(&refused, 1, 2, 30).assert_problem(422, "account_frozen");
    assert!(up.pay(&earlier, 1, 2, 30).is_replayed());
    assert_eq!(up.pay(&new_key(), 2, 1, 5).status, 201);
    assert_eq!(up.says("balance 1"), "75 PNY, frozen\n");

    assert_eq!(up.says("thaw 1"), "account 1 is thawed, at version 2\n");
    up.pay(&refused, 1, 2, 30).assert_problem(422, "account_frozen");
    assert_eq!(up.pay(&new_key(), 1, 2, 30).status, 201);
    assert_eq!(up.says("freeze 1 --if-version 2"), "account 1 is frozen, at version 3\n");
    patch(&up, json!({"frozen": false, "version": 1})).assert_problem(409, "version_mismatch");
}

#[test]
fn a_repeat_over_http_is_recognised_by_a_key_of_any_text() {
    let up = Up::with_accounts(1, 1);
    let freeze =
        |node, key| up.request(node, "PATCH", "/v1/accounts/1", Some(key), r#"{"frozen": true, "version": 0}"#);
    assert_eq!([freeze(0, "a gateway's").status, freeze(1, "a gateway's").status], [200, 200]);
    freeze(1, "a rival's").assert_problem(409, "version_mismatch");
}
