//! What a node fails together with, and the one rule that keeps a group's voters apart.
//!
//! **Invariant:** voters that a [`Spread`] admits share no machine, and no zone has more than its share of them. Given three zones
//! and more than one voter, that share is never a majority.

use std::{collections::BTreeSet, fmt, sync::Arc};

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

    /// A zone may hold as many voters as a group can lose, or its even share of them if that is more.
    pub fn new(replicas: u8, zones: usize) -> Spread {
        let replicas = usize::from(replicas);
        Spread { replicas, max_per_zone: replicas.div_ceil(zones.max(1)).max(replicas.saturating_sub(1) / 2) }
    }

    /// That of the cluster with these nodes.
    pub fn among<'a>(replicas: u8, records: impl IntoIterator<Item = &'a NodeRecord>) -> Spread {
        Spread::new(replicas, Spread::zones(records).len())
    }

    /// A zone counts whether or not its nodes answer, until an operator has drained or removed them all. So no outage can
    /// gather a quorum in another zone.
    pub fn zones<'a>(records: impl IntoIterator<Item = &'a NodeRecord>) -> BTreeSet<&'a str> {
        let counted = records.into_iter().filter(|record| matches!(record.intent, Intent::Serve | Intent::Released));
        let mut zones = BTreeSet::new();
        zones.extend(counted.filter_map(|record| record.domain.zone()));
        zones
    }

    /// Whether a voter may be in `new`, beside voters in the `others`.
    pub fn admits<'a>(self, new: &FailureDomain, others: impl IntoIterator<Item = &'a FailureDomain>) -> bool {
        let mut in_zone = 1;
        others.into_iter().all(|other| {
            in_zone += usize::from(new.shares_zone(other));
            in_zone <= self.max_per_zone && !new.shares_machine(other)
        })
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

    /// The same rule for machines, with none for zones.
    pub fn ignoring_zones(self) -> Spread {
        Spread { max_per_zone: self.replicas, ..self }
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
        assert_eq!([shares(3), shares(5)], [[3, 3, 2, 1, 1], [5, 5, 3, 2, 2]]);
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
