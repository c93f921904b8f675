//! Runs the scripts in `scripts/`, whose README says how to read and write one.

mod cast;
mod cluster;
mod command;
mod faults;
mod many_seeds;
mod old_rosters;
mod story;
mod theatre;

use std::{error::Error, ops::Range, path::Path, time::Duration};

use check::{Outage, Time};
use goldenscript::Context;
use ledger::Prefix;
use node::Limits;
use rayon::prelude::*;
use test_each_file::test_each_path;

use self::{command::Command, theatre::Theatre};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

/// As long as a seeded run has for its records to reach the archive.
const ARCHIVED_WITHIN: Duration = Duration::from_secs(30);
/// For a script that sets `slice_records`. Some leave 70,000 records to steps so small that a shard archives 1,000 a second.
const ARCHIVED_IN_SMALL_STEPS_WITHIN: Duration = Duration::from_secs(120);

test_each_path! { in "crates/sim/scripts/hard-cases" as hard_cases => play ignore {
    "detours_on_slow_links" => "long",
    "giver_cut_off_with_a_large_seal" => "long",
} }
test_each_path! { in "crates/sim/scripts/traps" as traps => play }
test_each_path! { in "crates/sim/scripts/clocks" as clocks => play }
test_each_path! { in "crates/sim/scripts/disks" as disks => play }
test_each_path! { in "crates/sim/scripts/rebuild" as rebuild => play }
test_each_path! { in "crates/sim/scripts/nodes" as nodes => play ignore {
    "no_better_node" => "long",
    "outlier" => "long",
    "slow_for_another_reason" => "long",
    "slow_rise" => "long",
    "steep_dusk" => "long",
    "steep_dusk_with_a_threshold" => "long",
    "swamped" => "long",
    "swamped_in_a_full_cluster" => "long",
} }
test_each_path! { in "crates/sim/scripts/failover" as failover => play }
test_each_path! { in "crates/sim/scripts/slow" as slow => play ignore {
    "lossy_leader_over_tcp" => "long",
} }
test_each_path! { in "crates/sim/scripts/overload" as overload => play }
test_each_path! { in "crates/sim/scripts/beyond-the-fault-model" as beyond_the_fault_model => assert_forks }

/// The script is sound up to its last command, a second payment of the same money, at which its shard's history forks.
fn assert_forks(path: &Path) {
    let script = std::fs::read_to_string(path).unwrap();
    let line = 1 + script.lines().position(|line| line.starts_with("pay t2")).unwrap();
    for seed in 0..10 {
        let failure = goldenscript::generate(&mut Runner::new(seed), &script).unwrap_err().to_string();
        let has_forked = failure.contains("replicas differ") || failure.contains("two leaders");
        assert!(has_forked && failure.contains(&format!("line {line}")), "with seed {seed}: {failure}");
    }
}

#[test]
#[should_panic(expected = "fare: no answer yet")]
fn known_bug_52_a_shard_serves_after_a_power_cut_though_the_archive_is_away() {
    let script = include_str!("../../../scripts/known-bugs/power-cut-without-the-archive");
    assert_eq!(goldenscript::generate(&mut Runner::new(0), script).unwrap(), script);
}

#[test]
fn a_sealed_splits_new_group_is_repaired_after_a_power_cut() {
    let script = include_str!("../../../scripts/hard-cases/receiver-outlasts-its-first-members");
    let script =
        script.replace("heal hold\n", "heal hold\nunplug first\nunplug second\nunplug third\nheal unplug\nrun 15s\n");
    goldenscript::generate(&mut Runner::new(0), &script).unwrap();
}

/// Its repairs need log marks, and no other answer from the archive.
#[test]
fn a_new_group_whose_doubt_is_deferred_is_repaired_with_no_further_comparison() {
    let script = include_str!("../../../scripts/disks/replacements-inherit-a-new-groups-doubt");
    let script = script.replace("cut_archive all\n", "");
    play_under(0..1, &script.replace("destroy first\n", "discard_log_marks\ncut_archive all\ndestroy first\n"));
}

/// Plays it under seed 0, or under each of a range such as `SEEDS=0..50`.
fn play(script: &Path) {
    match crate::fixtures::chosen_seeds() {
        Some(seeds) => play_under(seeds, &std::fs::read_to_string(script).unwrap()),
        None => goldenscript::run(&mut Runner::new(0), script).unwrap(),
    }
}

/// Every line must be as written, under every seed. A failure names each seed's first line that is not.
fn play_under(seeds: Range<u64>, script: &str) {
    let failure = |seed| match goldenscript::generate(&mut Runner::new(seed), script) {
        Ok(output) if output == script => None,
        Ok(output) => {
            let same = output.lines().zip(script.lines()).take_while(|(found, written)| found == written).count();
            let [found, written] = [&output, script].map(|text| text.lines().nth(same).unwrap_or_default());
            Some(format!("seed {seed}, line {}: {found:?} instead of {written:?}", same + 1))
        }
        Err(failure) => Some(format!("seed {seed}, {failure}")),
    };
    let failures: Vec<String> = seeds.into_par_iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "it failed under {} seeds:\n{}", failures.len(), failures.join("\n"));
}

struct Runner {
    seed: u64,
    theatre: Option<Theatre>,
}

impl Runner {
    fn new(seed: u64) -> Runner {
        Runner { seed, theatre: None }
    }
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &Context) -> Result<String> {
        match &mut self.theatre {
            Some(theatre) => theatre.perform(command),
            None => Ok(self.theatre.insert(Theatre::open(command, self.seed)?)).map(|_| String::new()),
        }
    }

    /// Every script ends as a seeded run does. How long things take is for the script itself to say.
    fn end_script(&mut self) -> Result<()> {
        let always = Outage { prefix: Prefix::ROOT, from: Time(0), until: Time::NEVER, total: true };
        let world = &mut self.theatre.as_mut().ok_or("the script is empty")?.world;
        let has_small_steps = world.shape().limits.slice_records < Limits::default().slice_records;
        let within = if has_small_steps { ARCHIVED_IN_SMALL_STEPS_WITHIN } else { ARCHIVED_WITHIN };
        Ok(world
            .finish(vec![always])
            .and_then(|()| world.check_records(within))
            .map_err(|failure| failure.to_string())?)
    }
}

/// Bug 122. The giver can send to it, but does not know where it is.
#[test]
fn a_repaired_new_group_is_found_though_it_can_send_to_none_of_the_givers() {
    let script = include_str!("../../../scripts/many-seeds/repaired-receiver-is-found-by-the-givers-followers");
    let script = script.replace("cut spares head\ncut spares deputy\n", "cut spares givers\n");
    let output = goldenscript::generate(&mut Runner::new(0), &script).unwrap();
    assert!(output.contains("t1: committed"), "the split waits: {output}");
}
