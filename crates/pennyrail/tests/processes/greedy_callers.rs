//! What an HTTP request causes is charged to whoever sent it, and to nobody else.

use std::{
    io::{BufRead, BufReader, Read, Write},
    net::TcpStream,
};

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use client::Credentials;
use ledger::Prefix;
use wire::Grant;

use crate::{
    fairness::{allow_many_files, connect, head, peak_mib},
    harness::{Bench, eventually},
    tokens::grant,
};

/// A stretch's first key, start, end and head, as a cursor packs them.
type Stretch = (u64, u64, u64, Option<(u64, u32)>);

fn present_cursor(bench: &Bench, token: &Credentials) -> String {
    eventually(|| bench.http(0, token, "GET /v1/changes?cursor=now", "").1["cursor"].as_str().map(String::from))
}

fn altered(cursor: &str, alter: impl FnOnce(&mut Vec<Stretch>)) -> String {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).unwrap();
    let mut packed: (u8, Prefix, u8, [u8; 8], u16, Vec<Stretch>) = postcard::from_bytes(&bytes).unwrap();
    alter(&mut packed.5);
    let bytes = postcard::to_stdvec(&packed).unwrap();
    BASE64_URL_SAFE_NO_PAD.encode([&bytes[..], &crc32fast::hash(&bytes).to_le_bytes()].concat())
}

fn status(mut socket: &TcpStream) -> Option<u16> {
    let mut line = [0; "HTTP/1.1 200".len()];
    socket.read_exact(&mut line).ok()?;
    str::from_utf8(&line).ok()?.split_once(' ')?.1.parse().ok()
}

fn send(bench: &Bench, request: &str) -> TcpStream {
    let mut socket = connect(bench, true);
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

#[test]
fn a_cursor_that_the_ledger_cannot_have_made_gets_a_400() {
    let bench = Bench::start(1);
    let (reader, _) = bench.token(grant(&["feed"], None));
    let cursor = present_cursor(&bench, &reader);
    for (cursor, expected) in [
        (altered(&cursor, |_| {}), 200),
        (altered(&cursor, |stretches| stretches[0].2 = 1 << 47), 400),
        (altered(&cursor, |stretches| stretches[0].1 += 1 << 47), 400),
    ] {
        let (status, answer) = bench.http(0, &reader, &format!("GET /v1/changes?cursor={cursor}"), "");
        assert_eq!(status, expected, "{answer}");
    }
}

/// Version `158f405f` could give a stretch for each shard.
fn lengthened(cursor: &str) -> String {
    altered(cursor, |stretches| stretches.extend((1..4096_u64).map(|place| ((place << 52).reverse_bits(), 0, 0, None))))
}

#[test]
fn a_stored_cursor_of_thousands_of_stretches_is_read_on_and_becomes_short() {
    let bench = Bench::start(1);
    let (reader, _) = bench.token(grant(&["feed"], None));
    let request = format!("GET /v1/changes?wait_ms=9000&cursor={}", lengthened(&present_cursor(&bench, &reader)));
    bench.pay(1);
    let (status, page) = eventually(|| Some(bench.http(0, &reader, &request, "")).filter(|(status, _)| *status != 503));
    assert_eq!((status, page["events"].as_array().map(Vec::len)), (200, Some(2)), "{page}");
    assert!(page["cursor"].as_str().unwrap().len() < 100);
}

#[test]
#[ignore = "long"]
fn one_tokens_waiting_consumers_leave_room_for_anothers() {
    crowd_the_feed(200, str::to_owned);
}

#[test]
#[ignore = "long"]
fn a_few_long_cursors_use_up_their_tokens_share() {
    crowd_the_feed(20, lengthened);
}

fn crowd_the_feed(consumers: usize, alter: fn(&str) -> String) {
    let bench = Bench::start(1);
    let [greedy, other] = [(); 2].map(|()| bench.token(Grant { rate: None, ..grant(&["feed"], None) }).0);
    let cursor = present_cursor(&bench, &other);
    let [waiting, request] = [alter(&cursor), cursor].map(|it| format!("GET /v1/changes?limit=10000&cursor={it}"));
    let waiting = head(&format!("{waiting}&wait_ms=15000"), &greedy, 0);
    let sockets = Vec::from_iter((0..consumers).map(|_| send(&bench, &waiting)));
    sockets.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    assert_eq!(eventually(|| sockets.iter().find_map(status)), 503);
    assert_eq!(bench.http(0, &other, &request, "").0, 200);
    let page = BufReader::new(send(&bench, &head("GET /metrics", &bench.cluster.admin, 0)));
    let mut lines = page.lines().map(Result::unwrap).take_while(|line| line != "# EOF");
    assert!(lines.any(|line| line.strip_prefix("pennyrail_feed_refusals_total ").is_some_and(|count| count != "0")));
}

#[test]
fn a_stranger_on_a_tokens_connection_spends_none_of_its_rate() {
    let bench = Bench::start(1);
    for (request, expected) in [("GET /nothing", 404), ("GET /healthz", 200), ("GET /v1/accounts/1001", 401)] {
        let (gate, _) = bench.token(Grant { rate: Some(2), ..grant(&["read"], None) });
        let mut proxy = bench.web(0, &gate);
        assert_eq!(proxy.send("GET /v1/accounts/1001", "").unwrap().0, 200);
        proxy.token.clear();
        assert_eq!(proxy.send(request, "").unwrap().0, expected);
        assert_eq!(bench.http(0, &gate, "GET /v1/accounts/1001", "").0, 200, "after {request}");
        assert!(proxy.is_ended, "a stranger may go on after {request}");
    }
}

#[test]
#[ignore = "long"]
fn one_tokens_unread_answers_keep_to_its_share_of_memory() {
    allow_many_files();
    let bench = Bench::start(1);
    bench.pay(5000);
    let (reader, _) = bench.token(Grant { rate: None, ..grant(&["feed"], None) });
    let (request, before) = (head("GET /v1/changes?limit=10000", &reader, 0), peak_mib(&bench));
    let mut sockets = Vec::<TcpStream>::new();
    for count in 0..500 {
        // The kernel takes a few megabytes, so the node is left with one of the later answers.
        sockets.push(send(&bench, &request.repeat(4)));
        status(&sockets[count]);
        if count % 20 == 0 {
            sockets.iter().for_each(|mut socket| _ = socket.read(&mut [0; 64 << 10]));
        }
    }
    let grown = peak_mib(&bench) - before;
    assert!(grown < 450, "unread answers took {grown} MiB");
    assert_eq!(bench.http(0, &bench.cluster.admin, "GET /v1/changes?limit=10000", "").0, 200);
}

#[test]
fn a_large_body_gets_its_413_whether_it_is_sent_whole_or_only_announced() {
    const BYTES: usize = 32 << 20;
    let bench = Bench::start(1);
    for request in ["POST /v1/transfers/batch", "POST /v1/tokens"] {
        let head = head(request, &bench.cluster.admin, BYTES);
        let announced = head.replace("\r\n\r\n", "\r\nExpect: 100-continue\r\n\r\n");
        for text in [announced, head + &" ".repeat(BYTES)] {
            assert_eq!(status(&send(&bench, &text)), Some(413), "{request}");
        }
    }
}
