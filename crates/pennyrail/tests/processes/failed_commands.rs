//! A command that fails at any of its writes or syncs, or is killed, is finished by running it again.

use std::{fs, path::Path, process::Command};

use access::{Authority, Membership, read_text};
use tempfile::tempdir_in;

use crate::{
    backups::{archive, back_up, cluster_of, contents, replace_from, said},
    faulty_disk::{self, Disk},
    harness::{Bench, PROGRAM, assert_fails, eventually},
    leases::fence,
    stale_copies::copy_live,
};

pub const INIT: &str = "init --data=data --witness-dir=. --archive=archive --fence=fence";
/// The variables of `faulty_disk.c` that fail a sync, fail a write, and kill the command at a sync.
const COUNTERS: [&str; 3] = ["FAULTY_SYNC", "FAULTY_WRITE", "FAULTY_KILL"];

#[track_caller]
pub fn must(dir: &Path, line: &str) -> String {
    said(Command::new(PROGRAM).current_dir(dir).args(line.split(' ')).output().unwrap())
}

/// Each attempt has a folder of its own, which `prepare` fills and `check` judges.
fn fail_at_each_write(line: &str, prepare: impl Fn(&Path), check: impl Fn(&Path)) {
    let tried = COUNTERS.map(|counter| fail_at_each(counter, line, &prepare, &check));
    assert!(tried.iter().all(|&calls| calls >= 5), "only {tried:?} syncs and writes were tried");
}

/// The files of a killed `init` may be a used folder's, so only the operator takes them away.
fn clear_as_advised(dir: &Path, line: &str) {
    let mut files = contents(&dir.join("data"));
    files.retain(|(file, _)| disk::is_own_file(file.file_name().unwrap().to_str().unwrap()));
    if !files.is_empty() {
        assert_fails(&Command::new(PROGRAM).current_dir(dir).args(line.split(' ')).output().unwrap(), "but `founding`");
        files.iter().for_each(|(file, _)| fs::remove_file(file).expect("a refused `init` has deleted a file"));
    }
}

/// Fails each call in turn that this variable of `faulty_disk.c` counts, and returns how many there are.
fn fail_at_each(counter: &str, line: &str, prepare: impl Fn(&Path), check: impl Fn(&Path)) -> usize {
    let tools = tempfile::tempdir().unwrap();
    let library = faulty_disk::compile(tools.path());
    let is_past_the_last = |call: &usize| {
        // A disk would take minutes over so many syncs.
        let root = tempdir_in("/dev/shm").unwrap();
        let dir = root.path().join("work");
        fs::create_dir(&dir).unwrap();
        prepare(&dir);
        Disk::Sound.put_at(&dir);
        let prefix = faulty_disk::prefix(&library, &dir);
        let mut command = Command::new(&prefix[0]);
        command.current_dir(&dir).env(counter, call.to_string()).args(&prefix[1..]).arg(PROGRAM);
        let first = command.args(line.split(' ')).output().unwrap();
        println!("{counter} {call}: {}", String::from_utf8_lossy(&first.stderr));
        match first.status.code() {
            Some(0) => {}
            // The cluster is founded, and a second `init` says to start it.
            None if line.starts_with("init") && dir.join("data/head").exists() => {
                fs::remove_file(dir.join("data/founding")).unwrap()
            }
            code => {
                assert_eq!(code, (counter != "FAULTY_KILL").then_some(1));
                if code.is_none() && line.starts_with("init") {
                    clear_as_advised(&dir, line);
                }
                must(&dir, line);
            }
        }
        check(&dir);
        let is_unharmed = dir.with_extension("orders").exists();
        assert!(first.status.success() || !is_unharmed);
        is_unharmed
    };
    (1..).find(is_past_the_last).unwrap() - 1
}

#[test]
#[ignore = "long"]
fn an_init_that_has_failed_is_finished_by_the_same_command() {
    fail_at_each_write(INIT, |_| {}, |dir| assert!(must(dir, "fence --archive=archive").contains("work/fence.")));
}

#[test]
#[ignore = "long"]
fn a_move_of_the_fence_that_has_failed_is_finished_by_the_same_command() {
    let prepare = |dir: &Path| {
        must(dir, INIT);
        fs::create_dir(dir.join("new")).unwrap();
    };
    fail_at_each_write("fence --archive=archive --move-to=new --lease=1h", prepare, |dir| {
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
        must(dir, "fence --archive=old --move-to=third --old-place-gone --longest-lease=15min");
    };
    fail_at_each_write(&format!("{INIT} --restore={name} --from=old --replace={id}"), prepare, |dir| {
        let new = cluster_of(&dir.join("archive"));
        assert!(must(dir, "fence --archive=old").contains(&format!("It is closed: cluster {new}")));
        assert!(must(dir, "backups list --from=old").contains("which has been replaced"));
        assert!(must(dir, "fence --archive=archive").contains(&format!("until those of cluster {id}")));
        assert!(dir.join("data/head").exists() && !dir.join("data/founding").exists());
    });
}

#[test]
fn a_restore_is_finished_though_it_must_wait_for_other_leases_than_at_its_first_attempt() {
    let (new, old) = (tempfile::tempdir().unwrap(), Bench::start(1));
    let (name, id, obstacle) = (back_up(&old), cluster_of(&archive(&old)), new.path().join("archive/leases/replaced"));
    let restore = || replace_from(&archive(&old), &old, &name, &id, &new, &[]).0;
    fs::create_dir_all(&obstacle).unwrap();
    assert_fails(&restore(), "half way");
    fs::remove_dir(obstacle).unwrap();
    said(fence(&archive(&old), &["--lease=1h"]));
    said(restore());
    let state = said(fence(&new.path().join("archive"), &[]));
    assert!(state.contains(&format!("until those of cluster {id}")) && !state.contains("16m"), "{state}");
}

#[test]
fn an_old_folder_founds_no_cluster_a_second_time() {
    let old = Bench::start(1);
    let (name, id, from) = (back_up(&old), cluster_of(&archive(&old)), archive(&old));
    let restore = format!("{INIT} --restore={name} --from={}", from.display());
    for line in [INIT.into(), restore.clone(), format!("{restore} --replace={id}")] {
        let dir = tempfile::tempdir().unwrap();
        let init = || Command::new(PROGRAM).current_dir(&dir).args(line.split(' ')).output().unwrap();
        let (obstacle, data) = (dir.path().join("archive/leases/1"), dir.path().join("data"));
        fs::create_dir_all(&obstacle).unwrap();
        assert!(!init().status.success());
        fs::remove_dir(obstacle).unwrap();
        let founding = fs::read(data.join("founding")).unwrap();
        said(init());
        fs::remove_dir_all(&data).and_then(|()| fs::create_dir(&data)).unwrap();
        fs::write(data.join("founding"), founding).unwrap();
        assert_fails(&init(), "has been founded already");
        assert!(!data.join("head").exists());
    }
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

/// A node must be able to use them, and so must the first admin.
pub fn assert_credentials_fit(keys: &Path) {
    let read = |file| read_text(&keys.join(file)).unwrap();
    Membership::read(&keys.join("node")).unwrap();
    let admin = access::fingerprint(Authority(keys.into()).admin().unwrap().secret());
    assert!(read("node/admin.sha256").starts_with(&format!("{:016x}", admin.id())));
    assert_eq!(read("ca.pem"), read("node/ca.pem"));
    let verify = ["verify", "-CAfile", "ca.pem", "node/node.pem"];
    said(Command::new("openssl").current_dir(keys).args(verify).output().unwrap());
}

#[test]
#[ignore = "long"]
fn credentials_that_have_failed_are_finished_by_the_same_command() {
    let (line, check) =
        ("credentials keys --hosts=ledger.test", |dir: &Path| assert_credentials_fit(&dir.join("keys")));
    fail_at_each_write(line, |_| {}, check);
    fail_at_each_write(line, |dir| drop(must(dir, "credentials keys")), check);
}

#[test]
#[ignore = "long"]
fn each_step_of_a_rotation_that_has_failed_is_finished_by_the_same_command() {
    let mut bench = Bench::start_with(1, true);
    let (keys, before) = (bench.cluster.authority.0.clone(), bench.dir.path().join("before"));
    let files = |dir: &Path| {
        Vec::from_iter(contents(dir).into_iter().map(|(path, text)| (path.strip_prefix(dir).unwrap().to_owned(), text)))
    };
    for step in ["prepare", "switch", "distrust", "retire", "finish"] {
        copy_live(&keys, &before);
        said(bench.run(["rotate", step, keys.to_str().unwrap()]));
        let line = format!("rotate {step} keys --timeout=2s --node={}", bench.cluster.nodes[0].addr);
        let check = |dir: &Path| {
            assert_credentials_fit(&dir.join("keys"));
            match step {
                // It draws the new credentials.
                "prepare" => _ = Membership::read(&dir.join("keys/rotation/new/node")).unwrap(),
                _ => assert!(files(&dir.join("keys")) == files(&keys), "`{step}` has left other files"),
            }
        };
        for counter in COUNTERS {
            assert!(fail_at_each(counter, &line, |dir| copy_live(&before, &dir.join("keys")), check) > 1);
        }
        fs::remove_dir_all(&before).unwrap();
        bench.cluster.nodes[0].kill();
        bench.cluster.nodes[0].start().unwrap();
        eventually(|| bench.run(["token", "list"]).status.success().then_some(()));
    }
}

/// A stopped cluster whose archive has four backups, and the names of the last two.
pub fn with_backups_to_prune() -> (Bench, [String; 2]) {
    let mut bench = Bench::start(1);
    let [_, _, kept @ ..] = [(); 4].map(|()| back_up(&bench));
    bench.cluster.nodes[0].kill();
    (bench, kept)
}

pub const PRUNE: &str = "backups prune --keep=2 --from=archive";

pub fn assert_only_kept(dir: &Path, kept: &[String]) {
    for (file, _) in contents(&dir.join("archive/backups")) {
        assert!(kept.iter().any(|name| file.parent().unwrap().ends_with(name)), "{} is left", file.display());
    }
    kept.iter().for_each(|name| drop(must(dir, &format!("backups check {name} --from=archive"))));
}

#[test]
#[ignore = "long"]
fn a_prune_that_has_failed_is_finished_by_the_same_command() {
    let (bench, kept) = with_backups_to_prune();
    let prepare = |dir: &Path| copy_live(&archive(&bench), &dir.join("archive"));
    assert!(fail_at_each("FAULTY_WRITE", PRUNE, prepare, |dir| assert_only_kept(dir, &kept)) >= 4);
}

#[test]
#[ignore = "long"]
fn a_leave_or_its_undoing_that_has_failed_is_finished_by_the_same_command() {
    let bench = Bench::start(4);
    let idle = bench.cluster.statuses().iter().position(|status| status.replicas.is_empty()).unwrap();
    let (node, notice) = (&bench.cluster.nodes[idle], bench.cluster.nodes[idle].data.join("leaving"));
    let [leave, undo] = ["", " --undo"].map(|more| format!("leave --data={}{more}", node.data.display()));
    for counter in COUNTERS {
        let has_left = |_: &Path| assert_eq!(fs::read_to_string(&notice).unwrap(), "left\n");
        assert!(fail_at_each(counter, &leave, |dir| drop(must(dir, &undo)), has_left) > 1);
        assert!(fail_at_each(counter, &undo, |dir| drop(must(dir, &leave)), |_| assert!(!notice.exists())) > 0);
    }
}
