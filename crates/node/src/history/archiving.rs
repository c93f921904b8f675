//! Moves a shard's history to the archive, and then out of memory, in small steps beside the payments.
//!
//! **Invariant:** `Archived` is proposed only for a file that the store has said is durable, and the ledger forgets
//! only what is archived. A leader that fails at any point loses only its work: the next collects the same records.

use std::{collections::VecDeque, time::Duration};

use ledger::{
    ArchiveMark, Collected, Collecting, Command, Contents, FileId, Forgetting, GroupId, Prefix, Shard, Terms,
    max_records_of,
};
use rand::Rng;
use wire::Format;

use super::{rollback::RollbackCheck, rounds::Rounds};
use crate::{
    ArchiveTask,
    cluster::{gossip::Hints, peers::Peers, quotas::MemoryQuotas},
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

/// How many `Archived` commands, and how many `Forget` commands, may be proposed and not yet applied.
const WINDOW: usize = 4;
/// `inflow` is a decaying maximum, with a time constant of this many steps. A burst's records still need archiving
/// after it.
const INFLOW_DECAY_STEPS: u64 = 128;
/// In each retry window, a shard writes at least this many files and makes at least this many passes to forget records.
const FILES_PER_RETRY_WINDOW: u32 = 6;
const PASSES_PER_RETRY_WINDOW: u32 = 30;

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
    /// The format when the latest mark was proposed. Every replica that holds the mark has logged that format, so no later leader
    /// stores a mark in an earlier one, where readers would not look.
    mark_format: Format,
    /// The file whose records are being collected, or the next one if none is.
    collecting: Collecting,
    /// The size of the last file that was closed.
    closed_rows: u64,
    forgetting: Option<Forgetting>,
    /// `Archived` and `Forget` commands not yet applied.
    archived_in_flight: usize,
    forgets_in_flight: usize,
    /// The shard's running count of records, at the last step.
    appended: u64,
    /// The most records that have lately been added between two steps.
    inflow: u64,
    backpressure: Backpressure,
    rounds: Rounds,
    job: Job,
    next_file: Duration,
    next_pass: Duration,
}

/// A shard writes one file at a time, since each file's rows link to the file before.
enum State {
    Resting,
    Collecting,
    /// The file is ready, and waits for its [`ArchiveMark`] to be committed.
    AwaitingMark(ArchiveMark, FileId, Contents, Vec<Collected>),
    /// The file has been with the driver since this time.
    Writing(FileId, Vec<Collected>, Duration),
    /// The file is durable, and the `Archived` commands that name it are going through the log.
    Committing(FileId, VecDeque<Collected>),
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
    pub fn new(env: &Env) -> Archiving {
        Archiving {
            state: State::Resting,
            mark_format: env.format,
            collecting: Collecting::default(),
            closed_rows: 0,
            forgetting: None,
            archived_in_flight: 0,
            forgets_in_flight: 0,
            appended: 0,
            inflow: 0,
            backpressure: Backpressure::default(),
            rounds: Rounds::default(),
            job: Job::default(),
            next_file: env.now,
            next_pass: env.now,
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
        if group.shard.served().is_none() || !self.job.is_due(cx.env) {
            return;
        }
        if group.shard.served() != Some(Prefix::ROOT) {
            self.rounds.review(cx.env.config.limits.retry_window / FILES_PER_RETRY_WINDOW, cx.hints, cx.env.now);
        }
        self.rounds.note_keys(group.shard.served());
        let appended = group.shard.appended() - std::mem::replace(&mut self.appended, group.shard.appended());
        self.inflow = appended.max(self.inflow - self.inflow.div_ceil(INFLOW_DECAY_STEPS));
        let has_worked =
            [self.archive(proposals, rollback, group, cx), self.forget(proposals, group, cx)].contains(&true);
        if has_worked {
            cx.budget.spend(&mut self.job, Priority::Low, cx.delay, cx.env);
        }
    }

    /// Whether a new transfer may add its records, the payer's and the payees'. If so, they are counted.
    pub fn admits_transfer(&mut self, terms: &Terms, group: &Group, quotas: &MemoryQuotas, env: &Env) -> bool {
        let shard = &group.shard;
        shard.served_unarchived() < quotas.restraint(group.consensus.roster()).transfers_until
            && self.backpressure.admits(
                max_records_of(terms),
                shard.served_unarchived(),
                Bounds::unarchived(&env.config.limits),
                env.now,
            )
    }

    /// Writes the file whose mark has just been applied. If a seal came first, its records are collected again.
    pub fn write_marked_file(&mut self, shard: &Shard, env: &mut Env) {
        match std::mem::replace(&mut self.state, State::Resting) {
            State::AwaitingMark(mark, file, contents, steps) if shard.has_committed(mark) => {
                env.use_archive(ArchiveTask::Write { file, contents, mark, format: self.mark_format });
                self.state = State::Writing(file, steps, env.now);
                self.rounds.note_mark(true);
            }
            State::AwaitingBareMark { mark, term } if shard.has_committed(mark) => {
                env.use_archive(ArchiveTask::WriteMark { mark, format: self.mark_format, term });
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
        if let State::Writing(file, steps, since) = &mut self.state
            && *file == written
        {
            archive.file_limit.note(self.closed_rows, env.now.saturating_sub(*since), is_durable);
            self.state =
                if is_durable { State::Committing(written, std::mem::take(steps).into()) } else { State::Resting };
        }
    }

    pub fn applied(&mut self, waiter: &Waiter) {
        self.archived_in_flight -= usize::from(matches!(waiter, Waiter::Archived));
        self.forgets_in_flight -= usize::from(matches!(waiter, Waiter::Forget));
    }

    fn archive(
        &mut self,
        proposals: &mut Proposals,
        rollback: &RollbackCheck,
        group: &Group,
        cx: &mut ArchivingContext,
    ) -> bool {
        let (shard, limits) = (&group.shard, &cx.env.config.limits);
        let file_rows = cx.quotas.restraint(group.consensus.roster()).file_at.clamp(1, limits.file_rows);
        let link_rows = cx.archive.file_limit.rows();
        match &mut self.state {
            State::Resting | State::Collecting if !rollback.has_passed(shard) => return false,
            State::Resting if shard.served_unarchived() == 0 => {
                let is_due = self.rounds.is_mark_due(cx.env) && is_archive_shared(group, cx);
                let Some(mark) = is_due.then(|| shard.next_mark(group.consensus.term())).flatten() else {
                    return false;
                };
                self.propose_mark(mark, proposals, cx.env);
                self.state = State::AwaitingBareMark { mark, term: group.consensus.term() };
            }
            State::Resting => {
                let is_due = cx.env.now >= self.next_file
                    || shard.served_unarchived() >= file_rows.min(link_rows).min(limits.unarchived_records / 4);
                if !is_due || self.archived_in_flight > 0 || !is_archive_shared(group, cx) {
                    return false;
                }
                self.state = State::Collecting;
                self.next_file = next_slot(cx.env.now, limits.retry_window / FILES_PER_RETRY_WINDOW, group.id);
            }
            State::Collecting => {
                let records = step_size(shard.served_unarchived() / file_rows, self.inflow, cx.env);
                let room = link_rows.saturating_sub(self.collecting.rows).min(records.into());
                let has_more = self.collecting.step(shard, room as u32);
                if !has_more || self.collecting.rows >= limits.file_rows.min(link_rows) {
                    self.close_file(proposals, group, cx.env);
                }
            }
            State::AwaitingMark(..)
            | State::Writing(..)
            | State::AwaitingBareMark { .. }
            | State::WritingBareMark(_) => {
                return false;
            }
            State::Committing(..) if self.archived_in_flight >= WINDOW => return false,
            State::Committing(file, steps) => match steps.pop_front() {
                Some(step) => {
                    proposals.push(Command::Archived(*file, step), Waiter::Archived);
                    self.archived_in_flight += 1;
                }
                None => self.state = State::Resting,
            },
        }
        true
    }

    fn close_file(&mut self, proposals: &mut Proposals, group: &Group, env: &mut Env) {
        let next = self.collecting.successor(&group.shard);
        if self.collecting.has_met_another_day() {
            self.next_file = env.now;
        }
        let Collecting { contents, steps, day, rows, .. } = std::mem::replace(&mut self.collecting, next);
        self.closed_rows = rows;
        self.state = State::Resting;
        if let Some((day, mark)) = day.zip(group.shard.next_mark(group.consensus.term())) {
            let file = FileId::new(day, env.rng.random());
            self.propose_mark(mark, proposals, env);
            self.state = State::AwaitingMark(mark, file, contents, steps);
        }
    }

    fn propose_mark(&mut self, mark: ArchiveMark, proposals: &mut Proposals, env: &Env) {
        proposals.push(Command::Mark(mark), Waiter::Mark);
        self.mark_format = env.format;
    }

    fn forget(&mut self, proposals: &mut Proposals, group: &Group, cx: &mut ArchivingContext) -> bool {
        let (shard, limits) = (&group.shard, &cx.env.config.limits);
        let excess = shard.records().saturating_sub(limits.remembered_records);
        let is_due = cx.env.now >= self.next_pass || excess >= limits.file_rows;
        if self.forgetting.is_none() && is_due && self.forgets_in_flight == 0 && shard.records() > shard.unarchived() {
            self.forgetting = Some(Forgetting::new(shard, limits.retry_window, limits.remembered_records));
            self.next_pass = cx.env.now + limits.retry_window / PASSES_PER_RETRY_WINDOW;
        }
        let Some(forgetting) = self.forgetting.as_mut().filter(|_| self.forgets_in_flight < WINDOW) else {
            return false;
        };
        let Some(time) = cx.clock.latest_time(cx.env.now) else { return false };
        match forgetting.step(shard, time, step_size(excess / limits.file_rows, self.inflow, cx.env)) {
            Some(spans) if spans.is_empty() => {}
            Some(spans) => {
                proposals.push(Command::Forget(spans), Waiter::Forget);
                self.forgets_in_flight += 1;
            }
            None => self.forgetting = None,
        }
        true
    }
}

/// How many records one step handles. Steps are small while archiving keeps up, and grow with the backlog, in files, until they
/// outrun the load. They are also capped by the inflow: a backlog that is not growing is no reason to delay payments.
fn step_size(files: u64, inflow: u64, env: &Env) -> u32 {
    let short = u64::from(env.config.limits.slice_records.div_ceil(8));
    (short * (1 + files.min(8).pow(2)).min(32)).min(3 * short + 16 * inflow) as u32
}

/// Whether a majority of the voters can reach the archive. A folder that only this machine sees would hold the only
/// copy of the history, where no later leader could read it.
fn is_archive_shared(group: &Group, cx: &ArchivingContext) -> bool {
    let voters = &group.consensus.roster().voters;
    let others = voters.iter().filter(|voter| cx.peers.reaches_archive(&voter.addr)).count();
    cx.archive.is_reached() && 2 * (1 + others) > voters.len()
}
