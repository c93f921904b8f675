//! A rebooted node catches up from its own disk, if that is an earlier state of its leader's shard, and is copied afresh otherwise.

use std::time::Duration;

use client::{Ask, Wait};
use ledger::{Transfer, TransferId};
use node::Limits;
use rayon::prelude::*;
use sim::{
    Damage, Fault, FaultId, Parties, Path, Shape, World,
    seeded::{self, Faults},
};
use wire::{Note, Role};

use crate::fixtures::{ask_at_once, fund};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

fn shape(tail_bytes: usize) -> Shape {
    Shape { limits: Limits { slice_records: 16, tail_bytes, ..Limits::default() }, ..Shape::plain(3) }
}

fn funded(mut world: World) -> World {
    fund(&mut world, 1..=1_000, 1_000, ask_at_once);
    world
}

fn cluster(seed: u64) -> World {
    funded(World::new(shape(1 << 20), seed, 0).unwrap())
}

fn pay(world: &mut World, count: u128) {
    for from in 1..=count {
        let (id, amount) = (TransferId::new(world.date(), world.calls().len() as _), 1.try_into().unwrap());
        world
            .ask(0, Ask::Pay(Transfer { id, from: from.into(), to: (from + 1).into(), amount }, Wait::Committed))
            .unwrap();
        world.run_for(10 * MS).unwrap();
    }
}

fn cut_power(world: &mut World, node: usize, damage: Option<Damage>) -> FaultId {
    world.inject(Fault::Crash { node, loses_power: true, damage }).unwrap()
}

/// Ends the outage. Gives whether each head start matched, and the bytes of the slices of the shard that were sent.
fn bring_back(world: &mut World, outage: FaultId) -> (Vec<bool>, u64) {
    bring_back_keeping(None, world, outage)
}

/// That replica must be left beside the voters, as the evidence of a fork.
fn bring_back_keeping(kept: Option<wire::ReplicaId>, world: &mut World, outage: FaultId) -> (Vec<bool>, u64) {
    world.take_notes();
    world.count_traffic();
    world.heal(outage).unwrap();
    world.run_for(5 * SECOND).unwrap();
    let is_kept = |it: &wire::ReplicaStatus| Some(it.replica) == kept;
    assert_eq!((0..3).flat_map(|node| world.replicas(node)).any(|it| is_kept(&it) && it.outdated), kept.is_some());
    let others = |node| Vec::from_iter(world.replicas(node).into_iter().filter(|it| !is_kept(it)));
    let is_sound = |node| matches!(&others(node)[..], [only] if only.vouched && only.role != Role::Learner);
    assert!((0..3).all(is_sound), "the shard has not got its voters back");
    let verdict = |(_, note)| if let Note::HeadStart { matches, .. } = note { Some(matches) } else { None };
    let bytes = (0..3).filter_map(|node| Some(world.traffic(node)?.get("snapshot")?.bytes)).sum();
    (world.take_notes().into_iter().filter_map(verdict).collect(), bytes)
}

fn reboot(mut world: World, damage: Option<Damage>) -> (Vec<bool>, u64) {
    world.back_up(2);
    let outage = cut_power(&mut world, 2, damage);
    pay(&mut world, 100);
    let result = bring_back(&mut world, outage);
    world.finish(Vec::new()).unwrap();
    result
}

#[test]
fn a_rebooted_node_is_sent_only_the_entries_that_it_lacks_if_the_log_has_them() {
    let (verdicts, whole) = reboot(funded(World::new(shape(256), 0, 0).unwrap()), None);
    assert_eq!(verdicts, [false; 0]);
    for damage in [None, Some(Damage::Rollback)] {
        let (verdicts, bytes) = reboot(cluster(0), damage);
        assert!(verdicts == [true] && bytes < whole / 20, "{damage:?}: {verdicts:?}, {bytes} bytes of {whole}");
    }
}

/// The leader has dropped the entry that the disk acknowledged and then lost. It would keep that until it was shipped.
#[test]
fn a_disk_that_has_lost_its_last_sync_is_copied_afresh() {
    let mut shape = shape(1 << 20);
    shape.limits.cut_interval = None;
    assert_eq!(reboot(funded(World::new(shape, 0, 0).unwrap()), Some(Damage::EraseLastSync)).0, [false; 0]);
}

#[test]
fn it_is_a_head_start_if_the_leader_has_kept_that_entry_to_ship_it() {
    assert_eq!(reboot(cluster(0), Some(Damage::EraseLastSync)).0, [true]);
}

#[test]
fn a_node_is_handed_no_lead_until_its_last_head_start_has_ended() {
    let mut shape = shape(1 << 20);
    shape.limits.slice_records = 1;
    let mut world = funded(World::new(shape, 0, 0).unwrap());
    for prefix in ["", "0", "1", "00", "01", "10", "11"] {
        ask_at_once(&mut world, vec![Ask::Split(prefix.parse().unwrap())]);
    }
    let outage = cut_power(&mut world, 2, None);
    pay(&mut world, 100);
    world.take_notes();
    world.heal(outage).unwrap();
    world.run_for(20 * SECOND).unwrap();
    let is_lead = |(node, note)| match note {
        Note::HeadStart { .. } => Some(false),
        Note::Leads { .. } if node == 2 => Some(true),
        _ => None,
    };
    let events = Vec::from_iter(world.take_notes().into_iter().filter_map(is_lead));
    assert_eq!(events.iter().position(|&is_lead| is_lead), Some(8), "{events:?}");
}

/// Every folder goes back, and the group then writes other entries at the same indexes of the same term. Only the digest can
/// tell that the one latest folder which returns has another history.
#[test]
fn a_folder_from_another_history_gives_no_head_start() {
    let verdicts = Vec::from_iter((0..6).flat_map(return_from_another_history));
    assert!(!verdicts.is_empty() && !verdicts.contains(&true), "{verdicts:?}");
}

/// Under some seeds the two histories' terms differ, and the leader declines the offer.
fn return_from_another_history(seed: u64) -> Vec<bool> {
    let mut world = cluster(seed);
    world.run_for(30 * SECOND).unwrap();
    (0..3).for_each(|node| world.back_up(node));
    let restart_all = |world: &mut World, goes_back: bool| {
        let cuts = [0, 1, 2].map(|node| cut_power(world, node, None));
        if goes_back {
            world.exchange_folders(&[0, 1, 2]);
        }
        cuts.into_iter().for_each(|cut| world.heal(cut).unwrap());
    };
    let open = |world: &mut World, account: u128| {
        world.ask(0, Ask::Open(account.into(), "PNY".parse().unwrap())).unwrap();
        world.run_for(200 * MS).unwrap();
    };
    restart_all(&mut world, false);
    world.run_for(3 * SECOND).unwrap();
    // No new mark is stored, so the archive lets the old copies serve.
    let no_archive = world.inject(Fault::Archive { nodes: Parties::NODES, delay: 600 * SECOND, failing: 1.0 }).unwrap();
    (2_000..2_003).for_each(|account| open(&mut world, account));
    restart_all(&mut world, true);
    world.heal(no_archive).unwrap();
    world.run_for(3 * SECOND).unwrap();

    let follower = world.nodes().find(|&node| world.replicas(node)[0].role == Role::Follower).unwrap();
    let with_lost_openings = world.replicas(follower)[0].replica;
    let outage = cut_power(&mut world, follower, None);
    (3_000..3_020).for_each(|account| open(&mut world, account));
    world.exchange_folders(&[follower]);
    bring_back_keeping(Some(with_lost_openings), &mut world, outage).0
}

#[test]
#[ignore = "long"]
fn seeds_with_many_head_starts_pass() {
    let head_starts = (0..150).into_par_iter().map(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults reboots";
        let report = seeded::run(Faults::Reboots, seed, 0);
        report.unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}")).coverage[Path::HeadStart]
    });
    assert!(head_starts.sum::<u64>() >= 50, "the seeds have stopped reaching head starts");
}

/// The simulator compares every replica's digest at every index.
#[test]
fn a_fault_at_any_moment_of_a_head_start_costs_only_time() {
    let mut world = cluster(1);
    for (number, delay) in (0..900).step_by(25).enumerate() {
        let leader = world.nodes().find(|&node| world.replicas(node)[0].role == Role::Leader).unwrap();
        let node = (leader + 1) % 3;
        let outage = cut_power(&mut world, node, None);
        pay(&mut world, 5);
        world.heal(outage).unwrap();
        world.run_for(delay * MS).unwrap();
        let faults = [
            Fault::Crash { node, loses_power: true, damage: None },
            Fault::Crash { node, loses_power: false, damage: None },
            Fault::Crash { node: leader, loses_power: true, damage: None },
            Fault::Crash { node: leader, loses_power: false, damage: None },
            Fault::Cut { from: Parties::node(node), to: Parties::node(leader), both_ways: true },
        ];
        world.inject(faults[number % faults.len()]).unwrap();
        pay(&mut world, 5);
        world.settle().unwrap();
    }
    world.finish(Vec::new()).unwrap();
}
