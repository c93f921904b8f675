//! Lets other shards' deliveries into the log no faster than this shard applies them.
//!
//! **Invariant:** a payment waits behind a bounded number of credits, however many the cluster owes this shard. A delivery
//! that finds no room in time is refused. That loses nothing, since its receipts stay in their outbox, and its sender
//! then makes smaller ones.
//!
//! Nor does any delivery find room while the shard holds twice its budget of unarchived records, or one of its nodes twice
//! its limit. So an outage of the archive leaves memory bounded by those, and not by the sum of all the shards that pay this one.
//!
//! A delivery rides in the next payment's entry. It gets an entry of its own at once only if a caller waits to settle.

use std::collections::VecDeque;

use ledger::Command;
use wire::{Answer, DataOp, Op, PeerOp, Unavailable};

use super::timeouts::{CREDIT_LETTER_WITHIN, CREDIT_WITHIN};
use crate::{
    cluster::quotas::MemoryQuotas,
    context::PendingRequest,
    env::{Env, output::Caller},
    group::Group,
    payments::proposals::{Proposals, Waiter},
};

/// The credits that may be on their way through the log, in full entries. With two, one is applied while the next is synced.
const MAX_ENTRIES: usize = 2;
/// Credits go on until the shard holds this many times the unarchived records at which it refuses new transfers.
const MAX_ARCHIVE_BUDGETS: u64 = 2;

#[derive(Default)]
pub(crate) struct IncomingDeliveries {
    waiting: VecDeque<PendingRequest>,
    /// The receipts of the deliveries that have been passed on, and not applied yet.
    unapplied: usize,
}

impl IncomingDeliveries {
    pub fn push(&mut self, request: PendingRequest) {
        self.waiting.push_back(request);
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    /// `awaiting` has the requests that wait for a credit.
    pub fn advance(
        &mut self,
        proposals: &mut Proposals,
        awaiting: &[PendingRequest],
        group: &Group,
        quotas: &MemoryQuotas,
        env: &mut Env,
    ) {
        let restraint = quotas.restraint(group.consensus.roster());
        // A shard that takes many payments is owed as many credits, which must keep up with them.
        let limit = MAX_ENTRIES * env.config.limits.batch_commands + proposals.len();
        let budget = MAX_ARCHIVE_BUDGETS.saturating_mul(env.config.limits.unarchived_records);
        let room = budget.min(restraint.credits_until).saturating_sub(group.shard.served_unarchived());
        let limit = limit.min(room as usize);
        while let Some(request) = self.waiting.pop_front_if(|_| self.unapplied < limit) {
            let Op::Peer(PeerOp::Deliver(delivery)) = &request.op else { unreachable!("it is not a delivery") };
            self.unapplied += delivery.receipts.len();
            let wait = if let Caller::Mail(_) = request.caller { CREDIT_LETTER_WITHIN } else { CREDIT_WITHIN };
            proposals.push_by(env.now + wait, Command::Deliver(delivery.clone()), Waiter::Caller(request));
        }
        let is_awaited = |stream| {
            awaiting
                .iter()
                .any(|request| matches!(request.op, Op::Data(DataOp::AwaitCredit { receipt, .. }) if receipt.stream == stream))
        };
        proposals.hasten_if(|command| {
            matches!(command, Command::Deliver(delivery) if self.unapplied >= limit || is_awaited(delivery.stream))
        });
        while let Some(request) = self.waiting.pop_front_if(|request| request.deadline <= env.now) {
            env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
        }
    }

    /// Takes note of any request whose command has been applied.
    pub fn applied(&mut self, request: &PendingRequest) {
        if let Op::Peer(PeerOp::Deliver(delivery)) = &request.op {
            self.unapplied -= delivery.receipts.len();
        }
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.waiting.into_iter()
    }
}
