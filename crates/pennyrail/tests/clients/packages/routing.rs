//! Which node a package asks, and when it leaves one.

use std::{net::TcpListener, thread, time::Duration};

use rustix::process::Signal;
use serde_json::{Value, json};

use super::{Driver, LONG, Language, all_nodes, committed, gathering::at_once, pay, tap::Tap, unknown};
use crate::{
    proxy::{Reply, proxy},
    up::{NODES, Up, eventually, new_key},
};

in_each_language![
    a_silent_node_is_left_with_no_timeout,
    a_slow_call_at_a_node_that_answers_others_is_not_repeated,
    a_pulse_spares_a_slow_call_any_other_request,
    a_node_that_was_only_late_keeps_its_connection,
    lone_calls_come_to_go_to_their_leaders,
    balancers_do_no_harm,
    calls_keep_to_their_own_zone,
];

/// No attempt times out before its call does.
fn patient(language: Language, nodes: &[&str], up: &Up, timeout: Duration) -> Driver {
    Driver::start_with(language, nodes, &up.token, timeout, json!({ "attempt_timeout_ms": timeout.as_millis() }))
}

fn a_silent_node_is_left_with_no_timeout(language: Language) {
    let up = Up::with_accounts(2, 2);
    let silent = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let [first, second] = silent.each_ref().map(|it| format!("http://{}", it.local_addr().unwrap()));
    committed(patient(language, &[&first, &second, up.url(0)], &up, LONG).call(pay(&new_key(), 1, 2, 1)));

    let mut package = patient(language, &all_nodes(&up), &up, LONG);
    let mut pay_many = || at_once(&mut package, &Vec::from_iter((0..30).map(|_| pay(&new_key(), 1, 2, 1))));
    pay_many().into_iter().for_each(|outcome| _ = committed(outcome));
    up.signal(0, Signal::STOP);
    let outcomes = pay_many();
    up.signal(0, Signal::CONT);
    outcomes.into_iter().for_each(|outcome| _ = committed(outcome));
    eventually("each key has paid once", || (up.balance(2) == 161).then_some(()));
    assert_eq!(up.balance(1), 39);
}

/// On a busy machine the first node may be too slow to a greeting, so this need only hold once.
fn a_slow_call_at_a_node_that_answers_others_is_not_repeated(language: Language) {
    let up = Up::with_accounts(1, 2);
    let slow = proxy(up.url(0), |key| if key.is_some() { Reply::Withheld } else { Reply::Faithful });
    eventually("the call stays with its node", || {
        let mut package = patient(language, &[&slow, up.url(1)], &up, Duration::from_secs(1));
        (package.call(pay(&new_key(), 1, 2, 1000)) == unknown("no_answer")).then_some(())
    });
}

fn taps(up: &Up, zones: [&'static str; NODES]) -> [Tap; NODES] {
    std::array::from_fn(|node| Tap::new(&[up.url(node)], zones[node]))
}

/// The shard loses its majority. On a busy machine a pulse may be late, so this need only hold once.
fn a_pulse_spares_a_slow_call_any_other_request(language: Language) {
    let up = Up::with_accounts(1, 1);
    let (first, second) = (Tap::new(&[up.url(0)], ""), Tap::new(&[up.url(0)], ""));
    let top_up = || json!(["transfer", new_key(), { "from": "reserve:PNY", "to": "1", "amount": 1 }]);
    eventually("the slow call is the only request", || {
        let mut package = patient(language, &[&first.url, &second.url], &up, LONG);
        committed(package.call(top_up()));
        (1..NODES).for_each(|node| up.signal(node, Signal::STOP));
        _ = [&first, &second].map(|tap| tap.take(""));
        package.begin(&[top_up()]);
        thread::sleep(Duration::from_millis(500));
        let requests = [&first, &second].map(|tap| tap.take("POST /v1/"));
        (1..NODES).for_each(|node| up.signal(node, Signal::CONT));
        committed(package.finish().remove(0));
        (requests == [1, 0]).then_some(())
    });
}

fn a_node_that_was_only_late_keeps_its_connection(language: Language) {
    let up = Up::with_accounts(1, 1);
    let late = Tap::new(&[up.url(0)], "");
    let mut package = patient(language, &[&late.url, up.url(1)], &up, LONG);
    up.signal(0, Signal::STOP);
    let outcome = package.call(json!(["transfer", new_key(), { "from": "reserve:PNY", "to": "1", "amount": 1 }]));
    up.signal(0, Signal::CONT);
    committed(outcome);
    eventually("its answer is still taken", || (late.take("HTTP/1.1 201") > 0).then_some(()));
}

fn read_each(package: &mut Driver, accounts: impl Iterator<Item = String>) -> Vec<Value> {
    accounts.map(|account| package.call(json!(["account", account]))).collect()
}

fn lone_calls_come_to_go_to_their_leaders(language: Language) {
    let up = Up::with_accounts(4, 1);
    let taps = taps(&up, [""; NODES]);
    let mut package = Driver::start(language, &taps.each_ref().map(|tap| tap.url.as_str()), &up.token, LONG);
    let accounts = || (1..20).flat_map(|number: u128| [number.to_string(), (number << 99).to_string(), new_key()]);
    let mut reads_are_relayed = || {
        read_each(&mut package, accounts());
        taps.iter().map(|tap| tap.take("pennyrail-leader")).sum::<usize>() > 0
    };
    eventually("the leaders are on several nodes", || reads_are_relayed().then_some(()));
    eventually("no call is relayed", || (!reads_are_relayed()).then_some(()));
    up.reshape("merge", "00", &["0", "10", "11"]);
    up.reshape("split", "11", &["0", "10", "110", "111"]);
    eventually("no call is relayed after the handoffs", || (!reads_are_relayed()).then_some(()));
}

fn balancers_do_no_harm(language: Language) {
    let up = Up::with_accounts(4, 20);
    let balancers = [(); 2].map(|()| Tap::new(&all_nodes(&up), ""));
    let mut package = Driver::start(language, &balancers.each_ref().map(|tap| tap.url.as_str()), &up.token, LONG);
    for _ in 0..5 {
        at_once(&mut package, &vec![json!(["labels", "1"]); 10]);
        let accounts = read_each(&mut package, (1..=20).map(|account| account.to_string()));
        assert!(accounts.iter().zip(1..).all(|(it, id)| it["id"] == id.to_string().as_str()), "{accounts:?}");
    }
}

/// The key of a reserve is not known to a package, so none of these calls has a leader to go to.
fn calls_keep_to_their_own_zone(language: Language) {
    let up = Up::with_accounts(1, 1);
    let taps = taps(&up, ["north", "south", "östlich"]);
    let nodes = taps.each_ref().map(|tap| tap.url.as_str());
    let mut package = Driver::start_with(language, &nodes, &up.token, LONG, json!({ "zone": "östlich" }));
    let top_up = || json!(["transfer", new_key(), { "from": "reserve:PNY", "to": "1", "amount": 1 }]);
    for together in [1, 20] {
        eventually("only the node of its own zone is asked", || {
            for _ in 0..10 {
                at_once(&mut package, &Vec::from_iter((0..together).map(|_| top_up())));
            }
            (taps.each_ref().map(|tap| tap.take("reserve:PNY") > 0) == [false, false, true]).then_some(())
        });
    }
}
