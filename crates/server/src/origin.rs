//! Makes the archive's `origin-links` if a restore by an earlier version has not. A salvage needs it once every backup is gone, so
//! nodes make it as soon as they run this version.

use archive::{Archive, Error};
use ledger::{Key, Link, Provenance};
use wire::{BackupName, Origin};

use crate::copies::{read_copy, usable};

/// Says whether the archive now has the note, or needs none. It is made from the backup that the cluster began with, or else from
/// one of its own. `may_read` is asked before any backup is read.
pub async fn note_missing_origin(
    archive: &Archive,
    origin: Origin,
    may_read: impl Future<Output = Result<bool, Error>>,
) -> Result<bool, Error> {
    let (Origin::Replacement(name) | Origin::Rehearsal(name)) = origin else { return Ok(true) };
    if archive.origin_links().await?.is_some() {
        return Ok(true);
    }
    let Some(parent) = archive.parent().await? else { return Ok(true) };
    if !may_read.await? {
        return Ok(false);
    }
    let mut links = links_of(&parent, name).await?;
    let mut own = archive.backups().await?;
    while links.is_none()
        && let Some(backup) = own.pop()
    {
        // A salvage's may have started a range from nothing.
        if !archive.is_salvaged(backup).await?
            && let Some(later) = links_of(archive, backup).await?
        {
            links = archive.inherited_among(later).await?;
        }
    }
    let Some(links) = links else { return Ok(false) };
    archive.note_origin(&parent, name, &links).await.map(|()| true)
}

/// None unless the backup is intact. It holds one shard at a time, since a node has little memory to spare.
async fn links_of(place: &Archive, backup: BackupName) -> Result<Option<Vec<(Key, Link)>>, Error> {
    let read = async {
        let (manifest, mut links) = (place.manifest(backup).await?, Vec::new());
        let (cut, depth) = (manifest.cut, manifest.cluster_config.max_depth);
        for shard in &manifest.shards {
            let copy = read_copy(place, manifest.copy(shard), Provenance::Past, cut, depth, &|_| ()).await?;
            let list = tokio::task::spawn_blocking(move || Vec::from_iter(copy.shard.links()));
            links.extend(list.await.expect("listing a shard's links has panicked"));
        }
        Ok(links)
    };
    usable(read.await)
}
