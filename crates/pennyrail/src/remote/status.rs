//! `pennyrail status`.

use clap::Args;
use client::Client;
use http::Problem;
use monitor::{Finding, Severity, Status, Survey, Zone};

use super::{Action, Report};

#[derive(Args)]
pub struct Diagnose {
    // This finds a cut between any two shards of a large cluster before a payment meets it. It is off because its calls, and the
    // connections that they open, grow with the square of the cluster. Turn it on after a change to the network.
    // journal/bugs/137-status-overlooks-a-cut-between-shards.md has the counts.
    /// Try the links between all shards, however many. On hundreds of nodes this opens many connections
    #[arg(long)]
    all_links: bool,
}

impl Action for Diagnose {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let survey = Survey::take(client).await?;
        let survey =
            if self.all_links { survey.probe_all_links(client).await } else { survey.probe_links(client).await };
        let survey = survey.look_again(client).await;
        let status = Status::of(&survey);
        let mut paragraphs = vec![overview(&status)];
        paragraphs.extend(status.findings.iter().map(advice));
        let failure = (status.health > Severity::Ok).then_some("the cluster needs attention");
        let verdict = if survey.untried_links == 0 { "All is well." } else { "No fault was found." };
        paragraphs.extend(failure.is_none().then(|| verdict.into()));
        Ok(Report { failure, ..Report::new(paragraphs.join("\n\n"), status) })
    }
}

fn overview(status: &Status) -> String {
    let Status { nodes, shards, handoffs, accounts, ops, receipts, .. } = status;
    let up = nodes.iter().filter(|node| node.is_up()).count();
    let moving = handoffs.iter().filter(|handoff| !handoff.has_ended()).count();
    let credits = if *receipts == 1 { "credit" } else { "credits" };
    let backup = status.backup.as_ref().map(|backup| format!("\nbackup    {}, {} s old", backup.name, backup.age_s));
    let cut = status.cut_age_ms.map(|age| format!("\nshipped   a whole cut, {:.1} s old", age as f64 / 1000.0));
    let format = status.format.map(|format| format!("\nformat    {format}"));
    let zones = String::from_iter(status.zones.iter().map(zone));
    format!(
        "nodes     {up} of {} up\n{zones}shards    {}, with {moving} splitting or merging\naccounts  {accounts}\n\
         load      {ops} transfers and reads a second, {receipts} {credits} in flight{}{}{}",
        nodes.len(),
        shards.len(),
        format.unwrap_or_default(),
        backup.unwrap_or_default(),
        cut.unwrap_or_default(),
    )
}

fn zone(zone @ Zone { name, nodes, up, replicas, leads, .. }: &Zone) -> String {
    format!("zone      {name}: {up} of {nodes} up, {replicas} replicas, {leads} leading; {}\n", zone.loss())
}

fn advice(finding: &Finding) -> String {
    let label = match finding.severity {
        Severity::Ok => "note",
        Severity::Warning => "WARNING",
        Severity::Critical => "CRITICAL",
    };
    format!("{label:10}{}\n{:10}{}", finding.summary, "", finding.advice)
}
