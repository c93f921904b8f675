//! A replica that is away is recorded as out, and the others then do without it and without the archive.

use std::time::Duration;

use client::{Ask, Reply};
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, FaultId, Parties, Shape, World};
use wire::{Incomplete, Note, RebuildProgress, Role};

use crate::{
    archive_access::{cut, leader, open_account, pay},
    forks::{isolate, pays_within},
    placement::{Cluster, shape},
    reverted_machines::{assert_spends_once, crash, has_spent_twice, pays, waive},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// One shard, with a replica on each node. Gives the leader first.
fn cluster<const N: usize>(seed: u64) -> Result<(World, [usize; N]), Failure> {
    let shape = Shape { replicas: N as u8, ..Shape::plain(N) };
    let mut world = open_account(World::new(shape, seed, crate::fixtures::trace_level())?);
    world.run_for(SECOND)?;
    let leader = leader(&world);
    Ok((world, std::array::from_fn(|place| (leader + place) % N)))
}

/// How many voters each mark since the last call has recorded as out. One that takes them all back counts as 0.
pub fn records(world: &mut World) -> Vec<usize> {
    let out = |(_, note)| if let Note::Crew { out, .. } = note { Some(out.len()) } else { None };
    world.take_notes().into_iter().filter_map(out).collect()
}

pub fn pay_for(time: Duration, world: &mut World) -> Result<(), Failure> {
    (0..time.as_millis() / 10).try_for_each(|_| {
        pay(world);
        world.run_for(10 * MS)
    })
}

/// What `/readyz` asks.
pub fn is_ready(world: &mut World) -> Result<bool, Failure> {
    let call = world.ask(0, Ask::Census(None))?;
    while world.calls()[call].is_open() && world.step(Duration::MAX)? {}
    Ok(matches!(world.calls()[call].reply, Some((_, Reply::Whole(Ok(true))))))
}

fn slow_archive(world: &mut World, delay: Duration) -> Result<FaultId, Failure> {
    world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 })
}

/// Whoever is away, however it went, and whether or not the shard is idle.
#[test]
fn the_others_pay_and_read_at_full_speed_with_no_archive() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster::<3>(seed)?;
        let node = nodes[seed as usize % 2];
        match seed / 2 % 3 {
            0 => crash(&mut world, node)?,
            1 => isolate(&mut world, node),
            _ => world.inject(Fault::Pause { node, suspended: false })?,
        };
        if seed < 10 {
            pay_for(2 * SECOND, &mut world)?
        } else {
            world.run_for(2 * SECOND)?
        }
        assert!(pays(&mut world)?);
        assert_eq!(records(&mut world), [1], "with seed {seed}");
        world.inject(cut(Parties::NODES))?;
        for _ in 0..20 {
            assert!(pays_within(5 * MS, &mut world), "with seed {seed} a payment waits");
            let read = world.ask(0, Ask::Read(1.into()))?;
            world.run_for(SECOND)?;
            assert!(matches!(world.calls()[read].reply, Some((_, Reply::Read(Ok(_))))));
        }
        Ok(world)
    });
}

#[test]
fn a_straggler_is_never_recorded_as_out() {
    assert_spends_once(|seed| {
        let (mut world, [first, node, _]) = cluster(seed)?;
        let (fault, lasts) = match seed % 4 {
            0 => (Fault::Lag(node), 4 * SECOND),
            1 => (Fault::SlowDisk { node, delay: 300 * MS }, 4 * SECOND),
            2 => (Fault::Distant { node, delay: 100 * MS }, 4 * SECOND),
            _ => (Fault::Pause { node, suspended: false }, 900 * MS),
        };
        let trouble = world.inject(fault)?;
        pay_for(lasts, &mut world)?;
        assert_eq!(records(&mut world), [], "with seed {seed}");
        crash(&mut world, first).and_then(|_| world.heal(trouble))?;
        assert!(pays_within(2 * SECOND, &mut world), "with seed {seed} one crash has stopped the shard");
        Ok(world)
    });
}

#[test]
fn a_replica_that_returns_is_taken_back_with_no_election_and_the_cluster_is_not_ready_until_then() {
    assert_spends_once(|seed| {
        let (mut world, nodes @ [first, _, away]) = cluster(seed)?;
        let (term, absence) = (world.replicas(first)[0].term, crash(&mut world, away)?);
        pay_for(2 * SECOND, &mut world)?;
        // A slow archive says only late that it has caught up.
        let slowness = slow_archive(&mut world, seed as u32 / 10 * 3 * SECOND)?;
        world.heal(absence)?;
        let deadline = world.now() + 300 * MS + seed as u32 / 10 * 4 * SECOND;
        while !is_ready(&mut world)? {
            assert!(world.now() < deadline, "with seed {seed} it is not taken back");
        }
        assert_eq!((records(&mut world), world.replicas(first)[0].term), (vec![1, 0], term), "with seed {seed}");
        world.heal(slowness).and_then(|()| crash(&mut world, nodes[seed as usize % 2]))?;
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits for its old crew");
        Ok(world)
    });
}

#[test]
fn one_that_returns_as_a_straggler_is_taken_back_too() {
    assert_spends_once(|seed| {
        let (mut world, [.., node]) = cluster::<3>(seed)?;
        let absence = crash(&mut world, node)?;
        pay_for(2 * SECOND, &mut world)?;
        world.inject(Fault::SlowDisk { node, delay: 100 * MS }).and_then(|_| world.heal(absence))?;
        pay_for(2 * SECOND, &mut world)?;
        assert_eq!(records(&mut world), [1, 0], "with seed {seed}");
        Ok(world)
    });
}

/// One replica is recorded as out, and returns just after a second has failed. Gives that failure, the survivor and the one that was out.
fn fail_in_turn(seed: u64, second: fn(usize) -> Fault) -> Result<(World, FaultId, [usize; 2]), Failure> {
    let (mut world, [mut failed, mut survivor, out]) = cluster(seed)?;
    if seed % 2 == 1 {
        (failed, survivor) = (survivor, failed);
    }
    let absence = crash(&mut world, out)?;
    if seed % 4 >= 2 {
        pay_for(2 * SECOND, &mut world)?
    } else {
        world.run_for(2 * SECOND)?
    }
    let failure = world.inject(second(failed))?;
    world.heal(absence)?;
    assert!(!pays(&mut world)?, "with seed {seed} a majority that does not meet the crew has confirmed a payment");
    let mut statuses = [survivor, out].into_iter().flat_map(|node| world.replicas(node));
    let waiter = statuses.find(|it| it.role == Role::AwaitsCrew).expect("status shows no wait");
    let awaited = waiter.missing.iter().map(|&it| waiter.roster.member(it).unwrap().addr.clone());
    assert_eq!(Vec::from_iter(awaited), [sim::Party::Node(failed).addr()]);
    Ok((world, failure, [survivor, out]))
}

/// This is the price of crews.
#[test]
fn after_two_outages_in_turn_a_shard_waits_for_the_second() {
    assert_spends_once(|seed| {
        let faults: [fn(usize) -> Fault; 2] = [
            |node| Fault::Crash { node, loses_power: false, damage: None },
            |node| Fault::Crash { node, loses_power: true, damage: None },
        ];
        let (mut world, failure, _) = fail_in_turn(seed, faults[seed as usize / 10])?;
        world.heal(failure)?;
        assert!(pays_within(5 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 1330 too. The second comes back empty, and two sound disks are up.
#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_bug_1733_or_for_nothing_if_the_second_has_lost_its_replica() {
    let wipe = |node| Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
    let (mut world, failure, _) = fail_in_turn(0, wipe).unwrap();
    world.heal(failure).unwrap();
    assert!(pays_within(60 * SECOND, &mut world), "the shard waits for an operator");
}

#[test]
fn or_for_a_rebuild_from_the_member_of_the_crew() {
    assert_spends_once(|seed| {
        let wipe = |node| Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
        let (mut world, failure, [survivor, out]) = fail_in_turn(seed, wipe)?;
        world.heal(failure)?;
        let refusal = world.rebuild(&[out], [survivor, out], 10 * SECOND)?[0].1;
        assert!(matches!(refusal, Some(RebuildProgress::Refused(Incomplete::Out | Incomplete::Late))), "{refusal:?}");
        let rebuilt = world.rebuild(&[survivor], [survivor, out], 10 * SECOND)?;
        assert_eq!(rebuilt, [(Prefix::ROOT, Some(RebuildProgress::Done))], "with seed {seed}");
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard does not serve again");
        world.settle()?;
        Ok(world)
    });
}

/// No rebuild helps if the member that is left was late, since what was confirmed is then spread over both replicas.
#[test]
fn or_for_the_word_that_the_disk_of_the_second_is_lost() {
    assert_spends_once(|seed| {
        let wipe = |node| Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
        let (mut world, failure, nodes) = fail_in_turn(seed, wipe)?;
        world.heal(failure)?;
        for node in nodes {
            world.ask(0, world.trust(node, Prefix::ROOT, false))?;
        }
        assert!(pays_within(5 * SECOND, &mut world), "with seed {seed} the shard waits for its crew");
        world.settle()?;
        Ok(world)
    });
}

/// The machines lose power one after another, so the first is recorded as out. One of the others never returns.
#[test]
fn trust_is_enough_after_a_power_cut_that_takes_a_member_of_the_crew() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster::<3>(seed)?;
        let [out, survivor, lost] = [0, 1, 2].map(|place| nodes[(place + seed as usize) % 3]);
        let power_cut = |node| Fault::Crash { node, loses_power: true, damage: None };
        let first = world.inject(power_cut(out))?;
        pay_for(2 * SECOND, &mut world)?;
        assert_eq!(records(&mut world), [1]);
        let second = world.inject(power_cut(lost)).and_then(|_| world.inject(power_cut(survivor)))?;
        world.heal(first).and_then(|()| world.heal(second)).and_then(|()| world.run_for(3 * SECOND))?;
        for node in [out, survivor] {
            world.ask(0, world.trust(node, Prefix::ROOT, false))?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the shard waits for its crew");
        Ok(world)
    });
}

/// Bug 1280. The copy is so old that it knows neither of the other voters.
#[test]
fn a_member_of_a_crew_that_returns_on_an_old_disk_is_taken_back_by_a_unanimous_election() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(5), seed, crate::fixtures::trace_level())?);
        let holders = |world: &World| Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty()));
        let first = holders(&world);
        world.back_up(first[0]);
        for &node in &first[1..] {
            world.ask(0, Ask::Assign(sim::Party::Node(node).addr(), wire::Intent::Drain))?;
            world.settle()?;
        }
        let others = Vec::from_iter(holders(&world).into_iter().filter(|&node| node != first[0]));
        let absence = crash(&mut world, others[seed as usize % 2])?;
        pay_for(2 * SECOND, &mut world)?;
        let restore =
            world.inject(Fault::Crash { node: first[0], loses_power: true, damage: Some(Damage::Rollback) })?;
        // The others have held their election by the time that it is back.
        world.heal(absence).and_then(|()| world.run_for(5 * SECOND)).and_then(|()| world.heal(restore))?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard waits for its crew");
        Ok(world)
    });
}

/// It holds the newest mark's tip, since it was still there when it was recorded.
#[test]
fn a_survivor_that_was_out_is_refused() {
    assert_spends_once(|seed| {
        let (mut world, [first, second, out]) = cluster(seed)?;
        let absence = world.inject(Fault::Stop(out))?;
        world.run_for(2 * SECOND)?;
        assert!(pays(&mut world)?);
        crash(&mut world, first).and_then(|_| crash(&mut world, second)).and_then(|_| world.heal(absence))?;
        let refusal = world.rebuild(&[out], [out], 10 * SECOND)?;
        assert_eq!(refusal, [(Prefix::ROOT, Some(RebuildProgress::Refused(Incomplete::Out)))]);
        Ok(world)
    });
}

/// Plays `before`, takes a snapshot of a machine, plays `after`, and reverts that machine. `before` is played twice for that.
fn revert_between<T>(
    before: impl Fn() -> Result<(World, usize, T), Failure>,
    after: impl FnOnce(&mut World, T) -> Result<(), Failure>,
) -> Result<World, Failure> {
    let (mut world, node, state) = before()?;
    after(&mut world, state)?;
    world.allow_forks();
    world.revert_machine(node, before()?.0).map(|()| world)
}

/// The crew's payment has no mark, and only its sound member has it.
#[test]
fn a_reverted_member_and_the_one_that_was_out_confirm_nothing() {
    assert_spends_once(|seed| {
        let (_, [mut reverted, mut sound, out]) = cluster(seed)?;
        if seed % 2 == 1 {
            (reverted, sound) = (sound, reverted);
        }
        let before = || {
            let (mut world, _) = cluster::<3>(seed)?;
            let absence = isolate(&mut world, out);
            world.run_for(seed as u32 / 10 * 2 * SECOND).map(|()| (world, reverted, absence))
        };
        let mut cut_off = None;
        let mut world = revert_between(before, |world, absence| {
            world.run_for(2 * SECOND)?;
            assert!(pays(world)?);
            cut_off = Some(isolate(world, sound));
            world.heal(absence)
        })?;
        assert!(!pays(&mut world)?, "with seed {seed} they have confirmed a payment");
        world.heal(cut_off.unwrap())?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// The winner's mark may record another crew, which the last three meet. But two of them have been reverted, and the third was out.
#[test]
fn a_winner_that_dies_before_its_first_entry_leaves_the_earlier_crew_on_record() {
    assert_spends_once(|seed| {
        let with_crew = || {
            let (mut world, nodes @ [.., out]) = cluster::<5>(seed)?;
            let absence = isolate(&mut world, out);
            world.run_for(2 * SECOND).map(|()| (world, nodes, absence))
        };
        let (mut world, [first, members @ .., _], absence) = with_crew()?;
        assert!(pays(&mut world)?);
        let marks = world.log_marks_written();
        slow_archive(&mut world, 5 * MS)?;
        // The one that was out then endorses the winner before this member does, and so belongs to the new crew.
        world.inject(Fault::Distant { node: members[seed as usize % 3], delay: 10 * MS })?;
        crash(&mut world, first).and_then(|_| world.heal(absence))?;
        while world.log_marks_written() == marks && world.step(Duration::MAX)? {}
        let has_won = |&node: &usize| node != first && world.replicas(node)[0].role == Role::Leader;
        let winner = world.nodes().find(has_won).unwrap();
        crash(&mut world, winner)?;
        world.allow_forks();
        for node in members.into_iter().filter(|&node| node != winner) {
            world.revert_machine(node, with_crew()?.0)?;
        }
        assert!(!pays(&mut world)?, "with seed {seed} they have confirmed a payment");
        Ok(world)
    });
}

/// The crew's other member was only cut off. Long afterwards the survivor goes back to when it led that crew.
#[test]
fn a_crew_that_was_bypassed_on_an_operators_word_commits_nothing_more() {
    assert_spends_once(|seed| {
        let with_crew = || {
            let (mut world, nodes @ [.., out]) = cluster::<3>(seed)?;
            let absence = isolate(&mut world, out);
            world.run_for(2 * SECOND).map(|()| (world, nodes, absence))
        };
        let (mut world, [survivor, member, out], absence) = with_crew()?;
        let sleep = isolate(&mut world, member);
        world.heal(absence).and_then(|()| world.run_for(3 * SECOND))?;
        if seed < 10 {
            world.rebuild(&[survivor], [survivor, out], 10 * SECOND)?;
        } else {
            let outage = world.inject(cut(Parties::NODES))?;
            waive(&mut world).and_then(|()| world.heal(outage))?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the operator has no way out");
        world.run_for(10 * SECOND)?;
        assert!(world.recorded_rebuilds() > 0, "with seed {seed} the fence has not heard of the bypass");
        isolate(&mut world, out);
        world.allow_forks();
        world.revert_machine(survivor, with_crew()?.0).and_then(|()| world.heal(sleep))?;
        assert!(!pays(&mut world)?, "with seed {seed} the old crew has confirmed a payment");
        Ok(world)
    });
}

#[test]
fn a_crew_stays_on_record_until_its_members_have_the_recall() {
    let (mut world, [_, member, out]) = cluster(0).unwrap();
    let absence = crash(&mut world, out).unwrap();
    world.run_for(2 * SECOND).unwrap();
    let lag = world.inject(Fault::Lag(member)).unwrap();
    world.heal(absence).and_then(|()| world.run_for(300 * MS)).unwrap();
    assert_eq!(records(&mut world), [1]);
    world.heal(lag).and_then(|()| world.run_for(100 * MS)).unwrap();
    assert_eq!(records(&mut world), [0]);
}

/// The leader goes back to when it had a crew, pays with that, and goes back again.
#[test]
fn a_reverted_leader_confirms_nothing_with_a_crew_that_has_been_dropped() {
    assert_spends_once(|seed| {
        let (_, [first, member, out]) = cluster(seed)?;
        let with_crew = || {
            let (mut world, _) = cluster::<3>(seed)?;
            let absence = isolate(&mut world, out);
            world.run_for(2 * SECOND).map(|()| (world, first, absence))
        };
        let take_back = |world: &mut World, absence| world.heal(absence).and_then(|()| world.run_for(200 * MS));
        let mut cut_off = None;
        let mut world = revert_between(with_crew, |world, absence| {
            take_back(world, absence)?;
            assert_eq!(records(world), [1, 0]);
            world.inject(cut(Parties::NODES)).map(|outage| cut_off = Some([outage, isolate(world, out)]))
        })?;
        assert!(!pays(&mut world)?, "with seed {seed} a crew that is not on record has confirmed a payment");
        cut_off.into_iter().flatten().try_for_each(|fault| world.heal(fault))?;
        isolate(&mut world, member);
        pays(&mut world).map(|_| world)
    });
}

#[test]
fn five_replicas_record_each_that_goes_and_take_each_back() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster::<5>(seed)?;
        let mut absences = Vec::new();
        for node in [nodes[seed as usize % 2], nodes[4]] {
            absences.push(crash(&mut world, node)?);
            pay_for(2 * SECOND, &mut world)?;
            let outage = world.inject(cut(Parties::NODES))?;
            assert!(pays_within(5 * MS, &mut world), "with seed {seed} a payment waits");
            world.heal(outage)?;
        }
        for absence in absences {
            world.heal(absence).and_then(|()| pay_for(SECOND, &mut world))?;
        }
        let mut records = records(&mut world);
        assert_eq!(records.pop(), Some(0), "with seed {seed}");
        records.retain(|&out| out > 0);
        assert_eq!(records, [1, 2, 1], "with seed {seed}");
        Ok(world)
    });
}

/// A crew of four is met by any three of them.
#[test]
fn five_replicas_with_one_out_outlast_their_leader() {
    assert_spends_once(|seed| {
        let (mut world, [first, .., out]) = cluster::<5>(seed)?;
        let absence = crash(&mut world, out)?;
        pay_for(2 * SECOND, &mut world)?;
        pay(&mut world);
        world.run_for(seed as u32 % 5 * MS / 5).and_then(|()| crash(&mut world, first))?;
        if seed >= 10 {
            world.heal(absence)?;
        }
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits");
        Ok(world)
    });
}

#[test]
fn a_killed_leaders_successor_waits_for_one_write_to_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [first, ..]) = cluster::<3>(seed)?;
        let before = world.log_marks_written();
        slow_archive(&mut world, 50 * MS).and_then(|_| crash(&mut world, first))?;
        assert!(pays_within(75 * MS, &mut world), "with seed {seed} the failover is slow");
        pay_for(SECOND, &mut world)?;
        assert_eq!(world.log_marks_written() - before, 1);
        Ok(world)
    });
}

#[test]
fn a_node_that_is_stopped_is_recorded_as_out_before_it_goes() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster::<3>(seed)?;
        slow_archive(&mut world, 300 * MS)?;
        let node = nodes[seed as usize % 2];
        world.inject(Fault::Stop(node))?;
        while world.status(node).is_some() {
            world.run_for(MS)?;
        }
        // No payment that needs the archive can pass now. A caller that tries the stopped leader first takes two more round trips.
        world.inject(cut(Parties::NODES))?;
        assert!(pays_within(7 * MS, &mut world), "with seed {seed} a payment waits");
        Ok(world)
    });
}

/// Its new group has a placeholder in that zone. Once the zone has been taken back, another may go.
#[test]
fn a_shard_that_is_made_while_a_zone_is_out_does_without_it_and_then_takes_it_back() {
    for seed in 1..9 {
        let mut cluster = Cluster::of(Shape { zones: 3, ..shape(6) }, 1, seed).with_accounts();
        let stop = |node| Fault::Crash { node, loses_power: false, damage: None };
        let outage = cluster.strike_zone(0, stop);
        cluster.run(2 * SECOND);
        cluster.split_all();
        let no_archive = cluster.world.inject(cut(Parties::NODES)).unwrap();
        assert!(cluster.p99(SECOND) < 10 * MS, "with seed {seed} payments wait");
        cluster.heal(&[outage, vec![no_archive]].concat());
        let deadline = cluster.world.now() + 15 * SECOND;
        while !is_ready(&mut cluster.world).unwrap() {
            assert!(cluster.world.now() < deadline, "with seed {seed} the zone is not taken back");
        }
        cluster.strike_zone(1, stop);
        assert!(cluster.p99(SECOND) < SECOND, "with seed {seed} a shard waits");
    }
}

/// Bug 2103. The follower's store only hangs, so it goes on reporting for some seconds that it reaches that.
#[test]
fn a_crews_leader_keeps_the_lead_when_it_misses_the_archive_before_its_follower_does() {
    assert_spends_once(|seed| {
        let limits = node::Limits { unarchived_records: 1000, ..Shape::plain(3).limits };
        let mut world = open_account(World::new(Shape { limits, ..Shape::plain(3) }, seed, 0)?);
        let first = leader(&world);
        crash(&mut world, (first + 1) % 3).and_then(|_| pay_for(2 * SECOND, &mut world))?;
        world.inject(cut(Parties::node(first)))?;
        world.inject(Fault::Archive { nodes: Parties::node((first + 2) % 3), delay: 600 * SECOND, failing: 1.0 })?;
        for _ in 0..300 {
            assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard has stopped");
            world.run_for(10 * MS)?;
        }
        Ok(world)
    });
}

/// Bug 1801. The reverted leader gives a reverted follower a rival entry. It then takes a snapshot that ends in the true one, from a
/// winner that cannot reach the archive, and leads at once.
#[test]
fn a_leader_that_has_just_taken_a_snapshot_tells_a_rival_entry_from_the_one_that_it_ends_in() {
    assert_spends_once(|seed| {
        let (mut world, [first, holder, ref sound @ ..]) = cluster::<5>(seed)?;
        assert!(pays(&mut world)?);
        // The payment's entry leaves memory once it has been shipped.
        world.run_for(5 * SECOND)?;
        let others = Parties::NODES.without(Parties::node(first)).without(Parties::node(holder));
        let outage = world.inject(cut(others))?;
        let parting = world.inject(Fault::Cut { from: others, to: Parties::NODES.without(others), both_ways: true })?;
        [first, holder].into_iter().try_for_each(|node| world.revert_machine(node, cluster::<5>(seed)?.0))?;
        for _ in 0..10 {
            world.ask(0, Ask::Read(1.into())).and_then(|_| world.run_for(20 * MS))?;
        }
        let absence = isolate(&mut world, holder);
        world.run_for(SECOND).and_then(|()| world.heal(parting)).and_then(|()| world.run_for(3 * SECOND))?;
        assert_eq!(leader(&world), first, "with seed {seed}");
        world.heal(absence).and_then(|()| world.heal(outage)).and_then(|()| world.run_for(SECOND))?;
        // Each is away in turn, so that the others show what they hold.
        for &node in [first].iter().chain(sound) {
            let absence = isolate(&mut world, node);
            assert!(pays(&mut world)?, "with seed {seed} the shard does not serve");
            world.heal(absence).and_then(|()| world.run_for(SECOND))?;
        }
        Ok(world)
    });
}

/// Pays among faults that last long enough to be recorded, and that end at any moment of a recall.
fn stir(world: &mut World, faults: &mut Vec<FaultId>, rng: &mut SmallRng) -> Result<(), Failure> {
    for _ in 0..rng.random_range(1..8) {
        let node = rng.random_range(0..world.nodes().count());
        match rng.random_range(0..14) {
            0 => faults.push(isolate(world, node)),
            1 | 2 => faults.push(crash(world, node)?),
            3 => faults.push(world.inject(Fault::Stop(node))?),
            4 => faults.push(world.inject(Fault::Lag(node))?),
            5 => faults.push(world.inject(cut(Parties::NODES))?),
            6 => faults.push(world.inject(Fault::Archive { nodes: Parties::NODES, delay: 100 * MS, failing: 0.3 })?),
            _ if !faults.is_empty() => world.heal(faults.remove(rng.random_range(0..faults.len())))?,
            _ => {}
        }
        if rng.random_ratio(3, 4) {
            pay(world);
        }
        world.run_for(MS.mul_f64(2500f64.powf(rng.random::<f64>().sqrt())))?;
    }
    Ok(())
}

/// A minority of the machines go back to one moment, and then to another. Gives whether a crew was recorded before that.
fn revert_twice_at_random<const N: usize>(seed: u64) -> Result<bool, Failure> {
    let after = |stirs| {
        let (mut world, mut faults, mut rng) = (cluster::<N>(seed)?.0, Vec::new(), SmallRng::seed_from_u64(seed));
        (0..stirs).try_for_each(|_| stir(&mut world, &mut faults, &mut rng)).map(|()| (world, faults, rng))
    };
    let (mut world, mut faults, mut rng) = after(3)?;
    let (has_had_crew, first) = (!records(&mut world).is_empty(), rng.random_range(0..N));
    world.allow_forks();
    for _ in 0..2 {
        if rng.random() {
            faults.drain(..).try_for_each(|fault| world.heal(fault))?;
            faults.push(isolate(&mut world, rng.random_range(0..N)));
        }
        for node in (first..first + N / 2).map(|node| node % N) {
            world.revert_machine(node, after(rng.random_range(1..3))?.0)?;
        }
        stir(&mut world, &mut faults, &mut rng)?;
    }
    faults.into_iter().try_for_each(|fault| world.heal(fault))?;
    world.run_for(5 * SECOND)?;
    let serves = pays(&mut world)?;
    // Each replica is away in turn, so that the others show what they hold.
    for node in 0..N {
        let absence = isolate(&mut world, node);
        pays(&mut world).and_then(|_| world.heal(absence)).and_then(|()| world.run_for(SECOND))?;
    }
    assert!(!has_spent_twice(&world), "seed {seed}: a balance was spent twice");
    let states = || {
        Vec::from_iter(world.nodes().flat_map(|node| world.replicas(node)).map(|it| (it.role, it.term, it.outdated)))
    };
    assert!(serves, "seed {seed}: the shard does not serve again: {:?}", states());
    Ok(has_had_crew)
}

#[test]
#[ignore = "long"]
fn a_minority_may_be_reverted_twice_while_crews_come_and_go() {
    let play =
        |seed: u64| if seed % 4 == 3 { revert_twice_at_random::<5>(seed) } else { revert_twice_at_random::<3>(seed) };
    let seeds = crate::fixtures::chosen_seeds().unwrap_or(0..1000).into_par_iter();
    let end = |seed| std::panic::catch_unwind(|| play(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"))).ok();
    let ends: Vec<_> = seeds.map(|seed| (seed, end(seed))).collect();
    let failed = Vec::from_iter(ends.iter().filter(|it| it.1.is_none()).map(|it| it.0));
    assert!(failed.is_empty(), "it failed under the seeds {failed:?}");
    assert!(ends.iter().filter(|it| it.1 == Some(true)).count() >= ends.len() / 2, "few seeds have had a crew");
}
