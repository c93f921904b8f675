//! Calls that must wait leave a client's room, and its token's rate, to its other calls.

use routing::Target;
use wire::{Answer, DataOp, Op, Unavailable};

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
