//! A start that drops what may have been acknowledged says so, and so does every start until that no longer matters.

use disk::{File, Folder, Standing};
use node::{SnapshotId, SnapshotWrite};

use crate::machine::{Machine, Run, VOUCHING, commit, write};

/// Commits with checkpoints, so that segments come to be used again.
fn commit_and_trim(run: &mut Run, numbers: impl IntoIterator<Item = u64>) {
    for number in numbers {
        commit(run, [number]);
        run.log.trim();
        if number % 10 == 0 {
            run.snapshots.write(SnapshotId(number - 10), SnapshotWrite::Delete).unwrap();
        }
    }
}

/// A machine that has lost power with `last` as its last sync.
fn after(last: u64) -> Machine {
    let mut machine = Machine::default();
    commit_and_trim(&mut machine.start(), 1..=last);
    machine.lose_power(0);
    machine
}

#[test]
fn a_log_that_ends_cleanly_is_not_broken() {
    (1..70).for_each(|last| assert!(!after(last).start().has_broken_log, "after write {last}"));
}

#[test]
fn any_damage_that_leaves_a_trace_of_the_last_sync_is_noted() {
    let harms: [fn(&mut [u8], usize); 3] = [
        |bytes, at| bytes[at % bytes.len()] ^= 1 << (at % 8),
        |bytes, at| bytes.fill(at as u8 | 1),
        |bytes, at| {
            let zeroed = 1 + at % (bytes.len() - 4);
            bytes[..zeroed.max(8)].fill(0)
        },
    ];
    for last in (41..70).filter(|last| last % 10 != 0) {
        let original = after(last);
        for (harm, at) in harms.iter().flat_map(|harm| (0..220).map(move |at| (harm, at))) {
            let machine = Machine { folder: original.folder.copy(), ..Machine::default() };
            machine.folder.harm_last_sync(|bytes| harm(bytes, at));
            let run = machine.start();
            assert_eq!((run.node.writes.last(), run.has_broken_log), (Some(&(last - 1)), true), "{last}, {at}");
        }
    }
}

#[test]
fn so_is_a_file_that_was_cut_short_between_two_syncs() {
    let machine = after(1);
    let start = machine.read("log-00000001")[..128].to_vec();
    machine.folder.create("log-00000001").unwrap().write(0, &start).unwrap();
    let run = machine.start();
    assert_eq!((run.standing, run.node.writes, run.has_broken_log), (Standing::Unvouched, vec![], true));
}

#[test]
fn a_start_that_is_cut_short_breaks_nothing() {
    for (steps, seed) in (0..40).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
        let mut machine = after(45);
        machine.folder.fail_after(Some(steps));
        drop(machine.try_start());
        machine.lose_power(seed);
        assert!(!machine.start().has_broken_log, "{steps}, {seed}");
    }
}

#[test]
fn a_record_that_the_witness_never_saw_synced_is_no_loss() {
    let mut machine = Machine::default();
    let mut run = machine.start();
    commit(&mut run, 1..=3);
    write(&mut run, 4).unwrap();
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    let run = machine.start();
    assert_eq!((run.standing, run.has_broken_log), (Standing::Vouched, false));
    machine.lose_power(0);
    assert!(!machine.start().has_broken_log);
}

#[test]
fn a_start_that_is_cut_short_at_any_step_does_not_forget_the_broken_record() {
    for last in 11..20 {
        for (steps, seed) in (0..40).flat_map(|steps| (0..8).map(move |seed| (steps, seed))) {
            let mut machine = after(last);
            machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
            machine.folder.fail_after(Some(steps));
            let has_begun = machine.try_start().is_ok();
            machine.lose_power(seed);
            assert!(machine.start().has_broken_log, "{last}, {steps}, {seed}");
            assert!(steps < 39 || has_begun, "a start takes more steps than are tried");
        }
    }
}

/// The first start has dropped the record, and has not begun its own boot.
#[test]
fn what_was_vouched_for_before_the_record_broke_may_lack_it() {
    for steps in 0..12 {
        let mut machine = after(VOUCHING + 1);
        machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
        machine.folder.fail_after(Some(steps));
        assert!(machine.try_start().is_err());
        machine.lose_power(0);
        assert!(machine.start().has_broken_log, "after {steps} steps");
    }
}

#[test]
fn it_is_remembered_through_checkpoints_restarts_and_reboots_until_the_disk_is_vouched_for() {
    let mut machine = after(5);
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    commit_and_trim(&mut machine.start(), 5..=45);
    assert!(machine.start().has_broken_log);
    machine.lose_power(0);
    let mut run = machine.start();
    assert!(run.has_broken_log);
    commit_and_trim(&mut run, 46..=VOUCHING);
    machine.lose_power(0);
    assert!(!machine.start().has_broken_log);
}

#[test]
fn what_an_earlier_release_left_in_a_segment_that_it_used_again_is_no_broken_record() {
    for is_damaged in [false, true] {
        let machine = after(3);
        for name in machine.folder.list().unwrap().iter().filter(|name| name.starts_with("log-")) {
            let mut bytes = machine.read(name);
            bytes[40..48].fill(0);
            let checksum = crc32fast::hash(&bytes[4..48]);
            bytes[..4].copy_from_slice(&checksum.to_le_bytes());
            bytes.extend([0xab; 64]);
            machine.folder.open(name).unwrap().write(0, &bytes).unwrap();
        }
        if is_damaged {
            machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
        }
        assert_eq!(machine.start().has_broken_log, is_damaged);
    }
}
