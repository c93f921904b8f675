//! Batches commands into log entries, and remembers who waits for each.
//!
//! Reads ride along. An entry proposed after a read arrived can commit only if this replica still led then, so
//! the shard as that entry leaves it is a linearizable answer. Under load there is always an entry about to go, and
//! a read costs no message of its own.

use std::{collections::VecDeque, time::Duration};

use ledger::{AccountId, Collected, Command};

use crate::{
    context::{Context, PendingRequest},
    env::wal::encode,
    flow::backpressure::{TRICKLE_INTERVAL, trickle},
    group::{Batch, Group},
};

const MAX_IN_FLIGHT: usize = 32;

pub(super) enum Waiter {
    Caller(PendingRequest),
    /// This leader's own step of a handoff. It looks at the shard to see what came of it.
    Step,
    /// The archivist counts these.
    Archived,
    Forget,
    Nobody,
}

pub(super) struct Proposal {
    index: u64,
    proposed: Duration,
    /// One for each command.
    pub waiters: Vec<Waiter>,
    pub reads: Vec<(AccountId, PendingRequest)>,
}

#[derive(Default)]
pub(super) struct Proposals {
    /// The steps of a handoff go first: a split is how an overloaded shard gets out of it.
    steps: VecDeque<(Command, Waiter)>,
    commands: VecDeque<(Command, Waiter)>,
    reads: Vec<(AccountId, PendingRequest)>,
    /// When the first of those must go. None if there are none.
    due: Option<Duration>,
    in_flight: VecDeque<Proposal>,
    last_entry: Duration,
    /// The last of the audit's cuts that was proposed.
    cut: u64,
    own_steps: u64,
    credits: u64,
    len: usize,
}

impl Proposals {
    pub fn push(&mut self, command: Command, waiter: Waiter) {
        self.push_by(Duration::ZERO, command, waiter);
    }

    /// An entry costs a sync and two packets for each follower. Until `due`, this command only rides with others.
    pub fn push_by(&mut self, due: Duration, command: Command, waiter: Waiter) {
        self.due = Some(self.due.map_or(due, |other| other.min(due)));
        self.own_steps += u64::from(matches!(waiter, Waiter::Step));
        if let Command::Deliver(delivery) = &command {
            self.credits += delivery.receipts.len() as u64;
        }
        let queue = if matches!(command, Command::Handoff(_)) { &mut self.steps } else { &mut self.commands };
        queue.push_back((command, waiter));
        self.len += 1;
    }

    pub fn read(&mut self, account: AccountId, request: PendingRequest) {
        self.reads.push((account, request));
        self.due = Some(Duration::ZERO);
        self.len += 1;
    }

    /// This leader's own steps that are not applied yet.
    pub fn own_steps(&self) -> u64 {
        self.own_steps
    }

    /// Receipts that have been delivered to this leader.
    pub fn credits(&self) -> u64 {
        self.credits
    }

    /// Commands and reads that are not applied yet.
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn propose(&mut self, is_throttled: bool, group: &mut Group, cx: &mut Context) {
        let Some(due) = self.due else { return };
        if self.in_flight.len() >= MAX_IN_FLIGHT || !group.consensus.can_propose() {
            return;
        }
        if is_throttled && self.steps.is_empty() && !cx.env.is_due(self.last_entry + TRICKLE_INTERVAL) {
            return;
        }
        let limit = if is_throttled { trickle(&cx.env.config.limits) } else { cx.env.config.limits.batch_commands };
        let may_linger = self.steps.is_empty() && self.commands.len() < limit;
        if may_linger && !cx.env.is_due(cx.batch_timer.next(cx.env.now).max(due)) {
            return;
        }

        // One at a time, as a replica applies no less than an entry in a turn. And in order, which `intake` counts on.
        if let Some(step) = self.steps.pop_front() {
            self.commands.push_front(step);
        }
        // Anything queued may have been caused after another shard took this cut.
        if std::mem::replace(&mut self.cut, cx.cut) < cx.cut {
            self.commands.push_front((Command::Cut(cx.cut), Waiter::Nobody));
            self.len += 1;
        }
        let room = self.commands.len().min(limit);
        let (mut commands, mut waiters, mut work) = (Vec::with_capacity(room), Vec::with_capacity(room), 0);
        while let Some((command, waiter)) = self.commands.pop_front_if(|_| work < limit) {
            work += match &command {
                Command::Deliver(delivery) => 1 + delivery.receipts.len(),
                Command::Archived(_, Collected { spans, .. }) | Command::Forget(spans) => {
                    spans.iter().map(|span| (span.end - span.start) as usize).sum()
                }
                // A cut must not crowd out the step behind it, or the next would overtake that.
                Command::Cut(_) => 0,
                _ => 1,
            };
            commands.push(command);
            waiters.push(waiter);
        }
        let index = group.consensus.propose(encode(&Batch { at: cx.peers.time(cx.env.now), commands }));
        self.in_flight.push_back(Proposal {
            index,
            proposed: cx.env.now,
            waiters,
            reads: std::mem::take(&mut self.reads),
        });
        self.last_entry = cx.env.now;
        cx.batch_timer.record_proposal(cx.env.now);
        if self.commands.is_empty() && self.steps.is_empty() {
            self.due = None;
        } else {
            cx.env.wake_by(cx.env.now);
        }
    }

    /// Every batch that a leader applies is its own: it began only after applying an entry of its term.
    pub fn applied(&mut self, index: u64, cx: &mut Context) -> Proposal {
        let proposal = self.in_flight.pop_front().filter(|proposal| proposal.index == index);
        let proposal = proposal.expect("a leader applied an entry that is not its oldest proposal");
        cx.batch_timer.committed(cx.env.now - proposal.proposed);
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
