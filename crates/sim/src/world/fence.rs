//! A cluster that a restore has replaced while its nodes still run.
//!
//! **Invariant:** a node that has stopped for the fence does nothing in any later run but tell of it and stop again, unless its
//! disk has been harmed. That holds whether or not it can reach the archive. And once the replacement may serve, the cluster
//! answers no new call about money.

use std::{collections::BTreeSet, ops::RangeInclusive, time::Duration};

use disk::KeptLease;
use ledger::Timestamp;
use node::{ArchiveResult, ArchiveTask, Effect, Event, Lease, Now};
use rand::{Rng, SeedableRng, rngs::SmallRng};
use wire::{Packet, PeerMessage};

use super::{Fault, Party, World};
use crate::Failure;

pub struct Fence {
    since: Duration,
    /// The nodes that have stopped for it, on the disk that they have now.
    stopped: BTreeSet<usize>,
    strays: Vec<Stray>,
}

/// What the fence gives to a node that reaches it.
pub struct Leases {
    length: Duration,
    /// Whether the fence is in a third place, which no fault of the archive touches. It is unless a test says otherwise, so
    /// that the lack of a lease cannot hide a shard that fails to wait for the archive.
    pub is_apart: bool,
    /// Whether it refuses every node, whatever the archive does.
    pub is_away: bool,
    /// Whether a salvage has ended the cluster.
    pub is_halted: bool,
    /// Whether the store's clock tells only whole seconds, as a bucket's does. That of every other seed does.
    pub is_coarse: bool,
    /// The sum of the leaps that it has followed.
    pub leapt_ms: i64,
    /// Those that nodes have noted there.
    pub leaps: Vec<ledger::Leap>,
    pub rebuilt: std::collections::BTreeMap<ledger::GroupId, wire::Tip>,
    /// Looks draw from a stream of their own, as the network does, so that they leave the course of other faults alone.
    pub rng: SmallRng,
}

impl Leases {
    pub fn rebuilds(&self) -> Vec<wire::Rebuilt> {
        self.rebuilt.iter().map(|(&group, &tip)| wire::Rebuilt { group, tip }).collect()
    }

    pub fn new(seed: u64) -> Leases {
        Leases {
            length: wire::DEFAULT_LEASE,
            is_apart: true,
            is_away: false,
            is_halted: false,
            is_coarse: seed % 2 == 1,
            leapt_ms: 0,
            leaps: Vec::new(),
            rebuilt: Default::default(),
            rng: SmallRng::seed_from_u64(!seed),
        }
    }
}

/// A packet between two nodes of a replaced cluster. A node of the new one may have taken over the receiver's address.
pub struct Stray {
    /// How long after the fence it arrived.
    pub after: Duration,
    from: usize,
    to: usize,
    packet: Packet,
}

impl Fence {
    pub fn forget(&mut self, node: usize) {
        self.stopped.remove(&node);
    }

    /// A node stops if only another cluster welcomes it, and leaves the mistake to its operator. So the packets of joining
    /// are left out.
    pub fn overhear(&mut self, now: Duration, from: usize, to: usize, packet: &Packet) {
        if !packet.messages.iter().any(|message| matches!(message, PeerMessage::Join | PeerMessage::Welcome(_))) {
            self.strays.push(Stray { after: now - self.since, from, to, packet: packet.clone() });
        }
    }
}

impl World {
    pub fn recorded_rebuilds(&self) -> usize {
        self.leases.rebuilt.len()
    }

    /// It must be set before the world has run.
    pub fn set_lease(&mut self, length: Duration) {
        self.leases.length = length;
    }

    pub fn keep_fence_in_the_archive(&mut self) {
        self.leases.is_apart = false;
    }

    pub fn set_fence_away(&mut self, is_away: bool) {
        self.leases.is_away = is_away;
    }

    pub(super) fn grant_lease(&mut self, node: usize, since: Now) -> Lease {
        let (lease, witness) =
            (Lease::new(since, self.leases.length), self.hosts[node].memory.open_or_create("witness"));
        KeptLease::new(self.cluster, 0).write(&witness, lease).expect("a write to memory has failed");
        lease
    }

    pub(super) fn read_store_clock(&self) -> RangeInclusive<Timestamp> {
        let skews = self.faults().filter_map(|fault| match fault {
            Fault::StoreClock { skew_ms } | Fault::TimeServer { skew_ms, store: true, .. } => Some(skew_ms),
            _ => None,
        });
        let time = self.date().0.saturating_add_signed(self.leases.leapt_ms + skews.last().unwrap_or(0));
        let unit = if self.leases.is_coarse { 1000 } else { 1 };
        Timestamp(time - time % unit)..=Timestamp(time - time % unit + unit)
    }

    /// Tells a node that has just started of the lease in its witness.
    pub(super) fn recall_lease(&mut self, node: usize) {
        let (witness, now) = (self.hosts[node].memory.open_or_create("witness"), self.hosts[node].clock.now(self.now));
        if let Some(first) = KeptLease::first_start(&witness, 0, now) {
            self.hosts[node].tell(self.now, Event::Archive(ArchiveResult::FirstStart(first)));
        }
        if let Some(lease) = KeptLease::new(self.cluster, 0).read(&witness) {
            self.hosts[node].tell(self.now, Event::Archive(ArchiveResult::KeptLease(lease)));
        }
    }

    /// When the cluster that has replaced this one may serve.
    pub(crate) fn succession(&self) -> Duration {
        self.fence.as_ref().map_or(Duration::MAX, |fence| fence.since + wire::time_to_outlast(self.leases.length))
    }

    /// A payment that began before the succession may have been decided before it, however late its answer came.
    pub(crate) fn check_one_ledger(&self) -> Result<(), Failure> {
        let late = self.calls().iter().find(|call| call.start >= self.succession() && call.paid().is_some());
        late.map_or(Ok(()), |call| Err(Failure::TwoLedgers(format!("{call:?}"))))
    }

    /// From now on the archive takes nothing, and a check of it finds the fence.
    pub(crate) fn fence(&mut self) {
        self.trace(|| "the archive is fenced".into());
        self.fence = Some(Fence { since: self.now, stopped: BTreeSet::new(), strays: Vec::new() });
    }

    /// Does what the server and its supervisor do on a timer: checks the archive if the node runs, and starts it if it
    /// has stopped by itself.
    pub fn supervise(&mut self, node: usize) -> Result<(), Failure> {
        if self.is_in_cluster(node) {
            self.start_archive_task(node, ArchiveTask::Check);
        }
        self.hosts[node].has_failed = false;
        self.obey_faults()
    }

    /// One that has lost its disk may find nobody to join. It then holds nothing, and knows of no archive.
    pub(super) fn is_in_cluster(&self, node: usize) -> bool {
        self.hosts[node].process.as_ref().is_some_and(|process| process.node.cluster().is_some())
    }

    /// A node that still runs in the cluster, and has never stopped for the fence.
    pub(crate) fn survivor(&self) -> Option<usize> {
        let stopped = &self.fence.as_ref()?.stopped;
        self.nodes().find(|node| self.is_in_cluster(*node) && !stopped.contains(node))
    }

    /// In order of time.
    pub(crate) fn take_strays(&mut self) -> Vec<Stray> {
        self.fence.as_mut().map(|fence| std::mem::take(&mut fence.strays)).unwrap_or_default()
    }

    pub(crate) fn deliver_stray(&mut self, Stray { from, to, packet, .. }: Stray) {
        if to < self.hosts.len() {
            self.hosts[to].tell(self.now, Event::Packet(Party::Node(from).addr(), packet));
        }
    }

    pub(super) fn check_stays_stopped(&self, node: usize, effects: &[Effect]) -> Result<(), Failure> {
        let has_stopped = self.fence.as_ref().is_some_and(|fence| fence.stopped.contains(&node));
        let tells =
            |effect: &Effect| matches!(effect, Effect::Send(_, packet) if packet.messages == [PeerMessage::Fenced]);
        if has_stopped && !effects.iter().take_while(|effect| !matches!(effect, Effect::Stop(_))).all(tells) {
            self.trace(|| format!("n{node} does {effects:?}"));
            return Err(Failure::ForgottenFence(node));
        }
        Ok(())
    }

    /// A node may stop itself only for the fence. Its machine may be switched off at that very moment.
    pub(super) fn stop(&mut self, node: usize, why: &str) -> Result<(), Failure> {
        let fence = self.fence.as_mut().ok_or_else(|| Failure::Stopped(format!("n{node}: {why}")))?;
        fence.stopped.insert(node);
        self.trace(|| format!("n{node} stops: {why}"));
        let loses_power = self.rng.random();
        self.crash(node, loses_power, None);
        self.hosts[node].has_failed = true;
        Ok(())
    }
}
