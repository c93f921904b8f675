//! A cluster for unit tests. Node "a" leads shard "1", and "a", "b" and "c" hold both it and its sibling.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use rand::{Rng, SeedableRng, rngs::SmallRng};
use routing::Routes;
use types::{Epoch, GroupId, Key, Marker};
use wire::{
    Addr, Boot, ClusterConfig, ClusterId, Condition, DiskId, Intent, Member, NodeCapacity, NodeRecord, Policy,
    ReplicaId, Roster, Route,
};

use crate::{
    GroupView, Limits, NodeLoad, PeerReport, Peers, ReplicaLoad, ShardLoad, ShardView, View, VoterView,
    params::SAMPLE_PERIOD, targets::new_member,
};

pub const MERGE_AFTER: Duration = Duration::from_secs(10);
pub const LIMITS: Limits = Limits {
    accounts_that_fit: 1_000_000,
    max_accounts: 1_333_333,
    consolidated_accounts: 100_000,
    capacity: None,
    unarchived_records: 1_000,
    replace_after: Duration::from_secs(10),
};

pub fn rng() -> SmallRng {
    SmallRng::seed_from_u64(1)
}

pub fn marker(prefix: &str) -> Marker {
    let prefix: types::Prefix = prefix.parse().unwrap();
    Marker { prefix, epoch: Epoch(1), group: GroupId(prefix.first().0) }
}

/// An idle, empty node on a machine of its own.
pub fn capacity(name: &str) -> NodeCapacity {
    NodeCapacity {
        name: name.into(),
        addr: name.into(),
        domain: name.into(),
        disk: DiskId(0),
        boot: Boot(0),
        condition: Condition::Fit,
        heat: 0.0,
        steady_heat: Some(0.0),
        replicas: 0,
        copies: 0,
        ops: 0,
        leader_load: 0,
        accounts: 0,
        accounts_that_fit: LIMITS.accounts_that_fit,
    }
}

/// Each letter names a node.
fn roster(nodes: &str) -> Roster {
    let member =
        |name: char| Member { replica: ReplicaId(name as u64), ..new_member(capacity(&name.to_string()), &mut rng()) };
    Roster::of(nodes.chars().map(member).collect())
}

/// Everything that the views borrow.
pub struct World {
    pub policy: Policy,
    pub prefix: &'static str,
    pub accounts: u64,
    pub capacity: Option<u32>,
    pub node: NodeLoad,
    addr: Addr,
    roster: Roster,
    nodes: BTreeSet<Addr>,
    pub records: BTreeMap<Addr, NodeRecord>,
    routes: Routes,
    pub peers: BTreeMap<Addr, PeerReport>,
    term: u64,
}

impl World {
    /// Puts a shard on the nodes with these letters. The first leads.
    pub fn place(&mut self, prefix: &str, nodes: &str) {
        self.publish(prefix, roster(nodes));
    }

    /// The same, with a learner on the last of them.
    pub fn place_with_a_learner(&mut self, prefix: &str, nodes: &str) {
        let mut roster = roster(nodes);
        roster.learners.extend(roster.voters.pop());
        self.publish(prefix, roster);
    }

    fn publish(&mut self, prefix: &str, roster: Roster) {
        self.term += 1;
        let leader = roster.voters[0].replica;
        self.routes.learn(Arc::new(Route { marker: marker(prefix), roster, term: self.term, leader }));
    }

    pub fn forget_routes(&mut self) {
        self.routes = Routes::default();
    }

    /// Adds a node for each letter, on a machine of its own.
    pub fn join(&mut self, nodes: &str) {
        for letter in nodes.chars() {
            let NodeCapacity { addr, name, domain, .. } = capacity(&letter.to_string());
            self.nodes.insert(addr.clone());
            self.records.insert(
                addr.clone(),
                NodeRecord {
                    addr,
                    version: 1,
                    intent: Intent::Serve,
                    name,
                    domain,
                    formats: wire::Formats::OF_THIS_BUILD,
                },
            );
        }
    }

    pub fn drain(&mut self, name: &str) {
        self.records.get_mut(&name.into()).unwrap().intent = Intent::Drain;
    }

    pub fn peer(&mut self, name: &str) -> &mut PeerReport {
        self.peers.get_mut(&name.into()).unwrap()
    }

    pub fn shard(&self) -> ShardView<'_> {
        let marker = marker(self.prefix);
        let (served, epoch) = (Some(marker.prefix), marker.epoch);
        ShardView { marker: Some(marker), served, epoch, accounts: self.accounts, roster: &self.roster }
    }

    /// Every voter answers, and has caught up.
    pub fn group(&self) -> GroupView<'_> {
        let voter = |member| VoterView { member, is_responsive: true, entries_behind: 0 };
        GroupView {
            leader: self.roster.voters[0].replica,
            roster: &self.roster,
            voters: self.roster.voters.iter().map(voter).collect(),
            is_handing_over: false,
            has_pending_change: false,
        }
    }

    fn view(&self, now: Duration) -> View<'_> {
        let intent = self.records.get(&self.addr).map_or(Intent::Serve, |record| record.intent);
        View {
            now,
            addr: &self.addr,
            condition: self.node.condition(intent, &LIMITS),
            load: &self.node,
            limits: Limits { capacity: self.capacity, ..LIMITS },
            cluster: ClusterConfig::new(ClusterId(1), 3, 12),
            spread: wire::Zones::from_iter(self.records.values()).spread(3),
            policy: self.policy,
            nodes: &self.nodes,
            records: &self.records,
            routes: &self.routes,
            peers: &self.peers,
        }
    }
}

impl Peers for BTreeMap<Addr, PeerReport> {
    fn report(&self, node: &Addr) -> Option<PeerReport> {
        self.get(node).copied()
    }

    fn reports(&self) -> Vec<(Addr, PeerReport)> {
        self.clone().into_iter().collect()
    }
}

pub struct Fixture {
    pub now: Duration,
    pub world: World,
    pub load: ShardLoad,
    pub has_one_payer: bool,
    /// Whether payments are slow, and many are open.
    pub is_overloaded: bool,
}

impl Fixture {
    pub fn new() -> Fixture {
        let nodes = ["a", "b", "c", "d", "e", "f"].map(Addr::from);
        let idle = PeerReport {
            heard: Duration::ZERO,
            health: Default::default(),
            leader_load: 0,
            condition: Condition::Fit,
            unfit: Default::default(),
            reaches_archive: true,
        };
        let mut world = World {
            policy: Policy { merge_after: MERGE_AFTER, min_nodes: 3, ..Policy::default() },
            prefix: "1",
            accounts: 100,
            capacity: None,
            node: NodeLoad::default(),
            addr: nodes[0].clone(),
            roster: roster("abc"),
            peers: nodes[1..].iter().map(|node| (node.clone(), idle)).collect(),
            nodes: BTreeSet::new(),
            records: BTreeMap::new(),
            routes: Routes::default(),
            term: 0,
        };
        world.join("abcdef");
        world.place("0", "abc");
        world.place("1", "abc");
        let load = ShardLoad::new(&world.shard(), Duration::ZERO, &mut rng());
        // The first sample has a random length, so it is taken here, with no load.
        let mut fixture = Fixture { now: SAMPLE_PERIOD, world, load, has_one_payer: false, is_overloaded: false };
        fixture.sample(0, 0.0);
        fixture
    }

    pub fn view(&self) -> View<'_> {
        self.world.view(self.now)
    }

    /// One period in which the shard takes `ops` a second, and its node works for a share `busy` of the time.
    pub fn sample(&mut self, ops: u32, busy: f32) {
        let mut rng = rng();
        self.now += SAMPLE_PERIOD;
        for _ in 0..ops / 2 {
            self.load.count_transfer(Key(if self.has_one_payer { 0 } else { rng.random() }), self.now);
        }
        self.world.node.recount([ReplicaLoad { led_ops: Some(ops), ..ReplicaLoad::default() }].into_iter());
        let (latency, open_requests) = if self.is_overloaded { (SAMPLE_PERIOD, 1_000) } else { (Duration::ZERO, 0) };
        self.world.node.record_payment(latency);
        self.world.node.report(busy, self.world.capacity);
        assert!(self.load.tick(open_requests, &self.world.shard(), &self.world.view(self.now), &mut rng));
    }

    pub fn run(&mut self, seconds: u32, ops: u32, busy: f32) {
        (0..seconds * 2).for_each(|_| self.sample(ops, busy));
    }
}
