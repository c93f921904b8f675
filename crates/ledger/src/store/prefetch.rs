//! Asks the processor for what a batch will need before it is applied, so that it fetches it all at once.
//!
//! An account is five dependent loads from memory: its shelf, its bucket, a line of the index, its chunk and its row. One such load
//! alone takes as long as thirty that overlap. So each loop here goes over the whole batch, reads what the loop before
//! it asked for, and asks for the next level.
//!
//! **Invariant:** only speed depends on anything here. It changes nothing in the store, and whoever uses a guessed slot
//! first checks that the account is in it.

use std::ops::Range;

use smallvec::SmallVec;

use super::{Bucket, Guess, Sought, Store, accounts, cache::fetch_all, history};
use crate::{Key, TransferId};

/// Accounts to prefetch at once: enough to keep memory busy, and few enough to stay in the cache.
pub(crate) const PREFETCHED: usize = 64;
/// Likewise for the buckets whose records are read in order.
pub(crate) const PREFETCHED_BUCKETS: usize = 16;

/// An account on its way into the cache.
struct Wanted<'a> {
    bucket: &'a Bucket,
    guess: &'a mut Guess,
    hash: u32,
}

type Batch<T> = SmallVec<[T; PREFETCHED + PREFETCHED / 2]>;

impl Store {
    /// For reading these accounts.
    pub fn prefetch_accounts(&self, accounts: &mut [Sought]) {
        for accounts in accounts.chunks_mut(PREFETCHED) {
            let mut batch = Batch::new();
            self.fetch_buckets(accounts, &mut batch, Bucket::prefetch_for_reading);
            fetch_index_lines(&batch);
            fetch_rows(&mut batch);
        }
    }

    /// For the rows of accounts whose slots have been guessed, and whose buckets are in the cache.
    pub fn prefetch_guessed(&self, accounts: &[Sought]) {
        let runs = || {
            let runs = accounts.chunk_by(|one, next| one.key == next.key);
            runs.filter_map(|run| Some((&self.bucket(run[0].key)?.accounts, run)))
        };
        runs().for_each(|(held, run)| run.iter().for_each(|it| held.prefetch_chunk(it.guess.0)));
        runs().for_each(|(held, run)| run.iter().for_each(|it| held.prefetch_row(it.guess.0)));
    }

    /// For changing up to [`PREFETCHED`] accounts and adding to their history, and for looking up and remembering these
    /// payers' ids.
    #[inline]
    pub fn prefetch_changes(&self, accounts: &mut [Sought], ids: impl Iterator<Item = (usize, TransferId)>) {
        let mut names = Batch::new();
        for (payer, id) in ids.map(|(place, id)| (&accounts[place], id)) {
            names.push((payer.key, history::hash(&self.secret, (payer.id, id, None))));
        }
        let names = || names.iter().filter_map(|&(key, hash)| Some((&self.bucket(key)?.history, hash)));
        let mut batch = Batch::new();
        self.fetch_buckets(accounts, &mut batch, Bucket::prefetch_for_posting);
        fetch_index_lines(&batch);
        names().for_each(|(history, hash)| history.outcomes.prefetch(hash));
        batch.iter().for_each(|it| it.bucket.history.records.prefetch_end());
        names().for_each(|(history, hash)| history.outcomes.prefetch_overflow(hash));
        fetch_rows(&mut batch);
        if self.counts.restrictions > 0 {
            batch.iter().for_each(|it| fetch_all(&it.bucket.restricted.bitmap));
            batch.iter().for_each(|it| it.bucket.restricted.prefetch_bit(it.guess.0));
        }
    }

    /// For finding out whether the accounts at these keys have any restrictions.
    pub fn prefetch_restrictions(&self, keys: impl Iterator<Item = Key> + Clone) {
        if self.counts.restrictions > 0 {
            keys.clone().for_each(|key| self.fetch_shelf(key));
            keys.filter_map(|key| self.bucket(key)).for_each(|bucket| fetch_all(&bucket.restricted.filter));
        }
    }

    /// For opening up to [`PREFETCHED`] accounts.
    pub fn prefetch_openings(&self, accounts: &mut [Sought]) {
        let mut batch = Batch::new();
        self.fetch_buckets(accounts, &mut batch, Bucket::prefetch_for_posting);
        fetch_index_lines(&batch);
        batch.iter().for_each(|it| it.bucket.history.records.prefetch_end());
        let accounts = || batch.iter().map(|it| (&it.bucket.accounts, it.hash));
        accounts().for_each(|(accounts, _)| accounts.prefetch_chunk(accounts.len() as u32));
        accounts().for_each(|(accounts, hash)| accounts.index.prefetch_overflow(hash));
        accounts().for_each(|(accounts, _)| accounts.prefetch_row(accounts.len() as u32));
    }

    /// For archiving or forgetting these records of the buckets at these keys.
    pub fn prefetch_records(&self, spans: impl Iterator<Item = (Key, Range<u64>)> + Clone) {
        let spans = spans.filter_map(|(key, positions)| Some((self.bucket(key)?, positions)));
        fetch_whole_buckets(spans.clone().map(|(bucket, _)| bucket));
        spans.for_each(|(bucket, positions)| bucket.history.records.prefetch(positions));
    }

    /// For dropping these records from the buckets' histories and indexes.
    pub(super) fn prefetch_forgetting(&self, spans: impl Iterator<Item = (Key, Range<u64>)> + Clone) {
        self.prefetch_records(spans.clone());
        for (history, positions) in spans.filter_map(|(key, positions)| Some((&self.bucket(key)?.history, positions))) {
            let keyed = history.range(positions).filter(|(_, record, _)| record.is_keyed());
            keyed.for_each(|(_, record, _)| history.prefetch_name(&self.secret, &record));
        }
    }

    /// For a walk that has come to the bucket at this key, and reads these `records` of each bucket.
    pub fn prefetch_ahead(&self, key: Key, records: impl Fn(&Bucket) -> Range<u64>) {
        if self.number(key).is_multiple_of(PREFETCHED_BUCKETS) {
            let buckets =
                self.shelves.buckets(self.number(key)..self.number(key) + PREFETCHED_BUCKETS).map(|(_, it)| it);
            fetch_whole_buckets(buckets.clone());
            buckets.for_each(|bucket| bucket.history.records.prefetch(records(bucket)));
        }
    }

    #[inline(always)]
    fn fetch_shelf(&self, key: Key) {
        self.shelves.get(self.number(key)).inspect(|&shelf| fetch_all(shelf));
    }

    #[inline(always)]
    fn fetch_buckets<'a>(
        &'a self,
        accounts: &'a mut [Sought],
        batch: &mut Batch<Wanted<'a>>,
        fetch_bucket: impl Fn(&Bucket),
    ) {
        accounts.iter().for_each(|account| self.fetch_shelf(account.key));
        for Sought { id, key, guess } in accounts {
            if let Some(bucket) = self.bucket(*key) {
                fetch_bucket(bucket);
                batch.push(Wanted { bucket, guess, hash: accounts::hash(&self.secret, *id) });
            }
        }
    }
}

fn fetch_whole_buckets<'a>(buckets: impl Iterator<Item = &'a Bucket> + Clone) {
    buckets.clone().for_each(Bucket::prefetch_for_archiving);
    buckets.for_each(Bucket::prefetch_lists);
}

#[inline(never)]
fn fetch_index_lines(batch: &[Wanted]) {
    batch.iter().for_each(|it| it.bucket.accounts.index.prefetch(it.hash));
}

/// A tag may match several accounts, or be in the line after its own. That is rare, but waiting for the rest of such an
/// account later would cost more than all the others do here.
#[inline(never)]
fn fetch_rows(batch: &mut [Wanted]) {
    batch.iter().for_each(|it| it.bucket.accounts.index.prefetch_overflow(it.hash));
    let mut candidates = Batch::new();
    for Wanted { bucket, guess, hash } in batch {
        bucket.accounts.index.guess(*hash, |slot| {
            bucket.accounts.prefetch_chunk(slot);
            candidates.push((&bucket.accounts, slot));
            **guess = Guess(slot);
        });
    }
    candidates.iter().for_each(|&(accounts, slot)| accounts.prefetch_row(slot));
}
