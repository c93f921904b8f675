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
//! in `store::dates`, so that an id from a wrong clock does not make every fresh id below it look forgotten. While callers have a backlog it
//! keeps `store::fingerprints` too, so that an id which has only waited does not.

mod catalogue;
mod descent;
mod file;
mod last_records;
mod look_up;
mod marks;
mod remake;
mod search;
mod seek;
mod walks;

use std::ops::Range;

use serde::{Deserialize, Serialize};

pub use self::{
    catalogue::{Fold, Link},
    descent::{Descent, Heirlooms},
    file::{Contents, Excerpt, Row, Rows, Wanted},
    last_records::PlacedRecord,
    look_up::Absence,
    marks::{ArchiveMark, MARKS, MarkQuery},
    remake::{LostFork, PlacedLink},
    search::{Progress, Search},
    walks::{Collecting, Fingerprinting, Forgetting},
};
use crate::{
    Applied, FileId, Key, Refusal, Timestamp, TransferId,
    books::Books,
    store::{Found, Header, PREFETCHED_BUCKETS, Sought, StoredAccount, fetch_all},
};

/// Some records of this key's bucket: from one position, up to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub key: Key,
    pub start: u64,
    pub end: u64,
}

impl Span {
    fn positions(self) -> Range<u64> {
        self.start..self.end
    }
}

/// What one step of a [`Collecting`] put in its file.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Collected {
    pub spans: Vec<Span>,
    pub folds: Vec<Fold>,
}

impl Collected {
    pub fn records(&self) -> u64 {
        self.spans.iter().map(|span| span.end - span.start).sum()
    }

    /// Takes in the next step of the same file, so that one command does the work of both.
    pub fn append(&mut self, next: Collected) {
        self.spans.extend(next.spans);
        self.folds.extend(next.folds);
    }
}

/// What a link needs to know of a span's records.
#[derive(Default)]
struct Summary {
    /// Where the accounts of its entries are, in a list that several spans share.
    accounts: Range<usize>,
    dates: Option<(Timestamp, Timestamp)>,
    times: Option<(Timestamp, Timestamp)>,
}

// A span has only a few records, so both commands read those of several spans first, and prefetch all their accounts at once.
// Neither command adds a record. So a span that is found to fit when its turn comes was held whole when it was read.
impl Books<'_> {
    /// A span that is served elsewhere, or is not the next to be archived, is left for a later file.
    pub(crate) fn archived(
        &mut self,
        file: FileId,
        Collected { spans, folds }: &Collected,
    ) -> Result<Applied, Refusal> {
        for folds in folds.chunks(PREFETCHED_BUCKETS) {
            folds.iter().for_each(|fold| fetch_all(self.store.catalogue(fold.key)));
            for fold in folds.iter().filter(|fold| self.served.contains(fold.key)) {
                fold.apply(file, self.store);
            }
        }
        let (mut accounts, mut summaries) = (Vec::new(), Vec::new());
        for spans in spans.chunks(PREFETCHED_BUCKETS) {
            self.store.prefetch_records(spans.iter().map(|span| (span.key, span.positions())));
            accounts.clear();
            summaries.extend(spans.iter().map(|&span| self.summarize(span, &mut accounts)));
            self.store.prefetch_guessed(&accounts);
            for (&span, summary) in spans.iter().zip(summaries.drain(..)) {
                let header = self.store.header(span.key);
                if span.start != header.archived || !self.has_records(span) {
                    continue;
                }
                for account in &accounts[summary.accounts] {
                    if let Some(found @ Found { key, account, .. }) = self.store.find_sought(account)
                        && account.file != Some(file)
                    {
                        self.store.edit(key).update(&found, &StoredAccount { file: Some(file), ..account });
                    }
                }
                catalogue::extend(self.store, span.key, file, span.start, summary.dates, summary.times);
                self.store.edit(span.key).set_header(Header { archived: span.end, ..header });
            }
        }
        Ok(Applied::Done)
    }

    /// Adds the accounts of the span's entries to `accounts`. A busy account is listed once for each run of its entries.
    fn summarize(&self, span: Span, accounts: &mut Vec<Sought>) -> Summary {
        let Some(bucket) = self.store.bucket(span.key) else { return Summary::default() };
        let (first, mut last, mut dates, mut times) = (accounts.len(), None, None, None);
        let widened = |hull: Option<(Timestamp, Timestamp)>, moment: Timestamp| {
            Some(hull.map_or((moment, moment), |(first, last)| (first.min(moment), last.max(moment))))
        };
        for (_, record, guess) in bucket.history.range(span.positions()) {
            if record.is_entry() || record.time().era() > 0 {
                times = widened(times, Timestamp(record.time().0));
            }
            if record.is_entry() && last.replace(record.account()) != last {
                accounts.push(Sought { id: record.account(), key: span.key, guess });
            }
            if record.is_keyed() {
                dates = widened(dates, record.id().date());
            }
        }
        Summary { accounts: first..accounts.len(), dates, times }
    }

    pub(crate) fn forget(&mut self, spans: &[Span]) -> Result<Applied, Refusal> {
        let (mut payers, mut ids, mut places) = (Vec::new(), Vec::new(), Vec::new());
        for spans in spans.chunks(PREFETCHED_BUCKETS) {
            self.store.prefetch_records(spans.iter().map(|span| (span.key, span.positions())));
            payers.clear();
            ids.clear();
            places.extend(spans.iter().map(|&span| self.list_outcomes(span, &mut payers, &mut ids)));
            self.store.prefetch_guessed(&payers);
            for (&span, places) in spans.iter().zip(places.drain(..)) {
                self.forget_span(span, &payers[places.clone()], &ids[places]);
            }
        }
        Ok(Applied::Done)
    }

    /// Adds the payer and the id of each of the span's outcomes to these lists, and returns where they are.
    fn list_outcomes(&self, span: Span, payers: &mut Vec<Sought>, ids: &mut Vec<TransferId>) -> Range<usize> {
        let Some(bucket) = self.store.bucket(span.key) else { return 0..0 };
        let (first, secret) = (payers.len(), self.store.secret());
        for (_, record, guess) in bucket.history.range(span.positions()) {
            if record.is_keyed() {
                bucket.history.prefetch_name(&secret, &record);
                payers.push(Sought { id: record.account(), key: span.key, guess });
                ids.push(record.id());
            }
        }
        first..payers.len()
    }

    /// `payers` and `ids` are those of the span's outcomes.
    fn forget_span(&mut self, span: Span, payers: &[Sought], ids: &[TransferId]) {
        let mut header = self.store.header(span.key);
        if span.start != header.forgotten || span.end > header.archived || !self.has_records(span) {
            return;
        }
        header.forgotten = span.end;
        self.store.edit(span.key).set_header(header);
        self.store.edit(span.key).cover(ids);
        for (payer, floor) in payers.iter().zip(ids.iter().map(|id| id.date())) {
            match self.store.find_sought(payer) {
                Some(found @ Found { key, account, .. }) if floor > account.floor => {
                    self.store.edit(key).update(&found, &StoredAccount { floor, ..account })
                }
                None if floor > header.floor => {
                    header.floor = floor;
                    self.store.edit(span.key).set_header(header);
                }
                _ => {}
            }
        }
    }

    pub(crate) fn keep_fingerprints(&mut self, buckets: &[(Key, Option<Timestamp>)]) -> Result<Applied, Refusal> {
        for &(key, after) in buckets.iter().filter(|(key, _)| self.served.contains(*key)) {
            self.store.edit(key).keep_fingerprints(after);
        }
        Ok(Applied::Done)
    }

    fn has_records(&self, span: Span) -> bool {
        let held = self.store.bucket(span.key).map_or(0, |bucket| bucket.history.positions().end);
        self.served.contains(span.key) && span.start < span.end && span.end <= held
    }
}
