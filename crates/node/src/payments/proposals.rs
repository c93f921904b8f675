//! Batches commands into log entries, and remembers who waits for each.
//!
//! Reads are attached to the next entry, in place of Raft's ReadIndex. An entry proposed after a read arrived can
//! commit only if this replica still led at that point, so the shard as that entry leaves it is a linearizable answer.
//! Under load an entry is always about to be proposed, so a read costs no message of its own.

use std::{collections::VecDeque, time::Duration};

use ledger::{AccountId, Collected, Command, Shard, Terms, Timestamp, Transfer};

use crate::{
    context::PendingRequest,
    env::{Env, wal::encode},
    flow::{
        backpressure::{Backpressure, Bounds},
        batching::BatchTimer,
    },
    group::{Batch, Group},
    time::Clock,
};

/// The depth of the pipeline: how many entries may be proposed and not yet applied.
const MAX_IN_FLIGHT: usize = 32;

/// The changes that one payment adds to those that a handoff must copy. A credit adds about half as many.
const CHANGES_PER_COMMAND: u64 = 6;

/// Who is told the result of a command.
pub(crate) enum Waiter {
    Caller(PendingRequest),
    /// This leader's own step of a handoff. The giver reads the result from the shard's state.
    Step,
    /// `Archiving` counts these two kinds, to limit how many are outstanding.
    Archived,
    Forget,
    /// The file that waits for this mark may be written.
    Mark,
    /// The verdict on a shard that seemed older than its archive.
    Compare,
    /// `Expiry` has one command outstanding at most.
    Expiry,
    /// So has `Timers`.
    Timers,
    Nobody,
}

pub(crate) struct Proposal {
    index: u64,
    proposed: Duration,
    /// One waiter for each command in the entry, in order.
    pub waiters: Vec<Waiter>,
    pub reads: Vec<(AccountId, PendingRequest)>,
}

#[derive(Default)]
pub(crate) struct Proposals {
    /// Handoff steps have priority over other commands, because a split is what relieves an overloaded shard.
    steps: VecDeque<(Command, Waiter)>,
    commands: VecDeque<(Command, Waiter)>,
    reads: Vec<(AccountId, PendingRequest)>,
    /// Accounts with holds that were due by that time.
    expired: Option<(Vec<AccountId>, Timestamp)>,
    /// The earliest deadline of any queued command or read. None if nothing is queued.
    due: Option<Duration>,
    in_flight: VecDeque<Proposal>,
    /// Keeps commands from changing a moving range faster than the handoff copies it.
    copy: Backpressure,
    /// The number of the last audit cut that this leader proposed.
    cut: u64,
    own_steps: u64,
    len: usize,
}

impl Proposals {
    pub fn push(&mut self, command: Command, waiter: Waiter) {
        self.push_by(Duration::ZERO, command, waiter);
    }

    /// Queues a command that need not be proposed before `due`. Until then it only joins an entry that is made anyway,
    /// since each entry costs a sync and two packets for each follower.
    pub fn push_by(&mut self, due: Duration, command: Command, waiter: Waiter) {
        self.due = Some(self.due.map_or(due, |other| other.min(due)));
        self.own_steps += u64::from(matches!(waiter, Waiter::Step));
        let queue = if matches!(command, Command::Handoff(_)) { &mut self.steps } else { &mut self.commands };
        queue.push_back((command, waiter));
        self.len += 1;
    }

    /// Makes the next entry due now, if it would otherwise wait and any of its commands has become urgent.
    pub fn hasten_if(&mut self, is_urgent: impl Fn(&Command) -> bool) {
        if self.due > Some(Duration::ZERO) && self.commands.iter().any(|(command, _)| is_urgent(command)) {
            self.due = Some(Duration::ZERO);
        }
    }

    pub fn read(&mut self, account: AccountId, request: PendingRequest) {
        self.reads.push((account, request));
        self.due = Some(Duration::ZERO);
        self.len += 1;
    }

    pub fn expire_holds(&mut self, accounts: Vec<AccountId>, passed: Timestamp) {
        self.expired = Some((accounts, passed));
        self.len += 1;
    }

    /// Takes back the queued commands that would write a date into the history, and gives their requests.
    pub fn withdraw_dated(&mut self, shard: &Shard) -> Vec<PendingRequest> {
        let mut withdrawn = Vec::new();
        for (command, waiter) in std::mem::take(&mut self.commands) {
            match waiter {
                Waiter::Caller(request) if is_dated(&command, &request, shard) => withdrawn.push(request),
                waiter => self.commands.push_back((command, waiter)),
            }
        }
        self.len -= withdrawn.len();
        self.due.take_if(|_| self.commands.is_empty() && self.steps.is_empty() && self.reads.is_empty());
        withdrawn
    }

    /// The callers' transfers that are not applied yet.
    pub fn payments(&self) -> impl Iterator<Item = (Transfer, &Terms)> {
        let proposed = self.in_flight.iter().flat_map(|proposal| &proposal.waiters);
        let waiters = proposed.chain(self.commands.iter().map(|(_, waiter)| waiter));
        waiters.filter_map(|waiter| if let Waiter::Caller(request) = waiter { request.op.payment() } else { None })
    }

    /// This leader's own steps that are not applied yet.
    pub fn own_steps(&self) -> u64 {
        self.own_steps
    }

    /// Commands and reads that are not applied yet.
    pub fn len(&self) -> usize {
        self.len
    }

    /// The most commands that the next entry may hold, besides a step.
    fn entry_limit(&mut self, group: &Group, env: &Env) -> usize {
        // An overruled group neither copies nor aborts, so nothing would ever make room.
        let unsealed = group.shard.giving().filter(|giving| !giving.is_sealed() && !group.consensus.is_overruled());
        let backlog = unsealed.map_or(0, |giving| giving.unpacked_changes() as u64);
        self.copy.observe(backlog, env.now);
        let room = self.copy.room(backlog, Bounds::uncopied(&env.config.limits), env.now).unwrap_or(u64::MAX);
        env.config.limits.batch_commands.min(room.div_ceil(CHANGES_PER_COMMAND) as usize)
    }

    pub fn propose(
        &mut self,
        group: &mut Group,
        latest_cut: u64,
        clock: &Clock,
        batch_timer: &mut BatchTimer,
        env: &mut Env,
    ) {
        let limit = self.entry_limit(group, env);
        if let Some((accounts, at)) = self.expired.take_if(|_| limit > 0 && group.consensus.can_propose()) {
            self.copy.spend(accounts.len() as u64 * CHANGES_PER_COMMAND);
            let index = group.consensus.propose(&encode(&Batch { at, commands: vec![Command::ExpireHolds(accounts)] }));
            let (proposed, waiters) = (env.now, vec![Waiter::Expiry]);
            self.in_flight.push_back(Proposal { index, proposed, waiters, reads: Vec::new() });
        }
        // In a tie, `withdraw_dated` has left only commands that make no use of their entry's date.
        let at = if clock.is_tied() { Some(clock.time(env.now)) } else { clock.latest_time(env.now) };
        let (Some(due), Some(at)) = (self.due, at) else { return };
        let is_held_back = limit == 0 && self.steps.is_empty() && self.reads.is_empty();
        if is_held_back || self.in_flight.len() >= MAX_IN_FLIGHT || !group.consensus.can_propose() {
            return;
        }
        let may_linger = self.steps.is_empty() && self.commands.len() < env.config.limits.batch_commands;
        if may_linger && !env.is_due(batch_timer.next(env.now).max(due)) {
            return;
        }

        // One step goes in each entry, because a replica applies a whole entry in one turn and a step may be large.
        // Steps keep their order, which `ParcelDedup` relies on.
        let mut ahead = 0;
        if let Some(step) = self.steps.pop_front() {
            self.commands.push_front(step);
            ahead += 1;
        }
        // Anything queued may have been caused after another shard took this cut, so the cut goes first.
        if std::mem::replace(&mut self.cut, latest_cut) < latest_cut {
            self.commands.push_front((Command::Cut(latest_cut), Waiter::Nobody));
            self.len += 1;
            ahead += 1;
        }
        let room = self.commands.len().min(limit);
        let (mut commands, mut waiters, mut work) = (Vec::with_capacity(room), Vec::with_capacity(room), 0);
        while let Some((command, waiter)) = self.commands.pop_front_if(|_| commands.len() < ahead || work < limit) {
            work += match &command {
                Command::Deliver(delivery) => 1 + delivery.receipts.len(),
                Command::PayWith { instruction, .. } => 1 + instruction.terms.fees.len(),
                Command::Archived(_, Collected { spans, .. }) | Command::Forget(spans) => {
                    spans.iter().map(|span| (span.end - span.start) as usize).sum()
                }
                Command::TimeHolds(timings) => timings.len(),
                Command::Cut(_) | Command::Handoff(_) => 0,
                _ => 1,
            };
            commands.push(command);
            waiters.push(waiter);
        }
        let index = group.consensus.propose(&encode(&Batch { at, commands }));
        self.in_flight.push_back(Proposal {
            index,
            proposed: env.now,
            waiters,
            reads: std::mem::take(&mut self.reads),
        });
        self.copy.spend(work as u64 * CHANGES_PER_COMMAND);
        batch_timer.record_proposal(env.now);
        if self.commands.is_empty() && self.steps.is_empty() {
            self.due = None;
        } else {
            env.wake_by(env.now);
        }
    }

    /// Takes the proposal for the entry just applied. Every batch that a `Leader` applies is its own, since it is
    /// created only after an entry of its term has been applied.
    pub fn applied(&mut self, index: u64, batch_timer: &mut BatchTimer, env: &mut Env) -> Proposal {
        let proposal = self.in_flight.pop_front().filter(|proposal| proposal.index == index);
        let proposal = proposal.expect("a leader applied an entry that is not its oldest proposal");
        batch_timer.committed(env.now - proposal.proposed);
        env.profiler.committed(env.now - proposal.proposed);
        self.own_steps -= proposal.waiters.iter().filter(|waiter| matches!(waiter, Waiter::Step)).count() as u64;
        self.len -= proposal.waiters.len() + proposal.reads.len();
        proposal
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        let queued = Proposal {
            index: 0,
            proposed: Duration::ZERO,
            waiters: self.steps.into_iter().chain(self.commands).map(|(_, waiter)| waiter).collect(),
            reads: self.reads,
        };
        self.in_flight.into_iter().chain([queued]).flat_map(|Proposal { waiters, reads, .. }| {
            let callers = waiters
                .into_iter()
                .filter_map(|waiter| if let Waiter::Caller(request) = waiter { Some(request) } else { None });
            callers.chain(reads.into_iter().map(|(_, request)| request))
        })
    }
}

/// Whether the command may add a record to the history.
fn is_dated(command: &Command, request: &PendingRequest, shard: &Shard) -> bool {
    match *command {
        Command::Deliver(_) => true,
        Command::Issue { currency, .. } | Command::IssueAs { currency, .. } => {
            shard.currency_of(AccountId::reserve(currency)).is_none()
        }
        _ => command.transfer().is_some_and(|transfer| shard.is_new(transfer.from, transfer.id, request.absence)),
    }
}
