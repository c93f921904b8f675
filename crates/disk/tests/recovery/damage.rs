//! Damage to synced data is never taken for a torn tail.

use disk::{Error, File, Folder, Memory, Standing};

use crate::machine::{Machine, assert_set_aside, commit};

/// Two runs, several segments and a snapshot.
fn used() -> Machine {
    let machine = Machine::default();
    commit(&mut machine.start(), 1..=7);
    commit(&mut machine.start(), 8..=19);
    machine
}

/// Flips one bit in each byte of each file in turn, and gives the last write that came back, if any did.
fn after_each_flip(witnessed: bool) -> Vec<Option<u64>> {
    let (original, mut results) = (used(), Vec::new());
    for name in original.folder.list().unwrap() {
        for (offset, byte) in original.read(&name).into_iter().enumerate() {
            let ram = if witnessed { original.ram.copy() } else { Memory::default() };
            let machine = Machine { folder: original.folder.copy(), ram, starts: original.starts.clone(), sizes: None };
            machine.folder.open(&name).unwrap().write(offset as u64, &[byte ^ 1 << (offset % 8)]).unwrap();
            let run = machine.start();
            assert!(run.node.writes.iter().copied().eq(1..=run.node.writes.len() as u64));
            assert_eq!(run.node.writes.is_empty(), matches!(run.standing, Standing::SetAside { .. }));
            results.push(run.node.writes.last().copied());
        }
    }
    results.sort();
    results.dedup();
    results
}

#[test]
fn with_a_witness_a_flipped_bit_is_harmless_or_caught() {
    assert_eq!(after_each_flip(true), [None, Some(19)]);
}

#[test]
fn without_a_witness_only_the_last_sync_can_pass_for_a_torn_tail() {
    assert_eq!(after_each_flip(false), [None, Some(18), Some(19)]);
}

#[test]
fn any_file_that_is_missing_or_cut_short_is_damage() {
    for name in used().folder.list().unwrap() {
        for cut_short in [false, true] {
            let mut machine = used();
            machine.lose_power(0);
            let start = machine.read(&name)[..40].to_vec();
            machine.folder.remove(&name).unwrap();
            if cut_short {
                machine.folder.create(&name).unwrap().write(0, &start).unwrap();
            }
            assert_set_aside(&machine.start());
        }
    }
}

#[test]
fn a_snapshot_without_its_end_mark_is_damage() {
    let (machine, name) = (used(), "snapshot-000000000000000a");
    let bytes = machine.read(name);
    machine.folder.create(name).unwrap().write(0, &bytes[..bytes.len() - 36]).unwrap();
    assert_set_aside(&machine.start());
}

#[test]
fn another_version_stops_the_node_and_changes_nothing() {
    for name in used().folder.list().unwrap() {
        let machine = used();
        let mut label = machine.read(&name)[..48].to_vec();
        label[4..8].copy_from_slice(&999_u32.to_le_bytes());
        let checksum = crc32fast::hash(&label[4..]);
        label[..4].copy_from_slice(&checksum.to_le_bytes());
        machine.folder.open(&name).unwrap().write(0, &label).unwrap();
        let before = machine.folder.list().unwrap();
        assert!(matches!(machine.try_start(), Err(Error::Version(999))));
        assert_eq!(machine.folder.list().unwrap(), before);
    }
}

#[test]
fn other_peoples_files_are_left_alone() {
    let machine = used();
    for name in ["notes.txt", "log-old", "snapshot-1"] {
        machine.folder.create(name).unwrap();
    }
    machine.folder.remove("head").unwrap();
    assert_set_aside(&machine.start());
    assert_eq!(
        machine.folder.list().unwrap(),
        ["head", "log-00000001", "log-old", "notes.txt", "rejected-1", "snapshot-1"]
    );
}
