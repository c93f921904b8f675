//! A command that fails at any of its syncs is finished by running it again.

use std::{fs, path::Path, process::Command};

use tempfile::tempdir_in;

use crate::{
    backups::{archive, back_up, cluster_of, said},
    faulty_disk::{self, Disk},
    harness::{Bench, PROGRAM},
    stale_copies::copy_live,
};

const INIT: &str = "init --data=data --witness-dir=. --archive=archive --fence=fence";

#[track_caller]
fn must(dir: &Path, line: &str) -> String {
    said(Command::new(PROGRAM).current_dir(dir).args(line.split(' ')).output().unwrap())
}

/// Each attempt has a folder of its own, which `prepare` fills and `check` judges.
fn fail_at_each_sync(line: &str, prepare: impl Fn(&Path), check: impl Fn(&Path)) {
    let tools = tempfile::tempdir().unwrap();
    let library = faulty_disk::compile(tools.path());
    for sync in 1.. {
        // A disk would take minutes over so many syncs.
        let root = tempdir_in("/dev/shm").unwrap();
        let dir = root.path().join("work");
        fs::create_dir(&dir).unwrap();
        prepare(&dir);
        Disk::Sound.put_at(&dir);
        let prefix = faulty_disk::prefix(&library, &dir);
        let mut command = Command::new(&prefix[0]);
        command.current_dir(&dir).env("FAULTY_SYNC", sync.to_string()).args(&prefix[1..]).arg(PROGRAM);
        let first = command.args(line.split(' ')).output().unwrap();
        println!("sync {sync}: {}", String::from_utf8_lossy(&first.stderr));
        if !first.status.success() {
            must(&dir, line);
        }
        check(&dir);
        if dir.with_extension("orders").exists() {
            return assert!(first.status.success() && sync > 5, "only {sync} syncs were tried");
        }
    }
}

#[test]
#[ignore = "long"]
fn an_init_that_has_failed_is_finished_by_the_same_command() {
    fail_at_each_sync(INIT, |_| {}, |dir| assert!(must(dir, "fence --archive=archive").contains("work/fence.")));
}

#[test]
#[ignore = "long"]
fn a_move_of_the_fence_that_has_failed_is_finished_by_the_same_command() {
    let prepare = |dir: &Path| {
        must(dir, INIT);
        fs::create_dir(dir.join("new")).unwrap();
    };
    fail_at_each_sync("fence --archive=archive --move-to=new --lease=1h", prepare, |dir| {
        fs::remove_dir_all(dir.join("fence")).unwrap();
        let fence = must(dir, "fence --archive=archive");
        assert!(fence.contains("work/new.") && fence.contains("would wait 1h 6m"), "{fence}");
    });
}

#[test]
#[ignore = "long"]
fn a_restore_that_has_failed_is_finished_by_the_same_command_and_still_waits_for_the_old_leases() {
    let mut old = Bench::start(1);
    let (name, id) = (back_up(&old), cluster_of(&archive(&old)));
    old.cluster.nodes[0].kill();
    let kept = old.dir.path().join("kept");
    fs::rename(archive(&old), &kept).unwrap();
    let prepare = |dir: &Path| {
        copy_live(&kept, &dir.join("old"));
        fs::create_dir(dir.join("third")).unwrap();
        must(dir, "fence --archive=old --move-to=third --old-place-gone");
    };
    fail_at_each_sync(&format!("{INIT} --restore={name} --from=old --replace={id}"), prepare, |dir| {
        let new = cluster_of(&dir.join("archive"));
        assert!(must(dir, "fence --archive=old").contains(&format!("It is closed: cluster {new}")));
        assert!(must(dir, "backups list --from=old").contains("which has been replaced"));
        assert!(must(dir, "fence --archive=archive").contains(&format!("until those of cluster {id}")));
        assert!(dir.join("data/head").exists() && !dir.join("data/founding").exists());
    });
}

#[test]
fn a_refused_init_with_other_options_does_not_keep_the_first_from_being_finished() {
    let dir = tempfile::tempdir().unwrap();
    let fails =
        |line: &str| !Command::new(PROGRAM).current_dir(&dir).args(line.split(' ')).output().unwrap().status.success();
    let (line, obstacle) = ("init --data=data --witness-dir=. --archive=archive", dir.path().join("archive/leases"));
    fs::create_dir(dir.path().join("archive")).and_then(|()| fs::write(&obstacle, "")).unwrap();
    assert!(fails(line));
    fs::remove_file(obstacle).unwrap();
    assert!(fails(&format!("{line} --lease=1h")));
    must(dir.path(), line);
}

#[test]
fn init_takes_the_usual_words_for_its_variable_about_backups() {
    for word in ["1", "yes", "true", "0", ""] {
        let (dir, mut init) = (tempfile::tempdir().unwrap(), Command::new(PROGRAM));
        said(init.current_dir(&dir).args(INIT.split(' ')).env("PENNYRAIL_NO_BACKUPS", word).output().unwrap());
    }
}
