//! `pennyrail pause` and `pennyrail resume`.

mod list;

use clap::Args;
use client::Client;
use http::Problem;
use serde_json::json;

use self::list::List;
use super::{Action, Report};

#[derive(Args)]
pub struct Pause {}

impl Action for Pause {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        client.pause().await?;
        Ok(Report::new("every account is paused until `pennyrail resume`".to_owned(), json!({ "paused": true })))
    }
}

#[derive(Args)]
pub struct Resume {
    /// Keep the pause, but let the confirmed requests in this file through it, as they were answered. It is CSV with the columns payer
    /// and key, paid for a closing or a payment with up_to, ended for a hold that was captured, released or expired, and expires_at
    /// for any other hold. The output of `backups lost` is such a file
    #[arg(long, value_name = "FILE", value_parser = read)]
    only: Option<List>,
}

impl Action for Resume {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Some(List { requests, unused_columns }) = self.only else {
            client.resume().await?;
            return Ok(Report::new("no account is paused".to_owned(), json!({ "paused": false })));
        };
        if client.admit(&requests).await? == 0 && !requests.is_empty() {
            let why = "none of these payers is paused, so their requests would be judged afresh. After a restore, run \
                       `pennyrail pause` first";
            return Err(client::Error::Conflict(why.into()).into());
        }
        let paid = requests.iter().filter(|(.., told, _)| told.paid.is_some()).count();
        let ended = requests.iter().filter(|(.., told, _)| told.ended.is_some()).count();
        let mut text = format!(
            "Requests that pass the pause: {}. With the amount paid: {paid}. Holds that have ended: {ended}. If one is still told to \
             try again, repeat this.",
            requests.len()
        );
        if !unused_columns.is_empty() {
            text += &format!(
                "\nThese columns were not used: {unused_columns:?}. Only payer, key, paid, ended, expires_at, drawn, excess, credited, owed and still_held are."
            );
        }
        let json =
            json!({ "admitted": requests.len(), "paid": paid, "ended": ended, "unused_columns": unused_columns });
        Ok(Report::new(text, json))
    }
}

/// The columns that it uses are ASCII, so it does not matter which legacy encoding the others have.
fn read(path: &str) -> Result<List, String> {
    let bytes = std::fs::read(path).map_err(|error| format!("cannot read it: {error}"))?;
    List::parse(&encoding_rs::UTF_8.decode(&bytes).0).map_err(|error| format!("{error:#}"))
}
