//! A member of a crew comes back without its replica, or with an old copy of it.

use std::time::Duration;

use client::Ask;
use ledger::Prefix;
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, Parties, Party, Shape, World};
use wire::{Intent, Note, RebuildProgress, ReplicaStatus, Role};

use crate::{
    archive_access::{leader, open_account},
    crews::{is_ready, pay_for},
    fixtures::{chosen_seeds, trace_level},
    forks::{isolate, pays_within},
    reverted_machines::{assert_spends_once, crash, has_spent_twice, pays},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn holders(world: &World) -> Vec<usize> {
    world.nodes().filter(|&node| !world.replicas(node).is_empty()).collect()
}

fn roll_back(node: usize) -> Fault {
    Fault::Crash { node, loses_power: true, damage: Some(Damage::Rollback) }
}

/// Bug 1800. The new voter knows of its place some time before the crew that did without it is off the record.
#[test]
fn a_replaced_voter_is_shown_as_missing_until_the_shard_can_do_without_another() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(3), seed, trace_level())?);
        let first = leader(&world);
        let (wiped, old) = ((first + 1) % 3, world.replicas(first)[0].roster.clone());
        world.inject(Fault::Archive { nodes: Parties::NODES, delay: SECOND, failing: 0.0 })?;
        let wipe = world.inject(Fault::Crash { node: wiped, loses_power: true, damage: Some(Damage::Wipe) })?;
        pay_for(3 * SECOND, &mut world).and_then(|()| world.heal(wipe))?;
        let deadline = world.now() + 30 * SECOND;
        let votes = |it: &ReplicaStatus| it.roster.version > old.version && !it.roster.is_changing();
        while !world.replicas(wiped).iter().any(votes) {
            assert!(world.step(deadline)?, "with seed {seed} it is not replaced");
        }
        // The first is what `status` goes by.
        if seed < 10 {
            while !world.replicas(first)[0].missing.is_empty() {
                assert!(world.step(deadline)?, "with seed {seed} it is not taken back");
            }
        } else {
            while !is_ready(&mut world)? {
                assert!(world.now() < deadline, "with seed {seed} it is not taken back");
            }
        }
        crash(&mut world, (first + seed as usize % 2 * 2) % 3)?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard waits for its old crew");
        Ok(world)
    });
}

/// Bug 1733. Its disk is there, so there is none to give up, and its node goes on running.
#[test]
fn trust_frees_a_shard_whose_crew_has_a_member_on_a_copy_from_before_its_replica() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(4), seed, trace_level())?);
        let [drained, survivor, out] = holders(&world)[..] else { panic!() };
        let member = world.nodes().find(|&node| world.replicas(node).is_empty()).unwrap();
        world.back_up(member);
        world.keep_lost_disk(member);
        world.ask(0, Ask::Assign(Party::Node(drained).addr(), Intent::Drain)).and_then(|_| world.settle())?;
        let absence = crash(&mut world, out)?;
        pay_for(2 * SECOND, &mut world)?;
        let restore = world.inject(roll_back(member))?;
        if seed % 2 == 1 {
            let power_cut = Fault::Crash { node: survivor, loses_power: true, damage: None };
            world.inject(power_cut).and_then(|it| world.heal(it))?;
        }
        world.heal(restore).and_then(|()| world.heal(absence))?;
        assert!(!pays(&mut world)?, "with seed {seed} the crew was bypassed on nobody's word");
        // A replica that has rebooted needs the first, and only then is there a winner to be told.
        for _ in 0..=seed % 2 {
            for node in [survivor, out] {
                world.ask(0, world.trust(node, Prefix::ROOT, false))?;
            }
            world.run_for(3 * SECOND)?;
        }
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits for its crew");
        world.settle()?;
        assert!(world.status(member).is_some(), "with seed {seed} its disk was given up");
        Ok(world)
    });
}

/// Bug 2102. The crew may have merged its shard away before that disk was lost, and the other member may be restored.
#[test]
fn a_crew_is_not_bypassed_on_a_word_that_was_meant_for_another_shard() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(6), seed, trace_level())?);
        let home = holders(&world);
        world.ask(0, Ask::Split(Prefix::ROOT)).and_then(|_| world.settle())?;
        let [out, member, lost] = Vec::from_iter(world.nodes().filter(|it| !home.contains(it)))[..] else { panic!() };
        let absence = crash(&mut world, out)?;
        pay_for(2 * SECOND, &mut world)?;
        let disks = vec![world.status(lost).unwrap().disk];
        crash(&mut world, lost).and_then(|_| world.heal(absence)).and_then(|()| crash(&mut world, home[0]))?;
        world.inject(Fault::Crash { node: home[1], loses_power: true, damage: None }).and_then(|it| world.heal(it))?;
        world.run_for(3 * SECOND)?;
        let other_shard = wire::Trust { prefix: "0".parse().unwrap(), broken_logs: true, lost: disks };
        world.ask(0, Ask::TrustWithout(Party::Node(home[1]).addr(), other_shard.into()))?;
        assert!(!pays(&mut world)?, "with seed {seed} the crew was bypassed");
        for node in [out, member] {
            world.ask(0, world.trust(node, "1".parse().unwrap(), false))?;
        }
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 2161. Only the crew's record shows that the copy lacks anything: it has the tip of the newest mark.
#[test]
fn trust_passes_over_a_member_of_a_crew_that_does_not_know_its_term() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(3), seed, trace_level())?);
        let out = leader(&world);
        let (old, holder) = ((out + 1) % 3, (out + 2) % 3);
        world.back_up(old);
        let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
        let absence = world.inject(unplug(out))?;
        pay_for(2 * SECOND, &mut world)?;
        let (restore, loss) = (world.inject(roll_back(old))?, world.inject(unplug(holder))?);
        world.allow_blind_trust(old);
        world.heal(absence).and_then(|()| world.heal(restore)).and_then(|()| world.run_for(3 * SECOND))?;
        assert!(world.replicas(old)[0].cannot_be_trusted(), "with seed {seed} status offers the copy for `trust`");
        for node in [old, out] {
            world.ask(0, world.trust(node, Prefix::ROOT, true))?;
        }
        assert!(!pays(&mut world)?, "with seed {seed} an old copy was trusted");
        world.heal(loss)?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard does not go on with the holder");
        Ok(world)
    });
}

/// Bug 1763. The copy is from before its promotion, so it never campaigns. It comes back after the others' election.
#[test]
fn a_member_of_a_crew_that_returns_as_a_learner_is_taken_back_by_a_unanimous_election() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(4), seed, trace_level())?);
        let [drained, _, out] = holders(&world)[..] else { panic!() };
        let member = world.nodes().find(|&node| world.replicas(node).is_empty()).unwrap();
        world.ask(0, Ask::Assign(Party::Node(drained).addr(), Intent::Drain))?;
        while world.replicas(member).iter().all(|it| it.applied == 0) && world.step(Duration::MAX)? {}
        world.run_for(2 * MS)?;
        assert_eq!(world.replicas(member)[0].role, Role::Learner, "with seed {seed}");
        world.back_up(member);
        world.settle()?;
        let absence = crash(&mut world, out)?;
        pay_for(2 * SECOND, &mut world)?;
        let restore = world.inject(roll_back(member))?;
        world.heal(absence).and_then(|()| world.run_for(5 * SECOND)).and_then(|()| world.heal(restore))?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard waits for its crew");
        Ok(world)
    });
}

/// Bugs 1333 and 1803. The learner has the longest log, and its promotion is in the winner's, but is not committed.
#[test]
fn a_winner_that_lacks_its_crew_says_so_and_does_not_give_way_to_a_learner() {
    assert_spends_once(|seed| {
        let mut world = open_account(World::new(Shape::plain(4), seed, trace_level())?);
        let first = leader(&world);
        let [member, out] = Vec::from_iter(holders(&world).into_iter().filter(|&it| it != first))[..] else { panic!() };
        let (absence, deadline) = (crash(&mut world, out)?, world.now() + 20 * SECOND);
        let is_promotion = |note| matches!(note, Note::Decided { reason, .. } if reason.starts_with("promote"));
        world.take_notes();
        while !world.take_notes().into_iter().any(|(_, note)| is_promotion(note)) {
            assert!(world.step(deadline)?, "with seed {seed} no learner is promoted");
        }
        for (from, to) in [(member, first), (first, member)] {
            world.inject(Fault::Cut { from: Parties::node(from), to: Parties::node(to), both_ways: false })?;
            world.run_for(5 * MS)?;
        }
        pay_for(20 * MS, &mut world)?;
        crash(&mut world, first).and_then(|_| world.heal(absence)).and_then(|()| world.run_for(3 * SECOND))?;
        for _ in 0..10 {
            assert_eq!(world.replicas(member)[0].role, Role::AwaitsCrew, "with seed {seed}");
            world.run_for(200 * MS)?;
        }
        world.rebuild(&[member], 0..4, 10 * SECOND)?;
        assert!(pays(&mut world)?, "with seed {seed} the shard is not rebuilt");
        Ok(world)
    });
}

/// One zone is copied at any moment of a split or a repair, and goes back to that twice: through a reboot, and then with its witnesses.
/// In between a node of another zone is recorded as out.
fn go_back_twice(seed: u64) -> Result<(), Failure> {
    let shape = Shape { zones: 3, ..Shape::plain(3 + seed as usize % 4) };
    let (mut world, mut rng) = (open_account(World::new(shape, seed, trace_level())?), SmallRng::seed_from_u64(seed));
    let waits =
        [20.0, 3000.0, 3000.0, 3000.0, 3000.0].map(|most: f64| MS.mul_f64(most.powf(rng.random::<f64>().sqrt())));
    let (zone, paused) = (world.nodes_in(0), *world.nodes_in(1).choose(&mut rng).unwrap());
    let crash_all = |world: &mut World, nodes: &[usize], loses_power, damage| {
        Result::<Vec<_>, _>::from_iter(
            nodes.iter().map(|&node| world.inject(Fault::Crash { node, loses_power, damage })),
        )
    };
    world.ask(0, Ask::Split(Prefix::ROOT))?;
    if rng.random() {
        world.settle()?;
        if rng.random() {
            world.ask(0, Ask::Merge(Prefix::ROOT.halves().unwrap()[1]))?;
        }
        crash_all(&mut world, &zone, true, None)?.into_iter().try_for_each(|it| world.heal(it))?;
    }
    world.take_notes();
    let (mut notes, deadline) = (rng.random_range(0..16), world.now() + 2 * SECOND);
    while notes > 0 && world.step(deadline)? {
        notes -= world.take_notes().len().min(notes);
    }
    world.run_for(waits[0])?;
    world.allow_forks();
    for &node in &zone {
        world.back_up_with_memory(node);
        world.hide_moves(node);
    }
    pay_for(waits[1], &mut world)?;
    let others = Vec::from_iter(world.nodes().filter(|node| !zone.contains(node)));
    if rng.random() {
        let mut outage = crash_all(&mut world, &zone, true, rng.random::<bool>().then_some(Damage::Rollback))?;
        outage.extend(crash_all(&mut world, if rng.random_ratio(3, 4) { &others } else { &[] }, true, None)?);
        outage.into_iter().try_for_each(|it| world.heal(it))?;
    }
    pay_for(3 * SECOND, &mut world)?;
    let pause = world.inject(Fault::Pause { node: paused, suspended: false })?;
    pay_for(SECOND + waits[2], &mut world)?;
    let mut faults = [crash_all(&mut world, &zone, rng.random(), Some(Damage::Rollback))?, vec![pause]];
    faults.rotate_left(rng.random_range(0..2));
    for (faults, wait) in faults.into_iter().zip(&waits[3..]) {
        world.run_for(*wait)?;
        faults.into_iter().try_for_each(|it| world.heal(it))?;
    }
    pay_for(SECOND, &mut world).and_then(|()| world.run_for(30 * SECOND))?;
    let stopped = stopped_groups(&world, false);
    assert!(stopped.is_empty(), "seed {seed}: a shard with all of its voters has no leader: {stopped:?}");
    for _ in 0..2 {
        for &node in &others {
            world.ask(0, world.trust(node, Prefix::ROOT, false))?;
        }
        world.run_for(3 * SECOND)?;
    }
    let stopped = stopped_groups(&world, true);
    assert!(stopped.is_empty() && pays(&mut world)?, "seed {seed}: `trust` does not free a shard: {stopped:?}");
    assert!(!has_spent_twice(&world), "seed {seed}: a balance was spent twice");
    Ok(())
}

/// The replicas of groups that have no working leader, though every voter of their latest roster is up, or all but one.
fn stopped_groups(world: &World, may_lack_one: bool) -> Vec<ReplicaStatus> {
    let replicas = Vec::from_iter(world.nodes().flat_map(|node| world.replicas(node)));
    let is_stopped = |of: &&ReplicaStatus| {
        let fellows = || replicas.iter().filter(|it| it.group == of.group);
        let latest = &fellows().max_by_key(|it| it.roster.version).unwrap().roster;
        let lacking = latest.voters.iter().filter(|voter| fellows().all(|it| it.replica != voter.replica));
        lacking.count() <= may_lack_one.into() && !fellows().any(|it| it.role == Role::Leader && it.vouched)
    };
    replicas.iter().filter(is_stopped).cloned().collect()
}

/// Bugs 1733 and 1763.
#[test]
#[ignore = "long"]
fn after_a_zone_has_gone_back_twice_a_shard_serves_by_itself_or_lacks_a_replica_and_is_freed_by_trust() {
    let play = |seed| go_back_twice(seed).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let seeds = chosen_seeds().unwrap_or(0..200).into_par_iter();
    let failed: Vec<u64> = seeds.filter(|&seed| std::panic::catch_unwind(|| play(seed)).is_err()).collect();
    assert!(failed.is_empty(), "it failed under the seeds {failed:?}");
}

pub fn run_until(world: &mut World, is_done: impl Fn(&World) -> bool) {
    let deadline = world.now() + 20 * SECOND;
    while !is_done(world) {
        assert!(world.step(deadline).unwrap(), "the move does not go on");
    }
}

fn four_nodes(seed: u64) -> Result<World, Failure> {
    World::new(Shape::plain(4), seed, trace_level()).map(open_account)
}

/// Drains a follower until the spare has its copy. Gives the leader, the other follower, the drained one and the spare.
fn begin_a_move(world: &mut World) -> Result<[usize; 4], Failure> {
    let (first, spare) = (leader(world), world.nodes().find(|&node| world.replicas(node).is_empty()).unwrap());
    let followers = Vec::from_iter(holders(world).into_iter().filter(|&node| node != first));
    world.ask(0, Ask::Assign(Party::Node(followers[0]).addr(), Intent::Drain))?;
    run_until(world, |world| world.replicas(spare).iter().any(|it| it.applied > 0));
    Ok([first, followers[1], followers[0], spare])
}

/// Bug 2541. n3 is being replaced by n4. It fails, and so does n2 once it has the joint roster. n1 has proposed the end of that when it
/// restarts, and the shard is rebuilt from it.
#[test]
fn a_survivor_whose_log_already_ends_a_joint_roster_has_its_rebuild_recorded() {
    assert_spends_once(|seed| {
        let mut world = four_nodes(seed)?;
        let [survivor, other, drained, spare] = begin_a_move(&mut world)?;
        let mut absences = vec![world.inject(Fault::Lag(drained))?];
        run_until(&mut world, |world| world.replicas(survivor)[0].roster.joint.is_some());
        absences.push(world.inject(Fault::Lag(other))?);
        world.run_for(SECOND / 5)?;
        absences.extend([crash(&mut world, drained)?, crash(&mut world, other)?]);
        crash(&mut world, survivor).and_then(|it| world.heal(it)).and_then(|()| world.run_for(2 * SECOND))?;
        let rebuilt = world.rebuild(&[survivor], [survivor, spare], 10 * SECOND)?;
        assert_eq!(rebuilt, [(Prefix::ROOT, Some(RebuildProgress::Done))], "with seed {seed}");
        assert!(pays(&mut world)?, "with seed {seed} the rebuilt shard does not serve");
        assert_eq!(world.recorded_rebuilds(), 1, "with seed {seed} nothing shuts the lost voters out");
        absences.into_iter().try_for_each(|it| world.heal(it))?;
        assert!(pays(&mut world)?, "with seed {seed} the lost voters stop the shard");
        Ok(world)
    });
}

/// Bug 2542. n3 is cut off with the joint roster in its log, and n2 with its end. n1 and n4 pay. n1 is then restored to before the move,
/// while n4 is away. n2 wins, and finds that it lacks the last mark's entry. n3 returns after that.
#[test]
fn a_voter_that_renounces_keeps_the_roster_that_it_has_helped_to_commit() {
    assert_spends_once(|seed| {
        let mut world = four_nodes(seed)?;
        let [first, other, drained, spare] = begin_a_move(&mut world)?;
        // Each roster is proposed at the next tick, and then waits 12 ms for the voter that is not heard.
        let muteness =
            world.inject(Fault::Cut { from: Parties::node(drained), to: Parties::NODES, both_ways: false })?;
        world.run_for(13 * MS)?;
        let early = isolate(&mut world, drained);
        world.heal(muteness)?;
        run_until(&mut world, |world| world.replicas(first)[0].roster.joint.is_some());
        world.run_for(13 * MS)?;
        let late = isolate(&mut world, other);
        assert!(pays(&mut world)?, "with seed {seed} the new roster does not serve");
        world.allow_forks();
        let absence = crash(&mut world, spare)?;
        world.revert_machine(first, four_nodes(seed)?)?;
        crash(&mut world, first).and_then(|it| world.heal(it))?;
        world.heal(late).and_then(|()| world.run_for(4 * SECOND))?;
        world.heal(early).and_then(|()| world.run_for(4 * SECOND))?;
        assert!(!pays(&mut world)?, "with seed {seed} the old voters have confirmed a payment");
        world.heal(absence)?;
        assert!(pays_within(30 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}
