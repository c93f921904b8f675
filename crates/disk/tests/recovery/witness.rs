//! A disk that has forgotten anything is never vouched for.

use disk::{Directory, Disk, Memory, Sizes, Standing};
use node::LogWrite;

use crate::machine::{Contents, Machine, assert_set_aside, commit};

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
fn a_disk_that_was_wiped_cannot_come_back() {
    let mut machine = Machine::default();
    commit(&mut machine.start(), 1..=9);
    let old = std::mem::take(&mut machine.folder);
    assert_eq!(machine.start().standing, Standing::New);
    machine.folder = old;
    assert_set_aside(&machine.start());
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
    let disk = || Disk { folder: Directory(dir.path().into()), witness: None, sizes: Sizes::default() };
    let mut first = disk().open_with(1, Contents::default).unwrap();
    first.log.append(&LogWrite { number: 1, restates: false, bytes: u64::MAX.to_le_bytes().into() });
    first.log.sync().unwrap();
    let second = disk().open_with(2, Contents::default).unwrap();
    assert_eq!((second.standing, second.node.writes), (Standing::Unvouched, vec![0]));
    assert_eq!(second.identity.disk, first.identity.disk);
    assert_ne!(second.identity.boot, first.identity.boot);
}
