//! Reading a backup, and founding a cluster from it.
//!
//! **Invariant:** nothing is written anywhere until the whole backup has been read and audited, and a replacement's folder
//! can start only once the cluster that it replaces has been fenced. The replacement's own fence then names every lease
//! that it must wait for. A rehearsal only reads the archive that it comes from.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Error, Fence, Succession};
use ledger::{AccountId, GroupId, Key, Link, Outline, Restored, Shard, Timestamp, Total};
use node::Config;
use wire::{BackupName, ClusterConfig, ClusterId, Fingerprint, Format, Grant, Manifest, Origin, Scope, Token};

use crate::{
    ArchivePlace, DataFolder, FencePlan,
    copies::{damaged, read_shards},
    siblings::Siblings,
};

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

/// Which new requests a restored cluster takes before `pennyrail resume`.
#[derive(Clone, Copy, PartialEq)]
pub enum Opening {
    /// Even a lost key, which is then judged afresh.
    ToAll,
    /// Those whose keys the replaced cluster cannot have seen.
    ToNewKeys,
    /// Every account begins paused.
    ToNone,
}

/// The cluster that a restore founds.
#[derive(Clone, Copy)]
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
    pub opening: Opening,
    /// This and the operator's words below are those of a [`Succession`].
    pub replaces: Option<ClusterId>,
    pub stopped: &'a [ClusterId],
    pub without_fence: bool,
    pub longest_lease: Option<Duration>,
    pub drained_link: Option<u64>,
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

/// Each account's last sequence number in a backup, in the order of their ids.
pub async fn sequences(source: &Archive, name: BackupName) -> Result<Vec<(AccountId, u64)>, Error> {
    let (manifest, keep) = (source.manifest(name).await?, |shard: Shard| Vec::from_iter(shard.sequences()));
    let mut sequences =
        Vec::from_iter(read_shards(source, &manifest, keep, &|_, _, _| ()).await?.into_iter().flatten());
    sequences.sort_unstable();
    Ok(sequences)
}

/// What a backup's shards lead to in the archive, for the keys that they serve.
pub(crate) async fn links_of(source: &Archive, manifest: &Manifest) -> Result<Vec<(Key, Link)>, Error> {
    let keep = |shard: Shard| Vec::from_iter(shard.links().filter(|(bucket, _)| shard.serves(*bucket)));
    Ok(read_shards(source, manifest, keep, &|_, _, _| ()).await?.concat())
}

impl Successor<'_> {
    /// Makes an unused folder the first node of a new cluster that will load the backup. Nothing is served
    /// until [`serve`](crate::serve). Returns how long the new nodes wait for the leases of the old ones.
    pub async fn found(&self, source: &Archive, backup: &AuditedBackup) -> Result<Duration> {
        let wait = self.found_folder(source, backup).await?;
        self.note_founding(source, backup).await.map(|()| wait)
    }

    /// The second half of that. It fails only if another folder has founded the cluster, since the node does whatever is left.
    pub(crate) async fn note_founding(&self, source: &Archive, backup: &AuditedBackup) -> Result<()> {
        if self.folder.note_founding(self.archive).await?
            && let Ok(archive) = self.archive.connect(self.cluster)
        {
            _ = archive.note_origin(source, backup.manifest.name, &backup.links).await;
        }
        Ok(())
    }

    /// The first half. It may be dropped at any point, and be run again.
    pub(crate) async fn found_folder(&self, source: &Archive, backup: &AuditedBackup) -> Result<Duration> {
        let (mut manifest, outlines) = (backup.manifest.clone(), &backup.outlines);
        let disk = self.folder.disk(&self.config.addr);
        disk.check_foundable().with_context(|| self.folder.unusable())?;
        ensure!(source.cluster() != self.cluster.0, "a restored cluster needs an id of its own");
        let Successor { fence, cluster, replaces, stopped, without_fence, longest_lease, drained_link, .. } = *self;
        let archive = self.archive.location(cluster).map_err(Error::from)?;
        let succession =
            Succession { archive, fence, cluster, replaces, stopped, without_fence, longest_lease, drained_link };
        let may_lose = replaces.is_some() && drained_link.is_none() && self.config.formats.newest >= Format::V7;
        // Afterwards the source's fence leads straight to the new cluster.
        let siblings = Siblings::find(source, &manifest, replaces.filter(|_| may_lose)).await;
        let (wait, mut revoked) =
            succession.take_over(source, (manifest.name, manifest.format, manifest.cluster_config.origin)).await?;
        let origin =
            if replaces.is_some() { Origin::Replacement(manifest.name) } else { Origin::Rehearsal(manifest.name) };
        // A rehearsal has nothing that is worth a schedule of backups.
        manifest.policy.backup_every.take_if(|_| replaces.is_none());
        let found_folder = async {
            self.archive.connect(self.cluster)?.inherit_losses_of(source, manifest.name).await?;
            // An application that reaches a rehearsal by mistake must not be told that it has paid. The nodes let other tokens only read.
            let admins = manifest.tokens.iter().filter(|it| replaces.is_none() && it.grant.has(Scope::Admin));
            revoked.extend(admins.map(|it| it.fingerprint));
            revoke(&mut manifest.tokens, revoked);
            let replicas = self.replicas.unwrap_or(manifest.cluster_config.replicas);
            let cluster_config = ClusterConfig { cluster: self.cluster, replicas, origin, ..manifest.cluster_config };
            let Successor { config, nodes, opening, .. } = *self;
            let holds_back = opening == Opening::ToNewKeys && config.formats.newest >= Format::V7;
            let until = if holds_back { Some(self.time().await?.plus(wait)) } else { None };
            let prepare = |shard: &mut Shard| {
                match until {
                    Some(until) => shard.begin_holding_back(until),
                    None if opening == Opening::ToNone => shard.begin_paused(),
                    None => {}
                }
                if may_lose {
                    shard.begin_above_lost_versions(cluster.0);
                    siblings.prepare(shard);
                }
            };
            let found = || startup::found_restored(disk, config, cluster_config, &manifest, outlines, nodes, prepare);
            self.folder.write_founding(cluster, found)
        };
        found_folder.await.with_context(|| succession.half_done()).map(|()| wait)
    }

    /// By this machine's clock, or by that of the new fence's store if that is later. A time that is too late only holds more keys back.
    async fn time(&self) -> Result<Timestamp> {
        let shown = Fence::find(&self.archive.connect(self.cluster)?).await?.read_clock().await;
        Ok(crate::clock::now(Duration::ZERO, 0).wall.max(shown.map(|it| *it.start()).unwrap_or_default()))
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
