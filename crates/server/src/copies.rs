//! Reads shards' copies from the archive.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use archive::{Archive, Error};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{HashSecret, Provenance, Remnant, RemnantReader, Shard};
use wire::{BackupName, Manifest, StoredCopy};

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

/// Gives what `keep` makes of each shard, in the manifest's order. They are decoded side by side, one for each core.
pub(crate) async fn read_shards<T: Send + 'static>(
    source: &Archive,
    manifest: &Manifest,
    keep: impl Fn(Shard) -> T + Copy + Send + 'static,
    progress: &dyn Fn(&'static str, u64, u64),
) -> Result<Vec<T>, Error> {
    let (total, done) = (source.size_of_parts(manifest).await?, AtomicU64::new(0));
    let count = |bytes| progress("bytes read", done.fetch_add(bytes, Relaxed) + bytes, total);
    let (cut, depth) = (manifest.cut, manifest.cluster_config.max_depth);
    let read = async |(place, shard)| {
        let copy = read_copy(source, manifest.copy(shard), Provenance::Past, cut, depth, &count).await?;
        let kept = tokio::task::spawn_blocking(move || keep(copy.shard)).await.expect("auditing a shard has panicked");
        Ok::<_, Error>((place, kept))
    };
    let kept = stream::iter(manifest.shards.iter().enumerate()).map(&read).buffer_unordered(crate::cores());
    Ok(kept.try_collect::<BTreeMap<usize, T>>().await?.into_values().collect())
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
