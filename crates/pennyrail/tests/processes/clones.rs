//! Machines that were made from another's image, and so never joined as empty nodes do.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
    time::Duration,
};

use server::local::{Process, reserve_any};
use wire::{Addr, ReplicaStatus};

use crate::{
    harness::{Bench, Running, eventually},
    rollback::wait_until_archived,
};

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").arg(from).arg(to).status().unwrap().success());
}

fn back_up(node: &mut Process) {
    node.kill();
    copy(&node.data, &node.data.with_extension("old"));
    node.start().unwrap();
}

/// Starts a node on a copy of the original's backup, at this port and the next.
fn start_clone(original: &Process, name: &str, port: u16) -> Running {
    let (mut command, data) = (original.command.clone(), original.data.with_file_name(name));
    copy(&original.data.with_extension("old"), &data);
    let (listen, http) = (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
    let flags =
        [("data", data.to_str().unwrap()), ("name", name), ("machine", name), ("listen", &listen), ("http", &http)];
    for (flag, value) in flags {
        let at = command.iter().position(|word| *word == format!("--{flag}")).unwrap();
        command[at + 1] = value.into();
    }
    let witnesses = data.with_extension("witness");
    fs::create_dir(&witnesses).unwrap();
    let mut node = Command::new(&command[0]);
    Running::spawn(node.args(&command[1..]).arg("--witness-dir").arg(witnesses).stderr(Stdio::null()))
}

/// Drains the node, and waits until `count` of the first four hold a replica, each with a settled roster that lacks it.
fn drain(bench: &Bench, node: usize, count: usize) {
    let Process { name, addr, .. } = &bench.cluster.nodes[node];
    eventually(|| bench.run(["drain", name]).status.success().then_some(()));
    await_roster(bench, addr, count);
}

fn await_roster(bench: &Bench, without: &Addr, count: usize) {
    let has_moved = |it: &ReplicaStatus| !it.roster.is_changing() && it.roster.members().all(|it| it.addr != *without);
    eventually(|| {
        let replicas = Vec::from_iter(bench.cluster.statuses().into_iter().flat_map(|node| node.replicas));
        (replicas.len() == count && replicas.iter().all(has_moved)).then_some(())
    });
}

/// After the power cut, a sleeper and an old copy look like two sound replicas whose third has been lost. No node that is up
/// has heard of the clones, which hold the shard now, and the archive has no later mark.
#[test]
#[ignore = "long"]
fn a_roster_that_was_left_behind_elects_nobody_though_only_clones_know_of_the_later_one() {
    let mut bench = Bench::start(4);
    let holds = |addr: &Addr| bench.cluster.statuses().iter().any(|it| it.addr == *addr && !it.replicas.is_empty());
    let spare = (0..4).find(|&node| !holds(&bench.cluster.nodes[node].addr)).unwrap();
    bench.cluster.nodes.swap(spare, 3);
    let [stayer, sleeper, leaver, spare] = [0, 1, 2, 3];
    back_up(&mut bench.cluster.nodes[spare]);
    drain(&bench, leaver, 3);
    wait_until_archived(&bench);
    bench.cluster.nodes[leaver].kill();
    back_up(&mut bench.cluster.nodes[stayer]);
    bench.balance();
    bench.await_every_replica();
    bench.cluster.nodes[sleeper].kill();

    let (port, _ports) = reserve_any(4).unwrap();
    let clones =
        [("c1", port), ("c2", port + 2)].map(|(name, port)| start_clone(&bench.cluster.nodes[spare], name, port));
    await_roster(&bench, &bench.cluster.nodes[sleeper].addr, 2);
    // The sleeper is on record as out. Until the archive has dropped that record, no voter can be drained.
    eventually(|| {
        let mut replicas = bench.cluster.statuses().into_iter().flat_map(|node| node.replicas);
        replicas.all(|it| it.missing.is_empty()).then_some(())
    });
    let (archive, away) = (bench.dir.path().join("archive"), bench.dir.path().join("away"));
    fs::rename(&archive, &away).unwrap();
    drain(&bench, spare, 1);
    bench.pay(5);

    drop(clones);
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    for node in [stayer, spare] {
        let node = &mut bench.cluster.nodes[node];
        node.wipe().unwrap();
        fs::rename(node.data.with_extension("old"), &node.data).unwrap();
    }
    fs::rename(away, archive).unwrap();
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    // A client that has seen later terms would not follow the old folders' redirects.
    bench.client = bench.client_with(&bench.cluster.admin);
    let outcome = bench.pay_within(1, Duration::from_secs(6)).remove(0);
    assert!(outcome.is_err(), "a roster that was left behind has confirmed a payment: {outcome:?}");
}
