//! Reading a backup, and founding a cluster from it.
//!
//! **Invariant:** nothing is written anywhere until the whole backup has been read and audited, and a replacement's folder
//! can start only once the cluster that it replaces has been fenced. A rehearsal only reads the archive that it comes from.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Instant,
};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Error};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{GroupId, HashSecret, Restore, Restored, Shard};
use node::Config;
use wire::{BackupName, ClusterConfig, ClusterId, Fingerprint, Grant, Manifest, Origin, ShardCopy, Token};

use crate::{ArchivePlace, DataFolder, storage::archive::WATCH_INTERVAL};

/// The parts of one shard that are fetched ahead of the one that is being decoded.
const READ_AHEAD: usize = 4;

/// A backup that has been read into memory, and whose money adds up.
pub struct Backup {
    pub manifest: Manifest,
    pub ledger: Restored,
}

/// How far a restore has got: what it is doing, and so much of how much.
pub type Progress<'a> = &'a dyn Fn(&'static str, u64, u64);

/// The cluster that a restore founds.
pub struct Successor<'a> {
    pub folder: &'a DataFolder,
    pub config: &'a Config,
    pub archive: &'a ArchivePlace,
    pub cluster: ClusterId,
    /// With none, as many as the backup's cluster had.
    pub replicas: Option<u8>,
    /// The cluster that holds the ledger now, and is to stop. With none, this is a rehearsal.
    pub replaces: Option<ClusterId>,
}

impl Backup {
    /// Shards are decoded side by side, one for each core. Any error names the backup.
    pub async fn read(source: &Archive, name: BackupName, progress: Progress<'_>) -> Result<Backup, Error> {
        let manifest = source.manifest(name).await?;
        let (total, done) = (source.size_of_parts(&manifest).await?, AtomicU64::new(0));
        let count = |bytes| progress("bytes read", done.fetch_add(bytes, Relaxed) + bytes, total);
        let shards = stream::iter(&manifest.shards).map(|shard| read_shard(source, &manifest, shard, &count));
        let shards = shards.buffer_unordered(crate::cores()).try_collect().await?;
        let ledger = Restored::new(shards, || GroupId(rand::random())).map_err(|why| damaged(name, why.0))?;
        Ok(Backup { manifest, ledger })
    }
}

async fn read_shard(
    source: &Archive,
    manifest: &Manifest,
    copy: &ShardCopy,
    count: &impl Fn(u64),
) -> Result<Shard, Error> {
    let mut restore = Restore::at_cut(manifest.cut, manifest.cluster_config.max_depth, HashSecret::new(rand::random()));
    let mut parts = stream::iter(manifest.parts(copy)).map(|part| source.read_part(part)).buffered(READ_AHEAD);
    while let Some((slices, bytes)) = parts.try_next().await? {
        let absorb = move || (slices.iter().find_map(|slice| restore.absorb(slice).transpose()), restore);
        let ending;
        (ending, restore) = tokio::task::spawn_blocking(absorb).await.expect("decoding a backup has panicked");
        count(bytes);
        if let Some(shard) = ending {
            return shard.map_err(|why| damaged(manifest.name, why.0));
        }
    }
    Err(damaged(manifest.name, "a shard's copy ends before the cut"))
}

fn damaged(name: BackupName, why: &str) -> Error {
    Error::BadBackup(name, format!("is damaged: {why}"))
}

impl Successor<'_> {
    /// Makes an unused folder the first node of a new cluster that holds the backup's ledger. Nothing is served
    /// until [`serve`](crate::serve).
    pub async fn found(&self, source: &Archive, backup: Backup, progress: Progress<'_>) -> Result<()> {
        let Backup { mut manifest, ledger } = backup;
        let disk = self.folder.disk(&self.config.addr);
        disk.check_unused().with_context(|| self.folder.unusable())?;
        ensure!(source.cluster() != self.cluster.0, "a restored cluster needs an id of its own");
        let replaced = match self.replaces {
            Some(cluster) => Some(replaceable(source, &manifest, cluster).await?),
            None => None,
        };
        let mut revoked = source.revocations().await?;

        let archive = self.archive.connect(self.cluster)?;
        archive.claim().await?;
        archive.descend_from(source).await?;
        let mut origin = Origin::Rehearsal(manifest.name);
        if let Some(replaced) = &replaced {
            replaced.fence(&archive).await?;
            origin = Origin::Replacement(manifest.name);
            // They are read again after the fence, from which on the replaced cluster adds nothing.
            revoked.extend(source.revocations().await?);
        }
        let fenced = Instant::now();
        revoke(&mut manifest.tokens, revoked);
        // A rehearsal has nothing that is worth a schedule of backups.
        manifest.policy.backup_every.take_if(|_| replaced.is_none());

        let replicas = self.replicas.unwrap_or(manifest.cluster_config.replicas);
        let cluster_config = ClusterConfig { cluster: self.cluster, replicas, origin, ..manifest.cluster_config };
        let (mut saved, shards) = (0, manifest.shards.len() as u64);
        let count = || {
            saved += 1;
            progress("shards written", saved, shards);
        };
        disk.found_restored(self.config, cluster_config, &manifest, ledger, count)
            .with_context(|| self.folder.unusable())?;
        if replaced.is_some() {
            // This gives old nodes that reach their archive time to see the fence. It proves nothing of those that do not.
            tokio::time::sleep((2 * WATCH_INTERVAL).saturating_sub(fenced.elapsed())).await;
        }
        Ok(())
    }
}

/// A revoked token that the backup lacks is added, since new credentials would bring it back if it was their first.
fn revoke(tokens: &mut Vec<Arc<Token>>, mut revoked: BTreeSet<Fingerprint>) {
    for token in tokens.iter_mut().filter(|token| revoked.remove(&token.fingerprint)) {
        Arc::make_mut(token).revoked = true;
    }
    let later = |fingerprint| Token { fingerprint, grant: Grant::unlimited("made-after-the-backup"), revoked: true };
    tokens.extend(revoked.into_iter().map(later).map(Arc::new));
}

/// The archive to fence, if `cluster` is the one that holds the backup's ledger now.
async fn replaceable(source: &Archive, manifest: &Manifest, cluster: ClusterId) -> Result<Archive> {
    ensure!(
        !matches!(manifest.cluster_config.origin, Origin::Rehearsal(_)),
        "backup {} is of a rehearsal, whose money is only a copy; restore one of the live ledger's",
        manifest.name
    );
    let current = source.current().await?;
    ensure!(
        current.cluster() == cluster.0,
        "this ledger is held by cluster {0:016x}, not {1:016x}. To stop that one for good, give --replace {0:016x}",
        current.cluster(),
        cluster.0
    );
    Ok(current)
}
