//! A disk that has forgotten anything is never vouched for, and one that has forgotten nothing is never set aside.

use std::{fs, path::Path, thread, time::Duration};

use disk::{Directory, Disk, Memory, Sizes, Standing};
use node::LogWrite;

use crate::machine::{Contents, Machine, Run, assert_set_aside, commit};

#[track_caller]
fn assert_unvouched(run: &Run, earlier: &Run, last_write: u64) {
    assert_eq!((&run.standing, run.node.writes.last()), (&Standing::Unvouched, Some(&last_write)));
    assert_eq!(run.identity.disk, earlier.identity.disk);
    assert_ne!(run.identity.boot, earlier.identity.boot);
}

#[test]
fn a_copy_that_lacks_one_sync_is_set_aside() {
    let mut machine = Machine::default();
    let mut run = machine.start();
    commit(&mut run, 1..=3);
    let old = machine.folder.copy();
    commit(&mut run, [4]);
    machine.folder = old;
    let after = machine.start();
    assert_set_aside(&after);
    assert_ne!(after.identity.disk, run.identity.disk);
}

#[test]
fn a_copy_that_has_since_grown_longer_elsewhere_is_set_aside() {
    let mut machine = Machine::default();
    commit(&mut machine.start(), 1..=3);
    let (folder, ram) = (machine.folder.copy(), machine.ram.copy());
    commit(&mut machine.start(), 4..=9);
    let fork = std::mem::replace(&mut machine.folder, folder);
    machine.ram = ram;
    commit(&mut machine.start(), [4]);
    machine.folder = fork;
    assert_set_aside(&machine.start());
}

#[test]
fn another_disks_witness_neither_accuses_nor_vouches() {
    // The other disk's log is shorter, and then longer.
    for others_writes in [0, 30] {
        let mut machine = Machine::default();
        let mut first = machine.start();
        commit(&mut first, 1..=9);
        let own = std::mem::take(&mut machine.folder);
        commit(&mut machine.start(), 1..=others_writes);
        machine.folder = own;
        assert_unvouched(&machine.start(), &first, 9);
    }
}

#[test]
fn a_disk_that_has_run_elsewhere_comes_back_unvouched() {
    let mut machine = Machine::default();
    let mut first = machine.start();
    commit(&mut first, 1..=3);
    let left_behind = std::mem::take(&mut machine.ram);
    let mut elsewhere = machine.start();
    commit(&mut elsewhere, 4..=5);
    machine.ram = left_behind;
    let back = machine.start();
    assert_unvouched(&back, &first, 5);
    assert_ne!(back.identity.boot, elsewhere.identity.boot);
}

#[test]
fn a_copy_from_the_previous_boot_is_set_aside() {
    for restarts in 0..3 {
        let mut machine = Machine::default();
        commit(&mut machine.start(), 1..=3);
        let old = machine.folder.copy();
        machine.lose_power(0);
        commit(&mut machine.start(), [4]);
        (0..restarts).for_each(|_| assert_eq!(machine.start().standing, Standing::Vouched));
        machine.folder = old;
        assert_set_aside(&machine.start());
    }
}

#[test]
fn the_latest_folder_is_not_set_aside_after_a_boot_on_an_old_copy() {
    let mut machine = Machine::default();
    let mut first = machine.start();
    commit(&mut first, 1..=3);
    let old = machine.folder.copy();
    commit(&mut first, [4]);
    machine.lose_power(0);
    let latest = std::mem::replace(&mut machine.folder, old);
    commit(&mut machine.start(), 4..=9);
    assert_eq!(machine.start().standing, Standing::Vouched);
    machine.folder = latest;
    assert_unvouched(&machine.start(), &first, 4);
}

/// The witness cannot tell it from a disk that has since run elsewhere.
#[test]
fn a_copy_from_two_boots_ago_is_unvouched() {
    let mut machine = Machine::default();
    let mut first = machine.start();
    commit(&mut first, 1..=3);
    let old = machine.folder.copy();
    for write in [4, 5] {
        machine.lose_power(0);
        commit(&mut machine.start(), [write]);
    }
    machine.folder = old;
    assert_unvouched(&machine.start(), &first, 3);
}

/// Elsewhere its shard may have vouched for it again, and may now depend on it.
#[test]
fn a_copy_that_has_run_elsewhere_is_not_accused_by_the_witness_of_a_longer_log() {
    let mut machine = Machine::default();
    let mut first = machine.start();
    commit(&mut first, 1..=3);
    let old = machine.folder.copy();
    commit(&mut first, 4..=9);
    let left_behind = std::mem::take(&mut machine.ram);
    machine.folder = old;
    commit(&mut machine.start(), [4]);
    machine.ram = left_behind;
    assert_unvouched(&machine.start(), &first, 4);
}

#[test]
fn a_witness_left_behind_does_not_vouch_for_a_volume_that_was_put_back_as_it_left_though_a_start_fails_first() {
    for steps in 0..30 {
        let mut machine = Machine::default();
        let mut first = machine.start();
        commit(&mut first, 1..=3);
        let (snapshot, left_behind) = (machine.folder.copy(), std::mem::take(&mut machine.ram));
        commit(&mut machine.start(), 4..=5);
        (machine.folder, machine.ram) = (snapshot, left_behind);
        machine.folder.attach(2);
        machine.folder.fail_after(Some(steps));
        let attempt = machine.try_start();
        machine.folder.fail_after(None);
        assert_unvouched(&attempt.unwrap_or_else(|_| machine.start()), &first, 3);
    }
}

/// The copy is all that the witness ever saw, byte for byte. Only the file system can tell.
#[test]
fn a_witness_left_behind_does_not_vouch_for_real_files_that_were_put_back_as_they_left() {
    let [data, backup, witnesses] = [(); 3].map(|()| tempfile::tempdir().unwrap());
    let start = |machine: &str, entropy| {
        let mut options = fs::File::options();
        let witness = options.read(true).write(true).create(true).open(witnesses.path().join(machine)).unwrap();
        let disk = Disk { folder: directory(data.path()), witness: Some(witness.into()), sizes: Sizes::default() };
        disk.open_with(entropy, Contents::default).unwrap().standing
    };
    let copy = |from: &Path, to: &Path| {
        for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
            fs::copy(file.path(), to.join(file.file_name())).unwrap();
        }
    };
    assert_eq!([start("here", 1), start("here", 2)], [Standing::New, Standing::Vouched]);
    copy(data.path(), backup.path());
    // A file's time of birth is no finer than the kernel's tick.
    thread::sleep(Duration::from_millis(20));
    assert_eq!(start("elsewhere", 3), Standing::Unvouched);
    copy(backup.path(), data.path());
    assert_eq!([start("here", 4), start("here", 5)], [Standing::Unvouched, Standing::Vouched]);
}

/// Renaming stands in for mounting: either way, the path comes to lead to another folder.
#[test]
fn a_volume_that_is_mounted_over_a_running_node_is_not_written_to() {
    let dir = tempfile::tempdir().unwrap();
    let [path, volume, hidden] = ["data", "volume", "hidden"].map(|name| dir.path().join(name));
    let start = |path: &Path, entropy| {
        fs::create_dir_all(path).unwrap();
        let disk = Disk { folder: directory(path), witness: None, sizes: Sizes::default() };
        disk.open_with(entropy, Contents::default).unwrap()
    };
    let own = start(&volume, 1).identity.disk;
    let mut early = start(&path, 2);
    fs::rename(&path, &hidden).and_then(|()| fs::rename(&volume, &path)).unwrap();
    early.log.chore().unwrap().run().unwrap();
    let restarted = start(&path, 3);
    assert_eq!((restarted.standing, restarted.identity.disk), (Standing::Unvouched, own));
}

fn directory(path: &Path) -> Directory {
    fs::File::open(path).unwrap().into()
}

#[test]
fn founding_replaces_the_witness_of_an_earlier_folder() {
    let mut machine = Machine::default();
    commit(&mut machine.start(), 1..=9);
    machine.folder = Memory::default();
    machine.found().unwrap();
    let run = machine.start();
    assert_eq!((run.standing, run.node.writes), (Standing::Vouched, vec![0]));
}

#[test]
fn real_files_come_back_and_with_nowhere_for_a_witness_each_start_is_a_new_boot() {
    let dir = tempfile::tempdir().unwrap();
    let disk = || Disk { folder: directory(dir.path()), witness: None, sizes: Sizes::default() };
    let mut first = disk().open_with(1, Contents::default).unwrap();
    first.log.append(&LogWrite { number: 1, restates: false, bytes: u64::MAX.to_le_bytes().into() });
    first.log.sync().unwrap();
    let second = disk().open_with(2, Contents::default).unwrap();
    assert_eq!((second.standing, second.node.writes), (Standing::Unvouched, vec![0]));
    assert_eq!(second.identity.disk, first.identity.disk);
    assert_ne!(second.identity.boot, first.identity.boot);
}
