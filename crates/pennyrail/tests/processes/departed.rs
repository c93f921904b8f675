//! Callers that give up, and leave. A node that went on working for them would never catch up with their retries.
//!
//! They close only their sending halves. The node cannot tell that from leaving, and the test can see what it does.

use std::{
    fs,
    io::{self, Read, Write},
    net::{Shutdown, TcpStream},
    thread,
    time::Duration,
};

use server::local::Process;
use wire::{DataOp, Op};

use crate::{
    fairness::{allow_many_files, batch_of, connect, head, tls_hello},
    harness::{Bench, top_up},
    sockets::{frame, hello},
};

/// Returns once every thread has stopped.
fn stall(node: &Process) {
    node.pause().unwrap();
    let threads = || fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap().flatten();
    let is_stopped = |it: fs::DirEntry| fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "));
    while !threads().all(is_stopped) {
        thread::yield_now();
    }
}

fn send_and_leave(bench: &Bench, is_http: bool, bytes: &[u8]) -> TcpStream {
    let mut socket = connect(bench, is_http);
    socket.write_all(bytes).and_then(|()| socket.shutdown(Shutdown::Write)).unwrap();
    socket
}

/// Waits until the node either says something or closes.
fn is_answered(mut socket: &TcpStream) -> bool {
    match socket.read(&mut [0]) {
        Err(error) if error.kind() == io::ErrorKind::ConnectionReset => false,
        count => count.unwrap() > 0,
    }
}

fn payment(bench: &Bench) -> Vec<u8> {
    let body = batch_of(&[top_up()]);
    (head("POST /v1/transfers/batch", &bench.cluster.admin, body.len()) + &body).into_bytes()
}

#[test]
fn the_hellos_of_callers_that_have_left_are_not_answered() {
    let bench = Bench::start_with(1, true);
    let (node, hello) = (&bench.cluster.nodes[0], tls_hello(&bench));
    stall(node);
    let crowd = Vec::from_iter((0..200).map(|number| send_and_leave(&bench, number % 2 == 0, &hello)));
    node.resume().unwrap();
    assert_eq!(crowd.iter().filter(|socket| is_answered(socket)).count(), 0);
}

#[test]
fn the_payments_of_callers_that_left_during_a_stall_are_not_made() {
    let bench = Bench::start(1);
    let (node, by_frames) =
        (&bench.cluster.nodes[0], [hello(&bench), frame(1..2, &Op::Data(DataOp::Pay(top_up())))].concat());
    stall(node);
    let sockets = [send_and_leave(&bench, true, &payment(&bench)), send_and_leave(&bench, false, &by_frames)];
    thread::sleep(Duration::from_secs(1));
    node.resume().unwrap();
    assert_eq!(sockets.each_ref().map(is_answered), [false; 2]);
    bench.pay(1);
    assert_eq!(bench.balance(), 1);
}

/// Bug 2250. The last of them wait in the kernel for longer than a caller that has left is served.
#[test]
fn every_pipelined_payment_is_answered_though_its_caller_has_closed_its_sending_half() {
    const PAYMENTS: usize = 2000;
    let bench = Bench::start(1);
    let requests = Vec::from_iter((0..PAYMENTS).flat_map(|_| payment(&bench)));
    let (mut socket, mut answers) = (connect(&bench, true), String::new());
    let mut writer = socket.try_clone().unwrap();
    thread::spawn(move || writer.write_all(&requests).and_then(|()| writer.shutdown(Shutdown::Write)));
    socket.read_to_string(&mut answers).unwrap();
    assert_eq!(answers.matches("HTTP/1.1 200").count(), PAYMENTS);
}

/// Neither payment can be made. Each would be tried for 5 s, so the one that was sent first would end first.
#[test]
#[ignore = "long"]
fn a_payment_is_not_tried_again_once_its_caller_has_left() {
    let bench = Bench::start_with_a_full_backlog();
    let mut patient = connect(&bench, true);
    patient.write_all(&payment(&bench)).unwrap();
    thread::sleep(Duration::from_millis(300));
    is_answered(&send_and_leave(&bench, true, &payment(&bench)));
    patient.set_nonblocking(true).unwrap();
    assert!(patient.peek(&mut [0]).is_err(), "the payment was tried for as long as one whose caller waits");
}

/// The node is paused while they all arrive, and again once it has answered the last. So this counts the work that went ahead of that.
#[test]
fn a_caller_does_not_wait_for_a_crowd_in_the_kernels_backlog() {
    const CROWD: usize = 3000;
    allow_many_files();
    let bench = Bench::start_with_one_thread_for_callers();
    let (node, hello) = (&bench.cluster.nodes[0], tls_hello(&bench));
    let greet = |_| {
        let mut socket = connect(&bench, false);
        socket.write_all(&hello).unwrap();
        socket
    };
    stall(node);
    let (crowd, last) = (Vec::from_iter((0..CROWD).map(greet)), greet(CROWD));
    node.resume().unwrap();
    assert!(is_answered(&last));
    stall(node);
    crowd.iter().for_each(|socket| socket.set_nonblocking(true).unwrap());
    let ahead = crowd.iter().filter(|socket| socket.peek(&mut [0]).is_ok()).count();
    assert!(ahead < CROWD * 3 / 4, "{ahead} handshakes went first");
}
