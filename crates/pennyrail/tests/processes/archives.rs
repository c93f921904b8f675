//! Machines that were given another archive than their cluster's.

use std::{fs, path::Path, thread, time::Duration};

use client::Client;
use ledger::Prefix;
use server::local::Process;
use wire::{NodeStatus, Role};

use crate::{
    backups::archive,
    harness::{Bench, TEST_TIMEOUT, eventually, wallet},
};

fn set_folder(node: &mut Process, flag: &str, folder: &Path) {
    let at = node.command.iter().position(|word| word == flag).unwrap();
    node.command[at + 1] = folder.display().to_string();
}

/// A rehearsal's machines get the live ledger's kit, which has its credentials and its addresses.
#[test]
fn an_empty_node_joins_only_the_cluster_that_its_archive_belongs_to() {
    let (live, mut rehearsal) = (Bench::start(1), Bench::start(1));
    let (own_archive, unclaimed) = (archive(&rehearsal), rehearsal.dir.path().join("unclaimed"));
    let node = &mut rehearsal.cluster.nodes[0];
    node.wipe().unwrap();
    set_folder(node, "--credentials", &live.cluster.authority.node());
    let at = node.command.iter().position(|word| word == "--cluster").unwrap();
    node.command.splice(at..at + 2, ["--join".into(), live.cluster.nodes[0].addr.to_string()]);
    let has_joined = || live.cluster.statuses()[0].known_nodes > 1;

    // It is started before the restore has claimed its archive.
    set_folder(node, "--archive", &unclaimed);
    node.start().unwrap();
    let log = node.log.clone();
    eventually(|| fs::read_to_string(&log).unwrap().contains("a folder that all the machines share").then_some(()));
    assert!(!has_joined(), "a node has joined though its archive belongs to nobody");

    fs::copy(own_archive.join("cluster"), unclaimed.join("staged")).unwrap();
    fs::rename(unclaimed.join("staged"), unclaimed.join("cluster")).unwrap();
    let death = eventually(|| {
        assert!(!has_joined(), "a node has joined though its archive is another cluster's");
        node.died()
    });
    assert!(death.contains("this node's archive belongs to another cluster"), "{death}");

    set_folder(node, "--archive", &archive(&live));
    node.start().unwrap();
    eventually(|| has_joined().then_some(()));
}

#[test]
fn a_member_that_is_given_another_clusters_archive_takes_no_replica() {
    let (mut bench, other) = (Bench::start(3), Bench::start(1));
    let restart = |bench: &mut Bench, archive: &Path| {
        bench.cluster.nodes[2].kill();
        set_folder(&mut bench.cluster.nodes[2], "--archive", archive);
        bench.cluster.nodes[2].start().unwrap();
    };
    restart(&mut bench, &archive(&other));
    bench.await_archive_failure(2);
    bench.pay(1);
    let split = bench.runtime.block_on(bench.client.with_timeout(Duration::from_secs(3)).split(Prefix::ROOT));
    assert!(bench.cluster.nodes.iter().all(|node| node.remote().status().unwrap().replicas.len() == 1), "{split:?}");

    let own = archive(&bench);
    restart(&mut bench, &own);
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
}

#[test]
fn members_that_start_while_no_archive_answers_take_replicas_only_once_they_have_found_their_own() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    let (own, other) = (archive(&bench), bench.dir.path().join("unmounted"));
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    fs::rename(&own, bench.dir.path().join("away")).unwrap();
    set_folder(&mut bench.cluster.nodes[2], "--archive", &other);
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    bench.await_archive_failure(2);
    bench.pay(1);
    let split = bench.runtime.block_on(bench.client.with_timeout(Duration::from_secs(2)).split(Prefix::ROOT));
    assert_eq!(bench.cluster.nodes[2].remote().status().unwrap().replicas.len(), 1, "{split:?}");

    fs::rename(bench.dir.path().join("away"), &own).unwrap();
    bench.cluster.nodes[2].kill();
    set_folder(&mut bench.cluster.nodes[2], "--archive", &own);
    bench.cluster.nodes[2].start().unwrap();
    bench.cluster.split_to(2, TEST_TIMEOUT).unwrap();
}

#[test]
fn nodes_that_do_not_share_the_archive_say_so_and_nothing_is_forgotten() {
    let mut bench = Bench::start(3);
    // If n2 and n3 outlived n1, they would record it as out. The shard would then wait for n2, which is killed below (bug 2504).
    bench.await_every_replica();
    [1, 2, 0].into_iter().for_each(|node| bench.cluster.nodes[node].pause().unwrap());
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    for (index, node) in bench.cluster.nodes.iter_mut().enumerate() {
        let flag = node.command.iter().position(|word| word == "--archive").unwrap();
        node.command[flag + 1] += &"-own".repeat(index);
        node.command.extend(["--retry-window".into(), "60ms".into()]);
        node.start().unwrap();
    }
    for node in &bench.cluster.nodes[1..] {
        eventually(|| {
            fs::read_to_string(&node.log).unwrap().contains("a folder that all the machines share").then_some(())
        });
    }

    // The founder does find the archive, and must still not write to it. It leads, since no other node finds that.
    bench.cluster.nodes[1].kill();
    bench.pay(10);
    bench.cluster.nodes[1].start().unwrap();
    bench.await_every_replica();
    bench.cluster.nodes[2].kill();
    bench.pay(10);
    thread::sleep(Duration::from_millis(500));
    let founder = &bench.cluster.statuses()[0];
    assert_eq!((founder.archive.fails(), founder.replicas[0].role), (false, Role::Leader));
    assert!(founder.replicas[0].unarchived >= 40);

    // Given the founder's folder, they archive all that they have kept, and any of them can read it.
    for node in &mut bench.cluster.nodes[1..] {
        node.kill();
        node.command.iter_mut().for_each(|word| *word = word.trim_end_matches("-own").into());
        node.start().unwrap();
    }
    let is_forgotten = |status: &NodeStatus| status.replicas.iter().all(|replica| replica.records == 0);
    eventually(|| Some(bench.cluster.statuses()).filter(|all| all.len() == 3 && all.iter().all(is_forgotten)));
    bench.await_every_replica();
    bench.cluster.nodes[0].kill();
    let page = bench.runtime.block_on(bench.client.statement(wallet(), 100, None)).unwrap().unwrap();
    assert!(page.entries.iter().map(|record| record.entry().unwrap().balance).eq((1..=20).rev()));
}

#[test]
fn a_backup_is_taken_by_another_node_if_the_one_that_is_asked_cannot_reach_the_archive() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    let (statuses, unmounted) = (bench.cluster.statuses(), bench.dir.path().join("unmounted"));
    let follows = |status: &NodeStatus| status.replicas.iter().all(|replica| replica.role != Role::Leader);
    let follower = statuses.into_iter().find(follows).unwrap().addr;
    let node = bench.cluster.nodes.iter_mut().find(|node| node.addr == follower).unwrap();
    node.kill();
    set_folder(node, "--archive", &unmounted);
    node.start().unwrap();
    eventually(|| node.remote().status().ok().filter(|it| it.archive.fails())?.archive.trouble().map(String::from));
    // A node that its leader does not hear would be passed over anyway.
    let is_heard =
        |status: &NodeStatus| status.replicas.iter().any(|it| it.role == Role::Leader && it.missing.is_empty());
    eventually(|| bench.cluster.statuses().iter().any(is_heard).then_some(()));
    // Each client is new, so that it knows only this node at first.
    for _ in 0..3 {
        let backup = async {
            let client = Client::new(vec![follower.clone()], bench.cluster.admin.clone()).with_timeout(TEST_TIMEOUT);
            client.backup(|_, _| {}).await
        };
        bench.runtime.block_on(backup).unwrap();
    }
}
