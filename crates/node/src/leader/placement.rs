//! Finds nodes for new replicas, by asking a few at random. No node knows the whole cluster's load, and none need.

use std::{sync::Arc, time::Duration};

use rand::{Rng, seq::SliceRandom};
use routing::Target;
use wire::{Addr, Answer, Member, PeerOp, ReplicaId, Room};

use super::Errand;
use crate::{context::Context, replica::Group};

const NODES_ASKED: usize = 12;
/// Once enough nodes have answered, the rest are waited for this long. A slow node is a poor choice anyway.
const PATIENCE: Duration = Duration::from_millis(30);

pub(super) struct Need {
    pub replicas: usize,
    pub accounts: u64,
    /// Machines that hold the group already.
    pub avoid: Vec<Arc<str>>,
}

pub(super) struct Chosen {
    /// The first is the one to lead.
    pub members: Vec<Member>,
    pub leader_busy: f32,
}

pub(super) struct Placement {
    name: u64,
    need: Need,
    started: Duration,
    unanswered: usize,
    rooms: Vec<Room>,
}

impl Placement {
    pub fn start(need: Need, group: &Group, cx: &mut Context) -> Placement {
        let name = cx.rng.random();
        let mut nodes: Vec<Addr> = cx.hints.nodes().iter().cloned().collect();
        nodes.shuffle(&mut cx.rng);
        nodes.truncate(NODES_ASKED);
        let unanswered = nodes.len();
        nodes.into_iter().for_each(|node| group.call(PeerOp::Room, Target::Node(node), Errand::Place(name), cx));
        Placement { name, need, started: cx.now, unanswered, rooms: Vec::new() }
    }

    pub fn answered(&mut self, name: u64, answer: &Answer) {
        if name == self.name {
            self.unanswered -= 1;
            if let Answer::Room(room) = answer {
                self.rooms.push((**room).clone());
            }
        }
    }

    /// None while it is worth waiting for more answers.
    pub fn choose(&self, cx: &mut Context) -> Option<Result<Chosen, String>> {
        if self.unanswered > 0 && !cx.is_due(self.started + PATIENCE) {
            return None;
        }
        let mut chosen: Vec<&Room> = Vec::new();
        while chosen.len() < self.need.replicas {
            let is_free = |room: &&Room| {
                !self.need.avoid.contains(&room.machine) && chosen.iter().all(|taken| taken.machine != room.machine)
            };
            // Leading costs several times what following does, so a new group's leader is chosen by that alone.
            let will_lead = chosen.is_empty() && self.need.avoid.is_empty();
            let cost = |room: &&Room| {
                let work = if will_lead { room.led } else { room.replicas + (room.busy * 5.0) as u32 };
                (room.spare_accounts < self.need.accounts, work, room.replicas, std::cmp::Reverse(room.spare_accounts))
            };
            match self.rooms.iter().filter(is_free).min_by_key(cost) {
                Some(room) => chosen.push(room),
                None if self.unanswered > 0 => return None,
                None => {
                    return Some(Err(format!(
                        "it needs nodes on {} machines, and {} answered",
                        self.need.replicas,
                        chosen.len()
                    )));
                }
            }
        }
        let leader_busy = chosen[0].busy;
        Some(Ok(Chosen { members: chosen.into_iter().map(|room| member(room, cx)).collect(), leader_busy }))
    }
}

fn member(room: &Room, cx: &mut Context) -> Member {
    let Room { name, addr, machine, disk, boot, .. } = room.clone();
    Member { replica: ReplicaId(cx.rng.random_range(1..=u64::MAX)), name, addr, machine, disk, boot }
}
