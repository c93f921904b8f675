//! Turns each request into a command for the log, and the command's result into an answer.
//!
//! **Invariant:** every answer about money comes from an entry that was proposed after the request arrived, at the
//! moment that it is applied. A leader that has been deposed without knowing it can commit nothing, so it can answer
//! nothing. What is said without an entry is "try again", "go on", or a fact that stays true once it is.
//! A token gets even the last two only after an entry, since such a leader may have missed its revocation.
//!
//! `data`, `admin` and `peer` each take the requests of one audience, and `answers` answers them all.

mod admin;
mod answers;
mod data;
mod payments;
mod peer;
mod room;

use ledger::{AccountId, Command};
use wire::{Answer, Op, Unavailable};

use super::Leader;
use crate::{
    context::{Context, PendingRequest},
    env::{Env, output::Caller},
    group::Group,
    payments::proposals::Waiter,
};

impl Leader {
    /// Takes a request that the routes say this shard owns. Ownership is checked for real when the entry is applied.
    pub fn take(&mut self, request: PendingRequest, group: &mut Group, cx: &mut Context) {
        if let Some(reason) = self.reason_to_refuse(group, &cx.env) {
            return cx.env.output.answer(request.caller, Answer::Retry(reason));
        }
        match request.op {
            Op::Data(_) => self.take_data(request, group, cx),
            Op::Admin(_) => self.take_admin(request, group, cx),
            Op::Peer(_) => self.take_peer(request, group, cx),
        }
    }

    /// Why it can take no request just now.
    pub fn reason_to_refuse(&self, group: &Group, env: &Env) -> Option<Unavailable> {
        // Only a founder's groups are ever short of voters: a replacement is promoted before any leaves.
        let is_short = group.consensus.roster().voters.len() < env.min_voters().into();
        self.objection(group).or(is_short.then_some(Unavailable::TooFewNodes))
    }

    /// An `Err` is an answer that needs no entry.
    fn propose_or_answer(&mut self, command: Result<Command, Answer>, request: PendingRequest, env: &mut Env) {
        match command {
            Ok(command) => self.proposals.push(command, Waiter::Caller(request)),
            Err(answer) => env.output.answer(request.caller, answer),
        }
    }

    /// Gives an answer that needs no entry but for the token's sake.
    pub(super) fn tell(&mut self, answer: Answer, request: PendingRequest, env: &mut Env) {
        if !request.needs_token_check(env) {
            return env.output.answer(request.caller, answer);
        }
        self.proposals.read(None, PendingRequest { unlogged_answer: Some(answer.into()), ..request });
    }

    /// Has the account read when the next entry is applied.
    fn read(&mut self, account: AccountId, request: PendingRequest) {
        let is_relayed = matches!(request.caller, Caller::Node(..)) && !matches!(request.op, Op::Peer(_));
        if !is_relayed {
            self.placement.count_read(account.key(), &request.caller);
        }
        self.proposals.read(Some(account), request);
    }
}
