//! The slice of seeds that every change must pass. `cargo run --release -p sim -- seeds 0..100000` runs the rest.

use std::process::Command;

use rayon::prelude::*;
use sim::{
    Coverage, Path,
    seeded::{self, Faults},
};
use strum::IntoEnumIterator;
use wire::{Incomplete, RebuildProgress};

fn run(seed: u64) -> seeded::Report {
    let hint = "to see why: cargo run --release -p sim -- trace";
    seeded::run(Faults::Passing, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"))
}

#[test]
#[ignore = "long"]
fn a_slice_of_seeds_passes_and_reaches_every_rare_path() {
    let mut coverage = Coverage::default();
    for report in (0..800).into_par_iter().map(run).collect::<Vec<_>>() {
        coverage += &report.coverage;
    }
    let missed: Vec<Path> = Path::iter().filter(|path| coverage[*path] == 0).collect();
    assert_eq!(missed, [], "no seed reached these paths");
}

#[test]
#[ignore = "long"]
fn pockets_and_fares_meet_faults_restores_and_salvages() {
    for faults in [Faults::Passing, Faults::Disaster, Faults::Salvage] {
        let run =
            |seed| seeded::run(faults, seed, 0).unwrap_or_else(|failure| panic!("{faults:?} seed {seed}: {failure}"));
        let mut coverage = Coverage::default();
        (1000..1060).into_par_iter().map(run).collect::<Vec<_>>().iter().for_each(|it| coverage += &it.coverage);
        let paths = [Path::DrewOnSeveralPockets, Path::RefundedToAPocket, Path::CapturedInPart, Path::HoldReplaced];
        assert!(paths.iter().all(|&path| coverage[path] > 0), "{faults:?}: {:?}", paths.map(|path| coverage[path]));
    }
}

#[test]
#[ignore = "long"]
fn nothing_waits_for_a_fault_that_lasts() {
    // The last five once failed.
    (0..60).into_par_iter().chain([10451, 14428, 1228, 1418, 5345]).for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults lasting";
        seeded::run(Faults::Lasting, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn lists_searches_and_labels_are_right_through_faults_restores_and_salvages() {
    let kinds = [(Faults::Finding, 60), (Faults::FindingDisaster, 20), (Faults::FindingSalvage, 20)];
    kinds
        .into_par_iter()
        .flat_map(|(faults, seeds)| (0..seeds).into_par_iter().map(move |seed| (faults, seed)))
        .for_each(|(faults, seed)| {
            seeded::run(faults, seed, 0).unwrap_or_else(|failure| panic!("seed {seed} of {faults:?}: {failure}"));
        });
}

#[test]
#[ignore = "long"]
fn faults_may_pass_beside_a_store_with_real_delays() {
    (0..150).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults slow-store";
        seeded::run(Faults::SlowStore, seed, 0)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

/// Any failure but a long wait fails it. One seed in twenty has one, so all of these may pass. It was two in five.
#[test]
#[ignore = "long"]
fn known_bug_505_one_fault_at_a_time_keeps_the_time_promises_beside_a_store_with_real_delays() {
    let is_late = |&seed: &u64| {
        let Err(failure) = seeded::run(Faults::SingleSlowStore, seed, 0).map_err(|it| it.to_string()) else {
            return false;
        };
        let waits = ["too slow: ", "broken: no write to a range with a majority waits"];
        assert!(waits.iter().any(|wait| failure.starts_with(wait)), "seed {seed}: {failure}");
        true
    };
    let late: Vec<u64> = (0..40).into_par_iter().filter(is_late).collect();
    assert!(late.len() <= 8, "calls waited too long under the seeds {late:?}");
}

/// Plays a seed that showed an open bug when it was chosen. Any change of timing deals it afresh, so a pass fails nothing.
fn seed_may_fail_with(expected: &[&str], faults: Faults, seed: u64) {
    if let Err(failure) = seeded::run(faults, seed, 0).map_err(|it| it.to_string()) {
        assert!(expected.iter().any(|it| failure.contains(it)), "seed {seed} of {faults:?}: {failure}");
    }
}

#[test]
#[ignore = "long"]
fn known_bug_505_no_seed_is_late_beside_a_store_with_real_delays() {
    let waits = ["too slow: ", "broken: no write to a range with a majority waits"];
    seed_may_fail_with(&waits, Faults::SingleSlowStore, 70_000_142);
}

#[test]
#[ignore = "long"]
fn known_bug_2502_a_restored_shard_outlasts_its_first_machine_once_three_are_named() {
    seed_may_fail_with(&["keeps an orphan"], Faults::Disaster, 91_000_561);
}

#[test]
#[ignore = "long"]
fn known_bug_2750_a_hold_lasts_its_lifetime_though_some_clocks_leap_before_the_others() {
    seed_may_fail_with(&["spent money that was held"], Faults::Leaps, 120_000_437);
}

#[test]
#[ignore = "long"]
fn known_bug_2751_a_salvage_rebuilds_a_holds_captures_in_their_order() {
    seed_may_fail_with(&["captured a part of a hold twice"], Faults::UnarchivedSalvage, 120_000_565);
}

#[test]
#[ignore = "long"]
fn known_bug_2752_a_rebuilt_closing_of_several_pockets_can_be_sent_again() {
    seed_may_fail_with(&["has reported a payment that it has not made"], Faults::MisdatedSalvage, 120_000_716);
}

/// Bug 2641.
#[test]
fn no_cut_names_a_time_to_come_though_the_nodes_clocks_leap() {
    seeded::run(Faults::WitnessedLeaps, 83, 0).unwrap_or_else(|failure| panic!("{failure}"));
}

/// Bug 2503.
#[test]
fn no_cut_has_a_record_from_after_its_time_though_it_falls_after_a_seal() {
    seeded::run(Faults::Salvage, 91_000_609, 0).unwrap_or_else(|failure| panic!("{failure}"));
}

#[test]
#[ignore = "long"]
fn volumes_may_be_mounted_late_and_moved() {
    // The last once failed.
    (0..150).into_par_iter().chain([1115]).for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults volumes";
        seeded::run(Faults::Volumes, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn a_disk_may_return_to_a_witness_that_cannot_see_that_it_was_away() {
    (0..60).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults clones";
        seeded::run(Faults::Clones, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn damage_to_a_last_sync_is_never_trusted_unawares() {
    (0..40).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults broken-logs";
        seeded::run(Faults::BrokenLogs, seed, 0)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn nodes_may_stall_and_lose_packets() {
    (0..40).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults slow";
        seeded::run(Faults::Slow, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn a_minority_of_wrong_clocks_and_old_packets_date_nothing_early() {
    // The last six once failed.
    (0..40).into_par_iter().chain([140, 279, 1311, 1940, 2588, 10328]).for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults clocks";
        seeded::run(Faults::Clocks, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn clocks_that_leap_in_turn_get_no_overdue_hold_captured() {
    // The last two once failed.
    (0..40).into_par_iter().chain([88, 147]).for_each(|seed| {
        for (faults, name) in [(Faults::Leaps, "leaps"), (Faults::WitnessedLeaps, "witnessed-leaps")] {
            let hint = format!("to see why: cargo run --release -p sim -- trace --faults {name}");
            seeded::run(faults, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
        }
    });
}

#[test]
#[ignore = "long"]
fn backups_are_taken_and_restored_under_faults() {
    (0..100).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults disaster";
        seeded::run(Faults::Disaster, seed, 0)
            .unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn a_fence_stops_the_old_cluster_for_good() {
    (0..30).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults fence";
        seeded::run(Faults::Fence, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn a_cluster_is_upgraded_under_faults() {
    let run = |seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults upgrade";
        seeded::run(Faults::Upgrade, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"))
    };
    let upgraded = (0..40).into_par_iter().map(run).filter(|report| report.is_upgraded).count();
    assert!(upgraded >= 20, "only {upgraded} of 40 runs reached the new format");
}

#[test]
#[ignore = "long"]
fn a_confirmed_edit_of_the_policy_outlasts_faults_without_gossip() {
    (0..40).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults orders";
        seeded::run(Faults::Orders, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn shards_are_rebuilt_from_their_survivors_with_nothing_lost() {
    let run = |seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults rebuild";
        seeded::run(Faults::Rebuild, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"))
    };
    let ends: Vec<_> = (0..100).into_par_iter().map(|seed| run(seed).rebuilds).collect();
    let count = |end| ends.iter().filter(|ends| ends.contains(&end)).count();
    let (done, late) = (count(RebuildProgress::Done), count(RebuildProgress::Refused(Incomplete::Late)));
    assert!(done >= 50 && late >= 5, "of 100 runs, {done} rebuilt a shard and {late} refused a late survivor");
}

#[test]
#[ignore = "long"]
fn what_was_confirmed_outlasts_a_reverted_machine_or_zone() {
    (0..40).into_par_iter().for_each(|seed| {
        let hint = "to see why: cargo run --release -p sim -- trace --faults reverts";
        seeded::run(Faults::Reverts, seed, 0).unwrap_or_else(|failure| panic!("seed {seed}: {failure}\n{hint} {seed}"));
    });
}

#[test]
#[ignore = "long"]
fn idle_machines_and_survivors_may_be_restored_with_their_memory() {
    (0..30).into_par_iter().for_each(|seed| {
        for faults in [Faults::RestoredSleepers, Faults::RestoredSurvivor] {
            seeded::run(faults, seed, 0).unwrap_or_else(|failure| panic!("seed {seed} of {faults:?}: {failure}"));
        }
    });
}

#[test]
fn every_seed_that_ever_failed_passes() {
    let lines = include_str!("../failed-seeds.txt").lines().map(|line| line.split('#').next().unwrap_or_default());
    let seeds: Vec<u64> = lines.flat_map(str::split_whitespace).map(|seed| seed.parse().expect("a seed")).collect();
    seeds.into_par_iter().for_each(|seed| _ = run(seed));
}

#[test]
#[ignore = "long"]
fn a_seed_replays_exactly_in_another_process() {
    for seed in 0..4 {
        let trace = || Command::new(env!("CARGO_BIN_EXE_sim")).args(["trace", &seed.to_string()]).output().unwrap();
        let (first, second) = (trace().stdout, trace().stdout);
        assert!(first == second, "seed {seed} left two different traces");
        let ending = format!("passed, with fingerprint {:016x}\n", run(seed).fingerprint);
        assert!(first.ends_with(ending.as_bytes()), "seed {seed} ran differently in this process");
    }
}
