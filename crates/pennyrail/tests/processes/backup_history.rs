//! A backup is sound only with the history that it leads to.

use std::{fs, path::Path, process::Output};

use server::local::{Cluster, Plan};

use crate::{
    backups::{archive, back_up, backups, contents, forgetful, rehearse, said},
    harness::{PROGRAM, TEST_TIMEOUT, assert_fails, eventually, run},
    rollback::wait_until_archived,
    salvage::pay_in_files,
};

fn check(name: &str, archive: &Path) -> Output {
    run(["backups", "check", name, "--from", archive.to_str().unwrap()])
}

/// With over eight files, the oldest are named only by a fork in a later one.
#[test]
#[ignore = "long"]
fn a_check_names_any_file_of_history_that_is_missing_or_damaged_in_an_archive_or_its_ancestor() {
    let mut old = forgetful(1);
    for _ in 0..11 {
        old.pay(1);
        wait_until_archived(&old);
    }
    let (name, needed) = (back_up(&old), contents(&archive(&old).join("history")));
    old.pay(1);
    wait_until_archived(&old);
    old.cluster.nodes[0].kill();
    let new = rehearse(&old, &name, 1);
    let backups = [(name, archive(&old)), (back_up(&new), archive(&new))];

    for (path, bytes) in &needed {
        let mut flipped = bytes.clone();
        flipped[10] ^= 1;
        for (name, archive) in &backups {
            let file = path.strip_prefix(&backups[0].1).unwrap().display();
            fs::write(path, &flipped).unwrap();
            assert_fails(
                &check(name, archive),
                &format!("backup {name} lacks history that it needs: {file} is damaged"),
            );
            fs::remove_file(path).unwrap();
            assert_fails(
                &check(name, archive),
                &format!("backup {name} lacks history that it needs: {file} is missing"),
            );
        }
        fs::write(path, bytes).unwrap();
    }
    let later = contents(&archive(&old).join("history")).into_iter().filter(|file| !needed.contains(file));
    later.for_each(|(path, _)| fs::remove_file(path).unwrap());
    backups.iter().for_each(|(name, archive)| _ = said(check(name, archive)));

    fs::remove_dir_all(archive(&old)).unwrap();
    assert_fails(&check(&backups[1].0, &backups[1].1), "lacks history that it needs: there is no archive at");
}

#[test]
fn a_restore_refuses_a_backup_that_lacks_history_unless_it_is_told_to_skip_the_check() {
    let old = forgetful(1);
    old.pay(1);
    wait_until_archived(&old);
    let (name, archive, new) = (back_up(&old), archive(&old), tempfile::tempdir().unwrap());
    fs::remove_file(contents(&archive.join("history")).remove(0).0).unwrap();

    let (base_port, _ports) = server::local::reserve_any(6).unwrap();
    let place = ["--data", new.path().to_str().unwrap(), "--from", archive.to_str().unwrap()];
    let refused = run(["up", "--restore", &name, "--base-port", &base_port.to_string()].iter().chain(&place));
    assert_fails(&refused, &format!("backup {name} lacks history"));
    assert!(!new.path().join("archive").exists());

    let (new, restore) =
        (tempfile::tempdir().unwrap(), Some((name.parse().unwrap(), archive::Location::Folder(archive))));
    let plan = Plan { restore, skips_history_check: true, ..Plan::new(PROGRAM, new.path().into(), 1) };
    Cluster::start(&plan).unwrap().wait_until_serving(TEST_TIMEOUT).unwrap();
}

#[test]
fn a_backup_that_lacks_history_displaces_only_those_that_lack_it_too() {
    let bench = forgetful(1);
    wait_until_archived(&bench);
    let (sound, archive) = (back_up(&bench), archive(&bench));
    let needed = contents(&archive.join("history"));
    bench.pay(1);
    wait_until_archived(&bench);
    let [older, newer] = [(); 2].map(|()| back_up(&bench));
    for (path, mut bytes) in contents(&archive.join("history")).into_iter().filter(|file| !needed.contains(file)) {
        bytes.iter_mut().skip(10).take(1).for_each(|byte| *byte ^= 1);
        fs::write(path, bytes).unwrap();
    }
    let pruned = said(backups(&archive, &["prune", "--keep", "1"]));
    said(check(&sound, &archive));
    assert!(pruned.contains(&format!("deleted {older}")) && pruned.contains("is damaged"), "{pruned}");
    assert_fails(&check(&newer, &archive), "lacks history");
}

/// Bug 929. The restore looks only for the newest files, so it does not come to the first.
#[test]
#[ignore = "long"]
fn a_restored_ledger_serves_at_once_and_then_names_an_old_file_that_is_missing() {
    let old = forgetful(1);
    let payments = pay_in_files(&old, 330);
    let (name, (paid, files)) = (back_up(&old), &payments[0]);
    let bytes = fs::read(&files[0]).unwrap();
    fs::remove_file(&files[0]).unwrap();
    assert_fails(&check(&name, &archive(&old)), "lacks history");

    let new = rehearse(&old, &name, 1);
    let lost = || Vec::from_iter(new.cluster.statuses()[0].lost_files.iter().map(|file| format!("{file}.parquet")));
    eventually(|| (lost() == [files[0].file_name().unwrap().to_str().unwrap()]).then_some(()));
    let hasty = new.client.with_timeout(std::time::Duration::from_secs(2));
    let again = new.runtime.block_on(hasty.transfer(*paid, client::Wait::Settled));
    assert!(matches!(again, Err(client::PayError::Unknown(_))), "{again:?}");

    fs::write(&files[0], bytes).unwrap();
    assert!(new.runtime.block_on(new.client.transfer(*paid, client::Wait::Settled)).unwrap().replayed);
    eventually(|| lost().is_empty().then_some(()));
}
