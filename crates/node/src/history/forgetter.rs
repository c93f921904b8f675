//! Drops a shard's archived records from memory, in passes that [archiving](super::archiving) paces.
//!
//! While callers have a [backlog](super::key_ages) it forgets later. If memory does not allow that, or a handoff will forget records to
//! lighten its copy, it has the shard keep fingerprints of the ids.

use std::time::Duration;

use ledger::{Command, Fingerprinting, Forgetting, Shard, Timestamp};

use super::{
    key_ages::KeyAges,
    pace::{MAX_COMMAND_SLICES, Pace, slices, worthwhile_write},
};
use crate::{
    env::Env,
    payments::proposals::{Proposals, Waiter},
    time::Clock,
};

/// The records that are forgotten for each one added, and likewise the fingerprints that are dropped.
const FORGOTTEN_PER_RECORD: u64 = 2;
/// In each retry window, a shard makes at least this many passes.
const PASSES_PER_RETRY_WINDOW: u32 = 30;
/// A leader that knows no ages yet forgets only what its memory cannot hold.
const UNKNOWN_WINDOW: Duration = Duration::from_hours(24 * 365);

/// What the shard's voters can hold.
pub(super) struct Room {
    /// The records that each has room for in this shard.
    pub part: u64,
    pub is_short_of_disk: bool,
}

pub(crate) struct Forgetter {
    pub key_ages: KeyAges,
    /// The two walks of a pass. This one goes ahead, so that a bucket keeps fingerprints before it forgets.
    fingerprinting: Option<Fingerprinting>,
    forgetting: Option<Forgetting>,
    /// Its commands that are not applied yet.
    pub(super) in_flight: usize,
    next_pass: Duration,
    /// A shard that is over its limit makes one pass after another, and few of those need the first walk.
    next_fingerprinting: Duration,
}

impl Forgetter {
    pub(super) fn new(now: Duration) -> Forgetter {
        Forgetter {
            key_ages: KeyAges::new(now),
            fingerprinting: None,
            forgetting: None,
            in_flight: 0,
            next_pass: now,
            next_fingerprinting: now,
        }
    }

    /// Returns whether it has done any work.
    pub(super) fn advance(
        &mut self,
        pace: Pace,
        Room { part, is_short_of_disk }: Room,
        proposals: &mut Proposals,
        shard: &Shard,
        clock: &Clock,
        env: &Env,
    ) -> bool {
        let limits = &env.config.limits;
        let Some(time) = clock.date(env.now) else { return false };
        let mut remembered = limits.remembered_within(part);
        // Records are most of a busy shard's snapshot.
        if shard.records() > limits.file_rows && is_short_of_disk {
            remembered = remembered.min(limits.file_rows.max(shard.records() / 2));
        }
        let excess = shard.records().saturating_sub(remembered);
        let is_due = env.now >= self.next_pass || excess >= limits.file_rows;
        if is_due && !self.is_in_pass() && self.in_flight == 0 {
            self.begin_pass(shard, remembered, part, time, env);
        }
        let records = pace.records(FORGOTTEN_PER_RECORD, excess / limits.file_rows, self.in_flight, limits);
        let has_work = self.is_in_pass() && records > 0;
        for records in slices(records, MAX_COMMAND_SLICES * limits.slice_records) {
            let buckets = step(&mut self.fingerprinting, |walk| walk.step(shard, records));
            let spans = step(&mut self.forgetting, |walk| walk.step(shard, time, records));
            for command in buckets.map(Command::KeepFingerprints).into_iter().chain(spans.map(Command::Forget)) {
                proposals.push(command, Waiter::Forget);
                self.in_flight += 1;
            }
        }
        has_work
    }

    fn is_in_pass(&self) -> bool {
        self.forgetting.is_some() || self.fingerprinting.is_some()
    }

    /// The shard may keep a fingerprint for each record of its `part` of the voters' memory, which is a twentieth of that memory.
    fn begin_pass(&mut self, shard: &Shard, remembered: u64, part: u64, time: Timestamp, env: &Env) {
        let limits = &env.config.limits;
        let backlog = self.key_ages.review(limits.retry_window, shard.records(), env.now);
        if shard.records() > shard.unarchived() {
            // A pass visits every bucket, as a write does, so it forgets a little more than it must.
            let extra = worthwhile_write(shard, limits).saturating_sub(limits.file_rows).min(remembered / 8);
            let window = backlog.map_or(UNKNOWN_WINDOW, |it| it.window(limits.retry_window));
            self.forgetting = Some(Forgetting::new(shard, window, remembered - extra));
        }
        let next = env.now + limits.retry_window / PASSES_PER_RETRY_WINDOW;
        let is_due = env.now >= self.next_fingerprinting || shard.fingerprints() == 0;
        if let Some(backlog) = backlog.filter(|_| is_due) {
            self.next_fingerprinting = next;
            let may_forget_early = shard.fingerprints() > 0 || shard.records() > limits.file_rows.min(remembered / 2);
            let horizon = backlog.horizon(time).filter(|_| may_forget_early);
            self.fingerprinting =
                (horizon.is_some() || shard.fingerprints() > 0).then(|| Fingerprinting::new(shard, horizon, part));
        }
        self.next_pass = next;
    }
}

/// What the next step of a walk has found, if anything. It drops a walk that has ended.
fn step<W, T>(walk: &mut Option<W>, next: impl FnOnce(&mut W) -> Option<Vec<T>>) -> Option<Vec<T>> {
    let found = next(walk.as_mut()?);
    walk.take_if(|_| found.is_none());
    found.filter(|found| !found.is_empty())
}
