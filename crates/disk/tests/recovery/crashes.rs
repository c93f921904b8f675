//! Crashes and power cuts, at every step of founding, opening, writing, trimming and setting aside.

use std::io;

use disk::{Error, Folder, Sizes, Standing};
use node::{SnapshotId, SnapshotWrite};
use rand::{Rng, SeedableRng, rngs::SmallRng};

use crate::machine::{Machine, Run, commit, do_chores, names_snapshot, write};

/// Works as a node would until the disk fails. `logged` follows what the node has been told.
fn work(run: &mut Run, rng: &mut SmallRng, logged: &mut u64) -> io::Result<()> {
    let mut checkpoint = None;
    for number in run.node.writes.last().unwrap() + 1.. {
        write(run, number)?;
        checkpoint = names_snapshot(number).then_some(number).or(checkpoint);
        if rng.random_bool(0.4) {
            *logged = run.log.sync()?.unwrap();
            if let Some(checkpoint) = checkpoint.take() {
                run.log.trim();
                run.snapshots.write(SnapshotId(checkpoint - 10), SnapshotWrite::Delete)?;
            }
        }
        if rng.random_bool(0.5) {
            do_chores(run)?;
        }
    }
    Ok(())
}

#[test]
fn no_series_of_crashes_loses_a_logged_write_or_passes_for_damage() {
    crash_again_and_again(None, 150);
}

#[test]
fn a_crash_beside_a_half_filled_segment_loses_nothing_and_is_no_damage() {
    crash_again_and_again(Some(Sizes { first_segment_bytes: 256, largest_segment_bytes: 2048 }), 300);
}

fn crash_again_and_again(sizes: Option<Sizes>, max_steps: u32) {
    for seed in 0..2_000 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let mut machine = Machine { sizes, ..Machine::default() };
        machine.found().unwrap();
        let first = machine.start().identity;
        let (mut logged, mut boot, mut rebooted) = (0, first.boot, false);
        for _ in 0..12 {
            let steps = if rng.random() { rng.random_range(0..25) } else { rng.random_range(25..max_steps) };
            machine.folder.fail_after(Some(steps));
            // The witness is the last step of a start, and a crash may come just before it.
            machine.ram.fail_after(rng.random_bool(0.2).then(|| rng.random_range(0..3)));
            if let Ok(mut run) = machine.try_start() {
                let writes = &run.node.writes;
                assert_eq!(run.standing, if rebooted { Standing::Unvouched } else { Standing::Vouched }, "seed {seed}");
                assert_eq!((run.identity.disk, run.identity.boot != boot), (first.disk, rebooted), "seed {seed}");
                assert!(
                    writes[0].is_multiple_of(10) && writes.is_sorted_by(|a, b| a + 1 == *b),
                    "seed {seed}: {writes:?}"
                );
                assert!(writes.contains(&logged), "seed {seed}: {logged} is not in {writes:?}");
                // What a run has read, it may act on.
                (logged, boot, rebooted) = (*writes.last().unwrap(), run.identity.boot, false);
                work(&mut run, &mut rng, &mut logged).unwrap_err();
            }
            if rng.random() {
                machine.lose_power(rng.random());
                rebooted = true;
            }
        }
    }
}

#[test]
fn a_cluster_is_founded_wholly_or_not_at_all() {
    for (steps, seed) in (0..20).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
        let mut machine = Machine::default();
        machine.folder.fail_after(Some(steps));
        let founded = machine.found().is_ok();
        machine.lose_power(seed);
        let run = machine.start();
        assert_eq!(run.node.writes == [0], run.standing == Standing::Unvouched);
        assert!(!founded || run.node.writes == [0]);
    }
}

#[test]
fn a_used_folder_is_never_founded() {
    let machine = Machine::default();
    machine.start();
    assert!(matches!(machine.found(), Err(Error::Used)));
}

#[test]
fn a_crash_while_setting_files_aside_does_not_leave_a_shorter_log() {
    for (steps, seed) in (0..30).flat_map(|steps| (0..20).map(move |seed| (steps, seed))) {
        let mut machine = Machine::default();
        commit(&mut machine.start(), 1..=25);
        machine.folder.remove("snapshot-0000000000000014").unwrap();
        machine.folder.sync().unwrap();
        machine.folder.fail_after(Some(steps));
        let _ = machine.try_start();
        machine.lose_power(seed);
        assert_eq!(machine.start().node.writes, []);
        let place = ["rejected-1/log-00000002", "rejected-2/log-00000002"];
        assert!(place.iter().any(|name| machine.folder.open(name).is_ok()), "files are never erased");
    }
}

#[test]
fn trimming_bounds_the_folder() {
    let machine = Machine::default();
    let mut run = machine.start();
    for round in 0..100 {
        commit(&mut run, round * 10 + 1..=round * 10 + 10);
        run.log.trim();
        run.snapshots.write(SnapshotId(round * 10), SnapshotWrite::Delete).unwrap();
    }
    assert!(machine.folder.list().unwrap().len() < 10);
    commit(&mut run, [1001]);
    assert_eq!(machine.start().node.writes, [1000, 1001]);
}

#[test]
fn a_segment_is_filled_a_little_at_a_time_and_is_ready_before_the_log_needs_it() {
    let sizes = Sizes { first_segment_bytes: 2 << 10, largest_segment_bytes: 32 << 10 };
    let machine = Machine { sizes: Some(sizes), ..Machine::default() };
    let mut run = machine.start();
    let numbers = Vec::from_iter((1..1_000).filter(|&number| !names_snapshot(number)));
    for &number in &numbers {
        let before = machine.folder.bytes();
        commit(&mut run, [number]);
        assert!(machine.folder.bytes() - before <= 2 * sizes.first_segment_bytes, "at write {number}");
    }
    // A segment that had to wait for its successor would have grown.
    let largest = machine.folder.list().unwrap().iter().map(|name| machine.read(name).len() as u64).max();
    assert_eq!(largest, Some(sizes.largest_segment_bytes));
    assert_eq!(machine.start().node.writes, numbers);
}

#[test]
fn a_disk_that_is_nearly_full_keeps_no_segments_for_later() {
    let machine = Machine::default();
    let mut run = machine.start();
    machine.folder.set_nearly_full();
    commit(&mut run, (1..200).filter(|number| number % 10 != 0).chain([200]));
    let before = machine.folder.bytes();
    run.log.trim();
    commit(&mut run, [201]);
    assert!(machine.folder.bytes() < before / 4);
    assert_eq!(machine.start().node.writes, [200, 201]);
}

#[test]
fn the_drills_power_cut_loses_just_what_was_not_synced() {
    let machine = Machine::default();
    let mut run = machine.start();
    commit(&mut run, 1..=15);
    write(&mut run, 16).unwrap();
    machine.disk().lose_unsynced().unwrap();
    assert_eq!(machine.start().node.writes, Vec::from_iter(1..=15));
}

#[test]
fn a_power_cut_that_destroys_the_block_being_written_loses_nothing_that_was_synced() {
    assert_keeps_what_was_synced(disk::Memory::lose_power_and_blocks);
}

#[test]
fn nor_does_one_that_leaves_that_block_unreadable() {
    assert_keeps_what_was_synced(disk::Memory::lose_power_and_fail_blocks);
}

fn assert_keeps_what_was_synced(lose_power: fn(&disk::Memory)) {
    for last in 1..40 {
        let mut machine = Machine::default();
        machine.found().unwrap();
        let mut run = machine.start();
        commit(&mut run, 1..=last);
        write(&mut run, last + 1).unwrap();
        lose_power(&machine.folder);
        machine.lose_power(0);
        assert_eq!(machine.start().node.writes.last(), Some(&last));
    }
}

/// A start writes the last records again, in case only the kernel's cache has them.
#[test]
fn a_power_cut_that_destroys_a_block_during_a_start_loses_nothing_that_was_synced() {
    for steps in 0..25 {
        let mut machine = Machine::default();
        machine.found().unwrap();
        commit(&mut machine.start(), 1..=3);
        machine.folder.fail_after(Some(steps));
        drop(machine.try_start());
        machine.folder.lose_power_and_blocks();
        machine.lose_power(0);
        assert_eq!(machine.start().node.writes.last(), Some(&3), "a synced write was lost");
    }
}

/// Each of two starts ends at any step, by a crash or by a power cut that destroys blocks. The last write before them was
/// synced, or its sync failed, and then it must last from the first start that has read it.
#[test]
fn two_starts_that_are_cut_short_at_any_steps_lose_nothing_that_was_synced_or_read() {
    const STEPS: u32 = 48;
    let endings = || (0..=STEPS).flat_map(|steps| [(steps, false), (steps, true)]);
    for (first, second) in endings().flat_map(|first| endings().map(move |second| (first, second))) {
        for has_failed in [false, true] {
            let mut machine = Machine::default();
            machine.found().unwrap();
            let (mut run, mut logged) = (machine.start(), 6);
            commit(&mut run, 1..=logged);
            if has_failed {
                write(&mut run, logged + 1).unwrap();
                machine.folder.fail_after(Some(0));
                run.log.sync().unwrap_err();
            }
            for (steps, loses_power) in [first, second, (STEPS, true), (STEPS, false)] {
                machine.folder.fail_after(Some(steps));
                match machine.try_start() {
                    Ok(run) => {
                        assert!(run.node.writes.contains(&logged), "{first:?}, {second:?}: {logged} was lost");
                        logged = *run.node.writes.last().unwrap();
                    }
                    Err(error) => assert!(steps < STEPS, "a start takes more steps than are tried: {error}"),
                }
                if loses_power {
                    machine.folder.lose_power_and_blocks();
                    machine.lose_power(0);
                }
            }
        }
    }
}

/// This would show any file of which a synced block is written again: a head, a snapshot, or a segment that is reused.
#[test]
fn no_series_of_power_cuts_that_destroy_blocks_loses_a_logged_write() {
    for seed in 0..500 {
        let mut rng = SmallRng::seed_from_u64(seed);
        let (mut machine, mut logged) = (Machine::default(), 0);
        machine.found().unwrap();
        for _ in 0..12 {
            let steps = if rng.random() { rng.random_range(0..30) } else { rng.random_range(30..400) };
            machine.folder.fail_after(Some(steps));
            if let Ok(mut run) = machine.try_start() {
                assert!(run.node.writes.contains(&logged), "seed {seed}: {logged} was lost: {:?}", run.standing);
                logged = *run.node.writes.last().unwrap();
                work(&mut run, &mut rng, &mut logged).unwrap_err();
            }
            if rng.random() {
                machine.folder.lose_power_and_blocks();
                machine.lose_power(0);
            }
        }
    }
}

#[test]
fn a_start_makes_a_folder_durable_that_has_just_been_moved() {
    for seed in 0..20 {
        let mut machine = Machine::default();
        machine.found().unwrap();
        commit(&mut machine.start(), 1..=12);
        machine.folder = machine.folder.unsynced_copy();
        commit(&mut machine.start(), [13]);
        machine.lose_power(seed);
        assert_eq!(machine.start().node.writes, Vec::from_iter(0..=13), "seed {seed}");
    }
}

#[test]
fn a_moved_folder_is_made_durable_though_its_first_start_fails() {
    for failures in (0..40).flat_map(|first| (0..60).map(move |second| [first, second])) {
        let mut machine = Machine::default();
        machine.found().unwrap();
        commit(&mut machine.start(), 1..=12);
        machine.folder = machine.folder.unsynced_copy();
        for steps in failures {
            machine.folder.fail_after(Some(steps));
            drop(machine.try_start());
        }
        machine.folder.fail_after(None);
        commit(&mut machine.start(), [13]);
        machine.lose_power(0);
        assert!(machine.start().node.writes.contains(&13), "the folder is lost");
    }
}
