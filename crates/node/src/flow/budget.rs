//! The node's one budget for background work: handoffs, snapshots, checkpoints, archiving and freeing memory.
//!
//! Each of these is a *job* that works in steps on the event loop, where payments wait behind it. The node has one slot
//! for a step every 2 ms, and its jobs take the slots in turn. So ten jobs delay a payment no more than one does. While
//! the node is congested the slots are further apart.
//!
//! Importing a parcel is a step too, but another node chose its time. It takes a slot after the event, so this node's
//! own jobs wait for it. A receiver whose slots are all taken says so, and its givers then slow down.
//!
//! **Invariant:** every job ends. However seldom its turn comes, a step covers several times the work that has been
//! added to the job since the last. A sealed range is no job, and is never paced: nobody serves it meanwhile.

use std::time::Duration;

use super::{
    delay::QueueingDelay,
    timeouts::{CONGESTED_SLOT, SLOT},
};
use crate::{config::Limits, env::Env};

/// A node is fully booked when this many slots ahead are taken.
const BOOKED_SLOTS: u32 = 3;
/// Imports take no slots further ahead than this, or an urgent one could starve the node's own jobs.
const MAX_IMPORT_SLOTS: u32 = 8;
/// What a copy does for each command that its shard applies, and for each record that the shard appends. A record adds
/// three to what is left to copy, and a command one at most.
const RECORDS_PER_INFLOW: u64 = 12;
/// The least that is sure to gain on that.
const FRUGAL_RECORDS_PER_INFLOW: u64 = 4;
/// No step is larger, so that the node has time for heartbeats.
const MAX_STEP_SLICES: u64 = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Priority {
    /// Nobody waits for it: a merge, a move, a checkpoint, archiving, freeing memory.
    Low,
    /// A split, or a snapshot for a group that is short of a voter.
    High,
    /// A split that races the load, or a copy that races a termination notice.
    /// It waits for no other job and yields to no congestion, since payments would wait far
    /// longer if it lost.
    Urgent,
}

impl Priority {
    /// The size of an ordinary step, in slices.
    fn slices(self) -> u64 {
        match self {
            Priority::Low => 1,
            Priority::High => 2,
            Priority::Urgent => 4,
        }
    }
}

#[derive(Default)]
pub(crate) struct Budget {
    /// The last slot that a job has taken.
    last_slot: Duration,
}

/// One job's place in the queue. A new job goes at once.
#[derive(Default)]
pub(crate) struct Job {
    next_step: Duration,
}

impl Job {
    /// Whether it may take a step. If not, there will be a turn when it may.
    pub fn is_due(&self, env: &mut Env) -> bool {
        env.is_due(self.next_step)
    }

    /// It takes no step before this time, nor before its slot.
    pub fn rest(&mut self, until: Duration) {
        self.next_step = self.next_step.max(until);
    }
}

/// What a job borrows to take its steps.
pub(crate) struct Slots<'a> {
    budget: &'a mut Budget,
    delay: &'a QueueingDelay,
}

impl Slots<'_> {
    /// Whether a job's next step is due. If so, the budget counts it as taken.
    pub fn take(&mut self, job: &mut Job, priority: Priority, env: &mut Env) -> bool {
        let is_due = job.is_due(env);
        if is_due {
            self.budget.spend(job, priority, self.delay, env);
        }
        is_due
    }

    /// The number of records in a copy's next step, if its turn has come. `inflow` is its group's.
    pub fn next_step(&mut self, copy: &mut CopyJob, priority: Priority, inflow: u64, env: &mut Env) -> Option<u32> {
        self.take(&mut copy.job, priority, env).then(|| copy.step_size(priority, inflow, &env.config.limits))
    }
}

impl Budget {
    pub fn slots<'a>(&'a mut self, delay: &'a QueueingDelay) -> Slots<'a> {
        Slots { budget: self, delay }
    }

    /// Sends a job that has just taken a step to the back of the queue.
    pub fn spend(&mut self, job: &mut Job, priority: Priority, delay: &QueueingDelay, env: &mut Env) {
        job.next_step = self.next_slot(priority, delay.is_congested(), env.now);
        env.wake_by(job.next_step);
    }

    pub fn imported(&mut self, now: Duration) {
        self.last_slot = (self.last_slot.max(now) + SLOT).min(now + SLOT * MAX_IMPORT_SLOTS).max(self.last_slot);
    }

    pub fn is_booked(&self, now: Duration) -> bool {
        self.last_slot > now + SLOT * BOOKED_SLOTS
    }

    fn next_slot(&mut self, priority: Priority, is_congested: bool, now: Duration) -> Duration {
        if priority == Priority::Urgent {
            return now + SLOT;
        }
        self.last_slot = self.last_slot.max(now) + if is_congested { CONGESTED_SLOT } else { SLOT };
        self.last_slot
    }
}

/// A job that copies a shard while the shard grows.
pub(crate) struct CopyJob {
    pub job: Job,
    /// The shard's running count of commands and records, as far as steps have made up for it.
    inflow: u64,
    records_per_inflow: u64,
}

impl CopyJob {
    pub fn new(inflow: u64) -> CopyJob {
        CopyJob { job: Job::default(), inflow, records_per_inflow: RECORDS_PER_INFLOW }
    }

    /// For a handoff or a checkpoint. Those come when the load is highest, and may take their time.
    pub fn frugal(inflow: u64) -> CopyJob {
        CopyJob { records_per_inflow: FRUGAL_RECORDS_PER_INFLOW, ..CopyJob::new(inflow) }
    }

    /// The number of records in the step that is about to be taken.
    pub fn step_size(&mut self, priority: Priority, inflow: u64, limits: &Limits) -> u32 {
        let slice = u64::from(limits.slice_records);
        let needed = self.arrears(inflow) * self.records_per_inflow;
        let size = needed.clamp(if xp::on(xp::S::slice) { xp::get(xp::S::slice).min(slice * priority.slices()) } else { slice * priority.slices() }, slice * MAX_STEP_SLICES);
        xp::mark(33, priority as u64, size, 0);
        // A frugal copy has no margin, so later steps make up for what this one cannot.
        let is_frugal = self.records_per_inflow == FRUGAL_RECORDS_PER_INFLOW;
        self.inflow = inflow - if is_frugal { needed.saturating_sub(size) / self.records_per_inflow } else { 0 };
        size as u32
    }

    /// The inflow that no step has made up for.
    pub fn arrears(&self, inflow: u64) -> u64 {
        inflow.saturating_sub(self.inflow)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many steps each of these jobs takes in a second.
    fn steps<const N: usize>(priorities: [Priority; N], is_congested: bool) -> [u32; N] {
        let (mut budget, mut due, mut steps) = (Budget::default(), [Duration::ZERO; N], [0; N]);
        for now in (0..1000).map(Duration::from_millis) {
            for job in (0..N).filter(|&job| due[job] <= now).collect::<Vec<_>>() {
                due[job] = budget.next_slot(priorities[job], is_congested, now);
                steps[job] += 1;
            }
        }
        steps
    }

    #[test]
    fn jobs_share_the_slots_evenly_and_there_are_fewer_under_congestion() {
        assert_eq!(steps([Priority::Low], false), [500]);
        assert_eq!(steps([Priority::Low, Priority::High, Priority::Low, Priority::Low], false), [126, 126, 126, 125]);
        assert_eq!(steps([Priority::Low, Priority::High], true), [63, 63]);
    }

    #[test]
    fn an_urgent_job_yields_to_nothing_and_starves_nobody() {
        assert_eq!(steps([Priority::Urgent, Priority::Low], true), [500, 125]);
    }

    #[test]
    fn imports_book_the_node_and_delay_its_own_jobs_by_a_bounded_time() {
        let (mut budget, now) = (Budget::default(), Duration::from_secs(1));
        budget.imported(now);
        assert!(!budget.is_booked(now));
        (0..100).for_each(|_| budget.imported(now));
        assert!(budget.is_booked(now) && !budget.is_booked(now + 5 * SLOT));
        assert_eq!(budget.next_slot(Priority::Low, false, now), now + 9 * SLOT);
    }

    #[test]
    fn a_busy_shards_split_takes_no_larger_steps_for_being_urgent() {
        for priority in [Priority::High, Priority::Urgent] {
            assert_eq!(CopyJob::frugal(0).step_size(priority, 3_000, &Limits::default()), 12_000);
        }
    }

    #[test]
    fn a_step_outruns_the_inflow_since_the_last() {
        let (limits, mut copy) = (Limits::default(), CopyJob::new(100));
        let sizes = [100, 1_100, 1_101, 1_000_000].map(|inflow| copy.step_size(Priority::Low, inflow, &limits));
        assert_eq!(sizes, [2560, 12_000, 2560, 32 * 2560]);
    }
}
