//! Which refusals hold up a caller's other calls to the same node.

use std::time::Duration;

use routing::{Calls, Routes, Target};
use wire::{Addr, Answer, Op, Response, Unavailable};

fn next_call_goes_at_once_after(reason: Unavailable) -> bool {
    let (now, deadline, node) = (Duration::ZERO, Duration::from_secs(10), Addr::from("node:1"));
    let (mut calls, mut routes) = (Calls::new(1), Routes::default());
    calls.start(now, &routes, Op::Audit, Target::Node(node.clone()), deadline, ());
    let (_, refused) = calls.drain().next().unwrap();
    calls.handle(now, &mut routes, &node, Response::new(refused.id, Answer::Retry(reason)));

    calls.start(now, &routes, Op::Status, Target::Node(node), deadline, ());
    calls.drain().any(|(_, request)| request.op == Op::Status)
}

#[test]
fn an_overloaded_node_is_spared_every_call_but_a_crowded_one_only_that_call() {
    assert!(!next_call_goes_at_once_after(Unavailable::Overloaded));
    assert!(next_call_goes_at_once_after(Unavailable::Crowded));
    assert!(next_call_goes_at_once_after(Unavailable::SearchesFull));
}

#[test]
fn searches_that_found_no_room_are_sent_again_a_few_at_a_time_until_there_is_some() {
    const CALLS: usize = 1000;
    let (deadline, node) = (Duration::from_secs(60), Addr::from("node:1"));
    let (mut calls, mut routes, mut sent) = (Calls::new(1), Routes::default(), 0);
    (0..CALLS).for_each(|_| calls.start(Duration::ZERO, &routes, Op::Audit, Target::Node(node.clone()), deadline, ()));
    for now in (0..1200).map(|step| Duration::from_millis(10 * step)) {
        calls.tick(now, &routes);
        for (_, request) in Vec::from_iter(calls.drain()) {
            let answer = if now.as_secs() < 10 { Answer::Retry(Unavailable::SearchesFull) } else { Answer::Done };
            calls.handle(now, &mut routes, &node, Response::new(request.id, answer));
            sent += 1;
        }
    }
    assert!(calls.is_empty() && sent < 2 * CALLS + 100, "{sent}");
}
