//! What the shipped log costs, and how soon it has a whole cut again. The world itself replays and judges every cut.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use node::Limits;
use sim::{Fault, FaultId, Parties, Party, Shape, World};
use wire::{Base, Failpoint, Role, Stage};

use crate::fixtures::{ask_at_once, fund, trace_level};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const ACCOUNTS: u128 = 64;

/// Six nodes with `2 ^ depth` shards, all shipped.
fn cluster(depth: u8, limits: Limits) -> World {
    let mut world = World::new(Shape { max_depth: 6, limits, ..Shape::plain(6) }, 1, trace_level()).unwrap();
    fund(&mut world, 1..=ACCOUNTS, 1_000_000, ask_at_once);
    for depth in 0..depth {
        let prefix = |number: u64| Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth);
        ask_at_once(&mut world, (0..1 << depth).map(|number| Ask::Split(prefix(number))).collect());
    }
    world.run_for(15 * SECOND).unwrap();
    world.await_whole_cut().unwrap();
    world
}

fn pay(world: &mut World, from: u128, to: u128) {
    let id = TransferId::new(world.date(), world.calls().len() as u128);
    let transfer = Transfer { id, from: from.into(), to: to.into(), amount: 1.try_into().unwrap() };
    world.ask(0, Ask::Pay(transfer, Wait::Committed)).unwrap();
}

/// Pays every 10 ms among all accounts. Returns the greatest age that the newest whole cut has had.
fn pay_for(world: &mut World, span: Duration) -> Duration {
    let (end, mut oldest) = (world.now() + span, Duration::ZERO);
    let start = world.date();
    while world.now() < end {
        let from = world.calls().len() as u128 % ACCOUNTS + 1;
        pay(world, from, from % ACCOUNTS + 1);
        world.run_for(10 * MS).unwrap();
        let cut = world.waybills().last().unwrap().newest_cut.unwrap();
        oldest = oldest.max(Duration::from_millis(world.date().0.saturating_sub(cut.began.max(start).0)));
    }
    oldest
}

fn copies_since(world: &World, waybills: usize) -> usize {
    let legs = world.waybills()[waybills..].iter().flat_map(|waybill| waybill.legs_for(waybill));
    legs.filter(|(_, leg)| matches!(leg.base, Some(Base::Copy { .. }))).count()
}

fn leader_of(world: &World, key: Key) -> usize {
    let leads =
        |it: &wire::ReplicaStatus| it.role == Role::Leader && it.marker.is_some_and(|it| it.prefix.contains(key));
    world.nodes().find(|&node| world.replicas(node).iter().any(leads)).unwrap()
}

#[test]
fn an_idle_cluster_writes_nothing_even_while_a_voter_is_away() {
    let mut world = cluster(2, Limits { replace_after: 3600 * SECOND, ..Limits::default() });
    for fault in [None, Some(Fault::Crash { node: 1, loses_power: false, damage: None })] {
        fault.into_iter().for_each(|fault| _ = world.inject(fault).unwrap());
        pay_for(&mut world, SECOND);
        // The shards log that they have archived and forgotten those.
        world.run_for(100 * SECOND).unwrap();
        let before = (world.waybills().len(), world.segments_shipped());
        world.run_for(30 * SECOND).unwrap();
        assert_eq!((world.waybills().len(), world.segments_shipped()), before);
    }
}

#[test]
fn one_busy_shard_costs_one_object_a_second_and_the_idle_ones_no_entry() {
    let mut world = cluster(4, Limits::default());
    let is_idle = |marker: ledger::Marker| [1, 2].iter().all(|&id| !marker.prefix.contains(AccountId::from(id).key()));
    let idle_logs = |world: &World| {
        Vec::from_iter(world.groups().values().filter(|it| it.serving.is_some_and(is_idle)).map(|it| it.applied))
    };
    let before = (idle_logs(&world), world.waybills().len(), world.segments_shipped());
    // A file of history would make every shard log its level.
    for _ in 0..4 {
        pay(&mut world, 1, 2);
        world.run_for(SECOND).unwrap();
    }
    assert!(world.await_whole_cut().unwrap() <= SECOND);
    assert!(before.0.len() >= 14 && idle_logs(&world) == before.0, "{:?} became {:?}", before.0, idle_logs(&world));
    assert!((3..=5).contains(&(world.waybills().len() - before.1)) && world.segments_shipped() == before.2);
}

#[test]
fn splits_merges_and_failovers_need_no_copy_and_delay_no_cut_for_long() {
    let mut world = cluster(2, Limits::default());
    world.use_slow_store();
    let (before, upper) = (world.waybills().len(), "11".parse::<Prefix>().unwrap());
    assert!(pay_for(&mut world, 5 * SECOND) < 2 * SECOND);
    for ask in [Ask::Split(upper), Ask::Merge(upper.halves().unwrap()[1])] {
        world.ask(0, ask).unwrap();
        assert!(pay_for(&mut world, 5 * SECOND) < 3 * SECOND);
    }
    for key in [Key(0), Key(u64::MAX)] {
        let pause = world.inject(Fault::Pause { node: leader_of(&world, key), suspended: false }).unwrap();
        assert!(pay_for(&mut world, 6 * SECOND) < 5 * SECOND);
        world.heal(pause).unwrap();
        pay_for(&mut world, 3 * SECOND);
    }
    assert_eq!(copies_since(&world, before), 0);
}

#[test]
fn a_range_that_stays_sealed_is_in_every_cut() {
    for ask in [Ask::Split("1".parse().unwrap()), Ask::Merge("1".parse().unwrap())] {
        let mut world = cluster(1, Limits::default());
        world.inject(Fault::Hold(Failpoint { prefix: Prefix::ROOT, stage: Stage::Sealed })).unwrap();
        world.ask(0, ask).unwrap();
        assert!(pay_for(&mut world, 10 * SECOND) < 5 * SECOND);
        assert!(world.groups().values().any(|group| group.is_sealed));
        let newest = world.waybills().last().unwrap().newest_cut.unwrap();
        world.roll(newest.waybill).unwrap();
    }
}

#[test]
fn an_outage_of_the_archive_keeps_memory_bounded_and_is_healed_by_fresh_copies() {
    const TAIL_BYTES: usize = 8 << 10;
    let mut world = cluster(1, Limits { tail_bytes: TAIL_BYTES, ..Limits::default() });
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    pay_for(&mut world, 30 * SECOND);
    for node in world.nodes() {
        assert!(world.log_bytes(node) <= world.replicas(node).len() * 5 * TAIL_BYTES, "{}", world.log_bytes(node));
    }
    let before = world.waybills().len();
    world.heal(outage).unwrap();
    assert!(world.await_whole_cut().unwrap() < 5 * SECOND);
    assert_eq!(copies_since(&world, before), 2);
}

/// Its leaders keep less than a second of their logs, so a copy is of no use by the next ordinary round.
#[test]
fn cuts_become_whole_again_after_a_long_gap_though_a_copy_soon_loses_its_entries() {
    let mut world = cluster(2, Limits { tail_bytes: 512, ..Limits::default() });
    let nodes = Parties::NODES.without(Parties::node(leader_of(&world, Key(0))));
    let outage = world.inject(Fault::Archive { nodes, delay: MS, failing: 1.0 }).unwrap();
    pay_for(&mut world, 5 * SECOND);
    world.heal(outage).unwrap();
    // No copy is ready in the round that begins it.
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 20 * MS, failing: 0.0 }).unwrap();
    pay_for(&mut world, 10 * SECOND);
    let oldest = pay_for(&mut world, 10 * SECOND);
    assert!(oldest < 5 * SECOND, "the newest whole cut was {oldest:?} old");
}

#[test]
fn a_long_trail_gets_a_fresh_base_and_no_cut_waits_for_that() {
    let mut world = cluster(2, Limits { trail_waybills: 10, ..Limits::default() });
    assert!(pay_for(&mut world, 60 * SECOND) < 2 * SECOND);
    let newest = world.waybills().last().unwrap().clone();
    assert!(newest.number - newest.first_needed() <= 25, "{} needs {}", newest.number, newest.first_needed());
    world.roll(newest.newest_cut.unwrap().waybill).unwrap();
}

/// It goes on saying that its shard is idle, while another leader commits payments there.
#[test]
fn a_deposed_leader_makes_no_cut_whole() {
    for offset in (0..1000).step_by(125) {
        let mut world = cluster(2, Limits::default());
        let in_charge = leader_of(&world, Key(0));
        let payers = (1..=ACCOUNTS).map(|id| (id, leader_of(&world, AccountId::from(id).key())));
        let (payer, deposed) = payers.into_iter().find(|&(_, leader)| leader != in_charge).unwrap();
        world.run_for(offset * MS).unwrap();
        // Its clock stands still, so it does not step down. Its successor's answers do not reach the node that is in charge.
        let others = Vec::from_iter(world.nodes().filter(|node| ![deposed, in_charge].contains(node)));
        world.inject(Fault::Clock { node: deposed, skew_ms: 0, rate: 1 }).unwrap();
        for &other in &others {
            let [from, to] = [deposed, other].map(|node| Parties::from(Party::Node(node)));
            world.inject(Fault::Cut { from, to, both_ways: true }).unwrap();
        }
        for _ in 0..300 {
            pay(&mut world, payer, payer % ACCOUNTS + 1);
            world.run_for(10 * MS).unwrap();
        }
    }
}

/// The node that writes the waybills has a quick archive, so they overtake the others' segments. Polls come after other packets.
#[test]
fn every_cut_is_sound_though_segments_are_slow_or_fail_and_polls_are_late() {
    let mut world = cluster(2, Limits { tail_bytes: 8 << 10, trail_waybills: 2, ..Limits::default() });
    let nodes = Parties::NODES.without(Parties::node(leader_of(&world, Key(0))));
    world.inject(Fault::Weather(sim::Weather { loss: 0.0, duplication: 0.0, lateness: 0.3, delay: 40 * MS })).unwrap();
    let before = world.waybills().len();
    for (delay, failing) in [(MS, 0.05), (MS, 0.05), (MS, 0.1), (MS, 0.1), (900 * MS, 0.0), (MS, 0.0)] {
        let trouble = world.inject(Fault::Archive { nodes, delay, failing }).unwrap();
        pay_for(&mut world, 25 * SECOND);
        world.heal(trouble).unwrap();
    }
    assert!(world.waybills()[before..].iter().filter(|waybill| waybill.whole_cut().is_some()).count() >= 20);
}

/// Each round would have the nodes store their segments again for its own cut, and wait while they store the other's.
#[test]
fn a_deposed_leaders_round_does_not_keep_its_successors_from_ending() {
    let mut world = cluster(3, Limits::default());
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 400 * MS, failing: 0.0 }).unwrap();
    // Each node then has too much for the waybill itself.
    let rush = |world: &mut World, tenths: u32| {
        for _ in 0..tenths {
            (0..400).for_each(|it| pay(world, it % ACCOUNTS + 1, (it + 1) % ACCOUNTS + 1));
            pay_for(world, 100 * MS);
        }
    };
    for turn in 0..3 {
        rush(&mut world, 10);
        let before = world.segments_shipped();
        while world.segments_shipped() == before {
            rush(&mut world, 1);
        }
        let pause = world.inject(Fault::Pause { node: leader_of(&world, Key(0)), suspended: false }).unwrap();
        let before = world.segments_shipped();
        rush(&mut world, 10);
        while world.segments_shipped() < before + 6 {
            rush(&mut world, 1);
        }
        world.heal(pause).unwrap();
        let before = (world.waybills().len(), world.segments_shipped());
        rush(&mut world, 80);
        let (waybills, segments) = (world.waybills().len() - before.0, world.segments_shipped() - before.1);
        assert!(segments <= 6 * (waybills + 2), "{waybills} waybills and {segments} segments in turn {turn}");
    }
}

/// Pays each millisecond, so that the replicas have seldom applied the same entries, and a round's entries need a segment.
fn rush_for(world: &mut World, span: Duration) {
    let end = world.now() + span;
    while world.now() < end {
        let from = world.calls().len() as u128 % ACCOUNTS + 1;
        pay(world, from, from % ACCOUNTS + 1);
        world.run_for(MS).unwrap();
    }
}

/// One shard, with its leader first.
fn three_nodes() -> (World, [usize; 3]) {
    let mut world = World::new(Shape::plain(3), 1, trace_level()).unwrap();
    fund(&mut world, 1..=ACCOUNTS, 1_000_000, ask_at_once);
    world.run_for(5 * SECOND).unwrap();
    world.await_whole_cut().unwrap();
    let leader = leader_of(&world, Key(0));
    (world, [0, 1, 2].map(|it| (leader + it) % 3))
}

fn kill(world: &mut World, node: usize) -> FaultId {
    world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap()
}

/// While nothing is shipped, a follower saves a snapshot, restarts, and then takes the lead. Only the third replica can continue the trail.
#[test]
fn whole_cuts_go_on_under_a_leader_whose_log_begins_after_the_trails_tip() {
    let (mut world, [old, new, third]) = three_nodes();
    // Once these are forgotten, a snapshot is smaller than the log.
    rush_for(&mut world, 2 * SECOND);
    world.run_for(100 * SECOND).unwrap();
    let outage = world.inject(Fault::Archive { nodes: Parties::NODES, delay: MS, failing: 1.0 }).unwrap();
    for (node, log_bytes) in [(new, 1), (new, u64::MAX), (old, u64::MAX)] {
        rush_for(&mut world, SECOND);
        world.set_limits(Limits { log_bytes, ..Limits::default() });
        let lag = (node == old).then(|| world.inject(Fault::Lag(third)).unwrap());
        rush_for(&mut world, 5 * MS);
        let crash = kill(&mut world, node);
        lag.into_iter().for_each(|lag| world.heal(lag).unwrap());
        rush_for(&mut world, 50 * MS);
        world.heal(crash).unwrap();
    }
    rush_for(&mut world, SECOND);
    world.heal(outage).unwrap();
    let (start, before) = (world.now(), world.waybills().len());
    rush_for(&mut world, 8 * SECOND);
    assert_eq!(leader_of(&world, Key(0)), new);
    world.check_freshness(start, |_| false).unwrap();
    let broken = world.waybills()[before..].iter().filter(|it| it.whole_cut().is_none()).count();
    assert_eq!((broken, copies_since(&world, before)), (0, 0));
}

/// Its store refuses it, or gives no answer. It may be the node that writes the waybills.
#[test]
fn whole_cuts_go_on_while_one_leader_cannot_reach_the_archive() {
    for (key, delay) in [Key(0), Key(u64::MAX)].into_iter().flat_map(|key| [(key, MS), (key, 600 * SECOND)]) {
        let mut world = cluster(1, Limits::default());
        let (node, start, before) = (leader_of(&world, key), world.now(), world.waybills().len());
        rush_for(&mut world, SECOND);
        let outage = world.inject(Fault::Archive { nodes: Parties::node(node), delay, failing: 1.0 }).unwrap();
        rush_for(&mut world, 7 * SECOND);
        world.heal(outage).unwrap();
        rush_for(&mut world, 3 * SECOND);
        world.check_freshness(start, |_| false).unwrap_or_else(|it| panic!("with {key:?} and {delay:?}: {it}"));
        assert_eq!(copies_since(&world, before), 0);
    }
}

/// Bug 2008. The archive comes back for all nodes but one, once the replicas have dropped the entries that it lacks.
#[test]
fn a_leader_that_cannot_store_a_fresh_base_gives_way_to_a_follower_that_can() {
    for (key, delay) in [Key(0), Key(u64::MAX)].into_iter().flat_map(|key| [(key, MS), (key, 600 * SECOND)]) {
        let mut world = cluster(1, Limits { tail_bytes: 16 << 10, ..Limits::default() });
        let (node, before) = (leader_of(&world, key), world.waybills().len());
        let others = Parties::NODES.without(Parties::node(node));
        world.inject(Fault::Archive { nodes: Parties::node(node), delay, failing: 1.0 }).unwrap();
        let outage = world.inject(Fault::Archive { nodes: others, delay: MS, failing: 1.0 }).unwrap();
        rush_for(&mut world, 3 * SECOND);
        world.heal(outage).unwrap();
        let healed = world.date();
        pay_for(&mut world, 10 * SECOND);
        let began = world.waybills().last().unwrap().newest_cut.unwrap().began;
        assert!(began > healed && copies_since(&world, before) > 0, "no cut is whole, with {key:?} and {delay:?}");
    }
}

/// Bug 2375. Without leases every round draws a cut, and no shard logs it.
#[test]
fn cuts_numbers_go_on_rising_after_a_restart_of_all_nodes() {
    let mut world = World::new(Shape::plain(3), 1, trace_level()).unwrap();
    world.set_lease(5 * SECOND);
    fund(&mut world, 1..=ACCOUNTS, 1_000_000, ask_at_once);
    let last_cut = |world: &World| world.waybills().last().unwrap().newest_cut.unwrap().number;
    world.set_fence_away(true);
    world.run_for(30 * SECOND).unwrap();
    let (before, count) = (last_cut(&world), world.waybills().len());
    let crashes = [0, 1, 2].map(|node| kill(&mut world, node));
    // Packets that are on their way know the number too.
    world.run_for(2 * SECOND).unwrap();
    world.set_fence_away(false);
    crashes.into_iter().for_each(|crash| world.heal(crash).unwrap());
    pay_for(&mut world, 5 * SECOND);
    let later = Vec::from_iter(world.waybills()[count..].iter().filter_map(|it| Some(it.whole_cut()?.number)));
    assert!(!later.is_empty() && later.iter().all(|&cut| cut > before), "{before} was followed by {later:?}");
}

/// No majority of the clocks agrees, and the earliest in reach is five minutes behind. Or else they have all stepped back.
#[test]
fn waybills_are_dated_like_their_entries_though_clocks_are_behind() {
    for all_step_back in [false, true] {
        let (mut world, [_, down, late]) = three_nodes();
        if all_step_back {
            world.inject(Fault::TimeServer { skew_ms: -60_000, callers: false, store: true }).unwrap();
        } else {
            let [_, crash] = [down, late].map(|node| kill(&mut world, node));
            world.inject(Fault::Clock { node: late, skew_ms: -300_000, rate: 100 }).unwrap();
            world.heal(crash).unwrap();
        }
        pay_for(&mut world, 6 * SECOND);
        let (newest, now) = (world.waybills().last().unwrap(), world.date());
        let (began, is_recent) = (newest.newest_cut.unwrap().began, |it| (now.minus(5 * SECOND)..=now).contains(&it));
        // Bug 2378. Nothing shows whether those clocks have gone wrong or been set right, so a cut claims only the earlier time.
        let began = if all_step_back { began.plus(60 * SECOND) } else { began };
        assert!(is_recent(newest.time) && is_recent(began), "{began:?} to {:?} at {now:?}", newest.time);
    }
}

#[test]
fn a_cut_is_named_for_its_own_time_after_a_pause_of_all_nodes() {
    let (mut world, nodes) = three_nodes();
    let pauses = nodes.map(|node| world.inject(Fault::Pause { node, suspended: false }).unwrap());
    world.run_for(60 * SECOND).unwrap();
    pauses.into_iter().for_each(|pause| world.heal(pause).unwrap());
    pay_for(&mut world, 5 * SECOND);
    let oldest = pay_for(&mut world, 5 * SECOND);
    assert!(oldest < 3 * SECOND, "the newest whole cut was named {oldest:?} early");
}
