//! `pennyrail policy` and `trust`.

use std::time::Duration;

use clap::{Args, builder::BoolishValueParser};
use client::{Client, Error, Unknown};
use http::{Problem, policy::PolicyChange};
use ledger::Prefix;
use serde_json::json;
use wire::Unavailable;

use super::{Action, Report, nodes::replicas};

#[derive(Args)]
pub struct Change {
    /// Whether shards split, merge and move by themselves
    #[arg(long, value_name = "on|off", value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    autoscale: Option<bool>,
    /// Split a shard above this many transfers and reads a second, or `auto`: when it keeps its node busy
    #[arg(long, value_name = "RATE", value_parser = rate)]
    split_above: Option<Rate>,
    /// Merge siblings that together stay below this rate, or `auto`: when one node would hardly notice both
    #[arg(long, value_name = "RATE", value_parser = rate)]
    merge_below: Option<Rate>,
    /// How long they must stay below it, such as 2m
    #[arg(long, value_name = "TIME", value_parser = crate::typed::duration)]
    merge_after: Option<Duration>,
    /// Shards do not gather on fewer nodes than this
    #[arg(long, value_name = "COUNT")]
    min_nodes: Option<u32>,
    /// Take a backup this often, such as 1h, or `never`
    #[arg(long, value_name = "TIME", value_parser = interval)]
    backup_every: Option<Interval>,
}

/// None is `auto`.
type Rate = Option<u32>;

fn rate(text: &str) -> Result<Rate, &'static str> {
    if text == "auto" { Ok(None) } else { text.parse().map(Some).or(Err("give a whole number a second, or `auto`")) }
}

/// None is `never`.
type Interval = Option<Duration>;

fn interval(text: &str) -> anyhow::Result<Interval> {
    if text == "never" { Ok(None) } else { crate::typed::duration(text).map(Some) }
}

impl Action for Change {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Change { autoscale, split_above, merge_below, merge_after, min_nodes, backup_every } = self;
        let backup_every_s = backup_every.map(|every| every.map(|span| span.as_secs_f64()));
        let merge_after_s = merge_after.map(|span| span.as_secs_f64());
        let policy = PolicyChange { autoscale, split_above, merge_below, merge_after_s, min_nodes, backup_every_s }
            .apply(client)
            .await?;

        let show = |rate: Rate| rate.map_or("auto".into(), |rate| format!("{rate} a second"));
        let span = |seconds| humantime::format_duration(Duration::from_secs_f64(seconds)).to_string();
        let text = format!(
            "autoscale    {}\nsplit above  {}\nmerge below  {}\nmerge after  {}\nmin nodes    {}\nbackup every {}",
            if policy.autoscale { "on" } else { "off" },
            show(policy.split_above),
            show(policy.merge_below),
            span(policy.merge_after_s),
            policy.min_nodes,
            policy.backup_every_s.map_or("never".into(), span),
        );
        Ok(Report::new(text, policy))
    }
}

#[derive(Args)]
pub struct Trust {
    /// Only the shards under this prefix, such as 01
    #[arg(default_value = "")]
    prefix: Prefix,
    // This ends the wait of shards that have lost power while the archive is away. It is off because only the archive
    // can tell the latest folders from old copies. Turn it on only if you know that no folder has been put back. What
    // it saves is the rest of the archive's outage, which has not been measured. See
    // journal/bugs/52-a-power-cut-needs-the-archive.md.
    /// Vouch for no disk, but let the shards that wait for the archive serve without it. If their folders are old copies,
    /// balances can then be spent twice
    #[arg(long)]
    without_archive: bool,
    // This lets a shard serve again whose logs were torn, and whose other disk is gone. It is off because nothing can
    // tell a write that the power cut tore from one that was confirmed and then damaged. Turn it on only if the missing
    // disks are gone for good. How often it is needed has not been measured. See
    // journal/bugs/94-damage-passes-for-a-torn-write.md.
    /// Vouch also for the disks whose log ended in a broken record. If that was damage and no torn write, the last payments
    /// before the power cut may be undone, so give this only if the missing nodes' disks are gone for good
    #[arg(long, conflicts_with = "without_archive")]
    broken_logs: bool,
}

/// The answer of a node that cannot tell whether the token has been revoked.
const NO_QUORUM: Error = Error::Unknown(Unknown::Unavailable(Unavailable::NoOwner));
const WHY_NO_QUORUM: &str = "the token cannot be checked until a majority of some shard's nodes and the archive have answered. \
                             Trust revives no shard that has most of its nodes down; see `pennyrail status`";

impl Action for Trust {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let answers = match self.without_archive {
            true => client.trust_without_archive(self.prefix).await?,
            false if self.broken_logs => client.trust_broken_logs(self.prefix).await?,
            false => client.trust(self.prefix).await?,
        };
        // Some node is dead, or there would be no need of trust. But if none has done as asked, the command has failed.
        let errors = Vec::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref().err()));
        let clearest = errors.iter().min_by_key(|error| (matches!(error, Error::Unknown(_)), ***error != NO_QUORUM));
        if let Some(&error) = clearest.filter(|_| errors.len() == answers.len()) {
            return Err(if *error == NO_QUORUM { Problem::unavailable(WHY_NO_QUORUM) } else { error.clone().into() });
        }
        let (mut lines, mut nodes) = (Vec::new(), Vec::new());
        for (node, trusted) in answers {
            lines.push(match &trusted {
                Ok(count) if self.without_archive => format!("{node}: {} may now serve", replicas(*count as usize)),
                Ok(count) => format!("{node}: {} may now vote", replicas(*count as usize)),
                Err(error) if *error == NO_QUORUM => format!("{node}: {WHY_NO_QUORUM}"),
                Err(Error::Unknown(_)) => format!("{node}: no answer; if it is up, run this again"),
                Err(error) => format!("{node}: {error}"),
            });
            nodes.push(json!({ "node": node, "trusted": trusted.ok() }));
        }
        let whom = match self.without_archive {
            true => "This reaches only shards that have a leader",
            false => {
                "A node trusts only replicas that have had no leader for a second, and none that the others have \
                 shown to be an old copy: such a shard waits for its missing node"
            }
        };
        if !self.without_archive && !self.broken_logs {
            lines.push(
                "This passes over a node whose log ended in a broken record, which `pennyrail status` names.".into(),
            );
        }
        lines.push(format!("{whom}. If `pennyrail status` still asks for trust, run this again."));
        Ok(Report::new(lines.join("\n"), json!({ "nodes": nodes })))
    }
}
