//! Which refusals hold up a caller's other calls to the same node.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use routing::{Calls, Routes, Target};
use wire::{Addr, AdminOp, Answer, DataOp, Op, Response, Unavailable};

fn next_call_goes_at_once_after(reason: Unavailable) -> bool {
    let (now, deadline, node) = (Duration::ZERO, Duration::from_secs(10), Addr::from("node:1"));
    let (mut calls, mut routes) = (Calls::new(1), Routes::default());
    calls.start(now, &routes, Op::Admin(AdminOp::Audit), Target::Node(node.clone()), deadline, ());
    let (_, refused) = calls.drain().next().unwrap();
    calls.handle(now, &mut routes, &node, Response::new(refused.id, Answer::Retry(reason)));

    calls.start(now, &routes, Op::Admin(AdminOp::Status), Target::Node(node), deadline, ());
    calls.drain().any(|(_, request)| request.op == Op::Admin(AdminOp::Status))
}

#[test]
fn an_overloaded_node_is_spared_every_call_but_a_crowded_one_only_that_call() {
    assert!(!next_call_goes_at_once_after(Unavailable::Overloaded));
    assert!(next_call_goes_at_once_after(Unavailable::Crowded));
    assert!(next_call_goes_at_once_after(Unavailable::SearchesFull));
}

#[test]
fn searches_that_found_no_room_are_sent_again_a_few_at_a_time_until_there_is_some() {
    assert_sent_again_a_few_at_a_time(Unavailable::SearchesFull);
}

fn assert_sent_again_a_few_at_a_time(reason: Unavailable) {
    const CALLS: usize = 1000;
    let (deadline, node) = (Duration::from_secs(60), Addr::from("node:1"));
    let (mut calls, mut routes, mut sent) = (Calls::new(1), Routes::default(), 0);
    (0..CALLS).for_each(|_| {
        _ = calls.start(Duration::ZERO, &routes, Op::Admin(AdminOp::Audit), Target::Node(node.clone()), deadline, ())
    });
    for now in (0..1200).map(|step| Duration::from_millis(10 * step)) {
        calls.tick(now, &routes);
        for (_, request) in Vec::from_iter(calls.drain()) {
            let answer = if now.as_secs() < 10 { Answer::Retry(reason) } else { Answer::Done };
            calls.handle(now, &mut routes, &node, Response::new(request.id, answer));
            sent += 1;
        }
    }
    assert!(calls.is_empty() && sent < 2 * CALLS + 100, "{sent}");
}

/// A node that is cut off from the others still answers, so it is always the one that spoke last.
#[test]
fn a_caller_with_no_route_soon_leaves_a_node_that_knows_no_owner() {
    let seeds = Vec::from_iter(["a:1", "b:1", "c:1"].map(Addr::from));
    for entropy in 0..100 {
        let (mut calls, mut routes, mut now) = (Calls::new(entropy), Routes::default(), Duration::ZERO);
        calls.set_seeds(seeds.clone());
        calls.start(now, &routes, Op::Data(DataOp::Read(1.into())), Target::Owner, Duration::from_secs(10), ());
        let (first, request) = calls.drain().next().unwrap();
        calls.handle(now, &mut routes, &first, Response::new(request.id, Answer::Retry(Unavailable::NoOwner)));
        now = calls.next_tick().unwrap();
        calls.tick(now, &routes);
        assert_ne!(calls.drain().next().unwrap().0, first);
    }
}

#[test]
fn calls_that_are_refused_for_a_dead_shard_are_sent_again_a_few_at_a_time_and_hold_up_no_other() {
    assert!(next_call_goes_at_once_after(Unavailable::Unreachable));
    assert_sent_again_a_few_at_a_time(Unavailable::Unreachable);
}

#[test]
fn calls_of_paused_payers_are_sent_again_a_few_at_a_time_and_hold_up_no_other() {
    assert!(next_call_goes_at_once_after(Unavailable::Paused));
    assert_sent_again_a_few_at_a_time(Unavailable::Paused);
}

/// Dials fail all through an outage, while the calls that wait for it pile up. Only the quickest dial is judged, and
/// against the work of this same machine, so a busy one passes too.
#[test]
fn a_failed_dial_does_not_look_through_the_calls_that_are_held() {
    const HELD: u32 = 100_000;
    let (now, deadline, node) = (Duration::ZERO, Duration::from_secs(60), Addr::from("node:1"));
    let (mut calls, mut routes) = (Calls::new(1), Routes::default());
    let refused = calls.start(now, &routes, Op::Admin(AdminOp::Audit), Target::Node(node.clone()), deadline, ());
    calls.handle(now, &mut routes, &node, Response::new(refused, Answer::Retry(Unavailable::Overloaded)));
    let began = Instant::now();
    (0..HELD).for_each(|_| {
        _ = calls.start(now, &routes, Op::Admin(AdminOp::Audit), Target::Node(node.clone()), deadline, ())
    });
    let one_start = began.elapsed() / HELD;
    assert_eq!(calls.drain().count(), 1);

    let dial = |_| {
        let began = Instant::now();
        calls.unreachable(now, &routes, &node);
        began.elapsed()
    };
    let quickest = (0..100).map(dial).min().unwrap();
    assert!(quickest < 100 * one_start, "a failed dial took {quickest:?}, and a call's start {one_start:?}");
}

#[test]
fn busy_callers_get_about_equal_parts_of_a_full_node() {
    const QUEUE_LENGTH: usize = 4_000;
    const CALLS_PER_STEP: usize = 1_000;
    let (node, mut routes) = (Addr::from("node:1"), Routes::default());
    let (mut callers, mut served) = (Vec::from_iter((0..12).map(Calls::new)), [0; 12]);
    let mut queue = VecDeque::new();
    for step in 0..600 {
        let now = Duration::from_millis(10 * step as u64);
        for caller in (0..12).map(|turn| (5 * step + turn) % 12) {
            let calls = &mut callers[caller];
            while calls.len() < QUEUE_LENGTH {
                calls.start(
                    now,
                    &routes,
                    Op::Data(DataOp::Read(1.into())),
                    Target::Node(node.clone()),
                    Duration::MAX,
                    (),
                );
            }
            calls.tick(now, &routes);
            for (_, request) in Vec::from_iter(calls.drain()) {
                if queue.len() < QUEUE_LENGTH {
                    queue.push_back((caller, request.id));
                } else {
                    calls.handle(
                        now,
                        &mut routes,
                        &node,
                        Response::new(request.id, Answer::Retry(Unavailable::Overloaded)),
                    );
                }
            }
        }
        for (caller, id) in queue.drain(..CALLS_PER_STEP.min(queue.len())) {
            callers[caller].handle(now, &mut routes, &node, Response::new(id, Answer::Done));
            served[caller] += usize::from(step >= 100);
        }
    }
    let even_part = 500 * CALLS_PER_STEP / 12;
    assert!(
        served.iter().all(|&part| part >= even_part / 2) && served.iter().sum::<usize>() >= 11 * even_part,
        "{served:?}"
    );
}
