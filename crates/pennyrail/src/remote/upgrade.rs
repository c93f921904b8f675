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
        Ok(Report::new(format!("the cluster writes format {format}"), json!({ "format": format })))
    }
}
