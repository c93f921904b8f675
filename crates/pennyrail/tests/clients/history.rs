//! Statements, look-ups and old retries, once the shards have forgotten them; and an archive that goes away.

use std::fs;

use client::new_transfer_id;
use ledger::{Timestamp, TransferId};
use serde_json::{Value, json};
use wire::{AdminOp, Answer, Op};

use crate::{
    s3,
    up::{NODES, Up, eventually, first_call, new_key},
};

const BUDGET: u64 = 200;

/// Accounts 1 to 9 have 100 each. Shards remember for half a second.
pub fn forgetful(store: Vec<(&'static str, String)>) -> Up {
    let settings = [("PENNYRAIL_RETRY_WINDOW", "500ms".into()), ("PENNYRAIL_ARCHIVE_BUDGET", BUDGET.to_string())];
    let up = Up::start_with(1, [settings.into(), store].concat());
    up.says("currency PNY 1000000");
    up.says("load 9 PNY --balance 100");
    up
}

pub fn wait_until_forgotten(up: &Up) {
    for node in 0..NODES {
        eventually("the shards hold no history", || {
            match server::local::ask(&up.addr(node).into(), &up.credentials(), Op::Admin(AdminOp::Status)) {
                Ok(Answer::Status(status)) => status.replicas.iter().all(|replica| replica.records == 0).then_some(()),
                _ => None,
            }
        });
    }
}

fn statement(up: &Up, account: u64, limit: usize) -> Vec<Value> {
    let (mut entries, mut cursor) = (Vec::new(), String::new());
    loop {
        let page = up.get(&format!("/v1/accounts/{account}/entries?limit={limit}&cursor={cursor}"));
        let listed = page.body["entries"].as_array().unwrap_or_else(|| panic!("{page:?}"));
        assert!(listed.len() <= limit);
        entries.extend(listed.iter().cloned());
        let Some(next) = page.body["next"].as_str() else { return entries };
        cursor = next.into();
    }
}

#[test]
fn history_outlives_the_shards_that_made_it() {
    let mut up = forgetful(Vec::new());
    let (unused, rejected, of_unknown_payer) = (new_key(), new_key(), new_key());
    up.pay(&rejected, 1, 2, 101).assert_problem(422, "insufficient_funds");
    up.pay(&of_unknown_payer, 77, 2, 1).assert_problem(422, "unknown_account");

    let mut paid = Vec::new();
    for (how, prefix, shards) in
        [("split", "", &["0", "1"][..]), ("split", "1", &["0", "10", "11"]), ("merge", "11", &["0", "1"])]
    {
        for payee in 2..=9 {
            let key = new_key();
            paid.push((up.pay(&key, 1, payee, 2).body, key, payee));
        }
        up.reshape(how, prefix, shards);
        wait_until_forgotten(&up);
    }
    up.restart(1);
    up.says("open 77 PNY");
    assert_eq!(up.pay(&new_key(), 2, 1, 60).body["status"], "settled");

    let entries = statement(&up, 1, 5);
    let column = |name: &str| Value::from_iter(entries.iter().map(|entry| entry[name].clone()));
    assert_eq!(column("sequence"), Value::from_iter((1..=26).rev()));
    assert_eq!(column("amount"), Value::from_iter([60].into_iter().chain([-2; 24]).chain([100])));
    assert_eq!((&entries[0]["balance"], &entries[24]["transfer"]), (&json!(112), &json!(paid[0].1)));
    assert_eq!(entries, statement(&up, 1, 1000));
    assert_eq!(up.says("statement 1 --limit 3").lines().count(), 5);

    // The second of the three rounds of payments, which is entries 10 to 17.
    let [since, until] = [10, 18].map(|sequence| entries[26 - sequence]["time"].as_str().unwrap());
    let page = up.get(&format!("/v1/accounts/1/entries?since={since}&until={until}")).body;
    assert_eq!(page, json!({"entries": entries[9..17], "next": null}));
    assert_eq!(up.says(&format!("statement 1 --since {since} --until {until}")).lines().count(), 1 + 8);
    up.get(&format!("/v1/accounts/1/entries?since={until}&until={since}")).assert_problem(400, "invalid_request");

    for (first, key, payee) in &paid {
        let retry = up.pay(key, 1, payee, 2);
        assert!(retry.is_replayed() && retry.body == *first, "{retry:?}");
        assert_eq!(up.get(&format!("/v1/accounts/1/transfers/{key}")).body["balance"], first["balance"]);
    }
    up.pay(&paid[0].1, 1, 2, 3).assert_problem(422, "idempotency_conflict");
    up.pay(&rejected, 1, 2, 101).assert_problem(422, "insufficient_funds");
    up.pay(&of_unknown_payer, 77, 2, 1).assert_problem(422, "unknown_account");
    assert!(up.says(&format!("transfer 1 {rejected}")).ends_with("rejected (insufficient_funds)\n"));
    up.get(&format!("/v1/accounts/1/transfers/{unused}")).assert_problem(404, "transfer_not_found");
    assert_eq!(up.balance(1), 112);

    let yesterdays = TransferId::new(Timestamp(new_transfer_id().date().0 - 86_400_000), 0);
    assert_eq!(up.pay(&yesterdays.to_string(), 3, 4, 1).status, 201, "account 3 has forgotten no id");
    up.get("/v1/accounts/78/entries").assert_problem(404, "account_not_found");
    up.get("/v1/accounts/1/entries?cursor=99p0.74d31fe2").assert_problem(400, "invalid_request");
}

#[test]
#[ignore = "long"]
fn a_key_older_than_its_payers_forgotten_payments_is_applied_exactly_once() {
    let up = forgetful(Vec::new());
    assert_eq!(up.pay(&new_key(), 1, 2, 1).status, 201);
    let (fare, overdraft) = (new_key(), new_key());
    assert_eq!(up.pay(&new_key(), 1, 2, 1).status, 201);
    wait_until_forgotten(&up);

    let (first, may_be_replayed) = first_call(|| up.pay(&fare, 1, 2, 30));
    assert!(first.status == 201 && (may_be_replayed || !first.is_replayed()), "{first:?}");
    up.pay(&overdraft, 1, 2, 69).assert_problem(422, "insufficient_funds");
    assert_eq!(up.pay(&new_key(), 3, 1, 50).status, 201);
    up.reshape("split", "", &["0", "1"]);
    wait_until_forgotten(&up);

    let retry = up.pay(&fare, 1, 2, 30);
    assert!(retry.is_replayed() && retry.body == first.body, "{retry:?}");
    up.pay(&fare, 1, 2, 31).assert_problem(422, "idempotency_conflict");
    up.pay(&overdraft, 1, 2, 69).assert_problem(422, "insufficient_funds");
    assert_eq!(up.balance(1), 118);
}

/// Bug 2073. The batch would use up the token's rate for two minutes.
#[test]
#[ignore = "long"]
fn requests_that_wait_for_the_archive_in_vain_leave_the_tokens_rate_to_others() {
    let (mut up, key) = (forgetful(Vec::new()), new_key());
    assert_eq!(up.pay(&key, 1, 2, 1).status, 201);
    let token = up.send("POST", "/v1/tokens", json!({ "name": "app", "scopes": ["read", "pay"], "rate": 1 })).body;
    wait_until_forgotten(&up);
    fs::rename(up.path("archive"), up.path("away")).unwrap();
    up.token = token["token"].as_str().unwrap().into();
    let look_up = json!({ "method": "GET", "path": format!("/v1/accounts/1/transfers/{key}") });
    let batch = up.request(0, "POST", "/v1/batch", None, &json!({ "requests": vec![look_up; 120] }).to_string());
    assert_eq!(batch.body["outcomes"][0]["status"], 503, "{batch:?}");
    eventually("the token is served", || {
        (up.request(0, "GET", "/v1/accounts/1", None, "").status == 200).then_some(())
    });
}

#[test]
#[ignore = "long"]
fn without_its_folder_the_ledger_serves_to_its_budget_and_then_catches_up() {
    let up = forgetful(Vec::new());
    let (archive, away) = (up.path("archive"), up.path("away"));
    outlasts_an_outage(&up, || fs::rename(&archive, &away).unwrap(), || fs::rename(&away, &archive).unwrap());
}

#[test]
#[ignore = "builds an S3 server"]
fn without_its_s3_server_the_ledger_serves_to_its_budget_and_then_catches_up() {
    let root = tempfile::tempdir().unwrap();
    let port = s3::Port::reserve();
    let server = s3::Server::start(root.path(), &port);
    let credentials = s3::CREDENTIALS.map(|(name, value)| (name, value.to_string()));
    let mut up = forgetful([credentials.into(), vec![("PENNYRAIL_ARCHIVE", server.url("eu"))]].concat());
    let _server = outlasts_an_outage(&up, || drop(server), || s3::Server::start(root.path(), &port));

    let entries = statement(&up, 4, 20);
    up.restart(1);
    assert_eq!((entries.len(), &entries), (101, &statement(&up, 4, 1000)));
    assert!(root.path().join("ledger/eu/history").is_dir() && !up.path("archive").exists());
}

/// Gives what `mend` gave.
fn outlasts_an_outage<T>(up: &Up, fail: impl FnOnce(), mend: impl FnOnce() -> T) -> T {
    let old = new_key();
    up.pay(&old, 1, 2, 1);
    wait_until_forgotten(up);
    fail();

    let keys: Vec<_> = (0..BUDGET / 2).map(|_| new_key()).collect();
    for (index, key) in keys.iter().enumerate() {
        assert_eq!(up.pay(key, 3 + index % 2, 4 - index % 2, 1).status, 201);
    }
    up.reshape("split", "", &["0", "1"]);
    up.reshape("merge", "1", &[""]);
    assert!(up.pay(&keys[0], 3, 4, 1).is_replayed());

    let refusal = |words: String| String::from_utf8(up.run(&format!("{words} --timeout 2s")).stderr).unwrap();
    let late = new_key();
    assert!(refusal(format!("pay 5 6 1 --key {late}")).contains("unarchived history"));
    assert!(refusal(format!("pay 1 2 1 --key {old}")).contains("only the archive can tell"));
    eventually("a node reports the trouble", || {
        let health = up.get("/healthz").body["archive"].take();
        (health["trouble"].is_string() && health["backlog"] == BUDGET && health["budget"] == BUDGET).then_some(())
    });

    let mended = mend();
    wait_until_forgotten(up);
    assert_eq!(up.pay(&late, 5, 6, 1).status, 201);
    assert!(up.pay(&old, 1, 2, 1).is_replayed());
    assert_eq!(statement(up, 3, 20).len(), 101);
    mended
}
