//! What a node carries, and what it has room for.

use std::{collections::VecDeque, time::Duration};

use wire::{Condition, Duty, Room};

use crate::{Config, Node, context::Context, replica::Replica};

/// Reports of how busy the node is, about two a second, that make a steady figure: at least, and at most.
const STEADY_REPORTS: [usize; 2] = [3, 8];
/// A node that steadily works this share of its time has not been helped by splits and handovers.
const STRAINED_BUSY: f32 = 0.8;

/// An account takes 64 bytes. As much again is left for its history, and for a copy on its way in.
pub(crate) fn accounts_that_fit(config: &Config) -> u64 {
    config.memory_bytes / 128
}

#[derive(Default)]
pub(crate) struct Load {
    /// The share of its time that it works.
    pub busy: f32,
    /// The same in each report since its last copy. A copy takes what time there is, and so hides the load.
    calm: VecDeque<f32>,
    has_copied: bool,
    /// Transfers and reads a second on all the shards that it leads, and on the hottest.
    pub ops: u32,
    pub hottest_ops: u32,
    /// The weight of the shards that it leads.
    pub led: u32,
    /// The handoffs and snapshots that it takes part in.
    pub copies: u32,
    accounts: u64,
    /// It hands over one leadership at a time, and sees the effect before the next.
    pub next_handover: Duration,
    /// Since when it has been asked to stop.
    pub stopping: Option<Duration>,
}

impl Load {
    pub fn report(&mut self, busy: f32) {
        self.busy = busy;
        if std::mem::take(&mut self.has_copied) {
            return self.calm.clear();
        }
        self.calm.push_front(busy);
        self.calm.truncate(STEADY_REPORTS[1]);
    }

    pub fn recount<'a>(&mut self, replicas: impl Iterator<Item = &'a Replica> + Clone) {
        let leaders = replicas.clone().filter_map(|replica| replica.leader.as_ref());
        self.ops = leaders.clone().map(|leader| leader.ops()).sum();
        self.hottest_ops = leaders.clone().map(|leader| leader.ops()).max().unwrap_or(0);
        self.led = leaders.map(|leader| leader.weight()).sum();
        self.accounts = replicas.clone().map(|replica| replica.group.shard.accounts()).sum();
        self.copies = replicas.filter(|replica| is_copying(replica)).count() as u32;
        self.has_copied |= self.copies > 0;
    }

    /// None for a moment after a copy.
    pub fn steady_busy(&self) -> Option<f32> {
        (self.calm.len() >= STEADY_REPORTS[0]).then(|| self.calm.iter().sum::<f32>() / self.calm.len() as f32)
    }

    fn is_overworked(&self) -> bool {
        self.calm.len() == STEADY_REPORTS[1] && self.steady_busy().is_some_and(|busy| busy > STRAINED_BUSY)
    }
}

fn is_copying(Replica { group, leader, .. }: &Replica) -> bool {
    let is_in_handoff = group.shard.giving().is_some() || group.shard.taking().is_some();
    let is_teaching = leader.as_ref().is_some_and(|it| it.is_moving() || !group.consensus.roster().learners.is_empty());
    is_in_handoff || is_teaching || group.shard.marker().is_none()
}

impl Context {
    pub fn condition(&self) -> Condition {
        if self.load.stopping.is_some() || self.duty(&self.config.addr) == Duty::Drain {
            Condition::Leaving
        } else if self.load.is_overworked() || self.load.accounts > accounts_that_fit(&self.config) {
            Condition::Strained
        } else {
            Condition::Fit
        }
    }
}

impl Node {
    pub(crate) fn room(&self) -> Room {
        let Context { config, identity, load, .. } = &self.cx;
        Room {
            name: config.name.clone(),
            addr: config.addr.clone(),
            machine: config.machine.clone(),
            disk: identity.disk,
            boot: identity.boot,
            condition: self.cx.condition(),
            busy: load.busy,
            steady_busy: load.steady_busy(),
            replicas: self.replicas.len() as u32,
            copies: load.copies,
            led: load.led,
            accounts: load.accounts,
            accounts_that_fit: accounts_that_fit(config),
        }
    }
}
