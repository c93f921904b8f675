//! Calls that must wait leave a client's room, and its token's rate, to its other calls.

use std::time::Instant;

use routing::Target;
use wire::{Answer, DataOp, Op, Request, Unavailable};

use crate::world::{Mood, World};

#[test]
fn calls_that_wait_for_the_archive_take_no_room() {
    for reason in [Unavailable::ArchiveUnreadable, Unavailable::ArchiveBehind, Unavailable::SearchesFull] {
        let mut world = World::new(0);
        world.moods[0] = Mood::Says(Answer::Retry(reason));
        (0..120_000).for_each(|_| world.call(Target::Owner));
        world.run(10);
        assert_eq!((world.calls.len(), world.calls.stalled()), (120_000, 120_000), "{reason:?}");
    }
}

#[test]
fn calls_for_a_shard_that_is_down_take_no_room_however_many_they_are() {
    for reason in [Unavailable::NoOwner, Unavailable::Unreachable] {
        let mut world = World::new(0);
        world.moods.fill(Mood::Says(Answer::Retry(reason)));
        world.load(3000, 100);
        (0..160_000).for_each(|_| world.call(Target::Owner));
        world.run(10);
        assert!(world.calls.len() - world.calls.stalled() < 100, "{reason:?}");
        assert!(world.expired.is_empty(), "{reason:?}");
    }
}

#[test]
fn a_refusal_for_the_tokens_rate_ends_no_outage() {
    let mut world = World::new(0);
    world.moods.fill(Mood::Says(Answer::Retry(Unavailable::NoOwner)));
    world.load(3000, 2);
    world.sent.clear();
    world.moods[0] = Mood::Says(Answer::Retry(Unavailable::TooFast));
    world.run(500);
    let reads = world.sent.iter().filter(|(_, request)| matches!(request.op, Op::Data(DataOp::Read(_)))).count();
    assert!(reads < 10, "{reads}");
}

/// Only the quickest span is judged, and against the work of this same machine, so a busy one passes too.
#[test]
fn calls_from_before_a_shard_was_known_to_be_down_cost_nothing_while_they_wait() {
    for leader in [Mood::Killed, Mood::Paused] {
        let mut world = World::new(0);
        (world.moods[0], world.moods[2]) = (leader, Mood::Killed);
        world.load(10, 10);
        let began = Instant::now();
        (0..30_000).for_each(|_| world.call(Target::Owner));
        world.run(5);
        let sending = began.elapsed();
        world.run(3000);
        let spans = (0..5).map(|_| {
            let began = Instant::now();
            world.run(250);
            began.elapsed()
        });
        let waiting = spans.min().unwrap();
        assert!(waiting < sending / 10, "{waiting:?} to wait, and {sending:?} to send");
        world.moods[0] = Mood::Well;
        world.max_latency();
    }
}

/// A node outside the shard knows only that the leader's process runs.
#[test]
fn a_word_that_the_leader_is_alive_lets_one_call_try_before_all_the_others() {
    let mut world = World::new(0);
    (world.moods[0], world.moods[2]) = (Mood::Killed, Mood::Killed);
    world.load(3000, 1);
    world.sent.clear();
    let is_inquiry = |(node, request): &(usize, Request)| {
        [1, 3, 4].contains(node) && matches!(request.op, Op::Data(DataOp::WhoLeads { .. }))
    };
    while !world.sent.iter().any(is_inquiry) {
        world.run(1);
    }
    world.moods[0] = Mood::CutOffFromCaller;
    world.run(1);
    world.moods[0] = Mood::Killed;
    world.run(300);
    let reads = world.sent.iter().filter(|(_, request)| matches!(request.op, Op::Data(DataOp::Read(_)))).count();
    assert!((1..10).contains(&reads), "{reads}");
    world.moods[0] = Mood::Well;
    world.max_latency();
}

/// Bug 505. Each answer once doubled the pause, up to a second.
#[test]
fn a_call_goes_on_soon_after_a_long_search_has_ended() {
    for (round_trip, most) in [(1, 102), (100, 210)] {
        for entropy in 0..20 {
            let mut world = World::new(entropy);
            (world.round_trip, world.moods[0]) = (round_trip, Mood::Says(Answer::Retry(Unavailable::Searching)));
            world.call(Target::Owner);
            world.run(3000);
            world.moods[0] = Mood::Well;
            assert!(world.max_latency() <= 3000 + most, "over a round trip of {round_trip} ms");
        }
    }
}
