//! A cluster and its clients. Time passes only from one thing that happens to the next.

mod archive;
mod breakers;
mod capacity;
mod clients;
mod clock;
mod consumers;
mod errands;
mod fault;
mod fence;
mod formats;
mod harm;
mod host;
mod hosts;
mod invariants;
mod network;
mod notices;
mod overdue;
mod overhearing;
mod party;
mod process;
mod rebuild;
mod resizing;
mod restore;
mod salvage;
mod shipped;
mod slow_store;
mod sockets;
mod tokens;
mod traffic;
mod trust;
mod unsynced;
mod zones;

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::Hasher,
    time::Duration,
};

use check::TimedHandoff;
use client::Session;
use disk::{Folder, Sizes};
use ledger::{Account, AccountId, ArchiveMark, GroupId, Shard, Timestamp};
use node::{ClientId, Event, Limits};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use rustc_hash::FxHasher;
use wire::{
    Addr, ClusterConfig, ClusterId, Condition, Formats, Note, PeerMessage, Policy, ReplicaStatus, Request, TokenId,
};

pub use self::{
    capacity::Capacity,
    clients::Call,
    consumers::{Consumer, Habits},
    fault::{Damage, Fault, FaultId, Weather},
    invariants::Group,
    party::{Parties, Party},
    traffic::{Sent, Traffic},
};
use self::{
    capacity::Pipe,
    clients::Client,
    harm::Harm,
    hosts::Hosts,
    invariants::Invariants,
    network::{Envelope, Message, Network},
};
pub(crate) use self::{clients::instruction, fence::Stray};
use crate::{Coverage, Failure, Path};

/// A crowd of clients shares this many tokens.
const TOKENS: u32 = 8;

#[derive(Clone, Debug)]
pub struct Shape {
    pub nodes: usize,
    /// Node n has the label of machine n modulo this. Faults still strike single nodes.
    pub machines: usize,
    /// Machine m is in zone m modulo this. With 0, nodes name no zone.
    pub zones: usize,
    pub clients: usize,
    pub replicas: u8,
    pub max_depth: u8,
    pub policy: Policy,
    pub memory_bytes: u64,
    pub limits: Limits,
    pub sizes: Sizes,
    /// The least time that a message takes, and a write.
    pub network_latency: Duration,
    pub disk_latency: Duration,
    /// The time that a node's thread spends on a turn, and on each event in it.
    pub event_cost: Duration,
    pub capacity: Capacity,
}

impl Shape {
    /// A cluster for a test to adjust: one node on each machine, the shipped limits, and no automatic scaling.
    pub fn plain(nodes: usize) -> Shape {
        Shape {
            nodes,
            machines: nodes,
            zones: 0,
            clients: 1,
            replicas: 3,
            max_depth: 4,
            policy: Policy { autoscale: false, ..Policy::default() },
            memory_bytes: 1 << 30,
            limits: Limits::default(),
            sizes: Sizes::default(),
            network_latency: Duration::from_micros(500),
            disk_latency: Duration::from_micros(500),
            event_cost: Duration::from_micros(2),
            capacity: Capacity::default(),
        }
    }
}

pub struct World {
    now: Duration,
    /// How far the true date has been moved on, beyond the time that was simulated.
    skipped: Duration,
    shape: Shape,
    rng: SmallRng,
    addrs: Vec<Addr>,
    /// What a node is given to join through when it starts.
    seeds: Vec<Addr>,
    hosts: Hosts,
    clients: Vec<Client>,
    /// Whether calls wait to share frames, as one application's do. Otherwise a client stands for many callers, who share none.
    pub clients_linger: bool,
    nodes_lend: bool,
    /// When each client must next be ticked, by client and in order of time.
    client_ticks: (Vec<Duration>, BTreeSet<(Duration, usize)>),
    network: Network,
    /// The one that the archive belongs to.
    cluster: ClusterId,
    archive: archive::Files,
    marks: BTreeSet<ArchiveMark>,
    /// Those at the fence. None unless the nodes have credentials.
    revocations: Option<BTreeSet<wire::Fingerprint>>,
    /// Whether the fence fails to store or list any, whatever the archive does.
    pub fence_refuses_revocations: bool,
    /// None once they are [discarded](World::discard_log_marks).
    log_marks: Option<BTreeMap<ledger::GroupId, wire::LogMark>>,
    /// The boot of the founder that has claimed the founding.
    founding_boot: Option<wire::Boot>,
    /// The groups whose newest log mark cannot be decoded.
    damaged_log_marks: Vec<ledger::GroupId>,
    /// Whether the write of a log mark may fail, and take effect all the same.
    pub may_failed_marks_land: bool,
    /// Whether `trust --without-archive` may meet such faults that its leader is deposed, and it says so.
    pub may_overrulings_fail: bool,
    backups: archive::Backups,
    shipped: shipped::Shipped,
    unsynced: unsynced::Unsynced,
    /// None unless it was restored from another world's backup.
    inheritance: Option<restore::Inheritance>,
    /// None unless a restore has replaced this cluster.
    fence: Option<fence::Fence>,
    leases: fence::Leases,
    archive_pipe: Pipe,
    has_slow_store: bool,
    /// Of each node, once it is being counted.
    traffic: Option<Vec<Traffic>>,
    look_ups: archive::LookUps,
    faults: Vec<(FaultId, Fault)>,
    faults_injected: u64,
    /// When a leader or an owner last changed, or a fault was healed that could hide a shard.
    last_upheaval: Duration,
    /// The nodes whose clocks have ever been wrong.
    wrong_clocks: BTreeSet<usize>,
    /// Whether the clock of the fence's store has been wrong.
    has_wrong_store: bool,
    /// Whether most machines have been without power at once since then.
    has_rebooted_beside_it: bool,
    /// When time was first skipped.
    first_skip: Duration,
    /// Whether a zone may hold too many voters, until the world next settles.
    excuses_zones: bool,
    /// When it last did.
    settled_at: Duration,
    /// While an operator changes the number of replicas: the least that is asked for. The shape has the most.
    fewest_replicas: Option<u8>,
    harm: Harm,
    invariants: Invariants,
    calls: Vec<Call>,
    open_calls: usize,
    consumers: Vec<Consumer>,
    /// The accounts and reserves that some call has been told that it created.
    created: BTreeSet<AccountId>,
    notes: Vec<(usize, Note)>,
    last_ballot: Option<[usize; 2]>,
    coverage: Coverage,
    fingerprint: FxHasher,
    verbosity: u8,
}

impl World {
    /// Founds a cluster on node 0, and starts every node. `verbosity` 1 prints what happens, and 2 every message too.
    pub fn new(shape: Shape, seed: u64, verbosity: u8) -> Result<World, Failure> {
        World::of_build(Formats::OF_THIS_BUILD, shape, seed, verbosity)
    }

    /// The same, with every node playing a build that supports these formats.
    pub fn of_build(formats: Formats, shape: Shape, seed: u64, verbosity: u8) -> Result<World, Failure> {
        let mut world = World::unfounded(shape, seed, verbosity);
        world.hosts.iter_mut().for_each(|host| host.formats = formats);
        let Shape { replicas, max_depth, policy, .. } = world.shape;
        let (config, cluster_config) = (world.config(0), ClusterConfig::new(world.cluster, replicas, max_depth));
        startup::found(world.disk(0), &config, cluster_config, policy)
            .map_err(|error| Failure::Stopped(error.to_string()))?;
        world.start_founded()
    }

    fn unfounded(shape: Shape, seed: u64, verbosity: u8) -> World {
        let mut rng = SmallRng::seed_from_u64(seed);
        let addrs: Vec<Addr> = (0..shape.nodes).map(|node| Party::Node(node).addr()).collect();
        World {
            now: Duration::ZERO,
            skipped: Duration::ZERO,
            hosts: Hosts::new(shape.nodes),
            clients: (0..shape.clients).map(|_| Session::new(rng.random(), addrs.clone())).collect(),
            clients_linger: false,
            nodes_lend: false,
            client_ticks: (
                vec![Duration::MAX; shape.clients],
                (0..shape.clients).map(|it| (Duration::MAX, it)).collect(),
            ),
            network: Network::new(shape.network_latency, shape.capacity, SmallRng::from_rng(&mut rng)),
            seeds: addrs.clone(),
            addrs,
            cluster: ClusterId(seed),
            archive: archive::Files::new(),
            marks: BTreeSet::new(),
            revocations: None,
            fence_refuses_revocations: false,
            log_marks: Some(BTreeMap::new()),
            founding_boot: None,
            damaged_log_marks: Vec::new(),
            may_failed_marks_land: true,
            may_overrulings_fail: false,
            backups: archive::Backups::default(),
            shipped: shipped::Shipped::new(seed),
            unsynced: unsynced::Unsynced::new(seed),
            inheritance: None,
            fence: None,
            leases: fence::Leases::new(seed),
            archive_pipe: Pipe::default(),
            has_slow_store: false,
            traffic: None,
            look_ups: archive::LookUps::default(),
            shape,
            rng,
            faults: Vec::new(),
            faults_injected: 0,
            last_upheaval: Duration::ZERO,
            wrong_clocks: BTreeSet::new(),
            has_wrong_store: false,
            has_rebooted_beside_it: false,
            first_skip: Duration::MAX,
            excuses_zones: false,
            settled_at: Duration::ZERO,
            fewest_replicas: None,
            harm: Harm::default(),
            invariants: Invariants::default(),
            calls: Vec::new(),
            open_calls: 0,
            consumers: Vec::new(),
            created: BTreeSet::new(),
            notes: Vec::new(),
            last_ballot: None,
            coverage: Coverage::default(),
            fingerprint: FxHasher::default(),
            verbosity,
        }
    }

    fn start_founded(mut self) -> Result<World, Failure> {
        self.obey_faults()?;
        // The founder's first replicas are made with its disk, so no node notes them.
        self.replicas(0).iter().for_each(|root| self.harm.note_created(0, root.replica));
        Ok(self)
    }

    /// Does the next thing that is due by `until`, and says whether there was one. If not, it is then `until`.
    pub fn step(&mut self, until: Duration) -> Result<bool, Failure> {
        let arrival = self.network.next_arrival();
        let (work, node, thread) = self.hosts.next(self.now);
        let &(tick, client) = self.client_ticks.1.first().expect("there are clients");

        let next = arrival.min(work).min(tick);
        self.now = self.now.max(next.min(until));
        if next > until {
            return Ok(false);
        } else if next == arrival {
            let envelope = self.network.arrive();
            self.deliver(envelope)?;
        } else if next == work {
            self.run_thread(node, thread)?;
        } else {
            self.clients[client].tick(self.now);
            self.drain_client(client)?;
        }
        Ok(true)
    }

    pub fn run_for(&mut self, span: Duration) -> Result<(), Failure> {
        let until = self.now + span;
        while self.step(until)? {}
        Ok(())
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    /// What a true wall clock says.
    pub fn date(&self) -> Timestamp {
        clock::DAWN.plus(self.now + self.skipped)
    }

    /// What a caller's clock says.
    pub fn callers_date(&self) -> Timestamp {
        let skew_ms = self.time_server().filter(|&(_, callers)| callers).map_or(0, |(skew_ms, _)| skew_ms);
        Timestamp(self.date().0.saturating_add_signed(skew_ms))
    }

    /// Makes this the true date, unless it has passed. To the nodes it is as if all had been paused until then.
    pub fn skip_to(&mut self, date: Timestamp) -> Result<(), Failure> {
        let span = Duration::from_millis(date.0.saturating_sub(self.date().0));
        (self.skipped, self.first_skip) = (self.skipped + span, self.first_skip.min(self.now));
        self.pass(span);
        self.obey_faults()
    }

    /// The latest [`Fault::TimeServer`] that is in force.
    fn time_server(&self) -> Option<(i64, bool)> {
        let servers = self.faults().filter_map(|fault| match fault {
            Fault::TimeServer { skew_ms, callers, .. } => Some((skew_ms, callers)),
            _ => None,
        });
        servers.last()
    }

    /// Nodes that start from now on are told to join only through these, and not through all.
    pub fn set_seeds(&mut self, nodes: &[usize]) {
        self.seeds = nodes.iter().map(|&node| self.addrs[node].clone()).collect();
    }

    /// From its next start, the node plays a build that supports these formats.
    pub fn install(&mut self, node: usize, formats: Formats) {
        self.hosts[node].formats = formats;
    }

    /// From its next start, the node names this machine.
    pub fn relabel(&mut self, node: usize, machine: usize) {
        self.hosts[node].label = Some(machine);
    }

    /// Nodes that start from now on have these.
    pub fn set_limits(&mut self, limits: Limits) {
        self.shape.limits = limits;
    }

    pub fn machine(&self, node: usize) -> usize {
        self.hosts[node].label.unwrap_or(node % self.shape.machines)
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The latest date in the node's shards. It must be running.
    pub fn date_of_last_entry(&self, node: usize) -> Timestamp {
        let shards = self.hosts[node].process.iter().flat_map(|process| process.node.shards());
        shards.map(|(.., shard)| shard.present().date()).max().unwrap_or_default()
    }

    /// The account as the running replica that has applied the most of its shard has it.
    pub(crate) fn find_account(&self, id: AccountId) -> Option<(&Shard, Account)> {
        let shards = self.hosts.iter().flat_map(|host| &host.process).flat_map(|process| process.node.shards());
        let found = shards.filter_map(|(_, index, shard)| Some((index, shard, shard.account(id).ok()??)));
        found.max_by_key(|(index, shard, _)| (shard.anchor().1, *index)).map(|(_, shard, account)| (shard, account))
    }

    pub fn status(&self, node: usize) -> Option<wire::NodeStatus> {
        self.hosts[node].process.as_ref().map(|process| process.node.status())
    }

    pub fn backlogs(&self, node: usize) -> Option<wire::Backlogs> {
        self.hosts[node].process.as_ref().map(|process| process.node.backlogs())
    }

    pub fn scribing(&self, node: usize) -> Option<wire::Scribing> {
        self.hosts[node].process.as_ref().map(|process| process.node.scribing())
    }

    /// What a node says of itself, if it runs.
    pub fn condition(&self, node: usize) -> Option<Condition> {
        self.hosts[node].process.as_ref().map(|process| process.node.status().condition)
    }

    /// All that have not been destroyed.
    pub fn nodes(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|node| !self.hosts[*node].is_destroyed)
    }

    pub fn is_running(&self, node: usize) -> bool {
        self.hosts[node].process.is_some()
    }

    /// Whether the node runs, and knows that it is drained or must stop.
    pub(crate) fn is_leaving(&self, node: usize) -> bool {
        self.hosts[node].process.as_ref().is_some_and(|it| it.node.status().condition == Condition::Leaving)
    }

    /// What the node holds, or held when it was last up.
    pub fn replicas(&self, node: usize) -> Vec<ReplicaStatus> {
        self.hosts[node].replicas()
    }

    /// How many writes wait for the node's disk.
    pub fn backlog(&self, node: usize) -> usize {
        self.hosts[node].process.as_ref().map_or(0, |process| process.backlog())
    }

    /// The bytes of log entries that the node holds in memory.
    pub fn log_bytes(&self, node: usize) -> usize {
        self.hosts[node].process.as_ref().map_or(0, |process| process.node.log_bytes())
    }

    /// Tells the node how much room is left on its disk, which is a small one of this size. Returns the size of its files.
    pub fn measure_disk(&mut self, node: usize, size: u64) -> u64 {
        let host = &mut self.hosts[node];
        let used = host.folder.bytes();
        host.folder.set_nearly_full();
        let space = wire::DiskSpace { free_bytes: size.saturating_sub(used), wanted_bytes: 0 };
        host.tell(self.now, node::Event::DiskSpace(space));
        used
    }

    /// Tells the node how much memory its process holds.
    pub fn measure_memory(&mut self, node: usize, bytes: u64) {
        self.hosts[node].tell(self.now, node::Event::Resident(bytes));
    }

    /// The names in the node's folder.
    pub fn files(&self, node: usize) -> Vec<String> {
        self.hosts[node].folder.list().expect("a fake folder can always be listed")
    }

    /// Every group that there has ever been, as far as any replica has applied its log.
    pub fn groups(&self) -> &BTreeMap<GroupId, Group> {
        &self.invariants.groups
    }

    pub fn handoffs(&self) -> &[TimedHandoff] {
        &self.invariants.handoffs
    }

    /// What nodes have noted since this was last called.
    pub fn take_notes(&mut self) -> Vec<(usize, Note)> {
        std::mem::take(&mut self.notes)
    }

    /// The two ends of the last message of an election, if one has been sent since this was last called.
    pub fn take_ballot(&mut self) -> Option<[usize; 2]> {
        self.last_ballot.take()
    }

    pub fn coverage(&self) -> &Coverage {
        &self.coverage
    }

    /// A hash of when each thread ran and each call ended, and of every byte logged.
    pub(crate) fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    pub(crate) fn trace(&self, line: impl FnOnce() -> String) {
        if self.verbosity > 0 {
            println!("{:10.6} {}", self.now.as_secs_f64(), line());
        }
    }

    fn send(&mut self, from: Party, to: Party, message: Message) {
        self.send_at(self.now, from, to, message);
    }

    fn send_at(&mut self, departure: Duration, from: Party, to: Party, message: Message) {
        if let (Party::Node(from), Party::Node(to), Message::Packet(packet)) = (from, to, &message) {
            self.count_packet(from, to, packet, self.network.is_cold(departure, from, to));
            if packet.messages.iter().filter_map(PeerMessage::raft).any(|raft| raft.run.is_some()) {
                self.last_ballot = Some([from, to]);
            }
        }
        self.network.send(departure, &self.faults, Envelope { from, to, message });
    }

    fn deliver(&mut self, Envelope { from, to, message }: Envelope) -> Result<(), Failure> {
        if self.verbosity > 1 {
            self.trace(|| format!("  {from:?} > {to:?} {message:?}"));
        }
        self.count_message(&message);
        // A digest covers up for a wrong copy so well that nothing else would show one.
        if self.coverage[Path::SpoiledParcel] > 0 && !self.network.has_garbled {
            return Err(Failure::Spoiled);
        }
        if let (Party::Node(node), Message::Packet(_) | Message::Request(_)) = (to, &message) {
            let is_killed =
                |it| matches!(it, Fault::Crash { node: at, loses_power: false, .. } | Fault::Stop(at) if at == node);
            if !self.is_running(node) && self.faults().any(is_killed) {
                self.send(to, from, Message::Reset);
            }
        }
        match (from, to, message) {
            (Party::Node(from), Party::Node(to), Message::Reset) => {
                self.hosts[to].tell(self.now, Event::Disconnected(self.addrs[from].clone()));
            }
            (Party::Client(_), _, Message::Reset) => {}
            (Party::Node(from), Party::Node(to), Message::Packet(packet)) => {
                if let Some(fence) = &mut self.fence {
                    fence.overhear(self.now, from, to, &packet);
                }
                self.hosts[to].tell(self.now, Event::Packet(self.addrs[from].clone(), packet));
            }
            (Party::Client(client), Party::Node(node), Message::Request(request)) => {
                let has_secret = matches!(request.op, wire::Op::Admin(wire::AdminOp::Salvage(_)));
                let token = match request.token {
                    TokenId::NONE if has_secret => TokenId::NONE,
                    TokenId::NONE => self.own_token(client),
                    named if self.lets_in(node, named) => named,
                    _ => return Ok(()),
                };
                let request = Request { token, ..request };
                if self.shape.capacity.frame_cost.is_zero() {
                    self.hosts[node].tell(self.now, Event::Requests(ClientId(client as u64), vec![request]));
                } else {
                    self.hosts[node].fill_socket(self.now, ClientId(client as u64), request);
                }
            }
            (Party::Node(node), Party::Client(client), message) => {
                match message {
                    Message::Response(response) => self.clients[client].handle(self.now, &self.addrs[node], response),
                    _ => self.clients[client].unreachable(self.now, &self.addrs[node]),
                }
                self.drain_client(client)?;
            }
            stray => unreachable!("nobody sends {stray:?}"),
        }
        Ok(())
    }
}
