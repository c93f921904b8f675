//! A *pack* is one object that holds many old files of one day, whose ids lie in a range. Each file keeps its id and its bytes, so
//! no link, checksum or backup knows of packs. A pack is also one Parquet file with all their rows, for those who query the folder.
//!
//! | part | holds |
//! | --- | --- |
//! | `PAR1` | |
//! | the table, twice | each file's id, size and date of writing, with a checksum |
//! | the files | their bytes, in the order of their ids |
//! | a Parquet footer | every row group of those files |
//!
//! **Invariant:** a file is *loose*, under its own name, or in a pack that every listing shows. A pack is never changed or deleted,
//! and a loose file is deleted only once a listed pack has been read back with it. So a reader that looks for the loose file first,
//! and lists the packs afterwards, cannot miss both, whatever packers have crashed or run at once.

mod encoding;
mod packer;
#[cfg(test)]
mod tests;

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use ledger::{Day, FileId, Timestamp};
use object_store::path::Path;

pub(crate) use self::encoding::Table;
use crate::{Error, file_named, folder_of, store::Store};

/// It is after every hexadecimal digit, so a listing in order shows a day's packs after its loose files.
const PREFIX: &str = "pack-";

/// What a pack's name says. Two packers that take the same files give it the same name and contents.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Pack {
    pub files: RangeInclusive<FileId>,
    /// Of one copy.
    table_bytes: u32,
    /// Of all its bytes.
    pub checksum: u32,
}

/// Where a file's bytes are.
#[derive(Clone)]
pub(crate) struct Place {
    path: Path,
    /// None if the file is loose.
    span: Option<Range<u64>>,
}

impl Pack {
    fn path(&self) -> Path {
        let (first, last, Pack { table_bytes, checksum, .. }) = (self.files.start(), self.files.end(), self);
        format!("{}/{PREFIX}{first}-{last}-{table_bytes:x}-{checksum:08x}.parquet", folder_of(first.day())).into()
    }

    pub fn named(name: &str) -> Option<Pack> {
        let parts = Vec::from_iter(name.strip_prefix(PREFIX)?.strip_suffix(".parquet")?.split('-'));
        let ([first, last, table_bytes, checksum], number) =
            (parts.try_into().ok()?, |it| u32::from_str_radix(it, 16).ok());
        let files = file_named(first)?..=file_named(last)?;
        Some(Pack { files, table_bytes: number(table_bytes)?, checksum: number(checksum)? })
    }

    /// Those of one day, each with the store's date for it.
    pub async fn list(store: &Store, day: Day) -> Result<Vec<(Pack, Timestamp)>, Error> {
        let objects = store.between(&folder_of(day).into(), PREFIX.into()..format!("{PREFIX}g")).await?;
        Ok(objects.iter().filter_map(|it| Some((Pack::named(it.path.filename()?)?, it.written))).collect())
    }

    /// None if both of its copies are damaged, or the pack has gone.
    pub async fn table(&self, store: &Store) -> Result<Option<Table>, Error> {
        for span in self.table_spans() {
            let Some(bytes) = store.get_range(&self.path(), span).await? else { break };
            if let Some(table) = Table::decode(self, &bytes) {
                return Ok(Some(table));
            }
        }
        Ok(None)
    }

    pub fn place_of(&self, file: FileId, table: &Table) -> Option<Place> {
        Some(Place { path: self.path(), span: Some(table.member(file)?.span.clone()) })
    }

    /// Why this file, which it may have, cannot be read from it.
    pub fn hides(&self, file: FileId) -> Error {
        Error::Damaged(file, format!("the table of {} cannot be read", self.path()))
    }
}

/// Each gives None if the object is not there.
impl Place {
    pub fn loose(file: FileId) -> Place {
        Place { path: crate::path(file), span: None }
    }

    pub async fn size(self, store: Store) -> Result<Option<u64>, Error> {
        match self.span {
            Some(span) => Ok(Some(span.end - span.start)),
            None => store.size(&self.path).await,
        }
    }

    /// It gives fewer bytes if the file ends within the range.
    pub async fn range(self, store: Store, range: Range<u64>) -> Result<Option<Bytes>, Error> {
        let within = |span: Range<u64>| [range.start, range.end].map(|it| span.start.saturating_add(it).min(span.end));
        let [start, end] = self.span.map_or([range.start, range.end], within);
        store.get_range(&self.path, start..end).await
    }

    pub async fn whole(self, store: Store) -> Result<Option<Bytes>, Error> {
        match self.span {
            Some(span) => store.get_range(&self.path, span).await,
            None => store.get(&self.path).await,
        }
    }
}
