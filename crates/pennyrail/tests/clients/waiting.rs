//! HTTP requests whose answers may take long.

use std::{
    io::{Read, Write},
    net::TcpStream,
};

use rustix::process::Signal;
use serde_json::json;

use crate::up::{Up, new_key};

fn send(up: &Up, line: &str, body: &str) -> TcpStream {
    let mut node = TcpStream::connect(up.url(0).trim_start_matches("http://")).unwrap();
    let headers = format!("Authorization: Bearer {}\r\nAccept: application/x-ndjson", up.token);
    write!(node, "{line} HTTP/1.0\r\n{headers}\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
    node
}

fn answer(mut node: TcpStream) -> String {
    let mut answer = String::new();
    node.read_to_string(&mut answer).unwrap();
    answer
}

/// As it comes, nginx speaks HTTP/1.0 to a node, and buffers every answer that does not forbid it.
#[test]
fn a_batch_is_streamed_through_nginx() {
    let up = Up::with_accounts(1, 2);
    let batch = json!({ "transfers": [{ "id": new_key(), "from": "1", "to": "2", "amount": 1 }] });
    let answer = answer(send(&up, "POST /v1/transfers/batch", &batch.to_string()));
    assert!(answer.contains("content-type: application/x-ndjson\r\nx-accel-buffering: no\r\n"), "{answer}");
    assert!(!answer.contains("chunked") && answer.ends_with("}]}\n"), "{answer}");
}

#[test]
fn a_node_that_stops_answers_a_request_that_waits_for_an_event() {
    let up = Up::with_accounts(1, 2);
    let waiting = send(&up, &format!("GET /v1/changes?cursor=now&wait_ms=15000&prefix={}", "0".repeat(64)), "");
    // Connections are accepted in order, so after this the node has the first.
    answer(send(&up, "GET /v1/accounts/1", ""));
    up.signal(0, Signal::TERM);
    let answer = answer(waiting);
    assert!(answer.starts_with("HTTP/1.1 503") && answer.contains("stopping"), "{answer}");
}
