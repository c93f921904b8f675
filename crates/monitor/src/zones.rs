//! Each zone's state, and what its loss would stop.

use std::collections::{BTreeMap, HashMap};

use serde::Serialize;
use utoipa::ToSchema;
use wire::{FailureDomain, Spread, Zones};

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
    /// The shards that have a majority, and would have none without this zone.
    pub loss_stops_shards: usize,
    /// Their share of all keys, from 0 to 1.
    pub loss_stops_keys: f64,
}

/// By name. There are none unless some node names one.
pub(crate) fn zones(nodes: &[Node], shards: &[Shard]) -> Vec<Zone> {
    let (mut zones, mut zone_at) = (BTreeMap::<&str, Zone>::new(), HashMap::new());
    for (name, node) in nodes.iter().filter_map(|node| Some((node.zone.as_deref()?, node))) {
        let zone = zones.entry(name).or_insert_with(|| Zone { name: name.into(), ..Zone::default() });
        zone.nodes += usize::from(node.state != NodeState::Released);
        zone.up += usize::from(node.is_up());
        zone.replicas += node.replicas;
        zone.leads += node.leads;
        zone_at.insert(node.address.as_str(), name);
    }
    for shard in shards {
        let is_majority = |voters: usize| 2 * voters > shard.staying.len();
        let present = shard.staying.iter().filter(|(_, is_present)| *is_present);
        let mut present = Vec::from_iter(present.map(|(voter, _)| zone_at.get(voter.as_str())));
        present.sort_unstable();
        for in_zone in present.chunk_by(PartialEq::eq) {
            if is_majority(present.len())
                && !is_majority(present.len() - in_zone.len())
                && let Some(zone) = in_zone[0].and_then(|name| zones.get_mut(name))
            {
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
        let voters: Vec<&FailureDomain> = shard.staying.iter().filter_map(|it| domains.get(&it.0).copied()).collect();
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
