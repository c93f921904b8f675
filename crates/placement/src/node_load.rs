//! Measures what a node carries, and how near that is to its limit.
//!
//! A node's **heat** is the share of time that it works, counted up to twice over if its payments are slow. Latency
//! stands in for what its threads cannot see: on a small machine, the kernel's network stack takes most of the CPU.
//!
//! Some machines are busy at any load, because waking up costs more than the work. If the operator has stated a
//! node's **capacity**, its heat is instead the share of that which it uses, and can be over 1.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use wire::{Addr, Condition, Intent, NodeRecord, Policy};

use crate::params::{
    APPLIED_PER_LED, BYTES_PER_ACCOUNT, FULL_MACHINE, FULL_MACHINE_HEAT, HOT, IDLE_LEADER_LOAD, MAX_STEADY_REPORTS,
    MIN_BYTES_PER_ACCOUNT, MIN_SHARDS_ON_FULL_MACHINES, MIN_STEADY_REPORTS, PENDING_LEADER_LOAD, SAMPLE_PERIOD,
    SATURATED_BUSY, SLOW_LATENCY, SLOW_SHARE, STRAINED_HEAT,
};
use crate::{HealthSample, Limits, Peers, health::HealthMonitor};

/// The accounts that a node with this much memory should hold at most.
pub fn accounts_that_fit(memory_bytes: u64) -> u64 {
    memory_bytes / BYTES_PER_ACCOUNT
}

/// The accounts at which a node with this much memory refuses more.
pub fn max_accounts(memory_bytes: u64) -> u64 {
    memory_bytes / MIN_BYTES_PER_ACCOUNT
}

/// The leader load of one shard that takes `ops` transfers and reads a second.
pub fn leader_load(ops: u32) -> u32 {
    ops.saturating_add(IDLE_LEADER_LOAD)
}

/// The heat of one node that does the work of two. Much of a light load's cost is shared, so it is less than the sum.
/// The sum is at most 1.42 times this, which every limit on heat allows for.
pub(crate) fn combined_heat(heat: f32, other: f32) -> f32 {
    (heat * heat + other * other).sqrt()
}

/// One replica's part in its node's load.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReplicaLoad {
    /// Its shard's transfers and reads a second, if it leads.
    pub led_ops: Option<u32>,
    /// Whether its group has yet to be activated.
    pub is_pending: bool,
    /// Whether it takes part in a handoff or a snapshot that has not stalled.
    pub is_copying: bool,
    /// Whether it is the receiver of a handoff.
    pub is_taking: bool,
    pub accounts: u64,
}

/// The cores that a node may run on, and the share of their time in which they have lately worked, for any process.
#[derive(Clone, Copy, Debug)]
pub struct MachineLoad {
    pub cores: usize,
    pub busy: f32,
    /// Whether the node has had to wait for a core. Work that gives way to it fills a machine only in appearance.
    pub is_contended: bool,
}

/// The load on one node.
#[derive(Default)]
pub struct NodeLoad {
    /// None if the driver cannot tell.
    pub machine: Option<MachineLoad>,
    /// The share of its time that it works.
    pub busy: f32,
    /// The part of its heat that is not latency: `busy`, or the share of a stated capacity that is in use.
    pub(crate) utilization: f32,
    pub heat: f32,
    /// Transfers and reads a second on all the shards that it leads.
    pub ops: u32,
    /// The same, on the busiest of them.
    pub hottest_ops: u32,
    /// The sum of [`leader_load`] over the shards that it leads.
    pub leader_load: u32,
    /// The handoffs and snapshots that it takes part in.
    pub copies: u32,
    /// The accounts in all of its replicas.
    pub accounts: u64,
    pub is_short_of_disk: bool,
    /// Whether the process holds nearly all of its memory, whatever its replicas count.
    pub is_pressed_for_memory: bool,
    /// When it was asked to stop.
    pub stopping: Option<Duration>,
    /// It hands over one lead at a time, and sees the effect before this time comes.
    pub next_handover: Duration,
    pub health: HealthMonitor,
    /// When one of its shards last began to serve after most of its machines had rebooted.
    pub power_returned: Option<Duration>,
    replicas: usize,
    /// Whether any of them is the receiver of a handoff.
    is_taking: bool,
    /// Its heat in each report since its last copy, newest first. A copy takes all spare time, which hides the load.
    undisturbed_heat: VecDeque<f32>,
    is_disturbed: bool,
    /// The reports in a row in which it was saturated, with or without a copy.
    saturated_reports: usize,
    /// Payments since the last report, and how many of them were slow.
    payments: u32,
    slow_payments: u32,
    /// Transfers that its replicas have applied since the last report.
    applied: u32,
}

impl NodeLoad {
    /// Counts a payment that was answered this long after it reached the node.
    pub fn record_payment(&mut self, latency: Duration) {
        self.payments = self.payments.saturating_add(1);
        self.slow_payments = self.slow_payments.saturating_add(u32::from(latency > SLOW_LATENCY));
    }

    pub fn record_applied(&mut self, transfers: usize) {
        self.applied = self.applied.saturating_add(transfers as u32);
    }

    /// Takes the share of time that the node has worked since the last report. Reports come about twice a second.
    /// `capacity` is the ops that its operator says it can lead.
    pub fn report(&mut self, busy: f32, capacity: Option<u32>) {
        let payments = std::mem::take(&mut self.payments);
        let slow_share = std::mem::take(&mut self.slow_payments) as f32 / payments.max(1) as f32;
        let applied_ops = std::mem::take(&mut self.applied) as f32 / SAMPLE_PERIOD.as_secs_f32();

        let answers_nobody = self.leader_load > 0 && payments == 0;
        let is_saturated = busy > SATURATED_BUSY && (slow_share > 0.5 || answers_nobody);
        self.saturated_reports = if is_saturated { self.saturated_reports + 1 } else { 0 };

        self.busy = busy;
        (self.utilization, self.heat) = match capacity {
            // A capacity that was stated too high must not keep a saturated node from splitting.
            Some(capacity) => {
                let share = (applied_ops / APPLIED_PER_LED as f32).max(self.ops as f32) / capacity as f32;
                let share = share.max(if is_saturated { busy } else { 0.0 });
                (share, share)
            }
            None => (busy, (busy * (1.0 + (slow_share / SLOW_SHARE).min(1.0))).min(1.0)),
        };

        if std::mem::take(&mut self.is_disturbed) {
            self.undisturbed_heat.clear();
        } else {
            self.undisturbed_heat.push_front(self.heat);
            self.undisturbed_heat.truncate(MAX_STEADY_REPORTS);
        }
    }

    /// Takes a sample of stalls and packet loss, and judges whether the node is slower than its `peers`.
    pub fn sample_health(
        &mut self,
        sample: HealthSample,
        zone: Option<&str>,
        peers: &dyn Peers,
        records: &BTreeMap<Addr, NodeRecord>,
        now: Duration,
    ) {
        self.health.sample(sample, self.leader_load > 0, zone, peers, records, now);
    }

    /// Adds up all of the node's replicas afresh.
    pub fn recount(&mut self, replicas: impl ExactSizeIterator<Item = ReplicaLoad>) {
        self.is_disturbed |= self.replicas != replicas.len();
        self.replicas = replicas.len();
        (self.ops, self.hottest_ops, self.leader_load, self.copies, self.accounts) = (0, 0, 0, 0, 0);
        self.is_taking = false;
        for replica in replicas {
            self.is_taking |= replica.is_taking;
            self.accounts += replica.accounts;
            self.copies += u32::from(replica.is_copying);
            if let Some(ops) = replica.led_ops {
                self.ops += ops;
                self.hottest_ops = self.hottest_ops.max(ops);
                self.leader_load += leader_load(ops) + if replica.is_pending { PENDING_LEADER_LOAD } else { 0 };
            }
        }
        self.is_disturbed |= self.copies > 0;
    }

    /// The load that it leads, as a multiple of the load at which its shards split. A copy's heat is not load.
    pub fn pressure(&self, policy: &Policy) -> f32 {
        match policy.split_above {
            _ if self.ops == 0 => 0.0,
            Some(limit) => self.ops as f32 / limit as f32,
            None => self.steady_heat().unwrap_or(self.heat.min(HOT)) / HOT,
        }
    }

    /// The heat that it shows to a leader in search of a place, in a cluster of so many shards. An idle node on a full machine has
    /// no time to give: whatever it did would be taken from its neighbours.
    pub fn offered_heat(&self, shards: usize) -> f32 {
        let is_full = self.machine.is_some_and(|machine| machine.busy > FULL_MACHINE && machine.is_contended);
        if is_full && shards >= MIN_SHARDS_ON_FULL_MACHINES { self.heat.max(FULL_MACHINE_HEAT) } else { self.heat }
    }

    /// Whether `heat` comes from the load alone, with no copy in it.
    pub fn is_undisturbed(&self) -> bool {
        !self.undisturbed_heat.is_empty()
    }

    /// Whether the node works all the time and still falls behind.
    pub fn is_saturated(&self) -> bool {
        self.saturated_reports > 0
    }

    /// The mean heat of the last few seconds. None during a copy, and for a moment after it.
    pub fn steady_heat(&self) -> Option<f32> {
        let reports = self.undisturbed_heat.len();
        (reports >= MIN_STEADY_REPORTS).then(|| self.undisturbed_heat.iter().sum::<f32>() / reports as f32)
    }

    pub fn unfit(&self, max_accounts: u64) -> wire::Unfit {
        wire::Unfit {
            is_short_of_disk: self.is_short_of_disk,
            is_out_of_memory: self.is_out_of_memory(max_accounts),
            is_slow: self.health.condition().is_some(),
        }
    }

    /// Whether a handoff that it is taking would fill its disk.
    pub fn is_being_filled(&self) -> bool {
        self.is_short_of_disk && self.is_taking
    }

    /// What the node tells others of itself. `intent` is the operator's for this node.
    pub fn condition(&self, intent: Intent, limits: &Limits) -> Condition {
        if self.stopping.is_some() || matches!(intent, Intent::Drain | Intent::Released) {
            Condition::Leaving
        } else if self.is_being_filled() {
            Condition::ShortOfDisk
        } else if self.is_out_of_memory(limits.max_accounts) {
            Condition::OutOfMemory
        } else if let Some(slow) = self.health.condition() {
            slow
        } else if self.is_short_of_disk {
            Condition::ShortOfDisk
        } else if self.is_overworked() || self.accounts > limits.accounts_that_fit {
            Condition::Strained
        } else {
            Condition::Fit
        }
    }

    pub fn is_out_of_memory(&self, max_accounts: u64) -> bool {
        self.accounts >= max_accounts || self.is_pressed_for_memory
    }

    fn is_overworked(&self) -> bool {
        let has_stayed_hot = self.undisturbed_heat.len() == MAX_STEADY_REPORTS
            && self.steady_heat().is_some_and(|heat| heat > STRAINED_HEAT);
        has_stayed_hot || self.saturated_reports >= MAX_STEADY_REPORTS
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::LIMITS;

    fn condition(load: &NodeLoad) -> Condition {
        load.condition(Intent::Serve, &LIMITS)
    }

    #[test]
    fn slow_payments_count_work_up_to_twice() {
        let mut load = NodeLoad::default();
        load.record_payment(SLOW_LATENCY);
        load.report(0.3, None);
        assert_eq!(load.heat, 0.3);
        load.record_payment(SLOW_LATENCY * 2);
        load.report(0.3, None);
        assert_eq!(load.heat, 0.6);
    }

    #[test]
    fn a_stated_capacity_replaces_busy_time_until_the_node_is_saturated() {
        let mut load = NodeLoad::default();
        load.recount([ReplicaLoad { led_ops: Some(1_000), ..ReplicaLoad::default() }].into_iter());
        let mut heat = |applied, busy| {
            load.record_applied(applied);
            load.record_payment(SLOW_LATENCY * 2);
            load.report(busy, Some(4_000));
            load.heat
        };
        assert_eq!([heat(500, 0.8), heat(3_000, 0.8), heat(500, 0.95)], [0.25, 0.5, 0.95]);
    }

    #[test]
    fn a_node_is_strained_only_by_heat_that_lasts() {
        let mut load = NodeLoad::default();
        for _ in 0..MAX_STEADY_REPORTS {
            assert_eq!(condition(&load), Condition::Fit);
            load.report(0.85, None);
        }
        assert_eq!(condition(&load), Condition::Strained);
        assert_eq!(load.condition(Intent::Drain, &LIMITS), Condition::Leaving);
    }

    #[test]
    fn heat_during_a_copy_is_no_strain() {
        let mut load = NodeLoad::default();
        for _ in 0..2 * MAX_STEADY_REPORTS {
            load.recount([ReplicaLoad { is_copying: true, ..ReplicaLoad::default() }].into_iter());
            load.report(0.85, None);
        }
        assert_eq!((load.steady_heat(), condition(&load)), (None, Condition::Fit));
    }

    #[test]
    fn a_receiver_says_that_it_is_short_of_disk_whatever_else_ails_it() {
        let mut load = NodeLoad { is_short_of_disk: true, is_pressed_for_memory: true, ..NodeLoad::default() };
        assert_eq!(condition(&load), Condition::OutOfMemory);
        load.recount([ReplicaLoad { is_taking: true, ..ReplicaLoad::default() }].into_iter());
        assert_eq!(condition(&load), Condition::ShortOfDisk);
    }

    #[test]
    fn a_recount_weighs_leaders_and_pending_groups() {
        let follower = ReplicaLoad { accounts: 600_000, ..ReplicaLoad::default() };
        let leader = ReplicaLoad { led_ops: Some(500), ..follower };
        let pending = ReplicaLoad { led_ops: Some(0), is_pending: true, ..ReplicaLoad::default() };
        let mut load = NodeLoad::default();
        load.recount([follower, leader, pending].into_iter());
        assert_eq!(load.leader_load, 500 + 2 * IDLE_LEADER_LOAD + PENDING_LEADER_LOAD);
        assert_eq!(condition(&load), Condition::Strained, "1,200,000 accounts do not fit");
    }
}
