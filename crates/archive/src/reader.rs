//! Reads parts of files, through one cache in memory.
//!
//! **Invariant:** the cache holds only parts that have passed their checksums, and files never change. So nothing in it
//! can be stale, and losing it costs only time.
//!
//! Keys that are retried together were mostly paid together, so they lie in the same few row groups, whatever their age.
//! Each part is fetched once, however many reads are waiting for it, and a read that the cache can answer never waits
//! for the store. The cache is empty until something is read.

mod places;
mod summaries;

use std::{
    any::Any,
    collections::BTreeSet,
    ops::Range,
    sync::{
        Arc, Mutex,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{
    AccountId, Excerpt, FileId, FoundPayment, Key, KeyRange, Link, Matches, PaymentSearch, Period, Row, Rows, Wanted,
};
use parquet::errors::ParquetError;
use quick_cache::{DefaultHashBuilder, OptionsBuilder, Weighter, sync::Cache};
use tokio::sync::Semaphore;

use self::summaries::Subject;
use crate::{
    Error,
    activity::Activity,
    columns::{self, RowGroup},
    file::{self, Forks},
    filter::{BloomFilter, Verdict},
    fingerprints::Fingerprints,
    index::{Block, Extent, Group, Index},
    lineage::Ancestors,
    packs::Place,
    store::Store,
};

/// Enough for the row groups of a million transfers, or for the indexes and filters of fifty million.
pub(crate) static CACHE_BYTES: AtomicU64 = AtomicU64::new(128 << 20);
/// Roughly what an entry of the cache takes, besides its part.
const ENTRY_BYTES: usize = 256;
/// Bytes read from the end of a file in the hope that they hold its index: enough for a full file with few late ids.
const TAIL_BYTES: u64 = 64 << 10;
/// Other requests wait their turn. With no such limit a slow store was sent thousands, and could then take no write.
const MAX_REQUESTS: usize = 16;
/// One search leaves half of those for others.
const MAX_REQUESTS_PER_SEARCH: usize = MAX_REQUESTS / 2;

/// Gives a smaller cache to every archive that this process opens from now on, and has it make smaller packs.
pub fn limit_cache(bytes: u64) {
    CACHE_BYTES.fetch_min(bytes, Ordering::Relaxed);
}

pub struct Reader {
    store: Store,
    pub ancestors: Ancestors,
    /// By file and offset. No part starts at 0, so that stands for the index. Nor does any at the last offset, which stands for
    /// what the [search](crate::search) has under that name, nor in the upper three quarters, which are for [`places`] and [`summaries`].
    cache: Cache<(FileId, u64), Cached, ByMemory>,
    requests: Semaphore,
    /// Whether it has found a file in a pack.
    has_met_packs: AtomicBool,
    unsummarised: Mutex<BTreeSet<Subject>>,
    summarising: tokio::sync::Mutex<()>,
}

#[derive(Clone)]
struct Cached {
    part: Arc<dyn Any + Send + Sync>,
    memory: usize,
}

#[derive(Clone)]
struct ByMemory;

impl Weighter<(FileId, u64), Cached> for ByMemory {
    fn weight(&self, _: &(FileId, u64), cached: &Cached) -> u64 {
        (cached.memory + ENTRY_BYTES) as u64
    }
}

impl Reader {
    pub fn new(store: Store, ancestors: Ancestors) -> Reader {
        // One shard, because a part must fit in its shard's share of the capacity.
        let options = OptionsBuilder::new()
            .shards(1)
            .estimated_items_capacity(4096)
            .weight_capacity(CACHE_BYTES.load(Ordering::Relaxed))
            .build();
        let options = options.expect("the cache's options are not valid");
        let cache = Cache::with_options(options, ByMemory, DefaultHashBuilder::default(), Default::default());
        let (requests, (has_met_packs, unsummarised, summarising)) = (Semaphore::new(MAX_REQUESTS), Default::default());
        Reader { store, ancestors, cache, requests, has_met_packs, unsummarised, summarising }
    }

    pub async fn read_all(&self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Excerpt>, Error> {
        let reads = stream::iter(parts).map(|(file, wanted)| self.read(file, wanted));
        reads.buffered(MAX_REQUESTS_PER_SEARCH).try_collect().await
    }

    pub async fn read(&self, file: FileId, wanted: Wanted) -> Result<Excerpt, Error> {
        let index = || self.index(file);
        Ok(match wanted {
            Wanted::ForkFor(bucket, account, id) => self.fork_for(Subject { file, bucket, account }, id).await?,
            Wanted::ForkWith(_, account) if !self.may_be_active(&*index().await?, account.key()).await? => {
                Excerpt::Inactive
            }
            Wanted::Fork(bucket) | Wanted::ForkWith(bucket, _) => {
                Excerpt::Fork(self.fork(&*index().await?, bucket).await?)
            }
            Wanted::Rows(account, which @ Rows::Newest(..)) => {
                Excerpt::Rows(Vec::from_iter(self.newest(&*index().await?, account, which).await?))
            }
            Wanted::Rows(account, which) => Excerpt::Rows(self.rows(&*index().await?, account, which).await?),
            Wanted::Keys(keys, period) => Excerpt::Rows(self.rows_of_keys(&*index().await?, keys, period).await?),
        })
    }

    pub async fn index(&self, file: FileId) -> Result<Arc<Index>, Error> {
        self.cached((file, 0), Index::memory, || self.fetch_index(file)).await
    }

    /// Fetches all of a file's parts in one request, and compares each with its checksum. It caches none.
    pub async fn check_contents(&self, file: FileId) -> Result<(), Error> {
        let index = self.index(file).await?;
        let Some(end) = index.extents().map(|extent| extent.span.end).max() else { return Ok(()) };
        let bytes = self.read_range(file, 0..end).await?;
        index.check_parts(&bytes).map_err(damaged(file))
    }

    /// The file's newest matches, and how many row groups it has read for them.
    pub async fn find_payments(
        &self,
        file: FileId,
        search: &PaymentSearch,
    ) -> Result<(Vec<FoundPayment>, usize), Error> {
        let index = self.index(file).await?;
        let fingerprints = match &index.fingerprints {
            Some(extent) => self.part(file, extent, Fingerprints::memory, Fingerprints::decode).await?,
            None => Arc::default(),
        };
        let may_match = |&number: &usize| {
            let ranks = &index.groups[number].ranks;
            let is_elsewhere = matches!(search.term, ledger::SearchTerm::Rejected(payer) if !ranks.contains(&crate::index::rank(payer)));
            !is_elsewhere
                && search.remaining_period().overlaps(index.groups[number].times)
                && fingerprints.may_hold(number, &search.term)
        };
        let (groups, mut matches) = (Vec::from_iter((0..index.groups.len()).filter(may_match)), Matches::new(search));
        let (count, open) = (groups.len(), |number: usize| self.open(file, &index.groups[number]));
        let mut groups = stream::iter(groups).map(open).buffer_unordered(MAX_REQUESTS_PER_SEARCH);
        while let Some(group) = groups.try_next().await? {
            let rows = columns::read_around(&group, &search.term).map_err(damaged(file))?;
            matches.extend(rows.iter().filter_map(|row| search.judge(&row.record)));
            tokio::task::yield_now().await;
        }
        Ok((matches.into_all(), count))
    }

    /// An object of the search's index, through the cache. That it is missing is not cached.
    pub async fn of_index<T: Send + Sync + 'static>(
        &self,
        name: FileId,
        memory: fn(&T) -> usize,
        fetch: impl Future<Output = Result<Option<T>, Error>>,
    ) -> Result<Option<Arc<T>>, Error> {
        match self.cached((name, u64::MAX), memory, || async { fetch.await?.ok_or(Error::Missing(name)) }).await {
            Err(Error::Missing(_)) => Ok(None),
            found => found.map(Some),
        }
    }

    async fn may_be_active(&self, index: &Index, key: Key) -> Result<bool, Error> {
        let Some(filter) = index.activity_of(key) else { return Ok(false) };
        Ok(self.part(index.file, filter, Activity::memory, |bytes| Ok(Activity::decode(bytes))).await?.may_include(key))
    }

    async fn fork(&self, index: &Index, bucket: Key) -> Result<Vec<Link>, Error> {
        let Some(block) = index.block_of(bucket) else { return Ok(Vec::new()) };
        Ok(self.forks(index.file, block).await?.get(&bucket).cloned().unwrap_or_default())
    }

    async fn forks(&self, file: FileId, block: &Block) -> Result<Arc<Forks>, Error> {
        let memory =
            |forks: &Forks| forks.values().map(|links| size_of::<(Key, Vec<Link>)>() + size_of_val(&links[..])).sum();
        self.part(file, &block.forks, memory, file::decode_forks).await
    }

    async fn rows(&self, index: &Index, account: AccountId, which: Rows) -> Result<Vec<Row>, Error> {
        let mut rows = Vec::new();
        for group in index.groups_of(account) {
            rows.extend(self.rows_in(index.file, group, account, which).await?);
        }
        Ok(rows)
    }

    async fn rows_of_keys(&self, index: &Index, keys: KeyRange, period: Period) -> Result<Vec<Row>, Error> {
        let (mut rows, groups) = (Vec::new(), index.groups_between((keys.first, 0), (keys.last, u64::MAX)));
        for group in groups.iter().filter(|group| period.overlaps(group.times)) {
            let own = columns::read_keys(&*self.open(index.file, group).await?, keys).map_err(damaged(index.file))?;
            rows.extend(own.into_iter().filter(|row| period.contains(row.record.at)));
            // Searches share this thread, and a payment may be waiting for one.
            tokio::task::yield_now().await;
        }
        Ok(rows)
    }

    async fn open(&self, file: FileId, group: &Group) -> Result<Arc<RowGroup>, Error> {
        self.part(file, &group.rows, RowGroup::memory, |bytes| RowGroup::open(bytes, &group.layout)).await
    }

    /// The last of the rows. It fetches none of the groups before that one.
    async fn newest(&self, index: &Index, account: AccountId, which: Rows) -> Result<Option<Row>, Error> {
        for group in index.groups_of(account).iter().rev() {
            if let Some(row) = self.rows_in(index.file, group, account, which).await?.pop() {
                return Ok(Some(row));
            }
        }
        Ok(None)
    }

    async fn rows_in(&self, file: FileId, group: &Group, account: AccountId, which: Rows) -> Result<Vec<Row>, Error> {
        if !self.may_hold(file, group, account, which).await? {
            return Ok(Vec::new());
        }
        columns::read(&*self.open(file, group).await?, account, which).map_err(damaged(file))
    }

    async fn may_hold(&self, file: FileId, group: &Group, account: AccountId, which: Rows) -> Result<bool, Error> {
        Ok(match which {
            Rows::Entries(first, last) => {
                group.sequences.as_ref().is_some_and(|held| first <= *held.end() && *held.start() <= last)
            }
            Rows::Newest(period, last) => {
                period.overlaps(group.times) && group.sequences.as_ref().is_some_and(|held| *held.start() <= last)
            }
            Rows::Outcome(id) | Rows::RefundMark(_, id) => match group.ids.test(account, id) {
                Verdict::Absent => false,
                Verdict::Likely => true,
                Verdict::AskBloomFilter => {
                    let decode = |bytes: &[u8]| Ok(BloomFilter::new(bytes));
                    self.part(file, &group.bloom_filter, BloomFilter::memory, decode).await?.may_hold(account, id)
                }
            },
        })
    }

    /// One part of a file, checked and decoded.
    async fn part<T: Send + Sync + 'static>(
        &self,
        file: FileId,
        extent: &Extent,
        memory: fn(&T) -> usize,
        decode: impl FnOnce(&[u8]) -> Result<T, ParquetError>,
    ) -> Result<Arc<T>, Error> {
        let fetch = || async move {
            let bytes = self.read_range(file, extent.span.clone()).await?;
            extent.check(&bytes).map_err(damaged(file))?;
            decode(&bytes).map_err(damaged(file))
        };
        self.cached((file, extent.span.start), memory, fetch).await
    }

    pub async fn size(&self, file: FileId) -> Result<u64, Error> {
        self.request(file, Place::size).await
    }

    async fn fetch_index(&self, file: FileId) -> Result<Index, Error> {
        // Not every server can give "the last n bytes" of a shorter object, so ask for its size.
        let size = self.size(file).await?;
        let mut length = TAIL_BYTES;
        loop {
            let tail = self.read_range(file, size.saturating_sub(length)..size).await?;
            let needed = Index::tail_bytes(&tail).map_err(damaged(file))? as u64;
            if needed <= length || size <= length {
                return Index::parse(file, &tail).map_err(damaged(file));
            }
            length = needed + TAIL_BYTES;
        }
    }

    /// Only one caller at a time fetches a part, and the others wait for it. A failure is not cached.
    async fn cached<T: Send + Sync + 'static, F: Future<Output = Result<T, Error>>>(
        &self,
        key: (FileId, u64),
        memory: fn(&T) -> usize,
        fetch: impl FnOnce() -> F,
    ) -> Result<Arc<T>, Error> {
        let load = async {
            // Boxed, so that the many reads which hit the cache stay small.
            let part = Box::pin(fetch()).await?;
            Ok::<_, Error>(Cached { memory: memory(&part), part: Arc::new(part) })
        };
        let cached = self.cache.get_or_insert_async(&key, load).await.inspect_err(|_| self.forget_place(key.0))?;
        Ok(cached.part.downcast().expect("two parts of a file start at the same offset"))
    }

    pub async fn read_range(&self, file: FileId, range: Range<u64>) -> Result<Bytes, Error> {
        self.request(file, |place, store| place.range(store, range.clone())).await
    }
}

fn damaged(file: FileId) -> impl Fn(ParquetError) -> Error {
    move |error| Error::Damaged(file, error.to_string())
}

#[cfg(test)]
mod tests;
