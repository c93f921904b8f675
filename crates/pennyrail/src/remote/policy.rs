//! `pennyrail policy`.

use std::time::Duration;

use clap::{Args, builder::BoolishValueParser};
use client::Client;
use http::{Problem, policy::PolicyChange};

use super::{Action, Report};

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
    /// Copies of each shard. Shards gain or lose theirs while they serve
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..=9))]
    replicas: Option<u8>,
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
        let Change { autoscale, split_above, merge_below, merge_after, min_nodes, backup_every, replicas } = self;
        let backup_every_s = backup_every.map(|every| every.map(|span| span.as_secs_f64()));
        let merge_after_s = merge_after.map(|span| span.as_secs_f64());
        let policy =
            PolicyChange { autoscale, split_above, merge_below, merge_after_s, min_nodes, backup_every_s, replicas }
                .apply(client)
                .await?;

        let show = |rate: Rate| rate.map_or("auto".into(), |rate| format!("{rate} a second"));
        let span = |seconds| humantime::format_duration(Duration::from_secs_f64(seconds)).to_string();
        let text = format!(
            "autoscale    {}\nsplit above  {}\nmerge below  {}\nmerge after  {}\nmin nodes    {}\nbackup every {}\nreplicas     {}",
            if policy.autoscale { "on" } else { "off" },
            show(policy.split_above),
            show(policy.merge_below),
            span(policy.merge_after_s),
            policy.min_nodes,
            policy.backup_every_s.map_or("never".into(), span),
            policy.replicas,
        );
        Ok(Report::new(text, policy))
    }
}
