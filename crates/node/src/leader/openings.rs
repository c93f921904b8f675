//! Proposes the opening of holds.
//!
//! **Invariant:** a hold expires by its date only if a [poll](crate::cluster::poll) has shown that date to be no earlier
//! than the request. Any other hold gets a [timer](super::timers). So clocks that are behind shorten no hold, even if they
//! are all that the leader hears. Format 2 has no timers, so there such a hold expires by its date all the same.

use std::{collections::VecDeque, time::Duration};

use ledger::{Command, Payee, Shard, Timestamp};
use wire::{Format, Op};

use super::proposals::{Proposals, Waiter};
use crate::context::{Context, PendingRequest};

/// A hold waits no longer for its poll, which may be slow in a large cluster, and may come on top of a failover.
const MAX_WAIT: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Openings {
    /// Each with the number of the poll that it waits for, and until when.
    waiting: VecDeque<(u64, Duration, PendingRequest)>,
}

impl Openings {
    pub fn push(&mut self, request: PendingRequest, shard: &Shard, proposals: &mut Proposals, cx: &mut Context) {
        let is_new = request.op.payment().is_some_and(|(it, _)| shard.is_new(it.from, it.id, request.absence));
        let poll = cx.clock.polls.next();
        // It is asked even while polls fail, so that holds wait again as soon as they succeed.
        if is_new {
            cx.clock.polls.want(poll);
        }
        if !is_new || cx.clock.polls.are_failing() || cx.clock.is_in_doubt() {
            return propose(request, None, cx.env.format, proposals);
        }
        self.waiting.push_back((poll, cx.env.now + MAX_WAIT, request));
    }

    pub fn advance(&mut self, proposals: &mut Proposals, cx: &Context) {
        let polls = &cx.clock.polls;
        let has_waited = |poll, until| polls.has_ended(poll) || polls.are_failing() || cx.env.now >= until;
        while let Some((poll, _, request)) = self.waiting.pop_front_if(|it| has_waited(it.0, it.1)) {
            let verdict = polls.verdict_since(poll).filter(|_| !cx.clock.is_in_doubt());
            propose(request, verdict.map(|verdict| verdict.time), cx.env.format, proposals);
        }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.waiting.into_iter().map(|(.., request)| request)
    }
}

fn propose(request: PendingRequest, polled: Option<Timestamp>, format: Format, proposals: &mut Proposals) {
    let Op::PayWith(instruction) = &request.op else { unreachable!("a request that opens no hold was kept as one") };
    let (instruction, absence) = (instruction.clone(), request.absence);
    proposals.date_no_earlier_than(polled.unwrap_or_default());
    let command = if polled.is_none() && format >= Format::V3 {
        Command::OpenTimedHold { instruction, absence }
    } else {
        Command::PayWith { instruction, payee: Payee::Unchecked, absence, findings: Box::default() }
    };
    proposals.push(command, Waiter::Caller(request));
}
