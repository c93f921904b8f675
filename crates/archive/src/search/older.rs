//! Reads the files that are older than the index, such as all those that a restored cluster has inherited.
//!
//! A year has tens of millions, and most are small. So many are fetched at once, each whole and from the archive that had the one before.

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesUnordered};
use ledger::FileId;
use tokio::sync::{OnceCell, Semaphore};

use super::{runs::Entry, terms::Terms};
use crate::{Archive, Error, compute, file::decode_forks, index::Index, packs::Place, scan::rows_of, store::Store};

/// No file has this id. It is of the last day, so every search reports it.
pub(super) const ANCESTORS: FileId = FileId(NonZeroU64::MAX);
/// A batch of files is full at so many entries, which take 32 MB, or at so many files.
pub(super) const MAX_BATCH_ENTRIES: usize = 1 << 20;
pub(super) const MAX_BATCH_FILES: usize = 4096;
/// The files that are fetched at once, and about the most bytes that they have between them.
const MAX_FETCHES: usize = 64;
const MAX_FETCHED_BYTES: usize = 16 << 20;
/// The files that are decoded at once, each a row group at a time. So the work leaves the other cores to payments.
pub(super) const MAX_DECODINGS: usize = 2;

/// What the index takes from one file.
pub(super) struct Gleaned {
    pub entries: Vec<Entry>,
    /// The files that its rows and forks name.
    pub earlier: BTreeSet<FileId>,
    bytes: usize,
}

pub(super) struct OlderFiles<'a> {
    archive: &'a Archive,
    ancestors: OnceCell<Vec<Store>>,
    /// The number of the archive that had the last file: 0 for this one, 1 for its parent, and so on.
    last_found: AtomicUsize,
    decodings: Semaphore,
}

impl<'a> OlderFiles<'a> {
    pub fn of(archive: &'a Archive) -> OlderFiles<'a> {
        let (ancestors, last_found) = Default::default();
        OlderFiles { archive, ancestors, last_found, decodings: Semaphore::new(MAX_DECODINGS) }
    }

    /// Takes the highest files, until they fill a batch. They are all of one day, and so in no order of size: the first that
    /// are read tell how many of the others can be fetched at once.
    pub async fn read_batch(&self, files: &mut BTreeSet<FileId>) -> Result<Vec<(FileId, Option<Gleaned>)>, Error> {
        let day = files.last().map(|file| file.day());
        let (mut batch, mut reads, mut entries, mut bytes) = (Vec::new(), FuturesUnordered::new(), 0, 1);
        loop {
            let width = (MAX_FETCHED_BYTES * batch.len() / bytes).min(2 * batch.len()).clamp(1, MAX_FETCHES);
            while reads.len() < width
                && entries < MAX_BATCH_ENTRIES
                && batch.len() + reads.len() < MAX_BATCH_FILES
                && let Some(&file) = files.last().filter(|file| Some(file.day()) == day)
            {
                files.remove(&file);
                reads.push(async move { (file, self.read(file).await) });
            }
            let Some((file, read)) = reads.next().await else { return Ok(batch) };
            let read = read?;
            entries += read.as_ref().map_or(0, |it| it.entries.len());
            bytes += read.as_ref().map_or(0, |it| it.bytes);
            batch.push((file, read));
        }
    }

    /// None if it is lost.
    pub async fn read(&self, file: FileId) -> Result<Option<Gleaned>, Error> {
        if file == ANCESTORS {
            return Ok(None);
        }
        let likely = self.last_found.load(Relaxed);
        if likely > 0
            && let Ok(gleaned) = self.read_from(likely, file).await
        {
            return Ok(Some(gleaned));
        }
        self.archive.unless_lost(|| self.seek(file)).await
    }

    /// The nearest archive that has the file counts, since an operator may have put a sound copy there.
    async fn seek(&self, file: FileId) -> Result<Gleaned, Error> {
        for generation in 0.. {
            match self.read_from(generation, file).await {
                Err(Error::Missing(_)) if generation < self.ancestors().await?.len() => {}
                read => return read.inspect(|_| self.last_found.store(generation, Relaxed)),
            }
        }
        unreachable!("an archive has no end of ancestors")
    }

    async fn ancestors(&self) -> Result<&Vec<Store>, Error> {
        self.ancestors.get_or_try_init(|| self.archive.ancestor_stores()).await
    }

    async fn read_from(&self, generation: usize, file: FileId) -> Result<Gleaned, Error> {
        let store = if generation == 0 { &self.archive.store } else { &self.ancestors().await?[generation - 1] };
        let bytes = self.archive.reader.request_of((generation, store), file, Place::whole).await?;
        let (bytes, _turn) = (bytes.ok_or(Error::Missing(file))?, self.decodings.acquire().await);
        compute(move || glean(file, &bytes)).await.map_err(|error| Error::Damaged(file, error.to_string()))
    }
}

pub(super) fn entries(file: FileId, Terms { times, terms }: &Terms) -> impl Iterator<Item = Entry> {
    terms.iter().map(move |&term| Entry { term, file, times: *times })
}

fn glean(file: FileId, bytes: &Bytes) -> parquet::errors::Result<Gleaned> {
    let (index, mut earlier, mut terms) = (Index::parse(file, bytes)?, BTreeSet::new(), Vec::new());
    for block in &index.blocks {
        earlier.extend(decode_forks(block.forks.checked_in(bytes)?)?.values().flatten().map(|link| link.file));
    }
    for group in &index.groups {
        let rows = rows_of(group, bytes)?;
        earlier.extend(rows.iter().filter_map(|row| row.previous));
        terms.extend(Terms::of(rows.iter().map(|row| &row.record)));
    }
    let terms = Terms::join(terms);
    Ok(Gleaned { entries: terms.iter().flat_map(|it| entries(file, it)).collect(), earlier, bytes: bytes.len() })
}
