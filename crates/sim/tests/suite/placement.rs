//! Where shards end up on many nodes, and what becomes of slow nodes, over several seeds.
//!
//! `cargo test -p sim --test suite placement:: -- --include-ignored --nocapture` prints the figures.

use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use rayon::prelude::*;
use sim::{Damage, Fault, Shape, World};
use wire::{Condition, Note, Policy, Role};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

pub fn shape(nodes: usize) -> Shape {
    Shape { clients: 2, max_depth: 10, network_latency: MS / 5, disk_latency: MS / 4, ..Shape::plain(nodes) }
}

pub struct Cluster {
    pub world: World,
    /// Pairs of funded accounts, each within one shard, so that nothing but replication passes between nodes.
    pairs: Vec<[AccountId; 2]>,
    payments: u128,
    rng: SmallRng,
}

impl Cluster {
    fn new(nodes: usize, shards: usize, seed: u64) -> Cluster {
        Cluster::of(shape(nodes), shards, seed)
    }

    /// Makes its shards as `up` and `drill` do: it splits all of the widest at once, round after round.
    pub fn of(shape: Shape, shards: usize, seed: u64) -> Cluster {
        Cluster::of_build(wire::Formats::OF_THIS_BUILD, shape, shards, seed)
    }

    pub fn of_build(formats: wire::Formats, shape: Shape, shards: usize, seed: u64) -> Cluster {
        let mut cluster = Cluster {
            world: World::of_build(formats, shape, seed, 0).unwrap(),
            pairs: Vec::new(),
            payments: 0,
            rng: SmallRng::seed_from_u64(seed),
        };
        cluster.run(SECOND);
        while cluster.shards().len() < shards {
            assert!(cluster.world.now() < 60 * SECOND, "the splits do not finish");
            let mut widest = cluster.shards();
            widest.sort_by_key(|prefix| prefix.depth());
            for prefix in widest.iter().take(shards - widest.len()) {
                cluster.world.ask(0, Ask::Split(*prefix)).unwrap();
            }
            cluster.run(SECOND / 2);
        }
        cluster
    }

    pub fn with_accounts(mut self) -> Cluster {
        let currency = "PNY".parse().unwrap();
        self.world.ask(0, Ask::Issue(currency, 1_000_000_000.try_into().unwrap())).unwrap();
        self.world.settle().unwrap();
        for prefix in (0..128).map(|bits| Prefix::of(Key(bits << 57), 7)) {
            let mut ids = (1..).map(AccountId::from).filter(|id| prefix.contains(id.key()));
            self.pairs.push([(); 2].map(|()| ids.next().unwrap()));
        }
        for account in self.pairs.concat() {
            self.world.ask(0, Ask::Open(account, currency)).unwrap();
        }
        self.run(SECOND);
        for [payer, _] in self.pairs.clone() {
            self.pay(AccountId::reserve(currency), payer, 1_000_000);
        }
        self.run(3 * SECOND);
        self
    }

    pub fn run(&mut self, span: Duration) {
        self.world.run_for(span).unwrap();
    }

    pub fn shards(&self) -> Vec<Prefix> {
        self.world.groups().values().filter_map(|group| Some(group.serving?.prefix)).collect()
    }

    fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) {
        self.payments += 1;
        let id = TransferId::new(self.world.date(), self.payments);
        let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
        self.world.ask(self.payments as usize % 2, Ask::Pay(transfer, Wait::Committed)).unwrap();
    }

    /// Pays within a random pair, `rate` times a second in all, until `is_done` or for `span`. Returns the time taken.
    pub fn flood_until(&mut self, rate: u32, span: Duration, is_done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.world.now();
        while self.world.now() < start + span && !is_done(self) {
            let [from, to] = *self.pairs.choose(&mut self.rng).unwrap();
            self.pay(from, to, 1);
            self.run(SECOND / rate);
        }
        self.world.now() - start
    }

    /// The p99 latency of a flood of 1,000 payments a second.
    pub fn p99(&mut self, span: Duration) -> Duration {
        let first = self.world.calls().len();
        self.flood_until(1_000, span, |_| false);
        self.run(10 * MS);
        let latency = |call: &sim::Call| call.reply.as_ref().map_or(Duration::MAX, |(at, _)| *at - call.start);
        let mut latencies: Vec<Duration> = self.world.calls()[first..].iter().map(latency).collect();
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    pub fn leads(&self, node: usize) -> usize {
        self.world.replicas(node).iter().filter(|replica| replica.role == Role::Leader).count()
    }

    /// The other nodes with which this one shares a group.
    pub fn partners(&self, node: usize) -> usize {
        let replicas = self.world.replicas(node);
        let members = replicas.iter().flat_map(|replica| replica.roster.members());
        members.map(|member| &member.addr).collect::<BTreeSet<_>>().len().saturating_sub(1)
    }

    /// The least and the most, over all nodes.
    pub fn range(&self, figure: impl Fn(&Cluster, usize) -> usize) -> (usize, usize) {
        let figures: Vec<usize> = self.world.nodes().map(|node| figure(self, node)).collect();
        (*figures.iter().min().unwrap(), *figures.iter().max().unwrap())
    }
}

fn slow_faults(node: usize) -> [(Fault, Duration); 3] {
    [
        (Fault::Stutter { node, stopped_ms: 80 }, SECOND / 2),
        (Fault::Lossy { node, share: 0.1, resend_after: None }, 3 * SECOND),
        (Fault::Lossy { node, share: 0.1, resend_after: Some(200 * MS) }, 3 * SECOND),
    ]
}

#[test]
#[ignore = "long"]
fn a_slow_leader_soon_leads_nothing_and_latency_returns_to_normal() {
    for (seed, (nodes, shards)) in (0..).zip([(3, 1), (3, 6), (6, 8), (8, 8)]) {
        for kind in 0..3 {
            let mut cluster = Cluster::new(nodes, shards, seed).with_accounts();
            let normal = cluster.p99(SECOND);
            let node = cluster.world.nodes().max_by_key(|node| cluster.leads(*node)).unwrap();
            let (fault, limit) = slow_faults(node)[kind];
            cluster.world.inject(fault).unwrap();
            let is_slow = |it: &Cluster| it.world.condition(node).is_some_and(Condition::is_slow);
            let took = cluster.flood_until(1_000, 10 * SECOND, |it| is_slow(it) && it.leads(node) == 0);
            cluster.p99(SECOND);
            let after = cluster.p99(4 * SECOND);
            println!("{shards} on {nodes}, {fault:?}: named and gone in {took:?}, p99 {normal:?} and then {after:?}");
            assert!(took <= limit && after <= normal * 3 / 2 && cluster.leads(node) == 0);
        }
    }
}

/// Raft gives a transfer of the lead 250 ms, which is less than this leader's round trip.
#[test]
fn a_slow_leader_hands_over_though_its_successor_cannot_confirm_in_time() {
    let mut cluster = Cluster::new(3, 1, 0).with_accounts();
    let node = cluster.world.nodes().max_by_key(|node| cluster.leads(*node)).unwrap();
    // The round trip grows in small steps, so that no follower takes one for a failure.
    for _ in 0..15 {
        cluster.world.inject(Fault::Distant { node, delay: 10 * MS }).unwrap();
        cluster.flood_until(1_000, 50 * MS, |_| false);
    }
    let stutter = cluster.world.inject(Fault::Stutter { node, stopped_ms: 40 }).unwrap();
    cluster.flood_until(1_000, 2 * SECOND, |it| it.world.condition(node).is_some_and(Condition::is_slow));
    cluster.world.heal(stutter).unwrap();
    assert_eq!(cluster.leads(node), 1);
    cluster.flood_until(1_000, 290 * MS, |_| false);
    assert_eq!(cluster.leads(node), 0, "it still leads");
}

/// Whether it took longer than promised. The node must be named and gone within 10 s in any case.
fn a_stalled_leader_is_late(seed: u64) -> bool {
    let mut cluster = Cluster::new(3, 1, seed).with_accounts();
    cluster.p99(SECOND);
    let node = cluster.world.nodes().max_by_key(|node| cluster.leads(*node)).unwrap();
    let (fault, limit) = slow_faults(node)[2];
    cluster.world.inject(fault).unwrap();
    let is_gone = |it: &Cluster| it.world.condition(node).is_some_and(Condition::is_slow) && it.leads(node) == 0;
    let took = cluster.flood_until(1_000, 10 * SECOND, is_gone);
    assert!(is_gone(&cluster), "it still leads, with seed {seed}");
    took > limit
}

#[test]
#[ignore = "long"]
fn a_leader_whose_links_stall_gives_up_its_only_shard_within_ten_seconds() {
    (0..40).for_each(|seed| _ = a_stalled_leader_is_late(seed));
}

/// Losses are random, and under about one seed in 1,500 they hide for over 3 s. Seeds are tried until one shows that.
#[test]
#[ignore = "long"]
#[should_panic(expected = "late under this seed")]
fn known_bug_57_a_leader_whose_links_stall_gives_up_its_only_shard_in_time_under_every_seed() {
    let late = (0..20_000).into_par_iter().find_any(|seed| a_stalled_leader_is_late(*seed));
    assert_eq!(late, None, "it was late under this seed");
}

#[test]
#[ignore = "long"]
fn no_node_is_slow_when_all_have_the_same_trouble() {
    for (seed, (nodes, shards)) in (0..).zip([(3, 1), (3, 6), (6, 8), (8, 8)]) {
        for kind in 0..3 {
            let mut cluster = Cluster::new(nodes, shards, seed).with_accounts();
            cluster.p99(SECOND);
            cluster.world.take_notes();
            for node in 0..nodes {
                cluster.world.inject(slow_faults(node)[kind].0).unwrap();
            }
            let any_is_slow =
                |it: &Cluster| (0..nodes).any(|node| it.world.condition(node).is_some_and(Condition::is_slow));
            let took = cluster.flood_until(300, 10 * SECOND, any_is_slow);
            let elections =
                cluster.world.take_notes().into_iter().filter(|it| matches!(it.1, Note::Leads { .. })).count();
            println!("{shards} on {nodes}, all with {:?}: {elections} elections", slow_faults(0)[kind].0);
            assert!(!any_is_slow(&cluster), "after {took:?}");
        }
    }
}

#[test]
#[ignore = "long"]
fn no_node_is_slow_when_a_loss_that_all_share_soon_recurs() {
    share_a_loss_twice(3 * SECOND, 0..26);
}

/// Only some seeds name a node, so this stops at the first that does.
#[test]
#[should_panic(expected = "a node is slow")]
fn known_bug_56_no_node_is_slow_when_a_brief_loss_that_all_share_soon_recurs() {
    share_a_loss_twice(1_500 * MS, 0..200);
}

fn share_a_loss_twice(length: Duration, seeds: std::ops::Range<u32>) {
    for seed in seeds {
        let mut cluster = Cluster::new(3, 1, seed.into()).with_accounts();
        let any_is_slow = |it: &Cluster| (0..3).any(|node| it.world.condition(node).is_some_and(Condition::is_slow));
        for _ in 0..2 {
            let faults = [0, 1, 2].map(|node| cluster.world.inject(slow_faults(node)[2].0).unwrap());
            cluster.flood_until(300, length, any_is_slow);
            assert!(!any_is_slow(&cluster), "a node is slow, with seed {seed}");
            faults.into_iter().for_each(|fault| cluster.world.heal(fault).unwrap());
            cluster.flood_until(300, (seed * 53u32 % 1500) * MS, |_| false);
        }
    }
}

/// Checks the layout of `shards` on `nodes`, and prints it with the replication traffic of a second of load.
fn check_layout(nodes: usize, shards: usize, rate_per_node: u32) {
    let mut cluster = Cluster::new(nodes, shards, nodes as u64).with_accounts();
    let (leads, partners) = (cluster.range(Cluster::leads), cluster.range(Cluster::partners));
    let replicas = cluster.range(|it, node| it.world.replicas(node).len());
    cluster.world.count_traffic();
    let first = cluster.world.calls().len();
    cluster.flood_until(rate_per_node * nodes as u32, SECOND / 2, |_| false);
    let raft = |it: &Cluster, node| it.world.traffic(node).unwrap().get("raft").cloned().unwrap_or_default();
    let peers = cluster.range(|it, node| raft(it, node).peers.len());
    let packets = (0..nodes).map(|node| raft(&cluster, node).packets * 2).sum::<u64>() / nodes as u64;
    let latencies: Vec<_> =
        cluster.world.calls()[first..].iter().filter_map(|it| Some(it.reply.as_ref()?.0 - it.start)).collect();
    let latency = latencies.iter().sum::<Duration>() / latencies.len() as u32;
    println!(
        "{shards} on {nodes}: leads {leads:?}, replicas {replicas:?}, partners {partners:?}, Raft peers {peers:?}, \
         {packets} Raft packets a second from each node, mean latency {latency:?}"
    );
    assert_eq!(leads, (shards / nodes, shards.div_ceil(nodes)));
    assert!(partners.1 <= if nodes == 5 { 4 } else { 2 + usize::from(!nodes.is_multiple_of(3)) });
}

#[test]
fn operators_splits_give_even_leads_and_few_partners() {
    for (nodes, shards) in [(3, 8), (4, 4), (5, 16), (6, 4), (7, 16), (8, 8), (9, 32), (12, 16), (16, 16)] {
        check_layout(nodes, shards, 500);
    }
}

#[test]
#[ignore = "takes half a minute"]
fn by_hand_large_layouts_give_even_leads_and_few_partners() {
    for (nodes, shards) in [(24, 128), (64, 64), (120, 128)] {
        check_layout(nodes, shards, 2_500);
    }
}

/// Nodes, shards, and the payments a second that split one shard into those.
const SPLITS_FOR_LOAD: [(usize, u32, u32); 3] = [(15, 16, 2_400), (12, 16, 9_600), (15, 32, 4_800)];

fn split_for_load(nodes: usize, shards: u32, rate: u32, seed: u64) -> Cluster {
    let mut cluster = Cluster::new(nodes, 1, seed).with_accounts();
    let policy = Policy { split_above: Some(rate / shards * 3 / 2), merge_below: Some(0), ..Policy::default() };
    cluster.world.ask(0, Ask::ReplacePolicy(policy)).unwrap();
    while cluster.shards().len() < shards as usize {
        assert!(cluster.world.now() < 90 * SECOND, "the splits do not finish");
        cluster.flood_until(rate, SECOND, |_| false);
    }
    cluster.flood_until(rate, 5 * SECOND, |_| false);
    cluster
}

#[test]
#[ignore = "long"]
fn splits_for_load_give_even_leads_and_few_partners() {
    for (nodes, shards, rate) in SPLITS_FOR_LOAD {
        let cluster = split_for_load(nodes, shards, rate, 1);
        let (leads, partners) = (cluster.range(Cluster::leads), cluster.range(Cluster::partners));
        let shards = cluster.shards().len();
        println!("{shards} on {nodes} by autoscaling: leads {leads:?}, partners {partners:?}");
        assert_eq!((leads.1, partners.1), (shards.div_ceil(nodes), 2));
    }
}

/// Under about half of the seeds one copyset ends with two shards for its three nodes. This stops at the first such seed.
#[test]
#[ignore = "long"]
#[should_panic(expected = "a node leads nothing")]
fn known_bug_39_splits_for_load_leave_every_node_a_lead() {
    let (nodes, shards, rate) = SPLITS_FOR_LOAD[0];
    for seed in 1..=40 {
        let leads = split_for_load(nodes, shards, rate, seed).range(Cluster::leads);
        assert!(leads.0 > 0, "a node leads nothing, with seed {seed}");
    }
}

#[test]
fn the_replicas_of_a_lost_node_go_to_few_others() {
    // With spare nodes one of them takes all. With none, one other copyset shares them.
    for (nodes, shards, max_partners) in [(15, 4, 2), (12, 32, 5)] {
        let mut cluster = Cluster::new(nodes, shards, 1).with_accounts();
        let lost = cluster.world.nodes().max_by_key(|node| cluster.world.replicas(*node).len()).unwrap();
        cluster.world.inject(Fault::Crash { node: lost, loses_power: true, damage: Some(Damage::Destroy) }).unwrap();
        cluster.run(20 * SECOND);
        let replicas: usize = cluster.world.nodes().map(|node| cluster.world.replicas(node).len()).sum();
        let partners = cluster.range(Cluster::partners);
        println!("{shards} on {nodes}, less one: partners {partners:?}");
        assert!(replicas == 3 * shards && partners.1 <= max_partners);
    }
}
