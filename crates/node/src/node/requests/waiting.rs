//! The requests that a node holds for no leader of its own, and the count of all that it holds.

use std::time::Duration;

use ledger::Query;
use wire::{Answer, Claim, DataOp, Op, PeerOp, TokenId, Unavailable};

use crate::{
    context::PendingRequest,
    env::{Env, output::Caller},
    flow::{shares::Shares, waits::Wait},
    node::timeouts::RELAY_ANSWER_INTERVAL,
    payments::bundle::{Arrivals, Read, Write},
};

#[derive(Default)]
pub(crate) struct Waiting {
    pub(super) writes: Arrivals<Write>,
    pub(super) reads: Arrivals<Read>,
    /// Requests that have nowhere to go just now.
    pub(super) requests: Vec<(PendingRequest, Option<Wait>)>,
    /// Whether any of them waits only for the check of its token.
    pub(crate) awaits_token_check: bool,
    /// Requests that have been passed on to another node.
    pub(super) relayed: usize,
    /// A gateway's answers, which wait for `next_answers` so that each client gets several in a frame.
    answers: Vec<(Caller, Answer)>,
    next_answers: Duration,
    /// Roughly how many requests the whole node holds unanswered. The node's own calls do not count.
    pub(super) open: usize,
    pub(super) shares: Shares,
    /// The shares of the look-ups that other nodes ask for.
    look_ups: Shares,
}

impl Waiting {
    /// Whether every request has somewhere to go.
    pub fn is_idle(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn open(&self) -> usize {
        self.open
    }

    /// Finds room for a request among `limit` open ones. What shards ask of each other belongs to no token's share.
    ///
    /// A refund holds a place while its payment is looked up, and a top-up while its key is claimed. So a node's look-up or claim has
    /// room beyond the limit, or requests that had filled it would wait for each other.
    pub fn take_place(
        &mut self,
        caller: &Caller,
        token: TokenId,
        op: &Op,
        limit: usize,
    ) -> Result<Option<Claim>, Unavailable> {
        let is_for_another = matches!(op, Op::Data(DataOp::Search(Query::Outcome { .. })))
            || matches!(op, Op::Data(DataOp::Pay(claim)) if claim.from.is_register());
        match op {
            _ if is_for_another && !matches!(caller, Caller::Client(..)) => {
                self.look_ups.claim(token, self.open, 2 * limit).map(Some).ok_or(Unavailable::Overloaded)
            }
            // Handoffs and deliveries are how an overloaded node gets out of it, so they are refused last.
            Op::Peer(op) => {
                let limit = limit * if let PeerOp::CurrencyOf(_) = op { 2 } else { 4 };
                if self.open < limit { Ok(None) } else { Err(Unavailable::Overloaded) }
            }
            _ => self.shares.claim(token, self.open, limit).map(Some).ok_or(Unavailable::Overloaded),
        }
    }

    pub fn end_relay(&mut self, caller: Caller, is_gathered: bool, answer: Answer, env: &mut Env) {
        self.relayed -= 1;
        match is_gathered {
            true => self.answers.push((caller, answer)),
            false => env.output.answer(caller, answer),
        }
    }

    pub fn answer_relayed(&mut self, env: &mut Env) {
        if !self.answers.is_empty() && env.is_due(self.next_answers) {
            self.next_answers = env.now + RELAY_ANSWER_INTERVAL;
            self.answers.drain(..).for_each(|(caller, answer)| env.output.answer(caller, answer));
        }
    }
}
