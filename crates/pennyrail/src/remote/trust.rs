//! `pennyrail trust`.

use clap::Args;
use client::{Client, Error, Trusted};
use http::Problem;
use ledger::Prefix;
use serde_json::json;

use super::{Action, Report, nodes::replicas};

#[derive(Args)]
pub struct Trust {
    /// Only the shards under this prefix, such as 01
    #[arg(default_value = "")]
    prefix: Prefix,
    /// The nodes whose disks are gone for good, by name or address. If any is left out, nothing is done, and you are told which
    #[arg(long, value_name = "NODE", value_delimiter = ',')]
    lost: Vec<String>,
    // This ends the wait of shards that have lost power while the archive is away. It is off because only the archive
    // can tell the latest folders from old copies. Turn it on only if you know that no folder has been put back. What
    // it saves is the rest of the archive's outage, which has not been measured. See
    // journal/bugs/52-a-power-cut-needs-the-archive.md.
    /// Vouch for no disk, but let the shards that wait for the archive serve without it. If their folders are old copies,
    /// or the shard was rebuilt without them less than a lease ago and they cannot reach the fence, balances can then be spent twice.
    /// A shard that lacks a replica also needs `--lost`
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

impl Action for Trust {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let named = Vec::from_iter(self.lost.iter().map(|name| name.trim().to_owned()));
        let Trusted { nodes: answers, lost } = match self.without_archive {
            true if named.is_empty() => {
                Trusted { nodes: client.trust_without_archive(self.prefix).await?, ..Trusted::default() }
            }
            true => {
                let lost = client.give_up_for_overruling(self.prefix, &named).await?;
                Trusted { nodes: client.trust_without_archive(self.prefix).await?, lost }
            }
            false => client.trust(self.prefix, &named, self.broken_logs).await?,
        };
        // Some node is dead, or there would be no need of trust. But if none has done as asked, the command has failed.
        let errors = Vec::from_iter(answers.iter().filter_map(|(_, answer)| answer.as_ref().err()));
        let clearest = errors.iter().min_by_key(|error| matches!(error, Error::Unknown(_)));
        let is_refused =
            |error: &Error| matches!(error, Error::Conflict(_)) && !answers.iter().any(|it| matches!(it.1, Ok(1..)));
        if let Some(&error) = clearest.filter(|it| errors.len() == answers.len() || lost.is_empty() && is_refused(it)) {
            return Err(error.clone().into());
        }
        let (mut lines, mut nodes) = (Vec::new(), Vec::new());
        for (node, trusted) in answers {
            lines.push(match &trusted {
                Ok(count) if self.without_archive => format!("{node}: {} may now serve", replicas(*count as usize)),
                Ok(count) => format!("{node}: {} may now vote", replicas(*count as usize)),
                Err(Error::Unknown(_)) => format!("{node}: no answer; if it is up, run this again"),
                Err(error) => format!("{node}: {error}"),
            });
            nodes.push(json!({ "node": node, "trusted": trusted.ok() }));
        }
        let on_return = "If it comes back, its node stops and erases nothing";
        lines.extend(lost.iter().map(|name| format!("The disk of {name} has been given up. {on_return}.")));
        let whom = match self.without_archive {
            true => "This reaches only shards that have a leader",
            false => {
                "This trusts only a majority that has had no leader for a second, and no replica that the others have \
                 shown to be an old copy: such a shard waits for its missing node"
            }
        };
        if !self.without_archive && !self.broken_logs {
            lines.push(
                "This passes over a node whose log ended in a broken record, which `pennyrail status` names.".into(),
            );
        }
        lines.push(format!("{whom}. If `pennyrail status` still asks for trust, run this again."));
        Ok(Report::new(lines.join("\n"), json!({ "nodes": nodes, "lost": lost })))
    }
}
