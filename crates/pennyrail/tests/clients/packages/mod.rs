//! The Python, TypeScript and Go packages, built and installed as a user would. All must pass the same tests.

pub mod driver;

use std::{
    net::TcpListener,
    process::Command,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use self::driver::{Driver, Language};
use crate::{
    proxy::{MALFORMED, Reply, UNAVAILABLE, proxy},
    up::{NODES, PROGRAM, Up, eventually, first_call, new_key},
};

/// Generous, for calls that must get an answer.
const LONG: Duration = Duration::from_secs(60);
/// For calls that cannot get one.
const SHORT: Duration = Duration::from_millis(500);

/// The answers after which every package must ask again, for a transfer alone and for a batch.
const SPOILED: [Reply; 12] = [
    Reply::Lost,
    Reply::Withheld,
    Reply::Truncated,
    Reply::Crossed,
    UNAVAILABLE,
    Reply::Forged(429, r#"{"status": 429, "code": "over_limit", "detail": "too fast"}"#),
    Reply::Forged(502, "<h1>Bad Gateway</h1>"),
    Reply::Forged(422, r#"{"message": "a proxy's own error"}"#),
    Reply::Forged(201, r#"{"id": "019b76da-a800-7dd0-9bde-2f27314e02e2", "status": "settled"}"#),
    Reply::Forged(200, r#"{"outcomes": []}"#),
    Reply::Forged(200, r#"{"outcomes": [null, 7, {"place": [], "status": 201}, {"place": 0, "status": 201}]}"#),
    Reply::Forged(
        200,
        r#"{"outcomes": [{"place": 0, "key": "019b76da-a800-7dd0-9bde-2f27314e02e2", "status": 422,
            "body": {"status": 422, "code": "insufficient_funds", "detail": "another's"}},
            {"place": 1, "status": 422, "body": {"status": 422, "code": "insufficient_funds", "detail": "nobody's"}}]}"#,
    ),
];

macro_rules! in_each_language {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            #[test]
            #[ignore = "needs Python and Node.js"]
            fn python() {
                super::$test(super::Language::Python);
            }

            #[test]
            #[ignore = "needs Python and Node.js"]
            fn asyncio() {
                super::$test(super::Language::Asyncio);
            }

            #[test]
            #[ignore = "needs Python and Node.js"]
            fn typescript() {
                super::$test(super::Language::TypeScript);
            }

            #[test]
            #[ignore = "needs Python, Node.js and Go"]
            fn go() {
                super::$test(super::Language::Go);
            }
        }
    )*};
}

mod backlogs;
mod connections;
mod contents;
mod finding;
mod gathering;
mod kinds;
mod refusals;
mod routing;
mod rules;
mod stage;
mod table;
mod tap;

in_each_language![
    keys_are_those_of_the_rust_library,
    every_call_reaches_the_ledger,
    a_follower_of_the_feed_outlasts_its_timeout,
    every_wallet_operation_survives_a_lost_answer,
    a_refusal_is_final_only_if_no_attempt_can_still_take_effect,
    a_freeze_succeeds_only_if_it_made_the_change,
    a_node_that_does_not_know_the_token_is_passed_over,
    spoiled_answers_are_never_taken_for_rejections,
    a_proxys_own_success_is_no_answer,
    a_proxys_own_problem_is_no_answer,
    an_answer_that_stalls_or_trickles_is_given_up,
    a_silent_node_does_not_use_up_the_time_of_every_call,
    a_silent_node_that_is_first_is_passed_over,
    a_change_of_tokens_passes_over_it_too,
    a_call_that_is_slow_everywhere_moves_no_other_to_another_node,
    a_token_is_made_once_while_a_node_is_down,
    a_key_has_its_outcome_however_it_is_written,
    a_key_in_quotes_is_taken_by_every_call,
    an_unconfirmed_revocation_of_its_own_token_is_no_refusal,
    the_books_balance_when_the_node_in_use_dies,
];

#[test]
#[ignore = "needs Python and Node.js"]
fn forks_of_one_python_client_each_get_their_own_answers() {
    let up = Up::with_accounts(1, 2);
    let mut forks = driver::python("clients/python/tests/forks.py");
    assert!(forks.args([up.url(0), &up.token]).status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_cancelled_task_stops_and_closing_leaves_no_call_hanging() {
    let up = Up::with_accounts(1, 2);
    let mut cancellation = driver::python("clients/python/tests/cancellation.py");
    assert!(cancellation.args([up.url(0), &up.token]).status().unwrap().success());
}

/// Bug 2077. It shows only before Python 3.11.3, as in Debian 12's own.
#[test]
#[ignore = "needs Python and Node.js"]
fn a_cancelled_task_may_make_calls_while_it_cleans_up() {
    let mut installed = driver::python("clients/python/tests/cleanup.py");
    assert!(installed.status().unwrap().success());
    let libraries = std::fs::read_dir(format!("{}/python/lib", driver::installed())).unwrap();
    let packages = libraries.flatten().next().unwrap().path().join("site-packages");
    if let Ok(status) =
        Command::new("/usr/bin/python3.11").args(installed.get_args()).env("PYTHONPATH", packages).status()
    {
        assert!(status.success());
    }
}

/// Bug 2129.
#[test]
#[ignore = "needs Python and Node.js"]
fn no_python_thread_touches_a_socket_under_the_lock_of_its_node() {
    assert!(driver::python("clients/python/tests/locks.py").status().unwrap().success());
}

#[test]
#[ignore = "needs Python, Node.js and Go"]
fn the_go_package_passes_its_own_tests() {
    let path = format!("{}:{}/../tools/bin", std::env::var("PATH").unwrap(), driver::installed());
    let mut go = Command::new("go");
    go.args(["test", "-count=1", "."]).env("PATH", path).env("CGO_ENABLED", "0");
    assert!(go.current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/go")).status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_python_client_may_wait_for_ever() {
    let up = Up::with_accounts(1, 1);
    let mut patient = driver::python("clients/python/tests/patient.py");
    assert!(patient.args([up.url(0), &up.token]).status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_python_client_connects_despite_slow_names_and_dead_addresses_and_keeps_its_connections() {
    let up = Up::with_accounts(1, 1);
    let mut connections = driver::python("clients/python/tests/connections.py");
    assert!(connections.args([up.url(0), &up.token]).status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_typescript_client_judges_broken_and_slow_connections_rightly() {
    let code = include_str!("../../../../../clients/typescript/tests/connections.mjs");
    assert!(driver::node(code).status().unwrap().success());
}

#[test]
#[ignore = "needs Python and Node.js"]
fn a_typescript_client_connects_despite_a_slow_name_and_a_dead_address() {
    let up = Up::with_accounts(1, 1);
    let code = "import { Client } from 'pennyrail'; await new Client([process.argv[1]], process.argv[2]).account('1')";
    let url = format!(" {}\r", up.url(0).replace("127.0.0.1", "node.test"));
    let output = crate::dialling::with_slow_names(driver::node(code).args([&url, &up.token]));
    assert!(output.status.success(), "{output:?}");
}

#[test]
#[ignore = "needs Python, Node.js and jq"]
fn the_generated_models_are_current() {
    // It shares its tools with the build, so it must not run at the same time.
    driver::installed();
    let mut generate = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/generate"));
    assert!(generate.arg("--check").env("PENNYRAIL", PROGRAM).status().unwrap().success());
}

#[test]
#[ignore = "needs Python, Node.js, Go and git"]
fn each_package_installs_from_a_git_url() {
    let mut install = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/install-from-git"));
    let installed = install.output().unwrap();
    let key = client::transfer_id_for("order", humantime::parse_rfc3339("2027-01-01T00:00:00Z").unwrap());
    assert_eq!(String::from_utf8_lossy(&installed.stdout), format!("{key}\n").repeat(3), "{installed:?}");
}

fn pay(key: &str, from: u64, to: u64, amount: u64) -> Value {
    json!(["transfer", key, { "from": from.to_string(), "to": to.to_string(), "amount": amount }])
}

fn all_nodes(up: &Up) -> [&str; NODES] {
    std::array::from_fn(|node| up.url(node))
}

fn rejected(code: &str, replayed: bool) -> Value {
    json!({ "kind": "rejected", "code": code, "replayed": replayed })
}

fn unknown(cause: &str) -> Value {
    json!({ "kind": "unknown", "cause": cause })
}

#[track_caller]
fn committed(outcome: Value) -> Value {
    assert_eq!(outcome["kind"], "committed", "{outcome}");
    outcome["value"].clone()
}

fn keys_are_those_of_the_rust_library(language: Language) {
    let mut package = Driver::start(language, &["http://127.0.0.1:1"], "", SHORT);
    for order in ["", "order-17", "Fahrschein-ü-🚋"] {
        let created = humantime::parse_rfc3339("2026-01-01T00:00:01.001999Z").unwrap();
        let key = package.call(json!(["key_for", order, "2026-01-01T02:00:01.001999+02:00"]));
        assert_eq!(key, client::transfer_id_for(order, created).to_string());
    }

    let before = client::new_transfer_id().date();
    let [first, second] =
        [(); 2].map(|()| package.call(json!(["new_key"])).as_str().unwrap().parse::<client::TransferId>().unwrap());
    assert!(before <= first.date() && second.date() <= client::new_transfer_id().date());
    assert_ne!(u128::from(first) as u64, u128::from(second) as u64);
}

fn a_follower_of_the_feed_outlasts_its_timeout(language: Language) {
    let up = Up::with_accounts(2, 5);
    let mut replies = [Reply::Faithful, UNAVAILABLE, Reply::Lost].into_iter();
    let flaky = proxy(up.url(0), move |_| replies.next().unwrap_or(Reply::Faithful));
    let pages = Driver::start(language, &[&flaky], &up.token, SHORT).call(json!(["follow", 4]));
    let whole = Driver::start(language, &all_nodes(&up), &up.token, LONG).call(json!(["changes", ""]));
    let sorted = |pages: &[Value]| {
        let mut events =
            Vec::from_iter(pages.iter().flat_map(|page| page["events"].as_array().unwrap()).map(Value::to_string));
        events.sort();
        events
    };
    assert!(pages[3].is_object(), "{pages}");
    assert_eq!(sorted(pages.as_array().unwrap()), sorted(&[whole]));
}

fn every_call_reaches_the_ledger(language: Language) {
    let up = Up::start(2);
    let mut package = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let reserve = package.call(json!(["create_currency", "PNY", 1000]))["reserve"].clone();
    for id in ["1", "2"] {
        assert_eq!(package.call(json!(["account", id])), Value::Null);
        assert_eq!(package.call(json!(["open_account", id, "PNY"]))["balance"], 0);
    }
    // A refusal that follows a retry is rightly no answer, so the call is repeated until it needs none.
    let refusal = eventually("a call needs no retry", || {
        let (answer, may_be_retry) = first_call(|| package.call(json!(["open_account", "3", "EUR"])));
        (!may_be_retry || answer["error"] != "no_answer").then_some(answer)
    });
    assert_eq!(refusal, json!({ "error": "unknown_currency" }));
    assert_eq!(package.call(json!(["account", "1/entries"])), json!({ "error": "invalid_request" }));

    let too_early = new_key();
    let (first, may_be_replayed) = first_call(|| package.call(pay(&too_early, 1, 2, 10)));
    assert_eq!(first, rejected("insufficient_funds", may_be_replayed && first["replayed"] == true));
    committed(package.call(json!(["transfer", new_key(), { "from": reserve, "to": "1", "amount": 100 }])));
    eventually("the top-up has arrived", || (up.balance(1) == 100).then_some(()));
    assert_eq!(package.call(pay(&too_early, 1, 2, 10)), rejected("insufficient_funds", true));

    let key = new_key();
    assert_eq!(package.call(json!(["look_up", "1", key])), Value::Null);
    assert_eq!(committed(package.call(pay(&key.to_uppercase(), 1, 2, 10)))["balance"], 90);
    assert_eq!(package.call(pay(&key, 1, 2, 11)), json!({ "kind": "conflict" }));
    assert_eq!(package.call(json!(["look_up", "1", key]))["amount"], 10);

    committed(package.call(pay(&new_key(), 1, 2, 20)));
    let entries = package.call(json!(["entries", "1", 2]));
    assert_eq!(Vec::from_iter(entries.as_array().unwrap().iter().map(|entry| &entry["amount"])), [-20, -10, 100]);

    // The key has paid, so a refusal of its retry must not look like a rejection.
    let rights = json!({ "name": "till", "scopes": ["pay"], "expires_at": "2099-01-01T01:00:00+01:00" });
    let token = package.call(json!(["create_token", rights]));
    assert_eq!(token["expires_at"], "2099-01-01T00:00:00.000Z");
    let mut till = Driver::start(language, &all_nodes(&up), token["token"].as_str().unwrap(), LONG);
    assert_eq!(till.call(pay(&key, 1, 2, 10))["replayed"], true);
    let own = new_key();
    committed(till.call(pay(&own, 1, 2, 1)));
    assert_eq!(package.call(json!(["look_up", "1", own]))["token"], token["id"].as_str().unwrap()[8..]);
    assert_eq!(package.call(json!(["revoke_token", token["id"]]))["revoked"], true);
    assert_eq!(till.call(pay(&key, 1, 2, 10)), unknown("unauthorized"));
}

fn every_wallet_operation_survives_a_lost_answer(language: Language) {
    let up = Up::with_accounts(2, 3);
    let mut replies = [Reply::Lost, Reply::Faithful].into_iter().cycle();
    let lossy = proxy(up.url(0), move |_| replies.next().unwrap());
    let mut package = Driver::start(language, &[&lossy], &up.token, LONG);
    let available = || up.get("/v1/accounts/1").body["available"].clone();
    let hold = |key: &str, amount: u64| json!(["hold", key, { "account": "1", "amount": amount, "expires_in_s": 600 }]);

    let (captured, released) = (new_key(), new_key());
    assert_eq!(committed(package.call(hold(&captured, 50)))["id"], captured);
    committed(package.call(hold(&released, 30)));
    assert_eq!(package.call(hold(&new_key(), 30)), rejected("insufficient_funds", true));
    assert_eq!(package.call(json!(["release_hold", "1", released])), Value::Null);
    assert_eq!(available(), 50);

    assert_eq!(package.call(json!(["set_frozen", "1", true, 0]))["version"], 1);
    assert_eq!(package.call(json!(["set_frozen", "1", false, 0])), json!({ "error": "version_mismatch" }));
    assert_eq!(package.call(pay(&new_key(), 1, 2, 1)), rejected("account_frozen", true));
    assert_eq!(package.call(json!(["set_frozen", "1", false, 1]))["frozen"], false);

    let (sale, fees) = (new_key(), json!([{ "to": "3", "amount": 2 }]));
    let capture = json!({ "from": "1", "to": "2", "amount": 20, "fees": fees, "hold": captured, "reference": "ü" });
    assert_eq!(committed(package.call(json!(["transfer", sale, capture])))["reference"], "ü");
    assert_eq!(available(), 78);
    let refund = json!({ "from": "2", "to": "1", "amount": 5, "refund_of": sale });
    committed(package.call(json!(["transfer", new_key(), refund])));
    assert_eq!(package.call(json!(["transfer", new_key(), refund])), rejected("already_refunded", true));

    eventually("the refund has arrived", || (available() == 83).then_some(()));
    let entries = package.call(json!(["entries", "1", 1]));
    let between = package.call(json!(["entries", "1", 1, entries[1]["time"], entries[0]["time"]]));
    assert_eq!(between, json!([entries[1]]));
}

/// An attempt with no answer might be waiting at a paused node, for the hold to be opened or the version to be reached.
fn a_refusal_is_final_only_if_no_attempt_can_still_take_effect(language: Language) {
    let up = Up::with_accounts(1, 1);
    let lossy = proxy(up.url(0), |_| Reply::Lost);
    for (call, refusal) in [
        (json!(["release_hold", "1", new_key()]), "hold_not_found"),
        (json!(["set_frozen", "1", false, 1]), "version_mismatch"),
        (json!(["set_frozen", "2", true, 0]), "account_not_found"),
    ] {
        let after = |first: &str| Driver::start(language, &[first, up.url(1)], &up.token, LONG).call(call.clone());
        assert_eq!(after(&lossy), json!({ "error": "no_answer" }));
        // Nothing listens there, so nothing was sent.
        assert_eq!(after("http://127.0.0.1:2"), json!({ "error": refusal }));
    }
}

fn a_freeze_succeeds_only_if_it_made_the_change(language: Language) {
    let up = Up::with_accounts(1, 1);
    let (lossy, freeze) = (proxy(up.url(0), |_| Reply::Lost), json!(["set_frozen", "1", true, 0]));
    let mut admin = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let token = admin.call(json!(["create_token", { "name": "fraud", "scopes": ["freeze"] }]));
    let mut unable_to_read = Driver::start(language, &[&lossy, up.url(1)], token["token"].as_str().unwrap(), LONG);
    assert_eq!(unable_to_read.call(freeze.clone())["version"], 1);

    assert_eq!(admin.call(freeze.clone()), json!({ "error": "version_mismatch" }));
    let mut rival = Driver::start(language, &[&lossy, up.url(1)], &up.token, LONG);
    assert_eq!(rival.call(freeze), json!({ "error": "no_answer" }));
}

fn a_node_that_does_not_know_the_token_is_passed_over(language: Language) {
    let up = Up::with_accounts(1, 2);
    let unknown_token =
        Reply::Forged(401, r#"{"status": 401, "code": "unauthorized", "detail": "not this cluster's"}"#);
    let cut_off = proxy(up.url(0), move |_| unknown_token);
    committed(Driver::start(language, &[&cut_off, up.url(1)], &up.token, LONG).call(pay(&new_key(), 1, 2, 1)));

    let mut replies = [UNAVAILABLE].into_iter();
    let recovering = proxy(up.url(1), move |_| replies.next().unwrap_or(Reply::Faithful));
    committed(Driver::start(language, &[&cut_off, &recovering], &up.token, LONG).call(pay(&new_key(), 1, 2, 1)));
}

/// In every case the ledger pays, and the answer is spoiled on its way back.
fn spoiled_answers_are_never_taken_for_rejections(language: Language) {
    let up = Up::with_accounts(2, 2);
    let mut balance = 100;
    for reply in SPOILED {
        let (key, spoiler) = (new_key(), proxy(up.url(0), move |_| reply));
        assert_eq!(
            Driver::start(language, &[&spoiler], &up.token, SHORT).call(pay(&key, 1, 2, 1)),
            unknown("no_answer")
        );

        let outcome = Driver::start(language, &[&spoiler, up.url(1)], &up.token, LONG).call(pay(&key, 1, 2, 1));
        balance -= 1;
        assert_eq!(outcome["replayed"], true, "{outcome}");
        assert_eq!(committed(outcome)["balance"], balance);
    }

    // With no other node to ask, it goes back to the same one.
    let mut replies = [Reply::Lost, UNAVAILABLE].into_iter();
    let recovering = proxy(up.url(0), move |_| replies.next().unwrap_or(Reply::Faithful));
    let outcome = Driver::start(language, &[&recovering], &up.token, LONG).call(pay(&new_key(), 1, 2, 1));
    balance -= 1;
    assert_eq!(committed(outcome)["balance"], balance);

    let mut misled = Driver::start(language, &[&proxy(up.url(0), |_| MALFORMED)], &up.token, LONG);
    assert_eq!(misled.call(pay(&new_key(), 1, 2, 1)), unknown("invalid_request"));
    assert_eq!(up.balance(1), balance - 1);
}

/// The proxy's node is of another cluster, so only a call that moves on has any effect, or reads anything.
fn a_proxys_own_success_is_no_answer(language: Language) {
    let (up, elsewhere) = (Up::with_accounts(1, 2), Up::start(1));
    // A new client for each call, since one that has moved on would not ask the proxy again.
    let after = |reply: Reply, call: Value| {
        Driver::start(language, &[&proxy(elsewhere.url(0), move |_| reply), up.url(0)], &up.token, LONG).call(call)
    };
    let page = Reply::Forged(200, r#"{"id": "request-7", "code": "maintenance", "message": "back soon"}"#);
    let (key, hold) = (new_key(), json!({ "account": "1", "amount": 5, "expires_in_s": 600 }));
    let queued = Reply::Forged(202, json!({ "id": key, "status": "queued" }).to_string().leak());

    assert_eq!(committed(after(queued, json!(["hold", key, hold])))["amount"], 5);
    assert_eq!(committed(after(queued, pay(&key, 2, 1, 1)))["balance"], 99);
    assert_eq!(after(page, json!(["release_hold", "1", key])), Value::Null);
    let account = after(page, json!(["account", "1"]));
    assert!(account["balance"].is_u64() && account["available"] == account["balance"], "{account}");
    assert_eq!(after(page, json!(["look_up", "2", key]))["amount"], 1);
    assert_eq!(after(page, json!(["entries", "2", 10]))[0]["amount"], -1);
    assert_eq!(after(page, json!(["create_currency", "EUR", 7]))["supply"], 7);
    assert_eq!(after(page, json!(["open_account", "3", "EUR"]))["currency"], "EUR");
    let token = after(page, json!(["create_token", { "name": "till", "scopes": ["pay"] }]));
    assert_eq!(after(page, json!(["revoke_token", token["id"]]))["revoked"], true);
    assert_eq!(after(page, json!(["set_frozen", "1", true, 0]))["frozen"], true);
    assert_eq!(after(Reply::Forged(204, ""), json!(["set_frozen", "1", false, 1]))["frozen"], false);
}

/// In every case the ledger pays. A code of a later version looks the same as a proxy's.
fn a_proxys_own_problem_is_no_answer(language: Language) {
    let up = Up::with_accounts(1, 2);
    let pay_after = |status: u16, code: &str| {
        let problem = json!({ "status": status, "code": code, "detail": "a proxy's own" }).to_string();
        let reply = Reply::Forged(status, problem.leak());
        let nodes = [&proxy(up.url(0), move |_| reply), up.url(1)];
        Driver::start(language, &nodes, &up.token, LONG).call(pay(&new_key(), 1, 2, 1))
    };
    for (status, code) in [(422, "duplicate"), (422, "invalid_request"), (502, "bad_gateway"), (502, "unavailable")] {
        let outcome = pay_after(status, code);
        assert_eq!((&outcome["kind"], &outcome["replayed"]), (&json!("committed"), &json!(true)), "{status} {code}");
    }
    assert_eq!(pay_after(422, "unknown_currency"), unknown("unknown_currency"));
}

/// The first node's answer would take over 20 s, or for ever. The second node's tells that the first was given up.
fn an_answer_that_stalls_or_trickles_is_given_up(language: Language) {
    let up = Up::with_accounts(1, 2);
    driver::installed();
    for reply in [Reply::Stalled, Reply::Trickled] {
        let (slow, began) = (proxy(up.url(0), move |_| reply), Instant::now());
        let outcome = Driver::start(language, &[&slow, up.url(1)], &up.token, LONG).call(pay(&new_key(), 1, 2, 1));
        assert_eq!((&outcome["kind"], &outcome["replayed"]), (&json!("committed"), &json!(true)));
        assert!(began.elapsed() < LONG);
    }
}

/// No call has time for a second node after the slow one, which answers only greetings. The first node refuses at once.
fn a_silent_node_does_not_use_up_the_time_of_every_call(language: Language) {
    let up = Up::with_accounts(1, 2);
    let slow = proxy(up.url(0), |key| if key.is_some() { Reply::Withheld } else { Reply::Faithful });
    let (nodes, payment) = ([&proxy(up.url(0), |_| UNAVAILABLE), &slow, up.url(1)], pay(&new_key(), 1, 2, 1));
    let mut package = eventually("a call has used up its time", || {
        let mut package = Driver::start(language, &nodes, &up.token, SHORT);
        (package.call(payment.clone()) == unknown("no_answer")).then_some(package)
    });
    eventually("the third node is asked", || (package.call(payment.clone())["kind"] == "committed").then_some(()));
}

/// Every second call is a read, which no node answers.
fn a_silent_node_that_is_first_is_passed_over(language: Language) {
    let up = Up::with_accounts(1, 2);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let second = proxy(up.url(1), |key| if key.is_some() { Reply::Faithful } else { Reply::Withheld });
    let nodes = [&format!("http://{}", silent.local_addr().unwrap()), second.as_str()];
    let (mut package, payment) = (Driver::start(language, &nodes, &up.token, SHORT), pay(&new_key(), 1, 2, 1));
    let mut pay_and_read = || [payment.clone(), json!(["account", "1"])].map(|call| package.call(call));
    assert!((0..40).any(|_| pay_and_read()[0]["kind"] == "committed"), "no payment reached the second node");
}

/// Such a call gives a node more time, so here it has time for only one.
fn a_change_of_tokens_passes_over_it_too(language: Language) {
    let up = Up::with_accounts(1, 2);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let nodes = [&format!("http://{}", silent.local_addr().unwrap()), up.url(1)];
    let mut package = Driver::start(language, &nodes, &up.token, Duration::from_secs(5));
    let (invalid, no_answer) = (json!(["revoke_token", "x"]), json!({ "error": "no_answer" }));
    assert_eq!(package.call(invalid.clone()), no_answer);
    package.begin(&vec![invalid; 32]);
    assert!(package.finish().iter().any(|result| *result != no_answer), "no call reached the second node");
}

/// A read has time for three nodes, and none answers it. The fourth would refuse a payment.
fn a_call_that_is_slow_everywhere_moves_no_other_to_another_node(language: Language) {
    let up = Up::with_accounts(1, 2);
    let slow = proxy(up.url(0), |key| if key.is_some() { Reply::Faithful } else { Reply::Withheld });
    let [second, third] = [1, 2].map(|node| proxy(up.url(node), |_| Reply::Withheld));
    let fourth = proxy(up.url(0), |_| MALFORMED);
    let nodes = [&slow, &second, &third, &fourth].map(String::as_str);
    let mut package = Driver::start(language, &nodes, &up.token, Duration::from_secs(5));
    assert_eq!(package.call(json!(["account", "1"])), json!({ "error": "no_answer" }));
    committed(package.call(pay(&new_key(), 1, 2, 1)));
}

/// The node that is asked waits for the dead one for as long as a package waits for other answers.
fn a_token_is_made_once_while_a_node_is_down(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &[up.url(0), up.url(1)], &up.token, LONG);
    up.signal(2, Signal::KILL);
    committed(package.call(pay(&new_key(), 1, 2, 1)));

    let token = package.call(json!(["create_token", { "name": "till", "scopes": ["pay"] }]));
    let listed = up.request(0, "GET", "/v1/tokens", None, "").body["tokens"].clone();
    assert_eq!(listed.as_array().unwrap().iter().filter(|token| token["name"] == "till").count(), 1);
    assert_eq!(package.call(json!(["revoke_token", token["id"]]))["revoked"], true);
}

fn a_key_has_its_outcome_however_it_is_written(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    for amount in [1, 1000] {
        let key = new_key();
        for written in [key.replace('-', ""), format!("{{{key}}}"), format!("urn:uuid:{key}"), format!("\"{key}\"")] {
            let outcome = package.call(pay(&written, 1, 2, amount));
            assert_eq!(outcome["kind"], if amount == 1 { "committed" } else { "rejected" });
        }
    }
}

fn a_key_in_quotes_is_taken_by_every_call(language: Language) {
    let up = Up::with_accounts(1, 2);
    let mut package = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let [released, captured, sale] = [(); 3].map(|()| format!("\"{}\"", new_key()));
    for key in [&released, &captured] {
        committed(package.call(json!(["hold", key, { "account": "1", "amount": 5, "expires_in_s": 600 }])));
    }
    assert_eq!(package.call(json!(["release_hold", "1", released])), Value::Null);
    committed(package.call(json!(["transfer", sale, { "from": "1", "to": "2", "amount": 5, "hold": captured }])));
    assert_eq!(package.call(json!(["look_up", "1", sale]))["amount"], 5);
    committed(package.call(json!(["transfer", new_key(), { "from": "2", "to": "1", "amount": 5, "refund_of": sale }])));
}

/// The first attempt revokes the token and gets a 503, so the nodes refuse the retry.
fn an_unconfirmed_revocation_of_its_own_token_is_no_refusal(language: Language) {
    let up = Up::with_accounts(1, 1);
    let mut admin = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let token = admin.call(json!(["create_token", { "name": "own", "scopes": ["admin"] }]));
    let mut replies = [UNAVAILABLE].into_iter();
    let unsure = proxy(up.url(0), move |_| replies.next().unwrap_or(Reply::Faithful));
    let mut own = Driver::start(language, &[&unsure], token["token"].as_str().unwrap(), LONG);
    assert_eq!(own.call(json!(["revoke_token", token["id"]])), json!({ "error": "no_answer" }));
    assert_eq!(own.call(json!(["revoke_token", token["id"]])), json!({ "error": "unauthorized" }));
}

fn the_books_balance_when_the_node_in_use_dies(language: Language) {
    const ACCOUNTS: u64 = 20;
    let up = Up::with_accounts(4, ACCOUNTS);
    let mut package = Driver::start(language, &all_nodes(&up), &up.token, LONG);
    let mut books = [100; ACCOUNTS as usize + 1];
    for round in 0..3 {
        let plan = Vec::from_iter((0..200).map(|_| {
            let from = rand::random_range(0..ACCOUNTS);
            (from + 1, (from + rand::random_range(1..ACCOUNTS)) % ACCOUNTS + 1, rand::random_range(1..60))
        }));
        let calls = Vec::from_iter(plan.iter().map(|&(from, to, amount)| pay(&new_key(), from, to, amount)));
        package.begin(&calls);
        if round == 1 {
            // The first node is the one in use. It dies once the round's payments have begun to arrive.
            let first = format!("/v1/accounts/{}/transfers/{}", plan[0].0, calls[0][1].as_str().unwrap());
            eventually("the round has begun", || (up.get(&first).status == 200).then_some(()));
            up.signal(0, Signal::KILL);
        }
        for (&(from, to, amount), outcome) in plan.iter().zip(package.finish()) {
            if outcome["code"] != "insufficient_funds" {
                committed(outcome);
                books[from as usize] -= amount as i64;
                books[to as usize] += amount as i64;
            }
        }
    }
    let mut balance = |account: u64| package.call(json!(["account", account.to_string()]))["balance"].clone();
    for account in 1..=ACCOUNTS {
        eventually("the ledger agrees with the books", || (balance(account) == books[account as usize]).then_some(()));
    }

    // With no majority there is no outcome. Once there is one again, the same key pays once.
    let richest = (1..=ACCOUNTS).max_by_key(|&account| books[account as usize]).unwrap();
    let payment = pay(&new_key(), richest, richest % ACCOUNTS + 1, 1);
    up.signal(1, Signal::STOP);
    let outcome = Driver::start(language, &[up.url(0), up.url(2)], &up.token, SHORT).call(payment.clone());
    up.signal(1, Signal::CONT);
    assert_eq!(outcome, unknown("no_answer"));
    assert_eq!(committed(package.call(payment))["balance"], books[richest as usize] - 1);
}
