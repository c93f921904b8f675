//! Gives the space of deleted files back a little at a time.
//!
//! A file system may tell the device of every block that it frees, and the log's syncs queue behind that. Six nodes that
//! each freed 200 MB a second held the syncs on their shared disk for 60 ms at a time. So space is freed only as fast
//! as it must be: slowly while little waits, then in proportion to that, and at once on a disk that is nearly full.
//! The files have no names by now, so a crash frees them too.

use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    sync::{
        LazyLock,
        atomic::{AtomicU64, Ordering},
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

use crate::room::{free_bytes, is_nearly_full};

const PAUSE: Duration = Duration::from_millis(150);
/// A device may take nearly as long to discard a few blocks as this many bytes.
const MIN_STEP_BYTES: u64 = 2 << 20;
/// So much may wait for the smallest steps, but no more than one part in so many of the disk's free space.
const MAX_UNHURRIED_BYTES: u64 = 512 << 20;
const FREE_PER_UNHURRIED_BYTE: u64 = 128;
/// A step frees this fraction of what waits beyond that, which is therefore about three seconds' deletions.
const STEPS: u64 = 20;
/// Files that may wait. More are freed at once: a full disk is worse than a slow one.
const QUEUE: usize = 128;

static WAITING_BYTES: AtomicU64 = AtomicU64::new(0);
static SHREDDER: LazyLock<SyncSender<(File, u64)>> = LazyLock::new(|| {
    let (sender, files) = mpsc::sync_channel(QUEUE);
    let _ = thread::Builder::new().name("shredder".into()).spawn(|| files.into_iter().for_each(shorten));
    sender
});

/// Takes a file that was opened for writing and then deleted. Whatever fails here, closing it frees the rest.
pub fn shred(file: File) {
    // Somebody may have given it another name.
    let Some(bytes) = file.metadata().ok().filter(|it| it.nlink() == 0).map(|it| it.len()) else { return };
    WAITING_BYTES.fetch_add(bytes, Ordering::Relaxed);
    if bytes <= MIN_STEP_BYTES || SHREDDER.try_send((file, bytes)).is_err() {
        WAITING_BYTES.fetch_sub(bytes, Ordering::Relaxed);
    }
}

fn shorten((file, mut bytes): (File, u64)) {
    while bytes > 0 && !is_nearly_full(&file) {
        let (step, pause) = next_step(bytes, WAITING_BYTES.load(Ordering::Relaxed), free_bytes(&file).unwrap_or(0));
        bytes -= step;
        WAITING_BYTES.fetch_sub(step, Ordering::Relaxed);
        let _ = file.set_len(bytes);
        thread::sleep(pause);
    }
    WAITING_BYTES.fetch_sub(bytes, Ordering::Relaxed);
}

/// How much to take off a file of so many `bytes`, and the pause after that. A file that is smaller than a step has a shorter pause.
fn next_step(bytes: u64, waiting: u64, free: u64) -> (u64, Duration) {
    let unhurried = MAX_UNHURRIED_BYTES.min(free / FREE_PER_UNHURRIED_BYTE);
    let due = (waiting.saturating_sub(unhurried) / STEPS).max(MIN_STEP_BYTES);
    // A file that ends inside a block would have the rest of that block written with zeros.
    let step = bytes - bytes.saturating_sub(due) / MIN_STEP_BYTES * MIN_STEP_BYTES;
    (step, PAUSE.mul_f64(step as f64 / due as f64))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many MiB are left after ten seconds, of so many files of this many MiB.
    fn left_of(files: usize, mebibytes: u64, free: u64) -> u64 {
        let (mut files, mut now) = (vec![mebibytes << 20; files], Duration::ZERO);
        while let Some(bytes) = files.pop_if(|_| now < Duration::from_secs(10)) {
            let (step, pause) = next_step(bytes, bytes + files.iter().sum::<u64>(), free);
            files.extend(Some(bytes - step).filter(|&rest| rest > 0));
            now += pause;
        }
        files.iter().sum::<u64>() >> 20
    }

    #[test]
    fn a_large_backlog_is_soon_freed_whatever_the_size_of_its_files() {
        for (files, mebibytes) in [(1, 2048), (128, 16)] {
            assert!(left_of(files, mebibytes, 2 << 30) < 128);
        }
    }

    #[test]
    fn a_disk_with_room_frees_a_small_backlog_slowly() {
        assert!((350..400).contains(&left_of(1, 512, 1 << 40)));
    }
}
