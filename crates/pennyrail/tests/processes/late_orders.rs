//! Orders over HTTP that a node reads only after their callers have given up.

use std::{
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::Duration,
};

use ledger::AccountId;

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

/// The test is the proxy: it passes the first order on only after the second has been confirmed, and awaits the answer.
#[test]
#[should_panic(expected = "a late request has undone an order")]
fn known_bug_96_an_order_that_a_proxy_holds_up_does_not_undo_a_later_one() {
    let bench = Bench::start(1);
    let held_up = r#"{"min_nodes": 7}"#;
    assert_eq!(status(send(&bench, "PATCH /v1/policy", r#"{"min_nodes": 2}"#)), 200);
    status(send(&bench, "PATCH /v1/policy", held_up));
    assert_eq!(min_nodes(&bench), 2, "a late request has undone an order");
}
