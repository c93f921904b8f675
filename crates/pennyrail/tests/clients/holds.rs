//! Taps in and out, over HTTP and from the command line.

use std::thread;

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::{
    history::{forgetful, wait_until_forgotten},
    up::{Answer, NODES, Up, eventually, new_key},
};

fn post(up: &Up, path: &str, key: &str, body: Value) -> Answer {
    up.request(rand::random_range(0..NODES), "POST", path, Some(key), &body.to_string())
}

fn hold(up: &Up, key: &str, amount: u64, seconds: u64) -> Answer {
    post(up, "/v1/holds", key, json!({"account": "1", "amount": amount, "expires_in_s": seconds}))
}

fn capture(up: &Up, key: &str, hold: &str, amount: u64) -> Answer {
    post(up, "/v1/transfers", key, json!({"from": "1", "to": "2", "amount": amount, "hold": hold}))
}

fn release(up: &Up, hold: &str) -> Answer {
    up.send("DELETE", &format!("/v1/accounts/1/holds/{hold}"), Value::Null)
}

/// The balance of account 1, and how much of it is available.
fn funds(up: &Up) -> [u64; 2] {
    let account = up.get("/v1/accounts/1").body;
    ["balance", "available"].map(|field| account[field].as_u64().unwrap())
}

#[test]
#[ignore = "long"]
fn a_hold_outlives_its_keys_record_and_its_shard_and_is_captured_once() {
    let mut up = forgetful(Vec::new());
    let [trip, spare, refused] = [(); 3].map(|()| new_key());
    let opened = hold(&up, &trip, 60, 3600);
    assert_eq!((opened.status, &opened.body["id"]), (201, &json!(trip)));
    assert_eq!(hold(&up, &spare, 30, 3600).status, 201);
    hold(&up, &refused, 11, 3600).assert_problem(422, "insufficient_funds");

    up.reshape("split", "", &["0", "1"]);
    wait_until_forgotten(&up);
    up.restart(2);
    assert_eq!(funds(&up), [100, 10]);
    up.pay(&new_key(), 1, 2, 11).assert_problem(422, "insufficient_funds");
    assert_eq!(up.get("/v1/audit").body["currencies"][0]["balanced"], true);

    up.says("freeze 1");
    capture(&up, &new_key(), &trip, 61).assert_problem(422, "account_frozen");
    let keys = [(); 8].map(|()| new_key());
    let answers = thread::scope(|scope| {
        keys.each_ref().map(|key| scope.spawn(|| capture(&up, key, &trip, 25))).map(|it| it.join().unwrap())
    });
    let (won, lost): (Vec<_>, Vec<_>) = answers.iter().partition(|answer| answer.status == 201);
    assert_eq!(won.len(), 1, "{answers:?}");
    lost.iter().for_each(|answer| answer.assert_problem(422, "hold_not_open"));
    assert_eq!(release(&up, &spare).status, 204);
    up.says("thaw 1");

    wait_until_forgotten(&up);
    let again = hold(&up, &trip, 60, 3600);
    assert!(again.is_replayed() && again.body == opened.body, "{again:?}");
    assert!(hold(&up, &spare, 30, 3600).is_replayed());
    hold(&up, &refused, 11, 3600).assert_problem(422, "insufficient_funds");
    hold(&up, &trip, 60, 3601).assert_problem(422, "idempotency_conflict");
    let paid = won[0].body["id"].as_str().unwrap();
    assert_eq!(capture(&up, paid, &trip, 25).body["hold"], json!(trip));
    capture(&up, paid, &spare, 25).assert_problem(422, "idempotency_conflict");
    assert_eq!([&trip, &spare, &refused].map(|key| release(&up, key).status), [204; 3]);
    release(&up, paid).assert_problem(404, "hold_not_found");
    assert_eq!(up.get(&format!("/v1/accounts/1/transfers/{trip}")).body["status"], "held");
    assert_eq!((funds(&up), up.balance(2)), ([75, 75], 125));
}

#[test]
#[ignore = "long"]
fn a_hold_expires_though_the_leader_that_opened_it_has_died() {
    let up = Up::with_accounts(1, 2);
    let (brief, lasting) = (new_key(), new_key());
    assert_eq!(hold(&up, &brief, 60, 2).status, 201);
    assert!(up.says_first(&format!("hold 1 10 --expires-in 2h --key {lasting}")).starts_with("held 10 of 1, until "));

    let leader = up.get("/v1/shards").body["shards"][0]["leader"].as_str().unwrap()[1..].parse::<usize>().unwrap() - 1;
    up.signal(leader, Signal::KILL);
    let node = format!("--node {}", up.addr((leader + 1) % NODES));
    let says = |words: &str| up.says(&format!("{words} {node}"));
    eventually("the brief hold expires", || (says("balance 1") == "100 PNY, 90 available\n").then_some(()));
    assert!(
        String::from_utf8(up.run(&format!("pay 1 2 5 --hold {brief} {node} --json")).stdout)
            .unwrap()
            .contains("hold_not_open")
    );
    assert!(says(&format!("pay 1 2 5 --hold {lasting}")).starts_with("paid 5 "));
    assert_eq!(says(&format!("release-hold 1 {lasting}")), format!("hold {lasting} is no longer open\n"));
    assert_eq!(says("balance 1"), "95 PNY\n");
}

#[test]
fn a_bad_hold_gets_a_clear_error_and_holds_nothing() {
    let up = Up::with_accounts(1, 2);
    let good = json!({"account": "1", "amount": 5, "expires_in_s": 60});
    let seconds = [json!(0), json!(-1), json!(1.5), json!("60"), json!(2_678_401), json!(1u64 << 32), Value::Null];
    let others = [("amount", json!(0)), ("account", json!(1)), ("to", json!("2"))];
    for (field, value) in seconds.map(|value| ("expires_in_s", value)).into_iter().chain(others) {
        let mut bad = good.clone();
        bad[field] = value;
        let answer = post(&up, "/v1/holds", &new_key(), bad);
        answer.assert_problem(400, "invalid_request");
        assert!(answer.body["detail"].as_str().unwrap().contains(field), "{answer:?}");
    }
    up.send("POST", "/v1/holds", good).assert_problem(400, "invalid_request");
    capture(&up, &new_key(), "7", 5).assert_problem(400, "invalid_request");
    release(&up, "7").assert_problem(400, "invalid_request");
    release(&up, &new_key()).assert_problem(404, "hold_not_found");
    let unknown = json!({"account": "9", "amount": 5, "expires_in_s": 60});
    post(&up, "/v1/holds", &new_key(), unknown).assert_problem(422, "unknown_account");
    assert_eq!(funds(&up), [100, 100]);

    (0..8).for_each(|_| assert_eq!(hold(&up, &new_key(), 1, 60).status, 201));
    hold(&up, &new_key(), 1, 60).assert_problem(422, "too_many_holds");
}

/// No node counts the pause, so the hold is still open when they wake.
#[test]
#[ignore = "long"]
fn a_hold_that_fell_due_while_every_node_was_paused_is_not_captured_and_gets_no_payment_rejected() {
    let (up, key) = (Up::with_accounts(1, 2), new_key());
    assert_eq!(hold(&up, &key, 100, 2).status, 201);
    (0..NODES).for_each(|node| up.signal(node, Signal::STOP));
    thread::sleep(std::time::Duration::from_secs(3));
    (0..NODES).for_each(|node| up.signal(node, Signal::CONT));

    let settle = |body: Value| {
        let key = new_key();
        eventually("it is answered", || {
            Some(post(&up, "/v1/transfers", &key, body.clone())).filter(|it| it.status < 429)
        })
    };
    thread::scope(|scope| {
        let captured = scope.spawn(|| settle(json!({"from": "1", "to": "2", "amount": 5, "hold": key})));
        assert_eq!(settle(json!({"from": "1", "to": "2", "amount": 5})).status, 201);
        assert_eq!(captured.join().unwrap().body["code"], "hold_not_open");
    });
}

/// Both balances are far above the token's largest amount, so no one payment could tell them apart.
#[test]
fn holds_tell_a_token_no_balance_beyond_its_largest_amount() {
    let mut up = Up::with_accounts(1, 2);
    up.says("pay reserve:PNY 2 50");
    let made: Value = up.says("token create till --scopes pay --max-amount 20 --json").parse().unwrap();
    up.token = made["token"].as_str().unwrap().into();
    let answers = ["1", "2"].map(|account| {
        let body = json!({"account": account, "amount": 20, "expires_in_s": 600});
        Vec::from_iter((0..7).map(|_| post(&up, "/v1/holds", &new_key(), body.clone()).status))
    });
    assert!(answers.iter().all(|statuses| statuses[0] == 201), "{answers:?}");
    assert_eq!(answers[0], answers[1], "the holds have told the balances apart");
}

#[test]
fn only_its_own_open_holds_limit_a_token_and_only_one_that_is_told_no_balance() {
    let mut up = Up::with_accounts(1, 1);
    let [till, other, display] = ["pay", "pay", "pay,balance"].map(|scopes| {
        let made = up.says(&format!("token create till --scopes {scopes} --max-amount 20 --json"));
        made.parse::<Value>().unwrap()["token"].as_str().unwrap().to_owned()
    });
    let mut send = |token: &str, path, key: &str, body| {
        up.token = token.into();
        post(&up, path, key, body).body["code"].as_str().map(str::to_owned)
    };
    let (hold, first) = (|amount| json!({"account": "1", "amount": amount, "expires_in_s": 600}), new_key());
    assert_eq!(send(&till, "/v1/holds", &first, hold(15)), None);
    for (token, amount) in [(&other, 10), (&display, 15), (&display, 15), (&till, 5)] {
        assert_eq!(send(token, "/v1/holds", &new_key(), hold(amount)), None);
    }
    assert_eq!(send(&till, "/v1/holds", &new_key(), hold(1)).unwrap(), "too_many_holds");
    assert_eq!(send(&till, "/v1/holds", &first, hold(15)), None);
    let capture = json!({"from": "1", "to": "reserve:PNY", "amount": 1, "hold": first});
    assert_eq!(send(&till, "/v1/transfers", &new_key(), capture), None);
    assert_eq!(send(&till, "/v1/holds", &new_key(), hold(15)), None);
}
