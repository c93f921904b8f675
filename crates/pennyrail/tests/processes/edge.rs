//! The HTTP port as callers other than our own packages use it, and connections that move between threads.

use std::{
    io::{self, BufRead, BufReader, Read, Write},
    net::{Shutdown, TcpStream},
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    thread,
    time::{Duration, Instant},
};

use ledger::{AccountId, Transfer};
use serde_json::{Value, json};
use server::local::Plan;
use wire::{Answer, DataOp, Hello, Op};

use crate::{
    fairness::{batch_of, connect},
    harness::{Bench, PROGRAM, TEST_TIMEOUT, currency, eventually, top_up, wallet},
    sockets::{frame, hello, responses},
};

/// A request up to the end of its head.
fn head(bench: &Bench, line: &str, headers: &str) -> String {
    format!("{line}\r\nAuthorization: Bearer {}\r\n{headers}\r\n", bench.cluster.admin.secret().reveal())
}

/// Sends all of `text`, says that no more will come, and gives all that the node answers.
fn exchange(mut socket: &TcpStream, text: &str) -> String {
    socket.write_all(text.as_bytes()).and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
    io::read_to_string(socket).unwrap()
}

fn statuses(responses: &str) -> Vec<&str> {
    responses.split("HTTP/1.1 ").skip(1).map(|response| &response[..3]).collect()
}

fn top_up_body() -> String {
    json!({ "from": top_up().from.to_string(), "to": "1001", "amount": 1 }).to_string()
}

#[test]
fn pipelined_requests_are_answered_in_order_however_they_are_framed_and_cut() {
    let bench = Bench::start(1);
    let requests = || {
        let pay = |framing: &str| {
            head(&bench, "POST /v1/transfers HTTP/1.1", &format!("Idempotency-Key: {}\r\n{framing}\r\n", top_up().id))
        };
        let body = top_up_body();
        [
            pay(&format!("Content-Length: {}", body.len())) + &body,
            head(&bench, "HEAD /v1/shards HTTP/1.1", ""),
            pay("Transfer-Encoding: chunked")
                + &format!("1\r\n{{\r\n{:x}\r\n{}\r\n0\r\n\r\n", body.len() - 1, &body[1..]),
            head(&bench, "GET /v1/transfers HTTP/1.0", "Connection: keep-alive\r\n"),
            head(&bench, "GET http://localhost/v1/accounts/7 HTTP/1.0", ""),
            head(&bench, "GET /v1/accounts/1001 HTTP/1.1", ""),
        ]
        .concat()
    };
    let (whole, mut dribbled) = (connect(&bench, true), connect(&bench, true));
    dribbled.set_nodelay(true).unwrap();
    requests().bytes().for_each(|byte| dribbled.write_all(&[byte]).unwrap());
    for answers in [exchange(&whole, &requests()), exchange(&dribbled, "")] {
        assert_eq!(statuses(&answers), ["201", "200", "201", "405", "404"], "{answers}");
        assert!(answers.contains("allow: POST\r\n") && !answers.contains("\"shards\""), "{answers}");
    }
    assert_eq!(bench.balance(), 4);
}

/// Only the router understands an id that is escaped.
#[test]
fn the_fast_path_answers_openings_and_statements_as_the_router_does() {
    let bench = Bench::start(1);
    bench.pay(30);
    let known = json!({ "currency": currency().to_string() }).to_string();
    for (request, body, status) in [
        ("GET /v1/accounts/1001/entries", "", 200),
        ("GET /v1/accounts/1001/entries?limit=3", "", 200),
        ("GET /v1/accounts/1001/entries?until=2001-01-01T00:00:00Z", "", 200),
        ("GET /v1/accounts/1001/entries?limit=0", "", 400),
        ("GET /v1/accounts/1777/entries", "", 404),
        ("PUT /v1/accounts/1001", &known, 200),
        ("PUT /v1/accounts/1777", r#"{"currency":"NONE"}"#, 422),
        ("PUT /v1/accounts/1777", "{}", 400),
    ] {
        let [fast, routed] = [request.into(), request.replace("s/1", "s/%31")]
            .map(|request: String| bench.http(0, &bench.cluster.admin, &request, body));
        assert_eq!((fast.0, &fast), (status, &routed), "{request}");
    }
}

#[test]
fn a_revocation_closes_more_idle_connections_than_one_pass_reviews() {
    let bench = Bench::start(1);
    let (token, id) = bench.token(wire::Grant::unlimited("tills"));
    let mut greeting = Vec::new();
    wire::encode(&wire::Hello::Client(token.secret().clone()), &mut greeting);
    let sockets = Vec::from_iter((0..600).map(|_| {
        let mut socket = connect(&bench, false);
        socket.write_all(&[greeting.clone(), frame(1..2, &Op::Data(DataOp::Cluster))].concat()).unwrap();
        responses(&mut socket, 1);
        socket
    }));
    bench.runtime.block_on(bench.client.revoke_token(id)).unwrap().unwrap();
    sockets.iter().for_each(|mut socket| assert_eq!(socket.read(&mut [0]).unwrap(), 0));
}

#[test]
fn nothing_after_a_request_whose_end_is_uncertain_is_taken_as_a_request() {
    let bench = Bench::start(1);
    let smuggled = head(&bench, "GET /v1/accounts/1001 HTTP/1.1", "");
    for line in ["POST /v1/transfers HTTP/1.1", "PUT /v1/accounts/7 HTTP/1.1", "PUT /v1/currencies/EUR HTTP/1.1"] {
        for (headers, body, status) in [
            ("Content-Length: 5\r\nTransfer-Encoding: chunked\r\n", "0\r\n\r\n".into(), "400"),
            ("Transfer-Encoding: chunked\r\n", "0\n\n".into(), "408"),
            ("Content-Length: 300000\r\n", " ".repeat(300_000), "413"),
        ] {
            let answers = exchange(&connect(&bench, true), &(head(&bench, line, headers) + &body + &smuggled));
            assert_eq!(statuses(&answers), [status], "{line} with {headers}");
        }
    }
}

#[test]
fn a_caller_that_asks_before_it_sends_a_body_is_told_to_go_on() {
    let (bench, body) = (Bench::start(1), batch_of(&[top_up()]));
    let headers = format!("Expect: 100-continue\r\nContent-Length: {}\r\n", body.len());
    let (mut socket, mut told) = (connect(&bench, true), [0; 25]);
    socket.write_all(head(&bench, "POST /v1/transfers/batch HTTP/1.1", &headers).as_bytes()).unwrap();
    socket.read_exact(&mut told).unwrap();
    assert_eq!(&told, b"HTTP/1.1 100 Continue\r\n\r\n");
    assert_eq!(statuses(&exchange(&socket, &body)), ["200"]);
}

/// Each shard has one replica, and the node of the stranger's is paused until the other transfer's line has come.
#[test]
fn a_streamed_batch_gives_the_other_outcomes_while_one_shard_is_silent() {
    let dir = tempfile::tempdir().unwrap();
    let mut bench = Bench::start_as(&Plan { replicas: 1, ..Plan::new(PROGRAM, dir.path().into(), 2) }, dir);
    let reserve = top_up().from.key();
    let (prefix, own) = eventually(|| {
        bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
        let mut shards = bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        shards.sort_by_key(|shard| !shard.marker.prefix.contains(reserve));
        let [own, other] =
            [0, 1].map(|shard| usize::from(shards[shard].roster.voters[0].addr == bench.cluster.nodes[1].addr));
        if own == other {
            _ = bench.runtime.block_on(bench.client.merge(shards[0].marker.prefix));
        }
        (own != other).then_some((shards[0].marker.prefix, own))
    });
    let stranger = (1..).map(AccountId::from).find(|it| !prefix.contains(it.key())).unwrap();
    let neighbour = (1..).map(AccountId::from).find(|it| prefix.contains(it.key())).unwrap();
    bench.runtime.block_on(bench.client.open(neighbour, currency())).unwrap();
    let (slow, prompt) = (Transfer { from: stranger, ..top_up() }, Transfer { to: neighbour, ..top_up() });

    let body = batch_of(&[slow, prompt]);
    let headers = format!("Accept: application/x-ndjson\r\nConnection: close\r\nContent-Length: {}\r\n", body.len());
    let mut socket = TcpStream::connect(bench.cluster.nodes[own].http.trim_start_matches("http://")).unwrap();
    bench.cluster.nodes[1 - own].pause().unwrap();
    socket.write_all((head(&bench, "POST /v1/transfers/batch HTTP/1.1", &headers) + &body).as_bytes()).unwrap();
    let lines = BufReader::new(socket).lines().map(Result::unwrap).filter(|line| line.starts_with('{'));
    let mut outcomes =
        lines.map(|line| match serde_json::from_str::<Value>(&line).unwrap()["outcomes"].as_array().unwrap()[..] {
            [ref only] => json!([only["id"], only["status"]]),
            _ => panic!("{line}"),
        });
    let first = outcomes.next();
    bench.cluster.nodes[1 - own].resume().unwrap();
    assert_eq!(first, Some(json!([prompt.id.to_string(), 201])));
    assert_eq!(Vec::from_iter(outcomes), [json!([slow.id.to_string(), 422])]);
}

/// The link leaves the event loop in its flood, and comes back two reviews later. It has requests unanswered at both moves.
#[test]
fn a_relays_requests_are_answered_once_while_its_link_moves_between_threads() {
    let bench = Bench::start(1);
    let (mut asking, mut link, mut greeting) = (connect(&bench, false), connect(&bench, false), Vec::new());
    asking.write_all(&[hello(&bench), frame(0..1, &Op::Data(DataOp::Cluster))].concat()).unwrap();
    let Answer::Cluster(Some(cluster)) = responses(&mut asking, 1).remove(0).answer else {
        panic!("it has no cluster")
    };
    wire::encode(&Hello::Relay(cluster, bench.nodes_secret().secret().clone()), &mut greeting);
    link.set_nodelay(true).and_then(|()| link.write_all(&greeting)).unwrap();
    let mut round = |frame_length: u64| {
        for first in (0..8).map(|number| number * frame_length) {
            link.write_all(&frame(first..first + frame_length, &Op::Data(DataOp::Read(wallet())))).unwrap();
            thread::sleep(Duration::from_micros(200));
        }
        let mut ids = Vec::from_iter(responses(&mut link, 8 * frame_length as usize).iter().map(|it| it.id));
        ids.sort_unstable();
        assert!(ids.into_iter().eq(0..8 * frame_length));
    };
    (0..10).for_each(|_| round(500));
    let began = Instant::now();
    while began.elapsed() < Duration::from_millis(2500) {
        round(1);
    }
}

/// Batches whose last transfer is malformed are all parsing. They come and go, and threads with them, while other
/// connections always have requests unanswered.
#[test]
#[ignore = "long"]
fn every_request_is_answered_once_while_threads_come_and_go() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let flag = node.command.iter().position(|word| word == "--http-threads").unwrap();
    node.command[flag + 1] = "3".into();
    node.start().unwrap();
    bench.pay(1);
    let (bench, admin, began) = (&bench, &bench.cluster.admin, Instant::now());
    let (is_flooding, is_over, paid) = (AtomicBool::new(false), AtomicBool::new(false), AtomicU64::new(1));
    let goes_on = || !is_over.load(Relaxed) && began.elapsed() < 2 * TEST_TIMEOUT;
    let malformed = batch_of(&[top_up(); 999]).replace("]}", ",{}]}");
    thread::scope(|scope| {
        for _ in 0..6 {
            scope.spawn(|| {
                let mut web = bench.web(0, admin);
                while goes_on() {
                    assert_eq!(web.send("POST /v1/transfers", &top_up_body()).unwrap().0, 201);
                    paid.fetch_add(1, Relaxed);
                }
            });
            scope.spawn(|| {
                let (mut socket, pay) =
                    (connect(bench, false), |id| frame(id..id + 1, &Op::Data(DataOp::Pay(top_up()))));
                socket.set_nodelay(true).and_then(|()| socket.write_all(&hello(bench))).unwrap();
                while goes_on() {
                    for id in 0..8 {
                        socket.write_all(&pay(id)).unwrap();
                        thread::sleep(Duration::from_micros(500));
                    }
                    assert_eq!(responses(&mut socket, 8).iter().map(|it| 1 << it.id).sum::<u32>(), 255);
                    paid.fetch_add(8, Relaxed);
                }
            });
        }
        for mut web in (0..24).map(|_| bench.web(0, admin)) {
            let (goes_on, is_flooding, malformed) = (&goes_on, &is_flooding, &malformed);
            scope.spawn(move || {
                while goes_on() {
                    match is_flooding.load(Relaxed) {
                        true => assert_eq!(web.send("POST /v1/transfers/batch", malformed).unwrap().0, 400),
                        false => thread::sleep(Duration::from_millis(20)),
                    }
                }
            });
        }
        for is_flood in [true, false, true, false] {
            is_flooding.store(is_flood, Relaxed);
            eventually(|| ((bench.cluster.statuses().first()?.http.threads > 1) == is_flood).then_some(()));
        }
        is_over.store(true, Relaxed);
    });
    assert_eq!(bench.balance(), paid.into_inner());
}
