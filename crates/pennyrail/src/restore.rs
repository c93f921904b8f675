//! What `init --restore`, `up --restore` and `backups` share.

use anyhow::Result;
use archive::{Archive, Location};
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use server::restore::{AuditedBackup, Backup};
use wire::BackupName;

/// The newest files that a restore looks for before it founds the cluster. Each takes two requests, so for 12 shards that is
/// some seconds.
const RECENT_FILES: usize = 256;
const RECENT_FILES_PER_SHARD: usize = 16;

pub const OLD_KEYS_WAIT: &str = "A key from before it serves, and that it lacks, gets \"try again\" until you run `pennyrail resume`. To \
                                 bring the lost requests back as they were, first follow docs/reference/lost-requests.md.";

#[derive(clap::Args)]
pub struct Source {
    /// Found the cluster from this backup. Unless it replaces another, it is a rehearsal, and touches nothing of that one
    #[arg(long, value_name = "NAME", requires = "from")]
    restore: Option<BackupName>,
    /// The archive that holds the backup. It must be kept: the history from before the backup stays there
    #[arg(long, value_name = "ARCHIVE", requires = "restore", value_parser = crate::typed::archive)]
    from: Option<Location>,
    /// Restore though recent files of history are missing. The cluster looks for the older ones while it serves
    #[arg(long, requires = "restore")]
    pub skip_history_check: bool,
}

impl Source {
    pub fn get(&self) -> Option<(BackupName, Location)> {
        self.restore.zip(self.from.clone())
    }
}

/// How many of the newest files a restore of so many shards looks for.
pub fn recent_files(shards: usize) -> usize {
    RECENT_FILES + RECENT_FILES_PER_SHARD * shards
}

pub fn progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} {msg}, {elapsed}");
    ProgressBar::no_length().with_style(style.expect("the template is well formed"))
}

pub fn show(bar: &ProgressBar) -> impl Fn(&'static str, u64, u64) {
    |what, done, total| {
        bar.set_message(what);
        bar.set_length(total);
        bar.set_position(done);
    }
}

pub async fn read(source: &Archive, name: BackupName) -> Result<Backup> {
    let bar = progress_bar();
    let backup = Backup::read(source, name, &show(&bar)).await;
    bar.finish_and_clear();
    Ok(backup?)
}

pub async fn audit(source: &Archive, name: BackupName) -> Result<AuditedBackup> {
    let bar = progress_bar();
    let backup = AuditedBackup::read(source, name, &show(&bar)).await;
    bar.finish_and_clear();
    Ok(backup?)
}

/// What a backup holds.
pub fn summary(AuditedBackup { manifest, outlines, totals, .. }: &AuditedBackup) -> String {
    let (accounts, shards) = (HumanCount(outlines.iter().map(|outline| outline.accounts).sum()), outlines.len());
    let mut lines = vec![format!("Backup {} is sound. Accounts: {accounts}. Shards: {shards}.", manifest.name)];
    lines.extend(totals.iter().map(crate::remote::audit::line));
    lines.join("\n")
}
