//! History for ever, in shards that stay small.
//!
//! A record is first only in its bucket, then also in a file of the archive, then only there:
//! [`Gathering`] collects rows for a file, `Archived` says that it is durable, and `Forget` drops what is archived.
//!
//! **Invariant:** each of an account's records is in its bucket, or in a file reached by the links that start at the
//! account; and an id above its payer's floor has not been forgotten. `Archived` moves the links before `Forget` may
//! drop a record, and `Forget` raises the floor as it drops one. Both are filed under the account's key, so
//! handoffs carry them like a balance.
//!
//! Payers that do not exist share their bucket's link and floor.

mod gather;
mod record;
mod search;

use serde::{Deserialize, Serialize};

pub use self::{
    gather::{Forgetting, Gathering},
    record::{Entry, Fact, FileId, Link, Record, Row},
    search::{Bookmark, Finding, Page, Progress, Question, Search},
};
use crate::{
    Applied, Key, Refusal, Timestamp,
    books::Books,
    store::{Change, Header, StoredAccount, U48, U56},
};

/// Some records of this key's bucket: from one position, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub key: Key,
    pub start: u64,
    pub end: u64,
}

impl Books<'_> {
    /// A span that is served elsewhere, or is not the next to be archived, is left for a later file.
    pub(crate) fn archived(&mut self, file: FileId, spans: &[Span]) -> Result<Applied, Refusal> {
        for &span in spans {
            let mut header = self.store.header(span.key);
            if span.start != header.archived.get() || !self.holds(span) {
                continue;
            }
            for record in self.records(span) {
                let date = record.outcome().map_or(Timestamp(0), |_| record.transfer.id.date());
                header.newest = header.newest.max(date);
                if record.is_strangers() {
                    let newest = header.strangers.map_or(date, |link| link.newest.max(date));
                    header.strangers = Some(Link { file, newest });
                } else if let Some(account) = self.store.account(record.account())
                    && { account.file } != Some(file)
                {
                    self.store.change(Change::Account(StoredAccount { file: Some(file), ..account }));
                }
            }
            self.store.change(Change::Header(span.key, Header { archived: U56::new(span.end), ..header }));
        }
        Ok(Applied::Done)
    }

    pub(crate) fn forget(&mut self, spans: &[Span]) -> Result<Applied, Refusal> {
        for &span in spans {
            let mut header = self.store.header(span.key);
            if span.start != header.forgotten.get() || span.end > header.archived.get() || !self.holds(span) {
                continue;
            }
            for record in self.records(span).iter().filter(|record| record.outcome().is_some()) {
                let date = record.transfer.id.date().0;
                match self.store.account(record.account()) {
                    Some(payer) if date <= payer.floor.get() => {}
                    Some(payer) => self.store.change(Change::Account(StoredAccount { floor: U48::new(date), ..payer })),
                    None => header.floor = U48::new(header.floor.get().max(date)),
                }
            }
            self.store.change(Change::Header(span.key, Header { forgotten: U56::new(span.end), ..header }));
        }
        Ok(Applied::Done)
    }

    fn holds(&self, span: Span) -> bool {
        let held = self.store.bucket(span.key).map_or(0, |bucket| bucket.history.positions().end);
        self.served.contains(span.key) && span.start < span.end && span.end <= held
    }

    fn records(&self, span: Span) -> Vec<Record> {
        let records = self.store.bucket(span.key).into_iter().flat_map(|bucket| bucket.history.from(span.start));
        records.take((span.end - span.start) as usize).map(|(_, stored)| stored.record()).collect()
    }
}
