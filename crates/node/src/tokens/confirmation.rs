//! How a new token or a revocation is confirmed.
//!
//! **Invariant:** a node says that it has a new token only once that is in the log of the first key's shard. It says so of a
//! revocation only once that is in the log of *every* shard, and at the fence. So both rest on the quorum of a payment. And a leader
//! that lacks a confirmed revocation lacks a committed entry too, and can commit nothing for that token.
//!
//! A new token takes effect when it has been logged. A revocation takes effect at once, at each node that hears of it, though
//! it may never be confirmed. Every node that is told of it asks the first key's leader, so that they share one round of the shards.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Key, Prefix};
use routing::{Target, Work};
use wire::{Answer, Fingerprint, Op, PeerOp, TokenId, Unavailable};

use super::timeouts::CONFIRMATION_RETRY_INTERVAL;
use crate::{
    Tokens,
    audit::coverage::{gaps, shards_in},
    context::{Network, PendingRequest, RPC_TIMEOUT, RpcTag, TokenPut},
    env::Env,
};

/// Takes a change that a caller has made at this node.
pub(crate) fn begin(put: TokenPut, tokens: &mut Tokens, net: &mut Network) {
    let token = put.token.clone();
    let work = if token.revoked {
        tokens.learn(token.clone(), net.env);
        // The caller may have revoked its own token.
        Work { op: Op::Peer(PeerOp::ConfirmRevocation(token)), token: TokenId::NONE }
    } else {
        Work { op: Op::Peer(PeerOp::LogToken { key: Key(0), token }), token: put.callers_token }
    };
    let now = net.env.now;
    net.calls.start(now, net.hints.routes(), work, Target::Owner, now + RPC_TIMEOUT, RpcTag::TokenPut(put.into()));
}

/// Takes the first key's leader's answer about that change.
pub(crate) fn end(put: TokenPut, answer: Answer, tokens: &mut Tokens, net: &mut Network) {
    match answer {
        Answer::Done | Answer::Logged(_) => tokens.put(put, net.hints, net.env),
        refusal => net.env.output.answer(put.caller(), refusal),
    }
}

/// The revocations that this node has been asked to confirm. What it has found out about each stays true.
#[derive(Default)]
pub(crate) struct Revocations {
    /// The keys whose shards have logged each. A split's new shard has what its giver had.
    logged: BTreeMap<Fingerprint, Vec<Prefix>>,
    open: BTreeMap<Fingerprint, Round>,
}

#[derive(Default)]
struct Round {
    requests: Vec<PendingRequest>,
    open_calls: usize,
    next: Duration,
}

impl Revocations {
    /// The node must have learned the revocation.
    pub fn take(&mut self, revoked: Fingerprint, request: PendingRequest, env: &mut Env) {
        self.open.entry(revoked).or_default().requests.push(request);
        env.wake_by(env.now);
    }

    pub fn advance(&mut self, tokens: &mut Tokens, net: &mut Network) {
        self.open.retain(|&fingerprint, round| {
            let unlogged = gaps(Prefix::ROOT, self.logged.get(&fingerprint).map_or(&[], Vec::as_slice));
            let is_confirmed = tokens.is_kept_at_fence(fingerprint, net.env) && unlogged.is_empty();
            let now = net.env.now;
            for request in round.requests.extract_if(.., |it| is_confirmed || it.arrival() + RPC_TIMEOUT <= now) {
                let answer = if is_confirmed { Answer::Done } else { Answer::Retry(Unavailable::NoOwner) };
                net.env.output.answer(request.caller, answer);
            }
            if !round.requests.is_empty() && round.open_calls == 0 && !unlogged.is_empty() && net.env.is_due(round.next)
            {
                round.next = now + CONFIRMATION_RETRY_INTERVAL;
                let token = tokens.get(fingerprint).expect("a revocation has been forgotten");
                for shard in Vec::from_iter(unlogged.into_iter().flat_map(|gap| shards_in(gap, net.hints.routes()))) {
                    round.open_calls += 1;
                    let op = PeerOp::LogToken { key: shard.first(), token: token.clone() };
                    net.call(op, Target::Owner, RpcTag::Revocation(fingerprint.into()));
                }
            }
            !round.requests.is_empty() || round.open_calls > 0
        });
    }

    pub fn heard_from_shard(&mut self, fingerprint: Fingerprint, answer: Answer) {
        self.open.get_mut(&fingerprint).expect("a round ended while its calls were open").open_calls -= 1;
        if let Answer::Logged(keys) = answer {
            let logged = self.logged.entry(fingerprint).or_default();
            logged.push(keys);
            if gaps(Prefix::ROOT, logged).is_empty() {
                *logged = vec![Prefix::ROOT];
            }
        }
    }
}
