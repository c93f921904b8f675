//! What all of a node's replicas share: the time, the log, the hints, and the ways out.

use std::time::Duration;

use ledger::{GroupId, Handoff};
use rand::rngs::SmallRng;
use routing::{Calls, Target};
use wire::{Charter, Hold, Note, Op, PeerOp, ReplicaId, Stage};

use crate::{
    Config, Identity,
    archive::Archive,
    beat::Beat,
    dispatch::Ask,
    gossip::Hints,
    leader::Errand,
    load::Load,
    log::Log,
    neighbours::Neighbours,
    observer::Observer,
    outbox::{Caller, Outbox},
    payees::Check,
    stall::Stall,
    tokens::Tokens,
};

/// How long a call to another node is tried before whoever made it decides afresh.
pub(crate) const CALL_DEADLINE: Duration = Duration::from_secs(1);

pub(crate) struct Context {
    pub config: Config,
    pub identity: Identity,
    /// None until the node has joined.
    pub charter: Option<Charter>,
    pub now: Duration,
    pub rng: SmallRng,
    pub log: Log,
    pub stall: Stall,
    pub beat: Beat,
    pub outbox: Outbox,
    pub hints: Hints,
    pub tokens: Tokens,
    pub neighbours: Neighbours,
    pub calls: Calls<Purpose>,
    pub archive: Archive,
    pub load: Load,
    pub observer: Observer,
    /// The highest number of an audit's cut that it knows of.
    pub cut: u64,
    pub holds: Vec<Hold>,
    /// Requests that a replica has handed back, to be dispatched afresh.
    pub returned: Vec<Ask>,
    /// Whether a request that had nowhere to go might have somewhere now.
    pub owners_changed: bool,
    pub next_turn: Duration,
}

/// Why a call was made.
pub(crate) enum Purpose {
    Relay(Caller),
    Audit,
    /// This request waits to hear whether an account exists.
    Check(Box<Check>),
    Checks(Vec<Check>),
    Leader {
        replica: ReplicaId,
        term: u64,
        errand: Errand,
    },
}

impl Context {
    pub fn charter(&self) -> Charter {
        self.charter.expect("a node has replicas only once it has joined")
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

    pub fn call(&mut self, op: PeerOp, target: Target, purpose: Purpose) {
        self.calls.start(self.now, self.hints.routes(), Op::Peer(op), target, self.now + CALL_DEADLINE, purpose);
    }

    pub fn is_held(&self, handoff: Handoff, stage: Stage) -> bool {
        self.holds.iter().any(|hold| hold.stage == stage && handoff.touches(hold.prefix))
    }

    pub fn decided(&mut self, group: GroupId, reason: String) {
        let shard = self.hints.routes().spans().find(|(_, route)| route.marker.group == group).map(|(span, _)| span);
        self.outbox.note(Note::Decided { group, shard, reason });
    }
}
