//! The versions of an account's freezes and of its labels. Each change raises one by one, except the first after a restore.
//!
//! **Invariant:** a restored ledger makes no version that a cluster which it has replaced had made. A caller may still name such a lost
//! version, and its request would be the very same as one that followed a new change. So the restore draws a *floor* far above all of
//! them, to which an account's next change leaps. The floor moves with its keys, as a cursor does.

use crate::{AccountId, Key, Shard, Stream, books::Books};

/// The cursor of this stream is the floor. Until the shard is loaded, it is how far that will rise. Since format 7.
const FLOOR: Stream = Stream(Key(u64::MAX - 42));
/// No account is changed so often between two restores.
const MIN_LEAP: u64 = 1 << 32;
/// Two restores of one backup must differ, so a leap is longer by a random number below this. JSON's readers keep 53 bits, which leaves
/// room for 100,000 restores in a row.
const LEAP_SPREAD: u64 = 1 << 36;

impl Shard {
    /// For a shard that has yet to be loaded, by a restore that may lose changes. `random` must be the same for all of its shards.
    pub fn begin_above_lost_versions(&mut self, random: u64) {
        let keys = self.loading().expect("the shard has been loaded").plan.marker.prefix;
        self.cursors.raise(FLOOR, keys, MIN_LEAP + random % LEAP_SPREAD);
    }

    pub(crate) fn planned_leap(&self) -> Option<u64> {
        Some(self.cursors.get(FLOOR, self.loading()?.plan.marker.prefix.first())).filter(|&leap| leap > 0)
    }
}

impl Books<'_> {
    pub(crate) fn raise_version_floor(&mut self, leap: u64) {
        self.cursors.raise(FLOOR, self.served, self.cursors.highest(FLOOR, self.served) + leap);
    }

    /// For a salvage, whose states may be from before the restore that raised the floor. The next leap must begin above this version.
    pub(crate) fn note_replayed_version(&mut self, version: u64) {
        if version >= MIN_LEAP {
            self.cursors.raise(FLOOR, self.served, version);
        }
    }

    /// Refills number their runs by a logbook's versions, and pass over lost ones by themselves.
    pub(crate) fn version_after(&self, account: AccountId, version: u64) -> u64 {
        (version + 1).max(if account.is_logbook() { 0 } else { self.cursors.get(FLOOR, account.key()) })
    }
}

/// Whether one change can have led from the first version to the second.
pub(crate) fn may_lead_to(named: u64, current: u64) -> bool {
    named < current && (named + 1 == current || current >= MIN_LEAP)
}
