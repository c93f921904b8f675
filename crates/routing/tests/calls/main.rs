//! How long calls wait, and how much they send, when nodes misbehave.

mod crowd;
mod dialling;
mod frames;
mod isolation;
mod of_a_node;
mod refresh;
mod storm;
mod world;

use routing::{Routes, Target};
use types::{Timestamp, Transfer, TransferId};
use wire::{Answer, DataOp, Op, Relay, Request, Unavailable};
use world::{Mood, World, addr, route};

/// Each story is played by a busy caller and by a sparse one, with several draws of the jitter.
fn callers() -> impl Iterator<Item = (World, u64)> {
    (0..10).flat_map(|entropy| [2, 200].map(|gap| (World::new(entropy), gap)))
}

/// Requires that a new call costs one request, straight to `leader`.
fn assert_goes_straight_to(world: &mut World, leader: usize) {
    world.sent.clear();
    world.call(Target::Owner);
    world.run(1000);
    let sent: Vec<_> = world.sent.iter().map(|(node, request)| (*node, request.relay != Relay::No)).collect();
    assert_eq!(sent, [(leader, false)]);
}

#[test]
fn a_caller_with_no_routes_learns_them_from_a_redirect() {
    let mut world = World::new(0);
    world.routes = Routes::default();
    world.call(Target::Owner);
    assert_eq!(world.max_latency(), 2);
    assert_goes_straight_to(&mut world, 0);
}

#[test]
fn a_lost_leader_costs_little_more_than_its_election() {
    let deposed = [Answer::Retry(Unavailable::NoOwner), Answer::Redirect(route(1, [0, 1, 2]))].map(Mood::Says);
    for mood in [Mood::Killed, Mood::Paused].into_iter().chain(deposed) {
        for (mut world, gap) in callers() {
            world.load(200, gap);
            world.moods[0] = mood.clone();
            world.load(400, gap);
            world.truth = route(2, [1, 2, 0]);
            world.load(2000, gap);
            assert!(world.max_latency() <= 700);
            assert_goes_straight_to(&mut world, 1);
        }
    }
}

/// Most of these calls rest, and do not watch for silence.
#[test]
fn a_backlog_follows_a_new_leader_as_soon_as_a_single_call_does() {
    let time_to_follow = |calls_a_millisecond: usize| {
        let mut world = World::new(0);
        world.round_trip = 1000;
        for _ in 0..1500 {
            (0..calls_a_millisecond).for_each(|_| world.call(Target::Owner));
            world.run(1);
        }
        world.lose_answers();
        (world.moods[0], world.truth, world.round_trip) = (Mood::Paused, route(2, [1, 2, 0]), 1);
        let failed = world.now;
        while !world.calls.is_empty() {
            world.run(1);
        }
        assert_eq!(world.expired, []);
        world.now - failed
    };
    assert!(time_to_follow(20) <= time_to_follow(1));
}

#[test]
fn calls_go_through_followers_while_the_leader_is_cut_off_and_no_longer() {
    for (mut world, gap) in callers() {
        world.moods[0] = Mood::CutOffFromCaller;
        world.load(200, gap);
        assert!(world.max_latency() <= 160);
        world.load(2000, gap);
        assert!(world.max_latency() <= 2, "only the first calls wait to find out");

        world.moods[0] = Mood::Well;
        world.load(400, gap);
        world.max_latency();
        assert_goes_straight_to(&mut world, 0);
    }
}

#[test]
fn a_direct_call_never_relays() {
    let mut world = World::new(0);
    world.moods[0] = Mood::CutOffFromCaller;
    world.calls.start_direct(
        world.time(),
        &world.routes,
        Op::Data(DataOp::Read(1.into())),
        Target::Owner,
        world.deadline(),
        0,
    );
    world.run(5000);
    assert_eq!(world.expired, [None]);
    assert!(world.sent.iter().all(|(_, request)| request.relay == Relay::No));
}

#[test]
fn a_group_that_has_moved_away_is_found_through_the_seed() {
    for mood in [Mood::Killed, Mood::Paused, Mood::Says(Answer::Retry(Unavailable::NoOwner))] {
        for (mut world, gap) in callers() {
            world.moods[..3].fill(mood.clone());
            world.truth = route(2, [3, 4, 2]);
            world.load(1000, gap);
            assert!(world.max_latency() <= 500);
        }
    }
}

#[test]
fn slow_links_are_slow_and_no_worse() {
    for round_trip in [160, 500, 1000] {
        for (mut world, gap) in callers() {
            world.round_trip = round_trip;
            world.load(2000, gap);
            assert!(world.max_latency() <= 2 * round_trip);
            world.moods[0] = Mood::CutOffFromCaller;
            world.load(2000, gap);
            assert!(world.max_latency() <= 3 * round_trip + 500);
        }
    }
}

#[test]
fn a_lost_request_is_sent_again_to_a_leader_that_answers_others() {
    let mut world = World::new(0);
    world.losses = 1;
    world.load(1000, 10);
    assert_eq!(world.max_latency(), 241);
    assert_eq!(world.sent.len(), 101);
    assert!(world.sent.iter().all(|(node, _)| *node == 0));
}

#[test]
fn a_leader_whose_queue_grows_is_sent_no_copies() {
    let mut world = World::new(0);
    for _ in 0..1500 {
        world.round_trip += 1;
        world.load(4, 4);
    }
    assert_eq!((world.max_latency(), world.sent.len()), (1501, 1500));
}

#[test]
fn a_leader_that_answers_a_great_burst_late_is_not_taken_for_silent() {
    let mut world = World::new(0);
    world.round_trip = 100;
    (0..10_000).for_each(|_| world.call(Target::Owner));
    world.run(99);
    world.round_trip = 400;
    (0..10_000).for_each(|_| world.call(Target::Owner));
    assert_eq!(world.max_latency(), 400);
    let inquiries =
        world.sent.iter().filter(|(_, request)| matches!(request.op, Op::Data(DataOp::WhoLeads { .. }))).count();
    assert_eq!((world.sent.len() - inquiries, inquiries), (20_000, 3));
}

#[test]
fn a_very_busy_caller_still_leaves_a_paused_leader() {
    let mut world = World::new(0);
    world.round_trip = 100;
    (0..30_000).for_each(|_| world.call(Target::Owner));
    world.run(99);
    (world.round_trip, world.moods[0], world.truth) = (1, Mood::Paused, route(2, [1, 2, 0]));
    (0..30_000).for_each(|_| world.call(Target::Owner));
    assert!(world.max_latency() <= 700);
}

#[test]
fn a_hopeless_call_sends_little_and_ends_with_the_last_reason() {
    let retry = |reason| (Mood::Says(Answer::Retry(reason)), Some(reason));
    for ((mood, reason), most) in [
        (retry(Unavailable::NoOwner), 100),
        (retry(Unavailable::Overloaded), 15),
        ((Mood::Says(Answer::Redirect(route(1, [0, 1, 2]))), None), 100),
        ((Mood::Killed, None), 60),
        ((Mood::Paused, None), 60),
    ] {
        let mut world = World::new(0);
        world.moods.fill(mood);
        world.call(Target::Owner);
        world.run(4999);
        assert_eq!(world.expired, []);
        world.run(1);
        assert_eq!(world.expired, [reason]);
        assert!(world.sent.len() <= most, "{} requests after {reason:?}", world.sent.len());
    }
}

#[test]
fn a_group_is_asked_first_where_it_last_answered() {
    let group = Target::Group([1, 2, 3].map(addr).into());
    let mut world = World::new(0);
    world.moods[1] = Mood::Says(Answer::Retry(Unavailable::NoOwner));
    for _ in 0..2 {
        world.call(group.clone());
        world.max_latency();
    }
    let sent: Vec<_> = world.sent.iter().map(|(node, request)| (*node, request.relay != Relay::No)).collect();
    assert_eq!(sent, [(1, true), (2, true), (2, true)]);
}

#[test]
fn a_call_for_one_node_goes_to_no_other() {
    let mut world = World::new(0);
    world.moods[0] = Mood::Killed;
    world.call(Target::Node(addr(0)));
    world.run(1000);
    world.moods[0] = Mood::Well;
    assert!(world.max_latency() <= 1300);
    assert!(world.sent.iter().all(|(node, _)| *node == 0));
}

#[test]
fn a_caller_that_was_paused_does_not_blame_the_nodes() {
    // It wakes either to the answer, or just before it.
    for early in [0, 1] {
        let mut world = World::new(0);
        world.round_trip = 4000;
        world.call(Target::Owner);
        world.run(1);
        (world.now, world.round_trip) = (3999 - early, 1);
        world.run(1000);
        assert_eq!(std::mem::take(&mut world.latencies), [4000]);

        (world.moods[0], world.truth) = (Mood::Paused, route(2, [1, 2, 0]));
        world.call(Target::Owner);
        assert!(world.max_latency() <= 160);
    }
}

#[test]
fn one_failover_does_not_make_the_next_slower() {
    let mut world = World::new(0);
    world.run(2000);
    (world.round_trip, world.truth) = (140, route(2, [1, 2, 0]));
    world.call(Target::Owner);
    world.run(1);
    world.round_trip = 1;
    world.run(200);
    assert_eq!(std::mem::take(&mut world.latencies), [122]);

    (world.moods[1], world.truth) = (Mood::Paused, route(3, [2, 0, 1]));
    world.call(Target::Owner);
    assert!(world.max_latency() <= 160);
}

#[test]
fn a_caller_that_an_overload_made_patient_still_leaves_a_paused_leader() {
    for entropy in 0..10 {
        let mut world = World::new(entropy);
        (world.round_trip, world.queueing) = (2000, 2000);
        world.load(6000, 1000);
        (world.round_trip, world.queueing) = (1, 0);
        assert!(world.max_latency() >= 2000);

        // One leader fails after another. Each is replaced 400 ms later.
        for (failed, voters) in [(0, [1, 2, 0]), (1, [2, 0, 1])] {
            world.moods.fill(Mood::Well);
            world.moods[failed] = Mood::Paused;
            world.load(400, 400);
            world.truth = route(2 + failed as u64, voters);
            world.load(2000, 400);
        }
        assert!(world.max_latency() <= 800);
    }
}

#[test]
fn a_caller_that_has_seen_a_slow_answer_leaves_two_silent_nodes_within_a_second() {
    for entropy in 0..10 {
        let mut world = World::new(entropy);
        (world.now, world.round_trip) = (10_000, 240);
        world.call(Target::Owner);
        world.run(1000);
        world.moods[..2].fill(Mood::Paused);
        (world.round_trip, world.truth) = (1, route(2, [2, 0, 1]));
        world.call(Target::Owner);
        assert!(world.max_latency() <= 950);
    }
}

/// Seed 6377769 of the simulator: the caller held a past fault against the new leader, and asked the old one to relay.
#[test]
fn a_new_leader_is_asked_at_once_although_it_was_lately_silent() {
    for entropy in 0..10 {
        let mut world = World::new(entropy);
        world.moods[0] = Mood::Paused;
        world.call(Target::Owner);
        world.run(140);
        (world.moods[1], world.truth) = (Mood::Paused, route(2, [1, 2, 0]));
        world.routes.learn(world.truth.clone());
        world.run(20);

        (world.moods[0], world.moods[1], world.truth) = (Mood::Well, Mood::MuteToNodes, route(3, [0, 1, 2]));
        world.call(Target::Owner);
        world.run(2);
        assert!(world.latencies.contains(&2), "{entropy}: {:?}", world.max_latency());
    }
}

/// Seed 9243267 of the simulator: calls queued behind a frame whose answer would never come, for ever longer.
#[test]
fn a_caller_that_was_paced_by_a_leader_does_not_wait_for_it_once_it_is_cut_off() {
    for (mut world, _) in callers() {
        (world.moods[0], world.queueing) = (Mood::CutOffFromCaller, 70);
        world.load(130, 130);
        world.queueing = 0;
        // Splits and merges give it one route after another, all with the same leader.
        for term in 2..12 {
            world.load(400, 100);
            world.truth = route(term, [0, 1, 2]);
        }
        let longest = world.max_latency();
        assert!(longest <= 400, "{longest}");
    }
}

/// Ten thousand callers that each asked it every 3 s would take most of a small machine.
#[test]
fn a_node_that_calls_a_shard_lost_is_seldom_asked_again_and_the_shard_is_still_soon_found() {
    for (mut world, _) in callers() {
        (world.moods[0], world.moods[2]) = (Mood::Paused, Mood::Paused);
        world.moods[1] = Mood::Says(Answer::Retry(Unavailable::Unreachable));
        world.load(20_000, 500);
        let asked = world.sent.iter().filter(|(node, _)| *node == 1).count();
        assert!(asked <= 3, "it was asked {asked} times in 20 s");

        (world.moods[1], world.moods[2], world.truth) = (Mood::Well, Mood::Well, route(2, [1, 2, 0]));
        let found = (1..100).find(|_| {
            world.load(100, 100);
            !world.latencies.is_empty()
        });
        assert!(found.is_some_and(|tenths| tenths <= 20), "it was found after {found:?} tenths of a second");
    }
}

/// The leader reports the whole time for which it was stopped as its queue.
#[test]
fn a_caller_that_hears_of_an_endless_queue_pauses_for_two_seconds_at_most() {
    for (mut world, _) in callers() {
        (world.round_trip, world.queueing, world.pauses) = (200, 20_000, [10; 5]);
        world.call(Target::Owner);
        world.run(400);
        (world.round_trip, world.queueing) = (1, 0);
        world.load(5000, 5000);
        assert!(world.max_latency() <= 2000);
    }
}

/// A caller that an overload has made patient inquires early, and is told of this queue. The overload ends, the caller
/// makes so many calls, and the leader fails. Returns the longest that the next call waits, of ten callers.
fn failover_after_a_vain_inquiry(queueing: u16, calls_between: u64) -> u64 {
    (0..10)
        .map(|entropy| one_failover_after_a_vain_inquiry(World::new(entropy), queueing, calls_between))
        .max()
        .unwrap()
}

fn one_failover_after_a_vain_inquiry(mut world: World, queueing: u16, calls_between: u64) -> u64 {
    (world.round_trip, world.queueing) = (2000, 2000);
    world.load(5000, 5000);
    (world.round_trip, world.queueing) = (700, queueing);
    world.load(1, 1);
    world.round_trip = 1;
    world.run(800);
    world.queueing = 0;
    assert!(matches!(world.sent.last(), Some((_, Request { op: Op::Data(DataOp::WhoLeads { .. }), .. }))));
    world.load(100 * calls_between, 100);
    world.latencies.clear();

    world.moods[0] = Mood::Paused;
    world.load(400, 400);
    world.truth = route(2, [1, 2, 0]);
    world.max_latency()
}

#[test]
fn a_caller_that_has_seen_an_overload_end_leaves_a_paused_leader_within_a_second() {
    for (queueing, calls) in [(0, 1), (100, 3)] {
        let waited = failover_after_a_vain_inquiry(queueing, calls);
        assert!(waited <= 800, "it waited {waited} ms");
    }
}

#[test]
fn a_caller_that_has_not_seen_an_overload_end_leaves_a_paused_leader_within_a_second() {
    let waited = failover_after_a_vain_inquiry(0, 0);
    assert!(waited <= 1000, "it waited {waited} ms");
}

#[test]
#[should_panic(expected = "it waited")]
fn known_bug_34_so_does_one_whose_last_news_is_of_a_long_queue() {
    let waited = failover_after_a_vain_inquiry(700, 0);
    assert!(waited <= 1000, "it waited {waited} ms");
}

/// Stops the follower that has lately relayed the calls, and paced them. Returns the longest wait from then on,
/// which should be one pause and one silence.
fn longest_wait_behind_a_dead_relay(mut world: World, relay: Relay) -> Option<u64> {
    world.load(6000, 10);
    let &(node, _) = world.sent.iter().rfind(|(_, request)| request.relay == relay)?;
    (world.moods[node], world.pauses) = (Mood::Paused, [0; 5]);
    world.latencies.clear();
    world.load(6000, 10);
    Some(world.max_latency())
}

#[test]
fn calls_that_wait_for_a_gateways_next_frame_leave_when_it_falls_silent() {
    let waits = (0..10).filter_map(|entropy| {
        let mut world = World::new(entropy);
        world.pauses = [1500; 5];
        longest_wait_behind_a_dead_relay(world, Relay::Gateway)
    });
    let longest = waits.max().expect("some caller spills over to a follower");
    assert!(longest <= 1500 + 400, "{longest}");
}

#[test]
fn so_do_calls_that_wait_for_a_follower_on_their_way_round_a_cut() {
    for entropy in 0..10 {
        let mut world = World::new(entropy);
        (world.moods[0], world.pauses) = (Mood::CutOffFromCaller, [1500; 5]);
        let longest = longest_wait_behind_a_dead_relay(world, Relay::Detour).unwrap();
        assert!(longest <= 1500 + 400, "{longest}");
    }
}

#[test]
fn a_caller_leaves_a_quick_leader_that_has_been_replaced_well_before_a_whole_silence() {
    let mut world = World::new(0);
    world.load(100, 10);
    (world.moods[0], world.truth) = (Mood::Paused, route(2, [1, 2, 0]));
    world.call(Target::Owner);
    assert!(world.max_latency() <= 45);
}

#[test]
fn a_caller_does_not_dial_each_of_hundreds_of_dead_shards_many_times_a_second() {
    use std::time::Duration;
    let (mut calls, mut routes, mut dials) = (routing::Calls::new(1), Routes::default(), 0);
    calls.set_seeds(vec![addr(2_000)]);
    for shard in 0..512 {
        let mut route = wire::Route::clone(&route(1, [0, 1, 2].map(|voter| 3 * shard + voter)));
        route.marker.prefix = types::Prefix::of(types::Key((shard as u64) << 55), 9);
        routes.learn(route.into());
    }
    for millisecond in 0..3_000 {
        let (now, read) = (Duration::from_millis(millisecond), DataOp::Read(u128::from(millisecond + 1).into()));
        calls.start(now, &routes, Op::Data(read), Target::Owner, Duration::from_secs(60), ());
        calls.tick(now, &routes);
        for (node, _) in Vec::from_iter(calls.drain()) {
            calls.unreachable(now, &routes, &node);
            dials += 1;
        }
    }
    assert!(dials < 3 * 1_500, "{dials}");
}

/// Bug 540. The two are one node, before and after its machine is reverted.
#[test]
fn a_node_that_counts_again_gives_another_payment_another_id() {
    let ids = [1, 2].map(|number| {
        let mut world = World::new(0);
        world.calls.bind_ids();
        let id = TransferId::new(Timestamp(0), number);
        let pay = Op::Data(DataOp::Pay(Transfer { id, from: 1.into(), to: 2.into(), amount: 1.try_into().unwrap() }));
        world.calls.start(world.time(), &world.routes, pay, Target::Owner, world.deadline(), 0)
    });
    assert_ne!(ids[0], ids[1]);
}
