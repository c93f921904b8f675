//! Marks as formats 1 to 3 keep them: empty objects directly under `marks/`, each deleted by its successor.
//! They are read until a shard has a mark in the tree, and only that first one is written here too.

use bytes::Bytes;
use ledger::{ArchiveMark, Prefix};
use object_store::path::Path;

use crate::{Error, store::Store};

const FOLDER: &str = "marks";

/// Those of any of these keys.
pub async fn read(store: &Store, keys: Prefix) -> Result<Vec<ArchiveMark>, Error> {
    let names = store.names(&FOLDER.into()).await?;
    Ok(names.iter().filter_map(|name| parse(name)).filter(|mark| mark.prefix.overlaps(keys)).collect())
}

/// Stores a mark, and then drops those of `earlier` that it makes redundant. One that is left behind is still true.
pub async fn put(store: &Store, mark: ArchiveMark, earlier: &[ArchiveMark]) -> Result<(), Error> {
    store.create(&path(mark), Bytes::new()).await?;
    let redundant = earlier.iter().filter(|old| mark.prefix.covers(old.prefix) && old.number < mark.number);
    _ = store.delete_all(redundant.map(|&old| path(old)).collect()).await;
    Ok(())
}

fn path(ArchiveMark { prefix, number }: ArchiveMark) -> Path {
    format!("{FOLDER}/keys{prefix}-{number}").into()
}

fn parse(name: &str) -> Option<ArchiveMark> {
    let (prefix, number) = name.strip_prefix("keys")?.split_once('-')?;
    Some(ArchiveMark { prefix: prefix.parse().ok()?, number: number.parse().ok()? })
}
