//! Seeds that are known to fail. A change to the nodes may move such a failure to other seeds, so look for those before
//! deleting a test here.

use rayon::prelude::*;
use sim::seeded::{self, Faults};

fn assert_all_pass(seeds: &[(Faults, u64)]) {
    let failure =
        |&(faults, seed): &(Faults, u64)| Some(format!("seed {seed}: {}", seeded::run(faults, seed, 0).err()?));
    let failures: Vec<String> = seeds.par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
#[ignore = "long"]
fn no_entry_is_dated_before_its_call() {
    assert_all_pass(&[
        (Faults::Clocks, 9_001_692),
        (Faults::Clocks, 9_003_023),
        (Faults::Clocks, 9_003_478),
        (Faults::Notices, 9_001_211),
        (Faults::Orders, 9_002_016),
    ]);
}

#[test]
#[ignore = "long"]
fn no_overdue_hold_is_captured() {
    assert_all_pass(&[(Faults::WitnessedLeaps, 9_000_917)]);
}

#[test]
#[ignore = "long"]
fn no_held_money_is_spent() {
    assert_all_pass(&[(Faults::Replicas, 9_004_330)]);
}

#[test]
#[ignore = "long"]
fn each_debit_of_a_restored_ledger_has_its_credit() {
    assert_all_pass(&[(Faults::Disaster, 9_003_122)]);
}
