//! `pennyrail resume`.

mod list;

use clap::Args;
use client::Client;
use http::Problem;
use serde_json::json;

use self::list::List;
use super::{Action, Report};

#[derive(Args)]
pub struct Resume {
    /// Keep the pause, but let the confirmed requests in this file through it, as they were answered. It is CSV with the columns payer
    /// and key, paid for a closing or a payment with up_to, and ended for a hold that was captured, released or expired
    #[arg(long, value_name = "FILE", value_parser = read)]
    only: Option<List>,
}

impl Action for Resume {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Some(List { requests, unused_columns }) = self.only else {
            client.resume().await?;
            return Ok(Report::new("no account is paused".to_owned(), json!({ "paused": false })));
        };
        client.admit(&requests).await?;
        let paid = requests.iter().filter(|(.., told)| told.paid.is_some()).count();
        let ended = requests.iter().filter(|(.., told)| told.ended.is_some()).count();
        let mut text = format!(
            "Requests that pass the pause: {}. With the amount paid: {paid}. Holds that have ended: {ended}. If one is still told to \
             try again, repeat this.",
            requests.len()
        );
        if !unused_columns.is_empty() {
            text += &format!("\nThese columns were not used: {unused_columns:?}. Only payer, key, paid and ended are.");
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
