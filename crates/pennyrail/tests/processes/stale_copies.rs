//! Copies of an archive that lack what the cluster has written since.

use std::{fs, path::Path, process::Command};

use tempfile::tempdir;

use crate::{
    backups::{archive, back_up, cluster_of, contents, forgetful, give_up_late_revocations, replace_from, said},
    harness::{Bench, assert_fails, eventually},
    leases::{await_finding, fence, give_archive, move_fence_to_a_third_place, switch},
    rollback::wait_until_archived,
    tokens::grant,
};

/// A running node's staged files may vanish under `cp`.
pub fn copy_live(from: &Path, to: &Path) {
    eventually(|| Command::new("cp").arg("-aT").args([from, to]).output().unwrap().status.success().then_some(()));
}

/// No look-up needs the file. A replica of a bucket may take the original's address under nodes that run, or that have stopped.
#[test]
#[ignore = "long"]
fn status_is_critical_while_the_archive_lacks_the_latest_history() {
    for restarts in [false, true] {
        let mut bench = forgetful(1);
        let history = archive(&bench).join("history");
        wait_until_archived(&bench);
        let copied = contents(&history);
        bench.pay(1);
        wait_until_archived(&bench);
        if restarts {
            bench.cluster.nodes[0].kill();
        }
        let later = Vec::from_iter(contents(&history).into_iter().filter(|file| !copied.contains(file)));
        later.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
        if restarts {
            bench.cluster.nodes[0].start().unwrap();
        }
        await_finding(&bench, "archive_file_lost");
        later.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        eventually(|| bench.cluster.statuses()[0].lost_files.is_empty().then_some(()));
    }
}

#[test]
#[ignore = "long"]
fn a_missing_file_is_reported_after_later_files_and_a_restart() {
    let mut bench = forgetful(1);
    wait_until_archived(&bench);
    let early = contents(&archive(&bench).join("history"));
    bench.pay(1);
    wait_until_archived(&bench);
    bench.cluster.nodes[0].kill();
    early.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    bench.cluster.nodes[0].start().unwrap();
    bench.pay(1);
    std::thread::sleep(std::time::Duration::from_secs(7));
    assert!(!bench.cluster.statuses()[0].lost_files.is_empty(), "the loss has been forgotten");
}

/// After so many later files, only a fork in the archive names it.
#[test]
#[ignore = "long"]
fn a_file_that_was_once_missed_is_reported_until_it_is_back() {
    let mut bench = forgetful(1);
    wait_until_archived(&bench);
    let early = contents(&archive(&bench).join("history"));
    early.iter().for_each(|(path, _)| fs::remove_file(path).unwrap());
    await_finding(&bench, "archive_file_lost");
    for _ in 0..12 {
        bench.pay(1);
        wait_until_archived(&bench);
    }
    bench.cluster.nodes[0].kill();
    bench.cluster.nodes[0].start().unwrap();
    await_finding(&bench, "archive_file_lost");
    early.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
    eventually(|| bench.cluster.statuses()[0].lost_files.is_empty().then_some(()));
    eventually(|| (!archive(&bench).join("missing").exists()).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_restore_from_a_copy_revives_no_token_that_was_revoked_after_the_copy() {
    for loses_original in [false, true] {
        let (mut bench, new) = (Bench::start_with_a_short_lease(1, false), tempdir().unwrap());
        if loses_original {
            move_fence_to_a_third_place(&mut bench);
        }
        let (stolen, token) = bench.token(grant(&["admin"], None));
        let (name, id, copy) = (back_up(&bench), cluster_of(&archive(&bench)), bench.dir.path().join("copy"));
        copy_live(&archive(&bench), &copy);
        said(bench.run(["token", "revoke", &format!("{token:016x}")]));
        bench.cluster.nodes[0].kill();
        if loses_original {
            fs::remove_dir_all(archive(&bench)).unwrap();
        }
        let (output, command) = replace_from(&copy, &bench, &name, &id, &new, &[]);
        said(output);
        switch(&mut bench, command);
        bench.pay(1);
        assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401);
    }
}

/// The node still has its lease, and has not looked at the fence since.
#[test]
fn a_revocation_just_after_a_restore_from_a_copy_is_not_confirmed() {
    let (mut bench, new) = (Bench::start(1), tempdir().unwrap());
    move_fence_to_a_third_place(&mut bench);
    let (_, token) = bench.token(grant(&["admin"], None));
    let (name, id, copy) = (back_up(&bench), cluster_of(&archive(&bench)), bench.dir.path().join("copy"));
    copy_live(&archive(&bench), &copy);
    said(replace_from(&copy, &bench, &name, &id, &new, &[]).0);
    assert!(!bench.run(["token", "revoke", &format!("{token:016x}")]).status.success(), "it was confirmed");
}

#[test]
fn a_revocation_is_in_force_at_once_while_the_fence_is_away_and_is_confirmed_only_once_that_is_back() {
    let bench = Bench::start(1);
    let (stolen, token) = bench.token(grant(&["admin"], None));
    let (away, revoke) = (bench.dir.path().join("away"), || bench.run(["token", "revoke", &format!("{token:016x}")]));
    fs::rename(archive(&bench), &away).unwrap();
    assert!(!revoke().status.success(), "it was confirmed");
    assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401);
    fs::rename(&away, archive(&bench)).unwrap();
    eventually(|| revoke().status.success().then_some(()));
}

/// A file where a folder belongs, or the reverse, fails even root's writes.
#[test]
fn status_warns_while_the_fences_place_takes_no_writes() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    move_fence_to_a_third_place(&mut bench);
    let [trial, revoked] = ["fence/leases/trial-write", "fence/revoked"].map(|it| bench.dir.path().join(it));
    let await_all_clear = |bench: &Bench| {
        let status = || String::from_utf8(bench.run_as_nodes(["status", "--json"]).stdout).unwrap();
        eventually(|| Some(status()).filter(|it| it.contains("findings") && !it.contains("fence_unwritable")))
    };
    bench.cluster.nodes[0].kill();
    _ = fs::remove_file(&trial);
    fs::create_dir(&trial).unwrap();
    bench.cluster.nodes[0].start().unwrap();
    await_finding(&bench, "fence_unwritable");
    bench.pay(1);
    fs::remove_dir(&trial).unwrap();
    await_all_clear(&bench);

    // The next trial is far off, and would pass by itself.
    let (_, token) = bench.token(grant(&["admin"], None));
    fs::write(&revoked, "").unwrap();
    assert!(!bench.run(["token", "revoke", &format!("{token:016x}")]).status.success(), "it was confirmed");
    await_finding(&bench, "fence_unwritable");
    fs::remove_file(&revoked).unwrap();
    await_all_clear(&bench);
    assert_eq!(fs::read_dir(revoked).unwrap().count(), 1);
}

/// The operator gives up the old place, as the log says. The restore has had what was confirmed.
#[test]
#[ignore = "long"]
fn a_copy_in_the_place_of_the_old_fence_revives_no_token() {
    for folder in ["archive", "fence"] {
        let (new, mut bench) = (tempdir().unwrap(), Bench::start_with_a_short_lease(1, false));
        if folder == "fence" {
            move_fence_to_a_third_place(&mut bench);
        }
        let (stolen, token) = bench.token(grant(&["admin"], None));
        let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
        let [place, source, clone, away] = [folder, "source", "clone", "away"].map(|it| bench.dir.path().join(it));
        copy_live(&archive(&bench), &source);
        copy_live(&place, &clone);
        said(bench.run(["token", "revoke", &format!("{token:016x}")]));
        bench.cluster.nodes[0].kill();
        let (output, command) = replace_from(&source, &bench, &name, &id, &new, &[]);
        said(output);
        fs::rename(&place, &away).and_then(|()| fs::rename(&clone, &place)).unwrap();
        switch(&mut bench, command);
        let log = || fs::read_to_string(&bench.cluster.nodes[0].log).ok();
        eventually(|| log().filter(|it| it.contains("delete the object `leases/replaced`")));
        give_up_late_revocations(&new.path().join("archive"));
        bench.pay(1);
        assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401, "the token has been revived");
    }
}

#[test]
#[ignore = "long"]
fn a_replacement_that_waits_out_the_lease_has_the_revocations_of_that_time() {
    assert_a_late_revocation_holds("fence", |bench, command, _| {
        let [place, away] = ["fence", "away"].map(|it| bench.dir.path().join(it));
        fs::rename(&place, &away).unwrap();
        switch(bench, command);
        await_finding(bench, "the revocations of an earlier cluster");
        fs::rename(&away, &place).unwrap();
    });
}

#[test]
#[ignore = "long"]
fn a_late_revocation_holds_that_has_reached_only_the_old_archive() {
    assert_a_late_revocation_holds("", |bench, command, _| {
        let path = |name| bench.dir.path().join(name);
        let [place, away, late, archived] = ["fence", "away", "revoked", "copy/revoked"].map(path);
        // That keeps the wait from ending until the node has started, and the revocation has come.
        fs::rename(&place, &away).unwrap();
        switch(bench, command);
        await_finding(bench, "the revocations of an earlier cluster");
        fs::rename(late, archived).and_then(|()| fs::rename(&away, &place)).unwrap();
    });
}

#[test]
#[ignore = "long"]
fn a_late_revocation_holds_after_a_second_restore_has_taken_over_the_wait() {
    let third = tempdir().unwrap();
    assert_a_late_revocation_holds("fence", |bench, _, name| {
        let copy = bench.dir.path().join("copy");
        let second = &fs::read_to_string(copy.join("fence")).unwrap()[..16];
        let (output, command) = replace_from(&copy, bench, name, second, &third, &[]);
        said(output);
        switch(bench, command);
    });
}

#[test]
#[ignore = "long"]
fn a_replacement_from_the_original_archive_needs_no_way_to_the_old_fence() {
    let (new, mut bench) = (tempdir().unwrap(), Bench::start_founded_with(1, "--lease=3s"));
    move_fence_to_a_third_place(&mut bench);
    let (stolen, token) = bench.token(grant(&["admin"], None));
    let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
    let [place, revoked, late] = ["fence", "archive/revoked", "late"].map(|it| bench.dir.path().join(it));
    said(bench.run(["token", "revoke", &format!("{token:016x}")]));
    eventually(|| fs::read_dir(place.join("revoked")).ok()?.flatten().find(|file| file.file_name().len() == 64));
    eventually(|| fs::read_dir(&revoked).ok()?.flatten().find(|file| file.file_name().len() == 64));
    eventually(|| place.join("leases/archive").exists().then_some(()));
    bench.cluster.nodes[0].kill();
    fs::rename(&revoked, &late).and_then(|()| fs::remove_dir_all(place.join("revoked"))).unwrap();
    let (output, command) = replace_from(&archive(&bench), &bench, &name, &id, &new, &[]);
    said(output);
    let (share, copy, away) = (archive(&bench), crate::leases::copy(&archive(&bench)), bench.dir.path().join("away"));
    fs::rename(&late, &revoked).and_then(|()| fs::remove_dir_all(place)).unwrap();
    // A copy at its path will not do.
    fs::rename(&share, &away).and_then(|()| fs::rename(&copy, &share)).unwrap();
    switch(&mut bench, command);
    await_finding(&bench, "the revocations of an earlier cluster");
    fs::rename(&share, &copy).and_then(|()| fs::rename(&away, &share)).unwrap();
    bench.pay(1);
    assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401, "the token has been revived");
}

#[test]
#[ignore = "long"]
fn a_copy_in_the_place_of_the_old_fence_does_not_end_the_wait() {
    for (folder, is_early) in [("archive", true), ("archive", false), ("fence", false)] {
        let (new, mut bench) = (tempdir().unwrap(), Bench::start_founded_with(1, "--lease=2s"));
        if folder == "fence" {
            move_fence_to_a_third_place(&mut bench);
        }
        let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
        bench.cluster.nodes[0].kill();
        let [place, source, away] = [folder, "source", "away"].map(|it| bench.dir.path().join(it));
        copy_live(&archive(&bench), &source);
        // An earlier version has left no mark.
        fs::remove_file(place.join("original")).unwrap();
        let early = is_early.then(|| crate::leases::copy(&place));
        let (output, command) = replace_from(&source, &bench, &name, &id, &new, &[]);
        said(output);
        let copy = early.unwrap_or_else(|| crate::leases::copy(&place));
        fs::rename(&place, &away).and_then(|()| fs::rename(&copy, &place)).unwrap();
        switch(&mut bench, command);
        await_finding(&bench, "the revocations of an earlier cluster");
        fs::rename(&place, &copy).and_then(|()| fs::rename(&away, &place)).unwrap();
        bench.pay(1);
    }
}

#[test]
#[ignore = "long"]
fn a_second_restore_does_not_make_a_copy_pass_for_the_old_fence() {
    let ([first, second], mut bench) =
        ([(); 2].map(|()| tempdir().unwrap()), Bench::start_founded_with(1, "--lease=2s"));
    let (name, id, source) = (back_up(&bench), cluster_of(&archive(&bench)), archive(&bench));
    bench.cluster.nodes[0].kill();
    said(replace_from(&source, &bench, &name, &id, &first, &[]).0);
    let (copy, away) = (crate::leases::copy(&source), bench.dir.path().join("away"));
    fs::rename(&source, &away).and_then(|()| fs::rename(&copy, &source)).unwrap();
    let (output, command) =
        replace_from(&source, &bench, &name, &cluster_of(&first.path().join("archive")), &second, &[]);
    said(output);
    switch(&mut bench, command);
    await_finding(&bench, "the revocations of an earlier cluster");
    fs::rename(&source, &copy).and_then(|()| fs::rename(&away, &source)).unwrap();
    bench.pay(1);
}

/// The revocation is hidden from the restore, like one that an old node takes after it.
#[test]
fn a_replacement_that_still_waits_shows_no_status_to_a_token_that_was_revoked_late() {
    let (new, mut bench) = (tempdir().unwrap(), Bench::start(1));
    let (stolen, token) = bench.token(grant(&["admin"], None));
    let (name, id, old) = (back_up(&bench), cluster_of(&archive(&bench)), archive(&bench));
    said(bench.run(["token", "revoke", &format!("{token:016x}")]));
    bench.cluster.nodes[0].kill();
    fs::rename(old.join("revoked"), old.join("late")).unwrap();
    let (output, command) = replace_from(&old, &bench, &name, &id, &new, &[]);
    said(output);
    fs::rename(old.join("late"), old.join("revoked")).unwrap();
    fs::rename(&old, bench.dir.path().join("away")).unwrap();
    switch(&mut bench, command);
    await_finding(&bench, "the leases of the replaced cluster");
    let is_shown = |_| {
        std::thread::sleep(std::time::Duration::from_millis(500));
        bench.http(0, &stolen, "GET /v1/status", "").0 == 200
    };
    // The node tries each request again for 5 s before it refuses.
    let began = std::time::Instant::now();
    assert!(
        !(0..20).take_while(|_| began.elapsed().as_secs() < 10).any(is_shown),
        "a revoked token has been shown the status"
    );
}

/// The revocation appears in `folder` after a restore from a copy, as it does if an old node takes it during the wait.
/// `start` is given the new node's command, and the backup's name.
fn assert_a_late_revocation_holds(folder: &str, start: impl FnOnce(&mut Bench, Vec<String>, &str)) {
    let (new, mut bench) = (tempdir().unwrap(), Bench::start_founded_with(1, "--lease=3s"));
    move_fence_to_a_third_place(&mut bench);
    let (stolen, token) = bench.token(grant(&["admin"], None));
    let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
    let [copy, place, folder, late] = ["copy", "fence", folder, "late"].map(|it| bench.dir.path().join(it));
    copy_live(&archive(&bench), &copy);
    said(bench.run(["token", "revoke", &format!("{token:016x}")]));
    eventually(|| fs::read_dir(place.join("revoked")).ok()?.flatten().find(|file| file.file_name().len() == 64));
    // So short a lease leaves no time to revoke after the restore.
    bench.cluster.nodes[0].kill();
    fs::rename(place.join("revoked"), &late).unwrap();
    let (output, command) = replace_from(&copy, &bench, &name, &id, &new, &[]);
    said(output);
    fs::rename(&late, folder.join("revoked")).unwrap();
    start(&mut bench, command, &name);
    bench.pay(1);
    assert_eq!(bench.http(0, &stolen, "GET /v1/tokens", "").0, 401, "the token has been revived");
}

/// The fence moves with it or stays in a third place, and the command is given either folder.
#[test]
#[ignore = "long"]
fn the_folder_that_an_archive_has_left_takes_no_history() {
    for [named, place] in [["archive.copy"; 2], ["archive", "archive.copy"], ["archive.copy", "fence"]] {
        let mut bench = forgetful(1);
        if place == "fence" {
            move_fence_to_a_third_place(&mut bench);
        }
        wait_until_archived(&bench);
        bench.cluster.nodes[0].kill();
        let (history, moved) = (archive(&bench).join("history"), crate::leases::copy(&archive(&bench)));
        said(fence(&bench.dir.path().join(named), &["--move-to", bench.dir.path().join(place).to_str().unwrap()]));
        let files = contents(&history).len();
        bench.cluster.nodes[0].start().unwrap();
        bench.pay(1);
        await_finding(&bench, "the archive has been moved");
        // The finding can come before the payment's file is due.
        std::thread::sleep(std::time::Duration::from_secs(3));

        give_archive(&mut bench, &moved);
        bench.pay(1);
        wait_until_archived(&bench);
        assert_eq!(contents(&history).len(), files, "the old folder has taken history");
    }
}

#[test]
fn a_node_whose_fence_option_is_wrong_blocks_no_restore() {
    let (mut old, new) = (Bench::start(1), tempdir().unwrap());
    let mut command = old.cluster.nodes[0].command.clone();
    command.extend(["--fence".into(), archive(&old).join("fence").display().to_string()]);
    switch(&mut old, command);
    old.pay(1);
    let (name, id) = (back_up(&old), cluster_of(&archive(&old)));
    said(replace_from(&archive(&old), &old, &name, &id, &new, &[]).0);
}

/// A node of an earlier version makes one if its `--fence` names it.
#[test]
fn a_restore_names_an_empty_folder_that_is_in_its_way() {
    let (old, new) = (Bench::start(1), tempdir().unwrap());
    let (name, id) = (back_up(&old), cluster_of(&archive(&old)));
    fs::create_dir(archive(&old).join("fence")).unwrap();
    assert_fails(&replace_from(&archive(&old), &old, &name, &id, &new, &[]).0, "delete the folder");
}

/// The old place is only out of the operator's reach. A restore would close the new one alone.
#[test]
#[ignore = "long"]
fn a_node_that_still_reaches_a_place_that_was_declared_gone_follows_the_new_fence() {
    assert_a_restore_stops_a_node_whose_old_place_is_back(false);
}

/// That copy knows only the old place.
#[test]
#[ignore = "long"]
fn a_restore_from_a_copy_that_is_older_than_a_new_fence_stops_the_nodes() {
    assert_a_restore_stops_a_node_whose_old_place_is_back(true);
}

fn assert_a_restore_stops_a_node_whose_old_place_is_back(is_copy_older: bool) {
    let mut bench = Bench::start_founded_with(1, "--lease=3s");
    move_fence_to_a_third_place(&mut bench);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    let [old_place, away, new_place, copy] = ["fence", "away", "new", "copy"].map(|it| bench.dir.path().join(it));
    bench.cluster.nodes[0].kill();
    if is_copy_older {
        copy_live(&archive(&bench), &copy);
    }
    fs::rename(&old_place, &away).unwrap();
    said(fence(
        &archive(&bench),
        &["--move-to", new_place.to_str().unwrap(), "--old-place-gone", "--longest-lease=3s"],
    ));
    fs::rename(&away, &old_place).unwrap();
    bench.cluster.nodes[0].start().unwrap();
    bench.pay(1);
    if is_copy_older {
        // A whole lease, in which the node leaves the old place.
        std::thread::sleep(std::time::Duration::from_secs(3));
    } else {
        copy_live(&archive(&bench), &copy);
    }
    said(replace_from(&copy, &bench, &name, &id, &new, &[]).0);
    assert!(eventually(|| bench.cluster.nodes[0].died()).contains("a restore has replaced this cluster"));
}

#[test]
fn a_fence_that_an_editor_has_saved_still_leads_to_the_successor() {
    let old = Bench::start(1);
    let (name, id, [second, third]) = (back_up(&old), cluster_of(&archive(&old)), [(); 2].map(|()| tempdir().unwrap()));
    let restore = |new| replace_from(&archive(&old), &old, &name, &id, new, &[]).0;
    said(restore(&second));
    let (object, successor) = (archive(&old).join("fence"), cluster_of(&second.path().join("archive")));
    let text = fs::read_to_string(&object).unwrap();
    for edited in [text.replace('\n', "\r\n"), format!("\u{feff}{}", text.replace('\n', " \n\n"))] {
        fs::write(&object, edited).unwrap();
        assert_fails(&restore(&third), &format!("give --replace {successor}"));
    }
    fs::write(&object, text.replace(&successor, "0123456789abcdef")).unwrap();
    assert_fails(&restore(&third), "the object `fence`");
}

#[test]
fn a_damaged_spare_link_still_leads_to_a_sound_fence() {
    let (mut old, new) = (Bench::start(1), tempdir().unwrap());
    move_fence_to_a_third_place(&mut old);
    let (name, id, spare) = (back_up(&old), cluster_of(&archive(&old)), archive(&old).join("leases/2"));
    old.cluster.nodes[0].kill();
    fs::write(&spare, fs::read_to_string(&spare).unwrap().replacen('{', "z", 1)).unwrap();
    assert!(said(replace_from(&archive(&old), &old, &name, &id, &new, &[]).0).contains("16m 30s"));
}

/// The guide's last resort, for a successor whose archive has been deleted, leaves a fence that no link closes.
#[test]
fn a_restore_from_a_copy_finds_a_successor_that_was_founded_without_the_fence() {
    let (mut old, [deleted, second, third]) = (Bench::start(1), [(); 3].map(|()| tempdir().unwrap()));
    let (name, original, copy) = (back_up(&old), archive(&old), old.dir.path().join("copy"));
    old.cluster.nodes[0].kill();
    copy_live(&original, &copy);
    let id = cluster_of(&original);
    said(replace_from(&original, &old, &name, &id, &deleted, &[]).0);
    drop(deleted);
    ["fence", "leases/2"].iter().for_each(|object| fs::remove_file(original.join(object)).unwrap());
    let restore =
        |from, new| replace_from(from, &old, &name, &id, new, &["--without-fence", "--longest-lease=15min"]).0;
    said(restore(&original, &second));
    assert_fails(&restore(&copy, &third), "this ledger is held by");
}

/// It has no mark of either kind, and lies beneath the archive's mount point.
#[test]
#[ignore = "long"]
fn a_copy_that_was_made_under_an_earlier_version_takes_no_history() {
    for (restarts, has_third_place) in [(false, false), (true, false), (true, true)] {
        let mut bench = forgetful(1);
        if has_third_place {
            move_fence_to_a_third_place(&mut bench);
        }
        wait_until_archived(&bench);
        bench.cluster.nodes[0].kill();
        let notes = ["archive/original", "archive/leases/generation", "archive/leases/latest-generation"];
        notes
            .iter()
            .chain(&["fence/leases/latest-generation"])
            .for_each(|it| _ = fs::remove_file(bench.dir.path().join(it)));
        let (share, copy) = (archive(&bench), crate::leases::copy(&archive(&bench)));
        let (files, link) = (contents(&copy.join("history")).len(), bench.dir.path().join("link"));
        std::os::unix::fs::symlink(&share, &link).unwrap();
        if has_third_place {
            // Nothing else tells the two apart.
            said(fence(&share, &["--move-to", bench.dir.path().join("fence").to_str().unwrap()]));
        }
        give_archive(&mut bench, &link);
        bench.pay(1);
        wait_until_archived(&bench);

        if restarts {
            bench.cluster.nodes[0].kill();
        }
        fs::rename(&share, bench.dir.path().join("away")).and_then(|()| fs::rename(copy, &share)).unwrap();
        if restarts {
            bench.cluster.nodes[0].start().unwrap();
        }
        bench.pay(1);
        eventually(|| bench.cluster.statuses()[0].archive.fails().then_some(()));
        let has_rows = |(_, bytes): &(_, Vec<u8>)| !bytes.is_empty();
        assert_eq!(contents(&share.join("history")).into_iter().filter(has_rows).count(), files);
    }
}
