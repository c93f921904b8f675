//! Zones, and the invariant that none has too many of a group's voters. The rule is written out again here, to check the nodes' own.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Reply};
use ledger::GroupId;
use wire::{FailureDomain, Intent, Note, ReplicaId, Roster};

use super::{Call, Parties, Party, World};
use crate::Failure;

impl World {
    pub fn zone(&self, node: usize) -> Option<usize> {
        self.machine(node).checked_rem(self.shape.zones)
    }

    pub fn nodes_in(&self, zone: usize) -> Vec<usize> {
        self.nodes().filter(|&node| self.zone(node) == Some(zone)).collect()
    }

    pub fn parties_in(&self, zone: usize) -> Parties {
        self.nodes_in(zone).into_iter().map(Party::Node).collect()
    }

    /// From its next start, each node names one of so many zones.
    pub fn set_zones(&mut self, zones: usize) {
        self.shape.zones = zones;
        self.excuse_zones();
    }

    /// Until the world next settles, nodes may not know of every zone.
    pub(crate) fn excuse_zones(&mut self) {
        self.excuses_zones = true;
    }

    pub(crate) fn enforce_zones(&mut self) {
        (self.excuses_zones, self.settled_at) = (false, self.now);
    }

    pub(super) fn domain(&self, node: usize) -> FailureDomain {
        FailureDomain::new(
            &format!("m{}", self.machine(node)),
            self.zone(node).map(|zone| format!("z{zone}")).as_deref(),
        )
    }

    /// Given three zones, a group must keep a majority without any one.
    fn max_per_zone(&self, replicas: usize) -> usize {
        [replicas, replicas, replicas - 1].get(self.shape.zones).copied().unwrap_or((replicas - 1) / 2).max(1)
    }

    /// Whether a whole group could be placed on these nodes.
    pub(crate) fn has_places(&self, nodes: impl IntoIterator<Item = usize>) -> bool {
        self.has_places_for(self.shape.replicas.into(), nodes)
    }

    pub(crate) fn has_places_for(&self, replicas: usize, nodes: impl IntoIterator<Item = usize>) -> bool {
        let machines =
            Vec::from_iter(BTreeSet::from_iter(nodes.into_iter().map(|it| (self.zone(it), self.machine(it)))));
        let places =
            machines.chunk_by(|one, other| one.0 == other.0).map(|zone| zone.len().min(self.max_per_zone(replicas)));
        places.sum::<usize>() >= replicas
    }

    pub(super) fn is_placeholder(&self, node: usize, group: GroupId, replica: ReplicaId) -> bool {
        self.status(node).is_some_and(|status| replica == ReplicaId::of_placeholder(group, status.disk))
    }

    /// Checks every roster under which a replica leads.
    pub(super) fn check_zones(&self, node: usize, note: &Note) -> Result<(), Failure> {
        match note {
            _ if self.shape.zones == 0 || self.excuses_zones => Ok(()),
            Note::Roster { group, roster } => self.check_roster(*group, roster),
            Note::Leads { group, .. } => {
                let mut led = self.replicas(node).into_iter().filter(|it| it.group == *group);
                led.try_for_each(|replica| self.check_roster(*group, &replica.roster))
            }
            _ => Ok(()),
        }
    }

    /// Whether an operator has asked to drain every node of the only other zone, which is allowed. A drain that has been taken back
    /// counts until the world has next settled.
    fn is_last_of_two(&self, zone: usize) -> bool {
        let is_drained = |node| {
            let orders = |intent| {
                let order = Ask::Assign(Party::Node(node).addr(), intent);
                self.calls().iter().filter(move |call| call.ask == order)
            };
            // One that got no answer may take effect at any time.
            let end = |call: &Call| match call.reply {
                Some((at, Reply::Done(Ok(())))) => at,
                _ => Duration::MAX,
            };
            let is_undone = |drain| orders(Intent::Serve).any(|it| it.start > end(drain) && end(it) < self.settled_at);
            !orders(Intent::Drain).all(is_undone)
        };
        self.shape.zones == 2 && self.nodes_in(1 - zone).into_iter().all(is_drained)
    }

    fn check_roster(&self, group: GroupId, roster: &Roster) -> Result<(), Failure> {
        let halves = [Vec::from_iter(roster.old_voters()), roster.new_voters().collect()];
        for (voters, zone) in halves.iter().flat_map(|half| (0..self.shape.zones).map(|zone| (half.iter(), zone))) {
            let most = self.max_per_zone(voters.clone().count().clamp(self.min_voters(), self.shape.replicas.into()));
            if voters.filter(|voter| self.zone(Party::node_at(&voter.addr)) == Some(zone)).count() > most
                && !self.is_last_of_two(zone)
            {
                return Err(Failure::CrowdedZone { zone, group, roster: roster.clone() });
            }
        }
        Ok(())
    }
}
