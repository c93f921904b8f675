//! How long a shard is without a leader, over many failovers. A split vote needs two campaigns within a network hop of each
//! other, so it takes many tries to meet one.
//!
//! `cargo test --release -p sim --test suite elections:: -- --include-ignored --nocapture` prints the figures.

use std::time::Duration;

use client::Ask;
use ledger::AccountId;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rayon::prelude::*;
use sim::{Fault, Shape, World};
use wire::Note;

const MS: Duration = Duration::from_millis(1);
const FAILOVERS_A_SEED: usize = 25;

/// Strikes the leader of one shard again and again, and returns how long each successor took.
fn failovers(replicas: u8, fault: fn(usize) -> Fault, seed: u64) -> Vec<Duration> {
    let shape = Shape {
        replicas,
        max_depth: 1,
        network_latency: MS,
        disk_latency: MS / 10,
        event_cost: MS / 100,
        ..Shape::plain(replicas.into())
    };
    let (mut world, mut rng) = (World::new(shape, seed, 0).unwrap(), SmallRng::seed_from_u64(seed));
    let failover = |_| {
        world.settle().unwrap();
        world.run_for(rng.random_range(300 * MS..1000 * MS)).unwrap();
        // Each read is an entry. The last are still on their way when the leader fails, so the followers' logs differ.
        for _ in 0..rng.random_range(1..20) {
            world.ask(0, Ask::Read(AccountId::from(1))).unwrap();
            world.run_for(rng.random_range(Duration::ZERO..2 * MS)).unwrap();
        }
        let (_, leader) = world.groups().values().find_map(|group| group.leader).unwrap();
        let start = world.now();
        world.inject(fault(leader)).unwrap();
        world.take_notes();
        while !world.take_notes().iter().any(|(_, note)| matches!(note, Note::Leads { .. })) {
            assert!(world.step(start + 5000 * MS).unwrap(), "seed {seed}: no leader was elected");
        }
        world.now() - start
    };
    (0..FAILOVERS_A_SEED).map(failover).collect()
}

/// No failover may wait for an election timeout, which is at least 270 ms.
fn check(seeds: u64) {
    let kill: fn(_) -> _ = |node| Fault::Crash { node, loses_power: false, damage: None };
    let pause: fn(_) -> _ = |node| Fault::Pause { node, suspended: true };
    // A pause is noticed after up to 250 ms.
    let cases = [("killed", kill, 150 * MS), ("paused", pause, 400 * MS)];
    let mut late = 0;
    for replicas in [3, 5] {
        for (name, fault, limit) in cases {
            let mut times: Vec<_> =
                (0..seeds).into_par_iter().flat_map_iter(|seed| failovers(replicas, fault, seed)).collect();
            times.sort();
            let [p50, p99, longest] = [50, 99, 100].map(|rank| times[(times.len() - 1) * rank / 100]);
            let over = times.iter().filter(|&&time| time > limit).count();
            println!(
                "{replicas} replicas, {name}: p50 {p50:.0?}, p99 {p99:.0?}, longest {longest:.0?}; {over} of {} over {limit:?}",
                times.len()
            );
            late += over;
        }
    }
    assert_eq!(late, 0, "some failovers waited for an election timeout");
}

#[test]
#[ignore = "long"]
fn no_failover_waits_for_an_election_timeout() {
    check(40);
}

#[test]
#[ignore = "takes minutes"]
fn by_hand_nor_does_any_of_a_hundred_thousand() {
    check(1000);
}
