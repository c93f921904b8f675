#![allow(warnings)]
use std::{collections::BTreeSet, time::Duration};

use client::{Ask, Wait};
use disk::Sizes;
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use node::Limits;
use rand::{SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use sim::{Capacity, Damage, Fault, Shape, World};
use wire::{Condition, Note, Policy, Role};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);

struct Cluster {
    world: World,
    /// Pairs of funded accounts, each within one shard, so that nothing but replication passes between nodes.
    pairs: Vec<[AccountId; 2]>,
    payments: u128,
    rng: SmallRng,
}

impl Cluster {
    /// Makes its shards as `up` and `drill` do: it splits all of the widest at once, round after round.
    fn new(nodes: usize, shards: usize, seed: u64) -> Cluster {
        let shape = Shape {
            nodes,
            machines: nodes,
            clients: 2,
            replicas: 3,
            max_depth: 10,
            policy: Policy { autoscale: false, ..Policy::default() },
            memory_bytes: 1 << 30,
            limits: Limits::default(),
            sizes: Sizes::default(),
            network_latency: MS / 5,
            disk_latency: Duration::from_micros(env("DISK")),
            event_cost: Duration::from_micros(2),
            capacity: Capacity { packet_cost: Duration::from_micros(env("PC")), ..Default::default() },
        };
        let mut cluster = Cluster {
            world: World::new(shape, seed, 0).unwrap(),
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

    fn with_accounts(mut self) -> Cluster {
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

    fn run(&mut self, span: Duration) {
        self.world.run_for(span).unwrap();
    }

    fn shards(&self) -> Vec<Prefix> {
        self.world.groups().values().filter_map(|group| Some(group.serving?.prefix)).collect()
    }

    fn pay(&mut self, from: AccountId, to: AccountId, amount: u64) {
        self.payments += 1;
        let id = TransferId::new(self.world.date(), self.payments);
        let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
        self.world.ask(self.payments as usize % 2, Ask::Pay(transfer, Wait::Committed)).unwrap();
    }

    /// Pays within a random pair, `rate` times a second in all, until `is_done` or for `span`. Returns the time taken.
    fn flood_until(&mut self, rate: u32, span: Duration, is_done: impl Fn(&Cluster) -> bool) -> Duration {
        let start = self.world.now();
        while self.world.now() < start + span && !is_done(self) {
            let [from, to] = *self.pairs.choose(&mut self.rng).unwrap();
            self.pay(from, to, 1);
            self.run(SECOND / rate);
        }
        self.world.now() - start
    }

    /// The p99 latency of a flood of 1,000 payments a second.
    fn p99(&mut self, span: Duration) -> Duration {
        let first = self.world.calls().len();
        self.flood_until(1_000, span, |_| false);
        self.run(10 * MS);
        let latency = |call: &sim::Call| call.reply.as_ref().map_or(Duration::MAX, |(at, _)| *at - call.start);
        let mut latencies: Vec<Duration> = self.world.calls()[first..].iter().map(latency).collect();
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    fn leads(&self, node: usize) -> usize {
        self.world.replicas(node).iter().filter(|replica| replica.role == Role::Leader).count()
    }

    /// The other nodes with which this one shares a group.
    fn partners(&self, node: usize) -> usize {
        let replicas = self.world.replicas(node);
        let members = replicas.iter().flat_map(|replica| replica.roster.members());
        members.map(|member| &member.addr).collect::<BTreeSet<_>>().len().saturating_sub(1)
    }

    /// The least and the most, over all nodes.
    fn range(&self, figure: impl Fn(&Cluster, usize) -> usize) -> (usize, usize) {
        let figures: Vec<usize> = self.world.nodes().map(|node| figure(self, node)).collect();
        (*figures.iter().min().unwrap(), *figures.iter().max().unwrap())
    }
}

fn env(k: &str) -> u64 {
    std::env::var(k).map_or(if k == "DISK" { 250 } else { 0 }, |v| v.parse().unwrap())
}
#[test]
fn auto() {
    for (nodes, shards) in [(15, 16), (16, 32), (30, 32), (32, 64)] {
        let mut out = vec![];
        for seed in 0..4 {
            let rate = 9600;
            let mut c = Cluster::new(nodes, 1, seed).with_accounts();
            c.world
                .ask(
                    0,
                    Ask::SetPolicy(Policy {
                        split_above: Some(rate / shards * 3 / 2),
                        merge_below: Some(0),
                        ..Policy::default()
                    }),
                )
                .unwrap();
            while c.shards().len() < shards as usize && c.world.now() < 60 * SECOND {
                c.flood_until(rate, SECOND, |_| false);
            }
            c.flood_until(rate, 5 * SECOND, |_| false);
            out.push((c.shards().len(), c.range(Cluster::leads), c.range(Cluster::partners).1));
        }
        println!("{shards} on {nodes}: {out:?}");
    }
}
#[test]
fn ride() {
    for (nodes, shards, rate) in [(12, 12, 2500), (12, 64, 2500), (12, 12, 500)] {
        let mut c = Cluster::new(nodes, shards, 1).with_accounts();
        c.flood_until(rate * nodes as u32, SECOND / 4, |_| false);
        c.world.count_traffic();
        let first = c.world.calls().len();
        c.flood_until(rate * nodes as u32, SECOND / 2, |_| false);
        c.run(MS * 20);
        let p: u64 = (0..nodes).map(|n| c.world.traffic(n).unwrap()["raft"].packets * 2).sum::<u64>() / nodes as u64;
        let mut l: Vec<_> =
            c.world.calls()[first..].iter().filter_map(|it| Some(it.reply.as_ref()?.0 - it.start)).collect();
        l.sort();
        print!("{shards}/{nodes}@{rate}: {p} pk p50 {:.2?} p99 {:.2?} | ", l[l.len() / 2], l[l.len() * 99 / 100]);
    }
    println!();
}
