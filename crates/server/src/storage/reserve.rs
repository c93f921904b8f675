//! A file that keeps some room on a nearly full disk, so that a node which has filled the rest can start again.
//!
//! A start must copy the log's last segment before it may delete anything. It then deletes the unfinished snapshots, and its first
//! checkpoint frees the log.

use std::{fs, io, path::Path};

use rustix::fs::{FallocateFlags, fallocate};

use super::data_folder::if_there;

const NAME: &str = "reserve";
/// The largest segment of the log, and the first few of the next run.
const MAX_BYTES: u64 = 24 << 20;
/// A disk with more room than this needs no reserve yet.
const MAX_FREE_BYTES: u64 = 1 << 30;
/// It takes no more than one part in this many of the room that is left.
const ROOM_PER_BYTE: u64 = 4;

/// Makes the reserve as large as a disk with so much room allows.
pub(super) fn keep(folder: &Path, free_bytes: u64) -> io::Result<()> {
    if free_bytes > MAX_FREE_BYTES {
        return Ok(());
    }
    let file = fs::File::options().write(true).create(true).truncate(false).open(folder.join(NAME))?;
    let held = file.metadata()?.len();
    let wanted = MAX_BYTES.min((held + free_bytes) / ROOM_PER_BYTE);
    Ok(if wanted > held { fallocate(&file, FallocateFlags::empty(), 0, wanted) } else { Ok(()) }?)
}

/// Gives its room to the start that follows.
pub(crate) fn release(folder: &Path) -> io::Result<()> {
    if_there(fs::remove_file(folder.join(NAME)))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Something else takes all the room between two measurements.
    #[test]
    #[should_panic(expected = "there is no reserve")]
    fn known_bug_2035_a_disk_that_fills_at_once_has_room_for_a_start() {
        let folder = tempfile::tempdir().unwrap();
        [MAX_FREE_BYTES + 1, 0].into_iter().for_each(|free_bytes| keep(folder.path(), free_bytes).unwrap());
        assert!(fs::metadata(folder.path().join(NAME)).is_ok_and(|it| it.len() > 0), "there is no reserve");
    }
}
