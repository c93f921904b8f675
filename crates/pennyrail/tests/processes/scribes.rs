//! Scribes on real processes, as an operator sees them.

use serde_json::Value;

use crate::{
    harness::{Bench, eventually},
    zones::{ask, start},
};

/// The nodes that status names as the one shard's `replicas` or `scribes`.
fn named(bench: &Bench, part: &str) -> Vec<usize> {
    let names = ask(bench, "status")["shards"][0][part].as_array().cloned().unwrap_or_default();
    let place = |name: &Value| bench.cluster.nodes.iter().position(|node| *name == node.name).unwrap();
    names.iter().map(place).collect()
}

fn with_scribes() -> (Bench, Vec<usize>) {
    let bench = start(6);
    let scribes = eventually(|| Some(named(&bench, "scribes")).filter(|it| it.len() == 3));
    (bench, scribes)
}

#[test]
#[ignore = "long"]
fn a_shard_pays_without_its_leader_and_the_archive() {
    let (mut bench, _) = with_scribes();
    let (leader, before) = (bench.leader(), bench.balance());
    std::fs::rename(bench.dir.path().join("archive"), bench.dir.path().join("away")).unwrap();
    bench.cluster.nodes[leader].kill();
    bench.pay(20);
    assert_eq!(bench.balance(), before + 20);
}

#[test]
#[ignore = "long"]
fn a_shard_without_a_replica_and_two_scribes_says_so_and_serves_once_that_disk_is_given_up() {
    let (mut bench, scribes) = with_scribes();
    let lost = bench.leader();
    bench.pay(5);
    let before = bench.balance();
    [scribes[0], scribes[1], lost].into_iter().for_each(|node| bench.cluster.nodes[node].kill());
    let running = bench.cluster.nodes[scribes[2]].addr.as_str();
    let status = || String::from_utf8(bench.run_as_nodes(["status", "--json", "--node", running]).stdout).unwrap();
    eventually(|| status().contains("awaits_scribes").then_some(()));
    let name = bench.cluster.nodes[lost].name.clone();
    eventually(|| (bench.trust(&["--lost", &name]).status.success()).then_some(()));
    bench.pay(5);
    assert_eq!(bench.balance(), before + 5);
}

#[test]
#[ignore = "long"]
fn a_scribes_node_is_drained_or_released_only_once_it_is_no_scribe() {
    for command in ["drain", "release"] {
        let (bench, scribes) = with_scribes();
        let output = bench.run([command, &bench.cluster.nodes[scribes[0]].name]);
        assert!(output.status.success(), "{output:?}");
        assert!(!named(&bench, "scribes").contains(&scribes[0]), "after a {command} it is still a scribe");
    }
}
