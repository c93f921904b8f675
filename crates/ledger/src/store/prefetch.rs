//! Asks the processor for what a batch will need before it is applied, so that it fetches it all at once.
//!
//! An account is four dependent loads from memory: its bucket, a line of the index, its chunk and its row. Waiting for
//! them in turn was half the cost of a payment. So each loop here goes over the whole batch, reads what the loop before
//! it asked for, and asks for the next level. None branches on a value that is still on its way. Nothing here changes
//! anything.

use smallvec::SmallVec;

use super::{Bucket, Store};
use crate::{AccountId, TransferId};

/// Accounts to prefetch at once: enough to keep memory busy, and few enough to stay in the cache.
pub(crate) const PREFETCHED: usize = 32;

const CACHE_LINE: usize = 64;

/// An account on its way into the cache.
struct Wanted<'a> {
    id: AccountId,
    /// Its bucket's.
    number: usize,
    bucket: &'a Bucket,
    hash: u32,
    slot: u32,
}

type Batch<'a> = SmallVec<[Wanted<'a>; 2 * PREFETCHED]>;

impl Store {
    /// For reading these accounts.
    pub fn prefetch_accounts(&self, accounts: impl Iterator<Item = AccountId>) {
        let mut batch = Batch::new();
        self.fetch_buckets(accounts, &mut batch);
        fetch_index_lines(&mut batch);
        fetch_chunks(&mut batch);
        fetch_rows(&batch);
    }

    /// For changing them and adding to their history, and for looking up and remembering these payers' ids.
    pub fn prefetch_changes(
        &self,
        accounts: impl Iterator<Item = AccountId>,
        ids: impl Iterator<Item = (AccountId, TransferId)>,
    ) {
        let mut batch = Batch::new();
        self.fetch_buckets(accounts, &mut batch);
        for &Wanted { number, bucket, .. } in &batch {
            fetch_all(&bucket.history);
            fetch(&bucket.header.archived);
            fetch_all(&bucket.restricted.bitmap);
            fetch(&self.digests[number]);
        }
        fetch_index_lines(&mut batch);
        batch.iter().for_each(|it| it.bucket.history.prefetch_last_page());
        for (payer, id) in ids {
            self.bucket(payer.key()).inspect(|bucket| bucket.history.prefetch_outcome(payer, id));
        }
        fetch_chunks(&mut batch);
        batch.iter().for_each(|it| it.bucket.history.prefetch_end());
        batch.iter().for_each(|it| it.bucket.restricted.prefetch_bit(it.slot));
        fetch_rows(&batch);
    }

    #[inline(always)]
    fn fetch_buckets<'a>(&'a self, accounts: impl Iterator<Item = AccountId>, batch: &mut Batch<'a>) {
        accounts.for_each(|id| {
            let number = self.number(id.key());
            if let Some(bucket) = self.buckets[number].as_deref() {
                fetch_all(&bucket.accounts);
                batch.push(Wanted { id, number, bucket, hash: 0, slot: 0 });
            }
        });
    }
}

fn fetch_index_lines(batch: &mut [Wanted]) {
    batch.iter_mut().for_each(|it| it.hash = it.bucket.accounts.prefetch_index(it.id));
}

fn fetch_chunks(batch: &mut [Wanted]) {
    batch.iter_mut().for_each(|it| it.slot = it.bucket.accounts.prefetch_chunk(it.hash));
}

fn fetch_rows(batch: &[Wanted]) {
    batch.iter().for_each(|it| it.bucket.accounts.prefetch_row(it.slot));
}

/// Asks for the cache line at an address, and does not wait for it. The address need not be valid.
#[inline(always)]
pub(super) fn fetch<T>(address: *const T) {
    branches::prefetch_read_data::<T, 0>(address);
}

/// Likewise for every line of a value.
#[inline(always)]
pub(super) fn fetch_all<T: ?Sized>(value: &T) {
    let (start, size) = (std::ptr::from_ref(value).cast::<u8>(), size_of_val(value));
    (0..size.div_ceil(CACHE_LINE)).for_each(|line| fetch(start.wrapping_add(line * CACHE_LINE)));
    fetch(start.wrapping_add(size).wrapping_sub(1));
}
