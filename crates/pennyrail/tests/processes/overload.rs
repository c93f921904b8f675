//! Callers that never back off, against disks that make any machine too slow for them.

use std::{
    fs,
    io::{Read, Write},
    net::{Shutdown, TcpStream},
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use server::local::Process;
use wire::{Answer, DataOp, MAX_FRAME_BYTES, Op, Request, Response, Unavailable};

use crate::{
    faulty_disk::Disk,
    harness::{Bench, top_up},
    sockets::hello,
};

/// Each node is sent the same transfers again and again. Those pass through every queue, and add nothing to the history.
const TRANSFERS: u64 = 1000;
const RESEND_EVERY: Duration = Duration::from_millis(10);
/// One second of the flood would take about this much if it were kept.
const SLACK_BYTES: u64 = 64 << 20;

#[test]
#[ignore = "long"]
fn overload_is_refused_in_flat_memory_with_no_storm_of_elections_and_then_ends() {
    let bench = Bench::with_faulty_disks(3);
    let nodes = &bench.cluster.nodes;
    let term = || nodes.iter().map(|node| node.remote().status().unwrap().replicas[0].term).max().unwrap();
    let run = |disk: Disk, seconds| {
        nodes.iter().for_each(|node| disk.put_under(node));
        thread::sleep(Duration::from_secs(seconds));
        nodes.iter().map(peak_memory).sum::<u64>()
    };
    let requests: Vec<_> = (1..=TRANSFERS).map(|id| Request::new(id, true, Op::Data(DataOp::Pay(top_up())))).collect();
    let (hello, first_term, stop) = (hello(&bench), term(), AtomicBool::new(false));

    let (early, late, answers) = thread::scope(|scope| {
        let floods: Vec<_> = nodes.iter().map(|node| scope.spawn(|| flood(node, &hello, &requests, &stop))).collect();
        let round = || run(Disk::Slow, 3).max(run(Disk::Hung, 2));
        let (early, late) = (round(), (0..3).map(|_| round()).max().unwrap());
        run(Disk::Slow, 0);
        stop.store(true, Ordering::Relaxed);
        (early, late, floods.into_iter().map(|flood| flood.join().unwrap()).collect::<Vec<_>>())
    });

    let fell = Instant::now();
    run(Disk::Sound, 0);
    let mut paid = TRANSFERS;
    while fell.elapsed() < Duration::from_secs(10) {
        let began = Instant::now();
        bench.pay(100);
        paid += 100;
        if began.elapsed() < Duration::from_millis(500) {
            break;
        }
    }
    let (recovery, elections) = (fell.elapsed(), term() - first_term);
    let said = format!("{answers:?}; {} MiB, then {}; {elections} elections; {recovery:?}", early >> 20, late >> 20);
    println!("{said}");
    assert!(answers.iter().all(|it| it.refused > 0) && answers.iter().any(|it| it.paid > TRANSFERS), "{said}");
    assert!(late < early + SLACK_BYTES && elections <= 2 && recovery < Duration::from_secs(10), "{said}");
    assert_eq!(bench.balance(), paid);
}

#[derive(Debug, Default)]
struct Answers {
    paid: u64,
    refused: u64,
}

fn flood(node: &Process, hello: &[u8], requests: &[Request], stop: &AtomicBool) -> Answers {
    let socket = TcpStream::connect(node.addr.as_str()).unwrap();
    let mut frame = Vec::new();
    wire::encode(requests, &mut frame);
    thread::scope(|scope| {
        let answers = scope.spawn(|| count_answers(&socket));
        (&socket).write_all(hello).unwrap();
        while !stop.load(Ordering::Relaxed) {
            (&socket).write_all(&frame).unwrap();
            thread::sleep(RESEND_EVERY);
        }
        socket.shutdown(Shutdown::Both).unwrap();
        answers.join().unwrap()
    })
}

fn count_answers(mut socket: &TcpStream) -> Answers {
    let (mut answers, mut bytes, mut buffer) = (Answers::default(), Vec::new(), [0; 64 << 10]);
    while let Ok(read @ 1..) = socket.read(&mut buffer) {
        bytes.extend_from_slice(&buffer[..read]);
        let mut rest = &bytes[..];
        while let Some(responses) = wire::decode::<Vec<Response>>(&mut rest, MAX_FRAME_BYTES).unwrap() {
            for response in responses {
                answers.paid += u64::from(matches!(response.answer, Answer::Paid { .. }));
                answers.refused += u64::from(matches!(response.answer, Answer::Retry(Unavailable::Overloaded)));
            }
        }
        bytes = rest.to_vec();
    }
    answers
}

fn peak_memory(node: &Process) -> u64 {
    let status = fs::read_to_string(format!("/proc/{}/status", node.pid().unwrap())).unwrap();
    let kib = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    kib.unwrap().parse::<u64>().unwrap() << 10
}
