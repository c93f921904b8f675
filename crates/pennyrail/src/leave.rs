//! `pennyrail leave`

use std::{
    io::Write,
    path::PathBuf,
    thread,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, ensure};
use node::Departure;
use server::Notice;

use crate::{remote::nodes::replicas, typed};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// It outlasts the restart of a node that has crashed.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// The node's own folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// How long to wait. The node goes on leaving after that
    #[arg(long, value_name = "TIME", default_value = "120s", value_parser = typed::duration)]
    timeout: Duration,
    // This orders the opposite of leaving, so it is off. Give it when the machine is not taken after all. It has no gain to
    // measure. See journal/decisions/leaving.md.
    /// Let the node hold replicas again. Its disk must then be kept
    #[arg(long)]
    undo: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let (notice, folder) = (Notice::of(&self.data), self.data.display());
        let unusable = || format!("cannot use the data folder {folder}");
        if self.undo {
            notice.take_back().with_context(unusable)?;
            return Ok(writeln!(std::io::stdout(), "the node on {folder} may hold replicas again")?);
        }
        notice.give().with_context(unusable)?;
        let (began, mut heard_at, mut state) = (Instant::now(), Instant::now(), "the node has not answered".to_owned());
        let (mut has_marked, mut last_report) = (false, None);
        loop {
            ensure!(notice.is_given().unwrap_or(true), "the notice has been taken back, so keep the node's disk");
            if let Some(departure) = notice.new_progress(&mut last_report) {
                heard_at = Instant::now();
                if departure == Departure::Complete {
                    // The node may have restarted since it said so. So it must say so again, once no restart can forget that.
                    if !std::mem::replace(&mut has_marked, true) {
                        notice.mark_as_met().with_context(unusable)?;
                        continue;
                    }
                    return Ok(writeln!(std::io::stdout(), "{}", describe(departure))?);
                }
                if std::mem::replace(&mut state, describe(departure)) != state {
                    let _ = writeln!(std::io::stderr(), "{state}");
                }
            }
            let advice = "Keep its disk. The notice stands until `pennyrail leave --undo`";
            ensure!(heard_at.elapsed() < SILENCE_TIMEOUT, "no node answers on {folder}; start it. {advice}");
            ensure!(began.elapsed() < self.timeout, "{state}. {advice}");
            thread::sleep(POLL_INTERVAL);
        }
    }
}

fn describe(departure: Departure) -> String {
    match departure {
        Departure::Moving(held) => format!("the node has {} left", replicas(held)),
        Departure::LacksRoom(held) => {
            format!(
                "the node has {} left, and no other machine can take its place; add one in its zone",
                replicas(held)
            )
        }
        Departure::Unconfirmed => "the node is empty, but a shard may still count on it".into(),
        Departure::NotJoined => {
            "the node has not joined, so a shard may count on its machine; mount its volume and the archive".into()
        }
        Departure::Ended => {
            "a salvage or a restore has ended the node's cluster, and its disk may be needed until the new one serves"
                .into()
        }
        Departure::Complete => "the node has left, and its disk may be destroyed".into(),
    }
}
