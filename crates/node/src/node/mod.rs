//! The node: hands each event to the part that it is for, and gives every part its turn.

mod admission;
mod audit;
mod checkpoint;
pub(crate) mod dispatch;
pub(crate) mod payees;
mod replica_gc;
pub(crate) mod rpc;
mod shutdown;
mod status;
mod trust;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use rand::{SeedableRng, rngs::SmallRng};
use routing::Calls;
use wire::{Addr, Birth, Create, Note, Op, Packet, PeerMessage, PeerOp, ReplicaId, Request, Token};

use self::{audit::Auditor, checkpoint::Checkpoint, dispatch::Waiting, payees::Payees};
use crate::{
    ArchiveResult, CaughtUp, Config, Damaged, Effect, Event, Identity, Now, Recovery, Replay, Tokens,
    cluster::{gossip::Hints, join::Joining, peers::Peers},
    consensus::Consensus,
    context::{Context, archive::Archive},
    env::{
        disk_stall::DiskStall,
        metrics::Metrics,
        output::{Caller, Output},
        wal::{Record, Wal},
    },
    flow::batching::BatchTimer,
    load::Load,
    replica::{Replica, recovery::Recovered},
};

/// Ticks between rounds of gossip.
const GOSSIP_TICKS: u64 = 20;

pub struct Node {
    pub(crate) cx: Context,
    pub(crate) replicas: BTreeMap<ReplicaId, Replica>,
    /// Replicas that were here. A late `Create` must not bring one back without its promises.
    pub(crate) tombstones: BTreeSet<ReplicaId>,
    pub(crate) waiting: Waiting,
    pub(crate) overloaded_until: Duration,
    pub(crate) payees: Payees,
    pub(crate) auditor: Auditor,
    pub(crate) checkpoint: Option<Checkpoint>,
    joining: Joining,
    /// Messages from this node to itself, for the next turn.
    own_messages: Vec<PeerMessage>,
    ticks: u64,
    next_tick: Duration,
}

impl Node {
    /// `apply` must [apply](Replay::apply) every backlog, in any order or all at once.
    pub fn start(
        config: Config,
        identity: Identity,
        mut recovery: Recovery,
        now: Now,
        apply: impl FnOnce(Vec<Replay>) -> Result<Vec<CaughtUp>, Damaged>,
    ) -> Result<Node, Damaged> {
        let mut replicas = apply(recovery.take_replays()?)?;
        // Each draws from the node's generator as it starts, and a seed must replay exactly.
        replicas.sort_by_key(|replica| replica.origin.member.replica);
        let mut calls = Calls::new(config.entropy);
        calls.set_seeds(config.seeds.clone());
        let mut cx = Context {
            identity,
            cluster_config: recovery.cluster_config,
            now: now.elapsed,
            rng: SmallRng::seed_from_u64(config.entropy),
            wal: Wal::new(recovery.log_bytes),
            disk_stall: DiskStall::default(),
            batch_timer: BatchTimer::default(),
            output: Output::default(),
            hints: Hints::new(recovery.nodes.into_iter().chain([config.addr.clone()]), recovery.policy),
            tokens: recovery.tokens,
            peers: Peers::new(now),
            calls,
            archive: Archive::default(),
            load: Load::default(),
            metrics: Metrics::default(),
            cut: 0,
            failpoints: Vec::new(),
            returned: Vec::new(),
            owners_changed: false,
            next_turn: now.elapsed,
            config,
        };
        recovery.node_records.into_iter().for_each(|node_record| cx.hints.file(node_record, &cx.config.addr));
        let replicas = replicas.into_iter().map(|it| (it.origin.member.replica, Replica::start(it, &mut cx)));
        Ok(Node {
            replicas: replicas.collect(),
            tombstones: recovery.tombstones,
            waiting: Waiting::default(),
            overloaded_until: Duration::ZERO,
            payees: Payees::new(cx.config.limits.cached_payees),
            auditor: Auditor::default(),
            checkpoint: None,
            joining: Joining::Asking,
            own_messages: Vec::new(),
            ticks: 0,
            next_tick: now.elapsed,
            cx,
        })
    }

    /// Takes in one event. Little happens until the next [`turn`](Node::turn), so that events are batched.
    pub fn handle(&mut self, now: Now, event: Event) {
        self.cx.now = now.elapsed;
        self.cx.wake_by(now.elapsed);
        match event {
            Event::Request(client, request) => self.admit(Caller::Client(client, request.id), request),
            Event::Packet(from, packet) => self.receive_packet(&from, packet),
            Event::Logged(write) => self.cx.wal.synced(write),
            Event::SnapshotAppended(file) => {
                self.replicas.values_mut().for_each(|replica| replica.snapshot_appended(file, &mut self.cx))
            }
            Event::SnapshotFinished(file) => {
                self.replicas.values_mut().for_each(|replica| replica.snapshot_finished(file, &mut self.cx))
            }
            Event::Archive(result) => self.hear_archive(result),
            Event::Busy(share) => self.cx.load.report(share),
            Event::Stop => _ = self.cx.load.stopping.get_or_insert(now.elapsed),
            Event::Failpoints(failpoints) => (self.cx.failpoints, self.cx.owners_changed) = (failpoints, true),
        }
    }

    /// Does the work that events and time have made due.
    pub fn turn(&mut self, now: Now) -> std::vec::Drain<'_, Effect> {
        (self.cx.now, self.cx.next_turn) = (now.elapsed, Duration::MAX);
        let own = self.cx.config.addr.clone();
        std::mem::take(&mut self.own_messages).into_iter().for_each(|message| self.receive(&own, message));
        if now.elapsed >= self.next_tick {
            self.tick(now);
        }
        self.expire_calls();
        if std::mem::take(&mut self.cx.owners_changed) {
            self.drop_ended_replicas();
            self.retry_waiting();
        }
        self.check_payees();
        self.replicas.values_mut().for_each(|replica| replica.advance(&mut self.cx));
        self.advance_checkpoint();
        self.dispatch_returned();

        let cx = &mut self.cx;
        cx.push_news();
        cx.tell_tokens();
        cx.calls.drain().for_each(|(to, request)| cx.output.send(&to, PeerMessage::Request(request)));
        self.own_messages = cx.output.take_own(&own);
        if !self.own_messages.is_empty() || cx.owners_changed {
            cx.wake_by(cx.now);
        }
        cx.wal.flush(false, &mut cx.output.effects);
        let (cluster, led, cut) = (cx.cluster_config.map(|cluster_config| cluster_config.cluster), cx.load.led, cx.cut);
        let (reaches_archive, condition, tokens) = (cx.archive.is_reached(), cx.condition(), cx.tokens.version());
        cx.output.flush(|messages| Packet {
            cluster,
            clock: now.wall,
            led,
            condition,
            reaches_archive,
            cut,
            tokens,
            messages,
        });
        cx.metrics.observe(&cx.output.effects, cx.now);
        cx.output.effects.drain(..)
    }

    /// The `elapsed` by which to call [`turn`](Node::turn) again.
    pub fn next_turn(&self) -> Duration {
        self.cx.next_turn.min(self.next_tick).min(self.cx.calls.next_tick().unwrap_or(Duration::MAX))
    }

    /// The tokens that it knows, and whether it has reason to think that they are all.
    pub fn tokens(&self) -> (&Tokens, bool) {
        (&self.cx.tokens, self.cx.tokens_are_current())
    }

    /// For the token that the cluster was made with. If that has been revoked, it stays so.
    pub fn learn_token(&mut self, token: Token) {
        self.cx.learn_token(token.into());
    }

    /// Ticks missed in a pause are not made up: a node that wakes has no cause to suspect everybody at once.
    fn tick(&mut self, now: Now) {
        // A replica may turn out to be replaced with no news of any owner, as after a power cut.
        if self.ticks.is_multiple_of(GOSSIP_TICKS) {
            self.drop_ended_replicas();
        }
        let cx = &mut self.cx;
        self.next_tick = (self.next_tick + cx.config.limits.tick).max(now.elapsed + cx.config.limits.tick / 2);
        if self.ticks.is_multiple_of(GOSSIP_TICKS) {
            cx.peers.review(now);
            self.joining.poll(cx);
            if cx.cluster_config.is_some() {
                cx.introduce();
                cx.pull_from_somebody();
            }
        }
        self.ticks += 1;
        cx.disk_stall.tick(&cx.wal, self.replicas.values().any(|replica| replica.group.consensus.is_outrun()));

        cx.load.recount(self.replicas.values());
        self.replicas.values_mut().for_each(|replica| replica.tick(cx));
        cx.tick_archive();
        self.expire_waiting();
    }

    fn hear_archive(&mut self, result: ArchiveResult) {
        match result {
            ArchiveResult::Checked(result) => self.cx.archive_checked(result),
            ArchiveResult::Written(file, result) => {
                let leaders = self.replicas.values_mut().filter_map(|replica| replica.leader.as_mut());
                leaders.for_each(|leader| leader.file_written(file, result.is_ok()));
                result.unwrap_or_else(|reason| self.cx.archive_write_failed(reason));
            }
            ArchiveResult::Read(query, excerpt) => self.cx.archive_read(query, excerpt),
        }
    }

    fn receive_packet(&mut self, from: &Addr, packet: Packet) {
        let is_ours = packet.cluster.is_some()
            && packet.cluster == self.cx.cluster_config.map(|cluster_config| cluster_config.cluster);
        if is_ours {
            self.cx.peers.hear(from, &packet, self.cx.now);
            self.cx.cut = self.cx.cut.max(packet.cut);
            self.cx.compare_tokens(from, packet.tokens);
        }
        for message in packet.messages {
            if is_ours || matches!(message, PeerMessage::Join | PeerMessage::Welcome(_)) {
                self.receive(from, message);
            }
        }
    }

    fn receive(&mut self, from: &Addr, message: PeerMessage) {
        let cx = &mut self.cx;
        match message {
            PeerMessage::Raft(_)
            | PeerMessage::Snapshot(_)
            | PeerMessage::Create(_)
            | PeerMessage::Request(Request { op: Op::Peer(PeerOp::Room), .. })
                if cx.disk_stall.silences() => {}
            PeerMessage::Raft(message) => {
                let Some(replica) = self.replicas.get_mut(&message.to) else { return };
                replica.group.consensus.receive(from, message, cx);
            }
            PeerMessage::Unvouched { from, to } => {
                let Some(leader) = self.replicas.get_mut(&to).and_then(|replica| replica.leader.as_mut()) else {
                    return;
                };
                leader.refused_by(from, cx);
            }
            PeerMessage::Snapshot(slice) => {
                let Some(replica) = self.replicas.get_mut(&slice.to) else { return };
                replica.receive_slice(from, *slice, cx);
            }
            PeerMessage::SnapshotAck { to, copy, next } => {
                let Some(replica) = self.replicas.get_mut(&to) else { return };
                replica.sending.iter_mut().for_each(|sending| sending.acknowledged(copy, next, cx));
            }
            PeerMessage::Create(create) => self.create(from, *create),
            PeerMessage::Request(request) => self.admit(Caller::Node(from.clone(), request.id), request),
            PeerMessage::Response(response) => self.answered(from, response),
            PeerMessage::Payees(payees) => self.payees.learn(payees),
            PeerMessage::Join => {
                let Some(cluster_config) = cx.cluster_config else { return };
                cx.output.send(from, PeerMessage::Welcome(cluster_config));
            }
            PeerMessage::Welcome(cluster_config) => self.joining.welcomed(from, cluster_config, cx),
            PeerMessage::WhichTokens => cx.enrol(from),
            PeerMessage::Tokens(tokens) => cx.hear_tokens(tokens),
            PeerMessage::Gossip(gossip) => cx.hear_gossip(from, *gossip),
        }
    }

    /// A replica meant for this disk in another boot may have lived here and been forgotten, so it starts unvouched.
    fn create(&mut self, from: &Addr, create: Create) {
        let (cx, id, group) = (&mut self.cx, create.member.replica, create.group);
        if create.member.disk != cx.identity.disk || self.tombstones.contains(&id) {
            for member in create.roster.members().filter(|member| member.addr == *from) {
                cx.output.send(from, PeerMessage::Unvouched { from: id, to: member.replica });
            }
            return;
        }
        if self.replicas.contains_key(&id) || create.birth == Birth::Root {
            return;
        }
        cx.wal.append(&Record::Created(create.clone()));
        let empty = Replay { recovered: Recovered::new(create), max_depth: cx.cluster_config().max_depth };
        let mut replica = Replica::start(empty.apply().expect("a new replica has nothing to be damaged"), cx);
        replica.campaign_if_first();
        self.replicas.insert(id, replica);
        cx.output.note(Note::Created { group, replica: id });
        // A late `Create` may be for a group that has ended already.
        cx.owners_changed = true;
    }

    /// The other replicas of this one's group that are here. There is one only while a replica replaces another.
    pub(crate) fn twins(&self, of: &Replica) -> impl Iterator<Item = &Consensus> {
        let (group, id) = (of.group.id, of.group.consensus.id());
        let groups = self.replicas.values().map(|replica| &replica.group);
        groups.filter(move |it| it.id == group && it.consensus.id() != id).map(|it| &it.consensus)
    }
}
