//! Moves a shard's history to the archive, and then out of memory, in small steps beside the payments.
//!
//! The work is paced by the load that makes it: each record that the shard adds pays for a few to be collected, named and
//! forgotten. So history keeps up at any rate, and a step is never much longer than the payments before it. A backlog that
//! is not growing is worked off in the node's [slots](crate::flow::budget).
//!
//! **Invariant:** `Archived` is proposed only for a file that the store has said is durable, and the ledger forgets
//! only what is archived. A leader that fails at any point loses only its work: the next collects the same records.

use std::{collections::VecDeque, time::Duration};

use ledger::{ArchiveMark, Collected, Collecting, Command, Contents, FileId, GroupId, Prefix, Shard};
use rand::Rng;

use super::{
    forgetter::{Forgetter, Room},
    pace::{MAX_COMMAND_SLICES, MAX_FILES, Pace, slices, worthwhile_write},
    rollback::RollbackCheck,
    rounds::Rounds,
};
use crate::{
    ArchiveTask,
    cluster::{gossip::Hints, peers::Peers, quotas::MemoryQuotas},
    config::Limits,
    context::archive::Archive,
    env::Env,
    flow::{
        backpressure::{Backpressure, Bounds},
        budget::{Budget, Job, Priority},
        delay::QueueingDelay,
    },
    group::Group,
    payments::proposals::{Proposals, Waiter},
    time::Clock,
};

/// The records that are collected or named for each one added. The two then take half of the time, and writing has the rest.
const ARCHIVED_PER_RECORD: u64 = 4;
/// Collected rows are larger than stored ones. A write holds no more than one in this many of the node's unarchived records.
const ROOM_PER_COLLECTED_ROW: u64 = 8;
/// In each retry window, a shard writes at least this many files.
const FILES_PER_RETRY_WINDOW: u32 = 6;

/// What archiving borrows from its node for one turn.
pub(crate) struct ArchivingContext<'a> {
    pub env: &'a mut Env,
    pub hints: &'a mut Hints,
    pub budget: &'a mut Budget,
    pub delay: &'a QueueingDelay,
    pub archive: &'a Archive,
    pub clock: &'a Clock,
    pub peers: &'a Peers,
    pub quotas: &'a MemoryQuotas,
}

pub(crate) struct Archiving {
    state: State,
    /// The file whose records are being collected, or the next one if none is.
    collecting: Collecting,
    /// How many files the next write may have. It doubles with each write that succeeds, as in TCP's slow start.
    allowed_files: usize,
    pub forgetter: Forgetter,
    /// `Archived` commands not yet applied.
    archived_in_flight: usize,
    /// The shard's running count of records, at the last step.
    appended: u64,
    backpressure: Backpressure,
    rounds: Rounds,
    job: Job,
    next_file: Duration,
}

/// Files that are written side by side, after one mark. No two have records of the same bucket.
#[derive(Default)]
struct Write {
    files: Vec<(FileId, Contents)>,
    steps: VecDeque<(FileId, Collected)>,
    rows: u64,
    /// Of those rows with their terms, in records.
    weight: u64,
}

impl Write {
    /// The next `Archived` command, with as many steps of one file as it takes to reach this many records, and its records.
    fn next_command(&mut self, wanted: u64) -> Option<(Command, u64)> {
        let (file, mut joined) = self.steps.pop_front_if(|_| wanted > 0)?;
        let mut records = joined.records();
        while let Some((_, step)) = self.steps.pop_front_if(|(next, _)| *next == file && records < wanted) {
            records += step.records();
            joined.append(step);
        }
        Some((Command::Archived(file, joined), records))
    }
}

/// A shard makes one write at a time, since a bucket's rows in each file link to the file before.
enum State {
    Resting,
    Collecting(Write),
    /// The files are ready, and wait for their [`ArchiveMark`] to be committed.
    AwaitingMark(ArchiveMark, Write),
    /// The files, of which this is the first, have been with the driver since this time.
    Writing(FileId, Write, Duration),
    /// The files are durable, and the `Archived` commands that name them are going through the log.
    Committing(Write),
    /// The shard is idle, and this mark has no file. It waits to be committed, and then to be stored.
    AwaitingBareMark {
        mark: ArchiveMark,
        term: u64,
    },
    WritingBareMark(ArchiveMark),
}

/// The start of the group's next period. Each group has its own phase, or shards that began together would all write
/// their files at the same moment, for ever.
fn next_slot(now: Duration, period: Duration, group: GroupId) -> Duration {
    let into_period = (now.as_nanos() + u128::from(group.0)) % period.as_nanos().max(1);
    now + period - Duration::from_nanos(into_period as u64)
}

impl Archiving {
    pub fn new(shard: &Shard, env: &Env) -> Archiving {
        Archiving {
            state: State::Resting,
            collecting: Collecting::default(),
            allowed_files: 1,
            forgetter: Forgetter::new(env.now),
            archived_in_flight: 0,
            appended: shard.appended(),
            backpressure: Backpressure::default(),
            rounds: Rounds::default(),
            job: Job::default(),
            next_file: env.now,
        }
    }

    pub fn advance(
        &mut self,
        proposals: &mut Proposals,
        rollback: &RollbackCheck,
        group: &Group,
        cx: &mut ArchivingContext,
    ) {
        self.backpressure.observe(group.shard.served_unarchived(), cx.env.now);
        if group.shard.served().is_none() {
            return;
        }
        let (inflow, has_slot) = (group.shard.appended() - self.appended, self.job.is_due(cx.env));
        if !has_slot && inflow * ARCHIVED_PER_RECORD < cx.env.config.limits.slice_records.into() {
            return;
        }
        self.appended = group.shard.appended();
        if group.shard.served() != Some(Prefix::ROOT) {
            self.rounds.review(cx.env.config.limits.retry_window / FILES_PER_RETRY_WINDOW, cx.hints, cx.env.now);
        }
        self.rounds.note_keys(group.shard.served());
        let pace = Pace { inflow, has_slot };
        let has_archived = self.archive(pace, proposals, rollback, group, cx);
        let part = cx.quotas.least_part(group.consensus.roster());
        let room = Room { part, is_short_of_disk: group.has_voter_short_of_disk(cx.peers, cx.env) };
        let has_worked = self.forgetter.advance(pace, room, proposals, &group.shard, cx.clock, cx.env) || has_archived;
        if has_worked && has_slot {
            cx.budget.spend(&mut self.job, Priority::Low, cx.delay, cx.env);
        }
    }

    /// The records that have been added so far pay for no work. Otherwise a pause would end in one long step.
    pub fn skip_turn(&mut self, shard: &Shard) {
        self.appended = shard.appended();
    }

    /// Whether a new transfer or account may add so many records. If so, they are counted.
    pub fn admits(&mut self, records: u64, group: &Group, archive: &Archive, quotas: &MemoryQuotas, env: &Env) -> bool {
        let (shard, bounds) = (&group.shard, Bounds::unarchived(&env.config.limits));
        // A merge's staged records will be this shard's. While the archive works they do not count, or a stuck merge would stop it.
        let would_overfill_merge =
            archive.is_failing() && shard.taking().is_some() && shard.unarchived() >= bounds.hard();
        !would_overfill_merge
            && shard.served_unarchived() < quotas.restraint(group.consensus.roster()).transfers_until
            && self.backpressure.admits(records, shard.served_unarchived(), bounds, env.now)
    }

    /// Writes the files whose mark has just been applied. If a seal came first, their records are collected again.
    pub fn write_marked_file(&mut self, shard: &Shard, env: &mut Env) {
        let date = shard.present().date();
        match std::mem::replace(&mut self.state, State::Resting) {
            State::AwaitingMark(mark, mut write) if shard.has_committed(mark) => {
                let files = std::mem::take(&mut write.files);
                self.state = State::Writing(files[0].0, write, env.now);
                env.use_archive(ArchiveTask::Write { files, mark, date });
                self.rounds.note_mark(true);
            }
            State::AwaitingBareMark { mark, term } if shard.has_committed(mark) => {
                env.use_archive(ArchiveTask::WriteMark { mark, date, term });
                self.state = State::WritingBareMark(mark);
                self.rounds.note_mark(false);
            }
            _ => {}
        }
    }

    pub fn mark_written(&mut self, written: ArchiveMark, is_durable: bool, env: &Env) {
        if matches!(self.state, State::WritingBareMark(mark) if mark == written) {
            self.state = State::Resting;
            if !is_durable {
                self.rounds.note_failure(env);
            }
        }
    }

    pub fn written(&mut self, written: FileId, is_durable: bool, archive: &mut Archive, env: &Env) {
        if let State::Writing(file, write, since) = &mut self.state
            && *file == written
        {
            archive.file_limit.note(write.rows, env.now.saturating_sub(*since), is_durable);
            let files = write.rows.div_ceil(env.config.limits.file_rows) as usize;
            self.allowed_files = if is_durable { self.allowed_files.max(2 * files).min(MAX_FILES) } else { 1 };
            self.state = if is_durable { State::Committing(std::mem::take(write)) } else { State::Resting };
        }
    }

    pub fn applied(&mut self, waiter: &Waiter) {
        self.archived_in_flight -= usize::from(matches!(waiter, Waiter::Archived));
        self.forgetter.in_flight -= usize::from(matches!(waiter, Waiter::Forget));
    }

    fn archive(
        &mut self,
        pace: Pace,
        proposals: &mut Proposals,
        rollback: &RollbackCheck,
        group: &Group,
        cx: &mut ArchivingContext,
    ) -> bool {
        let (shard, limits) = (&group.shard, &cx.env.config.limits);
        let file_at = cx.quotas.restraint(group.consensus.roster()).file_at.max(1);
        let backlog = shard.served_unarchived() / file_at.min(limits.file_rows);
        match &mut self.state {
            State::Resting | State::Collecting(_) if !rollback.has_passed(shard) => return false,
            State::Resting if shard.served_unarchived() == 0 => {
                let is_due = self.rounds.is_mark_due(cx.env) && is_archive_shared(group, cx);
                let Some(mark) = is_due.then(|| shard.next_mark(group.consensus.term())).flatten() else {
                    return false;
                };
                proposals.push(Command::Mark(mark), Waiter::Mark);
                self.state = State::AwaitingBareMark { mark, term: group.consensus.term() };
            }
            State::Resting => {
                let is_due = cx.env.now >= self.next_file
                    || shard.served_unarchived()
                        >= worthwhile_write(shard, limits).min(file_at).min(cx.archive.file_limit.rows());
                if !is_due || self.archived_in_flight > 0 || !is_archive_shared(group, cx) {
                    return false;
                }
                self.state = State::Collecting(Write::default());
                self.next_file = next_slot(cx.env.now, limits.retry_window / FILES_PER_RETRY_WINDOW, group.id);
            }
            State::Collecting(write) => {
                let (write, records) = (std::mem::take(write), pace.records(ARCHIVED_PER_RECORD, backlog, 0, limits));
                self.state = self.collect(write, records, proposals, group, cx);
            }
            State::AwaitingMark(..)
            | State::Writing(..)
            | State::AwaitingBareMark { .. }
            | State::WritingBareMark(_) => {
                return false;
            }
            State::Committing(write) => {
                let mut left = pace.records(ARCHIVED_PER_RECORD, backlog, self.archived_in_flight, limits);
                if left == 0 {
                    return false;
                }
                let max_records = u64::from(MAX_COMMAND_SLICES * limits.slice_records);
                while let Some((command, records)) = write.next_command(left.min(max_records)) {
                    left = left.saturating_sub(records);
                    proposals.push(command, Waiter::Archived);
                    self.archived_in_flight += 1;
                }
                if write.steps.is_empty() {
                    self.state = State::Resting;
                }
            }
        }
        true
    }

    /// Adds up to this many records to the write, and proposes its mark if that completes it.
    fn collect(
        &mut self,
        mut write: Write,
        records: u64,
        proposals: &mut Proposals,
        group: &Group,
        cx: &mut ArchivingContext,
    ) -> State {
        let &Limits { file_rows, max_unarchived, slice_records, .. } = &cx.env.config.limits;
        let max_weight = file_rows.max(max_unarchived / ROOM_PER_COLLECTED_ROW);
        let max_rows = cx.archive.file_limit.rows().min(max_weight);
        for records in slices(records, slice_records) {
            let room = max_rows.saturating_sub(write.rows + self.collecting.rows);
            let has_more = self.collecting.step(&group.shard, room.min(records.into()) as u32);
            let is_full =
                write.rows + self.collecting.rows >= max_rows || write.weight + self.collecting.weight >= max_weight;
            if has_more && !is_full && self.collecting.rows < file_rows {
                continue;
            }
            // The next file then goes back to a bucket that this one has passed.
            let has_met_another_day = self.collecting.has_met_another_day();
            self.close_file(&mut write, &group.shard, cx.env);
            if has_met_another_day {
                self.next_file = cx.env.now;
            } else if !is_full && !self.collecting.is_at_start() && write.files.len() < self.allowed_files {
                continue;
            }
            let mark = group.shard.next_mark(group.consensus.term()).filter(|_| !write.files.is_empty());
            let Some(mark) = mark else { return State::Resting };
            proposals.push(Command::Mark(mark), Waiter::Mark);
            return State::AwaitingMark(mark, write);
        }
        State::Collecting(write)
    }

    fn close_file(&mut self, write: &mut Write, shard: &Shard, env: &mut Env) {
        let next = self.collecting.successor(shard);
        let Collecting { contents, steps, day, rows, weight, .. } = std::mem::replace(&mut self.collecting, next);
        if let Some(file) = day.map(|day| FileId::new(day, env.rng.random())) {
            write.files.push((file, contents));
            write.steps.extend(steps.into_iter().map(|step| (file, step)));
            write.rows += rows;
            write.weight += weight;
        }
    }
}

/// Whether a majority of the voters can reach the archive. A folder that only this machine sees would hold the only
/// copy of the history, where no later leader could read it.
fn is_archive_shared(group: &Group, cx: &ArchivingContext) -> bool {
    let voters = &group.consensus.roster().voters;
    let others = voters.iter().filter(|voter| cx.peers.reaches_archive(&voter.addr)).count();
    cx.archive.is_reached() && 2 * (1 + others) > voters.len()
}
