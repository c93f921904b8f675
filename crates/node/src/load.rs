//! What a node carries, and what it has room for.
//!
//! Its **heat** is the share of time that it works, counted up to twice over if it keeps payments waiting. The waits
//! stand for what its threads cannot see: on a small machine, the kernel's part in the network takes most of the CPU.

use std::{collections::VecDeque, time::Duration};

use wire::{Addr, Condition, Intent, Room};

use crate::{Config, Node, context::Context, env::Env, replica::Replica};

/// Reports of how busy the node is, about two a second, that make a steady figure: at least, and at most.
const STEADY_REPORTS: [usize; 2] = [3, 8];
/// A node that stays this hot has not been helped by splits and handovers.
const STRAINED_HEAT: f32 = 0.8;
/// A node that works this much, and yet keeps most payments waiting, is falling behind.
const SWAMPED_BUSY: f32 = 0.9;
/// A payment is slow if the node alone takes half of the 25 ms that a caller should wait at most.
const SLOW: Duration = Duration::from_millis(12);
/// With this share of payments slow, the work counts twice.
const SLOW_SHARE: f32 = 0.2;
/// What the half of a split is taken to weigh until it arrives, so that one node is not promised several.
const UNBORN_WEIGHT: u32 = 4_000;

/// The heat of one node with the work of two. Much of a light load's cost is shared, so it is less than the sum; and
/// the sum is at most 1.42 times this, which every limit allows for.
pub(crate) fn together(heat: f32, other: f32) -> f32 {
    (heat * heat + other * other).sqrt()
}

/// An account takes 64 bytes. As much again is left for its history, and for a copy on its way in.
pub(crate) fn accounts_that_fit(config: &Config) -> u64 {
    config.memory_bytes / 128
}

/// The accounts at which a node with this much memory refuses more. It is a third above `accounts_that_fit`, so that a
/// node that has grown too full has time to move a replica away before any caller is refused.
pub fn max_accounts(memory_bytes: u64) -> u64 {
    memory_bytes / 96
}

#[derive(Default)]
pub(crate) struct Load {
    /// The share of its time that it works.
    pub busy: f32,
    pub heat: f32,
    /// Its heat in each report since its last copy. A copy takes what time there is, and so hides the load.
    calm: VecDeque<f32>,
    is_disturbed: bool,
    /// The reports in a row in which it was swamped, copy or no copy.
    swamped: usize,
    /// Payments since the last report, and those of them that were slow.
    payments: u32,
    slow_payments: u32,
    /// Transfers and reads a second on all the shards that it leads, and on the hottest.
    pub ops: u32,
    pub hottest_ops: u32,
    /// The weight of the shards that it leads.
    pub led: u32,
    /// The handoffs and snapshots that it takes part in.
    pub copies: u32,
    replicas: usize,
    accounts: u64,
    /// It hands over one leadership at a time, and sees the effect before the next.
    pub next_handover: Duration,
    /// Since when it has been asked to stop.
    pub stopping: Option<Duration>,
}

impl Load {
    pub fn paid(&mut self, wait: Duration) {
        self.payments = self.payments.saturating_add(1);
        self.slow_payments = self.slow_payments.saturating_add(u32::from(wait > SLOW));
    }

    pub fn report(&mut self, busy: f32) {
        let answers_nobody = self.led > 0 && self.payments == 0;
        let slow = std::mem::take(&mut self.slow_payments) as f32 / std::mem::take(&mut self.payments).max(1) as f32;
        (self.busy, self.heat) = (busy, (busy * (1.0 + (slow / SLOW_SHARE).min(1.0))).min(1.0));
        self.swamped = if busy > SWAMPED_BUSY && (slow > 0.5 || answers_nobody) { self.swamped + 1 } else { 0 };
        if std::mem::take(&mut self.is_disturbed) {
            return self.calm.clear();
        }
        self.calm.push_front(self.heat);
        self.calm.truncate(STEADY_REPORTS[1]);
    }

    pub fn recount<'a>(&mut self, replicas: impl ExactSizeIterator<Item = &'a Replica> + Clone) {
        let leaders = replicas.clone().filter_map(|replica| replica.leader.as_ref());
        self.ops = leaders.clone().map(|leader| leader.ops()).sum();
        self.hottest_ops = leaders.clone().map(|leader| leader.ops()).max().unwrap_or(0);
        let unborn = replicas.clone().filter(|it| it.leader.is_some() && it.group.shard.marker().is_none()).count();
        self.led = leaders.map(|leader| leader.weight()).sum::<u32>() + unborn as u32 * UNBORN_WEIGHT;
        self.accounts = replicas.clone().map(|replica| replica.group.shard.accounts()).sum();
        self.copies = replicas.clone().filter(|replica| is_copying(replica)).count() as u32;
        self.is_disturbed |= self.copies > 0 || self.replicas != replicas.len();
        self.replicas = replicas.len();
    }

    /// Whether `heat` is that of the load alone.
    pub fn is_calm(&self) -> bool {
        !self.calm.is_empty()
    }

    pub fn is_swamped(&self) -> bool {
        self.swamped > 0
    }

    /// None for a moment after a copy.
    pub fn steady_heat(&self) -> Option<f32> {
        (self.calm.len() >= STEADY_REPORTS[0]).then(|| self.calm.iter().sum::<f32>() / self.calm.len() as f32)
    }

    fn is_overworked(&self) -> bool {
        self.swamped >= STEADY_REPORTS[1]
            || self.calm.len() == STEADY_REPORTS[1] && self.steady_heat().is_some_and(|heat| heat > STRAINED_HEAT)
    }
}

fn is_copying(Replica { group, leader, .. }: &Replica) -> bool {
    let is_in_handoff = group.shard.giving().is_some() || group.shard.taking().is_some();
    let is_teaching = leader.as_ref().is_some_and(|it| it.is_moving() || !group.consensus.roster().learners.is_empty());
    is_in_handoff || is_teaching || group.shard.marker().is_none()
}

impl Context {
    pub fn is_full(&self) -> bool {
        self.load.accounts > accounts_that_fit(&self.env.config)
    }

    /// Whether this node, or another that it has heard from lately, can hold no more accounts.
    pub fn is_out_of_memory(&self, node: &Addr) -> bool {
        if *node == self.env.config.addr {
            self.load.accounts >= self.env.config.limits.max_accounts
        } else {
            self.peers.condition(node) == Some(Condition::OutOfMemory)
        }
    }

    pub fn condition(&self) -> Condition {
        if self.load.stopping.is_some() || self.hints.intent(&self.env.config.addr) == Intent::Drain {
            Condition::Leaving
        } else if self.is_out_of_memory(&self.env.config.addr) {
            Condition::OutOfMemory
        } else if self.load.is_overworked() || self.is_full() {
            Condition::Strained
        } else {
            Condition::Fit
        }
    }
}

impl Node {
    pub(crate) fn room(&self) -> Room {
        let Context { env: Env { config, identity, .. }, load, .. } = &self.cx;
        Room {
            name: config.name.clone(),
            addr: config.addr.clone(),
            machine: config.machine.clone(),
            disk: identity.disk,
            boot: identity.boot,
            condition: self.cx.condition(),
            heat: load.heat,
            steady_heat: load.steady_heat(),
            replicas: self.replicas.len() as u32,
            copies: load.copies,
            led: load.led,
            accounts: load.accounts,
            accounts_that_fit: accounts_that_fit(config),
        }
    }
}
