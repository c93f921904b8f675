//! Gives the space of deleted files back a little at a time.
//!
//! A file system may tell the device of every block that it frees, and the log's syncs queue behind that: deleting
//! one snapshot of 120 MB held them for 30 ms. The files have no names by now, so a crash frees them too.

use std::{
    fs::File,
    os::unix::fs::MetadataExt,
    sync::{
        LazyLock,
        mpsc::{self, SyncSender},
    },
    thread,
    time::Duration,
};

const STEP_BYTES: u64 = 2 << 20;
const PAUSE: Duration = Duration::from_millis(10);
/// Files that may wait. More are freed at once: a full disk is worse than a slow one.
const QUEUE: usize = 128;

static SHREDDER: LazyLock<SyncSender<File>> = LazyLock::new(|| {
    let (sender, files) = mpsc::sync_channel(QUEUE);
    let _ = thread::Builder::new().name("shredder".into()).spawn(|| files.into_iter().for_each(shorten));
    sender
});

/// Takes a file that was opened for writing and then deleted. Whatever fails here, closing it frees the rest.
pub fn shred(file: File) {
    // Somebody may have given it another name.
    if file.metadata().is_ok_and(|it| it.nlink() == 0 && it.len() > STEP_BYTES) {
        let _ = SHREDDER.try_send(file);
    }
}

fn shorten(file: File) {
    let mut bytes = file.metadata().map_or(0, |it| it.len());
    while bytes > 0 {
        bytes = bytes.saturating_sub(STEP_BYTES);
        let Ok(()) = file.set_len(bytes) else { return };
        thread::sleep(PAUSE);
    }
}
