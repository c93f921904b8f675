//! The whole cluster at a glance.

use serde::Serialize;
use utoipa::ToSchema;
use wire::Origin;

use crate::{
    Finding, Fleet, Handoff, Node, Point, Severity, Shard, Survey, Zone, findings, handoffs, nodes, shards, shared,
    zones,
};

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Status {
    /// That of the worst finding.
    pub health: Severity,
    /// What is wrong or worth knowing, and what to do about it. The worst comes first.
    pub findings: Vec<Finding>,
    pub accounts: u64,
    /// Transfers and reads a second.
    pub ops: u64,
    /// Credits on their way from one shard to another.
    pub receipts: u64,
    /// The unarchived records at which a shard refuses new transfers.
    pub archive_budget: u64,
    /// The newest backup that a node has taken since it started, or that the schedule has found.
    pub backup: Option<Backup>,
    /// The age of the shipped log's newest whole cut: the loss of every node would lose the requests since. Null if none is known.
    pub cut_age_ms: Option<u64>,
    /// If this cluster is only a rehearsal of a restore: the backup that it was founded with.
    pub rehearsal_of: Option<String>,
    /// The format that the cluster writes. Null if no node that answered has joined it.
    pub format: Option<u8>,
    pub nodes: Vec<Node>,
    /// By name. There are none unless some node names one.
    pub zones: Vec<Zone>,
    pub fleet: Fleet,
    /// In key order. Every key is under exactly one.
    pub shards: Vec<Shard>,
    /// Those under way, and then the latest that have ended.
    pub handoffs: Vec<Handoff>,
    /// Oldest first. A node keeps it only while somebody keeps asking it.
    pub trend: Vec<Point>,
    /// Asking a node again sooner than this gets the same answer.
    pub fresh_for_ms: u64,
}

#[derive(Clone, Debug, Serialize, ToSchema)]
pub struct Backup {
    pub name: String,
    /// Since it began.
    pub age_s: u64,
}

impl Status {
    pub fn of(survey: &Survey) -> Status {
        let shards = shards::shards(survey);
        let nodes = nodes::nodes(survey, &shards);
        let mut status = Status {
            health: Severity::Ok,
            findings: Vec::new(),
            accounts: shards.iter().map(|shard| shard.accounts).sum(),
            ops: shards.iter().map(|shard| u64::from(shard.ops)).sum(),
            receipts: shards.iter().map(|shard| shard.receipts).sum(),
            archive_budget: survey.up().map(|node| node.archive_budget).min().unwrap_or(u64::MAX),
            backup: survey.newest_backup().map(|(name, age)| Backup { name: name.to_string(), age_s: age.as_secs() }),
            cut_age_ms: survey.shipped.and_then(|it| it.cut_age).map(|age| age.as_millis() as u64),
            rehearsal_of: survey.cluster_config().and_then(|cluster_config| match cluster_config.origin {
                Origin::Rehearsal(backup) => Some(backup.to_string()),
                Origin::Empty | Origin::Replacement(_) => None,
            }),
            format: survey.up().filter(|node| node.cluster_config.is_some()).map(|node| node.format.0).max(),
            zones: zones::zones(&nodes, &shards, survey),
            nodes,
            fleet: Fleet::of(survey),
            shards,
            handoffs: handoffs::handoffs(survey),
            trend: Vec::new(),
            fresh_for_ms: shared::rest(survey.asked()).as_millis() as u64,
        };
        status.findings = findings::findings(&status, survey);
        status.health = status.findings.first().map_or(Severity::Ok, |worst| worst.severity);
        status
    }
}
