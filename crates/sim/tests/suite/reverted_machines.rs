//! One running machine of three goes back to a snapshot, with its memory, and forgets payments that it has helped to commit.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::{AccountId, Prefix};
use node::Limits;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, FaultId, Parties, Party, Shape, World};
use wire::Formats;

use crate::{
    archive_access::{cut, leader, open_account, pay},
    forks::{isolate, pays_within},
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
/// From this seed on, the search has a store with real delays.
const FIRST_SLOW_STORE_SEED: u64 = 1 << 32;

/// Gives the leader first. Half of the seeds have not been upgraded.
pub fn cluster(seed: u64) -> (World, [usize; 3]) {
    let Formats { oldest, newest } = Formats::OF_THIS_BUILD;
    let formats = Formats { oldest, newest: if seed.is_multiple_of(2) { newest } else { oldest } };
    let world = open_account(World::of_build(formats, Shape::plain(3), seed, crate::fixtures::trace_level()).unwrap());
    let leader = leader(&world);
    (world, [0, 1, 2].map(|place| (leader + place) % 3))
}

pub fn pays(world: &mut World) -> Result<bool, Failure> {
    let deadline = world.now() + 5 * SECOND;
    pay(world);
    while world.calls().last().unwrap().is_open() && world.step(deadline)? {}
    Ok(world.calls().last().unwrap().paid().is_some())
}

/// All payments have one payer, so two with one number have spent the same balance.
pub fn has_spent_twice(world: &World) -> bool {
    let mut numbers = BTreeSet::new();
    let mut replies = world.calls().iter().map(|call| &call.reply);
    replies.any(|reply| matches!(reply, Some((_, Reply::Paid(Ok(commit)))) if !numbers.insert(commit.sequence)))
}

#[track_caller]
pub fn assert_spends_once(story: impl Fn(u64) -> Result<World, Failure> + Sync) {
    let failure = |seed| match story(seed) {
        Ok(world) => has_spent_twice(&world).then(|| format!("seed {seed}: a balance was spent twice")),
        Err(failure) => Some(format!("seed {seed}: {failure}")),
    };
    let failures: Vec<String> = (0..20).into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "it failed under {} seeds of 20, such as {}", failures.len(), failures[0]);
}

/// A payment is confirmed without the laggard. The machine is then reverted, and the laggard comes back as the holder goes.
fn swap_holder_for_laggard(
    world: &mut World,
    snapshot: World,
    [reverted, holder, laggard]: [usize; 3],
) -> Result<(), Failure> {
    let lag = isolate(world, laggard);
    assert!(pays(world)?);
    let absence = [isolate(world, holder), world.inject(cut(Parties::node(holder)))?];
    world.revert_machine(reverted, snapshot)?;
    world.heal(lag)?;
    pays(world)?;
    absence.into_iter().try_for_each(|fault| world.heal(fault))
}

#[test]
fn a_reverted_follower_and_a_laggard_wait_for_the_replica_that_has_the_payment() {
    assert_spends_once(|seed| {
        let (mut world, [leader, follower, laggard]) = cluster(seed);
        swap_holder_for_laggard(&mut world, cluster(seed).0, [follower, leader, laggard])?;
        assert!(pays(&mut world)?, "the shard does not serve again");
        Ok(world)
    });
}

#[test]
fn a_reverted_leader_and_a_laggard_confirm_nothing() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster(seed);
        world.allow_forks();
        swap_holder_for_laggard(&mut world, cluster(seed).0, nodes)?;
        assert!(pays(&mut world)?, "the shard does not serve again");
        Ok(world)
    });
}

/// The follower can elect nobody, so it is still in the leader's term. It must not take a mere proposal for a fork (bug 541).
#[test]
fn a_reverted_leader_confirms_nothing_with_a_follower_that_has_the_payment() {
    assert_spends_once(|seed| {
        let beside_a_dead_node = || {
            let (mut world, nodes) = cluster(seed);
            isolate(&mut world, nodes[2]);
            pays(&mut world).and_then(|_| world.run_for(SECOND)).map(|()| (world, nodes[0]))
        };
        let (mut world, leader) = beside_a_dead_node()?;
        world.allow_forks();
        for _ in 0..=seed % 3 {
            assert!(pays(&mut world)?);
        }
        world.run_for(seed as u32 / 10 * SECOND)?;
        world.revert_machine(leader, beside_a_dead_node()?.0)?;
        assert!(pays(&mut world)? && pays(&mut world)?, "the shard does not serve again");
        Ok(world)
    });
}

/// Bug 500. No other node has any fault.
#[test]
fn a_reverted_leader_that_takes_a_payment_before_it_hears_of_its_successor_does_not_keep_it() {
    assert_spends_once(|seed| {
        let (mut world, [leader, ..]) = cluster(seed);
        assert!(pays(&mut world)?);
        let restore = isolate(&mut world, leader);
        world.run_for(SECOND)?;
        world.revert_machine(leader, cluster(seed).0)?;
        pay(&mut world);
        world.run_for(seed as u32 * 20 * MS).and_then(|()| world.heal(restore)).and_then(|()| world.run_for(SECOND))?;
        assert!(pays(&mut world)?, "the shard does not serve again");
        Ok(world)
    });
}

/// The rest of bug 500. Its rival entry is on its disk, and it has been restarted, so it no longer knows that it led.
#[test]
fn nor_does_one_that_is_restarted_before_it_hears_of_its_successor() {
    assert_spends_once(|seed| {
        let (mut world, [leader, ..]) = cluster(seed);
        assert!(pays(&mut world)?);
        let restore = isolate(&mut world, leader);
        world.revert_machine(leader, cluster(seed).0)?;
        pay(&mut world);
        world.run_for(10 * MS)?;
        let crash = world.inject(Fault::Crash { node: leader, loses_power: false, damage: None })?;
        world.run_for(seed as u32 * 20 * MS).and_then(|()| world.heal(crash)).and_then(|()| world.heal(restore))?;
        assert!(pays(&mut world)?, "the shard does not serve again");
        world.run_for(SECOND).map(|()| world)
    });
}

/// The leader is reverted, writes rivals of an entry that its follower has, and restarts. The laggard's machine reboots.
fn assert_settles_rivals(is_confirmed: bool, does_follower_reboot: bool) {
    assert_spends_once(|seed| {
        let (mut world, [leader, follower, laggard]) = cluster(seed);
        let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
        let mut faults = vec![world.inject(unplug(laggard))?];
        faults.extend((!is_confirmed).then(|| world.inject(cut(Parties::NODES))).transpose()?);
        assert_eq!(pays_within(30 * MS, &mut world), is_confirmed);
        faults.push(isolate(&mut world, leader));
        faults.extend(does_follower_reboot.then(|| world.inject(unplug(follower))).transpose()?);
        world.allow_forks();
        world.revert_machine(leader, cluster(seed).0)?;
        for _ in 0..=seed % 3 {
            assert!(!pays_within(10 * MS, &mut world));
        }
        faults.push(crash(&mut world, leader)?);
        faults.into_iter().try_for_each(|fault| world.heal(fault))?;
        assert!(pays_within(10 * SECOND, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 741.
#[test]
fn a_rebooted_voter_decides_between_rival_logs() {
    for (is_confirmed, does_follower_reboot) in [(false, false), (true, false), (false, true), (true, true)] {
        assert_settles_rivals(is_confirmed, does_follower_reboot);
    }
}

/// Bug 1802. Only the leader's longer rival can win every vote, and only the others' log can be endorsed.
#[test]
fn a_rival_log_gives_way_to_two_that_agree_though_one_of_them_has_rebooted() {
    assert_spends_once(|seed| {
        let (mut world, [leader, _, rebooted]) = cluster(seed);
        assert!(pays(&mut world)?);
        let reboot = world.inject(Fault::Crash { node: rebooted, loses_power: true, damage: None })?;
        let restore = isolate(&mut world, leader);
        world.allow_forks();
        world.revert_machine(leader, cluster(seed).0)?;
        for _ in 0..3 {
            assert!(!pays_within(10 * MS, &mut world));
        }
        let restart = crash(&mut world, leader)?;
        [restart, reboot, restore].into_iter().try_for_each(|fault| world.heal(fault))?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        // The reverted leader shows what it holds.
        world.run_for(3 * SECOND)?;
        isolate(&mut world, rebooted);
        assert!(pays(&mut world)?, "with seed {seed} the shard is short of a replica");
        Ok(world)
    });
}

/// Bug 742. A follower has the longer log, and both followers have rebooted, so it wins in doubt.
#[test]
fn so_does_one_whose_holder_has_rebooted_too() {
    assert_spends_once(|seed| {
        let (mut world, [leader, holder, other]) = cluster(seed);
        let unplug = |node| Fault::Crash { node, loses_power: true, damage: None };
        world.allow_forks();
        let mut faults = vec![world.inject(cut(Parties::NODES))?];
        for (node, away, payments) in [(holder, other, 3), (other, holder, 1)] {
            let absence = isolate(&mut world, away);
            world.revert_machine(leader, cluster(seed).0)?;
            for _ in 0..payments {
                assert!(!pays_within(5 * MS, &mut world));
            }
            faults.push(world.inject(unplug(node))?);
            world.heal(absence)?;
        }
        faults.push(crash(&mut world, leader)?);
        faults.into_iter().try_for_each(|fault| world.heal(fault))?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        world.run_for(3 * SECOND).map(|()| world)
    });
}

/// The follower is reverted to the moment after `prepare`.
fn assert_spends_once_after(prepare: impl Fn(&mut World, usize) -> Result<Option<FaultId>, Failure> + Sync) {
    assert_spends_once(|seed| {
        let ((mut world, [leader, follower, laggard]), mut snapshot) = (cluster(seed), cluster(seed).0);
        world.allow_forks();
        prepare(&mut snapshot, laggard)?;
        prepare(&mut world, laggard)?.into_iter().try_for_each(|fault| world.heal(fault))?;
        swap_holder_for_laggard(&mut world, snapshot, [follower, leader, laggard]).map(|()| world)
    });
}

#[test]
fn a_laggard_that_has_been_away_before_and_caught_up_is_awaited_again() {
    assert_spends_once_after(|world, laggard| {
        let lag = isolate(world, laggard);
        pays(world).and_then(|_| world.heal(lag)).and_then(|()| world.run_for(200 * MS)).map(|()| None)
    });
}

#[test]
fn a_machine_may_be_reverted_while_the_archive_is_away() {
    assert_spends_once(|seed| {
        let (mut world, [leader, follower, laggard]) = cluster(seed);
        let lag = isolate(&mut world, laggard);
        // The archive goes before the first payment, or just after it.
        assert!(seed < 10 || pays(&mut world)?);
        let outage = world.inject(cut(Parties::NODES))?;
        let _is_paid = seed >= 10 || pays(&mut world)?;
        let absence = isolate(&mut world, leader);
        world.allow_forks();
        world.revert_machine(follower, cluster(seed).0)?;
        world.heal(lag).and_then(|()| pays(&mut world))?;
        world.heal(outage).and_then(|()| world.heal(absence))?;
        assert!(has_spent_twice(&world) || pays(&mut world)?, "the shard does not serve again");
        Ok(world)
    });
}

#[test]
fn a_machine_may_be_reverted_while_the_archive_is_slow() {
    let slowness = Fault::Archive { nodes: Parties::NODES, delay: 1500 * MS, failing: 0.0 };
    assert_spends_once_after(|world, _| world.inject(slowness).map(|_| None));
}

#[test]
fn a_machine_may_be_reverted_beside_a_voter_that_keeps_being_late() {
    assert_spends_once_after(|world, laggard| {
        for _ in 0..5 {
            let lag = isolate(world, laggard);
            pays(world).and_then(|_| world.run_for(20 * MS))?;
            world.heal(lag).and_then(|()| world.run_for(120 * MS))?;
        }
        Ok(None)
    });
}

/// Bug 94. The operator gives up the only disk that has the payment, which nothing but its log mark shows.
#[test]
fn trust_for_an_old_copy_and_a_laggard_undoes_no_payment() {
    assert_spends_once(|seed| {
        let (mut world, [holder, old, laggard]) = cluster(seed);
        let lag = isolate(&mut world, laggard);
        assert!(pays(&mut world)?);
        world.back_up(old);
        assert!(pays(&mut world)?);
        world.allow_forks();
        world.allow_blind_trust(old);
        let mut unplug = |node, damage| world.inject(Fault::Crash { node, loses_power: true, damage });
        let cuts = [lag, unplug(laggard, None)?, unplug(old, Some(Damage::Rollback))?];
        let absence = unplug(holder, None)?;
        cuts.into_iter().try_for_each(|cut| world.heal(cut)).and_then(|()| world.run_for(3 * SECOND))?;
        for node in [laggard, old] {
            world.ask(0, world.trust(node, Prefix::ROOT, false)).and_then(|_| world.run_for(SECOND))?;
        }
        pays(&mut world)?;
        assert!(has_spent_twice(&world) || world.replicas(old)[0].outdated, "the loss has gone unnoticed");
        world.heal(absence)?;
        assert!(pays_within(30 * SECOND, &mut world), "the shard does not go on from the holder's log");
        Ok(world)
    });
}

/// These are the price: two faults at once stop a shard, until either ends or an operator takes the risk.
#[test]
fn a_shard_without_a_voter_and_its_archive_waits_until_either_returns_or_it_is_overruled() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster(seed);
        let (outage, away) = (world.inject(cut(Parties::NODES))?, nodes[seed as usize / 10]);
        pay(&mut world);
        world.run_for(seed as u32 % 5 * MS / 4)?;
        let absence = world.inject(Fault::Crash { node: away, loses_power: false, damage: None })?;
        assert!(!pays(&mut world)?, "a bare majority has confirmed a payment");
        let mut others = nodes.into_iter().filter(|&node| node != away);
        let winner = others.find(|&node| !world.replicas(node)[0].vouched).expect("status shows no wait");
        match seed % 3 {
            0 => world.heal(outage)?,
            1 => world.heal(absence)?,
            _ => {
                world.give_up_absentees(winner)?;
                world.ask(0, Ask::TrustWithoutArchive(Party::Node(winner).addr(), Prefix::ROOT))?;
            }
        }
        assert!(pays_within(1500 * MS, &mut world), "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

#[test]
fn a_leader_without_a_voter_and_its_archive_gives_way_to_a_follower_that_has_the_archive() {
    assert_spends_once(|seed| {
        let (mut world, [leader, _, laggard]) = cluster(seed);
        world.inject(cut(Parties::node(leader)))?;
        isolate(&mut world, laggard);
        assert!(pays_within(SECOND, &mut world), "with seed {seed} the shard waits");
        Ok(world)
    });
}

pub fn crash(world: &mut World, node: usize) -> Result<FaultId, Failure> {
    world.inject(Fault::Crash { node, loses_power: false, damage: None })
}

/// [Overrules](overrule), with `--lost` for each voter that a leader misses. It is repeated once if it has met an election.
pub fn waive(world: &mut World) -> Result<(), Failure> {
    let (may_fail, first) = (std::mem::replace(&mut world.may_overrulings_fail, true), world.calls().len());
    let give = |world: &mut World| {
        Vec::from_iter(world.nodes()).into_iter().try_for_each(|node| world.give_up_absentees(node))?;
        overrule(world)
    };
    give(world)?;
    world.may_overrulings_fail = may_fail;
    let is_refused = world.calls()[first..].iter().any(|it| matches!(it.reply, Some((_, Reply::Trusted(Err(_))))));
    if is_refused { give(world) } else { Ok(()) }
}

/// Gives `trust --without-archive` to the nodes that are running.
pub fn overrule(world: &mut World) -> Result<(), Failure> {
    for node in Vec::from_iter(world.nodes().filter(|&node| !world.replicas(node).is_empty())) {
        world.ask(0, Ask::TrustWithoutArchive(Party::Node(node).addr(), Prefix::ROOT))?;
    }
    world.run_for(SECOND)
}

/// Leaves every replica overruled. Gives the archive's outage.
fn overrule_all(world: &mut World) -> Result<FaultId, Failure> {
    let (outage, absence) = (world.inject(cut(Parties::NODES))?, crash(world, 0)?);
    assert!(!pays(world)?, "a bare majority has confirmed a payment");
    waive(world).and_then(|()| world.heal(absence)).and_then(|()| world.run_for(SECOND))?;
    assert!(pays(world)?, "an overruled shard does not serve");
    Ok(outage)
}

/// Leaves every replica provisional. Gives the archive's outage.
fn reboot_all(world: &mut World) -> Result<FaultId, Failure> {
    let outage = world.inject(cut(Parties::NODES))?;
    let cuts = [0, 1, 2].map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }));
    cuts.into_iter().try_for_each(|cut| world.heal(cut?))?;
    world.run_for(3 * SECOND).map(|()| outage)
}

/// The laggard sleeps through the end of the outage that `begin` gives. Snapshot, payment and revert all come after that.
fn assert_bears_a_revert_beside_a_sleeper(begin: fn(&mut World) -> Result<FaultId, Failure>) {
    assert_spends_once(|seed| {
        let prepare = || {
            let mut world = cluster(seed).0;
            let outage = begin(&mut world)?;
            let laggard = (leader(&world) + 2) % 3;
            let lag = isolate(&mut world, laggard);
            world.heal(outage).and_then(|()| world.run_for(5 * SECOND)).map(|()| (world, laggard, lag))
        };
        let (mut world, laggard, lag) = prepare()?;
        let leader = leader(&world);
        let follower = 3 - leader - laggard;
        assert!(pays(&mut world)?);
        world.allow_forks();
        let (delay, failing) = [(MS, 0.0), (300 * MS, 0.0), (MS, 1.0)][seed as usize % 3];
        let faults =
            [isolate(&mut world, leader), world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing })?];
        world.revert_machine(follower, prepare()?.0)?;
        world.heal(lag).and_then(|()| pays(&mut world))?;
        faults.into_iter().try_for_each(|fault| world.heal(fault))?;
        world.run_for(2 * SECOND)?;
        assert!(has_spent_twice(&world) || pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// Bug 2680. Its winner has found the archive away, and then reads it.
#[test]
fn an_overruled_shard_that_has_lost_a_voter_serves_again_once_the_archive_is_back() {
    assert_spends_once(|seed| {
        let mut world = cluster(seed).0;
        let outage = reboot_all(&mut world)?;
        overrule(&mut world)?;
        assert!(pays(&mut world)?, "an overruled shard does not serve");
        let lost = (leader(&world) + seed as usize / 10) % 3;
        crash(&mut world, lost)?;
        assert!(!pays(&mut world)?, "a bare majority has confirmed a payment");
        world.run_for(seed as u32 * 70 * MS).and_then(|()| world.heal(outage))?;
        assert!(pays(&mut world)?, "with seed {seed} two replicas and the archive do not serve");
        Ok(world)
    });
}

/// Bug 2681. The archive is back for a moment. The leader reads its log mark and makes its comparison once a second each, so under some
/// seeds it gets only the first, and then has nothing more to ask for.
#[test]
fn an_overruled_shard_takes_back_a_rebooted_voter_after_a_glimpse_of_the_archive() {
    assert_spends_once(|seed| {
        let mut world = cluster(seed).0;
        let outage = reboot_all(&mut world)?;
        overrule(&mut world)?;
        assert!(pays(&mut world)?, "an overruled shard does not serve");
        world.run_for(3 * SECOND + seed as u32 / 2 * 100 * MS).and_then(|()| world.heal(outage))?;
        world.run_for(100 * MS).and_then(|()| world.inject(cut(Parties::NODES))).and_then(|_| world.run_for(SECOND))?;
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve after the glimpse");
        let node = (leader(&world) + 1) % 3;
        world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it))?;
        assert!(pays(&mut world)?, "with seed {seed} all three replicas are up, and do not serve");
        Ok(world)
    });
}

/// Bug 610.
#[test]
fn a_laggard_that_is_still_overruled_waives_nothing() {
    assert_bears_a_revert_beside_a_sleeper(overrule_all);
}

/// Bug 612.
#[test]
fn a_laggard_that_is_still_provisional_does_not_get_its_shard_outdated() {
    assert_bears_a_revert_beside_a_sleeper(reboot_all);
}

/// Nodes then keep little of their logs, so a laggard soon needs a snapshot.
fn keep_short_logs(world: &mut World) {
    world.set_limits(Limits { log_bytes: 10_000, tail_bytes: 1000, slice_records: 4, ..Shape::plain(3).limits });
}

/// Stops the last of these nodes until it needs a snapshot. Gives its absence. Where it would then be recorded as out, it keeps
/// answering, and only gets no entries.
pub fn leave_beyond_the_log(world: &mut World, nodes: [usize; 3]) -> Result<FaultId, Failure> {
    keep_short_logs(world);
    for node in nodes {
        crash(world, node).and_then(|it| world.heal(it)).and_then(|()| world.run_for(SECOND))?;
    }
    let absence = world.inject(Fault::Lag(nodes[2]))?;
    for account in 2..2000 {
        world.ask(0, Ask::Open(account.into(), "PNY".parse().unwrap())).and_then(|_| world.run_for(MS))?;
    }
    Ok(absence)
}

/// Bug 611.
#[test]
fn a_voter_that_returns_while_the_archive_is_away_gets_its_snapshot_however_long_that_takes() {
    assert_spends_once(|seed| {
        let (mut world, nodes @ [.., laggard]) = cluster(seed);
        let absence = leave_beyond_the_log(&mut world, nodes)?;
        world.run_for(SECOND).and_then(|()| world.inject(cut(Parties::NODES)))?;
        assert!(!pays(&mut world)?, "a bare majority has confirmed a payment");
        world.inject(Fault::SlowDisk { node: laggard, delay: 50 * MS })?;
        world.heal(absence)?;
        assert!(pays_within(30 * SECOND, &mut world), "with seed {seed} a whole shard does not serve");
        Ok(world)
    });
}

/// Bug 613. Nothing tells what a ruined mark said, so a bare majority must wait.
#[test]
fn a_ruined_mark_is_superseded_once_every_voter_is_back_or_an_operator_says_so() {
    assert_spends_once(|seed| {
        let (mut world, [first, second, laggard]) = cluster(seed);
        let lag = isolate(&mut world, laggard);
        assert!(pays(&mut world)?);
        world.heal(lag).and_then(|()| world.run_for(SECOND))?;
        world.damage_log_marks();
        let absence = crash(&mut world, first)?;
        // They have been told what the mark said, and now forget it.
        [second, laggard].into_iter().try_for_each(|node| crash(&mut world, node).and_then(|it| world.heal(it)))?;
        assert!(!pays(&mut world)?, "a bare majority has confirmed a payment");
        if seed >= 10 {
            waive(&mut world)?;
            assert!(pays(&mut world)?, "an overruled shard does not serve");
        }
        world.heal(absence).and_then(|()| world.run_for(5 * SECOND))?;
        let second = leader(&world);
        crash(&mut world, second)?;
        assert!(pays(&mut world)?, "with seed {seed} the mark still stops a majority");
        Ok(world)
    });
}

/// Bug 614. A read's entry holds only its date, so the reverted leader may write the very same one again.
#[test]
fn a_reverted_leader_that_repeats_an_entry_reads_nothing_stale() {
    assert_spends_once(|seed| read_after_a_revert(seed, false));
}

#[test]
fn nor_does_one_that_hears_the_old_acknowledgements_again() {
    assert_spends_once(|seed| read_after_a_revert(2 * seed, true));
    assert_spends_once(|seed| read_after_a_revert(2 * seed + 1, true));
}

fn read_after_a_revert(seed: u64, with_echo: bool) -> Result<World, Failure> {
    let prepare = || {
        let (mut world, nodes) = cluster(seed);
        // The followers then hear of no commit before the payment's own.
        nodes.into_iter().try_for_each(|node| world.inject(Fault::SlowDisk { node, delay: 5 * MS }).map(drop))?;
        pays(&mut world).and_then(|_| world.run_for(SECOND)).map(|()| (world, nodes[0]))
    };
    let (mut world, leader) = prepare()?;
    let read = Ask::Read(AccountId::reserve("PNY".parse().unwrap()));
    world.allow_forks();
    let to = Parties::node(leader);
    let echo = with_echo.then(|| world.inject(Fault::Echo { from: Parties::NODES.without(to), to })).transpose()?;
    world.ask(0, read.clone()).and_then(|_| world.run_for(2 * MS))?;
    assert!(pays(&mut world)?);
    world.revert_machine(leader, prepare()?.0)?;
    if with_echo {
        world.inject(Fault::Cut { from: to, to: Parties::NODES.without(to), both_ways: false })?;
    }
    let call = world.ask(0, read)?;
    echo.into_iter().try_for_each(|echo| world.run_for(8 * MS).and_then(|()| world.heal(echo)))?;
    world.run_for(3 * SECOND)?;
    let reply = &world.calls()[call].reply;
    assert!(matches!(reply, Some((_, Reply::Read(Ok(Some(it))))) if it.balance == 999_998), "seed {seed}: {reply:?}");
    Ok(world)
}

/// Bug 617. Without the chain of digests, the two logs would end in the same bytes.
#[test]
fn a_reverted_leader_that_repeats_an_entry_after_a_rival_gets_no_second_mark() {
    assert_spends_once(|seed| {
        let prepare = || {
            let (mut world, nodes) = cluster(seed);
            pays(&mut world).and_then(|_| world.run_for(SECOND)).map(|()| (world, nodes))
        };
        let (mut world, [leader, followers @ ..]) = prepare()?;
        world.allow_forks();
        let first = world.calls().len();
        for away in followers {
            let absence = isolate(&mut world, away);
            world.revert_machine(leader, prepare()?.0)?;
            pay(&mut world);
            world.run_for(3 * MS).and_then(|()| world.ask(0, Ask::Read(1.into())))?;
            world.run_for(30 * MS).and_then(|()| world.heal(absence))?;
            assert!(world.calls()[first].paid().is_some(), "with seed {seed} the first payment was not confirmed");
        }
        assert!(pays(&mut world)?, "with seed {seed} the shard does not serve again");
        Ok(world)
    });
}

/// A follower that compared only the last entry would take a third one after the two that it has missed.
fn rewrite_beside_a_follower_that_started_from_a_snapshot(seed: u64) -> Result<World, Failure> {
    let prepare = || {
        let (mut world, nodes) = cluster(seed);
        keep_short_logs(&mut world);
        for payments in [0, 200] {
            (0..payments).try_for_each(|_| pays(&mut world).map(drop))?;
            crash(&mut world, nodes[1]).and_then(|it| world.heal(it)).and_then(|()| world.run_for(SECOND))?;
        }
        Ok::<_, Failure>((world, nodes))
    };
    let pay_and_read = |world: &mut World| {
        pay(world);
        world.run_for(3 * MS).and_then(|()| world.ask(0, Ask::Read(1.into()))).and_then(|_| world.run_for(5 * MS))
    };
    let (mut world, [leader, follower, laggard]) = prepare()?;
    world.allow_forks();
    let lag = isolate(&mut world, laggard);
    pay_and_read(&mut world)?;
    let absence = isolate(&mut world, follower);
    world.run_for(30 * MS)?;
    world.revert_machine(leader, prepare()?.0).and_then(|()| world.heal(lag))?;
    pay_and_read(&mut world).and_then(|()| world.heal(absence))?;
    pays(&mut world).map(|_| world)
}

#[test]
fn a_follower_that_has_started_from_a_snapshot_takes_no_rival_log_for_its_own() {
    assert_spends_once(|seed| rewrite_beside_a_follower_that_started_from_a_snapshot(2 * seed));
    assert_spends_once(|seed| rewrite_beside_a_follower_that_started_from_a_snapshot(2 * seed + 1));
}

/// Bug 615. It has been through more terms than the latest folders, so it wins every election.
#[test]
fn an_old_copy_that_has_led_in_doubt_is_shown_as_outdated_beside_the_latest_folders() {
    assert_spends_once(put_back_two_latest_folders);
}

#[test]
#[should_panic(expected = "the latest folders do not serve")]
fn known_bug_615_two_latest_folders_serve_beside_an_old_copy_that_has_led_in_doubt() {
    assert!(pays_within(60 * SECOND, &mut put_back_two_latest_folders(0).unwrap()), "the latest folders do not serve");
}

fn put_back_two_latest_folders(seed: u64) -> Result<World, Failure> {
    let (mut world, nodes) = cluster(seed);
    world.discard_log_marks();
    nodes.into_iter().for_each(|node| world.back_up(node));
    (0..10).try_for_each(|_| pays(&mut world).map(drop))?;
    let outage = world.inject(cut(Parties::NODES))?;
    for exchanged in [&[0, 1, 2][..], &[], &[0, 1]] {
        let cuts = nodes.map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: None }));
        world.exchange_folders(exchanged);
        cuts.into_iter().try_for_each(|cut| world.heal(cut?)).and_then(|()| world.run_for(3 * SECOND))?;
    }
    world.heal(outage).and_then(|()| world.run_for(3 * SECOND))?;
    assert_eq!([0, 1, 2].map(|node| world.replicas(node)[0].outdated), [false, false, true], "with seed {seed}");
    Ok(world)
}

/// Pays among random cuts, restarts, and troubles of the archive. If the revert's `target` is known, the other machines reboot too.
fn stir(
    world: &mut World,
    faults: &mut Vec<FaultId>,
    target: Option<usize>,
    rng: &mut SmallRng,
) -> Result<(), Failure> {
    for _ in 0..rng.random_range(1..12) {
        let [node, other] = [(); 2].map(|()| rng.random_range(0..3));
        let (from, to) = (Parties::node(node), Parties::node(other));
        match rng.random_range(0..12) {
            0 | 1 => faults.push(isolate(world, node)),
            2 => faults.push(world.inject(Fault::Cut { from, to, both_ways: true })?),
            3 => faults.push(world.inject(cut(if node == other { Parties::NODES } else { from }))?),
            4 => faults.push(world.inject(Fault::Archive { nodes: Parties::NODES, delay: SECOND, failing: 0.2 })?),
            5 => world.inject(Fault::Crash { node, loses_power: false, damage: None }).and_then(|it| world.heal(it))?,
            9.. if target.is_some_and(|it| it != node) => {
                faults.push(world.inject(cut(if node == other { Parties::NODES } else { to }))?);
                world.inject(Fault::Crash { node, loses_power: true, damage: None }).and_then(|it| world.heal(it))?;
                world.run_for(SECOND.mul_f64(2.0 * rng.random::<f64>()))?;
            }
            9 if node == other && target.is_none() => world.damage_log_marks(),
            6..9 if !faults.is_empty() => world.heal(faults.remove(0))?,
            _ => {}
        }
        pay(world);
        world.run_for(MS.mul_f64(700f64.powf(rng.random())))?;
    }
    Ok(())
}

/// The snapshot is of any moment, and of any node. Once the faults have ended, the shard must serve with no operator.
/// Gives false for a stop that is excused.
fn revert_at_random(seed: u64, with_reboots: bool) -> Result<bool, Failure> {
    let target = with_reboots.then_some(seed as usize % 3);
    let begin = || {
        let (mut world, mut faults, mut rng) = (cluster(seed).0, Vec::new(), SmallRng::seed_from_u64(seed));
        if seed >= FIRST_SLOW_STORE_SEED {
            world.use_slow_store();
        }
        if seed % 4 >= 2 {
            keep_short_logs(&mut world);
        }
        match seed % 5 {
            0 => faults.push(reboot_all(&mut world)?),
            kind @ (1 | 2) => {
                // An operator's word covers the time of the overruling, so the snapshot is from after it. One replica sleeps on.
                let outage = if kind == 1 { overrule_all(&mut world)? } else { reboot_all(&mut world)? };
                faults.push(isolate(&mut world, rng.random_range(0..3)));
                world.heal(outage).and_then(|()| world.run_for(5 * SECOND))?;
            }
            _ => {}
        }
        stir(&mut world, &mut faults, target, &mut rng).map(|()| (world, faults, rng))
    };
    let (mut world, mut faults, mut rng) = begin()?;
    stir(&mut world, &mut faults, target, &mut rng)?;
    world.allow_forks();
    if rng.random() {
        faults.drain(..).try_for_each(|fault| world.heal(fault))?;
        faults.push(isolate(&mut world, rng.random_range(0..3)));
    }
    world.revert_machine(target.unwrap_or_else(|| rng.random_range(0..3)), begin()?.0)?;
    if seed.is_multiple_of(7) {
        world.damage_log_marks();
    }
    stir(&mut world, &mut faults, target, &mut rng)?;
    faults.into_iter().try_for_each(|fault| world.heal(fault))?;
    world.run_for(5 * SECOND)?;
    let serves = pays(&mut world)?;
    // That is beyond the fault model, and only the mark may have told which of two rival logs was committed.
    if world.has_damaged_log_mark() && !serves && !has_spent_twice(&world) {
        return Ok(false);
    }
    assert!(
        serves || has_spent_twice(&world),
        "seed {seed}: the shard does not serve again: {:?}",
        [0, 1, 2].map(|node| world
            .replicas(node)
            .iter()
            .map(|it| (it.role, it.term, it.applied, it.outdated, it.vouched))
            .collect::<Vec<_>>())
    );
    // Each replica leads in turn, and so shows what it holds.
    for _ in 0..3 {
        let leader = leader(&world);
        let absence = isolate(&mut world, leader);
        pays(&mut world).and_then(|_| world.heal(absence)).and_then(|()| world.run_for(SECOND))?;
    }
    assert!(!has_spent_twice(&world), "seed {seed}: a balance was spent twice");
    Ok(true)
}

#[test]
#[ignore = "long"]
fn any_machine_may_be_reverted_to_any_moment_among_other_faults() {
    search(0..2500, false);
}

#[test]
#[ignore = "long"]
fn any_machine_may_be_reverted_to_any_moment_beside_a_slow_store() {
    search(FIRST_SLOW_STORE_SEED..FIRST_SLOW_STORE_SEED + 600, false);
}

#[test]
#[ignore = "long"]
fn any_machine_may_be_reverted_among_reboots_without_the_archive() {
    search(0..2500, true);
}

/// The crew's leader is reverted, and gives the voter that was out a longer rival of what the crew has committed.
#[test]
fn a_rival_log_gives_way_to_a_crews_commits() {
    assert!(revert_at_random(1872, true).unwrap());
}

/// Bug 2581.
#[test]
fn a_reverted_leader_that_draws_a_members_id_again_stops_no_node() {
    assert!(revert_at_random(2271, true).unwrap());
}

fn search(seeds: std::ops::Range<u64>, with_reboots: bool) {
    let seeds: Vec<u64> = crate::fixtures::chosen_seeds().unwrap_or(seeds).collect();
    let play = |seed| revert_at_random(seed, with_reboots).unwrap_or_else(|it| panic!("seed {seed}: {it}"));
    let ends: Vec<_> = seeds.into_par_iter().map(|seed| (seed, std::panic::catch_unwind(|| play(seed)).ok())).collect();
    let [failed, excused] =
        [None, Some(false)].map(|end| Vec::from_iter(ends.iter().filter(|it| it.1 == end).map(|it| it.0)));
    assert!(failed.is_empty(), "it failed under the seeds {failed:?}");
    // The excuse takes rival logs, which no status shows, and which about one seed in 600 ends with.
    assert!(excused.len() <= 1 + ends.len() / 150, "too many seeds have stopped: {excused:?}");
}

#[test]
fn a_machine_may_be_reverted_to_a_snapshot_that_has_the_latest_mark() {
    assert_spends_once_after(|world, laggard| {
        let lag = isolate(world, laggard);
        pays(world).map(|_| Some(lag))
    });
}

/// Every folder goes back to a copy from before a payment. Gives whether the shard then pays again.
fn pays_after_every_folder_has_gone_back(seed: u64, after: Duration) -> Result<bool, Failure> {
    let (mut world, nodes) = cluster(seed);
    world.allow_forks();
    nodes.into_iter().for_each(|node| world.back_up(node));
    assert!(pays(&mut world)?);
    world.run_for(after)?;
    let cuts = nodes.map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Rollback) }));
    cuts.into_iter().try_for_each(|cut| world.heal(cut?))?;
    pays(&mut world)
}

/// At once, the copies and the archive are just what a power cut before the payment would have left, and that must be served.
/// So the most that is possible is to refuse them as soon as the payment has left any trace in the archive.
#[test]
fn folders_that_have_all_gone_back_serve_only_until_the_archive_has_their_next_file() {
    for seed in 0..20 {
        assert!(pays_after_every_folder_has_gone_back(seed, Duration::ZERO).unwrap(), "seed {seed}");
        assert!(!pays_after_every_folder_has_gone_back(seed, 10 * SECOND).unwrap(), "seed {seed}");
    }
}

/// A payment that lacks one voter is in the archive's log marks before it is confirmed.
#[test]
fn they_never_serve_if_the_payment_was_confirmed_without_a_voter() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster(seed);
        world.allow_forks();
        nodes.into_iter().for_each(|node| world.back_up(node));
        let lag = isolate(&mut world, nodes[2]);
        assert!(pays(&mut world)?);
        let cuts =
            nodes.map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Rollback) }));
        cuts.into_iter().chain([Ok(lag)]).try_for_each(|cut| world.heal(cut?))?;
        assert!(!pays(&mut world)?, "old copies serve");
        Ok(world)
    });
}

/// At most one of the two is an old copy, so the longer log that holds the newest log mark's entry is complete.
#[test]
#[should_panic(expected = "the shard waits for an operator")]
fn known_bug_1010_two_disks_serve_by_themselves_after_a_power_cut_that_the_third_does_not_outlast() {
    let (mut world, nodes) = cluster(0);
    let crash = |node| Fault::Crash { node, loses_power: true, damage: (node == nodes[2]).then_some(Damage::Wipe) };
    let cuts = nodes.map(|node| world.inject(crash(node)).unwrap());
    cuts.into_iter().for_each(|cut| world.heal(cut).unwrap());
    assert!(pays_within(60 * SECOND, &mut world), "the shard waits for an operator");
}

#[test]
fn a_shard_that_has_lost_two_disks_serves_again_without_a_salvage() {
    let (mut world, [survivor, lost @ ..]) = cluster(0);
    for node in lost {
        let wipe = Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
        world.inject(wipe).and_then(|wipe| world.heal(wipe)).unwrap();
    }
    world.run_for(60 * SECOND).unwrap();
    world.rebuild(&[survivor], 0..3, 10 * SECOND).unwrap();
    assert!(pays(&mut world).unwrap(), "the shard does not serve again");
}
