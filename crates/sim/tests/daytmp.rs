//! Whole days on small machines, under the ledger's own policy, with a scheduler that switches released nodes off.
//!
//! `cargo test -p sim --test suite days:: -- --include-ignored --nocapture` prints each day as it goes.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use client::{Ask, Reply, Wait};
use disk::Sizes;
use ledger::{AccountId, Key, Prefix, Transfer, TransferId};
use node::Limits;
use placement::fleet::FleetPlan;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use sim::{Call, Capacity, Fault, FaultId, Party, Shape, World};
use wire::{Intent, NodeStatus, Note, Policy, Stage};

const MS: Duration = Duration::from_millis(1);
const SECOND: Duration = Duration::from_secs(1);
const BOOT_TIME: Duration = Duration::from_secs(30);
/// The scheduler keeps as many nodes as the ledger has wanted in this many seconds.
const LINGER_SECONDS: usize = 10;
const SEED: u64 = 1;
const ACCOUNTS: u128 = 4_096;

/// Packets cost so much that a leader is over half busy at 700 operations a second.
fn small_machines(nodes: usize, capacity: Option<u32>) -> Shape {
    Shape {
        nodes,
        machines: nodes,
        zones: 0,
        clients: 2,
        replicas: 3,
        max_depth: 10,
        policy: Policy { autoscale: false, merge_after: 8 * SECOND, ..Policy::default() },
        // As with 40 million accounts and 4 GiB, there are eight shards at least, and the night keeps six nodes.
        memory_bytes: ACCOUNTS as u64 * 107,
        limits: Limits { capacity, consolidated_accounts: ACCOUNTS as u64 * 6 / 10, ..Limits::default() },
        sizes: Sizes::default(),
        network_latency: MS / 2,
        disk_latency: MS / 2,
        event_cost: Duration::from_micros(12),
        capacity: Capacity { packet_cost: Duration::from_micros(150), ..Capacity::default() },
    }
}

struct Cluster {
    world: World,
    rng: SmallRng,
    /// The nodes that are off, and when those that have been asked for will have started.
    off: BTreeMap<usize, (FaultId, Option<Duration>)>,
    /// The calls that ask a node to agree to its release.
    releases: Vec<(usize, usize)>,
    lately_wanted: VecDeque<usize>,
    records_call: usize,
    splits: usize,
    merges: usize,
    replicas_made: usize,
    /// Without a scheduler, every node stays on.
    has_scheduler: bool,
}

/// What a stretch of a day ended with.
#[derive(Debug, Default)]
struct Stretch {
    /// The machines that were on or starting, and the nodes that held a replica.
    machines: usize,
    in_use: usize,
    /// Of its worst second.
    p99: Duration,
    shards: usize,
}

impl Cluster {
    /// It starts with shards of this `depth`.
    fn new(shape: Shape, depth: u8) -> Cluster {
        let policy = Policy { autoscale: true, ..shape.policy };
        let mut world = World::new(shape, SEED, 0).unwrap();
        world.run_for(2 * SECOND).unwrap();
        let currency = "PNY".parse().unwrap();
        let mut run = |asks: Vec<Ask>| {
            asks.into_iter().for_each(|ask| _ = world.ask(0, ask).unwrap());
            world.settle().unwrap();
        };
        run(vec![Ask::Issue(currency, 1_000_000_000_000.try_into().unwrap())]);
        for level in 0..depth {
            let prefixes =
                (0..1u64 << level).map(|bits| Prefix::of(Key(bits.unbounded_shl(64 - u32::from(level))), level));
            run(prefixes.map(Ask::Split).collect());
        }
        run((1..=ACCOUNTS).map(|id| Ask::Open(id.into(), currency)).collect());
        for to in 1..=ACCOUNTS {
            pay(&mut world, AccountId::reserve(currency), to.into(), 1_000_000);
        }
        world.settle().unwrap();
        world.ask(0, Ask::ReplacePolicy(policy)).unwrap();
        let records_call = world.ask(0, Ask::NodeRecords).unwrap();
        world.take_notes();
        Cluster {
            world,
            rng: SmallRng::seed_from_u64(SEED),
            off: BTreeMap::new(),
            releases: Vec::new(),
            lately_wanted: VecDeque::new(),
            records_call,
            splits: 0,
            merges: 0,
            replicas_made: 0,
            has_scheduler: true,
        }
    }

    fn statuses(&self) -> impl Iterator<Item = NodeStatus> {
        self.world.nodes().filter_map(|node| self.world.status(node))
    }

    fn shards(&self) -> usize {
        self.world.groups().values().filter(|group| group.serving.is_some()).count()
    }

    fn machines(&self) -> usize {
        self.world.shape().nodes - self.off.values().filter(|(_, starts)| starts.is_none()).count()
    }

    /// One second of load, of which a quarter is reads. Returns the p99 latency.
    fn second(&mut self, rate: u32) -> Duration {
        let (first, end) = (self.world.calls().len(), self.world.now() + SECOND);
        while self.world.now() < end {
            let from = self.rng.random_range(0..ACCOUNTS);
            let to = (from + self.rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
            if self.rng.random_ratio(1, 4) {
                self.world.ask(1, Ask::Read((from + 1).into())).unwrap();
            } else {
                pay(&mut self.world, (from + 1).into(), (to + 1).into(), 1);
            }
            self.world.run_for(SECOND / rate).unwrap();
        }
        for (_, note) in self.world.take_notes() {
            match note {
                Note::Handoff { handoff, stage: Stage::Released, .. } if handoff.is_split() => self.splits += 1,
                Note::Handoff { stage: Stage::Released, .. } => self.merges += 1,
                Note::Created { .. } => self.replicas_made += 1,
                _ => {}
            }
        }
        let latency = |call: &Call| call.reply.as_ref().map_or(self.world.now(), |(at, _)| *at) - call.start;
        let mut latencies = Vec::from_iter(self.world.calls()[first..].iter().map(latency));
        latencies.sort();
        latencies[latencies.len() * 99 / 100]
    }

    /// Does what `examples/scheduler.py` does. Returns the nodes in use, and those wanted soon.
    fn schedule(&mut self) -> (usize, usize) {
        for (node, call) in std::mem::take(&mut self.releases) {
            match self.world.calls()[call].reply {
                Some((_, Reply::Done(Ok(())))) if !self.off.contains_key(&node) => {
                    assert_eq!(self.world.replicas(node), [], "n{node} agreed to be released");
                    let fault = self.world.inject(Fault::Crash { node, loses_power: true, damage: None }).unwrap();
                    self.off.insert(node, (fault, None));
                }
                None => self.releases.push((node, call)),
                _ => {}
            }
        }
        let now = self.world.now();
        for (_, (fault, _)) in Vec::from_iter(self.off.extract_if(.., |_, (_, at)| at.is_some_and(|at| at <= now))) {
            self.world.heal(fault).unwrap();
        }

        let Some((_, Reply::NodeRecords(Ok(records)))) = self.world.calls()[self.records_call].reply.clone() else {
            return (0, 0);
        };
        self.records_call = self.world.ask(0, Ask::NodeRecords).unwrap();
        let plan = FleetPlan::new(&records, &self.statuses().map(|status| (status.addr.clone(), status)).collect());
        self.lately_wanted.push_front(plan.wanted_soon);
        self.lately_wanted.truncate(LINGER_SECONDS);
        for record in &plan.start {
            if let Some((_, starts)) = self.off.get_mut(&Party::node_at(&record.addr)) {
                starts.get_or_insert(now + BOOT_TIME);
            }
        }
        let spare = plan.on.saturating_sub(self.lately_wanted.iter().copied().max().unwrap_or(0));
        for record in plan.release.iter().take(spare).filter(|_| self.has_scheduler) {
            let call = self.world.ask(0, Ask::Assign(record.addr.clone(), Intent::Released)).unwrap();
            self.releases.push((Party::node_at(&record.addr), call));
        }
        (plan.in_use, plan.wanted_soon)
    }

    /// The load goes evenly from one rate to the other in so many seconds.
    fn play(&mut self, seconds: u32, [from, to]: [u32; 2]) -> Stretch {
        let mut stretch = Stretch::default();
        for second in 0..seconds {
            let rate = (from * (seconds - second) + to * second) / seconds;
            let (p99, (in_use, wanted)) = (self.second(rate), self.schedule());
            stretch = Stretch { machines: self.machines(), in_use, p99: p99.max(stretch.p99), shards: self.shards() };
            if second % 10 == 9 {
                let busy = self.statuses().map(|status| status.busy).fold(0.0, f32::max);
                let (now, shards, on) = (self.world.now().as_secs(), self.shards(), self.machines());
                let Cluster { splits, merges, replicas_made, .. } = self;
                println!(
                    "{now:4} s {rate:6}/s  p99 {p99:7.1?}  busiest {busy:.2}  {shards:3} shards on {in_use:3} nodes, \
                     {wanted:3} wanted, {on:3} on; {splits} splits, {merges} merges, {replicas_made} replicas made"
                );
            }
        }
        stretch
    }
}

fn pay(world: &mut World, from: AccountId, to: AccountId, amount: u64) {
    let id = TransferId::new(world.date(), world.calls().len() as u128);
    let transfer = Transfer { id, from, to, amount: amount.try_into().unwrap() };
    world.ask(world.calls().len() % 2, Ask::Pay(transfer, Wait::Committed)).unwrap();
}

#[test]
fn day() {
    let k = placement::params::knob;
    let cap = k("CAP", 400.0);
    let peak = (k("PEAK", 12.0) * cap * 0.65) as u32;
    let (mid, night) = (peak * 4 / 15, peak * 4 / 150);
    let mut shape = small_machines(36, Some(cap as u32));
    if k("AUTO", 0.0) > 0.0 {
        shape.limits.capacity = None;
        shape.capacity = Capacity { cores: (k("AUTO", 0.0) == 1.0).then_some(1), packet_cost: Duration::from_micros(k("PACKET", 50.0) as u64), frame_cost: Duration::from_micros(k("FRAME", 300.0) as u64), ..Capacity::default() };
    }
    let mut cluster = Cluster::new(shape, 3);
    cluster.play(30, [night; 2]);
    let s = [cluster.play(60, [night, peak]), cluster.play(k("LEVEL", 170.0) as u32, [peak; 2]), cluster.play(k("FALL", 80.0) as u32, [peak * 2 / 3; 2])];
    println!("RATIO {mid} {s:?}");
}
