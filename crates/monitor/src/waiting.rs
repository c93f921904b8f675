//! What waits at a node's leaders, for an operator or for the ledger itself, and shows in no node's status.

use std::collections::BTreeSet;

use client::{Client, Error};
use types::Prefix;
use wire::{Addr, Backlogs, Condition, Format, NodeStatus, Role};

use crate::{
    Finding, Severity, Survey,
    wording::{finding, list},
};

#[derive(Debug, Default)]
pub struct Waiting {
    /// The shards that have paused accounts.
    pub paused: Vec<Prefix>,
    pub backlogs: Backlogs,
}

impl Waiting {
    /// Asks the node that has this status, at this address, as far as it may have anything to tell.
    pub async fn at(node: &NodeStatus, addr: Addr, client: &Client) -> Result<Waiting, Error> {
        let (mut waiting, leads) = (Waiting::default(), node.replicas.iter().any(|it| it.role == Role::Leader));
        if leads {
            waiting.paused = client.paused_shards(addr.clone()).await?;
        }
        if node.format >= Format::V7 && (leads || node.condition != Condition::Fit) {
            waiting.backlogs = client.backlogs(addr).await?;
        }
        Ok(waiting)
    }
}

fn shards(survey: &Survey, of: fn(&Waiting) -> &[Prefix]) -> Option<String> {
    list(BTreeSet::from_iter(survey.waiting.values().flat_map(of)).iter().map(|prefix| format!("{prefix}*")).collect())
}

pub(crate) fn paused(survey: &Survey) -> Option<Finding> {
    let shards = shards(survey, |it| &it.paused)?;
    let summary = format!("A salvage or an operator has paused accounts in {shards}, so they pay nothing new.");
    let advice = "Send the requests that it may have lost again, and then run `pennyrail resume`. A backup from before that \
                  restores as paused.";
    finding(Severity::Critical, "paused", summary, advice)
}

pub(crate) fn held_back(survey: &Survey) -> Option<Finding> {
    let shards = shards(survey, |it| &it.backlogs.held_back)?;
    let summary =
        format!("Since the restore, unknown keys from before it are told to try again in {shards}. Later keys pay.");
    let advice = "They may be of lost requests. Send those again, as docs/reference/lost-requests.md says, or give them up. Then \
                  run `pennyrail resume`.";
    // A restore's steps check status before they resume, and a caller that is kept waiting is a finding of its own.
    finding(Severity::Ok, "keys_held_back", summary, advice)
}

pub(crate) fn overdue_holds(survey: &Survey) -> Option<Finding> {
    let count = Some(survey.waiting.values().map(|it| it.backlogs.overdue_holds).sum::<u64>()).filter(|it| *it > 0)?;
    let at_least = if count < Backlogs::MAX_OVERDUE as u64 { "" } else { "at least " };
    let summary = format!("Holds that are overdue and still open: {at_least}{count}.");
    let advice = "They end by themselves, and are late after an outage or if many are due at once. Until then, payments that need \
                  their money wait.";
    finding(Severity::Ok, "holds_overdue", summary, advice)
}
