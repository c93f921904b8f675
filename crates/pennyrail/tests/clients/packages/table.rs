//! One table of behaviour. Each row runs in every client, over every kind of call, so that no fix can miss a copy.
//!
//! The rows that stage a node speak HTTP, and so leave out the Rust library. `routing`'s tests stage the same for it.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst},
    },
    thread,
    time::{Duration, Instant},
};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{
    Driver, LONG, Language, committed,
    gathering::at_once,
    kinds::{Caller, every_kind, prepare},
    pay,
    stage::{self, Act},
    unknown,
};
use crate::up::{NODES, Up, eventually, new_key};

macro_rules! in_every_client {
    ($($row:ident),* $(,)?) => {$(
        mod $row {
            use super::Language::*;
            in_every_client!($row: rust None, python Some(Python), asyncio Some(Asyncio), typescript Some(TypeScript), go Some(Go));
        }
    )*};
    ($row:ident: $($name:ident $language:expr),*) => {$(
        #[test]
        #[ignore = "needs Python, Node.js and Go"]
        fn $name() {
            super::$row($language);
        }
    )*};
}

in_every_client![
    every_call_outlasts_a_lost_majority_with_an_endless_timeout,
    every_call_is_made_with_one_connection,
    connecting_leaves_a_small_rate_to_the_first_payment,
];

in_each_language![
    idle_connections_that_have_fallen_silent_are_not_tried_in_turn,
    no_call_is_repeated_because_its_node_is_further_than_another,
    a_near_node_that_falls_silent_is_left_on_the_word_of_a_far_one,
    no_call_returns_to_a_leader_that_is_cut_off,
    a_call_that_goes_through_many_shards_is_given_longer,
    an_export_outlasts_its_timeout_only_while_its_search_goes_on,
    a_lone_key_is_trimmed_or_refused_at_once,
];

fn token(up: &Up, limit: &str, value: u32) -> String {
    let made = up.send("POST", "/v1/tokens", json!({ "name": "limited", "scopes": ["admin"], limit: value }));
    made.body["token"].as_str().unwrap_or_else(|| panic!("{made:?}")).into()
}

/// The outage is long enough for the first node to know that it is cut off.
fn every_call_outlasts_a_lost_majority_with_an_endless_timeout(language: Option<Language>) {
    let (up, calls) = prepare();
    let mut caller = Caller::start(language, &up, &[0, 1, 2], &up.token, Duration::MAX);
    (1..NODES).for_each(|node| up.signal(node, Signal::STOP));
    thread::scope(|scope| {
        scope.spawn(|| {
            thread::sleep(Duration::from_secs(5));
            (1..NODES).for_each(|node| up.signal(node, Signal::CONT));
        });
        caller.succeed(&calls);
    });
}

fn every_call_is_made_with_one_connection(language: Option<Language>) {
    let (up, calls) = prepare();
    // That is less than the time for which a package keeps an idle connection.
    let mut caller = Caller::start(language, &up, &[0], &token(&up, "connections", 1), Duration::from_secs(25));
    calls.chunks(1).for_each(|call| caller.succeed(call));
}

/// Bug 2128. The routes would cost this token 20 s.
fn connecting_leaves_a_small_rate_to_the_first_payment(language: Option<Language>) {
    let up = Up::with_accounts(1, 2);
    for node in 0..NODES {
        let mut caller = Caller::start(language, &up, &[node], &token(&up, "rate", 1), Duration::from_secs(15));
        caller.succeed(&[pay(&new_key(), 1, 2, 1)]);
    }
}

fn staged_calls() -> Vec<Value> {
    every_kind(&new_key(), "0123456789abcdef")
}

#[track_caller]
fn make_each_in_turn(package: &mut Driver) {
    for call in staged_calls() {
        let result = package.call(call.clone());
        assert!(stage::is_forbidden(&result), "{call}: {result}");
    }
}

fn counter() -> [Arc<AtomicUsize>; 2] {
    let count = Arc::new(AtomicUsize::new(0));
    [count.clone(), count]
}

/// Bugs 370 and 2072. A firewall forgets all connections, and new ones work.
fn idle_connections_that_have_fallen_silent_are_not_tried_in_turn(language: Language) {
    let (forgotten, [ignored, count]) = (Arc::new(OnceLock::<Instant>::new()), counter());
    let shared = forgotten.clone();
    let url = stage::node("a", move |asked| match shared.get() {
        None => (thread::sleep(Duration::from_millis(400)), Act::Answer).1,
        Some(&at) if asked.connected < at => (count.fetch_add(1, SeqCst), Act::Ignore).1,
        Some(_) => Act::Answer,
    });
    let mut package = Driver::start_with(language, &[&url], "token", LONG, json!({ "attempt_timeout_ms": 1000 }));
    at_once(&mut package, &staged_calls());
    forgotten.set(Instant::now()).unwrap();
    make_each_in_turn(&mut package);
    assert!((1..=3).contains(&ignored.load(SeqCst)), "{ignored:?} were tried, for three lanes");
}

/// Bug 2075. The near node answers greetings at once, and has no call to spare the far one.
fn no_call_is_repeated_because_its_node_is_further_than_another(language: Language) {
    let [repeats, count] = counter();
    let near = stage::node("a", move |asked| match asked.is_greeting {
        true => Act::Answer,
        false => (count.fetch_add(1, SeqCst), Act::Refuse).1,
    });
    let far = stage::node("b", |_| (thread::sleep(Duration::from_millis(150)), Act::Answer).1);
    let mut package = Driver::start(language, &[&near, &far], "token", LONG);
    package.call(json!(["labels", "1"]));
    // On a busy machine the far node may really be late, so this need only hold once.
    eventually("every call stays with the far node", || {
        repeats.store(0, SeqCst);
        make_each_in_turn(&mut package);
        (repeats.load(SeqCst) == 0).then_some(())
    });
}

/// Bug 2075. No attempt times out before its call does.
fn a_near_node_that_falls_silent_is_left_on_the_word_of_a_far_one(language: Language) {
    let is_silent = Arc::new(AtomicBool::new(false));
    let shared = is_silent.clone();
    let near = stage::node("a", move |_| if shared.load(SeqCst) { Act::Ignore } else { Act::Answer });
    let far = stage::node("b", |_| (thread::sleep(Duration::from_millis(150)), Act::Answer).1);
    let more = json!({ "attempt_timeout_ms": LONG.as_millis() });
    let mut package = Driver::start_with(language, &[&near, &far], "token", LONG, more);
    make_each_in_turn(&mut package);
    is_silent.store(true, SeqCst);
    make_each_in_turn(&mut package);
}

/// Bug 2074. The first node takes over the lead, and so names no leader from then on.
fn no_call_returns_to_a_leader_that_is_cut_off(language: Language) {
    let (is_cut_off, [calls, count]) = (Arc::new(AtomicBool::new(false)), counter());
    let [for_first, for_leader] = [is_cut_off.clone(), is_cut_off.clone()];
    let first = stage::node("a", move |_| if for_first.load(SeqCst) { Act::Answer } else { Act::NameLeader("b") });
    let leader = stage::node("b", move |asked| {
        count.fetch_add(usize::from(!asked.is_greeting), SeqCst);
        if for_leader.load(SeqCst) { Act::Refuse } else { Act::Answer }
    });
    let mut package = Driver::start(language, &[&first, &leader], "token", LONG);
    eventually("calls go to the leader", || {
        (package.call(json!(["account", "1"])), calls.swap(0, SeqCst) > 0).1.then_some(())
    });
    is_cut_off.store(true, SeqCst);
    make_each_in_turn(&mut package);
    assert!(calls.load(SeqCst) <= 2, "{calls:?} calls went to it");
}

/// Bugs 2121 and 2129. With five nodes, the usual time of an attempt would never be doubled.
fn a_call_that_goes_through_many_shards_is_given_longer(language: Language) {
    let slow =
        |asked: stage::Asked| (thread::sleep(Duration::from_secs(3) * u32::from(!asked.is_greeting)), Act::Answer).1;
    let urls = ["a", "b", "c", "d", "e"].map(|id| stage::node(id, slow));
    let mut package = Driver::start(language, &urls.each_ref().map(String::as_str), "token", Duration::from_secs(10));
    let mut calls = staged_calls();
    calls.retain(|call| {
        ["entries", "accounts", "balances", "find_transfers", "audit"].map(Value::from).contains(&call[0])
    });
    // On a busy machine a node may be too slow to a greeting, so this need only hold once.
    eventually("each is answered", || at_once(&mut package, &calls).iter().all(stage::is_forbidden).then_some(()));
}

/// Bug 2122.
fn an_export_outlasts_its_timeout_only_while_its_search_goes_on(language: Language) {
    let (export, timeout) = (json!(["balances", "2026-01-01T00:00:00Z"]), Duration::from_secs(2));
    // On a busy machine a whole timeout may pass with no word, so this need only hold once.
    eventually("the export is answered", || {
        let began = OnceLock::new();
        let is_ready = move || began.get_or_init(Instant::now).elapsed() > 2 * timeout;
        let searching = stage::node("a", move |_| if is_ready() { Act::Answer } else { Act::Search });
        stage::is_forbidden(&Driver::start(language, &[&searching], "token", timeout).call(export.clone()))
            .then_some(())
    });
    let began = OnceLock::new();
    let is_back = move || began.get_or_init(Instant::now).elapsed() > 10 * timeout;
    let refusing = stage::node("a", move |_| if is_back() { Act::Answer } else { Act::Refuse });
    assert_eq!(Driver::start(language, &[&refusing], "token", timeout).call(export), json!({ "error": "no_answer" }));
}

/// Bug 2078.
fn a_lone_key_is_trimmed_or_refused_at_once(language: Language) {
    let (up, mut calls) = prepare();
    let mut package = Driver::start(language, &[up.url(0)], &up.token, Duration::from_secs(20));
    calls.retain(|call| ["transfer", "hold", "close_account"].map(Value::from).contains(&call[0]));
    for mut call in calls {
        let key = call[1].as_str().unwrap().to_owned();
        for unfit in [format!("{key}\n{key}"), format!("{key}€")] {
            call[1] = unfit.into();
            assert_eq!(package.call(call.clone()), unknown("invalid_request"), "{call}");
        }
        call[1] = format!(" {key}\r\n").into();
        committed(package.call(call));
    }
}
