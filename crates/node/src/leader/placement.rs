//! Chooses the nodes for new replicas, from those that answered a survey.
//!
//! **Invariant:** no two that it chooses share a machine with each other, or with one that it is told to avoid.

use std::{cmp::Reverse, sync::Arc};

use rand::Rng;
use wire::{Condition, Member, ReplicaId, Room};

use crate::context::Context;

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
            // Leading costs several times what following does, so a new group's leader is chosen by that alone.
            let will_lead = chosen.is_empty() && self.avoid.is_empty();
            let cost = |room: &&Room| {
                let work = if will_lead { room.led } else { room.replicas + (room.heat * 5.0) as u32 };
                let spare = room.accounts_that_fit.saturating_sub(room.accounts);
                (spare < self.accounts, room.copies, work, room.replicas, Reverse(spare))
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
    Member { replica: ReplicaId(cx.rng.random_range(1..=u64::MAX)), name, addr, machine, disk, boot }
}
