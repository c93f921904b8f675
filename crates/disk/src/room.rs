//! Whether a disk has room to spare.

use std::fs;

use rustix::fs::fstatvfs;

/// With less room than this, a disk is nearly full. It is a second or so of a fast disk's writes.
const MIN_FREE_BYTES: u64 = 1 << 30;

/// Of the disk that holds this file or folder.
pub(crate) fn is_nearly_full(file: &fs::File) -> bool {
    free_bytes(file).is_some_and(|bytes| bytes < MIN_FREE_BYTES)
}

pub(crate) fn free_bytes(file: &fs::File) -> Option<u64> {
    fstatvfs(file).ok().map(|disk| disk.f_bavail.saturating_mul(disk.f_frsize))
}
