//! Says how many machines should be switched on, and which to start or release.
//!
//! This is advice for a scheduler, made from one survey of all nodes. It may be stale: a node checks for itself that
//! it holds nothing before it agrees to be released. It assumes one node on each machine.
//!
//! Shards split in halves, so a node whose load is over its limit calls for two nodes, and then for four. Nodes are
//! added in whole copysets, and are started in address order, which is how empty nodes form copysets. Each zone gets
//! equally many. A node that is strained, as for want of memory, calls for one more to take some of its replicas.

use std::collections::{BTreeMap, BTreeSet};

use wire::{Addr, Intent, NodeRecord, NodeStatus, Spread, Zones};

use crate::params::FLEET_HORIZON;

#[derive(Clone, Debug, Default, PartialEq)]
pub struct FleetPlan<'a> {
    /// The nodes that answered, and are not drained.
    pub on: usize,
    /// The nodes that hold a replica, or that a group counts on.
    pub in_use: usize,
    /// These may be more nodes than there are.
    pub wanted: usize,
    pub wanted_soon: usize,
    /// Released nodes, as many as are lacking.
    pub start: Vec<&'a NodeRecord>,
    /// Idle nodes, as many as are to spare. The first is the least needed.
    pub release: Vec<&'a NodeRecord>,
}

impl<'a> FleetPlan<'a> {
    /// `records` are of all nodes, and `statuses` of those that answered.
    pub fn new(records: &'a [NodeRecord], statuses: &BTreeMap<Addr, NodeStatus>) -> FleetPlan<'a> {
        let Some((cluster, policy)) = statuses.values().find_map(|it| Some((it.cluster_config?, it.policy))) else {
            return FleetPlan::default();
        };
        let holders = statuses.values().filter(|node| !node.replicas.is_empty());
        let rosters = holders.clone().flat_map(|node| &node.replicas).map(|replica| &replica.roster);
        let members = rosters.flat_map(|roster| roster.members()).map(|member| &member.addr);
        let in_use: BTreeSet<&Addr> = holders.map(|node| &node.addr).chain(members).collect();

        let mut records = Vec::from_iter(records);
        records.sort_by_key(|record| &record.addr);
        let copyset = usize::from(cluster.replicas);
        // A node in use that is dead or drained is not on, so it counts as lacking.
        let least = least_for_repairs(&records, &in_use, cluster.replicas).max(policy.min_nodes as usize);
        let strained = statuses.values().filter(|node| policy.autoscale && node.condition.is_strained()).count();
        let wanted_at = |growth| {
            let leaders: u32 = statuses.values().map(|node| wanted(node, growth)).sum();
            let more = (leaders as usize).saturating_sub(in_use.len()).max(strained).next_multiple_of(copyset);
            least.max(in_use.len() + more)
        };
        let (wanted, wanted_soon) = (wanted_at(1.0), wanted_at(growth(statuses.values())));

        let is_on = |record: &&NodeRecord| record.intent == Intent::Serve && statuses.contains_key(&record.addr);
        let (busy, idle): (Vec<_>, Vec<_>) =
            records.iter().copied().filter(is_on).partition(|it| in_use.contains(&it.addr));
        let released = records.iter().copied().filter(|record| record.intent == Intent::Released);
        let on = busy.len() + idle.len();
        let mut spares = by_turns_of_zones(&busy, idle.iter().copied().chain(released));

        // Nodes may not start in a zone that is out, so others are started as well.
        let answering = BTreeSet::from_iter(statuses.values().filter_map(|node| node.domain.zone()));
        let serving = records.iter().filter(|record| record.intent == Intent::Serve);
        let out = &BTreeSet::from_iter(serving.filter_map(|record| record.domain.zone())) - &answering;
        let mut lacking = wanted_soon.saturating_sub(busy.len());
        let kept = spares.iter().take_while(|record| {
            let is_kept = lacking > 0;
            lacking -= usize::from(is_kept && record.domain.zone().is_none_or(|zone| !out.contains(zone)));
            is_kept
        });
        let unneeded = spares.split_off(kept.count());
        FleetPlan {
            on,
            in_use: in_use.len(),
            wanted,
            wanted_soon,
            start: spares.into_iter().filter(|record| !is_on(record)).collect(),
            release: unneeded.into_iter().rev().filter(is_on).take(on.saturating_sub(wanted_soon)).collect(),
        }
    }
}

/// The nodes in use, and enough more that a group could replace any one. Where each zone holds all the voters that it may, that
/// takes a spare in each.
fn least_for_repairs(records: &[&NodeRecord], in_use: &BTreeSet<&Addr>, replicas: u8) -> usize {
    let zones = Zones::from_iter(records.iter().copied());
    let Spread { replicas, max_per_zone } = zones.spread(replicas);
    let mut used = BTreeMap::new();
    for record in records.iter().filter(|record| record.intent != Intent::Removed) {
        if let Some(zone) = record.domain.zone().filter(|_| zones.count() * max_per_zone <= replicas) {
            *used.entry(zone).or_insert(0) += usize::from(in_use.contains(&record.addr));
        }
    }
    let spares: usize = used.into_values().map(|used| (max_per_zone + 1).saturating_sub(used)).sum();
    (in_use.len() + spares).max(replicas + 1)
}

/// Puts the `spares` in the order that keeps the zones even, as they are added to the `busy` nodes. Within a zone they keep theirs.
fn by_turns_of_zones<'a>(busy: &[&'a NodeRecord], spares: impl Iterator<Item = &'a NodeRecord>) -> Vec<&'a NodeRecord> {
    let mut counts = BTreeMap::new();
    let mut count =
        |record: &&'a NodeRecord| *counts.entry(record.domain.zone()).and_modify(|it| *it += 1).or_insert(0);
    busy.iter().for_each(|record| _ = count(record));
    let mut spares = Vec::from_iter(spares.map(|record| (count(&record), record)));
    spares.sort_by_key(|&(turn, _)| turn);
    spares.into_iter().map(|(_, record)| record).collect()
}

/// The nodes that it takes to lead what this one does, once that has grown by a factor.
pub fn wanted(node: &NodeStatus, growth: f32) -> u32 {
    if node.policy.autoscale { halves(node.pressure * growth) } else { 0 }
}

/// The pieces into which a load must be halved for each to be at most 1.
fn halves(pressure: f32) -> u32 {
    if pressure > 0.0 { (pressure.ceil() as u16).checked_next_power_of_two().map_or(1 << 16, u32::from) } else { 0 }
}

/// The factor by which these nodes' load will have grown at the [`FLEET_HORIZON`]. One shard's slope is noisy, and keys
/// are hashed, so it is taken from all together.
pub fn growth<'a>(nodes: impl IntoIterator<Item = &'a NodeStatus>) -> f32 {
    let shards = nodes.into_iter().flat_map(|node| &node.replicas);
    let measured = shards.filter_map(|shard| Some((shard.ops as f32, shard.ops_slope?)));
    let (ops, slope) = measured.fold((0.0, 0.0), |(ops, slope), shard| (ops + shard.0, slope + shard.1));
    1.0 + f32::max(slope, 0.0) * FLEET_HORIZON.as_secs_f32() / f32::max(ops, 1.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_load_is_halved_until_it_fits() {
        assert_eq!([0.0, 0.1, 1.0, 1.1, 2.0, 2.1, 9.0, 1e9].map(halves), [0, 1, 1, 2, 2, 4, 16, 1 << 16]);
    }
}
