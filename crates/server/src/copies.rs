//! Reads a shard's copy from the archive.

use archive::{Archive, Error};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{HashSecret, Provenance, Remnant, RemnantReader};
use wire::{BackupName, StoredCopy};

/// The parts of one shard that are fetched ahead of the one that is being decoded.
const READ_AHEAD: usize = 4;

/// Reads one copy, up to the ending of this `cut` if it is a backup's. `count` is told the size of each part.
pub(crate) async fn read_copy(
    source: &Archive,
    copy: StoredCopy,
    provenance: Provenance,
    cut: u64,
    max_depth: u8,
    count: &impl Fn(u64),
) -> Result<Remnant, Error> {
    let mut reader = RemnantReader::new(provenance, cut, max_depth, HashSecret::new(rand::random()));
    let mut parts = stream::iter(copy.parts()).map(|part| source.read_part(part)).buffered(READ_AHEAD);
    while let Some((slices, bytes)) = parts.try_next().await? {
        let absorb = move || slices.iter().try_for_each(|slice| reader.absorb(slice)).map(|()| reader);
        let absorbed = tokio::task::spawn_blocking(absorb).await.expect("decoding a backup has panicked");
        reader = absorbed.map_err(|why| damaged(copy.backup, why.0))?;
        count(bytes);
    }
    reader.finish().map_err(|why| damaged(copy.backup, why.0))
}

pub(crate) fn damaged(name: BackupName, why: &str) -> Error {
    Error::BadBackup(name, format!("is damaged: {why}"))
}

/// None if the backup is missing, incomplete or damaged.
pub(crate) fn usable<T>(result: Result<T, Error>) -> Result<Option<T>, Error> {
    match result {
        Err(Error::BadBackup(..) | Error::NoBackup(..)) => Ok(None),
        result => result.map(Some),
    }
}
