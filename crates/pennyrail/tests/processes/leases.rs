//! Leases on the fence, and restores that must wait for them.

use std::{
    fs,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    process::{Command, Output},
    time::{Duration, Instant},
};

use archive::{Archive, Fence, Location};
use server::local::{Cluster, Plan};
use tempfile::tempdir;

use crate::{
    backups::{archive, back_up, cluster_of, replace_from, said},
    faulty_disk::{self, Disk},
    harness::{Bench, PROGRAM, assert_fails, eventually, run},
};

const LEASE: Duration = Duration::from_secs(3);

pub fn fence(archive: &Path, args: &[&str]) -> Output {
    run(["fence", "--archive", archive.to_str().unwrap()].iter().chain(args))
}

/// The nodes are told of the place at their next start.
pub fn move_fence_to_a_third_place(bench: &mut Bench) {
    let place = bench.dir.path().join("fence").display().to_string();
    said(fence(&archive(bench), &["--move-to", &place]));
    bench.cluster.nodes.iter_mut().for_each(|node| node.command.extend(["--fence".into(), place.clone()]));
}

pub fn copy(folder: &Path) -> PathBuf {
    let copy = folder.with_extension("copy");
    assert!(Command::new("cp").arg("-a").args([folder, &copy]).status().unwrap().success());
    copy
}

pub fn await_finding(bench: &Bench, code: &str) {
    eventually(|| {
        String::from_utf8(bench.run_as_nodes(["status", "--json"]).stdout).ok().filter(|it| it.contains(code))
    });
}

pub fn pays(bench: &Bench) -> bool {
    bench.pay_within(1, Duration::from_secs(1))[0].is_ok()
}

/// Runs this command in the place of the first node's, and returns the one that it had.
pub fn switch(bench: &mut Bench, command: Vec<String>) -> Vec<String> {
    bench.cluster.nodes[0].kill();
    let previous = std::mem::replace(&mut bench.cluster.nodes[0].command, command);
    bench.cluster.nodes[0].start().unwrap();
    bench.client = bench.client_with(&bench.cluster.admin);
    previous
}

/// Restarts the first node with another `--archive`.
pub fn give_archive(bench: &mut Bench, folder: &Path) {
    let mut command = bench.cluster.nodes[0].command.clone();
    let at = command.iter().position(|word| word == "--archive").unwrap();
    command[at + 1] = folder.display().to_string();
    switch(bench, command);
}

pub fn cut_off_from_the_archive(bench: &mut Bench) {
    give_archive(bench, &bench.dir.path().join("archive-unmounted"));
}

#[test]
#[ignore = "long"]
fn a_replaced_cluster_that_cannot_reach_its_fence_has_stopped_paying_when_its_replacement_begins() {
    let mut bench = Bench::start_founded_with(1, "--lease=3s");
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    cut_off_from_the_archive(&mut bench);

    let (output, command) = replace_from(&archive(&bench), &bench, &name, &id, &new, &[]);
    assert!(said(output).contains("3s 300ms"));
    let (fenced, cut_off) = (Instant::now(), switch(&mut bench, command.clone()));
    await_finding(&bench, "the leases of the replaced cluster");
    // A restart does not end the wait.
    switch(&mut bench, command);
    bench.pay(1);
    assert!(fenced.elapsed() > LEASE);

    switch(&mut bench, cut_off);
    await_finding(&bench, "no_lease");
    assert!(!pays(&bench), "a replaced cluster has confirmed a payment");
}

#[test]
fn a_lease_outlasts_a_restart_but_not_a_reboot_and_the_log_warns_of_its_end() {
    let mut bench = Bench::start(1);
    bench.cluster.nodes[0].kill();
    fs::rename(archive(&bench), bench.dir.path().join("away")).unwrap();
    bench.cluster.nodes[0].start().unwrap();
    bench.pay(1);
    eventually(|| fs::read_to_string(&bench.cluster.nodes[0].log).ok().filter(|log| log.contains("payments stop in")));

    bench.cluster.nodes[0].lose_power().and_then(|()| bench.cluster.nodes[0].start()).unwrap();
    await_finding(&bench, "the fence cannot be read");
    assert_fails(&bench.run_as_nodes(["trust", "--without-archive"]), "no lease");
    assert!(!pays(&bench));
}

fn probes(bench: &Bench, node: usize) -> [u16; 2] {
    ["GET /servez", "GET /readyz"].map(|probe| bench.http(node, &bench.cluster.admin, probe, "").0)
}

#[test]
#[ignore = "long"]
fn voters_and_spares_fail_both_probes_while_no_node_has_a_lease() {
    let bench = Bench::start_founded_with(4, "--lease=3s");
    let await_probes = |code| (0..4).for_each(|node| eventually(|| (probes(&bench, node) == [code; 2]).then_some(())));
    await_probes(200);
    let (place, away) = (archive(&bench), bench.dir.path().join("away"));
    fs::rename(&place, &away).unwrap();
    std::thread::sleep(LEASE);
    (0..4).for_each(|node| assert_eq!(probes(&bench, node), [503; 2]));
    fs::rename(&away, &place).unwrap();
    await_probes(200);
    bench.pay(1);
}

/// Its lease has most of 15 minutes left, and it runs for three seconds to tell the others.
#[test]
#[ignore = "long"]
fn a_fenced_node_fails_the_load_balancers_probe_until_it_stops() {
    let mut bench = Bench::start(3);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    eventually(|| (probes(&bench, 0) == [200; 2]).then_some(()));
    said(replace_from(&archive(&bench), &bench, &name, &id, &new, &[]).0);
    let (hasty, node) = (bench.client.with_timeout(Duration::from_millis(500)), &bench.cluster.nodes[0].addr);
    eventually(|| bench.runtime.block_on(hasty.status(Some(node.clone()))).err());
    let (code, problem) = bench.http(0, &bench.cluster.admin, "GET /servez", "");
    assert!(code == 503 && problem["detail"].as_str().unwrap().contains("fenced"), "{code}: {problem}");
    assert!(eventually(|| bench.cluster.nodes[0].died()).contains("a restore has replaced this cluster"));
}

#[test]
#[ignore = "long"]
fn a_restore_from_a_copy_of_a_lost_archive_is_refused_unless_the_fence_is_declared_gone() {
    let mut old = Bench::start_with_a_short_lease(1, false);
    let (name, original, new) = (back_up(&old), archive(&old), tempdir().unwrap());
    old.cluster.nodes[0].kill();
    let (id, copy) = (cluster_of(&original), copy(&original));
    fs::rename(&original, old.dir.path().join("away")).unwrap();
    assert_fails(&replace_from(&copy, &old, &name, &id, &new, &["--stopped", &id]).0, "--without-fence");
    fs::rename(&copy, &original).unwrap();
    assert_fails(&replace_from(&original, &old, &name, &id, &new, &[]).0, "only a copy");

    let (output, command) = replace_from(&original, &old, &name, &id, &new, &["--without-fence", "--longest-lease=3s"]);
    said(output);
    switch(&mut old, command);
    old.pay(1);
}

#[test]
#[ignore = "long"]
fn a_fence_in_a_third_place_stops_the_old_cluster_and_admits_one_restore_from_any_copy() {
    let mut old = Bench::start_with_a_short_lease(1, false);
    move_fence_to_a_third_place(&mut old);
    let (name, id) = (back_up(&old), cluster_of(&archive(&old)));
    old.cluster.nodes[0].lose_power().unwrap();
    let [second, third] = [(); 2].map(|()| tempdir().unwrap());
    said(replace_from(&copy(&archive(&old)), &old, &name, &id, &second, &["--lease=1s"]).0);
    old.cluster.nodes[0].start().unwrap();
    assert!(eventually(|| old.cluster.nodes[0].died()).contains("a restore has replaced this cluster"));

    let second = cluster_of(&second.path().join("archive"));
    assert_fails(&replace_from(&archive(&old), &old, &name, &id, &third, &[]).0, &format!("give --replace {second}"));
    // The second cluster never ran, but the first one's leases must still be waited for.
    let (output, command) = replace_from(&archive(&old), &old, &name, &second, &third, &["--stopped", &second]);
    assert!(said(output).contains("3s 300ms"));
    let started = Instant::now();
    switch(&mut old, command);
    old.pay(1);
    assert!(started.elapsed() > LEASE);
}

#[test]
fn a_backup_of_format_3_replaces_only_a_cluster_that_is_declared_stopped() {
    let (bench, old, new) = (Bench::start(1), tempdir().unwrap(), tempdir().unwrap());
    let old = old.path().join("archive");
    crate::samples::copy(&crate::samples::sample(wire::Format::V3).join("archive"), &old);
    let backup = fs::read_dir(old.join("backups")).unwrap().next().unwrap().unwrap().file_name();
    let (name, id) = (backup.to_str().unwrap(), cluster_of(&old));
    assert_fails(&replace_from(&old, &bench, name, &id, &new, &[]).0, &format!("--stopped {id}"));
    said(replace_from(&old, &bench, name, &id, &new, &["--stopped", &id, "--without-fence"]).0);
}

/// On a new volume `cp` gives the first files the same inodes as on the old. Here that is so for `cluster`, and then for `original` too.
#[test]
fn a_copy_with_the_same_path_and_inodes_does_not_pass_for_the_fence() {
    let mut bench = Bench::start(1);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    bench.cluster.nodes[0].kill();
    let (place, away, copy) = (archive(&bench), bench.dir.path().join("away"), copy(&archive(&bench)));
    fs::rename(&place, &away).and_then(|()| fs::rename(copy, &place)).unwrap();
    fs::rename(away.join("cluster"), place.join("cluster")).unwrap();
    let assert_refused = || assert_fails(&replace_from(&place, &bench, &name, &id, &new, &[]).0, "only a copy");
    assert_refused();

    let [old_inode, new_inode] = [&away, &place].map(|it| fs::metadata(it.join("original")).unwrap().ino().to_string());
    let mark = fs::read_to_string(away.join("original")).unwrap();
    if fs::metadata(&place).unwrap().created().is_ok() {
        fs::write(place.join("original"), mark.replacen(&old_inode, &new_inode, 1)).unwrap();
        assert_refused();
    }
}

/// A restore would close the original, and take the cluster for fenced.
#[test]
fn a_copy_of_the_fence_gives_no_lease_until_the_original_is_declared_gone() {
    let mut bench = Bench::start(1);
    bench.cluster.nodes[0].lose_power().unwrap();
    let (place, copy) = (archive(&bench), copy(&archive(&bench)));
    fs::rename(&place, bench.dir.path().join("away")).and_then(|()| fs::rename(copy, &place)).unwrap();
    bench.cluster.nodes[0].start().unwrap();
    assert!(!pays(&bench) && !pays(&bench), "a copy of the fence has given a lease");
    await_finding(&bench, "only a copy");

    let moved =
        said(fence(&place, &["--move-to", place.to_str().unwrap(), "--old-place-gone", "--longest-lease=15min"]));
    assert!(moved.contains("would wait 16m 30s"), "{moved}");
    bench.pay(1);
}

#[test]
#[ignore = "long"]
fn a_successor_that_began_without_leases_is_replaced_only_if_it_is_declared_stopped() {
    let mut bench = Bench::start(1);
    let (name, source) = (back_up(&bench), archive(&bench));
    let (id, [second, third]) = (cluster_of(&source), [(); 2].map(|()| tempdir().unwrap()));
    bench.cluster.nodes[0].kill();
    said(replace_from(&source, &bench, &name, &id, &second, &["--stopped", &id]).0);
    // This leaves its archive as if version 0.1.0 had restored it, and one of its nodes had been upgraded.
    let place = second.path().join("archive");
    fs::remove_dir_all(place.join("leases")).unwrap();
    let found = async { Fence::found_late(&Archive::open(Location::Folder(place.clone())).await?).await };
    tokio::runtime::Runtime::new().unwrap().block_on(found).unwrap();

    let id = cluster_of(&place);
    assert_fails(&replace_from(&source, &bench, &name, &id, &third, &[]).0, &format!("--stopped {id}"));
}

#[test]
fn a_local_cluster_serves_from_a_copy_of_its_whole_folder() {
    let mut first = Bench::start(1);
    first.cluster.nodes[0].kill();
    let dir = tempdir().unwrap();
    fs::rename(copy(first.dir.path()), dir.path()).unwrap();
    fs::remove_dir_all(archive(&first)).unwrap();
    Bench::around(Cluster::start(&Plan::new(PROGRAM, dir.path().into(), 1)).unwrap(), dir).pay(1);
}

#[test]
fn a_local_cluster_that_starts_again_keeps_its_fence_as_it_was() {
    let dir = tempdir().unwrap();
    let plan = Plan::new(PROGRAM, dir.path().into(), 1);
    let cluster = Cluster::start(&plan).unwrap();
    let describe = || said(fence(&dir.path().join("archive"), &[]));
    let before = describe();
    drop(cluster);
    // A process that another test is just starting may hold the folder's lock for a moment.
    let again = eventually(|| Cluster::start(&plan).ok());
    assert_eq!(describe(), before);
    again.destroy().unwrap();
}

#[test]
fn restores_from_a_copy_and_from_an_original_that_was_away_leave_one_ledger() {
    let mut old = Bench::start(1);
    let (name, original, away) = (back_up(&old), archive(&old), old.dir.path().join("away"));
    old.cluster.nodes[0].kill();
    let (id, copy, [first, second]) = (cluster_of(&original), copy(&original), [(); 2].map(|()| tempdir().unwrap()));
    let restore = |from, new| replace_from(from, &old, &name, &id, new, &[]).0;
    fs::rename(&original, &away).unwrap();
    assert_fails(&restore(&copy, &first), "second live ledger");
    fs::rename(&away, &original).unwrap();
    said(restore(&original, &second));
    assert_fails(&restore(&copy, &first), "this ledger is held by");
}

#[test]
fn nodes_keep_the_last_link_in_the_archive() {
    let mut bench = Bench::start_founded_with(1, "--lease=3s");
    move_fence_to_a_third_place(&mut bench);
    said(fence(&archive(&bench), &["--lease=4s"]));
    let link = archive(&bench).join("leases/3");
    let sound = fs::read(&link).unwrap();
    fs::write(&link, &sound[1..]).unwrap();
    eventually(|| fs::read(&link).ok().filter(|link| *link == sound));
}

/// Nodes and restores read the chain as this command does.
#[test]
fn a_link_is_not_believed_until_its_reader_has_synced_it() {
    let mut bench = Bench::start(1);
    move_fence_to_a_third_place(&mut bench);
    bench.cluster.nodes[0].kill();
    // This is what a command leaves that stops before its sync.
    said(fence(&archive(&bench), &["--lease=4s"]));
    fs::remove_file(archive(&bench).join("leases/3")).unwrap();
    let links = bench.dir.path().join("fence/leases");
    let prefix = faulty_disk::prefix(&faulty_disk::compile(bench.dir.path()), &links);
    let read = |disk: Disk| {
        disk.put_at(&links);
        Command::new(&prefix[0])
            .args(&prefix[1..])
            .args([PROGRAM, "fence", "--archive"])
            .arg(archive(&bench))
            .output()
            .unwrap()
    };
    assert_fails(&read(Disk::LosingNames), "Input/output error");
    said(read(Disk::Sound));
}

/// `faulty` is the folder that lies on this disk: the new node's `data`, or the `copy` of the archive.
fn assert_a_failed_restore_leaves_the_fence_open(faulty: &str, disk: Disk, cause: &str) {
    let old = Bench::start(1);
    let (name, id, new) = (back_up(&old), cluster_of(&archive(&old)), tempdir().unwrap());
    fs::create_dir(new.path().join("data")).unwrap();
    crate::stale_copies::copy_live(&archive(&old), &new.path().join("copy"));
    let faulty = new.path().join(faulty);
    disk.put_at(&faulty);
    let prefix = faulty_disk::prefix(&faulty_disk::compile(new.path()), &faulty);
    let mut init = Command::new(&prefix[0]);
    init.current_dir(&new).args(&prefix[1..]).args([PROGRAM, "init", "--data=data", "--witness-dir=."]);
    init.args(["--restore", &name, "--replace", &id, "--from=copy"]);
    assert_fails(&init.output().unwrap(), cause);
    assert!(!said(fence(&archive(&old), &[])).contains("closed"));
}

#[test]
fn a_restore_that_cannot_write_its_folder_leaves_the_fence_open() {
    assert_a_failed_restore_leaves_the_fence_open("data", Disk::Full, "No space left");
}

#[test]
fn a_restore_that_cannot_write_in_its_source_leaves_the_fence_open() {
    assert_a_failed_restore_leaves_the_fence_open("copy", Disk::LosingNames, "Input/output error");
}

#[test]
fn a_wrong_place_for_the_fence_is_refused_before_anything_is_claimed() {
    let dir = tempdir().unwrap();
    fs::write(dir.path().join("file"), "").unwrap();
    let run =
        |words: &[&str]| Command::new(PROGRAM).current_dir(&dir).args(words).arg("--archive=archive").output().unwrap();
    let init = |place| run(&["init", "--data=data", "--witness-dir=.", "--fence", place]);
    assert_fails(&init("file/fence"), "Not a directory");
    assert_fails(&init("archive/fence"), "inside an archive");
    said(init("fence"));
    assert!(!run(&["fence", "--move-to", "far-bucket/fence"]).status.success());
    assert!(!dir.path().join("far-bucket").exists());
}

#[test]
#[ignore = "long"]
fn a_node_that_has_not_yet_found_a_fence_that_was_made_anew_is_waited_for() {
    let mut old = Bench::start(1);
    move_fence_to_a_third_place(&mut old);
    let command = old.cluster.nodes[0].command.clone();
    switch(&mut old, command);
    old.pay(1);
    let (name, id, new) = (back_up(&old), cluster_of(&archive(&old)), tempdir().unwrap());
    fs::rename(old.dir.path().join("fence"), old.dir.path().join("gone")).unwrap();
    said(fence(
        &archive(&old),
        &["--move-to", old.dir.path().join("anew").to_str().unwrap(), "--old-place-gone", "--longest-lease=15min"],
    ));
    assert!(said(replace_from(&archive(&old), &old, &name, &id, &new, &["--stopped", &id]).0).contains("16m 30s"));
    assert!(said(fence(&new.path().join("archive"), &[])).contains("gives none"), "both serve");
}

/// Its witness still has most of a lease.
#[test]
#[ignore = "long"]
fn an_old_folder_that_is_started_with_its_replacements_archive_stops_for_good() {
    let mut old = Bench::start(1);
    let (name, id, new) = (back_up(&old), cluster_of(&archive(&old)), tempdir().unwrap());
    old.cluster.nodes[0].kill();
    said(replace_from(&archive(&old), &old, &name, &id, &new, &[]).0);
    give_archive(&mut old, &new.path().join("archive"));
    eventually(|| old.cluster.nodes[0].died());
    // Another thread's warning about the archive may come after these words.
    let log = fs::read_to_string(&old.cluster.nodes[0].log).unwrap();
    assert!(log.contains("stopping for good, because a restore has replaced this cluster"), "{log}");
}

#[test]
fn a_copy_of_a_local_cluster_keeps_to_the_fence_that_a_restore_would_close() {
    let mut first = Bench::start(1);
    back_up(&first);
    first.cluster.nodes[0].kill();
    // The last release leaves neither.
    ["generation", "latest-generation"]
        .iter()
        .for_each(|it| _ = fs::remove_file(archive(&first).join("leases").join(it)));
    let dir = tempdir().unwrap();
    fs::rename(copy(first.dir.path()), dir.path()).unwrap();
    let second = Bench::around(Cluster::start(&Plan::new(PROGRAM, dir.path().into(), 1)).unwrap(), dir);
    second.pay(1);
    assert_eq!(said(fence(&archive(&second), &[])), said(fence(&archive(&first), &[])));
    back_up(&second);
    drop(second);
    first.cluster.nodes[0].start().unwrap();
    first.client = first.client_with(&first.cluster.admin);
    first.pay(1);
    back_up(&first);
}

#[test]
fn a_local_cluster_keeps_to_a_third_place_that_is_away_when_it_starts() {
    let (dir, far) = (tempdir().unwrap(), tempdir().unwrap());
    let (plan, own) = (Plan::new(PROGRAM, dir.path().into(), 1), dir.path().join("archive"));
    let [place, away] = ["archive", "away"].map(|it| far.path().join(it));
    drop(Cluster::start(&plan).unwrap());
    let before = said(fence(&own, &["--move-to", place.to_str().unwrap()]));
    fs::rename(&place, &away).unwrap();
    let again = eventually(|| Cluster::start(&plan).ok());
    fs::rename(&away, &place).unwrap();
    assert_eq!(said(fence(&own, &[])), before);
    again.destroy().unwrap();
}

/// A second `cp` after the move leaves that, and so does a move by the last release.
#[test]
fn a_fence_that_has_the_mark_of_its_earlier_folder_is_no_copy() {
    let mut bench = Bench::start(1);
    bench.cluster.nodes[0].kill();
    let moved = copy(&archive(&bench));
    let adopt = || said(fence(&moved, &["--move-to", moved.to_str().unwrap()]));
    let before = adopt();
    fs::copy(archive(&bench).join("original"), moved.join("original")).unwrap();
    assert_eq!([said(fence(&moved, &[])), adopt()], [&*before; 2]);
}

/// It may be the live ledger, and the original's archive all that a restore has.
#[test]
#[ignore = "long"]
fn a_restore_from_the_original_revives_no_token_that_a_copy_of_a_local_cluster_has_revoked() {
    let mut first = Bench::start(1);
    let (stolen, token) = first.token(crate::tokens::grant(&["read"], None));
    let (name, dir) = (back_up(&first), tempdir().unwrap());
    first.cluster.nodes[0].kill();
    fs::rename(copy(first.dir.path()), dir.path()).unwrap();
    let second = Bench::around(Cluster::start(&Plan::new(PROGRAM, dir.path().into(), 1)).unwrap(), dir);
    second.pay(1);
    said(second.run(["token", "revoke", &format!("{token:016x}")]));
    let revoked = archive(&first).join("revoked");
    eventually(|| fs::read_dir(&revoked).ok()?.flatten().find(|file| file.file_name().len() == 64));
    drop(second);
    assert_eq!(crate::backups::rehearse(&first, &name, 1).http(0, &stolen, "GET /v1/accounts/1001", "").0, 401);
}

/// A pause of every node looks just like a leap of every clock.
#[test]
fn a_node_leaves_word_at_the_fence_of_a_leap_that_no_other_has_counted_through() {
    let bench = Bench::start(3);
    let note = archive(&bench).join("leases/leaps");
    fs::write(&note, "damaged").unwrap();
    bench.cluster.nodes.iter().for_each(|node| node.pause().unwrap());
    std::thread::sleep(Duration::from_secs(2));
    bench.cluster.nodes.iter().for_each(|node| node.resume().unwrap());
    eventually(|| {
        let leaps: Vec<ledger::Leap> = serde_json::from_slice(&fs::read(&note).ok()?).ok()?;
        leaps.iter().any(|leap| leap.jumped_lately >= 1500).then_some(())
    });
}
