//! Orders over HTTP that a node reads only after their callers have given up.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::Duration,
};

use ledger::AccountId;
use serde_json::Value;

use crate::{
    fairness::{connect, head},
    harness::{Bench, currency, eventually, wallet},
};

fn send(bench: &Bench, request: &str, body: &str) -> TcpStream {
    let mut socket = connect(bench, true);
    socket.write_all((head(request, &bench.cluster.admin, body.len()) + body).as_bytes()).unwrap();
    socket
}

/// To the node this is a caller that has hung up, but the test can still read the answer.
fn send_and_half_close(bench: &Bench, request: &str, body: &str) -> TcpStream {
    let socket = send(bench, request, body);
    socket.shutdown(Shutdown::Write).unwrap();
    socket
}

fn status(mut socket: TcpStream) -> u16 {
    let mut line = [0; 12];
    socket.read_exact(&mut line).unwrap();
    str::from_utf8(&line[9..]).unwrap().parse().unwrap()
}

fn min_nodes(bench: &Bench) -> u32 {
    bench.runtime.block_on(bench.client.status(None)).unwrap().policy.min_nodes
}

#[test]
fn a_node_that_wakes_refuses_the_orders_of_callers_that_have_hung_up() {
    let bench = Bench::start(1);
    let (before, node) = (min_nodes(&bench), format!("/v1/nodes/{}", bench.cluster.nodes[0].addr));
    bench.cluster.nodes[0].pause().unwrap();
    thread::sleep(Duration::from_millis(200));
    let orders = [
        (format!("POST {node}/drain"), ""),
        (format!("DELETE {node}/drain"), ""),
        (format!("POST {node}/release"), ""),
        (format!("DELETE {node}"), ""),
        ("PATCH /v1/policy".into(), r#"{"min_nodes": 7}"#),
        ("PUT /v1/currencies/PNY/cashiers".into(), r#"{"balance": 5}"#),
    ];
    let abandoned = orders.map(|(request, body)| send_and_half_close(&bench, &request, body));
    let read = send_and_half_close(&bench, "GET /v1/policy", "");
    let awaited = send(&bench, &format!("DELETE {node}/drain"), "");
    thread::sleep(Duration::from_millis(300));
    bench.cluster.nodes[0].resume().unwrap();

    assert_eq!(abandoned.map(status), [503; 6]);
    assert_eq!([read, awaited].map(status), [200; 2]);
    assert_eq!(min_nodes(&bench), before);
    let cashier = bench.runtime.block_on(bench.client.account(AccountId::cashier(currency(), wallet())));
    assert!(cashier.unwrap().is_none_or(|cashier| cashier.balance == 0));
}

/// On a crowded machine the node may be late to read it, and the caller then tries again, as after any 503.
#[test]
fn the_order_of_a_caller_that_half_closes_is_carried_out() {
    let bench = Bench::start(1);
    let order = || status(send_and_half_close(&bench, "PATCH /v1/policy", r#"{"min_nodes": 7}"#));
    assert_eq!(eventually(|| Some(order()).filter(|status| *status != 503)), 200);
    assert_eq!(min_nodes(&bench), 7);
}

fn ask(bench: &Bench, node: usize, request: &str, body: &str) -> (u16, Value) {
    bench.http(node, &bench.cluster.admin, request, body)
}

/// The request, naming the version that `subject` has now.
fn with_version(bench: &Bench, request: &str, subject: &str) -> String {
    let read = || Some(ask(bench, 0, &format!("GET {subject}/version"), "")).filter(|(status, _)| *status != 503);
    format!("{request}?version={}", eventually(read).1["version"].as_str().unwrap())
}

/// Like any caller, it reads the version again if an attempt is in doubt.
fn confirm(bench: &Bench, (request, body): (&str, &str), subject: &str) {
    let attempt = || ask(bench, 1, &with_version(bench, request, subject), body);
    let (status, answer) = eventually(|| {
        Some(attempt()).filter(|(status, answer)| *status != 503 && answer["code"] != "version_mismatch")
    });
    assert!((200..300).contains(&status), "{request}: {answer}");
}

/// The test is the proxy: it holds `late` back until the `later` orders have been confirmed at another node.
fn overtake(bench: &Bench, subject: &str, (late, body): (&str, &str), later: &[(&str, &str)]) {
    let held_up = with_version(bench, late, subject);
    later.iter().for_each(|&order| confirm(bench, order, subject));
    let (status, answer) = eventually(|| Some(ask(bench, 2, &held_up, body)).filter(|(status, _)| *status != 503));
    assert_eq!((status, answer["code"].as_str()), (409, Some("version_mismatch")), "{late}: {answer}");
}

fn idle_node(bench: &Bench) -> usize {
    let is_idle = |node: &client::Node| node.state() == client::NodeState::Idle;
    let nodes =
        || bench.runtime.block_on(bench.client.nodes()).ok().filter(|all| all.len() == bench.cluster.nodes.len());
    eventually(|| nodes()?.iter().position(is_idle))
}

fn late_requests_that_name_versions_undo_nothing(bench: &Bench) {
    let idle = idle_node(bench);
    let node = format!("/v1/nodes/n{}", idle + 1);
    let [drain, undo, release] = [("POST", "drain"), ("DELETE", "drain"), ("POST", "release")]
        .map(|(verb, order)| format!("{verb} {node}/{order}"));
    let await_state = |wanted: (&str, bool)| {
        let shown = || ask(bench, idle, "GET /v1/nodes", "").1["nodes"][idle].take();
        eventually(|| Some(shown()).filter(|it| it["state"] == wanted.0 && it["drained"] == wanted.1));
    };
    confirm(bench, (&drain, ""), &node);
    // The later order only repeats what is so.
    overtake(bench, &node, (&undo, ""), &[(&drain, "")]);
    await_state(("idle", true));
    overtake(bench, &node, (&drain, ""), &[(&undo, "")]);
    overtake(bench, &node, (&release, ""), &[(&drain, ""), (&undo, "")]);
    overtake(bench, &node, (&format!("DELETE {node}"), ""), &[(&undo, "")]);
    await_state(("idle", false));

    let (patch, policy) = ("PATCH /v1/policy", "/v1/policy");
    overtake(bench, policy, (patch, r#"{"min_nodes": 7}"#), &[(patch, r#"{"min_nodes": 2}"#)]);
    overtake(bench, policy, (patch, r#"{"min_nodes": 7}"#), &[(patch, r#"{"min_nodes": 2}"#)]);
    eventually(|| (min_nodes(bench) == 2).then_some(()));

    let (refill, cashiers) = ("PUT /v1/currencies/PNY/cashiers", "/v1/currencies/PNY/cashiers");
    overtake(bench, cashiers, (refill, r#"{"balance": 5}"#), &[(refill, r#"{"balance": 0}"#)]);
    let cashier = bench.runtime.block_on(bench.client.account(AccountId::cashier(currency(), wallet())));
    assert_eq!(cashier.unwrap().unwrap().balance, 0);
}

#[test]
fn a_request_that_names_its_version_does_not_undo_a_later_one() {
    late_requests_that_name_versions_undo_nothing(&Bench::start(4));
}

#[test]
fn a_request_that_names_its_version_does_not_undo_a_later_one_before_the_upgrade() {
    late_requests_that_name_versions_undo_nothing(&Bench::start_before_the_upgrade(4));
}

/// Its version is still right when the first node compares it. The request is held up after that, on its way to the idle node.
#[test]
fn a_release_that_names_its_version_does_not_undo_an_order_that_is_confirmed_while_it_waits() {
    let bench = Bench::start(4);
    let idle = idle_node(&bench);
    let (node, other) = (format!("/v1/nodes/n{}", idle + 1), (idle + 1) % 4);
    let release = with_version(&bench, &format!("POST {node}/release"), &node);
    bench.cluster.nodes[idle].pause().unwrap();
    thread::scope(|scope| {
        let released = scope.spawn(|| ask(&bench, other, &release, ""));
        // To find a silent node takes a second, for each of the two requests.
        thread::sleep(Duration::from_millis(500));
        eventually(|| (ask(&bench, other, &format!("DELETE {node}/drain"), "").0 == 200).then_some(()));
        bench.cluster.nodes[idle].resume().unwrap();
        let (status, answer) = released.join().unwrap();
        assert!(matches!(status, 409 | 503), "a late release has undone an order: {answer}");
    });
}

/// A script whose read has failed must not go on unguarded, nor may one node's version pass for another's.
#[test]
fn an_order_that_names_a_wrong_version_is_refused() {
    let bench = Bench::start(3);
    for query in ["version", "version=", "version=null", "version=0000000000000001&version=0000000000000001"] {
        assert_eq!(ask(&bench, 0, &format!("PATCH /v1/policy?{query}"), r#"{"min_nodes": 7}"#).0, 400, "{query}");
    }
    let misdirected = with_version(&bench, "DELETE /v1/nodes/n2/drain", "/v1/nodes/n3");
    assert_eq!(eventually(|| Some(ask(&bench, 0, &misdirected, "").0).filter(|status| *status != 503)), 409);
}

/// The test is the proxy: it passes the first order on only after the second has been confirmed, and awaits the answer.
/// Neither names a version, as no request that was written for the last release does.
#[test]
#[should_panic(expected = "a late request has undone an order")]
fn known_bug_96_an_order_that_a_proxy_holds_up_does_not_undo_a_later_one() {
    let bench = Bench::start(1);
    let held_up = r#"{"min_nodes": 7}"#;
    assert_eq!(status(send(&bench, "PATCH /v1/policy", r#"{"min_nodes": 2}"#)), 200);
    status(send(&bench, "PATCH /v1/policy", held_up));
    assert_eq!(min_nodes(&bench), 2, "a late request has undone an order");
}
