//! The order of a salvage's steps, and the reads and writes of the archive that [`ledger::salvage`] needs.
//!
//! **Invariant:** nothing is changed until the loss, the archive, the fence and the latest backup have been checked. Every later step can be
//! repeated, and none needs any one file of history. The manifest comes last, so a backup exists only of a cluster that has halted, and whose fence gives no more leases.

use std::{
    collections::{BTreeMap, BTreeSet, HashSet},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Error, Fence, KnownFiles, Location};
use client::{Client, Survivors};
use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use ledger::{
    Ending, Evidence, Excerpt, FileId, GroupId, Key, Link, NO_STATE, Provenance, Remnant, SalvageReport, Salvaged,
    Shard, Timestamp, Total, Wanted, WholeFile,
};
use node::Follower;
use tokio::{runtime::Handle, task::block_in_place};
use wire::{BackupName, Format, Manifest, Origin, StoredCopy, Tip};

use crate::{
    copies::{read_copy, usable},
    new_backup::write_shards,
    restore::{Progress, links_of},
    roll::Latest,
};

/// The files of history that are fetched at once, for each core.
const FILES_PER_CORE: usize = 2;

/// A salvage that is called for, and has changed nothing yet.
pub struct Plan {
    survivors: Survivors,
    pub archive: Archive,
    pub location: Location,
    /// None if the cluster is of a format that needs none, and has none.
    fence: Option<Fence>,
    without_backup: bool,
    /// Those of the latest backup. They are found before the halt, while the other shards serve.
    known: KnownFiles,
}

/// A salvage whose backup is complete.
pub struct Outcome {
    pub manifest: Manifest,
    pub report: SalvageReport,
    /// When the cluster halted, by its own clocks or this machine's, whichever is later.
    pub ended: Timestamp,
    pub accounts: u64,
    pub totals: Vec<Total>,
}

impl Plan {
    /// With no `location`, the archive is where the nodes have it. For `without_backup`, see [`Evidence::gives_up_backup`].
    pub async fn new(
        client: &Client,
        lost: &[String],
        location: Option<Location>,
        without_backup: bool,
    ) -> Result<Plan> {
        let survivors = client.plan_salvage(lost).await?;
        let check = async {
            let named = survivors.0.iter().find_map(|node| node.archive.as_ref()?.parse().ok());
            let location = location.or(named).context("name the archive with --archive, or in PENNYRAIL_ARCHIVE")?;
            let archive = Archive::open(location.clone()).await?;
            let mut clusters = survivors.0.iter().filter_map(|node| Some(node.status.cluster_config?.cluster.0));
            ensure!(clusters.all(|it| it == archive.cluster()), "{location} is the archive of another cluster");
            archive.probe(rand::random()).await?;
            let fence = match Fence::find_original(&archive).await {
                Err(Error::NoFence(_)) if format(&survivors) < Format::V4 => None,
                found => Some(found.context("the fence cannot be used; see `pennyrail fence`")?),
            };
            for place in fence.iter().map(Fence::place).chain([&archive]) {
                place.check_store().await?;
            }
            // No link can be added while the fence's second place is away.
            if let Some(fence) = &fence {
                fence.place().is_barred(fence.state()).await?;
            }
            let mut known = KnownFiles::default();
            if let Some(config) = survivors.0.iter().find_map(|node| node.status.cluster_config) {
                let backup =
                    latest_backup(&archive, config.origin).await.context("the latest backup cannot be read")?;
                let has_every_key = backup.is_some() || config.origin == Origin::Empty || survivors.hold_every_key();
                ensure!(has_every_key || without_backup, NO_STATE);
                if let Some((place, manifest)) = backup {
                    known = archive.files_of(&links_of(&place, &manifest).await?).await?;
                }
            }
            Ok((archive, location, fence, known))
        };
        let (archive, location, fence, known) = check.await.context("this has changed nothing")?;
        Ok(Plan { survivors, archive, location, fence, without_backup, known })
    }

    /// Ends the cluster, and writes the backup. `describe` makes the report that is kept beside it.
    pub async fn carry_out(
        &mut self,
        client: &Client,
        progress: Progress<'_>,
        describe: impl Fn(&Outcome) -> String,
    ) -> Result<Outcome> {
        let (archive, halted) =
            (&self.archive, client.halt(wire::ClusterId(self.archive.cluster()), &self.survivors).await?);
        if let Some(fence) = &mut self.fence {
            fence.halt().await?;
        }
        let mut times = Vec::from_iter(halted.0.iter().map(|node| node.time));
        times.sort();
        let name = BackupName(*times.get(times.len() / 2).context("no node of the cluster answers")?);
        let ended = name.0.max(Timestamp(UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64));
        let (mut latest, informed) = (halted.latest_replicas(), halted.0.iter().max_by_key(|node| node.policy_version));
        let status = &informed.context("no node of the cluster answers")?.status;
        let cluster_config = status.cluster_config.context("a halted node has no cluster")?;

        let count = |done| progress("replicas copied", done as u64, latest.len() as u64);
        let copies = client.copy_remnants(name, &latest, count).await?;
        let tokens = client.salvage_tokens(&halted).await?;
        let wanted = |group, tip| latest.iter().all(|it| it.group != group || it.needs_shipped(tip));
        let Latest { followers, damage } = Latest::replay(&archive.patient(), wanted, progress).await?;
        damage.into_iter().for_each(|error| tracing::warn!("{error}, so its later entries are not used"));
        let mut provenances = Vec::new();
        for replica in &mut latest {
            followers.get(&replica.group).into_iter().for_each(|&(tip, _)| replica.compare_with_shipped(tip));
            let may_be_overwritten = !replica.has_majority
                && match archive.patient().newest_log_mark(replica.group).await {
                    Err(Error::RuinedLogMark(..)) => true,
                    mark => replica.may_be_overwritten(mark?),
                };
            provenances.push(Provenance::of_replica(replica.has_majority, may_be_overwritten));
        }
        let backup = latest_backup(archive, cluster_config.origin).await?;
        let own_files = archive.own_files().await?.into_iter().collect();
        let lacks_state = backup.is_none() && self.without_backup && !halted.hold_every_key();
        let mut evidence = Stored {
            archive,
            shipped: followers,
            copies: provenances.into_iter().zip(copies.clone()).collect(),
            backup,
            without_backup: self.without_backup,
            own_files,
            known: std::mem::take(&mut self.known),
            inherited: None,
            cluster_config,
            progress,
        };
        let ending = Ending { cluster: archive.cluster(), max_depth: cluster_config.max_depth, now: name.0 };
        let mut lost = BTreeSet::new();
        // A lost fork hides files from the salvage too, so it begins again once it has remade any.
        let Salvaged { ledger, cut, mut report } = loop {
            evidence.inherited = if lacks_state { archive.inherited_files().await? } else { None };
            let salvaged = block_in_place(|| ledger::salvage(&mut evidence, ending, || GroupId(rand::random())))?;
            let has_lost_more = !salvaged.report.unreadable.is_subset(&lost);
            lost.extend(&salvaged.report.unreadable);
            if !has_lost_more || !archive.remake_forks(salvaged.ledger.shards(), &lost, ending.max_depth).await? {
                break salvaged;
            }
            evidence.known = KnownFiles::default();
        };
        report.unreadable = lost;

        // A survivor's log may end with an order that no node has applied.
        let logged = ledger.shards()[0].orders().get(&wire::Subject::Settings(cluster_config.cluster).bytes());
        let (policy, replicas) = match logged.map(|text| wire::StandingOrder::from_text(text)).transpose()? {
            Some(wire::StandingOrder::Settings(_, it))
                if informed.is_some_and(|node| node.policy_version < it.version) =>
            {
                (it.policy, it.choices.replicas.unwrap_or(cluster_config.replicas))
            }
            _ => (status.policy, cluster_config.replicas),
        };
        let cluster_config = wire::ClusterConfig { replicas, ..cluster_config };

        let (accounts, totals) = (ledger.shards().iter().map(Shard::accounts).sum(), ledger.totals().to_vec());
        let write_part = async |part, slices| archive.write_part(part, slices).await;
        let shards = write_shards(ledger, name, write_part, progress).await?;
        // No earlier version may restore what it would misread. But a restore knows a cluster that has no leases by its format.
        let format =
            Some(format(&halted)).filter(|&served| served < Format::V4).unwrap_or(wire::Formats::OF_THIS_BUILD.newest);
        let manifest = Manifest { format, name, cluster_config, cut, shards, policy, tokens };
        let outcome = Outcome { manifest, report, ended, accounts, totals };
        archive.write_salvage_report(name, describe(&outcome)).await?;
        archive.write_manifest(&outcome.manifest).await?;
        // They only take room, and go with the backup if they cannot go now.
        _ = archive.delete_parts(copies.into_iter().flat_map(StoredCopy::parts)).await;
        Ok(outcome)
    }
}

/// The format in which the cluster has served. A node that missed an upgrade may hold no lease, so the earliest counts.
fn format(survivors: &Survivors) -> Format {
    let members = survivors.0.iter().filter(|node| !node.status.replicas.is_empty());
    members.map(|node| node.status.format).min().unwrap_or(Format::V4)
}

/// The cluster's latest intact backup, or else the one that it was restored from, with the archive that holds it.
async fn latest_backup(archive: &Archive, origin: Origin) -> Result<Option<(Archive, Manifest)>> {
    let mut own = Vec::new();
    for name in archive.backups().await? {
        // An earlier salvage has made entries that the cluster never had. Its report is written before its manifest.
        if let Some(manifest) = usable(archive.manifest(name).await)?
            && !archive.is_salvaged(name).await?
        {
            own.push(manifest);
        }
    }
    own.sort_by_key(|manifest| manifest.cut);
    while let Some(manifest) = own.pop() {
        if is_intact(&archive.patient(), manifest.name).await? {
            return Ok(Some((archive.patient(), manifest)));
        }
    }
    if let Origin::Replacement(name) | Origin::Rehearsal(name) = origin
        && let Some(parent) = archive.parent().await?
        && is_intact(&parent, name).await?
    {
        let manifest = parent.manifest(name).await?;
        return Ok(Some((parent, manifest)));
    }
    Ok(None)
}

async fn is_intact(place: &Archive, backup: BackupName) -> Result<bool, Error> {
    let checked = place.check_parts(backup).await.inspect_err(|error| tracing::warn!("{error}"));
    Ok(usable(checked)?.is_some())
}

/// The evidence, as the archive holds it.
struct Stored<'a> {
    archive: &'a Archive,
    shipped: BTreeMap<GroupId, (Tip, Follower)>,
    copies: Vec<(Provenance, StoredCopy)>,
    backup: Option<(Archive, Manifest)>,
    without_backup: bool,
    own_files: HashSet<FileId>,
    known: KnownFiles,
    /// The ancestors' history up to this cluster's beginning, if some keys have no other state.
    inherited: Option<Vec<FileId>>,
    cluster_config: wire::ClusterConfig,
    progress: Progress<'a>,
}

impl Stored<'_> {
    /// The cluster may have finished another backup before it halted.
    fn know(&mut self, links: &[(Key, Link)]) -> Result<()> {
        if !self.known.is_of(links) {
            self.known = Handle::current().block_on(self.archive.files_of(links))?;
        }
        Ok(())
    }
}

impl Evidence for Stored<'_> {
    type Error = anyhow::Error;

    fn remnants(&mut self) -> Result<Vec<Remnant>> {
        let depth = self.cluster_config.max_depth;
        let mut remnants = Vec::from_iter(self.shipped.values_mut().filter_map(|(_, it)| it.remnant()));
        Handle::current().block_on(async {
            let read =
                |&(provenance, copy): &(_, StoredCopy)| read_copy(self.archive, copy, provenance, 0, depth, &drop);
            remnants
                .extend(stream::iter(&self.copies).map(read).buffered(crate::cores()).try_collect::<Vec<_>>().await?);
            Ok(remnants)
        })
    }

    fn older_states(&mut self) -> Result<Vec<Shard>> {
        let (archive, is_other) = (self.archive.patient(), |group, _| !self.shipped.contains_key(&group));
        let others = Handle::current().block_on(Latest::replay(&archive, is_other, self.progress))?.followers;
        Ok(others.into_values().filter_map(|(_, mut it)| Some(it.remnant()?.shard)).collect())
    }

    fn has_whole_history(&self) -> bool {
        self.cluster_config.origin == Origin::Empty || self.inherited.is_some()
    }

    fn gives_up_backup(&self) -> bool {
        self.without_backup
    }

    fn backed_up(&mut self, key: Key) -> Result<Option<Shard>> {
        let Some((place, manifest)) = &self.backup else { return Ok(None) };
        let shard = manifest.shards.iter().find(|it| it.marker.prefix.contains(key));
        let copy = manifest.copy(shard.context("the latest backup lacks a shard")?);
        let read = read_copy(place, copy, Provenance::Past, manifest.cut, self.cluster_config.max_depth, &drop);
        Ok(Some(Handle::current().block_on(read)?.shard))
    }

    fn scan(&mut self, known: &[(Key, Link)], each: &mut dyn FnMut(WholeFile)) -> Result<Vec<FileId>> {
        self.know(known)?;
        Handle::current().block_on(async {
            let own = self.archive.files_beyond(&self.known).await?;
            let inherited = self.inherited.iter().flatten().map(|&file| (file, false));
            let files = Vec::from_iter(inherited.chain(own.into_iter().map(|file| (file, true))));
            let archive = self.archive;
            let reads = stream::iter(&files).map(async |&(file, is_own)| {
                let read = || async move {
                    if is_own { archive.whole_file(file).await } else { archive.whole_inherited_file(file).await }
                };
                self.archive.unless_lost(read).await.map(|it| it.ok_or(file))
            });
            let mut unreadable = Vec::new();
            let (mut reads, mut done) = (reads.buffered(FILES_PER_CORE * crate::cores()), 0);
            while let Some(file) = reads.try_next().await? {
                unreadable.extend(file.map(&mut *each).err());
                done += 1;
                (self.progress)("files of history read", done, files.len() as u64);
            }
            Ok(unreadable)
        })
    }

    fn missing(&mut self, known: &[(Key, Link)], linked: &[(Key, Link)]) -> Result<Vec<FileId>> {
        self.know(known)?;
        Ok(Handle::current().block_on(self.archive.files_missing(&self.known, linked))?)
    }

    fn read(&mut self, parts: Vec<(FileId, Wanted)>) -> Result<Vec<Result<Excerpt, FileId>>> {
        let read = async |part @ (file, wanted)| {
            let read = match self.archive.unless_lost(|| self.archive.read_all(vec![part])).await {
                // No ancestor was tried before the halt, so none may keep the salvage from finishing.
                Err(_) if !self.own_files.contains(&file) => None,
                result => result?,
            };
            let excerpt =
                if let Some(it) = read { it } else { self.archive.in_place_of(file, &[wanted]).await? }.remove(0);
            Ok::<_, Error>(Some(excerpt).filter(|it| *it != Excerpt::GivenUp).ok_or(file))
        };
        Ok(Handle::current().block_on(try_join_all(parts.into_iter().map(read)))?)
    }
}
