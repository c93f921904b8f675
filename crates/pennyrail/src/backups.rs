//! `pennyrail backups`. It reads the archive itself, so it works when no node does.

use std::{
    collections::BTreeMap,
    io::{BufWriter, Write, stdout},
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use anyhow::{Context, Result};
use archive::{Archive, Error, Location};
use bytesize::ByteSize;
use indicatif::{HumanCount, ProgressBar};
use ledger::Timestamp;
use server::restore::AuditedBackup;
use uuid::Uuid;
use wire::{BackupName, Origin};

use crate::{lost, restore};

/// An incomplete backup that is younger may still be under way, and is not pruned.
const ABANDONED_AFTER: Duration = Duration::from_secs(24 * 3600);

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The archive that holds them
    #[arg(long, value_name = "ARCHIVE", env = "PENNYRAIL_ARCHIVE", value_parser = crate::typed::archive, global = true)]
    from: Option<Location>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// List the backups, oldest first
    List,
    /// Read a whole backup and all the history that it needs, and check that its money adds up
    Check { name: BackupName },
    /// Replay the shipped log to its last whole cut, and write that as a backup. It needs no node, and prints the name last
    Roll {
        /// Stop at the last cut that has nothing from after this time, such as 2027-01-05T06:18:00Z
        #[arg(long, value_name = "TIME", value_parser = crate::typed::time)]
        until: Option<SystemTime>,
    },
    /// Delete all but the newest backups, and the shipped log from before those. It never deletes history
    Prune {
        /// How many complete backups to keep. Each is read, and one that is damaged does not count
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
        keep: u32,
    },
    /// List, as CSV, the requests in the archive that came after a backup, and that restoring it would lose
    Lost { name: BackupName },
    /// List, as CSV, each account's last sequence number in a backup. Restoring it loses the entries beyond that
    Cut { name: BackupName },
}

impl Args {
    pub fn run(self) -> Result<()> {
        let from = self.from.ok_or_else(|| anyhow::anyhow!("name the archive with --from, or in PENNYRAIL_ARCHIVE"))?;
        tokio::runtime::Runtime::new()?.block_on(async {
            let archive = Archive::open(from).await?;
            match self.command {
                Command::List => list(&archive).await,
                Command::Check { name } => check(&archive, name).await,
                Command::Roll { until } => crate::roll::run(&archive, until).await,
                Command::Prune { keep } => prune(&archive, keep).await,
                Command::Lost { name } => lost::list(&archive, name).await,
                Command::Cut { name } => cut(&archive, name).await,
            }
        })
    }
}

async fn check(archive: &Archive, name: BackupName) -> Result<()> {
    let backup = restore::audit(archive, name).await?;
    let files = check_history(archive, &backup).await?;
    Ok(writeln!(stdout(), "{}\nFiles of history checked: {}.", restore::summary(&backup), HumanCount(files))?)
}

/// Fails if a restore would leave recent statements or keys without an answer. The new cluster checks the rest while it serves.
pub async fn check_before_restore(archive: &Archive, backup: &AuditedBackup) -> Result<()> {
    let count = restore::recent_files(backup.outlines.len());
    match archive.check_recent_history(backup.manifest.name, backup.links.iter().copied(), count).await {
        Ok(_) if !archive.files_that_salvage_lacked(backup.manifest.name).await?.is_empty() => anyhow::bail!(
            "the salvage that made this backup lacked files of history, so it may have lost payments that they hold. If they are back, run \
             the salvage again, and restore its new backup. To restore this one all the same, give --skip-history-check"
        ),
        Ok(true) => Ok(()),
        Ok(false) => Ok(writeln!(
            stdout(),
            "The newest {count} files of history are there. The cluster checks the rest while it serves, and status names any that are lost."
        )?),
        Err(error) => anyhow::bail!(
            "{error}. To restore backup {} all the same, give --skip-history-check; statements and old keys that need a \
             missing file then fail until it is back",
            backup.manifest.name
        ),
    }
}

async fn check_history(archive: &Archive, backup: &AuditedBackup) -> Result<u64, Error> {
    let spinner = ProgressBar::new_spinner();
    let show = |files| spinner.set_message(format!("{} files of history checked", HumanCount(files)));
    let files = archive.check_history(backup.manifest.name, backup.links.iter().copied(), show).await;
    spinner.finish_and_clear();
    files
}

/// What a complete backup holds. Its parts are all there, but have not been read.
struct Complete {
    bytes: u64,
    shards: usize,
    /// Each backup draws a greater cut than all before it, whatever the clocks that name them say.
    cut: u64,
}

/// Each backup, or else what is wrong with it. The complete ones are in the order in which they were taken.
async fn inspect_all(archive: &Archive) -> Result<Vec<(BackupName, Result<Complete, String>)>> {
    let mut backups = Vec::new();
    for name in archive.backups().await? {
        let inspect = async {
            let manifest = archive.manifest(name).await?;
            Ok(Complete {
                bytes: archive.size_of_parts(&manifest).await?,
                shards: manifest.shards.len(),
                cut: manifest.cut,
            })
        };
        let state = match inspect.await {
            Err(Error::BadBackup(_, problem)) => Err(problem),
            Err(Error::NoBackup(..)) => Err("is empty".into()),
            result => Ok(result?),
        };
        backups.push((name, state));
    }
    // One that has no cut stays behind the one that is before it by name.
    let (mut cut, mut cuts) = (0, BTreeMap::new());
    for (name, state) in &backups {
        cut = state.as_ref().map_or(cut, |complete| complete.cut);
        cuts.insert(*name, cut);
    }
    backups.sort_by_key(|(name, _)| cuts[name]);
    Ok(backups)
}

async fn list(archive: &Archive) -> Result<()> {
    let is_fenced = matches!(archive.verify().await, Err(Error::Fenced(_)));
    let fenced = if is_fenced { ", which has been replaced" } else { "" };
    writeln!(stdout(), "The backups of cluster {:016x}{fenced}:", archive.cluster())?;
    for (name, state) in inspect_all(archive).await? {
        match state {
            Ok(Complete { bytes, shards, .. }) => {
                writeln!(stdout(), "{name}  complete, {}, shards: {shards}", ByteSize(bytes))?
            }
            Err(problem) => writeln!(stdout(), "{name}  {problem}")?,
        }
    }
    Ok(())
}

/// A backup is deleted only if `keep` intact ones have later cuts and names, were not written before it, and lack no history that it
/// does not lack too. None of those proves an order by itself: a name may come from a wrong clock, a roll writes an old cut late, and
/// cuts' numbers fall if a cluster goes on from old folders, or forgets those that no shard has logged.
async fn prune(archive: &Archive, keep: u32) -> Result<()> {
    if let Some(reason) =
        replacements_need(archive).await.unwrap_or_else(|error| Some(format!("cannot be read: {error:#}")))
    {
        return Ok(writeln!(stdout(), "Nothing is deleted, since the cluster that has replaced this one {reason}.")?);
    }
    let restored = restored_from(archive).await.context("the backup that the ledger was restored from is unknown")?;
    let now = Timestamp(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis() as u64);
    // The kept backups that can stand in for the next, each with when it was written.
    let mut substitutes: Vec<(BackupName, Timestamp)> = Vec::new();
    let (mut kept, mut later, mut oldest) = (0, None, None::<Timestamp>);
    // One that is dated in the future shows that some clock is wrong, and is left for the operator to judge.
    for (name, state) in inspect_all(archive).await?.into_iter().rev().filter(|(name, _)| name.0 <= now) {
        let written = match archive.first_written(name).await {
            Err(Error::NoBackup(..)) => continue,
            written => written?,
        };
        let intact = if state.is_ok() { read_if_intact(archive, name).await? } else { None };
        if let Some((later, this)) = later.as_ref().zip(intact.as_ref())
            && !has_history_since(archive, later, this).await?
        {
            substitutes.clear();
        }
        // Only what is older than the backups that are kept is ever deleted: a bad one may be all that there is.
        if substitutes.iter().filter(|later| later.0 > name && later.1 >= written).count() < keep as usize {
            // Another run of a salvage needs the backup before it.
            if intact.is_some() && !archive.is_salvaged(name).await? {
                substitutes.push((name, written));
                kept += 1;
                oldest = Some(oldest.map_or(name.0, |other| other.min(name.0)));
            }
        } else if state.is_ok()
            || archive.manifest(name).await.is_ok()
            || name.0.max(written) < now.minus(ABANDONED_AFTER)
        {
            if restored == Some(name) && intact.is_some() {
                archive.write_cut(name, &server::restore::sequences(archive, name).await?).await?;
            }
            archive.delete_backup(name).await?;
            writeln!(stdout(), "deleted {name}")?;
        }
        later = intact.or(later);
    }
    // The log is kept for a roll to any time since the oldest backup, once there are enough of those.
    if let Some(oldest) = oldest.filter(|_| kept >= keep)
        && let deleted @ 1.. = archive.trim_log(oldest).await?
    {
        writeln!(stdout(), "deleted {} objects of the shipped log", HumanCount(deleted))?;
    }
    writeln!(stdout(), "Complete backups kept: {kept}.")?;
    note_missing_origin(archive).await.context("the object `origin-links` is missing, and cannot be made")
}

/// Nodes make that note too, but this command may run before any of them has this version.
async fn note_missing_origin(archive: &Archive) -> Result<()> {
    if archive.origin_links().await?.is_none()
        && let Some((own, _)) = inspect_all(archive).await?.into_iter().rfind(|(_, state)| state.is_ok())
    {
        let origin = archive.manifest(own).await?.cluster_config.origin;
        server::note_missing_origin(archive, origin, async { Ok(true) }).await?;
    }
    Ok(())
}

/// Why a replacement may still need one of these backups, from which it loads, and which its salvage starts from.
async fn replacements_need(archive: &Archive) -> Result<Option<String>> {
    let holder = archive.current().await?;
    if holder.cluster() == archive.cluster() {
        return Ok(None);
    }
    for (name, state) in inspect_all(&holder).await?.into_iter().rev() {
        if state.is_ok() && !holder.is_salvaged(name).await? && read_if_intact(&holder, name).await?.is_some() {
            note_missing_origin(&holder).await?;
            return Ok(None);
        }
    }
    Ok(Some("has no intact backup of its own".into()))
}

/// The backup in this archive from which the live ledger descends. Only its cut tells the entries here that were lost from the others.
async fn restored_from(archive: &Archive) -> Result<Option<BackupName>> {
    let mut heir = archive.current().await?;
    while heir.cluster() != archive.cluster()
        && let Some(parent) = heir.parent().await?
    {
        if parent.cluster() == archive.cluster() {
            let (own, _) = inspect_all(&heir)
                .await?
                .into_iter()
                .rfind(|(_, state)| state.is_ok())
                .context("its cluster has none")?;
            let origin = heir.manifest(own).await?.cluster_config.origin;
            return Ok(if let Origin::Replacement(name) = origin { Some(name) } else { None });
        }
        heir = parent;
    }
    Ok(None)
}

/// If a backup fails a checksum or its audit, this says what is wrong.
async fn read_if_intact(archive: &Archive, name: BackupName) -> Result<Option<AuditedBackup>> {
    match AuditedBackup::read(archive, name, &|_, _, _| {}).await {
        Ok(backup) => Ok(Some(backup)),
        Err(Error::BadBackup(_, problem)) => Ok(writeln!(stdout(), "not counted: {name} {problem}").map(|()| None)?),
        // Another `prune` has deleted it.
        Err(Error::NoBackup(..)) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Whether the history between two backups is whole. If not, it says what is wrong.
async fn has_history_since(archive: &Archive, later: &AuditedBackup, earlier: &AuditedBackup) -> Result<bool> {
    match archive.check_history_since(later.manifest.name, &later.links, &earlier.links).await {
        Err(error @ Error::LacksHistory(..)) => {
            writeln!(stdout(), "counting afresh from {}, since {error}", earlier.manifest.name)?;
            Ok(false)
        }
        checked => Ok(checked.map(|()| true)?),
    }
}

/// Accounts are written as UUIDs, as in the archive's files.
async fn cut(archive: &Archive, name: BackupName) -> Result<()> {
    let sequences = match archive.stored_cut(name).await? {
        Some(stored) => stored,
        None => restore::read(archive, name).await?.ledger.sequences().collect(),
    };
    let mut out = BufWriter::new(stdout());
    writeln!(out, "account,sequence")?;
    for (account, sequence) in sequences {
        writeln!(out, "{},{sequence}", Uuid::from_u128(account.into()))?;
    }
    Ok(out.flush()?)
}
