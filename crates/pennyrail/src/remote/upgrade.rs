//! `pennyrail upgrade`.

use clap::Args;
use client::Client;
use http::Problem;
use serde_json::json;

use super::{Action, Report};

#[derive(Args)]
pub struct Upgrade {}

impl Action for Upgrade {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let format = client.upgrade().await?;
        let report = Report::new(format!("the cluster writes format {format}"), json!({ "format": format }));
        let failure = (format < wire::Formats::OF_THIS_BUILD.newest)
            .then_some("the nodes run an older version than this program; replace theirs, and run this again");
        Ok(Report { failure, ..report })
    }
}
