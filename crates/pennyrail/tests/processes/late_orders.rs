//! Orders that a node reads only after their callers have given up.

use std::{thread, time::Duration};

use ledger::AccountId;
use serde_json::Value;
use wire::{AdminOp, Answer, Op};

use crate::harness::{Bench, currency, eventually, wallet};

fn min_nodes(bench: &Bench) -> u32 {
    bench.runtime.block_on(bench.client.status(None)).unwrap().policy.min_nodes
}

#[test]
fn an_http_order_or_refill_without_a_version_changes_nothing_and_is_told_where_to_read_one() {
    let bench = Bench::start(1);
    let before = min_nodes(&bench);
    for (request, body) in [
        ("POST /v1/nodes/n1/drain", ""),
        ("DELETE /v1/nodes/n1/drain", ""),
        ("POST /v1/nodes/n1/release", ""),
        ("DELETE /v1/nodes/n1", ""),
        ("PATCH /v1/policy?", r#"{"min_nodes": 7}"#),
        ("PUT /v1/currencies/PNY/cashiers", r#"{"balance": 5}"#),
    ] {
        let (status, problem) = ask(&bench, 0, request, body);
        assert_eq!((status, problem["code"].as_str()), (428, Some("version_required")), "{request}");
        let detail = problem["detail"].as_str().unwrap();
        let advised = detail[detail.find("GET ").unwrap()..].split(',').next().unwrap();
        assert!(ask(&bench, 0, advised, "").1["version"].is_string(), "{detail}");
    }
    assert_eq!(min_nodes(&bench), before);
    assert_eq!(bench.runtime.block_on(bench.client.account(AccountId::cashier(currency(), wallet()))), Ok(None));
}

#[test]
fn a_binary_order_without_a_version_is_refused() {
    let bench = Bench::start(1);
    let (node, before) = (&bench.cluster.nodes[0].addr, min_nodes(&bench));
    // `wire` has a test that each order without a version is read as this.
    let send = || server::local::ask(node, &bench.cluster.admin, Op::Admin(AdminOp::Retired)).ok();
    let answer = eventually(|| send().filter(|answer| !matches!(answer, Answer::Retry(_))));
    assert!(matches!(&answer, Answer::Invalid(why) if why.contains("too old")), "{answer:?}");
    assert_eq!(min_nodes(&bench), before);
}

fn ask(bench: &Bench, node: usize, request: &str, body: &str) -> (u16, Value) {
    bench.http(node, &bench.cluster.admin, request, body)
}

/// The request, naming the version that `subject` has now.
fn with_version(bench: &Bench, request: &str, subject: &str) -> String {
    let read = || Some(ask(bench, 0, &format!("GET {subject}/version"), "")).filter(|(status, _)| *status != 503);
    format!("{request}?version={}", eventually(read).1["version"].as_str().unwrap())
}

/// Like any caller, it reads the version again if an attempt's outcome is unknown.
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
#[ignore = "long"]
fn a_request_that_names_its_version_does_not_undo_a_later_one() {
    late_requests_that_name_versions_undo_nothing(&Bench::start(4));
}

#[test]
#[ignore = "long"]
fn a_request_that_names_its_version_does_not_undo_a_later_one_before_the_upgrade() {
    late_requests_that_name_versions_undo_nothing(&Bench::start_before_the_upgrade(4));
}

/// Its version is still right when the first node compares it. The request is held up after that, on its way to the idle node.
#[test]
#[ignore = "long"]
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
        eventually(|| {
            (bench.order(other, &bench.cluster.admin, &format!("DELETE {node}/drain"), "").0 == 200).then_some(())
        });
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
