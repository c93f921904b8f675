//! `pennyrail status`.

use clap::Args;
use client::Client;
use http::Problem;
use monitor::{Finding, Severity, Status, Survey};

use super::{Action, Report};

#[derive(Args)]
pub struct Diagnose {}

impl Action for Diagnose {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let status = Status::of(&Survey::take(client).await?.probe_links(client).await);
        let mut paragraphs = vec![overview(&status)];
        paragraphs.extend(status.findings.iter().map(advice));
        let failure = (status.health > Severity::Ok).then_some("the cluster needs attention");
        paragraphs.extend(failure.is_none().then(|| "All is well.".into()));
        Ok(Report { failure, ..Report::new(paragraphs.join("\n\n"), status) })
    }
}

fn overview(status: &Status) -> String {
    let Status { nodes, shards, handoffs, accounts, ops, receipts, .. } = status;
    let up = nodes.iter().filter(|node| node.is_up()).count();
    let moving = handoffs.iter().filter(|handoff| !handoff.has_ended()).count();
    let credits = if *receipts == 1 { "credit" } else { "credits" };
    let backup = status.backup.as_ref().map(|backup| format!("\nbackup    {}, {} s old", backup.name, backup.age_s));
    let format = status.format.map(|format| format!("\nformat    {format}"));
    format!(
        "nodes     {up} of {} up\nshards    {}, with {moving} splitting or merging\naccounts  {accounts}\n\
         load      {ops} transfers and reads a second, {receipts} {credits} in flight{}{}",
        nodes.len(),
        shards.len(),
        format.unwrap_or_default(),
        backup.unwrap_or_default(),
    )
}

fn advice(finding: &Finding) -> String {
    let label = match finding.severity {
        Severity::Ok => "note",
        Severity::Warning => "WARNING",
        Severity::Critical => "CRITICAL",
    };
    format!("{label:10}{}\n{:10}{}", finding.summary, "", finding.advice)
}
