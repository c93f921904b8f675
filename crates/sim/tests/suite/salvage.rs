//! Seeds in which shards lose their majority, and a new cluster starts from a salvage.

use std::ops::Range;

use ledger::SalvageReport;
use rayon::prelude::*;
use sim::seeded::{self, Faults};

fn reports(faults: Faults, seeds: Range<u64>) -> Vec<SalvageReport> {
    let hint = format!("to see why, trace it with the faults {faults:?}: cargo run --release -p sim -- trace");
    let run = |seed| seeded::run(faults, seed, 0).unwrap_or_else(|why| panic!("seed {seed}: {why}\n{hint} {seed}"));
    seeds.into_par_iter().filter_map(|seed| run(seed).salvage).collect()
}

#[test]
#[ignore = "long"]
fn a_salvage_keeps_all_that_it_does_not_name() {
    reports(Faults::Salvage, 0..24);
}

#[test]
fn a_salvage_names_all_that_it_loses_though_the_clocks_ran_ahead() {
    reports(Faults::MisdatedSalvage, 0..8);
}

/// Each seed judges its own. This shows that they do reinstate, and that few requests need a loan.
#[test]
#[ignore = "long"]
fn the_lost_requests_that_are_listed_are_reinstated() {
    let run = |seed| {
        seeded::run(Faults::UnarchivedSalvage, seed, 0).unwrap_or_else(|why| panic!("seed {seed}: {why}")).reinstatement
    };
    let counts = (0..48).into_par_iter().map(run).map(|it| (it.reinstated, it.refused));
    let (reinstated, refused) = counts.reduce(|| (0, 0), |one, other| (one.0 + other.0, one.1 + other.1));
    println!("{reinstated} reinstated, {refused} refused");
    assert!(reinstated > 100 && refused * 10 < reinstated);
}

#[test]
#[ignore = "long"]
fn a_salvage_replays_the_archive_and_rebuilds_debits() {
    let reports = reports(Faults::Salvage, 24..600);
    assert!(reports.iter().any(|it| it.exposed.len() > 1 && it.replayed > 0 && it.credited > 0));

    // About one seed in 360 rebuilds a payment with fees, and which ones do changes with the code.
    let later = (6..60).flat_map(|hundred| self::reports(Faults::Salvage, hundred * 100..(hundred + 1) * 100));
    assert!(reports.into_iter().chain(later).flat_map(|it| it.rebuilt).any(|payment| !payment.terms.fees.is_empty()));
}

/// In these a retry closed an account or counted against a cap, a refund outlived its payment, a fare or a partial capture was rebuilt, or a consumer needed thousands of pages.
#[test]
#[ignore = "long"]
fn the_seeds_that_once_failed_pass() {
    let run =
        |faults, seed| seeded::salvage_without_log(faults, seed).unwrap_or_else(|why| panic!("seed {seed}: {why}"));
    for seed in [9_000_067, 9_000_247, 9_001_865, 9_003_827, 9_004_120, 9_002_442] {
        run(Faults::Salvage, seed);
    }
    for seed in [9_000_385, 9_003_032, 9_003_569] {
        run(Faults::MisdatedSalvage, seed);
    }
    for seed in [60_000_087, 70_000_264, 70_000_290] {
        run(Faults::UnarchivedSalvage, seed);
    }
    run(Faults::FindingSalvage, 70_000_211);
}
