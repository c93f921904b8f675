//! One token takes all that it can of something that callers share, and another token is still served.

use std::{
    fs,
    io::{Read, Write},
    mem,
    net::{Shutdown, TcpStream},
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use client::{Credentials, Error, Unknown, Wait};
use ledger::{Delivery, Fee, Instruction, Prefix, Query, Stream, Terms, Transfer};
use serde_json::json;
use server::local::ask;
use wire::{
    AdminOp, Answer, DataOp, Grant, Hello, MAX_FRAME_BYTES, Op, PeerOp, Request, Response, TokenId, Unavailable,
};

use crate::{
    faulty_disk::Disk,
    harness::{Bench, TEST_TIMEOUT, currency, eventually, top_up, wallet},
    tokens::grant,
    web::Web,
};

pub fn connect(bench: &Bench, is_http: bool) -> TcpStream {
    let node = &bench.cluster.nodes[0];
    let socket = TcpStream::connect(if is_http { node.http.rsplit('/').next().unwrap() } else { node.addr.as_str() });
    let socket = socket.unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    socket
}

fn hello(credentials: &Credentials) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(&Hello::Client(credentials.secret().clone()), &mut bytes);
    bytes
}

pub fn tls_hello(bench: &Bench) -> Vec<u8> {
    let (config, mut bytes) = (bench.cluster.admin.tls().unwrap().clone(), Vec::new());
    rustls::ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap().write_tls(&mut bytes).unwrap();
    bytes
}

/// Each request claims to be another token's, which the node must not believe.
fn frame(ops: impl Iterator<Item = Op>) -> Vec<u8> {
    let request = |(op, id)| Request { token: TokenId(id as u32), ..Request::new(id, false, op) };
    let mut bytes = Vec::new();
    wire::encode(&Vec::from_iter(ops.zip(1..).map(request)), &mut bytes);
    bytes
}

pub fn head(request: &str, credentials: &Credentials, body_bytes: usize) -> String {
    let token = credentials.secret().reveal();
    format!("{request} HTTP/1.1\r\nAuthorization: Bearer {token}\r\nContent-Length: {body_bytes}\r\n\r\n")
}

fn batch(transfers: usize) -> String {
    batch_of(&Vec::from_iter((0..transfers).map(|_| top_up())))
}

pub fn batch_of(transfers: &[Transfer]) -> String {
    let view = |Transfer { id, from, to, .. }: &Transfer| json!({ "id": id.to_string(), "from": from.to_string(), "to": to.to_string(), "amount": 1 });
    json!({ "transfers": Vec::from_iter(transfers.iter().map(view)) }).to_string()
}

/// The CPU time that the first node has used.
fn cpu_time(bench: &Bench) -> Duration {
    let stat = fs::read_to_string(format!("/proc/{}/stat", bench.cluster.nodes[0].pid().unwrap())).unwrap();
    let ticks: u64 = stat.split(' ').skip(13).take(2).map(|field| field.parse::<u64>().unwrap()).sum();
    Duration::from_millis(ticks * 10)
}

/// The most memory that the first node has had.
pub fn peak_mib(bench: &Bench) -> usize {
    let status = fs::read_to_string(format!("/proc/{}/status", bench.cluster.nodes[0].pid().unwrap())).unwrap();
    status.split_whitespace().skip_while(|word| *word != "VmHWM:").nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

/// Sends `opening` on each socket, and then `repeated` as fast as the node takes it, while another token pays over
/// HTTP. The flood must cost the node little CPU time: unlike latency, that does not depend on what else is running.
fn assert_flood_is_cheap(bench: &Bench, sockets: Vec<TcpStream>, opening: &[u8], repeated: &[u8]) {
    const FLOOD_LASTS: Duration = Duration::from_secs(4);
    for mut socket in &sockets {
        socket.write_all(opening).unwrap();
        socket.set_nonblocking(true).unwrap();
    }
    let (began, cpu_before) = (Instant::now(), cpu_time(bench));
    let slowest = thread::scope(|scope| {
        scope.spawn(|| {
            let (mut sent, mut answers) = (vec![0; sockets.len()], vec![0; 1 << 20]);
            while began.elapsed() < FLOOD_LASTS {
                for (mut socket, sent) in sockets.iter().zip(&mut sent) {
                    *sent += socket.write(&repeated[*sent % repeated.len()..]).unwrap_or(0);
                    _ = socket.read(&mut answers);
                }
                thread::sleep(Duration::from_millis(10));
            }
            sockets.iter().for_each(|socket| _ = socket.shutdown(Shutdown::Both));
        });
        let (mut web, mut slowest) = (bench.web(0, &bench.cluster.admin), Duration::ZERO);
        while began.elapsed() < FLOOD_LASTS {
            let sent = Instant::now();
            let (status, answer) = web.send("POST /v1/transfers/batch", &batch(1)).unwrap();
            assert_eq!((status, &answer["outcomes"][0]["status"]), (200, &json!(201)), "{answer}");
            slowest = slowest.max(sent.elapsed());
            thread::sleep(Duration::from_millis(100));
        }
        slowest
    });
    let cpu = cpu_time(bench) - cpu_before;
    println!("the node used {cpu:?} of CPU time, and the slowest payment took {slowest:?}");
    assert!(cpu < FLOOD_LASTS / 4, "the flood took {cpu:?} of CPU time");
}

fn slow_token(bench: &Bench) -> Credentials {
    bench.token(Grant { rate: Some(1), ..grant(&["read"], None) }).0
}

#[test]
#[ignore = "long"]
fn requests_that_need_no_token_are_not_free_on_a_connection_that_has_shown_one() {
    let bench = Bench::start(1);
    let (opening, sockets) = (head("GET /metrics", &slow_token(&bench), 0), (0..200).map(|_| connect(&bench, true)));
    let repeated = "HEAD /openapi.json HTTP/1.1\r\n\r\n".repeat(100);
    assert_flood_is_cheap(&bench, sockets.collect(), opening.as_bytes(), repeated.as_bytes());
}

#[test]
#[ignore = "long"]
fn refused_http_requests_are_not_free() {
    let bench = Bench::start(1);
    let (request, sockets) = (head("GET /metrics", &slow_token(&bench), 0), (0..200).map(|_| connect(&bench, true)));
    let repeated = format!("{request}GET /metrics HTTP/1.1\r\n\r\nGET /nowhere HTTP/1.1\r\n\r\n").repeat(30);
    assert_flood_is_cheap(&bench, sockets.collect(), request.as_bytes(), repeated.as_bytes());
}

#[test]
#[ignore = "long"]
fn refused_frames_are_not_free() {
    let bench = Bench::start(1);
    let token = slow_token(&bench);
    let too_fast = frame((0..1000).map(|_| Op::Data(DataOp::Read(wallet()))));
    let forbidden = frame((0..1000).map(|_| Op::Admin(AdminOp::TokensAfter(None))));
    let empty = frame(std::iter::empty()).repeat(10_000);
    for repeated in [too_fast, forbidden, empty] {
        let sockets = Vec::from_iter((0..100).map(|_| connect(&bench, false)));
        assert_flood_is_cheap(&bench, sockets, &hello(&token), &repeated);
    }
}

fn with_fees(count: usize) -> Op {
    let fees = vec![Fee { to: 8.into(), amount: 1.try_into().unwrap() }; count];
    Op::pay(Instruction { transfer: top_up(), terms: Terms { fees, ..Terms::default() } })
}

/// The token has the default rate, and may make the small requests and the payments.
#[test]
#[ignore = "long"]
fn long_requests_are_not_free_whether_allowed_or_hidden_among_allowed_ones() {
    let bench = Bench::start(1);
    let (token, _) = bench.token(Grant { rate: Some(10_000), ..grant(&["reserve"], None) });
    let terms = (1 << 14..).take(140_000).map(|number| (number, Terms::default())).collect();
    let (stream, prefix) = (Stream(Prefix::ROOT.first()), Prefix::ROOT);
    let delivery = Delivery { stream, prefix, after: 0, through: 0, receipts: Vec::new(), terms };
    let padded =
        frame(vec![Op::Data(DataOp::Cluster); 200].into_iter().chain([Op::Peer(PeerOp::Deliver(delivery.into()))]));
    for repeated in [padded, frame((0..250).map(|_| with_fees(1300)))] {
        let sockets = Vec::from_iter((0..50).map(|_| connect(&bench, false)));
        assert_flood_is_cheap(&bench, sockets, &hello(&token), &repeated);
    }
}

#[test]
fn a_token_with_the_most_payees_counts_as_one_request() {
    let bench = Bench::start(1);
    let (admin, _) = bench.token(Grant { rate: Some(10), ..grant(&["admin"], None) });
    let payees = (0..Grant::MAX_ACCOUNTS as u128).map(|payee| (u128::MAX / 3 + payee).into());
    let grant = Grant { payees: Some(payees.collect()), ..grant(&["pay"], None) };
    for byte in 0..5 {
        let token = wire::Token { fingerprint: wire::Fingerprint([byte; 32]), grant: grant.clone(), revoked: false };
        let put = Op::Admin(AdminOp::PutTokenAt(bench.cluster.nodes[0].addr.clone(), token.into(), Default::default()));
        let answer = ask(&bench.cluster.nodes[0].addr, &admin, put).unwrap();
        assert_ne!(answer, Answer::Retry(Unavailable::TooFast));
    }
}

/// At one request a second, a payment with seven fees uses up the next seven seconds.
#[test]
fn each_fee_counts_against_the_rate_at_both_ports() {
    let bench = Bench::start(1);
    let fees = Vec::from_iter((1..=7).map(|to| json!({ "to": to.to_string(), "amount": 1 })));
    let single = json!({ "from": top_up().from.to_string(), "to": "1001", "amount": 1, "fees": fees });
    let mut listed = single.clone();
    listed["id"] = json!(top_up().id.to_string());
    let routes = [("POST /v1/transfers", single), ("POST /v1/transfers/batch", json!({ "transfers": [listed] }))];
    let slow = || bench.token(Grant { rate: Some(1), ..grant(&["reserve"], None) }).0;
    let (tokens, node) = ([slow(), slow(), slow()], &bench.cluster.nodes[0].addr);
    let began = Instant::now();
    for ((request, body), token) in routes.iter().zip(&tokens) {
        assert!(matches!(bench.http(0, token, request, &body.to_string()).0, 200 | 422));
    }
    ask(node, &tokens[2], with_fees(7)).unwrap();
    thread::sleep(Duration::from_millis(2500));
    for token in &tokens {
        let answer = ask(node, token, Op::Data(DataOp::Routes)).unwrap();
        assert!(answer == Answer::Retry(Unavailable::TooFast) || began.elapsed() > Duration::from_secs(6));
    }
}

/// Sends every head, and then every body. Returns how many of the requests were not refused for the token's rate.
fn count_let_in_together(bench: &Bench, token: &Credentials, request: &str, body: &str) -> usize {
    let sockets = Vec::from_iter((0..40).map(|_| connect(bench, true)));
    sockets.iter().for_each(|mut it| it.write_all(head(request, token, body.len()).as_bytes()).unwrap());
    thread::sleep(Duration::from_millis(200));
    sockets.iter().for_each(|mut it| _ = it.write_all(body.as_bytes()));
    let is_let_in = |mut socket: &TcpStream| {
        let mut line = [0; 12];
        socket.read_exact(&mut line).is_ok() && !line.ends_with(b"429")
    };
    sockets.iter().filter(|socket| is_let_in(socket)).count()
}

/// One refill uses up 50 s of this rate.
#[test]
fn refills_whose_bodies_are_held_back_keep_to_the_rate() {
    let bench = Bench::start(1);
    let (token, _) = bench.token(Grant { rate: Some(100), ..grant(&["reserve", "read"], None) });
    let refills = count_let_in_together(
        &bench,
        &token,
        "PUT /v1/currencies/PNY/cashiers?version=0000000000000000",
        r#"{"balance": 0}"#,
    );
    assert!(refills <= 3, "{refills} refills were let in");
}

/// Each list uses up 10 s of this rate.
#[test]
fn long_lists_of_tokens_that_are_asked_for_together_keep_to_the_rate() {
    let bench = Bench::start(1);
    let payees = (0..Grant::MAX_ACCOUNTS as u128).map(|payee| (u128::MAX / 3 + payee).into());
    let wide = Grant { payees: Some(payees.collect()), ..grant(&["pay"], None) };
    bench.runtime.block_on(async {
        let mut making = tokio::task::JoinSet::new();
        for (client, wide) in (0..500).map(|_| (bench.client.clone(), wide.clone())) {
            making.spawn(async move { client.make_token(wide).await });
        }
        making.join_all().await
    });
    let (token, _) = bench.token(Grant { rate: Some(50), ..grant(&["admin"], None) });
    let lists = count_let_in_together(&bench, &token, "GET /v1/tokens", "");
    assert!(lists <= 10, "{lists} lists were let in");
}

/// The first list has used up less than the burst by the time that the second is asked for.
#[test]
fn a_list_of_tokens_is_not_refused_for_its_own_charge() {
    let bench = Bench::start(1);
    let (token, _) = bench.token(Grant { rate: Some(1), ..grant(&["admin"], None) });
    for _ in 0..2 {
        assert_ne!(bench.http(0, &token, "GET /v1/tokens", "").0, 429);
    }
}

#[test]
fn frames_that_end_together_take_little_more_memory_than_their_bytes() {
    const FRAMES: usize = 64;
    let bench = Bench::start(1);
    let (before, large) =
        (peak_mib(&bench), [hello(&bench.cluster.admin), frame([with_fees(340_000)].into_iter())].concat());
    let (most, last) = large.split_at(large.len() - 1);
    let sockets = Vec::from_iter((0..FRAMES).map(|_| connect(&bench, false)));
    sockets.iter().for_each(|mut socket| socket.write_all(most).unwrap());
    thread::sleep(Duration::from_secs(1));
    bench.cluster.nodes[0].pause().unwrap();
    sockets.iter().for_each(|mut socket| _ = socket.write_all(last));
    bench.cluster.nodes[0].resume().unwrap();
    sockets.iter().for_each(|mut socket| _ = socket.read(&mut [0]));
    let grown = peak_mib(&bench) - before;
    assert!(grown < 4 * FRAMES, "{FRAMES} frames of 1 MiB took {grown} MiB");
}

/// A second of its rate would pay for all five pages at a statement's usual weight, but each counts for twice that or more.
#[test]
fn a_long_page_counts_against_the_rate_by_its_size() {
    let bench = Bench::start(1);
    bench.pay(1000);
    let (token, _) = bench.token(Grant { rate: Some(5 * Op::HEAVY), ..grant(&["read"], None) });
    let (mut web, began) = (bench.web(0, &token), Instant::now());
    let mut read = || web.send("GET /v1/accounts/1001/entries?limit=1000", "").unwrap();
    (0..5).for_each(|_| eventually(|| (read().0 == 200).then_some(())));
    assert!(began.elapsed() >= Duration::from_millis(600));
}

#[test]
fn a_batch_is_paid_for_before_it_is_parsed() {
    let bench = Bench::start(1);
    let (token, _) = bench.token(Grant { rate: Some(10), ..grant(&["reserve"], None) });
    let mut web = bench.web(0, &token);
    let malformed = batch(1000).replace("]}", "]");
    assert_eq!(web.send("POST /v1/transfers/batch", &malformed).unwrap().0, 400);
    assert_eq!(web.send("POST /v1/transfers/batch", &batch(1)).unwrap().0, 429);
}

/// On waking its HTTP threads are late, so it refuses batches. It has time enough to say which are malformed.
#[test]
fn a_node_that_was_paused_validates_the_batches_that_waited_for_it() {
    let bench = Bench::start(1);
    let mut webs = Vec::from_iter((0..64).map(|_| bench.web(0, &bench.cluster.admin)));
    webs.iter_mut().for_each(|web| assert_eq!(web.send("GET /v1/shards", "").unwrap().0, 200));
    bench.cluster.nodes[0].pause().unwrap();
    thread::scope(|scope| {
        for (place, mut web) in webs.into_iter().enumerate() {
            let (body, allowed) = match place % 3 {
                0 => (batch(3).replace("]}", ",7]}"), [400, 400]),
                _ => (batch(3), [200, 503]),
            };
            scope.spawn(move || {
                let (status, answer) = web.send("POST /v1/transfers/batch", &body).unwrap();
                assert!(allowed.contains(&status), "{answer}");
            });
        }
        thread::sleep(Duration::from_millis(1200));
        bench.cluster.nodes[0].resume().unwrap();
    });
}

#[test]
#[ignore = "long"]
fn one_tokens_unanswered_batches_leave_room_for_anothers() {
    let bench = Bench::start_with_a_full_backlog();
    let (greedy, _) = bench.token(grant(&["reserve"], None));
    // Calls take no room once their shard has been silent for this long. Only that excuses a round that fills no room.
    let silence = Duration::from_millis(120);
    let waits = &Mutex::new(Vec::new());
    let refused = eventually(|| {
        let (body, refused, mut reader) = (batch(1000), AtomicUsize::new(0), bench.web(0, &bench.cluster.admin));
        thread::scope(|scope| {
            let (body, refused) = (&body, &refused);
            let webs = Vec::from_iter((0..48).map(|_| bench.web(0, &greedy)));
            let (began, mut heard, mut was_silent) = (Instant::now(), Instant::now(), false);
            let callers = Vec::from_iter(webs.into_iter().map(|mut web| {
                scope.spawn(move || {
                    let (status, _) = web.send("POST /v1/transfers/batch", body).unwrap();
                    refused.fetch_add(usize::from(status == 503), Relaxed);
                    waits.lock().unwrap().extend((status == 503).then(|| began.elapsed()));
                })
            }));
            while refused.load(Relaxed) == 0 && !callers.iter().all(|it| it.is_finished()) {
                assert!(began.elapsed() < TEST_TIMEOUT, "the batches were never answered");
                reader.send("GET /v1/accounts/reserve:PNY", "").unwrap();
                was_silent |= mem::replace(&mut heard, Instant::now()).elapsed() >= silence;
                thread::sleep(Duration::from_millis(2));
            }
            let has_filled = refused.load(Relaxed) > 0;
            assert!(has_filled || was_silent, "48 batches were let in by a node that was never held up");
            if has_filled {
                assert_eq!(bench.http(0, &bench.cluster.admin, "POST /v1/transfers/batch", body).0, 200);
            }
            has_filled
        })
        .then(|| refused.into_inner())
    });
    // A thread that is 750 ms late refuses every batch, so the times tell a starved machine from a wrong share.
    let waits = waits.lock().unwrap();
    assert!(refused <= 16, "a lone token may have 32 batches unanswered, but {refused} were refused: {waits:.0?}");
}

/// Sends the same requests again and again until the node refuses some for `reason`, and goes on while another token
/// sends each of `others`. None of those may be refused for that reason.
fn assert_queue_is_shared(bench: &Bench, requests: Vec<Op>, others: Vec<Op>, reason: Unavailable) {
    let (greedy, _) = bench.token(grant(&["reserve", "read"], None));
    let (socket, repeated) = (connect(bench, false), frame(requests.into_iter()));
    let (refusals, stop) = (AtomicUsize::new(0), AtomicBool::new(false));
    let answers = thread::scope(|scope| {
        scope.spawn(|| {
            let began = Instant::now();
            (&socket).write_all(&hello(&greedy)).unwrap();
            while !stop.load(Relaxed) && began.elapsed() < TEST_TIMEOUT {
                (&socket).write_all(&repeated).unwrap();
                thread::sleep(Duration::from_millis(5));
            }
            socket.shutdown(Shutdown::Both).unwrap();
        });
        scope.spawn(|| count_refusals(&socket, reason, &refusals));
        eventually(|| (refusals.load(Relaxed) > 0).then_some(()));
        let send = |op| ask(&bench.cluster.nodes[0].addr, &bench.cluster.admin, op).unwrap();
        let answers = Vec::from_iter(others.into_iter().map(send));
        stop.store(true, Relaxed);
        answers
    });
    assert!(!answers.contains(&Answer::Retry(reason)), "{answers:?}");
}

#[test]
#[ignore = "long"]
fn one_tokens_open_requests_leave_room_for_anothers() {
    let bench = Bench::with_faulty_disks(1);
    Disk::Slow.put_under(&bench.cluster.nodes[0]);
    let payments = |count| Vec::from_iter((0..count).map(|_| Op::Data(DataOp::Pay(top_up()))));
    assert_queue_is_shared(&bench, payments(4000), payments(20), Unavailable::Overloaded);
}

#[test]
#[ignore = "long"]
fn one_tokens_audits_leave_room_for_anothers() {
    let bench = Bench::with_faulty_disks(1);
    Disk::Slow.put_under(&bench.cluster.nodes[0]);
    assert_queue_is_shared(
        &bench,
        vec![Op::Admin(AdminOp::Audit); 2000],
        vec![Op::Admin(AdminOp::Audit); 5],
        Unavailable::Crowded,
    );
}

/// A node that has forgotten these transfers and cannot read its archive. A search that fails keeps its place for a
/// second, as one does that waits for a slow store.
fn with_old_transfers(count: usize) -> (Bench, Vec<Transfer>) {
    let mut bench = Bench::start(1);
    let transfers = Vec::from_iter((0..count).map(|_| top_up()));
    assert!(bench.runtime.block_on(bench.client.transfer_batch(&transfers, Wait::Settled)).iter().all(Result::is_ok));
    // The restart comes second, so that no file of the archive is in the node's cache.
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    node.command.extend(["--retry-window".into(), "60ms".into()]);
    node.start().unwrap();
    eventually(|| bench.is_readable().then_some(()));
    eventually(|| (bench.cluster.statuses()[0].replicas[0].records == 0).then_some(()));
    fs::rename(bench.dir.path().join("archive"), bench.dir.path().join("elsewhere")).unwrap();
    (bench, transfers)
}

#[test]
fn one_tokens_searches_of_the_archive_leave_room_for_anothers() {
    let (bench, transfers) = with_old_transfers(2020);
    let look_up =
        |transfer: &Transfer| Op::Data(DataOp::Search(Query::Outcome { payer: transfer.from, id: transfer.id }));
    let mut look_ups = Vec::from_iter(transfers.iter().map(look_up));
    let others = look_ups.split_off(2000);
    assert_queue_is_shared(&bench, look_ups, others, Unavailable::SearchesFull);
}

#[test]
#[ignore = "long"]
fn one_tokens_old_keys_over_http_leave_room_for_anothers_old_and_new_keys() {
    let (bench, transfers) = with_old_transfers(30_020);
    let (greedy, _) = bench.token(grant(&["reserve"], None));
    let (floods, others) = transfers.split_at(30_000);
    let send = |body: &str| bench.http(0, &bench.cluster.admin, "POST /v1/transfers/batch", body).1;
    let (new, old) = thread::scope(|scope| {
        for chunk in floods.chunks(1000) {
            let (mut web, body) = (bench.web(0, &greedy), batch_of(chunk));
            scope.spawn(move || (0..2).for_each(|_| _ = web.send("POST /v1/transfers/batch", &body)));
        }
        thread::sleep(Duration::from_secs(1));
        (send(&batch(1000)), send(&batch_of(others)))
    });
    assert!(new["outcomes"].as_array().unwrap().iter().all(|outcome| outcome["status"] == 201));
    for outcome in old["outcomes"].as_array().unwrap() {
        let detail = outcome["problem"]["detail"].as_str().unwrap_or_else(|| panic!("{outcome}"));
        let is_searched = |reason: Unavailable| detail.contains(&reason.to_string());
        assert!(is_searched(Unavailable::ArchiveUnreadable) || is_searched(Unavailable::Searching), "{detail}");
    }
}

fn count_refusals(mut socket: &TcpStream, reason: Unavailable, count: &AtomicUsize) {
    let (mut bytes, mut buffer) = (Vec::new(), [0; 64 << 10]);
    while let Ok(read @ 1..) = socket.read(&mut buffer) {
        bytes.extend_from_slice(&buffer[..read]);
        let mut rest = &bytes[..];
        while let Some(responses) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).unwrap() {
            let refused = responses.iter().filter(|it| it.answer == Answer::Retry(reason));
            count.fetch_add(refused.count(), Relaxed);
        }
        bytes = rest.to_vec();
    }
}

#[test]
fn one_tokens_connections_leave_room_for_anothers() {
    let mut bench = Bench::start(1);
    let (greedy, _) = bench.token(grant(&["read"], None));
    let _limited = bench.limit("-n 256");
    bench.pay(1);
    let is_served = |web: &mut Web| matches!(web.send("GET /v1/accounts/1001", ""), Some((200, _)));
    let held = Vec::from_iter((0..256).map_while(|_| {
        let mut web = bench.web(0, &greedy);
        is_served(&mut web).then_some(web)
    }));
    assert!((136..160).contains(&held.len()), "it got {} of the 160 connections that clients may have", held.len());
    assert!(is_served(&mut bench.web(0, &bench.cluster.admin)));
    assert!(ask(&bench.cluster.nodes[0].addr, &bench.cluster.admin, Op::Data(DataOp::Read(wallet()))).is_ok());
}

#[test]
fn one_tokens_unfinished_frames_leave_memory_for_anothers() {
    let bench = Bench::start(1);
    let (greedy, _) = bench.token(grant(&["read"], None));
    let large = frame((0..15_000).map(|_| Op::Data(DataOp::Pay(top_up()))));
    let unfinished = [&hello(&greedy), &large[..large.len() - 1]].concat();
    let sockets = Vec::from_iter((0..(300 << 20) / large.len()).map(|_| connect(&bench, false)));
    sockets.iter().for_each(|mut socket| _ = socket.write_all(&unfinished));
    thread::sleep(Duration::from_secs(1));

    let mut honest = connect(&bench, false);
    let answered = honest.write_all(&[hello(&bench.cluster.admin), large].concat());
    assert!(answered.and_then(|()| honest.read_exact(&mut [0])).is_ok(), "the other token's connection was closed");
}

pub fn allow_many_files() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let limit = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit).unwrap();
}

/// A load generator with one thread opens all its connections before it writes to the first.
#[test]
fn thousands_of_connections_that_open_at_once_are_all_answered() {
    const CONNECTIONS: usize = 3000;
    allow_many_files();
    let bench = Bench::start(1);
    let admin = &bench.cluster.admin;
    let by_http = head("GET /v1/accounts/1001", admin, 0).into_bytes();
    let by_frames = [hello(admin), frame([Op::Data(DataOp::Read(wallet()))].into_iter())].concat();
    for (is_http, request) in [(true, by_http), (false, by_frames)] {
        let sockets = Vec::from_iter((0..CONNECTIONS).map(|_| connect(&bench, is_http)));
        sockets.iter().for_each(|mut socket| _ = socket.write_all(&request));
        let answered = sockets.iter().filter(|&(mut socket)| socket.read_exact(&mut [0]).is_ok());
        assert_eq!(answered.count(), CONNECTIONS, "over HTTP: {is_http}");
    }
}

/// The node is paused while the handshakes and then the request arrive, and again once it has answered. So this counts
/// the work that went ahead of the request, which does not depend on what else is running.
#[test]
fn a_request_does_not_wait_for_a_crowds_tls_handshakes() {
    const CONNECTIONS: usize = 3000;
    allow_many_files();
    let bench = Bench::start_with_one_thread_for_callers();
    let (node, admin) = (&bench.cluster.nodes[0], &bench.cluster.admin);
    let client_hello = tls_hello(&bench);

    let crowd = Vec::from_iter((0..CONNECTIONS).map(|_| connect(&bench, true)));
    // Connections are accepted in order, so once this one is served the node holds all of the crowd's.
    let mut honest = admin.wrap(connect(&bench, true)).unwrap();
    let (request, mut answer) = (head("GET /v1/accounts/1001", admin, 0), [0; 4096]);
    honest.write_all(request.as_bytes()).and_then(|()| honest.read(&mut answer)).unwrap();

    node.pause().unwrap();
    crowd.iter().for_each(|mut socket| socket.write_all(&client_hello).unwrap());
    honest.write_all(request.as_bytes()).unwrap();
    node.resume().unwrap();
    let read = honest.read(&mut answer).unwrap();
    node.pause().unwrap();
    assert!(answer[..read].starts_with(b"HTTP/1.1 200"));
    crowd.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let ahead = crowd.iter().filter(|socket| socket.peek(&mut [0]).is_ok()).count();
    node.resume().unwrap();
    println!("{ahead} of {CONNECTIONS} handshakes went ahead of the request");
    assert!(ahead < CONNECTIONS / 4, "{ahead} handshakes went ahead of the request");

    for mut socket in &crowd {
        socket.set_nonblocking(false).unwrap();
        socket.read_exact(&mut [0]).expect("a handshake was never answered");
    }
}

#[test]
fn a_shard_with_a_node_that_is_out_of_memory_opens_no_more_accounts_and_still_pays() {
    const MAX_ACCOUNTS: u128 = 100;
    let mut bench = Bench::start(3);
    // Only a follower is short of memory, and it cannot refuse an entry.
    let follower = (bench.leader() + 1) % 3;
    let node = &mut bench.cluster.nodes[follower];
    node.kill();
    let flag = node.command.iter().position(|word| word == "--memory").unwrap();
    node.command[flag + 1] = format!("{}B", MAX_ACCOUNTS * 96);
    node.start().unwrap();
    eventually(|| (bench.cluster.statuses().len() == 3).then_some(()));

    let client = bench.client.with_timeout(Duration::from_secs(3));
    let open = |id: u128| bench.runtime.block_on(client.open(id.into(), currency()));
    let refusal = (2000..2000 + 10 * MAX_ACCOUNTS).find_map(|id| {
        thread::sleep(Duration::from_millis(5));
        open(id).err().map(|error| (id - 2000, error))
    });
    let (opened, error) = refusal.expect("it opened ten times as many accounts as fit");
    assert!(matches!(error, Error::Unknown(Unknown::Unavailable(_))) && error.to_string().contains("memory"));
    assert!(opened >= MAX_ACCOUNTS - 2, "{opened}");

    let asked = Instant::now();
    let (status, problem) = bench.http(0, &bench.cluster.admin, "PUT /v1/accounts/7", r#"{"currency":"PNY"}"#);
    assert_eq!((status, &problem["code"]), (507, &json!("out_of_memory")));
    assert!(asked.elapsed() < Duration::from_secs(4), "the node retried until its timeout");
    eventually(|| {
        let (_, status) = bench.http(0, &bench.cluster.admin, "GET /v1/status", "");
        let is_critical = |it: &serde_json::Value| it["code"] == "out_of_memory" && it["severity"] == "critical";
        status["findings"].as_array()?.iter().any(is_critical).then_some(())
    });
    assert!(!open(2000).unwrap().created);
    bench.pay(10);
}
