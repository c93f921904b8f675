//! Clients that do not play by the rules get an error or a closed connection, and others are still served.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
};

use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};
use wire::{AdminOp, Answer, DataOp, Hello, MAX_FRAME_BYTES, Op, Request, Response};

use crate::{
    harness::{Bench, TEST_TIMEOUT},
    tokens::grant,
};

fn connect(bench: &Bench) -> TcpStream {
    let socket = TcpStream::connect(bench.cluster.nodes[0].addr.as_str()).unwrap();
    socket.set_nodelay(true).unwrap();
    socket.set_read_timeout(Some(TEST_TIMEOUT)).unwrap();
    socket
}

pub fn hello(bench: &Bench) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(&Hello::Client(bench.cluster.admin.secret().clone()), &mut bytes);
    bytes
}

pub fn frame(ids: std::ops::Range<u64>, op: &Op) -> Vec<u8> {
    let mut bytes = Vec::new();
    wire::encode(&ids.map(|id| Request::new(id, false, op.clone())).collect::<Vec<_>>(), &mut bytes);
    bytes
}

pub fn responses(socket: &mut TcpStream, count: usize) -> Vec<Response> {
    let (mut bytes, mut responses) = (Vec::new(), Vec::new());
    while responses.len() < count {
        let mut buffer = [0; 64 << 10];
        let read = socket.read(&mut buffer).unwrap();
        assert!(read > 0, "closed after {responses:?}");
        bytes.extend_from_slice(&buffer[..read]);
        let mut rest = &bytes[..];
        while let Some(frame) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).unwrap() {
            responses.extend(frame);
        }
        bytes = rest.to_vec();
    }
    responses
}

#[test]
fn a_bad_frame_is_told_what_is_wrong_and_closed() {
    let bench = Bench::start(1);
    for (bytes, advice) in [
        (b"GET / HTTP/1.1\r\n\r\n".to_vec(), "HTTP port"),
        (vec![2, 0, 0, 0, 200, 0], "version 200"),
        ([hello(&bench), vec![1, 0, 16, 0]].concat(), "over the limit of 1048576"),
        ([hello(&bench), vec![3, 0, 0, 0, wire::VERSION, 255, 255]].concat(), "not a Pennyrail message"),
    ] {
        let mut socket = connect(&bench);
        socket.write_all(&bytes).unwrap();
        let responses = responses(&mut socket, 1);
        assert!(
            matches!(&responses[..], [Response { id: 0, answer: Answer::Invalid(said), .. }] if said.contains(advice))
        );
        assert_eq!(socket.read(&mut [0]).unwrap(), 0);
    }
    bench.pay(1);
}

#[test]
fn frames_may_arrive_in_any_pieces_and_be_larger_than_a_turn() {
    let bench = Bench::start(1);
    let mut socket = connect(&bench);
    let op = Op::Data(DataOp::Read(7.into()));
    for byte in [hello(&bench), frame(1..3, &op)].concat() {
        socket.write_all(&[byte]).unwrap();
    }
    socket.write_all(&[frame(3..30_000, &op), frame(30_000..30_001, &op)].concat()).unwrap();
    let mut ids: Vec<u64> = responses(&mut socket, 30_000).iter().map(|response| response.id).collect();
    ids.sort();
    assert!(ids.into_iter().eq(1..=30_000));
}

#[test]
fn a_client_that_floods_and_never_reads_is_closed() {
    let bench = Bench::start(1);
    let mut socket = connect(&bench);
    socket.write_all(&hello(&bench)).unwrap();
    let flood = frame(1..100_000, &Op::Admin(AdminOp::Status));
    let flooder = std::thread::spawn(move || (0..200).try_for_each(|_| socket.write_all(&flood)));
    bench.pay(10);
    assert!(flooder.join().unwrap().is_err());
    assert_eq!(bench.balance(), 10);
}

#[test]
fn no_crowd_of_connections_takes_the_files_that_the_log_needs() {
    let mut bench = Bench::start(1);
    let mut limited = bench.limit("-n 128");
    bench.pay(1);
    let node = &bench.cluster.nodes[0];
    let crowd = |addr| (0..150).map(move |_| TcpStream::connect(addr).unwrap());
    let _crowds: Vec<_> = crowd(node.http.trim_start_matches("http://")).chain(crowd(node.addr.as_str())).collect();
    // Enough to need new segments.
    for _ in 0..30 {
        let outcomes = bench.pay_within(1000, TEST_TIMEOUT / 6);
        assert!(outcomes.iter().all(Result::is_ok) && limited.0.try_wait().unwrap().is_none());
    }
}

/// Strangers' connections are soon closed, but these stay.
#[test]
fn callers_with_tokens_leave_the_files_that_the_log_needs() {
    let mut bench = Bench::start(1);
    let mut limited = bench.limit("-n 128");
    bench.pay(1);
    let crowd = |_| {
        let mut web = bench.web(0, &bench.token(grant(&["read"], None)).0);
        matches!(web.send("GET /v1/accounts/1001", ""), Some((200, _))).then_some(web)
    };
    let _held = Vec::from_iter((0..128).map_while(crowd));
    let _strangers = Vec::from_iter((0..150).map(|_| connect(&bench)));
    for _ in 0..30 {
        let outcomes = bench.pay_within(1000, TEST_TIMEOUT / 6);
        assert!(outcomes.iter().all(Result::is_ok) && limited.0.try_wait().unwrap().is_none());
    }
}

/// On one core the event loop serves the clients' sockets itself, and takes other nodes' connections from among them.
#[test]
fn nodes_on_one_core_serve_clients_without_a_thread_for_them() {
    let (all, mut one) = (sched_getaffinity(None).unwrap(), CpuSet::new());
    one.set(sched_getcpu());
    // Processes inherit the cores of the thread that starts them.
    sched_setaffinity(None, &one).unwrap();
    let bench = Bench::start(3);
    sched_setaffinity(None, &all).unwrap();

    bench.pay(1000);
    assert_eq!(bench.balance(), 1000);
    let mut socket = connect(&bench);
    socket.write_all(&[hello(&bench), frame(0..30_000, &Op::Data(DataOp::Read(7.into())))].concat()).unwrap();
    assert_eq!(responses(&mut socket, 30_000).len(), 30_000);

    let threads = fs::read_dir(format!("/proc/{}/task", bench.cluster.nodes[0].pid().unwrap())).unwrap();
    let names = Vec::from_iter(threads.filter_map(|task| fs::read_to_string(task.ok()?.path().join("comm")).ok()));
    assert!(names.contains(&"log\n".into()) && !names.contains(&"clients\n".into()), "{names:?}");
}
