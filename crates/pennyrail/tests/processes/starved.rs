//! A node on a crowded host, which gets a small share of the time. It is stopped, not crowded, so other tests lose nothing.

use std::{
    mem,
    sync::{
        Mutex,
        atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    },
    thread,
    time::{Duration, Instant},
};

use ledger::Transfer;
use serde_json::json;

use crate::{
    fairness::batch_of,
    harness::{Bench, top_up},
    web::Web,
};

/// About a thread's share at a load average of 850 on six cores. No one stop is as long as either limit.
const RUNS: Duration = Duration::from_millis(5);
const STOPPED: Duration = Duration::from_millis(695);

/// So many callers each send that node one request while it is starved. Returns the longest wait for any answer, or `limit`
/// and a little more, since the node is then given its time back.
fn longest_wait(bench: &Bench, node: usize, callers: usize, request: &str, body: &str, limit: Duration) -> Duration {
    let webs = Vec::from_iter((0..callers).map(|_| bench.web(node, &bench.cluster.admin)));
    let (process, began) = (&bench.cluster.nodes[node], Instant::now());
    thread::scope(|scope| {
        process.pause().unwrap();
        let send = |mut web: Web| {
            scope.spawn(move || {
                web.send(request, body);
                began.elapsed()
            })
        };
        let callers = Vec::from_iter(webs.into_iter().map(send));
        while began.elapsed() <= limit && callers.iter().any(|caller| !caller.is_finished()) {
            process.resume().unwrap();
            thread::sleep(RUNS);
            process.pause().unwrap();
            thread::sleep(STOPPED);
        }
        process.resume().unwrap();
        callers.into_iter().map(|caller| caller.join().unwrap()).max().unwrap()
    })
}

/// The bugs show only in some runs.
fn hope_within(wait: Duration, limit: Duration) {
    crate::known_bugs::may_fail_with("an answer took", || assert!(wait <= limit, "an answer took {wait:?}"));
}

/// Promise 12 has a batch refused at once, or answered after 5 s. The check from outside allows it 10.
#[test]
#[ignore = "long"]
fn known_bug_43_a_starved_node_answers_every_batch_within_ten_seconds() {
    let (bench, limit) = (Bench::start(1), Duration::from_secs(10));
    let transfer = |_| {
        let Transfer { id, from, to, .. } = top_up();
        json!({ "id": id.to_string(), "from": from.to_string(), "to": to.to_string(), "amount": 1 })
    };
    let body = json!({ "transfers": Vec::from_iter((0..1000).map(transfer)) }).to_string();
    hope_within(longest_wait(&bench, 0, 128, "POST /v1/transfers/batch", &body, limit), limit);
}

/// The shard's leader and its other follower are sound, and not even a failover may keep a caller waiting over a second (promise 8).
#[test]
#[ignore = "long"]
fn known_bug_47_payments_at_one_starved_node_are_answered_within_a_second() {
    let (mut bench, limit) = (Bench::start(3), Duration::from_secs(1));
    let (follower, Transfer { from, to, .. }) = ((bench.leader() + 1) % 3, top_up());
    let body = json!({ "from": from.to_string(), "to": to.to_string(), "amount": 1 }).to_string();
    hope_within(longest_wait(&bench, follower, 768, "POST /v1/transfers", &body, limit), limit);
}

/// The callers always have more batches than the 32 that a sound node takes in. By Little's law, the time that they spend on batches
/// that are answered gives how many of those are open on average.
#[test]
#[ignore = "long"]
fn a_node_that_is_short_of_time_keeps_fewer_batches_open_and_asks_for_longer_pauses() {
    let (bench, is_over, spent) = (Bench::start(1), AtomicBool::new(false), Mutex::new(Duration::ZERO));
    let (node, body) = (&bench.cluster.nodes[0], batch_of(&Vec::from_iter((0..1000).map(|_| top_up()))));
    let longest_pause = &AtomicU32::new(0);
    // It runs for less in each round, since a fast machine may rightly keep many open at first.
    let mean_open = |round: u32| {
        let began = Instant::now();
        for _ in 0..10 {
            node.pause().unwrap();
            thread::sleep(Duration::from_millis(140));
            node.resume().unwrap();
            thread::sleep(Duration::from_millis(40) / (2 + round));
        }
        mem::take(&mut *spent.lock().unwrap()).div_duration_f32(began.elapsed())
    };
    let has_fewer = thread::scope(|scope| {
        for mut web in (0..80).map(|_| bench.web(0, &bench.cluster.admin)) {
            let (is_over, spent, body) = (&is_over, &spent, &body);
            scope.spawn(move || {
                while let (false, began) = (is_over.load(Relaxed), Instant::now()) {
                    match web.send("POST /v1/transfers/batch", body) {
                        Some((200, _)) => *spent.lock().unwrap() += began.elapsed(),
                        _ => thread::sleep(Duration::from_millis(100)),
                    }
                    longest_pause.fetch_max(web.retry_after.unwrap_or(0), Relaxed);
                }
            });
        }
        // A node that is very late refuses every batch in any case, so few open ones alone would show little.
        let mut rounds = (0..24).map(mean_open).inspect(|open| println!("{open}")).skip(2);
        let has_fewer = rounds.any(|open| open < 16.0 && longest_pause.load(Relaxed) > 1);
        is_over.store(true, Relaxed);
        has_fewer
    });
    assert!(has_fewer, "it kept most of 32 batches open, or asked for pauses of only {longest_pause:?} s");
}

/// Each round begins when the nodes have gone back to long sleeps, in which some notice the stops sooner than others.
#[test]
#[ignore = "long"]
fn no_node_is_called_slow_when_all_begin_to_stutter_together() {
    let bench = Bench::start(5);
    for round in 0..8 {
        thread::sleep(Duration::from_millis(3_000));
        for _ in 0..12 {
            bench.cluster.nodes.iter().for_each(|node| node.pause().unwrap());
            thread::sleep(Duration::from_millis(40));
            bench.cluster.nodes.iter().for_each(|node| node.resume().unwrap());
            thread::sleep(Duration::from_millis(65));
        }
        let (_, status) = bench.http(0, &bench.cluster.admin, "GET /v1/status", "");
        let slow = status["nodes"].as_array().unwrap().iter().find(|node| node["slow"] == true);
        assert_eq!(slow, None, "in round {round}");
    }
}
