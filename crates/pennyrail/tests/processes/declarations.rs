//! What an operator declares to a restore, and what is left of "one live ledger" when that is false.

use std::{
    fs,
    path::{Path, PathBuf},
    time::Duration,
};

use tempfile::{TempDir, tempdir};

use crate::{
    backups::{archive, back_up, cluster_of, replace_from, said},
    harness::{Bench, assert_fails, eventually},
    leases::{await_finding, cut_off_from_the_archive, fence, move_fence_to_a_third_place, pays, switch},
    stale_copies::copy_live,
};

#[track_caller]
fn assert_waits(new: &TempDir) {
    assert!(said(fence(&new.path().join("archive"), &[])).contains("gives none"), "both serve");
}

/// The node really is stopped, so no check could refute the word.
#[test]
fn a_node_that_was_declared_stopped_and_is_started_without_its_fence_is_waited_for() {
    let mut bench = Bench::start(1);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    bench.cluster.nodes[0].kill();
    let restored = said(replace_from(&archive(&bench), &bench, &name, &id, &new, &["--stopped", &id]).0);
    assert!(restored.contains("16m 30s"), "{restored}");
    cut_off_from_the_archive(&mut bench);
    bench.pay(1);
    assert_waits(&new);
}

/// Its lease is all that is known of it, and the copy has nothing of the fence but what is in the backup.
#[test]
#[ignore = "long"]
fn a_node_that_outlives_its_fence_has_stopped_paying_when_its_replacement_begins() {
    let mut bench = Bench::start_with_a_short_lease(1, false);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    let (copy, old_command) = (bench.dir.path().join("copy"), bench.cluster.nodes[0].command.clone());
    copy_live(&archive(&bench), &copy);
    fs::remove_dir_all(copy.join("leases")).unwrap();
    fs::rename(archive(&bench), bench.dir.path().join("gone")).unwrap();
    let (output, command) =
        replace_from(&copy, &bench, &name, &id, &new, &["--without-fence", "--longest-lease=3s", "--stopped", &id]);
    assert!(said(output).contains("3s 300ms"));
    assert_waits(&new);
    switch(&mut bench, command);
    bench.pay(1);
    switch(&mut bench, old_command);
    await_finding(&bench, "no_lease");
    assert!(!pays(&bench), "both serve");
}

/// The fence is destroyed, and the archive's copy `stale` is from before the lease was lengthened to an hour.
fn lose_a_lengthened_fence() -> (Bench, String, PathBuf) {
    let mut bench = Bench::start(1);
    move_fence_to_a_third_place(&mut bench);
    let (name, stale) = (back_up(&bench), bench.dir.path().join("stale"));
    bench.cluster.nodes[0].kill();
    copy_live(&archive(&bench), &stale);
    said(fence(&archive(&bench), &["--lease=1h"]));
    // This is what a command leaves that stops before it has copied its link.
    fs::remove_file(archive(&bench).join("leases/3")).unwrap();
    fs::remove_dir_all(bench.dir.path().join("fence")).unwrap();
    (bench, name, stale)
}

#[test]
fn a_restore_without_the_fence_waits_for_a_lease_that_was_lengthened_after_the_backup() {
    let (bench, name, stale) = lose_a_lengthened_fence();
    let id = cluster_of(&stale);
    let restore = |from: &Path, words: &[&str]| replace_from(from, &bench, &name, &id, &tempdir().unwrap(), words).0;
    for (from, recorded, word) in [(archive(&bench), "records 1h,", "15min"), (stale, "records 15m,", "1h")] {
        assert_fails(&restore(&from, &["--without-fence"]), recorded);
        let restored = said(restore(&from, &["--without-fence", "--longest-lease", word]));
        assert!(restored.contains("1h 6m"), "{restored}");
    }
}

#[test]
fn a_fence_that_is_made_anew_from_a_copy_allows_for_a_lease_that_was_lengthened_since() {
    let (_bench, _, stale) = lose_a_lengthened_fence();
    let anew = ["--move-to", stale.to_str().unwrap(), "--old-place-gone", "--longest-lease=1h"];
    assert_fails(&fence(&stale, &anew[..3]), "--longest-lease");
    assert!(said(fence(&stale, &anew)).contains("would wait 1h 6m"));
}

/// The copy has only the link that is in the backup, and then not even that.
#[test]
fn a_lost_fence_costs_one_lease_whatever_the_archive_has_kept_of_it() {
    let mut bench = Bench::start_founded_with(1, "--lease=20min");
    let (name, id) = (back_up(&bench), cluster_of(&archive(&bench)));
    bench.cluster.nodes[0].kill();
    fs::remove_dir_all(archive(&bench).join("leases")).unwrap();
    for (recorded, word) in [("records 20m,", "1min"), ("records none,", "20min")] {
        let copy = tempdir().unwrap();
        copy_live(&archive(&bench), copy.path());
        let restore = |words: &[&str]| replace_from(copy.path(), &bench, &name, &id, &tempdir().unwrap(), words).0;
        assert_fails(&restore(&["--without-fence"]), recorded);
        assert!(said(restore(&["--without-fence", "--longest-lease", word])).contains("serves 22m after"));
        _ = fs::remove_file(archive(&bench).join(format!("backups/{name}/link")));
    }
}

/// No restore can tell a fence that is out of its sight from one that is gone. The node goes on taking leases there, so it can
/// learn of its replacement only from the archive, and must do so before that serves.
#[test]
#[ignore = "long"]
fn a_node_whose_fence_is_falsely_declared_gone_stops_if_it_reaches_the_archive_that_was_restored() {
    let mut bench = Bench::start(1);
    move_fence_to_a_third_place(&mut bench);
    let (name, id, new) = (back_up(&bench), cluster_of(&archive(&bench)), tempdir().unwrap());
    let [place, away] = ["fence", "away"].map(|it| bench.dir.path().join(it));
    bench.cluster.nodes[0].pause().unwrap();
    fs::rename(&place, &away).unwrap();
    said(replace_from(&archive(&bench), &bench, &name, &id, &new, &["--without-fence", "--longest-lease=15min"]).0);
    fs::rename(&away, &place).unwrap();
    bench.cluster.nodes[0].resume().unwrap();
    assert!(eventually(|| bench.cluster.nodes[0].died()).contains("a restore has replaced this cluster"));
    assert_waits(&new);
    bench.cluster.nodes[0].start().unwrap();
    assert!(bench.pay_within(1, Duration::from_secs(2))[0].is_err(), "both serve");
}
