//! What all of a node's replicas share: the time, the log, the hints, and the ways out.

use std::time::Duration;

use ledger::{GroupId, Handoff};
use rand::rngs::SmallRng;
use routing::Calls;
use wire::{Charter, Hold, Note, Stage};

use crate::{
    Config, Identity, archive::Archive, beat::Beat, calls::Purpose, dispatch::Ask, gossip::Hints, load::Load, log::Log,
    neighbours::Neighbours, observer::Observer, output::Output, stall::Stall, tokens::Tokens,
};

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
    pub output: Output,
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

    pub fn is_held(&self, handoff: Handoff, stage: Stage) -> bool {
        self.holds.iter().any(|hold| hold.stage == stage && handoff.touches(hold.prefix))
    }

    pub fn decided(&mut self, group: GroupId, reason: String) {
        let shard = self.hints.routes().spans().find(|(_, route)| route.marker.group == group).map(|(span, _)| span);
        self.output.note(Note::Decided { group, shard, reason });
    }
}
