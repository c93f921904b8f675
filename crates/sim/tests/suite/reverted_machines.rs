//! One running machine of three goes back to a snapshot, with its memory, and forgets payments that it has helped to commit.

use std::{collections::BTreeSet, time::Duration};

use client::Reply;
use rayon::prelude::*;
use sim::{Damage, Failure, Fault, FaultId, Parties, Shape, World};
use wire::Formats;

use crate::{
    archive_access::{cut, leader, open_account, pay},
    forks::isolate,
};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// Gives the leader first. Half of the seeds have not been upgraded.
fn cluster(seed: u64) -> (World, [usize; 3]) {
    let Formats { oldest, newest } = Formats::OF_THIS_BUILD;
    let formats = Formats { oldest, newest: if seed.is_multiple_of(2) { newest } else { oldest } };
    let world = open_account(World::of_build(formats, Shape::plain(3), seed, 0).unwrap());
    let leader = leader(&world);
    (world, [0, 1, 2].map(|place| (leader + place) % 3))
}

fn pays(world: &mut World) -> Result<bool, Failure> {
    let deadline = world.now() + 5 * SECOND;
    pay(world);
    while world.calls().last().unwrap().is_open() && world.step(deadline)? {}
    Ok(world.calls().last().unwrap().paid().is_some())
}

/// All payments have one payer, so two with one number have spent the same balance.
fn has_spent_twice(world: &World) -> bool {
    let mut numbers = BTreeSet::new();
    let mut replies = world.calls().iter().map(|call| &call.reply);
    replies.any(|reply| matches!(reply, Some((_, Reply::Paid(Ok(commit)))) if !numbers.insert(commit.sequence)))
}

#[track_caller]
fn assert_spends_once(story: impl Fn(u64) -> Result<World, Failure> + Sync) {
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
        pays(&mut world).map(|_| world)
    });
}

/// The follower can elect nobody, so it is still in the leader's term.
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
        pays(&mut world).and_then(|_| pays(&mut world)).map(|_| world)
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
#[should_panic(expected = "a balance was spent twice")]
fn known_bug_17_a_machine_may_be_reverted_while_the_archive_is_away() {
    assert_spends_once_after(|world, _| world.inject(cut(Parties::NODES)).map(|_| None));
}

#[test]
#[should_panic(expected = "a balance was spent twice")]
fn known_bug_17_a_machine_may_be_reverted_to_a_snapshot_that_has_the_latest_mark() {
    assert_spends_once_after(|world, laggard| {
        let lag = isolate(world, laggard);
        pays(world).map(|_| Some(lag))
    });
}

#[test]
#[should_panic(expected = "a balance was spent twice")]
fn known_bug_5_every_folder_may_go_back_to_a_copy_that_has_the_latest_mark() {
    assert_spends_once(|seed| {
        let (mut world, nodes) = cluster(seed);
        world.allow_forks();
        nodes.into_iter().for_each(|node| world.back_up(node));
        assert!(pays(&mut world)?);
        let cuts =
            nodes.map(|node| world.inject(Fault::Crash { node, loses_power: true, damage: Some(Damage::Rollback) }));
        cuts.into_iter().try_for_each(|cut| world.heal(cut?))?;
        pays(&mut world).map(|_| world)
    });
}

#[test]
#[should_panic(expected = "the shard does not serve again")]
fn known_bug_k1_a_shard_that_has_lost_two_disks_serves_again_without_a_salvage() {
    let (mut world, [_, lost @ ..]) = cluster(0);
    for node in lost {
        let wipe = Fault::Crash { node, loses_power: true, damage: Some(Damage::Wipe) };
        world.inject(wipe).and_then(|wipe| world.heal(wipe)).unwrap();
    }
    world.run_for(60 * SECOND).unwrap();
    assert!(pays(&mut world).unwrap(), "the shard does not serve again");
}
