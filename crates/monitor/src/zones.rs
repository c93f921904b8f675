//! Each zone's state, and what its loss would stop.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use utoipa::ToSchema;
use wire::{Addr, FailureDomain, Spread, Zones};

use crate::{
    Finding, Node, NodeState, Severity, Shard, Status, Survey,
    wording::{finding, list, nodes, shards},
};

#[derive(Clone, Debug, Default, Serialize, ToSchema)]
pub struct Zone {
    pub name: String,
    /// Its nodes that have not been released, and how many of them answer.
    pub nodes: usize,
    pub up: usize,
    pub replicas: usize,
    pub leads: usize,
    /// The shards that can commit, and without this zone would lack a majority, or a stand-in for the voters that are lost.
    pub loss_stops_shards: usize,
    /// Their share of all keys, from 0 to 1.
    pub loss_stops_keys: f64,
    /// The shards that have stopped already, and have a sound copy here.
    pub stopped_shards: usize,
    /// The shards whose only sound copies are here, whether or not they have stopped.
    pub last_copies: usize,
}

impl Zone {
    /// What its loss would do, in words.
    pub fn loss(&self) -> String {
        let shards = |count: usize| if count == 1 { "1 shard".into() } else { format!("{count} shards") };
        match (100.0 * self.loss_stops_keys).ceil() {
            _ if self.up == 0 && self.replicas > 0 => "it is out".into(),
            _ if self.last_copies > 0 => format!("its loss would take the last copy of {}", shards(self.last_copies)),
            0.0 if self.stopped_shards > 0 => {
                format!("it has copies of {} already stopped", shards(self.stopped_shards))
            }
            0.0 => "its loss would stop nothing".into(),
            percent => format!("its loss would stop {percent}% of the keys"),
        }
    }
}

/// By name. There are none unless some node names one.
pub(crate) fn zones(nodes: &[Node], shards: &[Shard], survey: &Survey) -> Vec<Zone> {
    let mut zones = BTreeMap::<&str, Zone>::new();
    for (name, node) in nodes.iter().filter_map(|node| Some((node.zone.as_deref()?, node))) {
        let zone = zones.entry(name).or_insert_with(|| Zone { name: name.into(), ..Zone::default() });
        zone.nodes += usize::from(node.state != NodeState::Released);
        zone.up += usize::from(node.is_up());
        zone.replicas += node.replicas;
        zone.leads += node.leads;
    }
    let node_at = HashMap::<_, _>::from_iter(nodes.iter().map(|node| (node.address.as_str(), node)));
    let zone_of = |node: &Addr| node_at.get(node.as_str())?.zone.as_deref();
    for shard in shards {
        let survives = |is_lost: &dyn Fn(&Addr) -> bool| {
            shard.standing.survives_loss_of(is_lost, |one, other| survey.is_cut(one, other))
        };
        let can_commit = survives(&|_| false);
        // A replica of a shard with no leader keeps up with nobody, and is a copy all the same.
        let answering = shard.staying.iter().filter_map(|voter| node_at.get(voter.as_str()));
        let copies = Vec::from_iter(answering.filter(|node| node.is_up() && !shard.wiped.contains(&node.name)));
        for (&name, zone) in &mut zones {
            let here = copies.iter().filter(|node| node.zone.as_deref() == Some(name)).count();
            zone.stopped_shards += usize::from(here > 0 && !can_commit);
            zone.last_copies += usize::from(here > 0 && here == copies.len());
            if can_commit && !survives(&|node| zone_of(node) == Some(name)) {
                zone.loss_stops_shards += 1;
                zone.loss_stops_keys += 0.5f64.powi(shard.prefix.len() as i32);
            }
        }
    }
    zones.into_values().collect()
}

pub(crate) fn spread(survey: &Survey) -> Option<Spread> {
    Some(Zones::from_iter(&survey.node_records).spread(survey.cluster_config()?.replicas))
}

pub(crate) fn out(status: &Status) -> Option<Finding> {
    let out = status.zones.iter().filter(|zone| zone.up == 0 && zone.replicas > 0);
    let summary = format!("No node answers in zone {}.", list(out.map(|zone| zone.name.clone()).collect())?);
    let advice = "Stop no node elsewhere. No other zone is given more than its share of a shard's copies, so if this one \
                  is gone for good, start nodes in a new one.";
    finding(Severity::Warning, "zone_out", summary, advice)
}

pub(crate) fn crowded(status: &Status, survey: &Survey) -> Option<Finding> {
    let spread = spread(survey)?;
    let domains = HashMap::<_, _>::from_iter(survey.node_records.iter().map(|record| (&record.addr, &record.domain)));
    let is_crowded = |shard: &Shard| {
        let voters: Vec<&FailureDomain> = shard.staying.iter().filter_map(|it| domains.get(it).copied()).collect();
        (0..voters.len()).any(|at| !spread.has_room(voters[at], voters[..at].iter().copied()))
    };
    let summary = format!("One zone has too many of the copies of {}.", shards(status, is_crowded)?);
    let advice =
        format!("They move by themselves. If this lasts, add a machine in another zone: each shard needs {spread}.");
    finding(Severity::Warning, "shared_zone", summary, advice)
}

/// `init` and `policy` refuse such a number, but zones may be named later, and a restore takes its backup's.
pub(crate) fn unsafe_count(survey: &Survey) -> Option<Finding> {
    let spread = spread(survey)?;
    let summary = format!("The number of replicas is {}, so the loss of one zone would stop shards.", spread.replicas);
    finding(
        Severity::Warning,
        "replicas_unfit_for_zones",
        summary,
        "Choose 3 or 5, with `pennyrail policy --replicas`.",
    )
    .filter(|_| !spread.outlasts_a_zone() && Zones::from_iter(&survey.node_records).count() >= Spread::MIN_ZONES)
}

pub(crate) fn too_few(status: &Status) -> Option<Finding> {
    let zones = list(status.zones.iter().map(|zone| zone.name.clone()).collect())?;
    if let Some(unnamed) = nodes(status, |node| node.zone.is_none() && node.is_up()) {
        let advice =
            "Such a node does not count towards the three zones that outlast the loss of one. Restart it with --zone.";
        return finding(Severity::Ok, "zone_unnamed", format!("No --zone is given for {unnamed}."), advice);
    }
    let summary = format!("Every node is in {}.", zones.replace(" and ", " or "));
    finding(Severity::Ok, "too_few_zones", summary, "It takes three zones to serve through the loss of one.")
        .filter(|_| status.zones.len() < Spread::MIN_ZONES)
}
