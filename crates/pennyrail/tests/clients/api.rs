//! The HTTP API.

use serde_json::json;

use crate::up::{NODES, SUPPLY, Up, eventually, new_key};

#[test]
fn money_moves_once_through_any_node() {
    let up = Up::start(4);
    for node in 0..NODES {
        assert_eq!(up.request(node, "GET", "/healthz", None, "").body["node"], format!("n{}", node + 1));
    }
    let issue = || up.send("PUT", "/v1/currencies/PNY", json!({ "supply": 5000 }));
    let (created, again) = (issue(), issue());
    assert_eq!((created.status, again.status, &again.body), (201, 200, &created.body));
    let reserve = created.body["reserve"].as_str().unwrap();

    let uuid = "0a1b2c3d-0000-4000-8000-00000000beef";
    for account in ["1001", "1002", "1003", uuid] {
        let open = || up.send("PUT", &format!("/v1/accounts/{account}"), json!({ "currency": "PNY" })).status;
        assert_eq!((open(), open()), (201, 200));

        let key = new_key();
        let (paid, again) = (up.pay(&key, reserve, account, 250), up.pay(&key, reserve, account, 250));
        assert_eq!((paid.status, &paid.body["id"], &paid.body["status"]), (201, &json!(key), &json!("settled")));
        assert_eq!((again.status, again.is_replayed(), &again.body), (201, true, &paid.body));
        let read = up.get(&format!("/v1/accounts/{account}")).body;
        assert_eq!((&read["id"], &read["currency"], &read["balance"]), (&json!(account), &json!("PNY"), &json!(250)));
    }
    assert_eq!(up.get(&format!("/v1/accounts/{reserve}")).body["balance"], 4000);
    // The example in docs/concepts/accounts-and-transfers.md.
    assert_eq!(up.get("/v1/accounts/1001").body["key"], "dcd5b6702d42b3f2");

    let body = r#"{"from": "1001", "to": "1002", "amount": 50, "wait": "committed"}"#;
    assert_eq!(up.request(0, "POST", "/v1/transfers", Some(&new_key()), body).body["status"], "committed");
    assert_eq!(up.balance(1001), 200);
    eventually("the credit arrives", || (up.balance(1002) == 300).then_some(()));

    assert!(up.get("/openapi.json").body["paths"]["/v1/transfers"]["post"].is_object());
}

#[test]
fn bad_input_is_explained_and_moves_no_money() {
    let up = Up::with_accounts(4, 2);
    up.says("currency EUR 1000");
    up.says("open 3 EUR");

    let post = |key: Option<&str>, body: &str| up.request(0, "POST", "/v1/transfers", key, body);
    for amount in ["0", "-5", "2.5", "9007199254740992", "1e400", "\"5\""] {
        let body = format!(r#"{{"from": "1", "to": "2", "amount": {amount}}}"#);
        post(Some(&new_key()), &body).assert_problem(400, "invalid_request");
    }
    for body in ["", "{", "[]", r#"{"from": "1", "to": "2"}"#, r#"{"from": "one", "to": "2", "amount": 5}"#] {
        post(Some(&new_key()), body).assert_problem(400, "invalid_request");
    }
    post(None, r#"{"from": "1", "to": "2", "amount": 5}"#).assert_problem(400, "invalid_request");
    post(Some(&new_key()), &" ".repeat(20_000)).assert_problem(413, "body_too_large");
    up.pay("order-17", 1, 2, 5).assert_problem(400, "invalid_request");
    up.pay(&new_key(), 1, 1, 5).assert_problem(400, "invalid_request");
    up.pay(&new_key(), 1, 3, 5).assert_problem(422, "currency_mismatch");
    // Enough unknown accounts that some share the payer's shard and some do not.
    for unknown in 100..116 {
        up.pay(&new_key(), 1, unknown, 5).assert_problem(422, "unknown_account");
        up.pay(&new_key(), unknown, 1, 5).assert_problem(422, "unknown_account");
    }
    let key = new_key();
    up.pay(&key, 1, 2, 101).assert_problem(422, "insufficient_funds");
    up.pay(&key, 1, 2, 5).assert_problem(422, "idempotency_conflict");
    // A key that would block its payer for years is not rejected for good, since the wrong clock may be ours.
    up.pay("0fffffff-ffff-7000-8000-000000000000", 1, 2, 5).assert_problem(409, "id_in_future");

    up.get("/v1/accounts/99").assert_problem(404, "account_not_found");
    up.get("/v1/accounts/-1").assert_problem(400, "invalid_request");
    up.get("/v1/accounts/%ff").assert_problem(400, "invalid_request");
    up.get("/v2").assert_problem(404, "not_found");
    up.get("/v1/transfers").assert_problem(405, "method_not_allowed");
    up.send("PUT", "/v1/accounts/1", json!({ "currency": "EUR" })).assert_problem(409, "conflict");
    up.send("PUT", "/v1/accounts/4", json!({ "currency": "GBP" })).assert_problem(422, "unknown_currency");
    let reserve = ledger::AccountId::reserve("GBP".parse().unwrap());
    up.send("PUT", &format!("/v1/accounts/{reserve}"), json!({ "currency": "PNY" }))
        .assert_problem(400, "invalid_request");
    up.send("PUT", "/v1/currencies/PNY", json!({ "supply": SUPPLY + 1 })).assert_problem(409, "conflict");
    up.send("PUT", "/v1/currencies/pny", json!({ "supply": 1 })).assert_problem(400, "invalid_request");
    up.send("POST", "/v1/shards/split", json!({ "prefix": "012" })).assert_problem(400, "invalid_request");
    for (how, prefix) in [("split", "0"), ("split", "000"), ("merge", ""), ("merge", "1"), ("merge", "000")] {
        up.send("POST", &format!("/v1/shards/{how}"), json!({ "prefix": prefix })).assert_problem(409, "conflict");
    }

    assert_eq!([1, 2, 3].map(|account| up.balance(account)), [100, 100, 0]);
    up.wait_for_shards(&["00", "01", "10", "11"]);
}

#[test]
fn no_error_to_a_retry_of_a_paid_transfer_advises_another_key() {
    let (up, key) = (Up::with_accounts(1, 2), new_key());
    assert_eq!(up.pay(&key, 1, 2, 5).status, 201);

    let (good, doubled) = (r#"{"from": "1", "to": "2", "amount": 5}"#, format!("{key}, {key}"));
    for (key, body) in [
        (Some(&key), r#"{"from": "1", "to": "2", "amount": 5, "memo": "fare"}"#),
        (Some(&key), r#"{"from": "1", "to": "2", "amount": 5, "wait": "soon"}"#),
        (Some(&key), r#"{"from": "1", "to": "1", "amount": 5}"#),
        (Some(&key), &good[..20]),
        (Some(&doubled), good),
        (None, good),
    ] {
        let answer = up.request(0, "POST", "/v1/transfers", key.map(String::as_str), body);
        answer.assert_problem(400, "invalid_request");
        let detail = answer.body["detail"].as_str().unwrap();
        let offers_a_key = detail.split_whitespace().any(|word| word.parse::<ledger::TransferId>().is_ok());
        assert!(detail.contains("with the same key") && !offers_a_key, "{detail}");
    }

    let conflict = up.pay(&key, 1, 2, 6);
    conflict.assert_problem(422, "idempotency_conflict");
    let detail = conflict.body["detail"].as_str().unwrap();
    assert!(detail.contains("may have been paid") && detail.contains("look it up"), "{detail}");
    assert_eq!(up.get(&format!("/v1/accounts/1/transfers/{key}")).body["amount"], 5);
    assert_eq!(up.balance(1), 95);
}

#[test]
#[ignore = "long"]
fn every_outcome_outlives_splits_merges_and_a_restart() {
    let mut up = Up::with_accounts(1, 16);
    let mut attempts = Vec::new();
    for from in 1..=16 {
        // One more than the payer has, and then a sum that it can afford.
        for amount in [100 + from, from] {
            let (key, to) = (new_key(), from % 16 + 1);
            attempts.push((up.pay(&key, from, to, amount), key, from, to, amount));
        }
    }
    assert!(attempts.iter().map(|(answer, ..)| answer.status).eq([422, 201].repeat(16)));
    let assert_unchanged = |up: &Up| {
        for (first, key, from, to, amount) in &attempts {
            let again = up.pay(key, from, to, *amount);
            assert_eq!((again.status, again.is_replayed(), &again.body), (first.status, true, &first.body));
        }
        assert!((1..=16).map(|account| up.balance(account)).eq([115].into_iter().chain([99; 15])));
    };

    up.reshape("split", "", &["0", "1"]);
    assert_unchanged(&up);
    up.reshape("split", "1", &["0", "10", "11"]);
    up.send("POST", "/v1/shards/merge", json!({ "prefix": "0" })).assert_problem(409, "conflict");
    up.restart(1);
    up.wait_for_shards(&["0", "10", "11"]);
    assert_unchanged(&up);
    up.reshape("merge", "10", &["0", "1"]);
    up.reshape("merge", "1", &[""]);
    assert_unchanged(&up);
    up.restart(1);
    assert_unchanged(&up);
}

#[test]
fn a_batch_has_an_outcome_for_each_transfer_and_is_safe_to_repeat() {
    let up = Up::with_accounts(4, 500);
    let transfer = |from: u64, to: u64, amount: u64| {
        let (from, to) = (from.to_string(), to.to_string());
        json!({ "id": new_key(), "from": from, "to": to, "amount": amount })
    };
    let mut transfers = vec![transfer(1, 2, SUPPLY), transfer(1, 999, 5), transfer(1, 1, 5)];
    transfers.extend((2..=500).map(|from| transfer(from, 1, 10)));
    transfers.push(transfers[3].clone());
    let send = |transfers: &[_]| up.send("POST", "/v1/transfers/batch", json!({ "transfers": transfers }));

    send(&[transfers[3].clone(), transfer(2, 1, 0)]).assert_problem(400, "invalid_batch");
    assert_eq!(up.balance(2), 100);
    for is_retry in [false, true] {
        let answer = send(&transfers);
        let outcomes = answer.body["outcomes"].as_array().unwrap_or_else(|| panic!("{answer:?}"));
        assert!(outcomes.iter().map(|outcome| &outcome["id"]).eq(transfers.iter().map(|transfer| &transfer["id"])));
        let (refused, paid) = outcomes.split_at(3);
        let refusals = refused.iter().map(|outcome| format!("{} {}", outcome["status"], outcome["problem"]["code"]));
        assert!(refusals.eq([r#"422 "insufficient_funds""#, r#"422 "unknown_account""#, r#"400 "invalid_request""#]));
        assert!(paid.iter().all(|outcome| outcome["status"] == 201 && outcome["transfer"]["balance"] == 90));
        assert!(!is_retry || paid.iter().all(|outcome| outcome["replayed"] == true));
        eventually("the credits arrive", || (up.balance(1) == 100 + 499 * 10).then_some(()));
    }
    assert_eq!(up.balance(2), 90);
}

#[test]
fn a_batch_of_openings_names_each_failure_and_is_safe_to_repeat() {
    let up = Up::with_accounts(4, 2);
    let open = |currency: &str, ids: &[String]| {
        up.send("POST", "/v1/accounts/batch", json!({ "currency": currency, "ids": ids }))
    };
    let ids = Vec::from_iter((1..=1001).map(|id| id.to_string()));
    open("PNY", &ids).assert_problem(400, "invalid_request");
    open("PNY", &["7".into(), "seven".into()]).assert_problem(400, "invalid_request");
    assert_eq!(up.send("PUT", "/v1/currencies/EUR", json!({ "supply": 1 })).status, 201);
    assert_eq!(open("EUR", &["7".into()]).body, json!({ "open": 1, "failures": [] }));
    assert_eq!(open("EUR", &[]).body, json!({ "open": 0, "failures": [] }));
    assert_eq!(open("XXX", &["8".into()]).body["failures"][0]["problem"]["code"], "unknown_currency");
    for _ in 0..2 {
        let answer = open("PNY", &ids[..1000]);
        let [failure] = &answer.body["failures"].as_array().unwrap()[..] else { panic!("{answer:?}") };
        assert!(
            answer.body["open"] == 999 && failure["id"] == "7" && failure["problem"]["status"] == 409,
            "{answer:?}"
        );
        assert_eq!([2, 8, 1000].map(|id| up.balance(id)), [100, 0, 0]);
    }
}

/// The leader logs the only request and steps down, and the node's next attempt finds the account (bug 73).
#[test]
#[ignore = "long"]
fn the_only_request_that_opens_an_account_is_told_that_it_did() {
    let up = Up::with_accounts(1, 2);
    let open = |node| up.request(node, "PUT", "/v1/accounts/77", None, r#"{"currency": "PNY"}"#);
    assert_eq!(up.while_its_leader_is_alone(open).status, 201);
}

#[test]
fn a_probe_may_use_options_as_haproxy_does() {
    let mut up = Up::start(1);
    up.token.clear();
    for (path, status) in [("/", "serving"), ("/servez", "serving"), ("/readyz", "ready")] {
        let probe = || up.request(0, "OPTIONS", path, None, "");
        eventually("the probe passes", || (probe().body["status"] == status).then_some(()));
    }
    assert_eq!(up.request(0, "OPTIONS", "/healthz", None, "").status, 200);
    assert_eq!(up.request(0, "OPTIONS", "/v1/status", None, "").status, 401);
}
