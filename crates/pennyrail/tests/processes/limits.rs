//! Callers that are slow, silent or greedy are put out or held back, and the others are served meanwhile.

use std::{
    io::{self, ErrorKind, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::{Duration, Instant},
};

use client::{Error, new_transfer_id};
use ledger::Transfer;
use serde_json::json;
use server::local::ask;
use wire::{Answer, DataOp, Denial, Grant, Hello, Op, Unavailable};

use crate::{
    fairness::{connect, head},
    harness::{Bench, TEST_TIMEOUT, eventually, top_up},
    tokens::grant,
    web::Web,
};

/// Sends `opening`, and then a byte now and then. Returns whether the node hangs up or answers within `TEST_TIMEOUT`,
/// but not so soon that it cannot have been for the dawdling.
fn dawdle(addr: &str, opening: &[u8]) -> bool {
    let (mut socket, began) = (TcpStream::connect(addr).unwrap(), Instant::now());
    socket.set_read_timeout(Some(Duration::from_millis(500))).unwrap();
    socket.write_all(opening).unwrap();
    while socket.read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
        if began.elapsed() > TEST_TIMEOUT {
            return false;
        }
        _ = socket.write_all(b"x");
    }
    began.elapsed() > Duration::from_secs(5)
}

#[test]
#[ignore = "long"]
fn whoever_dawdles_over_a_handshake_a_frame_a_head_or_a_body_is_put_out() {
    let (plain, secured) = (Bench::start(1), Bench::start_with(1, true));
    let ports = |bench: &Bench| {
        let node = &bench.cluster.nodes[0];
        [node.addr.as_str(), node.http.rsplit('/').next().unwrap()].map(String::from)
    };
    let ([frames, http], [secured_frames, https], token) =
        (ports(&plain), ports(&secured), plain.cluster.admin.secret());
    let (mut hello, long_frame, long_record) = (Vec::new(), [0, 2, 0, 0], [22, 3, 1, 2, 0]);
    wire::encode(&Hello::Client(token.clone()), &mut hello);
    let head =
        format!("POST /v1/transfers HTTP/1.1\r\nAuthorization: Bearer {}\r\nContent-Length: 999", token.reveal());
    let cases = [
        (&frames, long_frame.to_vec()),
        (&frames, [&hello[..], &long_frame].concat()),
        (&http, b"GET /healthz HTTP/1.1\r\nSlow: ".to_vec()),
        (&http, format!("{head}\r\n\r\n").into()),
        (&secured_frames, long_record.to_vec()),
        (&https, long_record.to_vec()),
    ];
    thread::scope(|scope| {
        let dawdlers = cases.each_ref().map(|(addr, opening)| scope.spawn(|| dawdle(addr, opening)));
        [&plain, &secured].iter().for_each(|bench| bench.pay(10));
        assert_eq!(dawdlers.map(|dawdler| dawdler.join().unwrap()), [true; 6]);
    });
}

/// The node tries the transfer for 5 s, which goes past the time that a body has to arrive.
#[test]
#[ignore = "long"]
fn only_a_request_whose_body_is_missing_gets_a_408() {
    let bench = Bench::start_with_a_full_backlog();
    let Transfer { id, from, to, .. } = top_up();
    let transfer = json!({ "id": id.to_string(), "from": from.to_string(), "to": to.to_string(), "amount": 1 });
    let body = json!({ "transfers": [transfer] }).to_string();
    let [mut late, never] = [(); 2].map(|()| {
        let mut socket = connect(&bench, true);
        socket.write_all(head("POST /v1/transfers/batch", &bench.cluster.admin, body.len()).as_bytes()).unwrap();
        socket
    });
    thread::sleep(Duration::from_secs(16));
    late.write_all(body.as_bytes()).unwrap();
    late.shutdown(Shutdown::Write).unwrap();
    let [late, never] = [late, never].map(|socket| io::read_to_string(socket).unwrap());
    assert!(late.contains("outcome_unknown"), "{late}");
    assert!(never.starts_with("HTTP/1.1 408"), "{never}");
}

#[test]
fn a_silent_crowd_larger_than_the_node_can_hold_keeps_nobody_out() {
    let mut bench = Bench::start_with(1, true);
    let _limited = bench.limit("-n 256");
    bench.pay(1);
    let (node, admin) = (&bench.cluster.nodes[0], &bench.cluster.admin);
    let crowd = |addr| (0..300).map(move |_| TcpStream::connect(addr).unwrap());
    let _crowds: Vec<_> = crowd(node.http.trim_start_matches("https://")).chain(crowd(node.addr.as_str())).collect();
    // Each is a new connection, and is not retried.
    assert!(matches!(ask(&node.addr, admin, Op::Data(DataOp::Read(1001.into()))), Ok(Answer::Account(Some(_)))));
    assert_eq!(bench.http(0, admin, "GET /v1/accounts/1001", "").0, 200);
}

#[test]
fn a_token_has_only_so_many_connections_over_both_ports() {
    let bench = Bench::start(1);
    let (credentials, _) = bench.token(Grant { connections: 2, ..grant(&["read"], None) });
    let (client, mut web) = (bench.client_with(&credentials), bench.web(0, &credentials));
    assert!(bench.runtime.block_on(client.routes(None)).is_ok() && web.send("GET /metrics", "").unwrap().0 == 200);

    // A call waits for room until its deadline. On a busy machine that may come before any refusal.
    let third = eventually(|| {
        let hasty = bench.client_with(&credentials).with_timeout(Duration::from_secs(1));
        Some(bench.runtime.block_on(hasty.routes(None))).filter(|it| *it != Err(client::Unknown::Silence.into()))
    });
    assert_eq!(third, Err(Error::Denied(Denial::TooManyConnections)));
    assert_eq!(bench.http(0, &credentials, "GET /metrics", "").0, 429);
    bench.pay(1);
    drop(web);
    eventually(|| bench.runtime.block_on(bench.client_with(&credentials).routes(None)).ok());
}

/// Bug 2124. The connection that is in the way may be the caller's own dead one.
#[test]
#[ignore = "long"]
fn a_call_and_a_follower_wait_until_their_token_has_a_connection_to_spare() {
    let bench = Bench::start(1);
    let (credentials, _) = bench.token(Grant { connections: 1, ..Grant::unlimited("feed") });
    let mut web = bench.web(0, &credentials);
    assert_eq!(web.send("GET /v1/accounts/1001", "").unwrap().0, 200);
    let client = bench.client_with(&credentials);
    let beginning = client::FeedCursor::beginning(ledger::Prefix::ROOT);
    let mut follower = client.with_timeout(Duration::from_millis(500)).follow(beginning, 1);
    let page = bench.runtime.spawn(async move { follower.next().await });
    let read = bench.runtime.spawn(async move { client.with_timeout(Duration::MAX).account(1001.into()).await });
    std::thread::sleep(Duration::from_secs(3));
    drop(web);
    assert!(bench.runtime.block_on(page).unwrap().is_ok() && bench.runtime.block_on(read).unwrap().is_ok());
}

#[test]
fn a_greedy_token_gets_its_rate_and_no_more_while_others_are_served() {
    const RATE: u32 = 50;
    let bench = Bench::start(1);
    let (credentials, _) = bench.token(Grant { rate: Some(RATE), ..grant(&["read"], None) });
    let (greedy, began) = (bench.client_with(&credentials).with_timeout(Duration::from_secs(2)), Instant::now());
    let flood = bench.runtime.spawn(async move { greedy.account_batch(&[1001.into(); 5_000]).await });
    bench.pay(1_000);
    let mut web = bench.web(0, &credentials);
    let by_http = (0..).take_while(|_| web.send("GET /v1/accounts/1001", "").unwrap().0 != 429).take(1_000).count();

    let answers = bench.runtime.block_on(flood).unwrap();
    let served = (answers.iter().flatten().count() + by_http) as f64;
    assert!((1.0..=2.0 + began.elapsed().as_secs_f64()).contains(&(served / f64::from(RATE))), "{served}");
    assert!(answers.contains(&Err(client::Unknown::Unavailable(Unavailable::TooFast).into())));
}

#[test]
fn a_token_that_sends_batches_too_fast_still_gets_its_rate() {
    let bench = Bench::start(1);
    let (credentials, _) = bench.token(Grant { rate: Some(2), ..grant(&["pay"], None) });
    let transfer = || json!({ "id": new_transfer_id().to_string(), "from": "1001", "to": "1002", "amount": 1 });
    let (mut web, began) = (bench.web(0, &credentials), Instant::now());
    let mut send =
        || web.send("POST /v1/transfers/batch", &json!({ "transfers": [transfer(), transfer()] }).to_string());
    (0..5).for_each(|_| eventually(|| (send().unwrap().0 == 200).then_some(())));
    assert!(began.elapsed() >= Duration::from_secs(3), "it may run a second ahead, and one batch more");
}

#[test]
#[ignore = "long"]
fn batches_that_would_only_queue_are_refused_at_once() {
    let bench = Bench::start_with_a_full_backlog();
    let transfer = |_| {
        let Transfer { id, from, to, .. } = top_up();
        json!({ "id": id.to_string(), "from": from.to_string(), "to": to.to_string(), "amount": 1 })
    };
    let body = json!({ "transfers": Vec::from_iter((0..1000).map(transfer)) }).to_string();
    let send = |mut web: Web| web.send("POST /v1/transfers/batch", &body).unwrap();
    let mut webs = Vec::from_iter((0..=64).map(|_| bench.web(0, &bench.cluster.admin)));
    let mut pacer = webs.pop().unwrap();
    // A node also refuses a batch that has waited long to be read. A round trip after each keeps a slow machine from that.
    for web in &mut webs {
        web.ask("POST /v1/transfers/batch", &body).unwrap();
        pacer.send("POST /v1/transfers", "{}").unwrap();
    }
    let answers = Vec::from_iter(webs.iter_mut().map(|web| web.answer().unwrap()));
    let refused = answers.iter().filter(|(status, problem)| *status == 503 && problem["code"] == "outcome_unknown");
    let refused = refused.count();
    assert!((1..=32).contains(&refused), "{refused} were refused");
    assert_eq!(send(bench.web(0, &bench.cluster.admin)).0, 200, "the room has come back");
}

/// As under systemd's `ProcSubset=pid`.
#[test]
#[ignore = "needs unshare"]
fn a_node_that_cannot_read_meminfo_still_knows_its_memory() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let flag = node.command.iter().position(|word| word == "--memory").unwrap();
    node.command.drain(flag..flag + 2);
    let hidden = ["unshare", "-rm", "sh", "-c", r#"mount --bind /dev/null /proc/meminfo && exec "$@""#, "sh"];
    node.command.splice(..0, hidden.map(String::from));
    node.start().unwrap();
    bench.pay(1);
    // A node compares its size with its memory only now and then.
    std::thread::sleep(std::time::Duration::from_secs(3));
    assert_eq!(bench.http(0, &bench.cluster.admin, "PUT /v1/accounts/7", r#"{"currency": "PNY"}"#).0, 201);
}
