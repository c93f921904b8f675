//! Gives all of a currency's cashiers one space of keys, so that a top-up's key pays once whatever its payee.
//!
//! **Invariant:** a cashier judges a new key only once that key's [register](ledger::AccountId::register) has logged it for this cashier.
//!
//! The key alone chooses the register, so two cashiers meet there. A claim is sent as a payment from the register to the cashier.
//! It moves nothing, but is remembered, forgotten and looked up like any outcome, and so a second cashier's gets a conflict.
//! A restore loses it with its top-up. So the operator's list lets both through a pause, and the top-up claims its key again.

use ledger::{Amount, Outcome, Rejection, Shard, Terms, Transfer};
use wire::{Answer, DataOp, Format, Unavailable};

use super::refunds::Refunds;
use crate::{
    context::{Network, PENDING_TIMEOUT, PendingRequest, RpcTag},
    env::Env,
    flow::waits::Waits,
};

#[inline]
pub(crate) fn needs_claim(transfer: Transfer, env: &Env) -> bool {
    transfer.claim().is_some() && env.format >= Format::V7
}

/// Whether it must not be proposed yet.
pub(crate) fn lacks_claim(transfer: Transfer, request: &PendingRequest, shard: &Shard, env: &Env) -> bool {
    needs_claim(transfer, env)
        && !request.is_claimed
        && !request.is_unanswered()
        && shard.is_new(transfer.from, transfer.id, request.absence)
}

/// A node of the version before passes on any payment from a register, and history could not keep its amount or terms.
#[inline]
pub(crate) fn is_claim(transfer: Transfer, terms: &Terms, env: &Env) -> bool {
    transfer.from.is_register() && transfer.amount == Amount::MIN && terms.is_empty() && env.format >= Format::V7
}

impl Refunds {
    /// It is made in the name of the caller's token, since this leader may be deposed, and not know of that token's revocation.
    pub fn claim(&mut self, top_up: Transfer, request: PendingRequest, waits: &mut Waits, net: &mut Network) {
        let claim = top_up.claim().expect("a key is claimed for a payment that is no top-up");
        let tag = |request, wait| RpcTag::Claim(Box::new(request), wait);
        self.ask(DataOp::Pay(claim), request.token, request, tag, waits, net)
    }

    /// Returns the request, to be dispatched again, unless its caller has been answered.
    pub fn heard_of_claim(&mut self, request: PendingRequest, answer: Answer, env: &mut Env) -> Option<PendingRequest> {
        self.asked -= 1;
        let answer = match answer {
            Answer::Paid { outcome: Outcome::Rejected(Rejection::IdempotencyConflict), .. } | Answer::Invalid(_) => {
                answer
            }
            Answer::Paid { .. } => {
                return Some(PendingRequest { is_claimed: true, deadline: env.now + PENDING_TIMEOUT, ..request });
            }
            Answer::Retry(Unavailable::FutureId | Unavailable::Paused | Unavailable::ArchiveBehind)
            | Answer::Retry(Unavailable::Searching | Unavailable::ArchiveUnreadable) => answer,
            // The cashier's shard is up, so the caller must not take it for dead.
            _ => Answer::Retry(Unavailable::Crowded),
        };
        env.output.answer(request.caller, answer);
        None
    }
}
