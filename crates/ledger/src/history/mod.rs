//! History for ever, in shards that stay small.
//!
//! A record is first only in its bucket, then also in a file of the archive, then only there:
//! [`Collecting`] collects rows for a file, `Archived` says that it is durable, and `Forget` drops what is archived.
//!
//! **Invariant:** each record is in its bucket, or in a file that the bucket's [`catalogue`] leads to; an account's
//! archived entries are also chained, file by file, from the account; and an id above its payer's floor has not been
//! forgotten. `Archived` moves the links before `Forget` may drop a record, and `Forget` raises the floor as it drops
//! one. All are filed under the account's key, so handoffs carry them like a balance.
//!
//! Payers that do not exist share their bucket's floor. A bucket also keeps spans of the dates that it has forgotten,
//! in `store::dates`, so that an id from a wrong clock does not make every fresh id below it look forgotten.

mod catalogue;
mod file;
mod look_up;
mod marks;
mod search;
mod seek;
mod walks;

use serde::{Deserialize, Serialize};

pub use self::{
    catalogue::{Fold, Link},
    file::{Contents, Excerpt, Row, Rows, Wanted},
    look_up::Absence,
    marks::{ArchiveMark, MARKS, MarkQuery},
    search::{Progress, Search},
    walks::{Collecting, Forgetting},
};
use crate::{
    Applied, FileId, Key, Refusal,
    books::Books,
    store::{Found, Header, PREFETCHED, StoredAccount},
};

/// Some records of this key's bucket: from one position, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub key: Key,
    pub start: u64,
    pub end: u64,
}

impl Span {
    fn len(self) -> usize {
        (self.end - self.start) as usize
    }
}

/// What one step of a [`Collecting`] put in its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collected {
    pub spans: Vec<Span>,
    pub folds: Vec<Fold>,
}

impl Books<'_> {
    /// A span that is served elsewhere, or is not the next to be archived, is left for a later file.
    pub(crate) fn archived(
        &mut self,
        file: FileId,
        Collected { spans, folds }: &Collected,
    ) -> Result<Applied, Refusal> {
        for fold in folds.iter().filter(|fold| self.served.contains(fold.key)) {
            fold.apply(file, self.store);
        }
        for &span in spans {
            let header = self.store.header(span.key);
            if span.start != header.archived || !self.has_records(span) {
                continue;
            }
            let (mut accounts, mut dates) = (Vec::with_capacity(span.len()), Vec::with_capacity(span.len()));
            let mut times = None;
            let bucket = self.store.bucket(span.key).expect("a span names a bucket that the shard does not have");
            for (_, record) in bucket.history.from(span.start).take(span.len()) {
                accounts.extend(record.is_entry().then(|| record.account()));
                dates.extend(record.is_keyed().then(|| record.id().date()));
                times = catalogue::hull(times.into_iter().chain(record.is_entry().then(|| (record.at(), record.at()))));
            }
            for accounts in accounts.chunks(PREFETCHED) {
                self.store.prefetch_accounts(accounts.iter().copied());
                for &id in accounts {
                    if let Some(Found { key, slot, account }) = self.store.find(id)
                        && account.file != Some(file)
                    {
                        self.store.edit(key).update(slot, &StoredAccount { file: Some(file), ..account });
                    }
                }
            }
            catalogue::extend(self.store, span.key, file, span.start, &dates, times);
            self.store.edit(span.key).set_header(Header { archived: span.end, ..header });
        }
        Ok(Applied::Done)
    }

    pub(crate) fn forget(&mut self, spans: &[Span]) -> Result<Applied, Refusal> {
        for &span in spans {
            let mut header = self.store.header(span.key);
            if span.start != header.forgotten || span.end > header.archived || !self.has_records(span) {
                continue;
            }
            header.forgotten = span.end;
            let outcomes = self.store.edit(span.key).set_header(header);
            self.store.edit(span.key).cover(outcomes.iter().map(|(_, id)| id.date()));
            for outcomes in outcomes.chunks(PREFETCHED) {
                self.store.prefetch_accounts(outcomes.iter().map(|&(payer, _)| payer));
                for &(payer, id) in outcomes {
                    let floor = id.date();
                    match self.store.find(payer) {
                        Some(Found { key, slot, account }) if floor > account.floor => {
                            self.store.edit(key).update(slot, &StoredAccount { floor, ..account })
                        }
                        None if floor > header.floor => {
                            header.floor = floor;
                            self.store.edit(span.key).set_header(header);
                        }
                        _ => {}
                    }
                }
            }
        }
        Ok(Applied::Done)
    }

    fn has_records(&self, span: Span) -> bool {
        let held = self.store.bucket(span.key).map_or(0, |bucket| bucket.history.positions().end);
        self.served.contains(span.key) && span.start < span.end && span.end <= held
    }
}
