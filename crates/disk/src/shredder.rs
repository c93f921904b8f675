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
        let unhurried = MAX_UNHURRIED_BYTES.min(free_bytes(&file).unwrap_or(0) / FREE_PER_UNHURRIED_BYTE);
        let step = (WAITING_BYTES.load(Ordering::Relaxed).saturating_sub(unhurried) / STEPS).max(MIN_STEP_BYTES);
        // A file that ends inside a block would have the rest of that block written with zeros.
        let step = bytes - bytes.saturating_sub(step) / MIN_STEP_BYTES * MIN_STEP_BYTES;
        bytes -= step;
        WAITING_BYTES.fetch_sub(step, Ordering::Relaxed);
        let _ = file.set_len(bytes);
        thread::sleep(PAUSE);
    }
    WAITING_BYTES.fetch_sub(bytes, Ordering::Relaxed);
}
