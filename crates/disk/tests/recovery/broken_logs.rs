//! A start that drops what may have been acknowledged says so, and so does every start until that no longer matters.

use disk::{File, Folder, Standing};
use node::{SnapshotId, SnapshotWrite};

use crate::machine::{Machine, Run, VOUCHING, commit, write};

const FIRST: &str = "log-00000001";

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
fn any_damage_to_the_last_sync_is_noted() {
    let harms: [fn(&mut [u8], usize); 4] = [
        |bytes, _| bytes.fill(0),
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
fn a_file_that_was_cut_short_between_two_syncs_is_noted() {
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

/// Replaces the first segment, on a copy of the disk that has no witness.
fn with_first_segment(machine: &Machine, bytes: &[u8]) -> Machine {
    let folder = machine.folder.copy();
    folder.create(FIRST).unwrap().write(0, bytes).unwrap();
    Machine { folder: folder.copy(), starts: machine.starts.clone(), ..Machine::default() }
}

/// Where each record of a segment starts and ends.
fn records(segment: &[u8]) -> Vec<std::ops::Range<usize>> {
    let starts = (48..segment.len()).filter(|&at| segment[at..].starts_with(&segment[32..40]));
    let body = |at: usize| u64::from_le_bytes(*segment[at + 24..].first_chunk().unwrap()) as usize / 2;
    starts.map(|at| at..at + 36 + body(at)).collect()
}

/// A machine that has lost power after `last`, and has never had a spare. Also gives each length that its segment had.
fn without_a_spare(last: u64) -> (Machine, Vec<usize>) {
    let (mut machine, mut lengths) = (Machine::default(), Vec::new());
    let mut run = machine.start();
    for number in 1..=last {
        lengths.push(machine.read(FIRST).len());
        write(&mut run, number).unwrap();
        run.log.sync().unwrap();
    }
    machine.lose_power(0);
    (machine, lengths)
}

#[test]
fn a_segment_that_has_outgrown_its_filler_shows_that_it_was_cut_short() {
    let (machine, lengths) = without_a_spare(29);
    let bytes = machine.read(FIRST);
    for length in records(&bytes)[1..].iter().map(|record| record.start).chain(lengths) {
        assert!(with_first_segment(&machine, &bytes[..length]).start().has_broken_log, "cut to {length} bytes");
    }
}

/// Nor does a start that is cut short leave it looking otherwise.
#[track_caller]
fn assert_ends_cleanly(original: &Machine, last: u64) {
    for steps in 0..40 {
        let mut machine = with_first_segment(original, &original.read(FIRST));
        machine.folder.fail_after(Some(steps));
        drop(machine.try_start());
        machine.lose_power(steps.into());
        let run = machine.start();
        assert_eq!((run.node.writes.last(), run.has_broken_log), (Some(&last), false), "after {steps} steps");
    }
}

#[test]
fn a_segment_that_has_outgrown_its_filler_can_end_cleanly() {
    (1..30).for_each(|last| assert_ends_cleanly(&without_a_spare(last).0, last));
}

/// The last sync holds three writes, so zeros may also begin between two records of one block.
#[test]
fn no_write_is_lost_unnoticed_wherever_a_segment_is_cut_short_or_turns_to_zeros() {
    for last in [1, 2, 3, 4, 5, 6, 43, 44, 45, 46] {
        let mut original = Machine::default();
        let mut run = original.start();
        commit_and_trim(&mut run, 1..=last);
        (last + 1..=last + 3).for_each(|number| write(&mut run, number).unwrap());
        run.log.sync().unwrap();
        original.lose_power(0);
        for name in segments(&original) {
            let bytes = original.read(&name);
            for (kept, length) in (0..bytes.len()).flat_map(|kept| [(kept, kept), (kept, bytes.len())]) {
                let machine = Machine { folder: original.folder.copy(), ..Machine::default() };
                let harmed = [&bytes[..kept], &vec![0; length - kept]].concat();
                machine.folder.create(&name).unwrap().write(0, &harmed).unwrap();
                let run = machine.start();
                let is_noticed = run.has_broken_log || matches!(run.standing, Standing::SetAside { .. });
                assert!(is_noticed || run.node.writes.last() == Some(&(last + 3)), "{last}, {name}, {kept}, {length}");
            }
        }
    }
}

#[test]
fn filler_from_another_segment_does_not_hide_the_last_sync() {
    let machine = after(1);
    let bytes = machine.read(FIRST);
    let lost = records(&bytes).pop().unwrap();
    let harmed = [&bytes[..lost.start], &machine.read("log-00000002")[lost.clone()], &bytes[lost.end..]].concat();
    assert!(with_first_segment(&machine, &harmed).start().has_broken_log);
}

fn segments(machine: &Machine) -> Vec<String> {
    machine.folder.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).collect()
}

/// Machines whose node has been killed after `last`, with the log as each earlier version wrote it. Version 0.1.0 filled
/// segments with zeros, and counted them in the label. The one before it counted none, and left what an earlier use had left.
fn of_earlier_versions(last: u64) -> [Machine; 2] {
    [0, 0xab].map(|unused| {
        let machine = Machine::default();
        commit_and_trim(&mut machine.start(), 1..=last);
        for name in segments(&machine) {
            let written = machine.read(&name);
            let mut bytes = vec![unused; written.len()];
            for kept in records(&written).into_iter().chain(std::iter::once(0..40)) {
                bytes[kept.clone()].copy_from_slice(&written[kept]);
            }
            bytes[40..48].copy_from_slice(&if unused == 0 { written.len() as u64 } else { 0 }.to_le_bytes());
            let checksum = crc32fast::hash(&bytes[4..48]);
            bytes[..4].copy_from_slice(&checksum.to_le_bytes());
            let file = machine.folder.open(&name).unwrap();
            file.write(0, &bytes).and_then(|()| file.sync()).unwrap();
        }
        machine
    })
}

#[test]
fn a_log_of_an_earlier_version_opens_whole_and_counts_as_broken_without_a_witness() {
    for last in 1..30 {
        for mut machine in of_earlier_versions(last) {
            machine.lose_power(0);
            let run = machine.start();
            assert_eq!(run.standing, Standing::Unvouched);
            assert_eq!((run.node.writes.last(), run.has_broken_log), (Some(&last), true));
        }
    }
}

/// That release may have begun the boot by dropping a broken record, and have left no trace of it.
#[test]
fn what_is_not_vouched_for_in_a_boot_that_an_earlier_version_began_may_lack_a_broken_record() {
    for mut machine in of_earlier_versions(5) {
        let mut run = machine.start();
        assert_eq!((&run.standing, run.has_broken_log), (&Standing::Vouched, true));
        commit_and_trim(&mut run, 6..=45);
        machine.lose_power(0);
        assert!(machine.start().has_broken_log, "the note has gone with the segment");
    }
}

#[test]
fn an_upgrade_of_a_disk_that_is_vouched_for_breaks_nothing_even_if_its_first_start_crashes() {
    for steps in 0..40 {
        for mut machine in of_earlier_versions(VOUCHING) {
            machine.folder.fail_after(Some(steps));
            drop(machine.try_start());
            machine.folder.fail_after(None);
            assert!(!machine.start().has_broken_log, "after {steps} steps");
            machine.lose_power(0);
            assert!(!machine.start().has_broken_log, "after {steps} steps and a power cut");
        }
    }
}

/// Filling it again would double what a busy log writes.
#[test]
fn a_segment_that_is_used_again_keeps_its_old_bytes_until_the_log_reaches_them() {
    let machine = after(69);
    let spare = machine.read(&segments(&machine).pop().unwrap());
    assert!(records(&spare).is_empty() && spare[48..].contains(&0), "the spare is all filler");
}
