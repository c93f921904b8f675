//! Measures the room on the data folder's disk, so that the node can save room, and status can warn, before a write fails.

use std::{
    fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use node::Event;
use wire::DiskSpace;

use crate::inbox::{InboxSender, Message};

/// Within these bounds, the room is measured again before a disk that takes a megabyte a millisecond could fill a quarter of it.
const MEASURE_INTERVAL: [Duration; 2] = [Duration::from_millis(50), Duration::from_secs(2)];
/// Room for the log to grow between checkpoints, and for a few new replicas.
const MAX_MARGIN_BYTES: u64 = 1 << 30;

/// Posts an [`Event::DiskSpace`] again and again, for as long as the process lives.
pub(crate) fn watch(folder: PathBuf, to_loop: InboxSender) -> io::Result<()> {
    let watch = move || {
        loop {
            // A disk that cannot be measured fails the node's next write, which says more.
            let space = measure(&folder).inspect(|&space| to_loop.post(Message::Event(Event::DiskSpace(space))));
            // Without the reserve, only a start on a full disk needs its operator.
            let _ = space.as_ref().map(|space| super::reserve::keep(&folder, space.free_bytes));
            let pause = space.map_or(Duration::MAX, |space| Duration::from_millis(space.free_bytes >> 22));
            thread::sleep(pause.clamp(MEASURE_INTERVAL[0], MEASURE_INTERVAL[1]));
        }
    };
    thread::Builder::new().name("space".into()).spawn(watch).map(drop)
}

/// A checkpoint writes new files before it deletes the old, so the folder may double.
fn measure(folder: &Path) -> io::Result<DiskSpace> {
    let disk = rustix::fs::statvfs(folder)?;
    let used: u64 = fs::read_dir(folder)?.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum();
    let margin = (disk.f_blocks.saturating_mul(disk.f_frsize) / 5).min(MAX_MARGIN_BYTES);
    Ok(DiskSpace { free_bytes: disk.f_bavail.saturating_mul(disk.f_frsize), wanted_bytes: used + margin })
}
