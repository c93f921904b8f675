//! `pennyrail changes`

use std::{
    fs,
    io::{self, BufWriter, ErrorKind, Write},
    path::{Path, PathBuf},
    time::Duration,
};

use clap::Args;
use client::{Client, FeedCursor, Reading};
use http::{Problem, changes, parse};
use ledger::Prefix;

use super::{Action, Report};

#[derive(Args)]
pub struct Changes {
    /// Only the accounts whose keys start with these bits
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: Prefix,
    /// Go on from an earlier cursor for this prefix, or from `now` [default: the ledger's beginning]
    #[arg(long)]
    cursor: Option<String>,
    /// Go on from the cursor in this file, if it exists, and write the next there after each page
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    // It is off so that the command ends, and has no gain to measure. Turn it on to feed another program.
    /// Go on for ever, through any outage
    #[arg(long, conflicts_with = "until")]
    follow: bool,
    /// Go on until the feed is complete up to this time, as in 2027-01-05T00:00:00Z
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
}

impl Action for Changes {
    const PRINTS_AS_IT_GOES: bool = true;

    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let stored = self.cursor_file.as_deref().map(load).transpose().map_err(unusable)?.flatten();
        let mut cursor = changes::read_cursor(self.prefix, stored.or(self.cursor).unwrap_or_default().trim())?;
        let stops_when_caught_up = !self.follow && self.until.is_none();
        // Under a steady load no page may have caught up.
        let until = match stops_when_caught_up {
            true => client.changes(&FeedCursor::now(self.prefix), 1, Duration::ZERO).await?.cursor.complete_until(),
            false => Some(parse::period(None, self.until.as_deref())?.until),
        };
        let mut follower = client.follow(cursor.clone(), Reading::MAX_LIMIT);
        loop {
            let page = match stops_when_caught_up {
                true => client.changes(&cursor, Reading::MAX_LIMIT, Duration::ZERO).await?,
                false => follower.next().await?,
            };
            print(&(&page).into()).map_err(|error| Problem::unavailable(format!("cannot print: {error}")))?;
            cursor = page.cursor;
            self.cursor_file.iter().try_for_each(|file| store(file, &cursor)).map_err(unusable)?;
            if stops_when_caught_up && page.caught_up || until.is_some() && cursor.complete_until() >= until {
                eprintln!("later events: --cursor {cursor}");
                return Ok(Report::new(String::new(), ()));
            }
        }
    }
}

fn print(page: &changes::Changes) -> io::Result<()> {
    let mut out = BufWriter::new(io::stdout().lock());
    for event in &page.events {
        serde_json::to_writer(&mut out, event)?;
        writeln!(out)?;
    }
    out.flush()
}

fn load(file: &Path) -> io::Result<Option<String>> {
    fs::read_to_string(file)
        .map(Some)
        .or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(None) } else { Err(error) })
}

/// A command that is killed leaves either cursor, and never half of one.
fn store(file: &Path, cursor: &FeedCursor) -> io::Result<()> {
    let draft = file.with_added_extension("new");
    fs::write(&draft, format!("{cursor}\n"))?;
    fs::rename(draft, file)
}

fn unusable(error: io::Error) -> Problem {
    Problem::invalid(format!("--cursor-file: {error}"))
}
