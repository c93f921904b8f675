//! `trust` after a power cut: what it takes, and what becomes of the disks that it gives up.

use std::{fs, path::PathBuf};

use crate::harness::{Bench, assert_fails, eventually};

/// A payment of 5 is confirmed on n1 and n2 alone, and then all three nodes lose power.
fn cut_the_power_after_a_payment() -> Bench {
    let mut bench = Bench::start(3);
    bench.cluster.nodes[2].kill();
    bench.pay(5);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench
}

fn segments(bench: &Bench, node: usize) -> Vec<PathBuf> {
    let files = fs::read_dir(&bench.cluster.nodes[node].data).unwrap().map(|file| file.unwrap().path());
    let mut segments = Vec::from_iter(files.filter(|it| it.file_name().unwrap().to_string_lossy().starts_with("log-")));
    segments.sort();
    segments
}

#[test]
#[ignore = "long"]
fn trust_passes_over_a_log_whose_last_sync_reads_as_zeros() {
    let mut bench = cut_the_power_after_a_payment();
    for segment in segments(&bench, 1).into_iter().rev() {
        // Each sync begins a block with the salt, which is in the segment's label.
        let mut bytes = fs::read(&segment).unwrap();
        if let Some(block) = bytes.chunks(4096).rposition(|block| block.starts_with(&bytes[32..40])) {
            bytes[block * 4096..].fill(0);
            fs::write(segment, bytes).unwrap();
            break;
        }
    }
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    assert!(!bench.is_readable());
    assert!(bench.cluster.nodes[1].remote().status().unwrap().replicas[0].has_broken_log());
    assert!(bench.trust(&["--lost=n1"]).status.success());
    assert!(!bench.is_readable());

    // Nothing was revived, so n1 was not given up.
    bench.cluster.nodes[0].start().unwrap();
    assert_eq!(bench.balance(), 5);
}

#[test]
#[ignore = "long"]
fn trust_must_name_the_missing_disk_whose_node_then_stops_until_the_disk_is_taken_back() {
    let mut bench = cut_the_power_after_a_payment();
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.start().unwrap());
    assert!(!bench.is_readable());
    let seed = bench.cluster.nodes[1].addr.to_string();
    assert_fails(&bench.run(["trust", "--lost=n1", "--node", &seed]), "the nodes' secret");
    assert_fails(&bench.trust(&[]), "`--lost n1`");
    assert_fails(&bench.trust(&["--lost=n2"]), "`--lost n1`");
    assert!(bench.cluster.statuses().iter().flat_map(|node| &node.replicas).all(|replica| !replica.vouched));
    assert!(bench.trust(&["--lost=n1"]).status.success());
    assert_eq!(bench.balance(), 5);

    let node = &mut bench.cluster.nodes[0];
    node.start().unwrap();
    let said = eventually(|| node.died());
    let (_, disk) = said.split_once("--take-back ").unwrap_or_else(|| panic!("{said}"));
    node.command.extend(["--take-back".into(), disk[..16].into()]);
    node.start().unwrap();
    bench.leader();
}
