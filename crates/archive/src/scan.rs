//! Reads whole files of history, for tools. Nodes only ever read small parts of them.

use std::collections::HashSet;

use bytes::Bytes;
use ledger::{FileId, Key, Link, Record, WholeFile};

use crate::{
    Archive, Error,
    columns::{self, RowGroup},
    compute, file_named,
    index::{Group, Index},
    path,
};

impl Archive {
    /// The files that this cluster has written and a backup's links do not lead to, whether or not any shard has named them. They have
    /// every archived record from after the backup's cut. The store's dates only order them.
    pub async fn files_beyond(&self, links: impl IntoIterator<Item = (Key, Link)>) -> Result<Vec<FileId>, Error> {
        let own = self.own_files().await?;
        // An ancestor's files lead to none of this cluster's.
        let listed = HashSet::<_>::from_iter(own.iter().copied());
        let known = self.files_under(links, |file| listed.contains(&file)).await?;
        Ok(own.into_iter().filter(|file| !known.contains(file)).collect())
    }

    /// The files that this cluster has written, in the order of the store's dates.
    pub async fn own_files(&self) -> Result<Vec<FileId>, Error> {
        let mut objects = self.store.objects(&"history".into()).await?;
        objects.sort_by_key(|object| object.written);
        let files = objects.iter().filter_map(|object| file_named(object.path.filename()?.strip_suffix(".parquet")?));
        Ok(files.collect())
    }

    /// The files that the `linked` links lead to and the `known` ones do not, and that neither this archive nor an ancestor can give.
    pub async fn files_missing(&self, known: &[(Key, Link)], linked: &[(Key, Link)]) -> Result<Vec<FileId>, Error> {
        let own = HashSet::<_>::from_iter(self.own_files().await?);
        let is_own = |file| own.contains(&file);
        let (known, mut missing) = (self.files_under(known.iter().copied(), is_own).await?, Vec::new());
        for file in self.all_files_under(linked.iter().copied(), is_own).await? {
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
        decode(file, self.store.get(&path(file)).await?.ok_or(Error::Missing(file))?).await
    }

    /// The same, for an ancestor's file.
    pub async fn whole_inherited_file(&self, file: FileId) -> Result<WholeFile, Error> {
        for store in self.ancestor_stores().await? {
            if let Some(bytes) = store.get(&path(file)).await? {
                return decode(file, bytes).await;
            }
        }
        Err(Error::Missing(file))
    }
}

async fn decode(file: FileId, bytes: Bytes) -> Result<WholeFile, Error> {
    let decode = move || {
        let (Index { groups, era, mark, .. }, mut all) = (Index::parse(file, &bytes)?, Vec::new());
        for Group { rows, layout, .. } in groups {
            let part = bytes.get(rows.span.start as usize..rows.span.end as usize).unwrap_or_default();
            rows.check(part)?;
            all.extend(columns::read_all(&RowGroup::open(part, &layout)?)?);
        }
        Ok(WholeFile { era, mark, rows: all })
    };
    compute(decode).await.map_err(|error: parquet::errors::ParquetError| Error::Damaged(file, error.to_string()))
}
