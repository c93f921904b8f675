//! `pennyrail backup`.

use clap::Args;
use client::Client;
use http::Problem;
use serde_json::json;

use super::{Action, Report};
use crate::restore::{progress_bar, show};

#[derive(Args)]
pub struct Backup {}

impl Action for Backup {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let bar = progress_bar();
        let name = client.backup(|ready, shards| show(&bar)("shards copied", ready.into(), shards.into())).await;
        bar.finish_and_clear();
        let (name, seconds) = (name?.to_string(), bar.elapsed().as_secs_f64());
        let text = format!("The backup is complete, after {seconds:.1} s. Its name is\n{name}");
        Ok(Report::new(text, json!({ "name": name, "seconds": seconds })))
    }
}
