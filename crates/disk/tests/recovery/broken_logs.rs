//! A start that drops what may have been acknowledged says so, and so does every start until that no longer matters.

use disk::{File, Folder, MemoryFile, Standing};
use node::{SnapshotId, SnapshotWrite};

use crate::machine::{Machine, Run, VOUCHING, commit, write};

const BLOCK: usize = MemoryFile::BLOCK_BYTES;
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
fn a_segment_that_has_outgrown_its_zeros_shows_that_it_was_cut_short() {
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
fn a_segment_that_has_outgrown_its_zeros_can_end_cleanly() {
    (1..30).for_each(|last| assert_ends_cleanly(&without_a_spare(last).0, last));
}

/// The log up to `last` as an earlier release wrote it: each record straight after the one before, zeros to the end of
/// the last block, and then `stale` bytes from an earlier use. Also gives where the last record starts.
fn of_an_earlier_release(last: u64, stale: usize) -> (Machine, usize) {
    let (machine, _) = without_a_spare(last);
    let written = machine.read(FIRST);
    let (mut bytes, mut start) = (written[..48].to_vec(), 0);
    bytes[40..].fill(0);
    let checksum = crc32fast::hash(&bytes[4..]);
    bytes[..4].copy_from_slice(&checksum.to_le_bytes());
    for record in records(&written) {
        start = bytes.len();
        bytes.extend(&written[record]);
    }
    bytes.resize(bytes.len().next_multiple_of(BLOCK), 0);
    bytes.extend(vec![0xab; stale]);
    (with_first_segment(&machine, &bytes), start)
}

/// The logs of an earlier release whose last record starts a block, or else those where it does not.
fn earlier_logs(starts_a_block: bool) -> Vec<(Machine, usize)> {
    let logs = (1..60).map(|last| of_an_earlier_release(last, 2 * BLOCK));
    let logs = Vec::from_iter(logs.filter(|(_, start)| start.is_multiple_of(BLOCK) == starts_a_block));
    assert!(!logs.is_empty());
    logs
}

#[test]
fn a_log_of_an_earlier_release_can_end_cleanly_even_at_the_end_of_its_file() {
    for (last, stale) in (1..60).flat_map(|last| [(last, 0), (last, 2 * BLOCK)]) {
        assert_ends_cleanly(&of_an_earlier_release(last, stale).0, last);
    }
}

#[test]
fn a_flipped_bit_in_the_last_salt_of_an_earlier_release_is_noted() {
    for (machine, start) in [false, true].into_iter().flat_map(earlier_logs) {
        for bit in 0..64 {
            let mut bytes = machine.read(FIRST);
            bytes[start + bit / 8] ^= 1 << (bit % 8);
            assert!(with_first_segment(&machine, &bytes).start().has_broken_log, "{start}, {bit}");
        }
    }
}

fn assert_garbage_and_cuts_are_noted(logs: Vec<(Machine, usize)>) {
    for (machine, start) in logs {
        let mut bytes = machine.read(FIRST);
        bytes[start..].fill(0xcd);
        let is_noted = [&bytes[..], &bytes[..start]].map(|it| with_first_segment(&machine, it).start().has_broken_log);
        assert_eq!(is_noted, [true, true], "the loss of the record at {start} is not noted");
    }
}

#[test]
fn so_is_garbage_over_its_last_record_or_a_cut_before_it() {
    assert_garbage_and_cuts_are_noted(earlier_logs(false));
}

#[test]
#[should_panic(expected = "is not noted")]
fn known_bug_94_the_loss_of_an_earlier_releases_record_that_starts_a_block_is_noted() {
    assert_garbage_and_cuts_are_noted(earlier_logs(true));
}

/// Writes the head anew as an earlier release does, with only its label and its stamp.
fn erase_the_heads_note(machine: &Machine) {
    let head = machine.read("head");
    machine.folder.create("head").unwrap().write(0, &head[..80]).unwrap();
}

#[test]
fn a_broken_record_is_remembered_through_a_start_of_an_earlier_release_until_the_disk_is_vouched_for() {
    let mut machine = after(5);
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    assert!(machine.start().has_broken_log);
    erase_the_heads_note(&machine);
    let mut run = machine.start();
    assert!(run.has_broken_log);
    commit_and_trim(&mut run, 5..=VOUCHING);
    machine.lose_power(0);
    assert!(!machine.start().has_broken_log);
    assert!(!machine.folder.list().unwrap().iter().any(|name| name.starts_with("broken-")));
}

#[test]
fn the_note_of_a_disk_that_an_earlier_release_has_set_aside_is_ignored() {
    let machine = after(5);
    machine.folder.create("broken-0000000000000001-3").unwrap();
    assert!(!machine.start().has_broken_log);
}

/// Leaves what a start of an earlier release would, if the log ends in its first segment. That release leaves the segment as it
/// is, notes nothing, and begins its run in one whose label names no zeros.
fn start_an_earlier_release(machine: &Machine) -> Machine {
    let first = machine.read(FIRST);
    machine.start();
    erase_the_heads_note(machine);
    for name in machine.folder.list().unwrap().iter().filter(|name| name.starts_with("broken-")) {
        machine.folder.remove(name).unwrap();
    }
    let name = machine.folder.list().unwrap().into_iter().filter(|name| name.starts_with("log-")).max().unwrap();
    let mut label = machine.read(&name);
    label[40..48].fill(0);
    let checksum = crc32fast::hash(&label[4..48]);
    label[..4].copy_from_slice(&checksum.to_le_bytes());
    machine.folder.open(&name).unwrap().write(0, &label).unwrap();
    with_first_segment(machine, &first)
}

#[test]
fn a_broken_record_that_an_earlier_release_has_dropped_is_noted() {
    let machine = after(1);
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    let mut machine = start_an_earlier_release(&machine);
    let mut run = machine.start();
    assert_eq!(run.node.writes, []);
    assert!(run.has_broken_log, "the broken record is forgotten");
    commit_and_trim(&mut run, 1..=45);
    machine.lose_power(0);
    assert!(machine.start().has_broken_log, "the note has gone with the segment");
}

#[test]
fn a_start_of_an_earlier_release_breaks_no_log_that_ended_cleanly_or_had_a_witness() {
    assert!(!start_an_earlier_release(&after(1)).start().has_broken_log);

    let machine = Machine::default();
    let mut run = machine.start();
    commit(&mut run, [1]);
    write(&mut run, 2).unwrap();
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    assert!(!start_an_earlier_release(&machine).start().has_broken_log);
}

/// That release deletes the segments beyond the last whole record, and leaves just what it would have left of a clean end.
#[test]
#[should_panic(expected = "the broken record is forgotten")]
fn known_bug_94_a_broken_record_whose_segment_an_earlier_release_has_deleted_is_noted() {
    let begins_a_segment = |machine: &Machine| records(&machine.read("log-00000002")).len() == 1;
    let machine = (1..10).map(after).find(begins_a_segment).unwrap();
    machine.folder.harm_last_sync(|bytes| bytes[40] ^= 1);
    assert!(start_an_earlier_release(&machine).start().has_broken_log, "the broken record is forgotten");
}
