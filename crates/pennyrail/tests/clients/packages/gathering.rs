//! Calls that a package sends in batches, because its caller is busy.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::SeqCst},
};

use serde_json::{Value, json};

use super::{Driver, LONG, Language, SHORT, SPOILED, committed, pay, rejected, tap::Tap, unknown};
use crate::{
    proxy::{Reply, proxy},
    up::{NODES, Up, eventually, new_key},
};

in_each_language![
    spoiled_answers_to_batches_are_never_taken_for_outcomes,
    each_gathered_transfer_has_the_outcome_that_it_would_have_alone,
    bad_transfers_cost_the_others_no_search,
    batches_reach_every_node,
    every_call_about_money_is_gathered,
    a_gathered_change_that_may_have_been_made_is_not_refused,
    a_slow_transfer_holds_up_no_other_of_its_batch,
];

/// A proxy that always replies alike, and counts the batches that pass.
struct Counter {
    url: String,
    batches: Arc<AtomicUsize>,
}

impl Counter {
    fn new(node: &str, reply: Reply) -> Counter {
        let batches = Arc::new(AtomicUsize::new(0));
        let counted = batches.clone();
        let url = proxy(node, move |key| {
            counted.fetch_add(usize::from(key.is_none()), SeqCst);
            reply
        });
        Counter { url, batches }
    }

    fn batches(&self) -> usize {
        self.batches.load(SeqCst)
    }
}

pub fn at_once(package: &mut Driver, calls: &[Value]) -> Vec<Value> {
    package.begin(calls);
    package.finish()
}

fn top_up(key: &str, to: &str) -> Value {
    json!(["transfer", key, { "from": "reserve:EUR", "to": to, "amount": 1 }])
}

/// Accounts 1 and 2 hold 100 PNY each, and account 9 no EUR.
fn ledger(language: Language) -> Up {
    let up = Up::with_accounts(2, 2);
    let mut admin = Driver::start(language, &[up.url(0)], &up.token, LONG);
    admin.call(json!(["create_currency", "EUR", 1_000_000_000]));
    assert_eq!(admin.call(json!(["open_account", "9", "EUR"]))["balance"], 0);
    up
}

fn top_ups(count: usize) -> Vec<Value> {
    Vec::from_iter((0..count).map(|_| top_up(&new_key(), "9")))
}

fn assert_each_paid(calls: &[Value], outcomes: Vec<Value>) {
    for (call, outcome) in calls.iter().zip(outcomes) {
        assert_eq!(committed(outcome)["id"], call[1]);
    }
}

fn spoiled_answers_to_batches_are_never_taken_for_outcomes(language: Language) {
    let (up, mut paid) = (ledger(language), 0);
    for reply in SPOILED {
        let spoiler = Counter::new(up.url(0), reply);
        let mut misled = Driver::start(language, &[&spoiler.url], &up.token, SHORT);
        eventually("a batch has been spoiled", || {
            let calls = top_ups(32);
            assert_eq!(at_once(&mut misled, &calls), vec![unknown("no_answer"); calls.len()]);
            let mut package = Driver::start(language, &[&spoiler.url, up.url(1)], &up.token, LONG);
            assert_each_paid(&calls, at_once(&mut package, &calls));
            paid += calls.len() as u64;
            (spoiler.batches() > 0).then_some(())
        });
    }
    eventually("each key has paid once", || (up.balance(9) == paid).then_some(()));
}

fn each_gathered_transfer_has_the_outcome_that_it_would_have_alone(language: Language) {
    let up = ledger(language);
    let node = Counter::new(up.url(0), Reply::Faithful);
    let (mut package, used) = (Driver::start(language, &[&node.url], &up.token, LONG), new_key());
    committed(package.call(pay(&used, 1, 2, 1)));
    let with = |field: &str, value: Value| {
        let mut call = top_up(&new_key(), "9");
        call[2][field] = value;
        call
    };
    let odd = [
        (pay(&used, 1, 2, 2), json!({ "kind": "conflict" })),
        (pay(&used, 2, 1, 1000), rejected("insufficient_funds", false)),
        (top_up(&new_key(), "8"), rejected("unknown_account", false)),
        (top_up("6f1d2c3e-7b10-4c3e-9d41-5be0a6f2c917", "9"), unknown("invalid_request")),
        (with("amount", json!(0)), unknown("invalid_request")),
        (with("id", json!(new_key())), unknown("invalid_request")),
        (with("wait", json!("soon")), unknown("invalid_request")),
        (with("reference", json!("x".repeat(65))), unknown("invalid_request")),
        (with("to", json!("reserve:EUR")), unknown("invalid_request")),
    ];
    let (before, after) = (top_ups(100), top_ups(1200));
    let calls = [&before[..], &odd.clone().map(|(call, _)| call), &after].concat();
    let mut outcomes = at_once(&mut package, &calls);
    for ((call, expected), mut outcome) in odd.iter().zip(outcomes.drain(before.len()..before.len() + odd.len())) {
        // On a busy machine an attempt may run out of time, and its retry is then a replay.
        if let Some(replayed) = outcome.get_mut("replayed") {
            *replayed = json!(false);
        }
        assert_eq!(outcome, *expected, "{call}");
    }
    assert_each_paid(&[before, after].concat(), outcomes);
    assert!(node.batches() > 0);
    eventually("each key has paid once", || (up.balance(9) == 1300).then_some(()));
}

/// Threads make only small batches.
fn bad_transfers_cost_the_others_no_search(language: Language) {
    let up = ledger(language);
    let grant = json!({ "name": "till", "scopes": ["reserve", "pay"], "max_amount": 5 });
    let token = up.send("POST", "/v1/tokens", grant).body["token"].clone();
    let node = Counter::new(up.url(0), Reply::Faithful);
    let mut package = Driver::start(language, &[&node.url], token.as_str().unwrap(), LONG);
    let mut calls = top_ups(1000);
    calls.iter_mut().step_by(10).zip([0, 6].repeat(50)).for_each(|(call, amount)| call[2]["amount"] = json!(amount));
    for (call, outcome) in calls.iter().zip(at_once(&mut package, &calls)) {
        match call[2]["amount"].as_u64() {
            Some(0) => assert_eq!(outcome, unknown("invalid_request")),
            Some(6) => assert_eq!(outcome, unknown("forbidden")),
            _ => assert_eq!(committed(outcome)["id"], call[1]),
        }
    }
    assert!(node.batches() < 100 || matches!(language, Language::Python), "{} batches", node.batches());
}

fn batches_reach_every_node(language: Language) {
    let up = ledger(language);
    let nodes: [Counter; NODES] = std::array::from_fn(|node| Counter::new(up.url(node), Reply::Faithful));
    let mut package = Driver::start(language, &nodes.each_ref().map(|node| node.url.as_str()), &up.token, LONG);
    eventually("each node has had more batches than the empty ones that try it", || {
        let calls = top_ups(100);
        assert_each_paid(&calls, at_once(&mut package, &calls));
        nodes.iter().all(|node| node.batches() >= 10).then_some(())
    });
}

/// A call has time for one attempt, so only each batch's slow transfer may end without an outcome.
fn a_slow_transfer_holds_up_no_other_of_its_batch(language: Language) {
    let up = ledger(language);
    let node = Counter::new(up.url(0), Reply::OneSlow);
    let mut package = Driver::start(language, &[&node.url], &up.token, 3 * SHORT);
    eventually("a batch's other transfers are answered", || {
        let before = node.batches();
        let outcomes = at_once(&mut package, &top_ups(32));
        let unanswered = outcomes.iter().filter(|outcome| outcome["kind"] != "committed").count();
        (1..=(node.batches() - before).min(8)).contains(&unanswered).then_some(())
    });
}

fn every_call_about_money_is_gathered(language: Language) {
    const ACCOUNTS: usize = 300;
    let up = Up::with_accounts(2, ACCOUNTS as u64);
    let node = Tap::new(&[up.url(0)], "");
    let mut package = Driver::start(language, &[&node.url], &up.token, LONG);
    let keys = Vec::from_iter((0..=ACCOUNTS).map(|_| [(); 2].map(|()| new_key())));
    let mut for_each =
        |call: &dyn Fn(String, &[String; 2]) -> Value, field: &str, expected: &dyn Fn(usize) -> Value| {
            let calls = Vec::from_iter((1..=ACCOUNTS).map(|account| call(account.to_string(), &keys[account])));
            for (result, account) in at_once(&mut package, &calls).into_iter().zip(1..) {
                assert_eq!(result.pointer(field), Some(&expected(account)), "{result}");
            }
            assert!(node.take(r#""place":1,"#) > 0, "{} was not gathered", calls[0]);
        };
    let own_id = |account: usize| json!(account.to_string());
    let hold = |id: String, [held, _]: &[String; 2]| json!(["hold", held, { "account": id, "amount": 30, "expires_in_s": 600 }]);
    for_each(&hold, "/value/account", &own_id);
    let open = |id: String, _: &[String; 2]| json!(["open_account", format!("{id}000"), "PNY"]);
    for_each(&open, "/id", &|account| own_id(1000 * account));
    let capture = |id: String, [held, paid]: &[String; 2]| json!(["transfer", paid, { "from": id, "to": format!("{id}000"), "amount": 10, "hold": held, "keep_rest": true }]);
    for_each(&capture, "/value/from", &own_id);
    for_each(&|id, [_, paid]| json!(["look_up", id, paid]), "/from", &own_id);
    for_each(&|id, _| json!(["account", id]), "/id", &own_id);
    for_each(&|id, _| json!(["account", id]), "/available", &|_| json!(70));
    for_each(&|id, [held, _]| json!(["release_hold", id, held]), "", &|_| Value::Null);
    for_each(&|id, _| json!(["account", id]), "/available", &|_| json!(90));
    for_each(&|id, _| json!(["account", format!("{id}0000000")]), "", &|_| Value::Null);
}

/// An attempt that has reached the lossy node might yet be acted on.
fn a_gathered_change_that_may_have_been_made_is_not_refused(language: Language) {
    let up = Up::with_accounts(1, 1);
    let lossy = Tap::new(&[&proxy(up.url(0), |_| Reply::Lost)], "");
    let releases = || Vec::from_iter((0..8).map(|_| json!(["release_hold", "1", new_key()])));
    let errors = |nodes: &[&str], calls: &[Value]| at_once(&mut Driver::start(language, nodes, &up.token, LONG), calls);
    eventually("a batch of them has met the lossy node", || {
        let releases = releases();
        let (errors, seen) = (errors(&[&lossy.url, up.url(1)], &releases), lossy.take_all());
        for (call, error) in releases.iter().zip(errors).filter(|(call, _)| seen.contains(call[2].as_str().unwrap())) {
            assert_eq!(error, json!({ "error": "no_answer" }), "{call}");
        }
        seen.contains(r#""DELETE""#).then_some(())
    });
    assert_eq!(errors(&[up.url(1)], &releases()), vec![json!({ "error": "hold_not_found" }); 8]);
}
