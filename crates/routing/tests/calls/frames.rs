//! How full a caller's frames are, and how long its calls wait for that.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use routing::{Routes, Target};
use types::{Epoch, GroupId, Key, Marker, Prefix};
use wire::{Addr, Answer, DataOp, Op, Response, Route};

use crate::world::{World, addr, route};

const MS: Duration = Duration::from_millis(1);
const STEP: Duration = Duration::from_micros(100);

/// For a second, reads at this interval from a leader that is so far away. Gives the calls for each frame, and their longest wait to leave.
fn read_steadily(interval: Duration, round_trip: Duration) -> (usize, Duration) {
    read_by(World::new(0).routes, interval, round_trip)
}

/// Each of 64 shards has a leader of its own.
fn many_routes() -> Routes {
    let mut routes = Routes::default();
    for node in 0..64 {
        let marker = Marker { prefix: Prefix::of(Key(node << 58), 6), epoch: Epoch(7), group: GroupId(node) };
        routes.learn(Arc::new(Route { marker, ..(*route(1, [0, 1, 2].map(|it| node as usize + it))).clone() }));
    }
    routes
}

fn read_by(mut routes: Routes, interval: Duration, round_trip: Duration) -> (usize, Duration) {
    let World { mut calls, .. } = World::new(0);
    let (mut unsent, mut arriving) = (BTreeMap::new(), VecDeque::<(Duration, Addr, Vec<Response>)>::new());
    let (mut ended, mut frames, mut longest) = (0, 0, Duration::ZERO);
    for now in (0..40_000).map(|step| step * STEP / 4) {
        let mut is_fed = calls.next_tick().is_some_and(|due| due <= now);
        while let Some((_, node, responses)) = arriving.pop_front_if(|(due, ..)| *due <= now) {
            calls.handle_all(now, &mut routes, &node, responses, |_, _, _| ended += 1);
            (frames, is_fed) = (frames + 1, true);
        }
        if now.as_micros().is_multiple_of(interval.as_micros()) {
            let read = Op::Data(DataOp::Read(now.as_micros().into()));
            unsent.insert(calls.start(now, &routes, read, Target::Owner, now + 1_000 * MS, 0), now);
            is_fed = true;
        }
        for (node, requests) in if is_fed { calls.frames(now) } else { Vec::new() } {
            longest = requests.iter().map(|request| now - unsent[&request.id]).fold(longest, Duration::max);
            let responses = requests.iter().map(|request| Response::new(request.id, Answer::Account(None)));
            arriving.push_back((now + round_trip, node, responses.collect()));
        }
    }
    (ended / frames, longest)
}

#[test]
fn a_caller_with_few_open_calls_sends_each_at_once() {
    assert_eq!(read_steadily(2 * MS, 6 * MS), (1, Duration::ZERO));
}

#[test]
fn a_busy_caller_fills_its_frames_in_half_of_a_round_trip() {
    let (calls, wait) = read_steadily(STEP, 4 * MS);
    assert!(calls >= 10 && wait <= 2 * MS, "{calls} calls in a frame, after {wait:?}");
}

#[test]
fn no_call_waits_over_3_ms_for_its_frame_however_slow_its_node() {
    assert_eq!(read_steadily(MS, 100 * MS).1, 3 * MS);
}

#[test]
fn a_call_that_may_not_linger_takes_the_others_along() {
    let mut world = World::new(0);
    (0..30).for_each(|_| world.call(Target::Owner));
    let lengths = |world: &mut World| Vec::from_iter(world.calls.frames(Duration::ZERO).iter().map(|it| it.1.len()));
    assert_eq!(lengths(&mut world), [30]);
    world.call(Target::Owner);
    assert_eq!(lengths(&mut world), [0; 0]);
    world.call(Target::Node(addr(0)));
    assert_eq!(lengths(&mut world), [2]);
}

#[test]
fn a_busy_caller_with_many_nodes_sends_about_4000_frames_a_second() {
    let (calls, wait) = read_by(many_routes(), STEP / 4, 8 * MS);
    assert!(calls >= 9 && wait <= 20 * MS, "{calls} calls in a frame, after {wait:?}");
}

#[test]
fn a_caller_with_many_nodes_and_few_calls_makes_none_wait_for_a_turn() {
    assert!(read_by(many_routes(), 3 * STEP, 8 * MS).1 <= 3 * MS);
}

/// Makes 2,000 reads in 20 s among 64 leaders. Every fourth takes the second of these times. Gives the number of inquiries.
fn inquiries(round_trips: [Duration; 2]) -> usize {
    let (World { mut calls, .. }, mut routes) = (World::new(0), many_routes());
    let (mut arriving, mut reads, mut inquiries) = (BTreeMap::<_, Addr>::new(), 0, 0);
    for now in (0..20_000).map(|step| step * MS) {
        for ((_, id), node) in arriving.extract_if(..=(now, u64::MAX), |_, _| true) {
            calls.handle(now, &mut routes, &node, Response::new(id, Answer::Account(None)));
        }
        if now.as_millis().is_multiple_of(10) {
            calls.start(
                now,
                &routes,
                Op::Data(DataOp::Read(now.as_micros().into())),
                Target::Owner,
                now + 5_000 * MS,
                0,
            );
        }
        calls.tick(now, &routes);
        for (node, request) in calls.drain() {
            if let Op::Data(DataOp::Read(_)) = request.op {
                reads += 1;
                arriving.insert((now + round_trips[usize::from(reads % 4 == 0)], request.id), node);
            } else {
                inquiries += 1;
            }
        }
    }
    inquiries
}

#[test]
fn a_thin_caller_with_many_nodes_does_not_inquire_about_each_slow_answer() {
    let counts = [[20 * MS, 60 * MS], [200 * MS, 300 * MS]].map(inquiries);
    println!("inquiries: {counts:?}");
    assert!(counts[0] < 60 && counts[1] < 300);
}
