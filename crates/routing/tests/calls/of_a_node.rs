//! A node's own calls, which last a second.

use std::time::Duration;

use routing::{Target, Work};
use wire::{Answer, DataOp, Op, PeerOp, Unavailable};

use crate::world::{Mood, World, addr};

fn node(entropy: u64) -> World {
    let mut world = World::new(entropy);
    world.calls.bind_ids();
    world.calls.fail_fast();
    world
}

fn start(world: &mut World, op: Op) {
    let (now, deadline) = (world.time(), world.time() + Duration::from_secs(1));
    world.calls.start(now, &world.routes, Work::from(op), Target::Owner, deadline, world.now);
}

fn check() -> Op {
    Op::Peer(PeerOp::CurrenciesOf(vec![1.into()]))
}

fn checks(world: &mut World, count: usize, gap: u64) {
    for _ in 0..count {
        start(world, check());
        world.run(gap);
    }
}

fn checks_sent(world: &World) -> usize {
    world.sent.iter().filter(|(_, request)| request.op == check()).count()
}

/// Every replica can answer a check.
fn with_replicas(leader: Mood) -> World {
    let mut world = node(0);
    world.moods[..3].fill(Mood::Says(Answer::Done));
    world.moods[0] = leader;
    world
}

#[test]
fn a_leader_that_fails_delays_one_check_a_little_and_no_other() {
    for leader in [Mood::Paused, Mood::Killed, Mood::Says(Answer::Retry(Unavailable::NoOwner))] {
        let mut world = with_replicas(leader);
        checks(&mut world, 10, 50);
        assert!(world.latencies[0] < 40 && world.latencies[1..] == [1; 9], "{:?}", world.latencies);
    }
}

#[test]
fn slowness_that_every_replica_shares_soon_makes_no_copies() {
    let mut world = with_replicas(Mood::Says(Answer::Done));
    world.round_trip = 200;
    checks(&mut world, 500, 10);
    world.run(1000);
    world.sent.clear();
    checks(&mut world, 100, 10);
    world.max_latency();
    assert_eq!(checks_sent(&world), 100);
}

#[test]
fn a_cut_is_gone_round_though_calls_have_lately_taken_a_third_of_their_time() {
    let (mut world, read) = (node(0), Op::Data(DataOp::Read(1.into())));
    world.round_trip = 330;
    checks(&mut world, 500, 10);
    world.run(1000);
    (world.moods[0], world.round_trip) = (Mood::CutOffFromCaller, 1);
    (world.latencies, world.expired) = Default::default();
    for _ in 0..3 {
        start(&mut world, read.clone());
        world.run(1000);
    }
    assert_eq!((world.latencies.len(), world.expired.len()), (3, 0));
}

/// An inquiry's id is unlike a call's, and may be higher than every one of those.
#[test]
fn a_first_attempt_is_known_as_one_after_an_inquiry() {
    for entropy in 0..16 {
        let mut world = node(entropy);
        world.moods[0] = Mood::Paused;
        start(&mut world, Op::Data(DataOp::Read(1.into())));
        let marks = |world: &mut World| Vec::from_iter(world.calls.drain_marked().map(|(.., is_first)| is_first));
        assert_eq!(marks(&mut world), [true]);
        world.calls.unreachable(world.time(), &world.routes, &addr(0));
        assert!(marks(&mut world).into_iter().all(|is_first| !is_first));
        start(&mut world, check());
        assert_eq!(marks(&mut world), [true]);
    }
}
