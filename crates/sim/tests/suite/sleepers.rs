//! A node is away for long, while the disks of its peers are harmed as far as the documented fault model allows.

use rayon::prelude::*;
use sim::seeded::{self, Faults};

#[test]
#[ignore = "long"]
fn a_node_that_was_long_away_revives_nothing() {
    (200..400).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults sleepers";
        seeded::run(Faults::Sleepers, seed, 0)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn nor_does_it_when_the_disks_around_it_are_trusted() {
    (0..60).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults trust";
        seeded::run(Faults::Trust, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

/// A change that shifts the simulator's draws gives this seed another course, so `disks/sleeper-accuses-no-mended-copy` stages it.
#[test]
fn a_shard_serves_after_trust_though_one_replica_was_once_an_old_copy() {
    seeded::run(Faults::Sleepers, 9_009_150, 0).unwrap_or_else(|failure| panic!("{failure}"));
}
