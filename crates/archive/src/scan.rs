//! Reads whole files of history, for tools. Nodes only ever read small parts of them.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{FileId, Key, Link, Record, WholeFile};

use crate::{
    Archive, Error, KnownFiles,
    columns::{self, RowGroup},
    compute, day_named,
    index::{Group, Index},
    loose_named,
    packs::{Pack, Place},
};

/// The listings of days, or the tables of packs, that are fetched at once.
const MAX_REQUESTS: usize = 16;

impl Archive {
    /// The files that this cluster has written and a backup's links do not lead to, whether or not any shard has named them. They have
    /// every archived record from after the backup's cut. The store's dates only order them.
    pub async fn files_beyond(&self, known: &KnownFiles) -> Result<Vec<FileId>, Error> {
        Ok(self.own_files().await?.into_iter().filter(|file| !known.contains(file)).collect())
    }

    /// The files from beyond a backup's links that the archive lacks, as far as later ones have `named` them, or nodes have missed them.
    pub async fn gaps_beyond(&self, known: &KnownFiles, mut named: BTreeSet<FileId>) -> Result<Vec<FileId>, Error> {
        let own = HashSet::<_>::from_iter(self.own_files().await?);
        named.extend(self.list_missing().await?);
        let mut gaps = Vec::new();
        for file in named {
            if !own.contains(&file)
                && !known.contains(&file)
                && self.unless_lost(|| self.find(file)).await?.is_none()
                && !self.has_given_up(file).await?
            {
                gaps.push(file);
            }
        }
        Ok(gaps)
    }

    /// The files that this cluster has written, in the order of the store's dates.
    pub async fn own_files(&self) -> Result<Vec<FileId>, Error> {
        let objects = self.store.objects(&"history".into()).await?;
        let loose = objects.iter().filter_map(|it| Some((loose_named(it.path.filename()?)?, it.written)));
        let mut files = BTreeMap::from_iter(loose);
        // The packs are listed afterwards, since a file may have moved into one meanwhile.
        let days = self.store.names(&"history".into()).await?.iter().filter_map(|it| day_named(it)).collect::<Vec<_>>();
        let listings = stream::iter(days).map(|day| Pack::list(&self.store, day)).buffer_unordered(MAX_REQUESTS);
        let packs = listings.try_concat().await?;
        let read =
            |(pack, written): (Pack, _)| async move { Ok::<_, Error>((pack.table(&self.store).await?, pack, written)) };
        let mut tables = stream::iter(packs).map(read).buffer_unordered(MAX_REQUESTS);
        while let Some((table, pack, written)) = tables.try_next().await? {
            match table {
                Some(table) => files.extend(table.0.iter().map(|member| (member.file, member.written))),
                // These two are then found damaged, so the day is not taken for whole.
                None => files.extend([(*pack.files.start(), written), (*pack.files.end(), written)]),
            }
        }
        let mut files = Vec::from_iter(files);
        files.sort_by_key(|&(_, written)| written);
        Ok(files.into_iter().map(|(file, _)| file).collect())
    }

    /// Whether this cluster has written the file, and has it still.
    pub(crate) async fn is_own(&self, file: FileId) -> Result<bool, Error> {
        Ok(self.reader.request_of((0, &self.store), file, Place::size).await?.is_some())
    }

    /// The files that the `linked` links lead to and the `known` ones do not, and that neither this archive nor an ancestor can give.
    pub async fn files_missing(&self, known: &KnownFiles, linked: &[(Key, Link)]) -> Result<Vec<FileId>, Error> {
        let own = HashSet::<_>::from_iter(self.own_files().await?);
        let mut missing = Vec::new();
        for file in self.files_under_but(known, linked.to_vec(), |file| own.contains(&file)).await? {
            if !own.contains(&file) && !known.contains(&file) && self.reader.index(file).await.is_err() {
                missing.push(file);
            }
        }
        Ok(missing)
    }

    /// None if the file that `read` needs is missing or damaged, or fails twice at a store that answers, as one on a bad sector does.
    pub async fn unless_lost<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<Option<T>, Error> {
        for _ in 0..2 {
            match read().await {
                Ok(contents) => return Ok(Some(contents)),
                Err(Error::Missing(_) | Error::Damaged(..)) => break,
                Err(error @ Error::Unreachable(_)) => _ = self.owner().await.or(Err(error))?,
                Err(error) => return Err(error),
            }
        }
        Ok(None)
    }

    /// Every record of a file.
    pub async fn records(&self, file: FileId) -> Result<Vec<Record>, Error> {
        Ok(self.whole_file(file).await?.rows.into_iter().map(|row| row.record).collect())
    }

    /// The same, with what orders it among other files.
    pub async fn whole_file(&self, file: FileId) -> Result<WholeFile, Error> {
        let bytes = self.reader.request_of((0, &self.store), file, Place::whole).await?;
        decode(file, bytes.ok_or(Error::Missing(file))?).await
    }

    /// The same, for an ancestor's file.
    pub async fn whole_inherited_file(&self, file: FileId) -> Result<WholeFile, Error> {
        for generation in (1..).zip(&self.ancestor_stores().await?) {
            if let Some(bytes) = self.reader.request_of(generation, file, Place::whole).await? {
                return decode(file, bytes).await;
            }
        }
        Err(Error::Missing(file))
    }
}

async fn decode(file: FileId, bytes: Bytes) -> Result<WholeFile, Error> {
    let decode = move || {
        let (Index { groups, era, mark, .. }, mut all) = (Index::parse(file, &bytes)?, Vec::new());
        for Group { rows, layout, .. } in &groups {
            all.extend(columns::read_all(&RowGroup::open(rows.checked_in(&bytes, 0)?, layout)?)?);
        }
        Ok(WholeFile { era, mark, rows: all })
    };
    compute(decode).await.map_err(|error: parquet::errors::ParquetError| Error::Damaged(file, error.to_string()))
}
