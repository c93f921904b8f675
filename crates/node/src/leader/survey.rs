//! Asks a few nodes what room they have. No node knows the whole cluster's load, and none need.

use std::{collections::BTreeSet, time::Duration};

use rand::{Rng, seq::IteratorRandom};
use routing::Target;
use wire::{Addr, Answer, Intent, PeerOp, Room};

use crate::{
    context::{Context, LeaderRpc},
    group::Group,
};

/// How many of each kind of node are asked.
pub(super) const NODES_ASKED: usize = 12;
/// If those that have answered will do, the rest are waited for this long. A slow node is a poor choice anyway.
const PATIENCE: Duration = Duration::from_millis(30);

pub(super) struct Survey {
    name: u64,
    started: Duration,
    unanswered: usize,
    rooms: Vec<Room>,
}

impl Survey {
    /// Of the group's own nodes, and of a sample of the others.
    pub fn of_cluster(group: &Group, cx: &mut Context) -> Survey {
        // At night most nodes may be switched off, so some are drawn from those that have lately been heard.
        let nodes = cx.hints.nodes().iter();
        let heard = nodes.clone().filter(|node| cx.peers.condition(node).is_some());
        let mut sample = heard.cloned().choose_multiple(&mut cx.env.rng, NODES_ASKED / 2);
        sample.extend(nodes.cloned().choose_multiple(&mut cx.env.rng, NODES_ASKED));
        sample.retain(|node| cx.hints.intent(node) == Intent::Serve);
        Survey::of(sample, group, cx)
    }

    /// Of the group's own nodes, and of these.
    pub fn of(others: Vec<Addr>, group: &Group, cx: &mut Context) -> Survey {
        let own = group.consensus.roster().voters.iter().map(|voter| voter.addr.clone());
        let (name, nodes) = (cx.env.rng.random(), own.chain(others).collect::<BTreeSet<_>>());
        let unanswered = nodes.len();
        nodes.into_iter().for_each(|node| group.call(PeerOp::Room, Target::Node(node), LeaderRpc::Survey(name), cx));
        Survey { name, started: cx.env.now, unanswered, rooms: Vec::new() }
    }

    pub fn answered(&mut self, name: u64, answer: &Answer) {
        if name == self.name {
            self.unanswered -= 1;
            if let Answer::Room(room) = answer {
                self.rooms.push((**room).clone());
            }
        }
    }

    pub fn rooms(&self) -> &[Room] {
        &self.rooms
    }

    /// What `decide` makes of the answers. None while it is worth waiting for more.
    pub fn conclude<T, E>(&self, cx: &mut Context, decide: impl Fn(&[Room]) -> Result<T, E>) -> Option<Result<T, E>> {
        if self.unanswered > 0 && !cx.env.is_due(self.started + PATIENCE) {
            return None;
        }
        Some(decide(&self.rooms)).filter(|decision| decision.is_ok() || self.unanswered == 0)
    }
}
