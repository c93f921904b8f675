//! A log whose syncs are large only allocates its new segments. They hold zeros where others hold filler.

use std::io;

use disk::{Folder, Sizes};

use crate::machine::{Machine, Run, do_chores, write};

const WRITES_PER_SYNC: u64 = 7;

fn machine() -> Machine {
    Machine {
        sizes: Some(Sizes { first_segment_bytes: 1 << 10, largest_segment_bytes: 4 << 10 }),
        ..Machine::default()
    }
}

/// `logged` follows what the node has been told. Numbers are odd, so there is no checkpoint and the segments grow.
fn sync_batches(run: &mut Run, batches: u64, logged: &mut u64) -> io::Result<()> {
    (0..batches).try_for_each(|_| {
        (1..=WRITES_PER_SYNC).try_for_each(|count| write(run, (*logged | 1) + 2 * count))?;
        *logged = run.log.sync()?.unwrap();
        do_chores(run)
    })
}

/// A machine that has lost power after so many syncs.
fn after(batches: u64) -> Machine {
    let mut machine = machine();
    sync_batches(&mut machine.start(), batches, &mut 0).unwrap();
    machine.lose_power(0);
    machine
}

#[test]
fn a_segment_is_not_filled_for_large_syncs() {
    let machine = after(20);
    let spare = machine.folder.list().unwrap().into_iter().rfind(|name| name.starts_with("log-")).unwrap();
    assert!(machine.read(&spare).ends_with(&[0; 3 << 10]));
}

#[test]
fn an_unfilled_segment_shows_whether_its_last_sync_has_been_zeroed() {
    for batches in 15..40 {
        let (machine, last) = (after(batches), 1 + 2 * batches * WRITES_PER_SYNC);
        let zeroed = Machine { folder: machine.folder.copy(), ..Machine::default() };
        let run = machine.start();
        assert_eq!((run.node.writes.last(), run.has_broken_log), (Some(&last), false), "after {batches} syncs");
        zeroed.folder.harm_last_sync(|bytes| bytes.fill(0));
        let run = zeroed.start();
        assert!(run.node.writes.last() < Some(&last) && run.has_broken_log, "after {batches} syncs");
    }
}

#[test]
fn a_power_cut_at_any_step_among_unfilled_segments_loses_no_logged_write() {
    for (steps, seed) in (0..600).flat_map(|steps| (0..3).map(move |seed| (steps, seed))) {
        let (mut machine, mut logged) = (machine(), 0);
        let mut run = machine.start();
        sync_batches(&mut run, 1, &mut logged).unwrap();
        machine.folder.fail_after(Some(steps));
        sync_batches(&mut run, u64::MAX, &mut logged).unwrap_err();
        if seed == 0 {
            machine.folder.lose_power_and_blocks();
        }
        machine.lose_power(seed);
        assert!(machine.start().node.writes.contains(&logged), "step {steps}, seed {seed}: {logged} was lost");
    }
}
