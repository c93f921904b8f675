//! What a decision is made from. All of it is local to one node, and any of it may be stale.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use routing::Routes;
use types::{Epoch, Marker, Prefix};
use wire::{Addr, ClusterConfig, Condition, FailureDomain, Health, Intent, Member, NodeRecord, Policy, Roster, Spread};

use crate::{
    NodeLoad,
    params::{ASSUMED_CAPACITY, SAMPLED_COPYSETS},
};

/// What the deciding node knows of itself and of the cluster.
#[derive(Clone, Copy)]
pub struct View<'a> {
    pub now: Duration,
    /// The deciding node's own address, condition and load.
    pub addr: &'a Addr,
    pub condition: Condition,
    pub load: &'a NodeLoad,
    pub limits: Limits,
    pub cluster: ClusterConfig,
    pub spread: Spread,
    pub policy: Policy,
    /// Every node that has not been released or removed.
    pub nodes: &'a BTreeSet<Addr>,
    pub records: &'a BTreeMap<Addr, NodeRecord>,
    pub routes: &'a Routes,
    pub peers: &'a dyn Peers,
}

/// The parts of a node's configuration that placement goes by.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The accounts that the node's memory should hold, over all of its replicas.
    pub accounts_that_fit: u64,
    /// The accounts at which it refuses more.
    pub max_accounts: u64,
    /// The accounts beyond which replicas are not consolidated on a node.
    pub consolidated_accounts: u64,
    /// The ops that the machine can lead, if its operator has said.
    pub capacity: Option<u32>,
    /// The unarchived records at which a shard refuses transfers.
    pub unarchived_records: u64,
    /// The silence after which a member is replaced.
    pub replace_after: Duration,
}

/// What a node says of itself in every packet.
#[derive(Clone, Copy, Debug)]
pub struct PeerReport {
    /// When the latest packet came.
    pub heard: Duration,
    pub leader_load: u32,
    pub condition: Condition,
    pub unfit: wire::Unfit,
    pub health: Health,
    pub reaches_archive: bool,
}

/// The other nodes that have been heard in the last few seconds.
pub trait Peers {
    fn report(&self, node: &Addr) -> Option<PeerReport>;
    fn reports(&self) -> Vec<(Addr, PeerReport)>;
}

/// The shard that a decision is about, as its leader sees it.
#[derive(Clone, Copy)]
pub struct ShardView<'a> {
    /// None until a new group has been activated.
    pub marker: Option<Marker>,
    /// The keys that it answers for, which leaves out any that it has sealed.
    pub served: Option<Prefix>,
    pub epoch: Epoch,
    pub accounts: u64,
    pub roster: &'a Roster,
}

impl<'a> View<'a> {
    pub(crate) fn domain_of(&self, member: &'a Member) -> &'a FailureDomain {
        member.present_domain(self.records)
    }

    pub(crate) fn zone_of(&self, node: &Addr) -> Option<&'a str> {
        self.records.get(node)?.domain.zone()
    }

    /// Whether this node's zone may have a voter beside those `staying`.
    pub(crate) fn has_room_in_zone(&self, node: &Addr, staying: impl IntoIterator<Item = &'a FailureDomain>) -> bool {
        self.records.get(node).is_none_or(|record| self.spread.has_room(&record.domain, staying))
    }

    pub(crate) fn intent(&self, node: &Addr) -> Intent {
        self.records.get(node).map_or(Intent::Serve, |record| record.intent)
    }

    /// Whether there are more copysets than a split samples. Most nodes that a survey asks then take a new connection.
    pub(crate) fn is_large(&self) -> bool {
        self.nodes.len() / usize::from(self.cluster.replicas) > SAMPLED_COPYSETS
    }

    /// None if the node has not been heard lately.
    pub(crate) fn condition_of(&self, node: &Addr) -> Option<Condition> {
        self.peers.report(node).map(|report| report.condition)
    }

    /// Whether the operator has left it to the ledger to tell when a shard is hot.
    pub(crate) fn splits_by_heat(&self) -> bool {
        self.policy.split_above.is_none()
    }

    /// A threshold in ops, scaled down for a machine whose stated capacity is less than the thresholds assume.
    pub(crate) fn ops_here(&self, ops: u32) -> u32 {
        let capacity = self.limits.capacity.map_or(ASSUMED_CAPACITY, |capacity| capacity.min(ASSUMED_CAPACITY));
        (u64::from(ops) * u64::from(capacity) / u64::from(ASSUMED_CAPACITY)) as u32
    }

    /// The median leader load of the peers that lead anything. With none, it is this node's own.
    pub(crate) fn typical_leader_load(&self) -> u32 {
        let loads = self.peers.reports().into_iter().map(|(_, report)| report.leader_load);
        let mut loads: Vec<u32> =
            loads.filter(|&load| load > 0 && load != crate::params::CATCHING_UP_LEADER_LOAD).collect();
        loads.sort_unstable();
        loads.get(loads.len() / 2).copied().unwrap_or(self.load.leader_load)
    }

    /// The roster of each shard, in key order.
    pub(crate) fn rosters(&self) -> impl Iterator<Item = &Roster> {
        self.routes.spans().map(|(_, route)| &route.roster)
    }

    /// How many replicas each node holds, if it holds any.
    pub(crate) fn replicas_by_node(&self) -> BTreeMap<&Addr, u32> {
        let mut counts = BTreeMap::new();
        for member in self.rosters().flat_map(Roster::members) {
            *counts.entry(&member.addr).or_default() += 1;
        }
        counts
    }
}
