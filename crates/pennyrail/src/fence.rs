//! `pennyrail fence`. It reads and writes the fence itself, so it works when no node serves.

use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::{Context, Result, bail, ensure};
use archive::{Archive, Declared, Error, Fence, FenceChange, Location};
use humantime::format_duration;
use wire::ClusterId;

use crate::{serve::cluster_id, typed};

const ADVICE: &str = "the fence cannot be used. If its place is gone for good, and no restore has replaced this cluster, give \
                      --move-to PLACE --old-place-gone";

pub const TO_END_A_WAIT: &str = "To end the wait early, stop every old node and run `pennyrail fence --stopped ID` where their \
                                 ports can be reached, or delete their machines and give it --destroyed ID.";

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's archive
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_ARCHIVE", value_parser = typed::archive)]
    archive: Location,
    /// How long the cluster serves without reaching the fence. A replacement waits this long, and a tenth more
    #[arg(long, value_name = "TIME", value_parser = lease)]
    lease: Option<Duration>,
    /// Keep the fence here: the archive, or an empty folder or prefix that every node reaches
    #[arg(long, value_name = "PLACE", value_parser = place)]
    move_to: Option<Location>,
    // This lets a cluster serve again whose fence has been lost. It is off because nothing can check the operator's word, and
    // a wrong one can leave two live ledgers. Give it only after a move of the archive, or the loss of the fence's place. See
    // journal/decisions/fence-lease.md.
    /// Declare that nobody can reach the fence's present place any more, and that no restore has replaced this cluster
    #[arg(long, requires = "move_to")]
    old_place_gone: bool,
    /// Declare that no node of these replaced clusters runs, or will, so that this one need not wait for their leases
    #[arg(long, value_name = "CLUSTER_ID", value_delimiter = ',', value_parser = cluster_id)]
    stopped: Vec<ClusterId>,
    // This ends a wait for machines, or a fence's place, that will never answer. It is off because those that are only cut off
    // look the same, and can spend until their leases end. See journal/decisions/checking-declarations.md.
    /// The same, for clusters whose machines or fence have been deleted, and so cannot show that
    #[arg(long, value_name = "CLUSTER_ID", value_delimiter = ',', value_parser = cluster_id)]
    destroyed: Vec<ClusterId>,
    // This ends a wait that a stranger at an old address would draw out. It is off because a paused node looks the same. Give it once
    // you have seen what listens there. See journal/decisions/checking-declarations.md.
    /// Declare that other programs have taken these addresses of the old nodes
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', value_parser = typed::word)]
    reused: Vec<String>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let archive = Archive::open(self.archive.clone()).await?;
            let fence = self.change(&archive).await?;
            Ok(writeln!(stdout(), "{}", describe(archive.cluster(), &fence))?)
        })
    }

    async fn change(&self, archive: &Archive) -> Result<Fence> {
        let stopped = self.stopped.iter().chain(&self.destroyed).map(|cluster| cluster.0).collect();
        let change = FenceChange { lease: self.lease, place: self.move_to.clone(), stopped };
        let mut fence = match Fence::find_original(archive).await {
            // A place that refuses these keys is not gone.
            Err(error @ Error::Denied(_)) if !self.old_place_gone => return Err(error.into()),
            Err(error @ Error::Fenced(_)) => return Err(error.into()),
            // The operator's word is taken only if the place cannot speak for itself.
            Err(_) if self.old_place_gone => {
                ensure!(
                    change.stopped.is_empty(),
                    "move the fence first, and then declare a cluster stopped or destroyed"
                );
                return Ok(Fence::recreate(archive, &change).await?);
            }
            found => found.context(ADVICE)?,
        };
        if change != FenceChange::default() {
            self.check_words(archive, &fence).await?;
            fence.change(&change).await?;
        }
        Ok(fence)
    }

    /// Fails unless the wait for the declared clusters may end.
    async fn check_words(&self, archive: &Archive, fence: &Fence) -> Result<()> {
        let awaited = fence.state().awaited.keys();
        let words = awaited.filter_map(|&cluster| Declared::of(cluster, &self.stopped, &self.destroyed));
        if let Some(doubt) = archive.check_stopped(Some(fence), words.clone(), &self.reused).await?.first() {
            bail!("{doubt}. {TO_END_A_WAIT}");
        }
        for word in words {
            if let Some(why) = archive.take_last_revocations(word, Some(fence)).await? {
                writeln!(stdout(), "Revoke again any token that was revoked since the restore: {why}")?;
            }
        }
        Ok(())
    }
}

fn describe(cluster: u64, fence: &Fence) -> String {
    let state = fence.state();
    let mut lines = vec![format!("The fence of cluster {cluster:016x} is at {}.", state.address())];
    if let Some((successor, archive)) = &state.successor {
        lines.push(format!("It is closed: cluster {successor:016x} has replaced it, with its archive at {archive}."));
        return lines.join("\n");
    }
    lines.extend(state.is_halted.then(|| "It gives no more leases, since a salvage has ended the cluster.".into()));
    let (lease, wait) = (format_duration(state.lease), format_duration(wire::time_to_outlast(state.longest)));
    lines.push(format!("A lease lasts {lease}. A replacement would wait {wait}."));
    lines
        .extend(state.awaited.keys().map(|old| format!("It gives none until those of cluster {old:016x} have ended.")));
    lines.join("\n")
}

/// A bucket whose `s3://` has been forgotten must not become a folder on the operator's machine.
fn place(text: &str) -> Result<Location> {
    let place = typed::archive(text)?;
    let is_doubtful = matches!(&place, Location::Folder(folder) if folder.is_relative() && !folder.exists());
    ensure!(
        !is_doubtful,
        "there is no such folder here; give a new one by its full path, or a bucket as s3://BUCKET/PREFIX"
    );
    Ok(place)
}

pub fn lease(text: &str) -> Result<Duration> {
    let lease = typed::duration(text)?;
    ensure!(wire::LEASES.contains(&lease), "a lease lasts from a second to a week, such as 15min");
    Ok(lease)
}
