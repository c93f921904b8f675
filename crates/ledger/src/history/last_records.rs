//! A replica's last records, by which another state of the ledger can be shown to follow from its own, or not to.
//!
//! They are found and compared by their places in their buckets, so no kind of record needs a rule of its own.

use crate::{Query, Record, Shard, store::Bucket};

/// A record, and its position in its bucket's history.
#[derive(Clone, Debug)]
pub struct PlacedRecord {
    pub record: Record,
    position: u64,
}

impl PlacedRecord {
    /// A payment that was made again after a fork has the same id, but another time or outcome.
    pub fn is(&self, other: &Record) -> bool {
        let own = &self.record;
        (own.at, own.transfer, own.fact) == (other.at, other.transfer, other.fact)
    }

    /// Its answer includes this record, if the ledger has it.
    pub fn query(&self) -> Query {
        let (account, id, at) = (self.record.account(), self.record.transfer.id, self.record.at);
        Query::Placed { account, id, at, position: self.position }
    }
}

impl Shard {
    /// The last record of each bucket that was changed in the shard's last millisecond, unless the archive has it. Several entries of
    /// the log may share that time, and nothing shows which came last.
    pub fn last_unarchived_records(&self) -> Vec<PlacedRecord> {
        self.last_unarchived(1, |_| true)
    }

    /// Likewise, among the records that pass, of each bucket's last `depth`.
    pub fn last_unarchived(&self, depth: usize, passes: impl Fn(&Record) -> bool) -> Vec<PlacedRecord> {
        let last_of = |bucket: &Bucket| {
            let unarchived = (bucket.header.archived..bucket.history.positions().end).rev().take(depth);
            let mut held = unarchived.filter_map(|position| bucket.history.near(position as u32));
            let (position, stored) = held.find(|(_, stored)| passes(&stored.record()))?;
            Some((stored.time(), PlacedRecord { record: stored.record(), position }))
        };
        let Some(marker) = self.marker() else { return Vec::new() };
        let lasts = Vec::from_iter(self.store.buckets(marker.prefix).filter_map(last_of));
        let latest = lasts.iter().map(|&(time, _)| time).max();
        lasts.into_iter().filter(|&(time, _)| Some(time) == latest).map(|(_, placed)| placed).collect()
    }

    /// Whether it has this record of an earlier state. None if its key has left, or only the archive can tell.
    pub fn has_record_of_earlier_state(&self, placed: &PlacedRecord) -> Option<bool> {
        let key = placed.record.account().key();
        self.marker().filter(|marker| marker.prefix.contains(key))?;
        let Some(bucket) = self.store.bucket(key) else { return Some(false) };
        let is_same = || bucket.history.near(placed.position as u32).is_some_and(|(_, it)| placed.is(&it.record()));
        (placed.position >= bucket.history.positions().start).then(is_same)
    }
}
