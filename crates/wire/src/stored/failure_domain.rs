//! What a node fails together with, and the one rule that keeps a group's voters apart.
//!
//! **Invariant:** voters that a [`Spread`] admits share no machine, and no zone has more than its share of them. Given three zones
//! and more than one voter, that share is never a majority.

use std::{collections::BTreeMap, fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{Intent, NodeRecord};

/// A node's machine, and its zone if it names one.
///
/// It is stored as one label, such as `db7 in zone east`, so every format carries it. A build that knows nothing of zones takes
/// the whole label for the machine.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct FailureDomain(Arc<str>);

impl FailureDomain {
    const SEPARATOR: &str = " in zone ";

    /// A zone's name must have no spaces.
    pub fn new(machine: &str, zone: Option<&str>) -> FailureDomain {
        FailureDomain(zone.map_or_else(|| machine.into(), |zone| [machine, zone].join(Self::SEPARATOR).into()))
    }

    pub fn machine(&self) -> &str {
        self.0.rsplit_once(Self::SEPARATOR).map_or(&self.0, |(machine, _)| machine)
    }

    pub fn zone(&self) -> Option<&str> {
        self.0.rsplit_once(Self::SEPARATOR).map(|(_, zone)| zone)
    }

    /// Two zones may each have a machine of one name.
    pub fn shares_machine(&self, other: &FailureDomain) -> bool {
        self.machine() == other.machine() && self.zone().zip(other.zone()).is_none_or(|(own, other)| own == other)
    }

    /// A node that names no zone shares none.
    pub fn shares_zone(&self, other: &FailureDomain) -> bool {
        self.zone().is_some_and(|zone| other.zone() == Some(zone))
    }
}

/// A machine in no zone.
impl From<&str> for FailureDomain {
    fn from(machine: &str) -> FailureDomain {
        FailureDomain::new(machine, None)
    }
}

impl fmt::Debug for FailureDomain {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// How far apart the voters of each group must be, in a cluster with so many zones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Spread {
    pub replicas: usize,
    pub max_per_zone: usize,
}

impl Spread {
    /// With fewer zones than this, one of them must hold a quorum, or be needed for one.
    pub const MIN_ZONES: usize = 3;

    /// A zone may hold as many voters as a group can lose, or its even share of them if that is more. Of two zones, each holds one at least.
    pub fn new(replicas: u8, zones: usize) -> Spread {
        let (replicas, others) = (usize::from(replicas), usize::from(replicas.saturating_sub(1)));
        let max_per_zone = match zones {
            0 | 1 => replicas,
            2 => others.max(1),
            _ => replicas.div_ceil(zones).max(others / 2),
        };
        Spread { replicas, max_per_zone }
    }

    /// Whether a group keeps a majority without any one zone.
    pub fn outlasts_a_zone(self) -> bool {
        2 * self.max_per_zone < self.replicas
    }

    /// Why nodes that name zones may not be given so many replicas, if so. Zones join and are drained, so any such cluster may come
    /// to have just three.
    pub fn why_not_in_zones(replicas: u8) -> Option<String> {
        (!Spread::new(replicas, Spread::MIN_ZONES).outlasts_a_zone()).then(|| {
            format!("the loss of one zone in three would stop shards whose number of replicas is {replicas}; choose 3, or 5 or more")
        })
    }

    /// Whether a voter may be in `new`, beside voters in the `others`.
    pub fn admits<'a>(
        self,
        new: &FailureDomain,
        others: impl IntoIterator<Item = &'a FailureDomain, IntoIter: Clone>,
    ) -> bool {
        let mut others = others.into_iter();
        self.has_room(new, others.clone()) && !others.any(|other| new.shares_machine(other))
    }

    /// The part of that which is about zones.
    pub fn has_room<'a>(self, new: &FailureDomain, others: impl IntoIterator<Item = &'a FailureDomain>) -> bool {
        others.into_iter().filter(|other| new.shares_zone(other)).count() < self.max_per_zone
    }

    /// Takes each of the `nodes` that is admitted beside those before it, until there are enough for a group.
    pub fn pick<T>(self, nodes: impl IntoIterator<Item = T>, domain: impl Fn(&T) -> &FailureDomain) -> Vec<T> {
        let (mut nodes, mut picked) = (nodes.into_iter(), Vec::new());
        while picked.len() < self.replicas
            && let Some(node) = nodes.find(|node| self.admits(domain(node), picked.iter().map(&domain)))
        {
            picked.push(node);
        }
        picked
    }

    /// How many of a group's voters could be placed in these domains.
    pub fn places<'a>(self, domains: impl IntoIterator<Item = &'a FailureDomain>) -> usize {
        self.pick(domains, |domain| domain).len()
    }
}

/// What a group needs, such as "3 machines, at most 1 in a zone".
impl fmt::Display for Spread {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} machines", self.replicas)?;
        if self.max_per_zone < self.replicas { write!(f, ", at most {} in a zone", self.max_per_zone) } else { Ok(()) }
    }
}

/// The zones of a cluster, counted from its nodes' records.
///
/// A zone counts whether or not its nodes answer, so no outage gathers a quorum in another. Nor does a drain take a cluster below
/// three zones.
#[derive(Clone, Debug, Default)]
pub struct Zones {
    /// How many nodes each zone has that have not been removed, and how many of those are not drained.
    all: BTreeMap<Box<str>, usize>,
    undrained: BTreeMap<Box<str>, usize>,
}

impl Zones {
    /// Counts a node's new record, if it has one, in place of its old one.
    pub fn replace(&mut self, old: Option<&NodeRecord>, new: Option<&NodeRecord>) {
        for (record, change) in [(new, 1), (old, -1)] {
            let Some(record) = record.filter(|record| record.intent != Intent::Removed) else { continue };
            let Some(zone) = record.domain.zone() else { continue };
            let undrained = (record.intent != Intent::Drain).then_some(&mut self.undrained);
            for counts in undrained.into_iter().chain([&mut self.all]) {
                let nodes = counts.remove(zone).unwrap_or(0).saturating_add_signed(change);
                counts.extend((nodes > 0).then(|| (zone.into(), nodes)));
            }
        }
    }

    pub fn count(&self) -> usize {
        self.undrained.len().max(if self.all.len() < Spread::MIN_ZONES { 0 } else { Spread::MIN_ZONES })
    }

    pub fn spread(&self, replicas: u8) -> Spread {
        Spread::new(replicas, self.count())
    }

    /// The same, once the node with this record has been drained.
    pub fn spread_without(&self, node: &NodeRecord, replicas: u8) -> Spread {
        let mut zones = self.clone();
        zones.replace(Some(node), Some(&NodeRecord { intent: Intent::Drain, ..node.clone() }));
        zones.spread(replicas)
    }
}

impl<'a> FromIterator<&'a NodeRecord> for Zones {
    fn from_iter<I: IntoIterator<Item = &'a NodeRecord>>(records: I) -> Zones {
        let mut zones = Zones::default();
        records.into_iter().for_each(|record| zones.replace(None, Some(record)));
        zones
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_label_without_a_zone_is_stored_as_the_machines_name() {
        let bytes = postcard::to_allocvec("rack 7").unwrap();
        let domain: FailureDomain = postcard::from_bytes(&bytes).unwrap();
        assert_eq!((domain.machine(), domain.zone()), ("rack 7", None));
        let zoned = FailureDomain::new("rack 7", Some("east"));
        assert_eq!((zoned.machine(), zoned.zone()), ("rack 7", Some("east")));
        assert!(zoned.shares_machine(&domain) && !zoned.shares_zone(&domain) && !domain.shares_zone(&domain));
        assert!(!zoned.shares_machine(&FailureDomain::new("rack 7", Some("west"))));
    }

    #[test]
    fn given_three_zones_none_may_hold_a_majority() {
        for (replicas, zones) in (2..=9).flat_map(|replicas| (3..12).map(move |zones| (replicas, zones))) {
            let Spread { replicas, max_per_zone } = Spread::new(replicas, zones);
            assert!(2 * max_per_zone <= replicas && max_per_zone * zones >= replicas, "{replicas} in {zones}");
        }
        let shares = |replicas| [0, 1, 2, 3, 5].map(|zones| Spread::new(replicas, zones).max_per_zone);
        assert_eq!([shares(3), shares(5)], [[3, 3, 2, 1, 1], [5, 5, 4, 2, 2]]);
    }

    #[test]
    fn a_group_skips_nodes_on_a_used_machine_or_in_a_full_zone() {
        let nodes = ["a1", "a1", "b1", "c1", "d2", "e2", "f3"].map(|it| FailureDomain::new(&it[..1], Some(&it[1..])));
        let picked = |spread: Spread| String::from_iter(spread.pick(&nodes, |it| it).iter().map(|it| it.machine()));
        assert_eq!(
            [(3, 3), (3, 2), (3, 1), (5, 3)].map(|(r, z)| picked(Spread::new(r, z))),
            ["adf", "abd", "abc", "abdef"]
        );
    }
}
