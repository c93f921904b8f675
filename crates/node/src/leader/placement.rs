//! Chooses the nodes for new replicas, from those that answered a survey.
//!
//! **Invariant:** no two that it chooses share a machine with each other, or with one that it is told to avoid.

use std::{cmp::Reverse, sync::Arc};

use rand::Rng;
use wire::{Condition, Member, ReplicaId, Room};

use crate::context::Context;

/// A node's work is counted in replicas: so many for a copy, so many for a heat of 1, and one for so much weight led.
/// A copy must not outweigh a busy leader, whose payments an import would hold up.
const COPY_REPLICAS: u32 = 2;
const HOT_REPLICAS: f32 = 5.0;
const LED_WEIGHT: u32 = 2_000;

pub(super) struct Need {
    pub replicas: usize,
    pub accounts: u64,
    /// Machines that hold the group already.
    pub avoid: Vec<Arc<str>>,
}

impl Need {
    pub fn allows(&self, room: &Room) -> bool {
        room.condition != Condition::Leaving && !self.avoid.contains(&room.machine)
    }

    /// The nodes with the least to do. For a new group, the first is the one to lead.
    pub fn emptiest(&self, rooms: &[Room]) -> Result<Vec<Room>, String> {
        let mut chosen: Vec<Room> = Vec::new();
        while chosen.len() < self.replicas {
            let is_free = |room: &&Room| self.allows(room) && chosen.iter().all(|taken| taken.machine != room.machine);
            // Leading costs several times what following does, so it counts most where a new group is to be led.
            let will_lead = chosen.is_empty() && self.avoid.is_empty();
            let cost = |room: &&Room| {
                let following = room.replicas + room.copies * COPY_REPLICAS + (room.heat * HOT_REPLICAS) as u32;
                let work = following.saturating_add(room.led / if will_lead { LED_WEIGHT / 4 } else { LED_WEIGHT });
                let spare = room.accounts_that_fit.saturating_sub(room.accounts);
                (spare < self.accounts, work, room.replicas, Reverse(spare))
            };
            let Some(room) = rooms.iter().filter(is_free).min_by_key(cost) else {
                return Err(format!("it needs nodes on {} machines, and {} answered", self.replicas, chosen.len()));
            };
            chosen.push(room.clone());
        }
        Ok(chosen)
    }
}

pub(super) fn member(room: Room, cx: &mut Context) -> Member {
    let Room { name, addr, machine, disk, boot, .. } = room;
    Member { replica: ReplicaId(cx.env.rng.random_range(1..=u64::MAX)), name, addr, machine, disk, boot }
}
