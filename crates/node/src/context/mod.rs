//! What all of a node's replicas share: the time, the log, the hints, and the ways out.

pub(crate) mod archive;

use std::time::Duration;

use ledger::{GroupId, Handoff};
use rand::rngs::SmallRng;
use routing::Calls;
use wire::{ClusterConfig, Failpoint, Note, Stage};

use self::archive::Archive;
use crate::{
    Config, Identity,
    cluster::{gossip::Hints, peers::Peers, tokens::Tokens},
    env::{disk_stall::DiskStall, metrics::Metrics, output::Output, wal::Wal},
    flow::batching::BatchTimer,
    load::Load,
    node::{dispatch::PendingRequest, rpc::RpcTag},
};

pub(crate) struct Context {
    pub config: Config,
    pub identity: Identity,
    /// None until the node has joined.
    pub cluster_config: Option<ClusterConfig>,
    pub now: Duration,
    pub rng: SmallRng,
    pub wal: Wal,
    pub disk_stall: DiskStall,
    pub batch_timer: BatchTimer,
    pub output: Output,
    pub hints: Hints,
    pub tokens: Tokens,
    pub peers: Peers,
    pub calls: Calls<RpcTag>,
    pub archive: Archive,
    pub load: Load,
    pub metrics: Metrics,
    /// The highest number of an audit's cut that it knows of.
    pub cut: u64,
    pub failpoints: Vec<Failpoint>,
    /// Requests that a replica has handed back, to be dispatched afresh.
    pub returned: Vec<PendingRequest>,
    /// Whether a request that had nowhere to go might have somewhere now.
    pub owners_changed: bool,
    pub next_turn: Duration,
}

impl Context {
    pub fn cluster_config(&self) -> ClusterConfig {
        self.cluster_config.expect("a node has replicas only once it has joined")
    }

    pub fn wake_by(&mut self, time: Duration) {
        self.next_turn = self.next_turn.min(time);
    }

    /// Whether `time` has come. If not, there will be a turn when it does.
    pub fn is_due(&mut self, time: Duration) -> bool {
        if time > self.now {
            self.wake_by(time);
        }
        time <= self.now
    }

    pub fn is_held(&self, handoff: Handoff, stage: Stage) -> bool {
        self.failpoints.iter().any(|hold| hold.stage == stage && handoff.touches(hold.prefix))
    }

    pub fn decided(&mut self, group: GroupId, reason: String) {
        let shard = self.hints.routes().spans().find(|(_, route)| route.marker.group == group).map(|(span, _)| span);
        self.output.note(Note::Decided { group, shard, reason });
    }
}
