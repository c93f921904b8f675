//! Backups of a cluster that has no fault, and is never left alone.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::{Key, Prefix};
use sim::{Fault, Parties, Party, Shape, World};
use wire::{BackupProgress, Formats, Note, PolicyEdit, ReplicaStatus, Role};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

/// With `2 ^ depth` shards, and a store that takes up to `delay` over each request.
fn cluster(formats: Formats, seed: u64, depth: u8, hop: Duration, delay: Duration) -> World {
    let shape = Shape { max_depth: 8, network_latency: hop, ..Shape::plain(6) };
    let mut world = World::of_build(formats, shape, seed, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    for depth in 0..depth {
        prefixes(depth).for_each(|prefix| _ = world.ask(0, Ask::Split(prefix)).unwrap());
        world.settle().unwrap();
        world.run_for(SECOND).unwrap();
    }
    world.inject(Fault::Archive { nodes: Parties::NODES, delay, failing: 0.0 }).unwrap();
    world
}

fn prefixes(depth: u8) -> impl Iterator<Item = Prefix> {
    (0..1u64 << depth).map(move |number| Prefix::of(Key(number.unbounded_shl(64 - u32::from(depth))), depth))
}

/// Takes a backup, and calls `disturb` every 2 ms until it is complete.
#[track_caller]
fn back_up(world: &mut World, within: Duration, mut disturb: impl FnMut(&mut World)) {
    let (ask, deadline) = (Ask::Backup(Party::Node(0).addr(), 1), world.now() + within);
    let mut call = world.ask(0, ask.clone()).unwrap();
    loop {
        assert!(world.now() < deadline, "no backup was completed in {within:?}");
        for _ in 0..50 {
            disturb(world);
            world.run_for(2 * MS).unwrap();
        }
        match &world.calls()[call].reply {
            None => {}
            Some((_, Reply::Backup(Ok(BackupProgress::Done(_))))) => return,
            Some((_, Reply::Backup(Ok(BackupProgress::Copying { .. })))) => call = world.ask(0, ask.clone()).unwrap(),
            Some((_, other)) => panic!("no backup was completed: {other:?}"),
        }
    }
}

#[test]
fn a_backup_is_completed_among_500_audits_a_second() {
    let before_the_upgrade = Formats { newest: Formats::OF_THIS_BUILD.oldest, ..Formats::OF_THIS_BUILD };
    for formats in [before_the_upgrade, Formats::OF_THIS_BUILD] {
        let mut world = cluster(formats, 1, 2, MS / 10, 2 * SECOND);
        back_up(&mut world, 10 * SECOND, |world| _ = world.ask(0, Ask::Audit).unwrap());
    }
}

#[test]
fn a_backup_is_completed_though_every_round_finds_a_new_shard() {
    const DEPTH: u8 = 4;
    let mut world = cluster(Formats::OF_THIS_BUILD, 1, DEPTH, 10 * MS, 100 * MS);
    let (shards, mut steps) = (Vec::from_iter(prefixes(DEPTH)), 0);
    // Every 50 ms one shard splits, and the halves of another merge.
    let mut churn = |world: &mut World| {
        steps += 1;
        if steps % 25 == 0 {
            let [splitting, merging] = [0, shards.len() / 2].map(|ahead| shards[(steps / 25 + ahead) % shards.len()]);
            world.ask(0, Ask::Split(splitting)).unwrap();
            world.ask(0, Ask::Merge(merging.halves().unwrap()[1])).unwrap();
        }
    };
    for _ in 0..500 {
        churn(&mut world);
        world.run_for(2 * MS).unwrap();
    }
    back_up(&mut world, 10 * SECOND, churn);
    world.settle().unwrap();
}

#[test]
fn backups_that_begin_in_one_millisecond_are_all_completed_under_names_of_their_own() {
    let mut world = cluster(Formats::OF_THIS_BUILD, 1, 1, MS / 100, 10 * MS);
    let ask_all = |world: &mut World| {
        let calls = [0, 1, 2, 3].map(|node| world.ask(0, Ask::Backup(Party::Node(node).addr(), 1)).unwrap());
        world.run_for(5 * SECOND).unwrap();
        calls
    };
    ask_all(&mut world);
    let names = ask_all(&mut world).map(|call| match &world.calls()[call].reply {
        Some((_, Reply::Backup(Ok(BackupProgress::Done(name))))) => *name,
        other => panic!("a backup was not completed: {other:?}"),
    });
    assert_eq!(BTreeSet::from(names).len(), names.len());
}

fn schedule(world: &mut World, every: Duration) {
    let edit = PolicyEdit { backup_every: Some(Some(every)), ..PolicyEdit::default() };
    world.ask(0, Ask::EditPolicy(Box::new(edit))).unwrap();
}

#[test]
fn a_shortened_interval_takes_effect_at_once() {
    let mut world = cluster(Formats::OF_THIS_BUILD, 1, 0, MS / 10, MS);
    let mut taken_in_ten_seconds = |every| {
        schedule(&mut world, every);
        world.run_for(10 * SECOND).unwrap();
        world.take_notes().iter().filter(|(_, note)| matches!(note, Note::BackedUp { trouble: None, .. })).count()
    };
    assert_eq!(taken_in_ten_seconds(24 * 3600 * SECOND), 1);
    assert!(taken_in_ten_seconds(2 * SECOND) >= 4);
}

/// The caller asks every 100 ms, as the library does.
#[test]
fn a_backup_that_is_asked_for_does_not_wait_behind_one_scheduled_backup_after_another() {
    let mut world = World::new(Shape::plain(6), 1, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world.ask(0, Ask::Split(Prefix::ROOT)).unwrap();
    world.settle().unwrap();
    schedule(&mut world, SECOND);
    world.run_for(4 * SECOND).unwrap();
    let leader_of = |world: &World, prefix: Prefix| {
        let leads = |it: &ReplicaStatus| it.role == Role::Leader && it.marker.is_some_and(|it| it.prefix == prefix);
        world.nodes().find(|&node| world.replicas(node).iter().any(leads)).unwrap()
    };
    let survivor = leader_of(&world, Prefix::ROOT.halves().unwrap()[0]);
    // Each backup now takes longer than the interval, since the other nodes write their shards' parts slowly.
    for node in world.nodes().filter(|&node| node != survivor).collect::<Vec<_>>() {
        world.inject(Fault::Archive { nodes: Party::Node(node).into(), delay: 2 * SECOND, failing: 0.0 }).unwrap();
    }
    assert_ne!(leader_of(&world, Prefix::ROOT.halves().unwrap()[1]), survivor);
    world.run_for(3 * SECOND).unwrap();

    for request in 1..=5 {
        world.take_notes();
        loop {
            let call = world.ask(0, Ask::Backup(Party::Node(survivor).addr(), request)).unwrap();
            world.run_for(100 * MS).unwrap();
            if matches!(world.calls()[call].reply, Some((_, Reply::Backup(Ok(BackupProgress::Done(_)))))) {
                break;
            }
            assert!(world.now() < 600 * SECOND, "no backup was completed");
        }
        let taken = world.take_notes().iter().filter(|(_, note)| matches!(note, Note::BackedUp { .. })).count();
        assert!(taken <= 2, "it waited for {} scheduled backups", taken - 1);
    }
}

/// As when the archive hangs, each write takes long to fail.
#[test]
fn a_backup_is_given_up_within_two_minutes_if_its_writes_time_out() {
    let mut world = World::new(Shape::plain(3), 1, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 30 * SECOND, failing: 1.0 }).unwrap();
    let ask = Ask::Backup(Party::Node(0).addr(), 1);
    world.ask(0, ask.clone()).unwrap();
    world.run_for(120 * SECOND).unwrap();
    let call = world.ask(0, ask).unwrap();
    world.run_for(SECOND).unwrap();
    let reply = &world.calls()[call].reply;
    assert!(matches!(reply, Some((_, Reply::Backup(Ok(BackupProgress::Failed(_)))))), "{reply:?}");
}

/// Each of these requests is asked after once a second, until all have ended. `disturb` is told how many seconds have passed.
fn failures(world: &mut World, node: usize, requests: u64, mut disturb: impl FnMut(&mut World, u32)) -> Vec<String> {
    for second in 0..120 {
        disturb(world, second);
        let ask = |request| world.ask(0, Ask::Backup(Party::Node(node).addr(), request)).unwrap();
        let calls = Vec::from_iter((0..requests).map(ask));
        world.run_for(SECOND).unwrap();
        let reason = |&call: &usize| match &world.calls()[call].reply {
            Some((_, Reply::Backup(Ok(BackupProgress::Failed(reason))))) => Some(reason.clone()),
            _ => None,
        };
        if let Some(reasons) = calls.iter().map(reason).collect() {
            return reasons;
        }
    }
    panic!("a request has outlasted two minutes");
}

#[test]
fn backups_that_wait_their_turn_are_given_up_within_two_minutes_too() {
    let mut world = World::new(Shape::plain(3), 1, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 30 * SECOND, failing: 1.0 }).unwrap();
    assert_eq!(failures(&mut world, 0, 4, |_, _| {}).len(), 4);
}

#[test]
fn a_backup_blames_the_archive_and_not_the_shard_if_a_new_leader_cannot_read_it() {
    let mut world = World::new(Shape::plain(3), 1, 0).unwrap();
    world.run_for(3 * SECOND).unwrap();
    let leads = |&node: &usize| world.replicas(node).iter().any(|replica| replica.role == Role::Leader);
    let leader = world.nodes().find(leads).unwrap();
    world.inject(Fault::Archive { nodes: Parties::NODES, delay: 5 * SECOND, failing: 1.0 }).unwrap();
    let began = world.now();
    let reasons = failures(&mut world, (leader + 1) % 3, 1, |world, second| {
        if second == 50 {
            world.inject(Fault::Stop(leader)).unwrap();
        }
    });
    assert!(reasons[0].contains("cannot read the archive"), "{reasons:?}");
    assert!(world.now() < began + 75 * SECOND, "the minute began again with the new leader");
}

/// A salvage then rebuilds no payment from the credits of an earlier format, which say less.
#[test]
fn the_schedule_takes_a_backup_as_soon_as_the_format_has_risen() {
    let before_the_upgrade = Formats { newest: Formats::OF_THIS_BUILD.oldest, ..Formats::OF_THIS_BUILD };
    let mut world = cluster(before_the_upgrade, 1, 0, MS / 10, MS);
    let taken_in_two_minutes = |world: &mut World| {
        world.run_for(120 * SECOND).unwrap();
        world.take_notes().iter().filter(|(_, note)| matches!(note, Note::BackedUp { trouble: None, .. })).count()
    };
    for node in Vec::from_iter(world.nodes()) {
        world.install(node, Formats::OF_THIS_BUILD);
        let crash = world.inject(Fault::Crash { node, loses_power: false, damage: None }).unwrap();
        world.heal(crash).unwrap();
        world.run_for(3 * SECOND).unwrap();
    }
    schedule(&mut world, 24 * 3600 * SECOND);
    assert_eq!(taken_in_two_minutes(&mut world), 1);
    world.ask(0, Ask::Upgrade(Formats::OF_THIS_BUILD.newest)).unwrap();
    assert_eq!([(); 2].map(|()| taken_in_two_minutes(&mut world)), [1, 0]);
}
