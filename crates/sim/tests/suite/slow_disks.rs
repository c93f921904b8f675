//! How long callers wait at a leader whose disk is slow and has not hung. Each sync takes a random time, and the worst
//! waits need several unlucky ones in a row, so it takes many tries to meet them.
//!
//! `cargo test --release -p sim --test suite slow_disks:: -- --include-ignored --nocapture` prints percentiles of each run's
//! longest wait.

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Fault, Shape, World};
use wire::Note;

const MS: Duration = Duration::from_millis(1);

/// The longest that a sync may take in each case, in milliseconds.
const LONGEST_SYNCS: [u32; 5] = [150, 290, 400, 1000, 3000];

#[derive(Clone, Copy, PartialEq)]
enum Slow {
    OneLeader,
    AllNodes,
}

struct Run {
    longest_wait: Duration,
    elections: usize,
}

/// Four shards on three nodes serve reads, each of which is a log entry, for five seconds of the fault.
fn run(slow: Slow, delay: Duration, seed: u64) -> Run {
    let shape =
        Shape { max_depth: 2, network_latency: MS, disk_latency: MS / 10, event_cost: MS / 100, ..Shape::plain(3) };
    let (mut world, mut rng) = (World::new(shape, seed, 0).unwrap(), SmallRng::seed_from_u64(seed));
    for prefix in ["", "0", "1"] {
        world.ask(0, Ask::Split(prefix.parse().unwrap())).and_then(|_| world.settle()).unwrap();
    }
    world.run_for(3000 * MS).unwrap();
    let (_, leader) = world.groups().values().find_map(|group| group.serving.and(group.leader)).unwrap();
    for node in (0..3).filter(|&node| slow == Slow::AllNodes || node == leader) {
        world.inject(Fault::SlowDisk { node, delay }).unwrap();
    }
    world.take_notes();
    let (first, end) = (world.calls().len(), world.now() + 5000 * MS);
    while world.now() < end {
        world.ask(0, Ask::Read(AccountId::from(rng.random::<u128>()))).unwrap();
        world.run_for(rng.random_range(Duration::ZERO..40 * MS)).unwrap();
    }
    let waits = world.calls()[first..].iter().map(|call| call.reply.as_ref().map_or(end, |it| it.0) - call.start);
    let longest_wait = waits.max().unwrap();
    let elections = world.take_notes().iter().filter(|(_, note)| matches!(note, Note::Leads { .. })).count();
    Run { longest_wait, elections }
}

/// Returns one run for each seed, the one with the longest wait last.
fn runs(slow: Slow, longest_sync: u32, seeds: u64) -> Vec<Run> {
    let mut runs: Vec<_> = (0..seeds).into_par_iter().map(|seed| run(slow, longest_sync * MS, seed)).collect();
    runs.sort_by_key(|run| run.longest_wait);
    let [p50, p99, longest] = [50, 99, 100].map(|rank| runs[(runs.len() - 1) * rank / 100].longest_wait.as_millis());
    let elections: usize = runs.iter().map(|run| run.elections).sum();
    println!("syncs up to {longest_sync} ms: p50 {p50}, p99 {p99}, longest {longest} ms; {elections} elections");
    runs
}

/// The promise is a second, which must also cover a caller's own delays.
fn check(seeds: u64) {
    let runs = LONGEST_SYNCS.map(|longest_sync| runs(Slow::OneLeader, longest_sync, seeds));
    assert!(runs.iter().flatten().all(|run| run.longest_wait < 500 * MS));
}

#[test]
#[ignore = "long"]
fn a_leader_with_a_slow_disk_gives_way() {
    check(20);
}

#[test]
#[ignore = "takes minutes"]
fn by_hand_so_do_five_thousand() {
    check(1000);
}

/// Now and then one disk is much the slowest for a few syncs, by chance.
#[test]
#[ignore = "long"]
fn leads_seldom_move_when_every_disk_is_slow() {
    let runs = LONGEST_SYNCS.map(|longest_sync| runs(Slow::AllNodes, longest_sync, 40));
    let moved = runs.iter().flatten().filter(|run| run.elections > 0).count();
    assert!(moved <= 4, "there was an election in {moved} runs of 200");
}
