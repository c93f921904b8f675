//! What a node reveals about itself, and whether that is true: health, readiness, the archive's state and versions.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    sync::Barrier,
    thread,
    time::{Duration, Instant},
};

use access::Credentials;
use client::Contact;
use serde_json::Value;
use server::{drill::Faults, local::ask};
use wire::{Addr, DataOp, Op};

use crate::{
    harness::{Bench, assert_fails, currency, eventually, wallet},
    tokens::grant,
};

/// Starts a server that gives `reply` to whatever it is sent, and hangs up.
fn server_that_replies(reply: Vec<u8>) -> Addr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let addr = listener.local_addr().unwrap().to_string().as_str().into();
    thread::spawn(move || reply_to_all(listener, reply));
    addr
}

fn reply_to_all(listener: TcpListener, reply: Vec<u8>) {
    let serve = |mut socket: TcpStream| socket.read(&mut [0; 64 << 10]).and_then(|_| socket.write_all(&reply));
    for socket in listener.incoming().flatten() {
        _ = serve(socket);
    }
}

fn probe(bench: &Bench, node: usize, path: &str) -> (u16, Value) {
    bench.http(node, &Credentials::default(), &format!("GET {path}"), "")
}

fn wait_for_readiness(bench: &Bench, node: usize, status: u16) {
    eventually(|| bench.cluster.nodes[node].remote().status().ok());
    eventually(|| (probe(bench, node, "/readyz").0 == status).then_some(()));
}

fn has_finding(bench: &Bench, code: &str) -> bool {
    let (_, status) = bench.http(0, &bench.cluster.admin, "GET /v1/status", "");
    status["findings"].as_array().is_some_and(|findings| findings.iter().any(|finding| finding["code"] == code))
}

#[test]
fn an_object_stores_error_body_is_repeated_nowhere_and_its_url_only_in_the_log() {
    let body = "<Error><Code>SignatureDoesNotMatch</Code><Token>SECRET</Token></Error>";
    let reply = format!("HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    let url = format!("http://{}/private-bucket/eu", server_that_replies(reply.into()));

    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let flag = node.command.iter().position(|word| word == "--archive").unwrap();
    node.command[flag + 1] = url;
    node.command.splice(..0, ["env", "AWS_ACCESS_KEY_ID=id", "AWS_SECRET_ACCESS_KEY=key"].map(String::from));
    node.start().unwrap();
    bench.await_archive_failure(0);

    let health = eventually(|| Some(probe(&bench, 0, "/healthz")).filter(|(status, _)| *status == 200)).1;
    let status = bench.http(0, &bench.cluster.admin, "GET /v1/status", "").1;
    for shown in [health.to_string(), status.to_string()] {
        assert!(!shown.contains("SECRET") && !shown.contains("private-bucket"), "{shown}");
        assert!(shown.contains("refuses this node's credentials"), "{shown}");
    }
    let log = fs::read_to_string(&bench.cluster.nodes[0].log).unwrap();
    assert!(!log.contains("SECRET"), "{log}");
    assert!(log.contains("private-bucket") && log.contains("403 Forbidden: SignatureDoesNotMatch"), "{log}");
}

#[test]
fn opening_an_account_shows_its_balance_only_to_a_token_that_may_read() {
    let bench = Bench::start(1);
    bench.pay(777);
    let (payer, reader) =
        (bench.token(grant(&["open", "pay"], None)).0, bench.token(grant(&["open", "pay", "read"], None)).0);
    let open = |token| bench.http(0, token, "PUT /v1/accounts/1001", r#"{"currency": "PNY"}"#);

    let (status, account) = open(&payer);
    assert_eq!((status, &account["currency"]), (200, &"PNY".into()));
    assert_eq!((account.get("balance"), account.get("sequence")), (None, None));
    let frame =
        ask(&bench.cluster.nodes[0].addr, &payer, Op::Data(DataOp::Open { account: wallet(), currency: currency() }));
    let frame = format!("{:?}", frame.unwrap());
    assert!(frame.contains("created: false") && !frame.contains("777"), "{frame}");

    assert_eq!(open(&reader), bench.http(0, &reader, "GET /v1/accounts/1001", ""));
}

#[test]
#[ignore = "long"]
fn a_node_serves_only_with_a_majority_and_is_ready_only_with_every_voter() {
    let mut bench = Bench::start(3);
    assert_ne!(probe(&bench, 0, "/readyz").0, 404);
    (0..3).for_each(|node| wait_for_readiness(&bench, node, 200));

    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    wait_for_readiness(&bench, 0, 503);
    eventually(|| (probe(&bench, 0, "/servez").0 == 503).then_some(()));
    assert_eq!(probe(&bench, 0, "/healthz").0, 200, "it is still alive");

    bench.cluster.nodes[1].start().unwrap();
    for node in 0..2 {
        wait_for_readiness(&bench, node, 503);
        eventually(|| (probe(&bench, node, "/servez").0 == 200).then_some(()));
        assert_eq!(probe(&bench, node, "/readyz").0, 503);
    }
    bench.cluster.nodes[2].start().unwrap();
    (0..3).for_each(|node| wait_for_readiness(&bench, node, 200));
}

/// Each newcomer has a new name, address and disk, so no shard has ever counted on it.
#[test]
fn machines_that_are_replaced_as_soon_as_the_last_newcomer_is_ready_lose_nothing() {
    let mut bench = Bench::start(3);
    bench.pay(10);
    for index in [1, 2] {
        let node = &mut bench.cluster.nodes[index];
        node.wipe().unwrap();
        let name = node.command.iter().position(|word| word == "--name").unwrap() + 1;
        node.command[name].push_str("-new");
        node.command.extend(["--advertise".into(), node.addr.as_str().replace("127.0.0.1", "localhost")]);
        node.start().unwrap();
        if index == 1 {
            wait_for_readiness(&bench, index, 200);
        }
    }
    bench.pay(10);
    assert_eq!(bench.balance(), 20);
}

#[test]
fn a_new_connection_tells_a_foreign_certificate_from_a_stopped_node() {
    let (mut bench, other) = (Bench::start_with(1, true), Bench::start_with(1, true));
    let node = bench.cluster.nodes[0].addr.clone();
    let contact = |from: &Bench| from.runtime.block_on(from.client.contact(&node));
    assert_eq!([contact(&bench), contact(&other)], [Contact::Connected, Contact::Untrusted]);
    bench.cluster.nodes[0].kill();
    assert_eq!(contact(&bench), Contact::Refused);
}

fn printed_json(bench: &Bench, command: &str) -> Option<Value> {
    serde_json::from_slice(&bench.run([command, "--json", "--node", bench.cluster.nodes[0].addr.as_str()]).stdout).ok()
}

#[test]
#[ignore = "long"]
fn a_node_that_only_the_viewer_cannot_reach_is_not_called_dead() {
    let bench = Bench::start(3);
    let hidden = Faults { mute_to_clients: true, deaf_to_clients: true, ..Faults::default() };
    bench.cluster.nodes[1..].iter().for_each(|node| node.remote().set_faults(&hidden).unwrap());
    eventually(|| {
        let status = printed_json(&bench, "status")?;
        status["findings"].as_array()?.iter().map(|it| &it["code"]).eq(["node_out_of_reach"]).then_some(())
    });
    let are_serving = |list: Value| list["nodes"].as_array().unwrap().iter().all(|it| it["state"] == "serving");
    eventually(|| are_serving(printed_json(&bench, "nodes")?).then_some(()));
}

/// A node that comes back without its disk, or without its witness, runs for a while before it can vote.
#[test]
fn a_rolling_restart_that_waits_for_readiness_never_costs_the_majority() {
    let mut bench = Bench::start(3);
    bench.pay(10);
    for (round, index) in [1, 2, 0].into_iter().enumerate() {
        let node = &mut bench.cluster.nodes[index];
        node.kill();
        match round {
            0 => node.wipe().unwrap(),
            1 => node.remove_witness().unwrap(),
            _ => {}
        }
        node.start().unwrap();
        wait_for_readiness(&bench, index, 200);
    }
    bench.cluster.nodes[1].kill();
    bench.pay(10);
    assert_eq!(bench.balance(), 20);
}

#[test]
fn a_node_that_stops_tells_each_busy_connection_before_it_closes_it() {
    const CALLERS: usize = 32;
    let mut bench = Bench::start(3);
    let webs = Vec::from_iter((0..CALLERS).map(|_| bench.web(0, &bench.cluster.admin)));
    let (read, all_have_begun) = (&format!("GET /v1/accounts/{}", wallet()), &Barrier::new(CALLERS + 1));
    let cut_off = thread::scope(|scope| {
        let callers = Vec::from_iter(webs.into_iter().map(|mut web| {
            scope.spawn(move || {
                let first = web.send(read, "");
                all_have_begun.wait();
                let mut is_cut_off = first.is_none();
                while !is_cut_off && !web.is_ended {
                    thread::sleep(Duration::from_millis(5));
                    is_cut_off = web.send(read, "").is_none();
                }
                usize::from(is_cut_off)
            })
        }));
        all_have_begun.wait();
        assert!(bench.cluster.nodes[0].stop().unwrap());
        callers.into_iter().map(|caller| caller.join().unwrap()).sum::<usize>()
    });
    assert_eq!(cut_off, 0, "of {CALLERS} callers");
}

#[test]
#[ignore = "long"]
fn status_reports_an_archive_outage_even_if_nothing_is_being_archived() {
    let bench = Bench::start(1);
    let (archive, away) = (bench.dir.path().join("archive"), bench.dir.path().join("away"));
    eventually(|| (bench.cluster.statuses()[0].replicas[0].unarchived == 0).then_some(()));
    fs::rename(&archive, &away).unwrap();
    eventually(|| has_finding(&bench, "archive_down").then_some(()));
    fs::rename(&away, &archive).unwrap();
    eventually(|| (!has_finding(&bench, "archive_down")).then_some(()));
}

#[test]
#[ignore = "long"]
fn an_archive_that_can_be_read_but_not_written_is_down_until_it_can() {
    let bench = Bench::start(1);
    eventually(|| (bench.cluster.statuses()[0].replicas[0].unarchived == 0).then_some(()));
    let (history, away) = (bench.dir.path().join("archive/history"), bench.dir.path().join("away"));
    fs::rename(&history, &away).and_then(|()| fs::write(&history, "a file in the folder's place")).unwrap();
    bench.pay(1);

    let is_down = || bench.cluster.statuses()[0].archive.fails();
    eventually(|| is_down().then_some(()));
    let since = Instant::now();
    while since.elapsed() < Duration::from_secs(4) {
        assert!(is_down(), "the outage was forgotten after {:?}", since.elapsed());
        thread::sleep(Duration::from_millis(50));
    }
    fs::remove_file(&history).and_then(|()| fs::rename(&away, &history)).unwrap();
    eventually(|| (!is_down()).then_some(()));
}

/// A frame of one byte, in wire version 200.
const OTHER_VERSION: [u8; 6] = [2, 0, 0, 0, 200, 0];

#[test]
#[ignore = "long"]
fn a_client_names_the_version_of_a_node_that_it_cannot_understand() {
    let (bench, node) = (Bench::start(1), server_that_replies(OTHER_VERSION.into()));
    let output = bench.run(["balance", "1001", "--node", node.as_str()]);
    assert_fails(&output, &format!("wire version 200, and this program speaks version {}", wire::VERSION));
}

#[test]
fn a_node_that_comes_back_with_another_version_is_named_in_status_and_in_the_log() {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[2].kill();
    let listener = eventually(|| TcpListener::bind(bench.cluster.nodes[2].addr.as_str()).ok());
    thread::spawn(move || reply_to_all(listener, OTHER_VERSION.into()));

    let complaint = eventually(|| {
        let logs: String = bench.cluster.nodes[..2].iter().map(|node| fs::read_to_string(&node.log).unwrap()).collect();
        logs.lines().find(|line| line.contains("cannot link to")).map(String::from)
    });
    assert!(complaint.contains("wire version 200") && !complaint.contains("credentials"), "{complaint}");
    eventually(|| has_finding(&bench, "version_mismatch").then_some(()));
}
