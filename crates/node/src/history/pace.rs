//! How many records are archived or forgotten in one turn, and how many are worth a pass over the buckets.

use ledger::Shard;

use crate::config::Limits;

/// How many `Archived` commands, and how many `Forget` commands, may be proposed and not yet applied. Beyond that only the
/// load pays for more, which shows that the log is moving.
const WINDOW: usize = 4;
/// No turn handles more slices of records, so that the node has time for heartbeats.
const MAX_TURN_SLICES: u64 = 32;
/// Nor does one command handle many more than this, since a replica applies it at once, in about a millisecond.
pub(super) const MAX_COMMAND_SLICES: u32 = 4;
/// The most files that a shard writes side by side. They carry a million transfers a second if a write takes half a second.
pub(super) const MAX_FILES: usize = 8;
/// A bucket costs each write about as much as 10 rows do, so a shard with many buckets waits for this many rows in each.
const ROWS_PER_BUCKET: u64 = 64;

/// The unarchived records at which a shard writes before its time. It stays far below the budget, whose first eighth is
/// all that a bulk load uses.
pub(super) fn worthwhile_write(shard: &Shard, limits: &Limits) -> u64 {
    let dense = (ROWS_PER_BUCKET * shard.served_buckets()).min(limits.unarchived_records / 16);
    dense.clamp(limits.file_rows, limits.file_rows * MAX_FILES as u64 / 2).min(limits.unarchived_records / 4)
}

/// What pays for one turn's work.
#[derive(Clone, Copy)]
pub(super) struct Pace {
    /// The records that the shard has added since the last such turn.
    pub inflow: u64,
    pub has_slot: bool,
}

impl Pace {
    /// How many records to handle. A slot is worth an eighth of a slice, or up to a whole one with a backlog of several `files`.
    pub fn records(self, per_record: u64, files: u64, in_flight: usize, limits: &Limits) -> u64 {
        let slice = u64::from(limits.slice_records);
        let by_slot = if self.has_slot && in_flight < WINDOW { slice.div_ceil(8) << files.min(3) } else { 0 };
        by_slot.max(per_record * self.inflow).min(MAX_TURN_SLICES * slice)
    }
}

/// Cuts a number of records into steps of at most `slice`.
pub(super) fn slices(records: u64, slice: u32) -> impl Iterator<Item = u32> {
    (0..records).step_by(slice as usize).map(move |done| (records - done).min(slice.into()) as u32)
}
