//! Nodes that say anything, at any time, to a caller that is ticked only when it asks to be.

use std::{collections::BTreeMap, time::Duration};

use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use routing::{Calls, Routes, Target};
use wire::{Addr, Answer, DataOp, Op, Response, Unavailable};

use crate::world::{addr, route};

/// In milliseconds. After it every node answers every request at once.
const STORM: u64 = 4000;
/// A call may be in the longest pause then, or be patient because of the slowest answer.
const RECOVERY: u64 = 8000;

const REASONS: [Unavailable; 5] = [
    Unavailable::NoOwner,
    Unavailable::Overloaded,
    Unavailable::SearchesFull,
    Unavailable::Crowded,
    Unavailable::NotCredited,
];

fn any_answer(rng: &mut SmallRng, now: u64) -> Answer {
    match rng.random_range(0..20) {
        0 => Answer::Done,
        1..8 => {
            let term = rng.random_range(0..=now / 500);
            Answer::Redirect(route(term, [0, 1, 2].map(|step| (term as usize + step) % 5)))
        }
        _ => Answer::Retry(*REASONS.choose(rng).unwrap()),
    }
}

fn any_target(rng: &mut SmallRng) -> Target {
    match rng.random_range(0..10) {
        0 => Target::Node(addr(rng.random_range(0..5))),
        1 => Target::Group([1, 2, 3].map(addr).into()),
        _ => Target::Owner,
    }
}

#[test]
#[ignore = "long"]
fn every_call_ends_once_and_none_is_forgotten_until_its_deadline() {
    for seed in 0..1000 {
        let (mut rng, mut calls, mut routes) = (SmallRng::seed_from_u64(seed), Calls::new(seed), Routes::default());
        calls.set_seeds(vec![addr(4)]);
        // Each open call's deadline, by its tag.
        let mut open = BTreeMap::new();
        let mut arriving: BTreeMap<u64, Vec<(Addr, Response)>> = BTreeMap::new();
        let (busy, lossy) = (*[0.0005, 0.005, 0.05].choose(&mut rng).unwrap(), rng.random_range(0.0..0.5));
        for millis in 0..STORM + RECOVERY {
            let (now, is_storm) = (Duration::from_millis(millis), millis < STORM);
            if is_storm && rng.random_bool(busy) {
                let deadline = now + Duration::from_millis(*[0, 300, 2000, 1_000_000].choose(&mut rng).unwrap());
                calls.start(now, &routes, Op::Data(DataOp::Read(1.into())), any_target(&mut rng), deadline, millis);
                open.insert(millis, deadline);
            }
            if is_storm && rng.random_bool(0.005) {
                calls.unreachable(now, &routes, &addr(rng.random_range(0..5)));
            }
            for (node, response) in arriving.remove(&millis).unwrap_or_default() {
                if let Some((tag, answer)) = calls.handle(now, &mut routes, &node, response) {
                    assert!(open.remove(&tag).is_some() && answer == Answer::Done, "seed {seed}");
                }
            }
            if calls.next_tick().is_some_and(|due| due <= now) {
                for (tag, _) in calls.tick(now, &routes) {
                    assert_eq!(open.remove(&tag), Some(now), "seed {seed}");
                }
            }
            assert!(calls.next_tick().is_none_or(|due| now < due), "seed {seed}");

            for (node, request) in calls.drain() {
                let copies =
                    if !is_storm { 1 } else { u8::from(!rng.random_bool(lossy)) + u8::from(rng.random_bool(0.1)) };
                for _ in 0..copies {
                    let (delay, answer) = match is_storm {
                        true => (rng.random_range(0..1000) >> rng.random_range(0..10), any_answer(&mut rng, millis)),
                        false => (0, Answer::Done),
                    };
                    let answer = match (&request.op, answer) {
                        (Op::Data(DataOp::WhoLeads { .. }), Answer::Done | Answer::Retry(Unavailable::Crowded)) => {
                            Answer::StillLeads { queueing_ms: delay as u16, jitter_ms: 0 }
                        }
                        (_, answer) => answer,
                    };
                    let response = Response::new(request.id, answer);
                    arriving.entry(millis + 1 + delay).or_default().push((node.clone(), response));
                }
            }
        }
        assert_eq!((open, calls.len(), calls.next_tick()), (BTreeMap::new(), 0, None), "seed {seed}");
    }
}
