//! `pennyrail fence`. It reads and writes the fence itself, so it works when no node serves.

use std::{
    io::{Write, stdout},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use archive::{Archive, Error, Fence, FenceChange, Location, SecondPlace};
use humantime::format_duration;

use crate::typed;

const ADVICE: &str = "the fence cannot be used. If its place is gone for good, and no restore has replaced this cluster, give \
                      --move-to PLACE --old-place-gone";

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
    // With this, an outage of either place ends no lease, so leases can be short. It is off because it needs another store, and
    // every change of the fence then needs both. Set it for a cluster with a standby. See journal/decisions/standby.md.
    /// Let this place give leases too: an empty folder or prefix that every node reaches, or `none`
    #[arg(long, value_name = "PLACE", value_parser = second_place, conflicts_with = "old_place_gone")]
    second_place: Option<SecondPlace>,
    // This lets the fence be changed or closed without its second place. It is off because nodes that still reach that place would
    // serve for ever. Give it only once the place is deleted. See journal/decisions/standby.md.
    /// Go on without the second place, and declare that no node can ever reach it again
    #[arg(long, conflicts_with = "second_place")]
    second_place_gone: bool,
    // This lets a cluster serve again whose fence has been lost. It is off because nothing can check the operator's word, and
    // a wrong one can leave two live ledgers. Give it only after a move of the archive, or the loss of the fence's place. See
    // journal/decisions/fence-lease.md.
    /// Declare that nobody can reach the fence's present place any more, and that no restore has replaced this cluster
    #[arg(long, requires = "move_to")]
    old_place_gone: bool,
    /// Declare that no node holds a longer lease than this. --old-place-gone needs it, and tells you what the archive records
    #[arg(long, value_name = "TIME", requires = "old_place_gone", value_parser = lease)]
    longest_lease: Option<Duration>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        tokio::runtime::Runtime::new()?.block_on(async {
            let archive = Archive::open(self.archive.clone()).await?;
            let fence = self.change(&archive).await?;
            writeln!(stdout(), "{}", describe(archive.cluster(), &fence))?;
            if fence.check_open().is_ok() && archive.is_barred(fence.state()).await? {
                let place = fence.state().second_address().unwrap_or_default();
                writeln!(
                    stdout(),
                    "A change has stopped half way, so the second gives no lease. Give --second-place {place} again."
                )?;
            }
            Ok(())
        })
    }

    async fn change(&self, archive: &Archive) -> Result<Fence> {
        let second = self.second_place.clone().or(self.second_place_gone.then_some(SecondPlace::Gone));
        let change = FenceChange { lease: self.lease, place: self.move_to.clone(), second };
        let mut fence = match Fence::find_original(archive).await {
            // A place that refuses these keys is not gone.
            Err(error @ Error::Denied(_)) if !self.old_place_gone => return Err(error.into()),
            Err(error @ Error::Fenced(_)) => return Err(error.into()),
            // The operator's word is taken only if the place cannot speak for itself.
            Err(_) if self.old_place_gone => {
                let Some(longest) = self.longest_lease else { return Ok(archive.ask_for_longest_lease().await?) };
                return Ok(Fence::recreate(archive, &change, longest).await?);
            }
            found => found.context(ADVICE)?,
        };
        if change != FenceChange::default() {
            let longest = fence.state().longest;
            fence.change(&change).await?;
            if fence.state().longest > longest {
                writeln!(
                    stdout(),
                    "Bring every copy of the archive up to date, so that it knows of the longer lease."
                )?;
            }
        }
        Ok(fence)
    }
}

fn describe(cluster: u64, fence: &Fence) -> String {
    let state = fence.state();
    let mut lines = vec![format!("The fence of cluster {cluster:016x} is at {}.", state.address())];
    if let Some((successor, archive)) = &state.successor {
        lines.push(format!("It is closed: cluster {successor:016x} has replaced it, with its archive at {archive}."));
        return lines.join("\n");
    }
    lines.extend(state.second_address().map(|second| format!("Its second place is {second}.")));
    lines.extend(state.is_halted.then(|| "It gives no more leases, since a salvage has ended the cluster.".into()));
    let (lease, wait) = (format_duration(state.lease), format_duration(wire::time_to_outlast(state.longest)));
    lines.push(match state.lease.is_zero() {
        true => format!("It is suspended for a switch-over, which --lease TIME ends. A replacement would wait {wait}."),
        false => format!("A lease lasts {lease}. A replacement would wait {wait}."),
    });
    if state.longest > state.lease {
        let shorter = format_duration(wire::time_to_outlast(state.lease));
        lines.push(format!("That falls to {shorter} once a node has run for so long."));
    }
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

fn second_place(text: &str) -> Result<SecondPlace> {
    if text.trim().eq_ignore_ascii_case("none") { Ok(SecondPlace::None) } else { place(text).map(SecondPlace::At) }
}

pub fn lease(text: &str) -> Result<Duration> {
    let lease = typed::duration(text)?;
    ensure!(wire::LEASES.contains(&lease), "a lease lasts from a second to a week, such as 15min");
    Ok(lease)
}
