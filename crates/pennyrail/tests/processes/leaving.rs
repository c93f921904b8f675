//! `pennyrail leave`.

use std::{fs::File, os::unix::fs::OpenOptionsExt};

use wire::Condition;

use crate::harness::{Bench, assert_fails, eventually, run};

#[test]
#[ignore = "long"]
fn every_node_of_a_shard_leaves_and_is_destroyed_in_either_format() {
    for mut bench in [Bench::start_with(6, true), Bench::start_before_the_upgrade(6)] {
        bench.pay(10);
        let (balance, statuses) = (bench.balance(), bench.cluster.statuses());
        let holders = Vec::from_iter((0..6).filter(|&node| !statuses[node].replicas.is_empty()));
        let leaving =
            Vec::from_iter(holders.iter().map(|&it| bench.cluster.nodes[it].leave_command().spawn().unwrap()));
        for (node, mut leave) in holders.into_iter().zip(leaving) {
            assert!(leave.wait().unwrap().success());
            bench.cluster.nodes[node].wipe().unwrap();
        }
        assert_eq!(bench.balance(), balance);
        bench.pay(10);
    }
}

#[test]
#[ignore = "long"]
fn leave_fails_while_there_is_no_room_and_its_notice_stands_until_it_is_undone() {
    let mut bench = Bench::start(3);
    let node = &mut bench.cluster.nodes[1];
    assert_fails(&node.leave_command().arg("--timeout=3s").output().unwrap(), "no other machine can take its place");
    node.kill();
    node.start().unwrap();
    assert_eq!(eventually(|| node.remote().status().ok()).condition, Condition::Leaving);
    assert!(node.leave_command().arg("--undo").status().unwrap().success());
    eventually(|| node.remote().status().ok().filter(|status| status.condition != Condition::Leaving));
    bench.pay(10);
}

#[test]
fn leave_refuses_a_folder_that_does_not_exist() {
    let dir = tempfile::tempdir().unwrap();
    assert_fails(&run(["leave", "--data", dir.path().join("n1").to_str().unwrap()]), "cannot use the data folder");
}

#[test]
fn undoing_a_notice_can_be_repeated_in_a_nodes_folder_and_fails_in_any_other() {
    let bench = Bench::start(1);
    assert_fails(&run(["leave", "--undo", "--data", bench.dir.path().to_str().unwrap()]), "no node has run on it");
    assert!(bench.cluster.nodes[0].leave_command().arg("--undo").status().unwrap().success());
}

/// So it is after root has run `leave` with a strict umask.
#[test]
fn a_node_starts_with_a_notice_that_it_may_not_read() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let data = node.command.iter().skip_while(|word| *word != "--data").nth(1).unwrap();
    File::options().write(true).create_new(true).mode(0o000).open(format!("{data}/leaving")).unwrap();
    if rustix::process::geteuid().is_root() {
        node.command.splice(..0, ["setpriv", "--bounding-set=-dac_override,-dac_read_search"].map(String::from));
    }
    node.start().unwrap();
    assert_eq!(eventually(|| node.remote().status().ok()).condition, Condition::Leaving);
}
