//! Reading a backup, and founding a cluster from it.
//!
//! **Invariant:** nothing is written anywhere until the whole backup has been read and audited, and a replacement's folder
//! can start only once the cluster that it replaces has been fenced. The replacement's own fence then names every lease
//! that it must wait for. A rehearsal only reads the archive that it comes from.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Error, Fence, FenceState};
use futures_util::{StreamExt, TryStreamExt, stream};
use ledger::{GroupId, Key, Link, Outline, Provenance, Restored, Shard, Total};
use node::Config;
use tokio::time::timeout;
use wire::{BackupName, ClusterConfig, ClusterId, Fingerprint, Format, Grant, Manifest, Origin, Token};

use crate::{
    ArchivePlace, DataFolder, FencePlan,
    copies::{damaged, read_copy},
};

/// The fence's place may be in a region that answers nothing.
const FENCE_TIMEOUT: Duration = Duration::from_secs(60);
/// A rehearsal only reads revocations there, and can do without.
const REHEARSAL_FENCE_TIMEOUT: Duration = Duration::from_secs(10);

/// A backup that has been read into memory, and whose money adds up.
pub struct Backup {
    pub manifest: Manifest,
    pub ledger: Restored,
}

/// A backup whose money adds up. Its shards have been read a few at a time, and are not kept.
pub struct AuditedBackup {
    pub manifest: Manifest,
    /// In the manifest's order.
    pub outlines: Vec<Outline>,
    pub totals: Vec<Total>,
    pub links: Vec<(Key, Link)>,
}

/// How far a restore has got: what it is doing, and so much of how much.
pub type Progress<'a> = &'a dyn Fn(&'static str, u64, u64);

/// The cluster that a restore founds.
pub struct Successor<'a> {
    pub folder: &'a DataFolder,
    pub config: &'a Config,
    pub archive: &'a ArchivePlace,
    pub fence: &'a FencePlan,
    pub cluster: ClusterId,
    /// With none, as many as the backup's cluster had.
    pub replicas: Option<u8>,
    /// How many nodes must join before any shard is loaded. With none, a pause in their joining is waited for.
    pub nodes: Option<u32>,
    /// Whether every account begins paused, so that no lost key is judged afresh before it has been listed.
    pub is_paused: bool,
    /// The cluster that holds the ledger now, and is to stop. With none, this is a rehearsal.
    pub replaces: Option<ClusterId>,
    /// The clusters of which the operator has declared that no node runs, or will. Only one from before leases needs that, and it
    /// shortens no wait.
    pub stopped: &'a [ClusterId],
    /// The operator's word that the replaced cluster's fence is gone for good, or never existed, and that no restore from
    /// another copy of its archive has replaced it.
    pub without_fence: bool,
    /// The operator's word that no lease from that fence, or from an earlier cluster's, is longer.
    pub longest_lease: Option<Duration>,
}

/// The cluster that a restore replaces.
struct Replaced {
    /// Its archive, or a copy of that.
    archive: Archive,
    /// None if that cannot be closed, and the operator's word must do.
    fence: Option<Fence>,
    /// The latest that is known of its fence.
    state: Option<FenceState>,
    /// The longest lease that may still run, in it and in each cluster that it has replaced.
    awaited: BTreeMap<u64, Duration>,
}

impl Backup {
    /// Any error names the backup.
    pub async fn read(source: &Archive, name: BackupName, progress: Progress<'_>) -> Result<Backup, Error> {
        let manifest = source.manifest(name).await?;
        let shards = read_shards(source, &manifest, |shard| shard, progress).await?;
        let ledger = Restored::new(shards, || GroupId(rand::random())).map_err(|why| damaged(name, why.0))?;
        Ok(Backup { manifest, ledger })
    }
}

impl AuditedBackup {
    /// Any error names the backup.
    pub async fn read(source: &Archive, name: BackupName, progress: Progress<'_>) -> Result<AuditedBackup, Error> {
        let manifest = source.manifest(name).await?;
        let keep = |mut shard: Shard| (shard.outline(GroupId(rand::random())), Vec::from_iter(shard.links()));
        let (outlines, links): (Vec<_>, Vec<_>) =
            read_shards(source, &manifest, keep, progress).await?.into_iter().unzip();
        let outlines = outlines.into_iter().collect::<Result<Vec<_>, _>>().map_err(|why| damaged(name, why.0))?;
        let totals = Outline::audit(&outlines).map_err(|why| damaged(name, why.0))?;
        Ok(AuditedBackup { manifest, outlines, totals, links: links.concat() })
    }
}

/// Gives what `keep` makes of each shard, in the manifest's order. They are decoded side by side, one for each core.
async fn read_shards<T: Send + 'static>(
    source: &Archive,
    manifest: &Manifest,
    keep: fn(Shard) -> T,
    progress: Progress<'_>,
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

impl Successor<'_> {
    /// Makes an unused folder the first node of a new cluster that will load the backup. Nothing is served
    /// until [`serve`](crate::serve). Returns how long the new nodes wait for the leases of the old ones.
    pub async fn found(&self, source: &Archive, backup: AuditedBackup) -> Result<Duration> {
        let AuditedBackup { mut manifest, outlines, links, .. } = backup;
        let disk = self.folder.disk(&self.config.addr);
        disk.check_foundable().with_context(|| self.folder.unusable())?;
        ensure!(source.cluster() != self.cluster.0, "a restored cluster needs an id of its own");
        let mut revoked = source.revocations().await?;
        let (origin, wait) = match self.replaces {
            Some(cluster) => (Origin::Replacement(manifest.name), self.replace(source, &manifest, cluster).await?),
            None => {
                // A rehearsal must work from a copy alone, and has nothing that is worth a schedule of backups.
                _ = timeout(REHEARSAL_FENCE_TIMEOUT, source.gather_at_fence(&mut revoked)).await;
                manifest.policy.backup_every = None;
                self.found_archive(source, None, BTreeMap::new()).await?;
                (Origin::Rehearsal(manifest.name), Duration::ZERO)
            }
        };
        let found_folder = async {
            self.archive.connect(self.cluster)?.note_origin(source, manifest.name, &links).await?;
            if let Some(ClusterId(replaced)) = self.replaces {
                // The new cluster reads its backup and its history there, and it may have been copied a moment ago.
                // An earlier cluster's copy keeps its mark, or it could pass for that one's fence at the end of the wait.
                if source.cluster() == replaced { source.adopt_copy().await } else { source.sync_copy().await }?;
                // The fence is closed, so none that comes later is confirmed.
                revoked.extend(source.revocations().await?);
            }
            let archive = self.archive.connect(self.cluster)?;
            archive.inherit(&revoked).await?;
            archive.mirror_revocations().await?;
            revoke(&mut manifest.tokens, revoked);
            let replicas = self.replicas.unwrap_or(manifest.cluster_config.replicas);
            let cluster_config = ClusterConfig { cluster: self.cluster, replicas, origin, ..manifest.cluster_config };
            startup::found_restored(disk, self.config, cluster_config, &manifest, &outlines, self.nodes, self.is_paused)
                .with_context(|| self.folder.unusable())
        };
        found_folder.await.with_context(|| self.half_done()).map(|()| wait)
    }

    /// Founds the new archive, and fences `cluster`. Returns the wait for its leases.
    async fn replace(&self, source: &Archive, manifest: &Manifest, cluster: ClusterId) -> Result<Duration> {
        let holder = holder(source).await?;
        if holder.0.cluster() == self.cluster.0 {
            // An earlier attempt of this restore has got that far.
            return Ok(holder.1?.state().wait().unwrap_or_default());
        }
        let Replaced { archive: old, fence, state, awaited } =
            self.replaceable(source, holder, manifest, cluster).await?;
        old.check_fenceable().await?;
        // Of two restores at once, only a conditional write there refuses one.
        fence.as_ref().map_or(&old, Fence::place).check_store().await?;
        if let Some(fence) = &fence {
            fence.place().finish_move().await?;
        }
        let wait = wire::time_to_outlast(awaited.values().copied().max().unwrap_or_default());

        let archive = self.found_archive(source, state.map(|state| state.lease), awaited).await?;
        let take_over = async {
            archive.note_replaced(&old, fence.as_ref().map(Fence::place)).await?;
            if let Some(mut fence) = fence {
                fence.close(&archive).await?;
                old.take_revocations(fence.place()).await?;
            }
            old.fence(&archive).await
        };
        take_over.await.with_context(|| self.half_done()).map(|()| wait)
    }

    async fn found_archive(
        &self,
        source: &Archive,
        old_lease: Option<Duration>,
        awaited: BTreeMap<u64, Duration>,
    ) -> Result<Archive, Error> {
        let archive = self.fence.claim(self.archive, self.cluster).await?;
        archive.descend_from(source).await?;
        let lease = self.fence.lease.or(old_lease).unwrap_or(wire::DEFAULT_LEASE);
        let place = self.fence.place.as_ref();
        match self.replaces {
            Some(_) => Fence::found_replacement(&archive, place, lease, awaited).await?,
            None => Fence::found(&archive, place, lease, awaited).await?,
        }
        Ok(archive)
    }

    fn half_done(&self) -> String {
        let fenced = self.replaces.map(|ClusterId(old)| format!(", and cluster {old:016x} may be fenced already"));
        format!("the restore has failed half way{}. Mend the cause, and run it again", fenced.unwrap_or_default())
    }

    /// Fails unless `cluster` is the one that holds the backup's ledger now, and something will keep it from spending.
    async fn replaceable(
        &self,
        source: &Archive,
        (archive, fence): (Archive, Result<Fence, Error>),
        manifest: &Manifest,
        cluster: ClusterId,
    ) -> Result<Replaced> {
        let (name, id) = (manifest.name, format!("{:016x}", cluster.0));
        ensure!(
            !matches!(manifest.cluster_config.origin, Origin::Rehearsal(_)),
            "backup {name} is of a rehearsal, whose money is only a copy; restore one of the live ledger's"
        );
        ensure!(
            archive.cluster() == cluster.0,
            "this ledger is held by cluster {0:016x}, not {id}. To stop that one for good, give --replace {0:016x}",
            archive.cluster()
        );
        let holds_leases = manifest.format >= Format::V4;
        ensure!(
            holds_leases || self.stopped.contains(&cluster),
            "backup {name} is of format {}, so the nodes of cluster {id} may hold no lease, and no wait is sure to stop them. \
             Stop each for good, and give --stopped {id}",
            manifest.format
        );
        // The backup's format says nothing of a later cluster.
        let began_late = cluster.0 != source.cluster() && fence.as_ref().is_ok_and(|it| it.state().began_late);
        ensure!(
            !began_late || self.stopped.contains(&cluster),
            "cluster {id} was founded by an earlier version, so its nodes may hold no lease. Stop each for good, and give \
             --stopped {id}"
        );
        let why = match fence {
            Ok(fence) => {
                let (state, awaited) = (Some(fence.state().clone()), fence.state().leases(cluster.0));
                return Ok(Replaced { archive, fence: Some(fence), state, awaited });
            }
            Err(why) => why,
        };
        // The fence is all that the old nodes, and restores from different copies of an archive, have in common.
        ensure!(
            self.without_fence,
            "the fence of cluster {id} cannot be closed, so its nodes, or a restore from another copy of its archive, could make a \
             second live ledger. If the fence can come back, wait for it. If no node can ever reach it again, and no other restore has \
             replaced this cluster, give --without-fence: {why}"
        );
        let state = archive.presumed_link(self.longest_lease.unwrap_or_default()).await?;
        let awaited = match (self.longest_lease, &state) {
            (Some(_), Some(state)) => state.leases(cluster.0),
            (Some(longest), None) => [(cluster.0, longest)].into(),
            // Its nodes have been declared stopped, and nothing shows that they ever had a fence.
            (None, None) if !holds_leases => BTreeMap::new(),
            (None, _) => archive.ask_for_longest_lease().await?,
        };
        Ok(Replaced { archive, fence: None, state, awaited })
    }
}

/// The archive of the cluster that holds this ledger now, and the fence that its nodes read.
async fn holder(source: &Archive) -> Result<(Archive, Result<Fence, Error>)> {
    loop {
        let archive = source.current().await?;
        let fence = timeout(FENCE_TIMEOUT, Fence::find_original(&archive)).await;
        let fence = fence.unwrap_or(Err(Error::TimedOut(FENCE_TIMEOUT)));
        match &fence {
            Ok(fence) => archive.take_revocations(fence.place()).await?,
            // A restore without the fence has written no link, but has named itself at the original.
            Err(Error::Fenced(place)) if archive.point_like(place.clone()).await? => continue,
            Err(_) => {}
        }
        // A restore from another copy of the archive, or one that failed half way, has closed only the fence.
        match fence.as_ref().ok().and_then(|fence| fence.state().successor.as_ref()) {
            Some((successor, address)) => _ = archive.point_to(*successor, address).await?,
            None => return Ok((archive, fence)),
        }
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
