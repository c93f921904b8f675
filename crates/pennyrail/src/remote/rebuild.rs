//! `pennyrail rebuild`.

use clap::Args;
use client::{Client, Error, Rebuilt};
use http::Problem;
use ledger::Prefix;
use serde_json::json;
use wire::RebuildProgress;

use super::{Action, Report};

#[derive(Args)]
pub struct Rebuild {
    /// Only the shards under this prefix, such as 01
    #[arg(default_value = "")]
    prefix: Prefix,
    /// The nodes with the surviving replicas, by name or address. You declare that their folders are no old copies,
    /// and that the lost nodes will stay stopped for one lease
    #[arg(long, value_name = "NODE", value_delimiter = ',', required = true)]
    from: Vec<String>,
}

impl Action for Rebuild {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let from = self.from.iter().map(|name| name.trim().to_owned()).filter(|name| !name.is_empty());
        let shards = client.rebuild(self.prefix, &Vec::from_iter(from)).await?;
        let mut lines = Vec::from_iter(shards.iter().map(|it| format!("shard {}*: {}", it.wreck.prefix, outcome(it))));
        if shards.is_empty() {
            lines.push("No shard with a running replica lacks a majority, so nothing has been changed.".into());
        }
        let is_refused = |it: &Rebuilt| matches!(it.answers.last(), Some((_, Ok(RebuildProgress::Refused(_)))));
        if shards.iter().any(is_refused) {
            lines.push(IF_REFUSED.into());
        }
        if shards.iter().any(|it| it.answers.iter().any(|(_, answer)| matches!(answer, Ok(RebuildProgress::Done)))) {
            lines.push(IF_DONE.into());
        }
        let describe = |it: &Rebuilt| json!({ "prefix": it.wreck.prefix.to_string(), "done": it.is_done(), "detail": outcome(it) });
        let report = Report::new(lines.join("\n"), json!({ "shards": Vec::from_iter(shards.iter().map(describe)) }));
        let failure = (!shards.iter().all(Rebuilt::is_done)).then_some("some shards have not been rebuilt");
        Ok(Report { failure, ..report })
    }
}

const IF_REFUSED: &str = "A shard that was refused is as it was. Bring back another of its replicas, or else run \
                          `pennyrail salvage`, as docs/guides/salvage.md says.";

const IF_DONE: &str = "Make sure that the lost nodes are stopped. Until their leases end, and while they reach neither the \
                       archive nor the fence, an old copy of a survivor would let them spend a balance twice.";

fn outcome(Rebuilt { wreck, answers }: &Rebuilt) -> String {
    if answers.is_empty() {
        let names = Vec::from_iter(wreck.survivors.iter().map(|it| &*it.name)).join(", ");
        return format!("left alone, since --from names none of its survivors, which are on {names}");
    }
    Vec::from_iter(answers.iter().map(|(survivor, answer)| describe(&survivor.name, answer))).join("; ")
}

fn describe(node: &str, answer: &Result<RebuildProgress, Error>) -> String {
    match answer {
        Ok(RebuildProgress::Done) => format!("it has a majority again, with all that it had confirmed, from {node}"),
        Ok(RebuildProgress::Gone) => format!("{node} no longer holds it, since its keys or its replica have moved on"),
        Ok(RebuildProgress::Refused(reason)) => format!("the replica on {node} is refused, because {reason}"),
        Ok(RebuildProgress::AwaitsPlace) => format!(
            "{node} has found no node for another replica, and goes on looking. Start an empty one on another machine, and \
             in another zone if there are zones"
        ),
        Ok(RebuildProgress::AwaitsArchive) => {
            format!("{node} cannot reach the archive or the fence; run this again once it can")
        }
        Ok(RebuildProgress::Examining | RebuildProgress::Copying) => {
            format!("{node} is still waiting for the archive or its own disk; run this again")
        }
        Err(Error::Unknown(_)) => format!("no answer from {node}; if it is up, run this again"),
        Ok(RebuildProgress::AwaitsScribe) => format!(
            "{node}: none of the shard's scribes answers, and only they can show what was confirmed. Start one on its own folder; \
             `pennyrail status --json` names them. If all three are gone for good, see docs/guides/salvage.md"
        ),
        Err(error) => format!("{node}: {error}"),
    }
}
