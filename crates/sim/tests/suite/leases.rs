//! Leases on the fence: a cluster serves for as long as one lasts, and no longer.

use std::time::Duration;

use client::{Ask, Reply};
use sim::{Fault, FaultId, Parties, Party, Shape, World};
use wire::{Fingerprint, Formats, Grant, NodesDigest, Token};

use crate::archive_access::{cut, leader, open_account, pay};

const SECOND: Duration = Duration::from_secs(1);
const LEASE: Duration = Duration::from_secs(10);

fn cluster_of(nodes: u8, formats: Formats) -> World {
    let mut world = World::of_build(formats, Shape { replicas: nodes, ..Shape::plain(nodes.into()) }, 1, 0).unwrap();
    world.keep_fence_in_the_archive();
    // Otherwise a shard that lacks a voter would wait for the archive, and so hide a lease that lasts too long.
    world.discard_log_marks();
    world.set_lease(LEASE);
    open_account(world)
}

fn cluster() -> World {
    cluster_of(3, Formats::OF_THIS_BUILD)
}

fn has_paid(world: &World) -> bool {
    world.calls().last().unwrap().paid().is_some()
}

fn pays_within(limit: Duration, world: &mut World) -> bool {
    pay(world);
    world.run_for(limit).unwrap();
    has_paid(world)
}

/// Unlike a payment, a read needs no date.
fn reads_within(limit: Duration, world: &mut World) -> bool {
    let call = world.ask(0, Ask::Read(1.into())).unwrap();
    world.run_for(limit).unwrap();
    matches!(world.calls()[call].reply, Some((_, Reply::Read(Ok(_)))))
}

#[test]
fn a_cluster_that_cannot_reach_its_fence_warns_then_stops_and_serves_again_once_it_can() {
    let mut world = cluster();
    let is_warned = |world: &World| world.status(0).unwrap().facts.lease.unwrap().is_running_out();
    assert!(!is_warned(&world));
    let outage = world.inject(cut(Parties::NODES)).unwrap();
    world.run_for(7 * SECOND).unwrap();
    assert!(is_warned(&world) && pays_within(3 * SECOND, &mut world));
    let records = world.replicas(0)[0].records;
    assert!(!pays_within(5 * SECOND, &mut world));
    assert_eq!(world.replicas(0)[0].records, records, "a payment was applied without a lease");
    world.heal(outage).unwrap();
    assert!(pays_within(2 * SECOND, &mut world));
}

#[test]
fn a_revocation_is_in_force_at_once_and_is_confirmed_only_while_the_fence_can_be_reached() {
    let (mut world, node) = (cluster(), Party::Node(0).addr());
    let token = Token { fingerprint: Fingerprint([7; 32]), grant: Grant::unlimited("stolen"), revoked: true };
    let reply_to = |world: &mut World, ask| {
        let call = world.ask(0, ask).unwrap();
        world.run_for(SECOND).unwrap();
        world.calls()[call].reply.clone().map(|(_, reply)| reply)
    };
    let revoke = Ask::PutTokenAt(node.clone(), token.clone().into(), NodesDigest::default());
    let outage = world.inject(cut(Parties::NODES)).unwrap();
    assert!(!matches!(reply_to(&mut world, revoke.clone()), Some(Reply::TokenPut(Ok(_)))), "it was confirmed");
    let known = reply_to(&mut world, Ask::TokenAt(node, token.fingerprint.id()));
    assert!(matches!(known, Some(Reply::Tokens(Ok(tokens))) if tokens == [token.into()]));
    world.heal(outage).unwrap();
    assert!(matches!(reply_to(&mut world, revoke), Some(Reply::TokenPut(Ok(_)))));
}

/// Bug 2173. A replacement holds back only the keys that are dated before it serves.
#[test]
fn a_key_that_is_dated_after_the_leases_end_waits_until_one_covers_it() {
    let mut world = cluster();
    let outage = world.inject(cut(Parties::NODES)).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let [covered, beyond] = [5, 9].map(|ahead| ledger::TransferId::new(world.date().plus(ahead * SECOND), 0));
    let pays = |world: &mut World, id| {
        let from = ledger::AccountId::reserve("PNY".parse().unwrap());
        let transfer = ledger::Transfer { id, from, to: 1.into(), amount: ledger::Amount::MIN };
        world.ask(0, Ask::Pay(transfer, client::Wait::Committed)).and_then(|_| world.run_for(2 * SECOND)).unwrap();
        has_paid(world)
    };
    assert_eq!([beyond, covered].map(|id| pays(&mut world, id)), [false, true]);
    world.heal(outage).unwrap();
    assert!(pays(&mut world, beyond));
}

#[test]
fn a_restart_keeps_a_lease_and_does_not_lengthen_it_though_the_clocks_go_back() {
    let mut world = cluster_of(1, Formats::OF_THIS_BUILD);
    world.inject(cut(Parties::NODES)).and_then(|_| world.run_for(5 * SECOND)).unwrap();
    world.inject(Fault::TimeServer { skew_ms: -8_000, callers: true, store: true }).unwrap();
    let crash = world.inject(Fault::Crash { node: 0, loses_power: false, damage: None }).unwrap();
    world.heal(crash).unwrap();
    assert!(pays_within(6 * SECOND, &mut world));
    assert!(!pays_within(2 * SECOND, &mut world));
}

#[test]
fn a_leader_that_alone_cannot_reach_the_fence_serves_on_the_lease_of_another_node() {
    let mut world = cluster();
    let first = leader(&world);
    world.inject(cut(Party::Node(first).into())).unwrap();
    assert!((0..250).all(|_| pays_within(SECOND / 10, &mut world)));
    assert_eq!(leader(&world), first);
}

#[test]
fn a_leader_whose_peers_cannot_lend_a_lease_hands_its_shard_over() {
    let mut world = cluster();
    world.inject(Fault::NoLeaseRequests).unwrap();
    let first = leader(&world);
    world.inject(cut(Party::Node(first).into())).and_then(|_| world.supervise(first)).unwrap();
    world.run_for(LEASE).unwrap();
    assert!(pays_within(2 * SECOND, &mut world));
}

#[test]
fn a_lease_is_counted_from_the_question_however_late_another_nodes_answer_comes() {
    let mut world = cluster();
    let borrower = (leader(&world) + 1) % 3;
    let stall = world.inject(Fault::Stall { from: Parties::NODES, to: Party::Node(borrower).into() }).unwrap();
    world.inject(cut(Parties::NODES)).and_then(|_| world.run_for(LEASE)).unwrap();
    world.heal(stall).and_then(|()| world.run_for(SECOND)).unwrap();
    assert_eq!(world.status(borrower).unwrap().facts.lease.unwrap().left, Duration::ZERO);
}

#[test]
fn a_leader_that_sleeps_through_the_end_of_its_lease_does_not_confirm_what_it_had_taken_in() {
    for suspended in [false, true] {
        let mut world = cluster();
        world.inject(cut(Parties::NODES)).unwrap();
        pay(&mut world);
        // The payment has been proposed, and is not committed yet.
        world.run_for(Duration::from_micros(1200)).unwrap();
        let pauses = [0, 1, 2].map(|node| world.inject(Fault::Pause { node, suspended }).unwrap());
        world.run_for(LEASE).unwrap();
        pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
        world.run_for(3 * SECOND).unwrap();
        assert!(!has_paid(&world));
    }
}

#[test]
fn a_node_that_was_frozen_with_its_clocks_neither_uses_nor_lends_a_lease_that_has_ended() {
    for node in 0..3 {
        let mut world = cluster();
        let outage = world.inject(cut(Parties::NODES)).unwrap();
        world.freeze(node, 2 * LEASE).unwrap();
        assert!(!pays_within(5 * SECOND, &mut world), "n{node} has revived the cluster");
        world.heal(outage).unwrap();
        assert!(pays_within(3 * SECOND, &mut world));
    }
}

#[test]
fn a_clock_that_stays_wrong_costs_no_payment_and_shortens_no_lease() {
    for (node, skew_ms) in (0..3).flat_map(|node| [(node, 3_600_000), (node, -3_600_000)]) {
        let mut world = cluster();
        world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap();
        assert!((0..20).all(|_| pays_within(SECOND / 4, &mut world)));
        world.inject(cut(Parties::NODES)).unwrap();
        assert!((0..30).all(|_| pays_within(SECOND / 4, &mut world)));
    }
}

#[test]
fn one_clock_that_steps_past_the_end_of_the_lease_lengthens_none_and_stops_nothing_once_the_fence_is_back() {
    for (node, dies) in (0..3).flat_map(|node| [(node, false), (node, true)]) {
        let mut world = cluster();
        let outage = world.inject(cut(Parties::NODES)).unwrap();
        world.inject(Fault::Clock { node, skew_ms: 3_600_000, rate: 100 }).unwrap();
        world.run_for(LEASE).unwrap();
        if dies {
            world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        }
        assert!(!pays_within(5 * SECOND, &mut world), "the lease has grown");
        world.heal(outage).unwrap();
        assert!(pays_within(3 * SECOND, &mut world));
    }
}

/// To the others, that is just like a freeze of all three, after which one clock is set right.
#[test]
fn one_clock_that_steps_past_the_end_of_the_lease_stops_the_cluster_only_while_the_fence_is_away() {
    for (node, dies_after) in (0..3).flat_map(|node| [None, Some(SECOND / 20), Some(SECOND)].map(|it| (node, it))) {
        let mut world = cluster();
        let (began, outage) = (world.now(), world.inject(cut(Parties::NODES)).unwrap());
        world.inject(Fault::Clock { node, skew_ms: 3_600_000, rate: 100 }).unwrap();
        if let Some(span) = dies_after {
            let crash = Fault::Crash { node, loses_power: false, damage: None };
            world.run_for(span).and_then(|()| world.inject(crash)).unwrap();
        }
        world.run_for(began + LEASE - world.now()).unwrap();
        assert!(!pays_within(5 * SECOND, &mut world), "the lease has grown");
        world.heal(outage).unwrap();
        assert!(pays_within(3 * SECOND, &mut world), "the clock of n{node} has stopped the cluster for longer");
    }
}

#[test]
fn a_clock_that_was_once_wrong_hides_no_later_freeze_of_another_node() {
    for frozen in [1, 2] {
        let mut world = cluster();
        world.inject(Fault::Clock { node: 0, skew_ms: 3_600_000, rate: 100 }).unwrap();
        world.run_for(5 * SECOND).and_then(|()| world.inject(cut(Parties::NODES))).unwrap();
        world.inject(Fault::Crash { node: 0, loses_power: false, damage: None }).unwrap();
        world.run_for(SECOND).and_then(|()| world.freeze(frozen, 2 * LEASE)).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "n{frozen} has revived the cluster");
    }
}

#[test]
fn two_nodes_that_were_frozen_together_do_not_outvote_the_one_that_saw_the_lease_end() {
    for awake in 0..3 {
        let (mut world, frozen) = (cluster(), [1, 2].map(|place| (awake + place) % 3));
        world.inject(cut(Parties::NODES)).unwrap();
        world.freeze_all(&frozen, 2 * LEASE).and_then(|()| world.run_for(SECOND)).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "{frozen:?} have revived the cluster");
    }
}

#[test]
fn nor_do_they_outvote_one_that_was_paused_or_down_meanwhile() {
    let crash = |node| Fault::Crash { node, loses_power: false, damage: None };
    for (node, fault) in (0..3).flat_map(|node| [(node, Fault::Pause { node, suspended: false }), (node, crash(node))])
    {
        let (mut world, frozen) = (cluster(), [1, 2].map(|place| (node + place) % 3));
        let absence = world.inject(cut(Parties::NODES)).and_then(|_| world.inject(fault)).unwrap();
        world.freeze_all(&frozen, 2 * LEASE).and_then(|()| world.heal(absence)).unwrap();
        world.run_for(SECOND).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "{frozen:?} have revived the cluster after {fault:?}");
    }
}

#[test]
fn a_clock_that_is_behind_hides_no_freeze_of_another_node() {
    for (frozen, is_paused) in [(1, false), (2, false), (1, true), (2, true)] {
        let (mut world, node) = (cluster(), 3 - frozen);
        world.inject(Fault::Clock { node, skew_ms: -60_000, rate: 100 }).unwrap();
        world.run_for(5 * SECOND).and_then(|()| world.inject(cut(Parties::NODES))).unwrap();
        world.inject(Fault::Crash { node: 0, loses_power: false, damage: None }).unwrap();
        let pause = is_paused.then(|| world.inject(Fault::Pause { node, suspended: false }).unwrap());
        world.freeze(frozen, 2 * LEASE).unwrap();
        pause.into_iter().for_each(|pause| world.heal(pause).unwrap());
        assert!(!reads_within(5 * SECOND, &mut world), "n{frozen} has revived the cluster");
    }
}

#[test]
fn a_freeze_that_is_shorter_than_the_lease_does_not_lengthen_it() {
    for node in 0..3 {
        let (mut world, frozen) = (cluster(), [1, 2].map(|place| (node + place) % 3));
        world.inject(cut(Parties::NODES)).unwrap();
        let pause = world.inject(Fault::Pause { node, suspended: false }).unwrap();
        world.freeze_all(&frozen, 6 * SECOND).and_then(|()| world.heal(pause)).unwrap();
        world.run_for(wire::time_to_outlast(LEASE) - 6 * SECOND).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "{frozen:?} have lengthened the lease");
    }
}

#[test]
fn a_frozen_node_that_has_heard_no_right_clock_revives_no_node_that_has() {
    let mut world = cluster();
    world.inject(cut(Parties::NODES)).unwrap();
    for (from, to) in [(1, 2), (2, 1)] {
        world.inject(Fault::Stall { from: Party::Node(from).into(), to: Party::Node(to).into() }).unwrap();
    }
    world.freeze_all(&[0, 1], 6 * SECOND).and_then(|()| world.run_for(5 * SECOND)).unwrap();
    for node in [0, 2] {
        assert_eq!(world.status(node).unwrap().facts.lease.unwrap().left, Duration::ZERO, "n{node} has a lease");
    }
}

#[test]
fn a_clock_that_steps_back_during_a_freeze_of_another_node_does_not_hide_it() {
    let crash = |node| Fault::Crash { node, loses_power: false, damage: None };
    let frozen = leader(&cluster());
    let [node, off] = [1, 2].map(|place| (frozen + place) % 3);
    let absences = [None, Some(Fault::Pause { node, suspended: false }), Some(crash(node))];
    for (absence, skew_ms) in absences.into_iter().flat_map(|it| [(it, -60_000), (it, -20_000)]) {
        let mut world = cluster();
        world.inject(cut(Parties::NODES)).and_then(|_| world.inject(crash(off))).unwrap();
        world.inject(Fault::Clock { node, skew_ms, rate: 100 }).unwrap();
        let fault = absence.map(|it| world.inject(it).unwrap());
        world.freeze(frozen, 2 * LEASE).unwrap();
        fault.into_iter().for_each(|it| world.heal(it).unwrap());
        assert!(!reads_within(5 * SECOND, &mut world), "{skew_ms} ms and {absence:?} have hidden the freeze");
    }
}

#[test]
fn a_clock_that_is_ahead_hides_no_freeze_of_its_own_node() {
    let mut world = cluster();
    let node = leader(&world);
    world.inject(Fault::Clock { node, skew_ms: 60_000, rate: 100 }).unwrap();
    world.run_for(5 * SECOND).and_then(|()| world.inject(cut(Parties::NODES))).unwrap();
    world.freeze(node, 2 * LEASE).unwrap();
    assert!(!reads_within(5 * SECOND, &mut world), "n{node} has revived the cluster");
}

#[test]
fn a_restart_long_after_a_step_of_the_clock_hides_no_freeze_of_the_others() {
    for (before, during) in [([60_000, 0], 0), ([0, -60_000], -60_000), ([0, -60_000], -120_000), ([0, 60_000], 0)] {
        let mut world = cluster();
        let set = |world: &mut World, skew_ms| _ = world.inject(Fault::Clock { node: 2, skew_ms, rate: 100 }).unwrap();
        for skew_ms in before {
            set(&mut world, skew_ms);
            world.run_for(15 * SECOND).unwrap();
        }
        world.inject(cut(Parties::NODES)).unwrap();
        let outage = world.inject(Fault::Crash { node: 2, loses_power: false, damage: None }).unwrap();
        set(&mut world, during);
        world.freeze_all(&[0, 1], 2 * LEASE).and_then(|()| world.heal(outage)).unwrap();
        world.run_for(SECOND).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "{before:?} and {during} have hidden the freeze");
    }
}

/// The machines boot with the first error of their clocks, and are then set to the second. Later the fence goes, and so does n2.
fn lose_a_node_whose_clock_was_set(nodes: &[usize], errors_ms: [i64; 2], loses_power: bool) -> (World, FaultId) {
    let mut world = cluster();
    for &node in nodes {
        let outage = world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
        for skew_ms in errors_ms {
            world.inject(Fault::Clock { node, skew_ms, rate: 100 }).and_then(|_| world.heal(outage)).unwrap();
            world.run_for(15 * SECOND).unwrap();
        }
    }
    world.inject(cut(Parties::NODES)).unwrap();
    let outage = world.inject(Fault::Crash { node: 2, loses_power, damage: None }).unwrap();
    (world, outage)
}

#[test]
fn a_machine_whose_clock_was_set_right_reboots_and_neither_ends_a_lease_nor_lengthens_one() {
    let has_lease = |world: &World, node| !world.status(node).unwrap().facts.lease.unwrap().left.is_zero();
    let holders = |world: &World| (0..3).filter(|&node| has_lease(world, node)).count();
    for (nodes, skew_ms) in [(&[2][..], -3_600_000), (&[2], 3_600_000), (&[0, 1, 2], -3_600_000)] {
        let (mut world, outage) = lose_a_node_whose_clock_was_set(nodes, [skew_ms, 0], true);
        world.heal(outage).and_then(|()| world.run_for(2 * SECOND)).unwrap();
        assert_eq!(holders(&world), 3, "the reboot has ended the lease: {nodes:?} {skew_ms}");
        for loses_power in [false, true] {
            let outage = world.inject(Fault::Crash { node: 2, loses_power, damage: None }).unwrap();
            world.heal(outage).and_then(|()| world.run_for(2 * SECOND)).unwrap();
            assert_eq!(holders(&world), 3, "the next start has ended the lease");
        }
        world.run_for(wire::time_to_outlast(LEASE) - 6 * SECOND).unwrap();
        assert_eq!(holders(&world), 0, "the lease has grown");
    }
}

#[test]
fn nor_does_it_end_one_if_its_clock_has_lost_a_moment_or_no_peer_has_heard_its_first_start() {
    for (skew_ms, starts_twice) in [(-1500, false), (0, true)] {
        let (mut world, outage) = lose_a_node_whose_clock_was_set(&[2], [-3_600_000, 0], true);
        let silence = world.inject(Fault::Cut { from: Parties::node(2), to: Parties::NODES, both_ways: true }).unwrap();
        world.inject(Fault::Clock { node: 2, skew_ms, rate: 100 }).and_then(|_| world.heal(outage)).unwrap();
        world.run_for(2 * SECOND).unwrap();
        if starts_twice {
            let outage = world.inject(Fault::Crash { node: 2, loses_power: false, damage: None }).unwrap();
            world.heal(outage).unwrap();
        }
        world.heal(silence).and_then(|()| world.run_for(SECOND)).unwrap();
        assert!(pays_within(2 * SECOND, &mut world), "the reboot has ended the lease");
    }
}

/// Its wall clock then shows just what the frozen nodes expect of it.
#[test]
fn a_clock_that_was_set_wrong_by_the_length_of_a_freeze_does_not_hide_it_by_starting_right() {
    for (nodes, loses_power) in [(&[2][..], false), (&[2], true), (&[0, 1, 2], false), (&[0, 1, 2], true)] {
        let (mut world, outage) = lose_a_node_whose_clock_was_set(nodes, [0, 20_000], loses_power);
        world.inject(Fault::Clock { node: 2, skew_ms: 0, rate: 100 }).unwrap();
        world.freeze_all(&[0, 1], 2 * LEASE).and_then(|()| world.heal(outage)).unwrap();
        world.run_for(SECOND).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "{nodes:?} have hidden the freeze");
    }
}

#[test]
fn a_cluster_that_was_frozen_whole_stops_once_any_clock_is_set_right() {
    for node in 0..3 {
        let mut world = cluster();
        world.inject(cut(Parties::NODES)).and_then(|_| world.freeze_all(&[0, 1, 2], 2 * LEASE)).unwrap();
        world.inject(Fault::Clock { node, skew_ms: 20_000, rate: 100 }).and_then(|_| world.run_for(SECOND)).unwrap();
        assert!(!reads_within(5 * SECOND, &mut world), "n{node} was outvoted");
    }
}

#[test]
fn a_cluster_that_was_frozen_whole_stops_once_each_quorum_has_a_clock_that_is_set_right() {
    let orders = (0..3).flat_map(|first| [1, 2].map(|place| [first, (first + place) % 3]));
    for ([first, second], dies) in orders.flat_map(|order| [(order, false), (order, true)]) {
        let mut world = cluster();
        world.inject(cut(Parties::NODES)).and_then(|_| world.freeze_all(&[0, 1, 2], 2 * LEASE)).unwrap();
        let set_right = |node| Fault::Clock { node, skew_ms: 20_000, rate: 100 };
        let crash = Fault::Crash { node: first, loses_power: false, damage: None };
        for fault in [if dies { crash } else { set_right(first) }, set_right(second)] {
            world.inject(fault).and_then(|_| world.run_for(SECOND)).unwrap();
        }
        assert!(!reads_within(5 * SECOND, &mut world), "n{first} and n{second} were outvoted");
    }
}

/// To the other two, that is just like a freeze of their own while the third was down.
#[test]
fn a_node_that_starts_with_its_clock_ahead_stops_the_cluster_only_while_the_fence_is_away() {
    for loses_power in [false, true] {
        let mut world = cluster();
        let cut = world.inject(cut(Parties::NODES)).unwrap();
        let outage = world.inject(Fault::Crash { node: 2, loses_power, damage: None }).unwrap();
        world.inject(Fault::Clock { node: 2, skew_ms: 3_600_000, rate: 100 }).unwrap();
        world.heal(outage).and_then(|()| world.run_for(SECOND)).and_then(|()| world.heal(cut)).unwrap();
        assert!(pays_within(2 * SECOND, &mut world), "one clock has stopped the cluster for longer");
    }
}

/// While the fence is away, the clock of n2 steps an hour ahead, during its `absence` if it has one. Most of the lease is left.
fn assert_one_clock_stops_nothing(absence: Option<Fault>) {
    let mut world = cluster();
    world.inject(cut(Parties::NODES)).unwrap();
    assert!(pays_within(SECOND, &mut world), "the fence's outage alone has stopped the cluster");
    let absence = absence.map(|it| world.inject(it).unwrap());
    world.inject(Fault::Clock { node: 2, skew_ms: 3_600_000, rate: 100 }).unwrap();
    absence.into_iter().try_for_each(|it| world.heal(it)).and_then(|()| world.run_for(SECOND)).unwrap();
    assert!(pays_within(3 * SECOND, &mut world), "one clock has stopped the cluster");
}

#[test]
#[should_panic(expected = "one clock has stopped the cluster")]
fn known_bug_342_one_clock_that_steps_ahead_stops_nothing_while_the_fence_is_away() {
    assert_one_clock_stops_nothing(None);
}

#[test]
#[should_panic(expected = "one clock has stopped the cluster")]
fn known_bug_460_nor_does_a_machine_that_boots_with_its_clock_ahead() {
    assert_one_clock_stops_nothing(Some(Fault::Crash { node: 2, loses_power: true, damage: None }));
}

/// To the nodes, that is just like a run in which no time has passed.
#[test]
fn a_quorum_that_was_frozen_with_all_its_clocks_serves_no_longer_than_its_lease_had_left() {
    let mut world = cluster();
    world.inject(cut(Parties::NODES)).and_then(|_| world.run_for(LEASE / 2)).unwrap();
    let left = world.nodes().map(|node| world.status(node).unwrap().facts.lease.unwrap().left).max().unwrap();
    world.freeze_all(&[0, 1, 2], 2 * LEASE).and_then(|()| world.run_for(left)).unwrap();
    assert!(!reads_within(5 * SECOND, &mut world), "the cluster has outlived its lease");
}
