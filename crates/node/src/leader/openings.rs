//! Proposes the opening of holds.
//!
//! **Invariant:** a hold expires by its date only if a [poll](crate::cluster::poll) has shown that date to be no earlier
//! than the request. Any other hold gets a [timer](super::timers). So clocks that are behind shorten no hold, even if they
//! are all that the leader hears.

use std::collections::VecDeque;

use ledger::{Command, Payee, Shard, Timestamp};
use wire::Op;

use super::proposals::{Proposals, Waiter};
use crate::context::{Context, PendingRequest};

#[derive(Default)]
pub(super) struct Openings {
    /// Each with the number of the poll that it waits for.
    waiting: VecDeque<(u64, PendingRequest)>,
}

impl Openings {
    pub fn push(&mut self, request: PendingRequest, shard: &Shard, proposals: &mut Proposals, cx: &mut Context) {
        let is_new = request.op.payment().is_some_and(|(it, _)| shard.is_new(it.from, it.id, request.absence));
        // The timers poll for such a hold, so holds wait again as soon as polls succeed.
        if !is_new || cx.clock.polls.are_failing() || cx.clock.is_in_doubt() {
            return propose(request, None, proposals);
        }
        let poll = cx.clock.polls.next();
        cx.clock.polls.want(poll);
        self.waiting.push_back((poll, request));
    }

    pub fn advance(&mut self, proposals: &mut Proposals, cx: &Context) {
        let polls = &cx.clock.polls;
        while let Some((poll, request)) = self.waiting.pop_front_if(|it| polls.has_ended(it.0) || polls.are_failing()) {
            let verdict = polls.verdict_since(poll).filter(|_| !cx.clock.is_in_doubt());
            propose(request, verdict.map(|verdict| verdict.time), proposals);
        }
    }

    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn into_requests(self) -> impl Iterator<Item = PendingRequest> {
        self.waiting.into_iter().map(|(_, request)| request)
    }
}

fn propose(request: PendingRequest, polled: Option<Timestamp>, proposals: &mut Proposals) {
    let Op::PayWith(instruction) = &request.op else { unreachable!("a request that opens no hold was kept as one") };
    let (instruction, absence) = (instruction.clone(), request.absence);
    let command = match polled {
        Some(time) => {
            proposals.date_no_earlier_than(time);
            Command::PayWith { instruction, payee: Payee::Unchecked, absence, findings: Box::default() }
        }
        None => Command::OpenTimedHold { instruction, absence },
    };
    proposals.push(command, Waiter::Caller(request));
}
