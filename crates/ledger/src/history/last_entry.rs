//! A replica's last entry, by which another state of the ledger can be shown to follow from its own, or not to.

use crate::{Record, Shard};

/// So many of a bucket's last records are searched. A bulk load may have left millions that change no balance.
const MAX_SEARCHED: usize = 64;

/// An entry, and its position in its bucket's history.
#[derive(Clone, Debug)]
pub struct PlacedEntry {
    pub record: Record,
    position: u64,
}

impl PlacedEntry {
    /// A payment that was made again after a fork has the same id, but another time.
    pub fn is(&self, other: &Record) -> bool {
        let own = &self.record;
        (own.at, own.transfer.id, own.account(), own.entry())
            == (other.at, other.transfer.id, other.account(), other.entry())
    }
}

impl Shard {
    /// The latest change of a balance under its own keys, unless the archive has them all.
    pub fn last_unarchived_entry(&self) -> Option<PlacedEntry> {
        let lasts = self.store.buckets(self.marker()?.prefix).filter_map(|bucket| {
            let unarchived = (bucket.header.archived..bucket.history.positions().end).rev().take(MAX_SEARCHED);
            unarchived.filter_map(|position| bucket.history.near(position as u32)).find(|(_, it)| it.is_entry())
        });
        let (position, stored) = lasts.max_by_key(|(_, stored)| stored.time())?;
        Some(PlacedEntry { record: stored.record(), position })
    }

    /// Whether it has this entry of an earlier state. None if its key has left, or only the archive can tell.
    pub fn has_entry_of_earlier_state(&self, entry: &PlacedEntry) -> Option<bool> {
        let key = entry.record.account().key();
        self.marker().filter(|marker| marker.prefix.contains(key))?;
        let Some(bucket) = self.store.bucket(key) else { return Some(false) };
        let is_same = || bucket.history.near(entry.position as u32).is_some_and(|(_, it)| entry.is(&it.record()));
        (entry.position >= bucket.history.positions().start).then(is_same)
    }
}
