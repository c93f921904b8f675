//! Backups, each in a folder `backups/NAME/`: the parts of the shards' copies, and a manifest.
//!
//! **Invariant:** the manifest is written last and deleted first, so a backup that has one has all of its parts. Each
//! object is [sealed].

use std::collections::BTreeSet;

use bytes::Bytes;
use futures_util::{TryStreamExt, stream};
use ledger::Timestamp;
use object_store::path::Path;
use serde::de::DeserializeOwned;
use wire::{BackupName, Format, Formats, Manifest, PartId};

use crate::{
    Archive, Error, compute,
    folder::Pace,
    listings::await_listing,
    object::Object,
    sealed::{self, seal},
    store::Overwrite::Same,
};

pub(crate) const FOLDER: &str = "backups";
/// The parts that are read at once to check a backup, at about 4 MB each.
const MAX_CHECKS: usize = 8;

impl Archive {
    /// It is safe to repeat with the same slices.
    pub async fn write_part(&self, part: PartId, slices: Vec<Bytes>) -> Result<(), Error> {
        let contents = compute(move || seal(&part_path(part), &slices)).await;
        // Parts follow each other, so each request counts on a slow store. The manifest checks the owner again.
        if part.number == 0 {
            self.verify().await?;
        }
        self.create_once(part.backup, &part_path(part), contents).await
    }

    /// Completes a backup.
    pub async fn write_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        let size = await_listing(|| self.size_of_parts(manifest), |size| matches!(size, Err(Error::BadBackup(..))));
        let (is_own, size) = tokio::join!(self.verify(), size);
        is_own.and(size)?;
        self.back_up_link(manifest.name).await?;
        let path = manifest_path(manifest.name);
        self.create_once(manifest.name, &path, seal(&path, manifest)).await
    }

    /// For a backup that a roll makes. That may be in a copy of the archive, or after a restore has fenced it.
    pub async fn write_rolled_part(&self, part: PartId, slices: Vec<Bytes>) -> Result<(), Error> {
        self.store
            .replace_insistently(Same, &part_path(part), compute(move || seal(&part_path(part), &slices)).await)
            .await
    }

    /// Completes such a backup. Its name must have been free when the roll chose it.
    pub async fn write_rolled_manifest(&self, manifest: &Manifest) -> Result<(), Error> {
        await_listing(|| self.size_of_parts(manifest), |size| matches!(size, Err(Error::BadBackup(..)))).await?;
        let path = manifest_path(manifest.name);
        self.store.replace_insistently(Same, &path, seal(&path, manifest)).await
    }

    /// Every backup, complete or not, in the order of their names.
    pub async fn backups(&self) -> Result<Vec<BackupName>, Error> {
        let folders = self.store.names(&FOLDER.into()).await?;
        let names = BTreeSet::from_iter(folders.iter().filter_map(|folder| folder.parse().ok()));
        Ok(names.into_iter().collect())
    }

    /// The newest backup that has a sound manifest, and began no later than `until`, with its format.
    pub async fn newest_backup(&self, until: Timestamp) -> Result<Option<(BackupName, Format)>, Error> {
        self.verify().await?;
        for name in self.backups().await?.into_iter().rev().filter(|name| name.0 <= until) {
            match self.manifest(name).await {
                // A crash during its first part leaves a folder with no object.
                Err(Error::BadBackup(..) | Error::NoBackup(..)) => {}
                result => return result.map(|manifest| Some((name, manifest.format))),
            }
        }
        Ok(None)
    }

    pub async fn manifest(&self, name: BackupName) -> Result<Manifest, Error> {
        let path = manifest_path(name);
        match self.store.get_durable(&path).await? {
            None if self.objects(name).await?.is_empty() => Err(Error::NoBackup(name, self.location.clone())),
            None => Err(Error::BadBackup(name, "is incomplete: it has no manifest".into())),
            Some(contents) => unseal_manifest(name, &path, &contents),
        }
    }

    /// In bytes. It fails if any part is missing.
    pub async fn size_of_parts(&self, manifest: &Manifest) -> Result<u64, Error> {
        let mut objects = self.objects(manifest.name).await?;
        objects.sort_by(|a, b| a.path.cmp(&b.path));
        let size = |part| {
            let found = objects.binary_search_by_key(&&part_path(part), |object| &object.path);
            found.map(|at| objects[at].size).map_err(|_| missing(part))
        };
        manifest.shards.iter().flat_map(|shard| manifest.parts(shard)).map(size).sum()
    }

    /// When the first of its objects was written, by the store's clock. Its name is by the cluster's.
    pub async fn first_written(&self, name: BackupName) -> Result<Timestamp, Error> {
        let first = self.objects(name).await?.iter().map(|object| object.written).min();
        first.ok_or_else(|| Error::NoBackup(name, self.location.clone()))
    }

    /// A part's slices, and its size.
    pub async fn read_part(&self, part: PartId) -> Result<(Vec<Bytes>, u64), Error> {
        let contents = self.store.get(&part_path(part)).await?.ok_or_else(|| missing(part))?;
        let open = move || Ok((unseal(part.backup, &part_path(part), &contents)?, contents.len() as u64));
        tokio::task::spawn_blocking(open).await.expect("unpacking a part has panicked")
    }

    /// Reads each of a backup's parts, and keeps none. It fails if any is missing or damaged.
    pub async fn check_parts(&self, name: BackupName) -> Result<(), Error> {
        let manifest = self.manifest(name).await?;
        let parts = manifest.shards.iter().flat_map(|shard| manifest.parts(shard)).map(Ok);
        stream::iter(parts).try_for_each_concurrent(MAX_CHECKS, async |part| self.read_part(part).await.map(drop)).await
    }

    /// Keeps a salvage's report beside its backup. It must come before the manifest.
    pub async fn write_salvage_report(&self, name: BackupName, report: String) -> Result<(), Error> {
        self.create_once(name, &report_path(name), report.into()).await
    }

    /// Whether a salvage has made this backup.
    pub async fn is_salvaged(&self, name: BackupName) -> Result<bool, Error> {
        Ok(self.store.size(&report_path(name)).await?.is_some())
    }

    /// The names of the files of history that a salvage needed, and has made this backup without.
    pub async fn files_that_salvage_lacked(&self, name: BackupName) -> Result<Vec<String>, Error> {
        let report = self.store.get(&report_path(name)).await?.unwrap_or_default();
        let report: serde_json::Value = serde_json::from_slice(&report).unwrap_or_default();
        Ok(serde_json::from_value(report["unreadable_files"].clone()).unwrap_or_default())
    }

    /// Whether a salvage has made any of the backups, and so has ended the cluster.
    pub(crate) async fn has_salvage(&self) -> Result<bool, Error> {
        for name in self.backups().await?.into_iter().rev() {
            if self.is_salvaged(name).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// For parts that no manifest names.
    pub async fn delete_parts(&self, parts: impl Iterator<Item = PartId>) -> Result<(), Error> {
        self.store.delete_all(parts.map(part_path).collect()).await
    }

    /// Deletes nothing outside the backup's own folder. The manifest goes last, so what a failure leaves is not taken for a backup under way.
    pub async fn delete_backup(&self, name: BackupName) -> Result<(), Error> {
        let paths = self.objects(name).await?.into_iter().map(|object| object.path);
        let (manifest, parts) = paths.partition(|path| *path == manifest_path(name));
        self.store.delete_all(parts).await?;
        self.store.delete_all(manifest).await
    }

    async fn objects(&self, name: BackupName) -> Result<Vec<Object>, Error> {
        self.store.objects(&format!("{FOLDER}/{name}").into()).await
    }

    async fn create_once(&self, name: BackupName, path: &Path, contents: Bytes) -> Result<(), Error> {
        let is_ours = self.store.create_at(Pace::InPieces, path, contents).await?;
        is_ours.then_some(()).ok_or(Error::NameTaken(name))
    }
}

fn manifest_path(name: BackupName) -> Path {
    format!("{FOLDER}/{name}/manifest").into()
}

fn report_path(name: BackupName) -> Path {
    format!("{FOLDER}/{name}/salvage.json").into()
}

fn part_path(PartId { backup, copy, number }: PartId) -> Path {
    format!("{FOLDER}/{backup}/{copy:016x}-{number}").into()
}

fn missing(part: PartId) -> Error {
    Error::BadBackup(part.backup, format!("is incomplete: {} is missing", part_path(part)))
}

fn unseal<T: DeserializeOwned>(name: BackupName, path: &Path, contents: &[u8]) -> Result<T, Error> {
    sealed::unseal(path, contents).map_err(|how| Error::BadBackup(name, format!("is damaged: {how}")))
}

/// A manifest begins with its [`Format`], which is also that of the parts.
/// A backup of any earlier format can be restored, since the new cluster has no older node to write for.
fn unseal_manifest(name: BackupName, path: &Path, contents: &[u8]) -> Result<Manifest, Error> {
    let format: Format = unseal(name, path, contents)?;
    Formats::OF_THIS_BUILD.check_stored(format).map_err(|why| Error::BadBackup(name, why.to_string()))?;
    unseal(name, path, contents)
}
