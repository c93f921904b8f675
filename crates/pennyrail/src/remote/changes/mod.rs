//! `pennyrail changes`

mod cursor_file;
mod durable;
mod event_file;
mod output;

use std::{io, path::PathBuf, time::Duration};

use clap::Args;
use client::{Client, Error, FeedCursor, FeedError, Reading, Rewind, Unknown};
use http::{Problem, changes, parse};
use ledger::Prefix;

use self::{cursor_file::CursorFile, output::Output};
use super::{Action, Report};

#[derive(Args)]
pub struct Changes {
    /// Only the accounts whose keys start with these bits
    #[arg(long, default_value = "", hide_default_value = true)]
    prefix: Prefix,
    /// Go on from an earlier cursor for this prefix, or from `now` [default: the ledger's beginning]
    #[arg(long)]
    cursor: Option<String>,
    /// Go on from the cursor in this file, if it has one, and write the next there after each page
    #[arg(long, value_name = "FILE")]
    cursor_file: Option<PathBuf>,
    // It is off so that the command ends, and has no gain to measure. Turn it on to feed another program.
    /// Go on for ever, through any outage
    #[arg(long, conflicts_with = "until")]
    follow: bool,
    /// Go on until the feed is complete up to this time, as in 2027-01-05T00:00:00Z
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    // It is off because only the operator knows where else the events went. See
    // journal/decisions/feed-after-a-restore.md.
    /// After a restore, move the withdrawn events out of the output's file, and go on
    #[arg(long)]
    rewind: bool,
    // It is off so that no event goes missing unnoticed, and has no gain to measure. See journal/decisions/given-up-files.md.
    /// Go on without the events that a salvage has lost for good
    #[arg(long)]
    pass_gaps: bool,
    /// Read a rehearsal of a restore, and not a live ledger. Give it only copies of a consumer's files
    #[arg(long)]
    rehearsal: bool,
}

impl Action for Changes {
    const PRINTS_AS_IT_GOES: bool = true;

    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let client = &client.with_rehearsal(self.rehearsal);
        let (file, output) = (self.cursor_file.map(CursorFile), Output::standard().map_err(cannot_print)?);
        let mut cursor = match file.as_ref().map(|file| file.load(self.prefix)).transpose()?.flatten() {
            Some(stored) => stored,
            None => changes::read_cursor(self.prefix, self.cursor.unwrap_or_default().trim())?,
        };
        let stops_when_caught_up = !self.follow && self.until.is_none();
        // Under a steady load no page may have caught up.
        let (began, mut outage) = (client::new_transfer_id().date(), None);
        let until = match stops_when_caught_up {
            true => match client.changes(&FeedCursor::now(self.prefix), 1, Duration::ZERO).await {
                // The present needs every shard. The others' events are printed all the same.
                Err(error @ FeedError::Failed(Error::Unknown(_))) => {
                    outage = Some(error);
                    None
                }
                present => present?.cursor.complete_until(),
            },
            false => Some(parse::period(None, self.until.as_deref())?.until),
        };
        let mut follower = client.follow(cursor.clone(), Reading::MAX_LIMIT);
        loop {
            let page = match stops_when_caught_up {
                true => client.changes(&cursor, Reading::MAX_LIMIT, Duration::ZERO).await,
                false => follower.next().await,
            };
            // Even if a restored ledger takes the cursor, the output may have later events of the old one.
            let is_lost = page == Err(FeedError::CursorLost);
            let is_foreign = page.as_ref().is_ok_and(|page| page.cursor.is_of_other_cluster_than(&cursor));
            if (is_lost || is_foreign)
                && let Some(rewind) = rewind(client, &cursor, !stops_when_caught_up).await?
                && (is_lost
                    || !rewind.by_range.is_to_the_beginning() && output.has_events(&rewind).map_err(cannot_print)?)
            {
                if !self.rewind || output.is_unreadable_file() {
                    let mut problem = changes::cursor_lost(&rewind);
                    problem.detail += match output.is_unreadable_file() {
                        true => ". Or let this user read the file that it appends to, and run this once with --rewind",
                        false => ". Or run this once with --rewind, which does so for the file that it appends to",
                    };
                    return Err(problem);
                }
                let withdrawn = &output.choose(rewind).map_err(cannot_print)?;
                // No stored cursor may be beyond events that have left. But only the old cluster's shows a rerun that a rewind is due.
                let shows_rewind = !withdrawn.cursor.is_of_other_cluster_than(&cursor);
                cursor = withdrawn.cursor.clone();
                if let Some(file) = file.as_ref().filter(|_| shows_rewind && cursor.complete_until().is_some()) {
                    file.store(&cursor)?;
                }
                output.withdraw(withdrawn).map_err(cannot_print)?;
                follower = client.follow(cursor.clone(), Reading::MAX_LIMIT);
                continue;
            }
            let page = match page {
                Err(FeedError::Gap(beyond)) if self.pass_gaps => {
                    cursor = *beyond;
                    follower = client.follow(cursor.clone(), Reading::MAX_LIMIT);
                    continue;
                }
                Err(gap @ FeedError::Gap(_)) => {
                    let mut problem = Problem::from(gap);
                    problem.detail += ". Or run this with --pass-gaps";
                    return Err(problem);
                }
                page => page?,
            };
            output.print(&changes::Changes::from(&page).events).map_err(cannot_print)?;
            cursor = page.cursor;
            if let Some(file) = &file {
                output.deliver().map_err(cannot_print)?;
                file.store(&cursor)?;
            }
            if stops_when_caught_up && page.caught_up || until.is_some() && cursor.complete_until() >= until {
                eprintln!("later events: --cursor {cursor}");
                return Ok(Report::new(String::new(), ()));
            }
            if let Some(error) = outage.take_if(|_| page.events.iter().any(|event| event.at > began)) {
                return Err(error.into());
            }
        }
    }
}

async fn rewind(client: &Client, cursor: &FeedCursor, outlasts_outages: bool) -> Result<Option<Rewind>, Error> {
    loop {
        match client.rewind(cursor).await {
            Err(Error::Unknown(Unknown::Silence | Unknown::Unavailable(_))) if outlasts_outages => {}
            rewind => return rewind,
        }
    }
}

fn cannot_print(error: io::Error) -> Problem {
    Problem::unavailable(format!("cannot print: {error}"))
}
