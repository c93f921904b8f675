//! `pennyrail nodes`, `fleet`, `release`, `drain` and `remove`.

use std::time::{Duration, Instant};

use clap::Args;
use client::Client;
use http::{
    Problem,
    nodes::{self, Node, Nodes},
};
use monitor::{Fleet, Survey};
use wire::Intent;

use super::{Action, Report};

const POLL: Duration = Duration::from_millis(200);
/// The largest shard moves well within this.
const STUCK_AFTER: Duration = Duration::from_secs(120);
/// Outlasts an election, a seal and most splits, during which a node may not be shown to be empty.
const UNSURE_AFTER: Duration = Duration::from_secs(10);

pub fn replicas(count: usize) -> String {
    format!("{count} replica{}", if count == 1 { "" } else { "s" })
}

#[derive(Args)]
pub struct List {}

impl Action for List {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let nodes: Vec<Node> = client.nodes().await?.into_iter().map(Node::from).collect();
        let width = nodes.iter().map(|node| node.name.len()).max().unwrap_or(0);
        let line = |Node { name, address, zone, state, drained, replicas: held, leads, busy, .. }: &Node| {
            let busy = busy.map_or(String::new(), |busy| format!(", {:.0}% busy", busy * 100.0));
            let drained = if *drained { ", drained" } else { "" };
            let zone = zone.as_ref().map_or(String::new(), |zone| format!(", in zone {zone}"));
            format!("{name:width$}  {state:8}  {address}  {}, {leads} leading{busy}{drained}{zone}", replicas(*held))
        };
        Ok(Report::new(nodes.iter().map(line).collect::<Vec<_>>().join("\n"), Nodes { nodes }))
    }
}

#[derive(Args)]
pub struct Advise {}

impl Action for Advise {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let fleet = Fleet::of(&Survey::take(client).await?);
        let Fleet { on, in_use, wanted, wanted_soon, start, release, .. } = &fleet;
        let mut text = format!("{on} on, {in_use} in use; {wanted} wanted now, {wanted_soon} soon");
        for (verb, names) in [("start", start), ("release", release)].iter().filter(|(_, names)| !names.is_empty()) {
            text += &format!("\n{verb}: {}", names.join(" "));
        }
        Ok(Report::new(text, fleet))
    }
}

#[derive(Args)]
pub struct Release {
    /// The node's name or address
    #[arg(value_parser = crate::typed::word)]
    name: String,
}

impl Action for Release {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let node = nodes::assign(client, &self.name, Intent::Released).await?;
        let caveat =
            if node.busy.is_none() { "; it does not answer, so order no stop if it may be booting" } else { "" };
        let text = format!("{} may be switched off, and serves again when it is next started{caveat}", self.name);
        Ok(Report::new(text, node))
    }
}

#[derive(Args)]
pub struct Drain {
    /// The node's name or address
    #[arg(value_parser = crate::typed::word)]
    name: String,
    // This orders the opposite of a drain, so it is off. Give it when a drained node is to serve again. It has no gain
    // to measure. journal/decisions/placement.md explains drains.
    /// Let it hold replicas again
    #[arg(long)]
    undo: bool,
    // This lets a script order several drains at once. It is off so that success means that the node may be stopped.
    // Turn it on only if something else waits for the node to be empty. The gain has not been measured.
    // journal/decisions/placement.md explains drains.
    /// Return at once, and not when it is empty
    #[arg(long, conflicts_with = "undo")]
    no_wait: bool,
}

impl Action for Drain {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let name = &self.name;
        if self.undo {
            let node = nodes::assign(client, name, Intent::Serve).await?;
            return Ok(Report::new(format!("{name} may hold replicas again"), node));
        }
        let node = nodes::assign(client, name, Intent::Drain).await?;
        if self.no_wait {
            return Ok(Report::new(format!("{name} is being drained; `pennyrail nodes` will show it idle"), node));
        }
        let (mut progress, mut unsure_since) = ((usize::MAX, Instant::now()), None);
        loop {
            let found = nodes::find(client, name).await?;
            // The record may come from a node that has not heard of the drain, and then no leader has been asked.
            let may_hold_more = found.replicas == 0 && (found.may_hold_more || found.record.intent != Intent::Drain);
            let node = Node::from(found);
            unsure_since = may_hold_more.then(|| unsure_since.unwrap_or_else(Instant::now));
            let failure = match node.replicas {
                0 if let Some(since) = unsure_since => (since.elapsed() > UNSURE_AFTER).then_some(
                    "it may hold a shard whose nodes are not known; keep its folder, and see `pennyrail status`",
                ),
                0 => return Ok(Report::new(format!("{name} is empty, and may be stopped"), node)),
                left if left < progress.0 => {
                    progress = (left, Instant::now());
                    eprintln!("{name} has {} left", replicas(left));
                    None
                }
                _ => (progress.1.elapsed() > STUCK_AFTER)
                    .then_some("the drain goes on, but is stuck; see that the other nodes are up, or add one"),
            };
            if failure.is_some() {
                return Ok(Report { failure, ..Report::new(format!("{name} may not be empty"), node) });
            }
            tokio::time::sleep(POLL).await;
        }
    }
}

#[derive(Args)]
pub struct Remove {
    /// The node's name or address
    #[arg(value_parser = crate::typed::word)]
    name: String,
}

impl Action for Remove {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let node = nodes::assign(client, &self.name, Intent::Removed).await?;
        Ok(Report::new(format!("{} is forgotten", self.name), node))
    }
}
