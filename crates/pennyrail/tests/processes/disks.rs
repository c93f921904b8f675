//! Folders that are busy, foreign, wiped, full or without power.

use std::{fs, io, time::Duration};

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use server::local::Process;
use wire::{DiskId, Role};

use crate::harness::{Bench, assert_fails, eventually, run};

/// Waits until the node votes again, on a disk that is not `old`, and `/readyz` says that another may go.
fn wait_for_new_voter(bench: &Bench, node: usize, old: DiskId) {
    eventually(|| {
        let status = bench.cluster.nodes[node].remote().status().ok().filter(|status| status.disk != old)?;
        let replica = status.replicas.iter().find(|replica| matches!(replica.role, Role::Follower | Role::Leader))?;
        replica.roster.voters.iter().all(|voter| voter.disk != old).then_some(())
    });
    eventually(|| (bench.http(node, &bench.cluster.admin, "GET /readyz", "").0 == 200).then_some(()));
}

#[test]
fn a_folder_or_port_in_use_is_refused_and_its_node_goes_on() {
    let bench = Bench::start(1);
    let node = &bench.cluster.nodes[0];
    assert_fails(&run(&node.command[1..]), "is in use by another process");
    let other = bench.dir.path().join("other");
    let taken = run(["node", "--data", other.to_str().unwrap(), "--listen", node.addr.as_str()]);
    assert_fails(&taken, "give --listen another");
    bench.pay(1);
}

#[test]
fn a_used_folder_is_not_founded_again() {
    let mut bench = Bench::start(1);
    bench.pay(3);
    bench.cluster.nodes[0].kill();
    assert_fails(&run(["init", "--data", bench.cluster.nodes[0].data.to_str().unwrap()]), "has been used before");
    bench.cluster.nodes[0].start().unwrap();
    assert_eq!(bench.balance(), 3);
}

#[test]
#[ignore = "long"]
fn a_folder_of_another_cluster_is_refused() {
    let (mut ours, mut theirs) = (Bench::start(1), Bench::start(1));
    theirs.pay(2);
    theirs.cluster.nodes[0].kill();

    // It asks to join us from where it is, and has even been given our credentials.
    let mut command = theirs.cluster.nodes[0].command.clone();
    let flag = command.iter().position(|word| word == "--credentials").unwrap();
    command[flag + 1] = ours.cluster.authority.node().display().to_string();
    command.extend(["--join".into(), ours.cluster.nodes[0].addr.to_string()]);
    assert_fails(&run(&command[1..]), "another cluster");
    assert_eq!(ours.balance(), 0);

    // It is put in the place of one of our folders.
    ours.cluster.nodes[0].wipe().unwrap();
    fs::rename(&theirs.cluster.nodes[0].data, &ours.cluster.nodes[0].data).unwrap();
    assert_fails(&run(&ours.cluster.nodes[0].command[1..]), "belongs to another cluster");

    fs::rename(&ours.cluster.nodes[0].data, &theirs.cluster.nodes[0].data).unwrap();
    theirs.cluster.nodes[0].start().unwrap();
    assert_eq!(theirs.balance(), 2);
}

#[test]
#[ignore = "long"]
fn the_wiped_founder_waits_for_the_others_and_joins_them() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    let old = bench.cluster.nodes[0].remote().status().unwrap().disk;
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes[0].wipe().unwrap();
    bench.cluster.nodes[0].start().unwrap();
    assert!(!bench.is_readable());
    let alone = eventually(|| bench.cluster.nodes[0].remote().status().ok());
    assert_eq!((alone.cluster_config, alone.replicas.len()), (None, 0));

    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    wait_for_new_voter(&bench, 0, old);
    bench.cluster.nodes[1].kill();
    assert_eq!(bench.balance(), 5);
}

#[test]
#[ignore = "long"]
fn a_repair_waits_until_the_empty_node_has_the_memory_for_the_shard() {
    let mut bench = Bench::start(3);
    let old = bench.cluster.nodes[1].remote().status().unwrap().disk;
    let start_empty = |bench: &mut Bench, memory: &str| {
        let node = &mut bench.cluster.nodes[1];
        node.wipe().unwrap();
        let flag = node.command.iter().position(|word| word == "--memory").unwrap();
        node.command[flag + 1] = memory.into();
        node.start().unwrap();
    };
    // That is enough for one account.
    start_empty(&mut bench, "128B");
    eventually(|| bench.cluster.nodes[1].remote().status().ok()?.cluster_config);
    std::thread::sleep(Duration::from_secs(2));
    bench.pay(5);
    assert_eq!(bench.cluster.nodes[1].remote().status().unwrap().replicas, []);
    start_empty(&mut bench, "1GiB");
    wait_for_new_voter(&bench, 1, old);
}

#[test]
fn a_damaged_folder_is_set_aside_and_its_node_joins_anew() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    let node = &mut bench.cluster.nodes[1];
    let old = node.remote().status().unwrap().disk;
    node.kill();
    let mut segment = fs::read(node.data.join("log-00000001")).unwrap();
    segment[90] ^= 1;
    fs::write(node.data.join("log-00000001"), &segment).unwrap();
    node.start().unwrap();
    wait_for_new_voter(&bench, 1, old);
    assert_eq!(fs::read(bench.cluster.nodes[1].data.join("rejected-1/log-00000001")).unwrap(), segment);
    bench.cluster.nodes[0].kill();
    assert_eq!(bench.balance(), 5);
}

#[test]
#[ignore = "long"]
fn a_failed_write_stops_the_node_and_loses_nothing_acknowledged() {
    let mut bench = Bench::start(1);
    // In blocks of 512 bytes: room for the first few segments, and not for the next.
    let mut limited = bench.limit("-f 2048");
    let (mut sent, mut acknowledged) = (0, 0);
    while limited.0.try_wait().unwrap().is_none() {
        sent += 1000;
        acknowledged += bench.pay_within(1000, Duration::from_secs(2)).iter().flatten().count() as u64;
    }
    assert_eq!(limited.0.wait().unwrap().code(), Some(1));
    assert!(io::read_to_string(limited.0.stderr.take().unwrap()).unwrap().contains("free some space"));
    bench.cluster.nodes[0].start().unwrap();
    assert!(acknowledged > 0 && (acknowledged..=sent).contains(&bench.balance()));
}

#[test]
fn a_node_that_can_open_no_file_waits_until_it_can() {
    let mut bench = Bench::start(1);
    let mut limited = bench.limit("-n 256");
    bench.pay(1);
    let node = Some(Pid::from_child(&limited.0));
    let allow = |files| prlimit(node, Resource::Nofile, Rlimit { current: Some(files), maximum: Some(256) });
    // Those below it are all in use. With none at all, the kernel would refuse to poll.
    allow(4).unwrap();
    // Enough to need new segments. Payments may wait for them.
    _ = (0..50).all(|_| bench.pay_within(1000, Duration::from_secs(5)).iter().all(Result::is_ok));
    assert!(limited.0.try_wait().unwrap().is_none(), "the node has stopped");
    allow(256).unwrap();
    bench.pay(1000);
}

#[test]
#[ignore = "long"]
fn after_a_power_cut_the_cluster_comes_back_by_itself() {
    let mut bench = Bench::start(3);
    for round in 1..=3 {
        bench.pay(5);
        bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
        bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
        assert_eq!(bench.balance(), 5 * round);
    }
}

#[test]
#[ignore = "long"]
fn after_a_power_cut_that_a_voter_does_not_survive_it_waits_for_trust() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    let lost = bench.leader();
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    let survivors = [(lost + 1) % 3, (lost + 2) % 3];
    survivors.iter().for_each(|&node| bench.cluster.nodes[node].start().unwrap());
    assert!(!bench.is_readable());

    let trust = bench.run_as_nodes([
        "trust",
        "--lost",
        &bench.cluster.nodes[lost].name,
        "--node",
        bench.cluster.nodes[survivors[0]].addr.as_str(),
    ]);
    assert!(trust.status.success(), "{trust:?}");
    bench.pay(1);
    assert_eq!(bench.balance(), 6);
}

/// Waits until the node answers, and every replica on it is vouched for.
fn wait_until_vouched(node: &Process) {
    eventually(|| node.remote().status().ok()?.replicas.iter().all(|replica| replica.vouched).then_some(()));
}

fn assert_none_set_aside(bench: &Bench) {
    bench.cluster.nodes.iter().for_each(|node| assert!(!node.data.join("rejected-1").exists(), "{}", node.name));
}

/// Renaming stands in for mounting.
#[test]
fn two_nodes_that_started_before_their_volumes_were_mounted_serve_once_restarted() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    for node in &bench.cluster.nodes[..2] {
        fs::rename(&node.data, node.data.with_extension("volume")).unwrap();
    }
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    eventually(|| {
        String::from_utf8(bench.run_as_nodes(["status", "--json"]).stdout).ok().filter(|it| it.contains("disks_lost"))
    });

    for node in &mut bench.cluster.nodes[..2] {
        fs::rename(&node.data, node.data.with_extension("hidden")).unwrap();
        fs::rename(node.data.with_extension("volume"), &node.data).unwrap();
        node.stop().and_then(|_| node.start()).unwrap();
        eventually(|| node.remote().status().ok());
    }
    assert_none_set_aside(&bench);
    bench.pay(1);
    assert_eq!(bench.balance(), 6);
}

/// As in containers, every node finds its own folder at one path, and all are given one folder for their witnesses.
#[test]
fn nodes_with_the_same_path_and_witness_folder_are_each_vouched_for_after_a_restart() {
    let mut bench = Bench::start(3);
    bench.pay(5);
    let (inner, witnesses) = (bench.dir.path().join("inner"), tempfile::tempdir().unwrap());
    for node in &mut bench.cluster.nodes {
        let flag = node.command.iter().position(|word| word == "--data").unwrap();
        node.command[flag + 1] = inner.display().to_string();
        node.command.extend(["--witness-dir".into(), witnesses.path().display().to_string()]);
    }
    let restart = |nodes: &mut [Process], count: usize| {
        nodes.iter_mut().for_each(Process::kill);
        for node in &mut nodes[..count] {
            fs::rename(&node.data, &inner).unwrap();
            node.start().unwrap();
            eventually(|| node.remote().status().ok());
            fs::rename(&inner, &node.data).unwrap();
        }
    };
    restart(&mut bench.cluster.nodes, 3);
    assert_none_set_aside(&bench);
    bench.pay(1);
    bench.cluster.nodes.iter().for_each(wait_until_vouched);
    bench.pay(1);

    // Two can elect a leader only if both are vouched for.
    restart(&mut bench.cluster.nodes, 2);
    assert_none_set_aside(&bench);
    assert_eq!(bench.balance(), 7);
}

#[test]
#[ignore = "long"]
fn status_warns_while_the_disk_has_no_room_for_a_second_copy_of_the_folder() {
    let bench = Bench::start(1);
    let folder = &bench.cluster.nodes[0].data;
    let disk = rustix::fs::statvfs(folder).unwrap();
    // The file is sparse, so no other test runs out of room.
    fs::File::create(folder.join("large")).unwrap().set_len(disk.f_blocks * disk.f_frsize).unwrap();
    crate::status::expect(&bench, &["disk_nearly_full"]);
    fs::remove_file(folder.join("large")).unwrap();
    crate::status::expect(&bench, &[]);
}
