//! `pennyrail shards`, `split` and `merge`.

use clap::Args;
use client::Client;
use http::{Problem, shards, view};
use ledger::{Handoff, Invalid, Prefix};

use super::{Action, Report};

#[derive(Args)]
pub struct Tree {}

impl Action for Tree {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let list = shards::find(client).await?;
        let mut rows = Vec::new();
        draw(&list.shards, Prefix::ROOT, ["", ""], &mut rows);
        let width = rows.iter().map(|(branch, _)| branch.chars().count()).max().unwrap_or(0);
        let lines: Vec<_> =
            rows.iter().map(|(branch, about)| format!("{branch:width$}  {about}").trim_end().to_owned()).collect();
        Ok(Report::new(lines.join("\n"), list))
    }
}

/// Adds a row for `prefix`, which `twig` leads to, and rows for all under it, which start with `stem`.
fn draw(shards: &[view::Shard], prefix: Prefix, [twig, stem]: [&str; 2], rows: &mut Vec<(String, String)>) {
    let (branch, name) = (format!("{twig}{prefix}*"), prefix.to_string());
    if let Some(view::Shard { epoch, leader, replicas, .. }) = shards.iter().find(|shard| shard.prefix == name) {
        let leader = leader.as_deref().unwrap_or("nobody");
        rows.push((branch, format!("epoch {epoch}, led by {leader}, on {}", replicas.join(" "))));
    } else if let Some([lower, upper]) = prefix.halves() {
        rows.push((branch, String::new()));
        draw(shards, lower, [&format!("{stem}├─ "), &format!("{stem}│  ")], rows);
        draw(shards, upper, [&format!("{stem}└─ "), &format!("{stem}   ")], rows);
    }
}

#[derive(Args)]
pub struct Split {
    /// The shard's prefix, such as 01. A lone shard's is ""
    #[arg(value_parser = prefix)]
    prefix: Prefix,
}

impl Action for Split {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        Ok(begun("split", client.split(self.prefix).await?))
    }
}

#[derive(Args)]
pub struct Merge {
    /// Either sibling's prefix, such as 01
    #[arg(value_parser = prefix)]
    prefix: Prefix,
}

impl Action for Merge {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        Ok(begun("merge", client.merge(self.prefix).await?))
    }
}

fn begun(what: &str, handoff: Handoff) -> Report {
    let view = view::Handoff::from(handoff);
    Report::new(format!("a {what} into {}* has begun; `pennyrail shards` will show it", view.into.join("* and ")), view)
}

/// Takes a prefix as the tree shows it too, with its star.
fn prefix(text: &str) -> Result<Prefix, Invalid> {
    text.strip_suffix('*').unwrap_or(text).parse()
}
