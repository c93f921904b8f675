//! Scripts whose output is partly chance, so that one seed would pass or fail them by luck.

use std::time::Duration;

use rayon::prelude::*;

use crate::Runner;

/// Replicas leave a node only while it is strained, and that depends on who leads. So about one run in five ends a
/// single move short of the script's even spread. Every other line must be as written, under every seed.
#[test]
fn strained_nodes_share_their_replicas_evenly() {
    let script = include_str!("../../scripts/many-seeds/strain");
    let is_even = |&seed: &u64| {
        let output = goldenscript::generate(&mut Runner::new(seed), script).unwrap();
        assert_eq!(output.replace("[3, 2, 2, 2, 2, 1]", "[2, 2, 2, 2, 2, 2]"), script, "with seed {seed}");
        output == script
    };
    let even = (0..20).into_par_iter().filter(is_even).count();
    assert!(even >= 13, "the spread was even under only {even} seeds of 20");
}

/// Which shards split is partly chance. But the backlog must drain, whoever leads them.
#[test]
fn a_swamped_cluster_commits_everything_and_keeps_nobody_waiting_five_seconds() {
    let script = include_str!("../../scripts/nodes/swamped-in-a-full-cluster");
    (0..20).into_par_iter().for_each(|seed| {
        let mut runner = Runner::new(seed);
        let output = goldenscript::generate(&mut runner, script).unwrap();
        assert!(output.contains("flood: 72000 of 72000 committed"), "with seed {seed}: {output}");
        let world = runner.theatre.unwrap().world;
        let longest = world.calls().iter().filter_map(|call| Some(call.reply.as_ref()?.0 - call.start)).max().unwrap();
        assert!(longest < Duration::from_secs(5), "with seed {seed}, a call waited {longest:?}");
    });
}
