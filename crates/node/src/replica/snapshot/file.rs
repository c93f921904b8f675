//! The file of a snapshot, which is written slice by slice.

use bytes::Bytes;
use rand::Rng;

use crate::{SnapshotId, SnapshotWrite, env::Env};

/// The sliding window: how many slices may be taken before the oldest is written or acknowledged.
pub(super) const WINDOW: u64 = 8;

/// Whether a snapshot of about this size may begin or go on. The size may be several times too high, and only a checkpoint
/// frees the log. So a snapshot that seems not to fit is tried all the same, until little room is left.
pub(crate) fn admits_snapshot(bytes: u64, env: &Env) -> bool {
    env.free_bytes >= bytes.min(env.config.limits.log_bytes / 2)
}

/// A snapshot file that is being written.
pub(super) struct File {
    pub id: SnapshotId,
    /// Slices handed to the driver, and their size.
    pub appended: u64,
    pub bytes: u64,
}

impl File {
    pub fn new(env: &mut Env) -> File {
        File { id: SnapshotId(env.rng.random()), appended: 0, bytes: 0 }
    }

    pub fn append(&mut self, slice: Bytes, last: bool, env: &mut Env) {
        self.appended += 1;
        self.bytes += slice.len() as u64;
        env.output.write_snapshot(self.id, SnapshotWrite::Append(slice));
        if last {
            env.output.write_snapshot(self.id, SnapshotWrite::Finish);
        }
    }

    pub fn delete(self, env: &mut Env) {
        if self.appended > 0 {
            env.output.write_snapshot(self.id, SnapshotWrite::Delete);
        }
    }
}
