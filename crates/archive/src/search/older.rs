//! Reads the files that are older than the index, such as all those that a restored cluster has inherited.
//!
//! A year has tens of millions, and most are small. So many are fetched at once, each whole and from the archive that had the one before.
//! A large one is read in pieces, since it may take more memory than the node has to spare.

use std::{
    collections::BTreeSet,
    num::NonZeroU64,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures_util::{StreamExt, stream::FuturesUnordered};
use ledger::FileId;
use parquet::errors::ParquetError;
use tokio::sync::{OnceCell, Semaphore};

use super::{runs::Entry, terms::Terms};
use crate::{
    Archive, Error,
    columns::{self, RowGroup},
    compute,
    file::decode_forks,
    index::{Extent, Index},
    packs::Place,
    store::Store,
};

/// No file has this id. It is of the last day, so every search reports it.
pub(super) const ANCESTORS: FileId = FileId(NonZeroU64::MAX);
/// A batch of files is full at so many entries, which take 32 MB, or at so many files.
pub(super) const MAX_BATCH_ENTRIES: usize = 1 << 20;
pub(super) const MAX_BATCH_FILES: usize = 4096;
/// The files that are fetched at once, and the bytes of each. Most have no more.
const MAX_FETCHES: usize = 48;
const SMALL_FILE_BYTES: u64 = if cfg!(test) { 16 << 10 } else { 512 << 10 };
/// A larger one is fetched in pieces of about this size.
const PIECE_BYTES: u64 = 8 * SMALL_FILE_BYTES;
/// The files that are decoded at once, each a row group at a time. So the work leaves the other cores to payments.
pub(super) const MAX_DECODINGS: usize = 2;

/// What the index takes from one file.
pub(super) struct Gleaned {
    pub entries: Vec<Entry>,
    /// The files that its rows and forks name.
    pub earlier: BTreeSet<FileId>,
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

    /// Takes the highest files, until they fill a batch.
    pub async fn read_batch(&self, files: &mut BTreeSet<FileId>) -> Result<Vec<(FileId, Option<Gleaned>)>, Error> {
        let (mut batch, mut reads, mut entries, mut most) = (Vec::new(), FuturesUnordered::new(), 0, 0);
        loop {
            // Those that are under way may have as many entries as any so far.
            while reads.len() < MAX_FETCHES.min(1 + batch.len())
                && entries + most * reads.len() < MAX_BATCH_ENTRIES
                && batch.len() + reads.len() < MAX_BATCH_FILES
                && let Some(file) = files.pop_last()
            {
                reads.push(async move { (file, self.read(file).await) });
            }
            let Some((file, read)) = reads.next().await else { return Ok(batch) };
            let read = read?;
            let count = read.as_ref().map_or(0, |it| it.entries.len());
            (entries, most) = (entries + count, most.max(count));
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
        let (reader, start) = (&self.archive.reader, |place: Place, store| place.range(store, 0..SMALL_FILE_BYTES));
        let start = reader.request_of((generation, store), file, start).await?.ok_or(Error::Missing(file))?;
        let whole = Some(start).filter(|it| (it.len() as u64) < SMALL_FILE_BYTES);
        let (_turn, damaged) =
            (self.decodings.acquire().await, |why: ParquetError| Error::Damaged(file, why.to_string()));
        let index = match &whole {
            Some(bytes) => Arc::new(Index::parse(file, bytes).map_err(damaged)?),
            None => reader.index(file).await?,
        };
        let mut parts =
            Vec::from_iter((0..index.groups.len()).map(Part::Rows).chain((0..index.blocks.len()).map(Part::Forks)));
        parts.sort_by_key(|part| part.extent(&index).span.start);
        let (mut terms, mut earlier) = (Vec::new(), BTreeSet::new());
        let piece_of = |part: &Part| part.extent(&index).span.start / PIECE_BYTES;
        for parts in parts.chunk_by(|one, next| piece_of(one) == piece_of(next)) {
            let span = parts[0].extent(&index).span.start..parts[parts.len() - 1].extent(&index).span.end;
            let (start, bytes) = match &whole {
                Some(bytes) => (0, bytes.clone()),
                None => (span.start, reader.read_range(file, span).await?),
            };
            let (index, parts) = (index.clone(), parts.to_vec());
            let (own, named) = compute(move || glean(&index, &parts, &bytes, start)).await.map_err(damaged)?;
            terms.extend(own);
            earlier.extend(named);
        }
        Ok(Gleaned { entries: Terms::join(terms).iter().flat_map(|it| entries(file, it)).collect(), earlier })
    }
}

/// A row group or a block of forks, by its place in the file's index.
#[derive(Clone, Copy)]
enum Part {
    Rows(usize),
    Forks(usize),
}

impl Part {
    fn extent(self, index: &Index) -> &Extent {
        match self {
            Part::Rows(place) => &index.groups[place].rows,
            Part::Forks(place) => &index.blocks[place].forks,
        }
    }
}

/// The terms of these parts, and the files that they name. `bytes` are the file's from `start` on.
fn glean(
    index: &Index,
    parts: &[Part],
    bytes: &[u8],
    start: u64,
) -> Result<(Option<Terms>, BTreeSet<FileId>), ParquetError> {
    let (mut terms, mut earlier) = (Vec::new(), BTreeSet::new());
    for &part in parts {
        let bytes = part.extent(index).checked_in(bytes, start)?;
        if let Part::Rows(place) = part {
            let rows = columns::read_all(&RowGroup::open(bytes, &index.groups[place].layout)?)?;
            earlier.extend(rows.iter().filter_map(|row| row.previous));
            terms.extend(Terms::of(rows.iter().map(|row| &row.record)));
        } else {
            earlier.extend(decode_forks(bytes)?.values().flatten().map(|link| link.file));
        }
    }
    Ok((Terms::join(terms), earlier))
}

pub(super) fn entries(file: FileId, Terms { times, terms }: &Terms) -> impl Iterator<Item = Entry> {
    terms.iter().map(move |&term| Entry { term, file, times: *times })
}
