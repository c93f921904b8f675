//! Asks a quorum whether a token has been revoked, before the node does anything on that token's word alone.
//!
//! **Invariant:** a node answers a token by itself, even with its status, only after a quorum of one shard's vouched
//! voters has shown all its tokens, in answer to a question that was sent after the request arrived. A confirmed revocation
//! is on a quorum of every shard. So a revoked token gets nothing from any node, even one that has been removed and
//! does not know it. It is the read of a quorum register, and uses no clock.
//!
//! Payments and reads need no such check, since their leader must hear from its own quorum. Nor do the routes by which
//! a caller finds that leader. While no quorum answers, only the nodes' secret sees status.

use std::{collections::BTreeMap, time::Duration};

use ledger::{Key, Prefix};
use rand::Rng;
use routing::Target;
use wire::{Addr, Answer, Claim, Op, ReplicaStatus, Request, TokenId, TokensVersion, Unavailable};

use super::enrolment::{draw_rosters, has_quorum, vouched_replicas};
use crate::{
    Node,
    context::{RPC_TIMEOUT, RpcTag},
    env::output::Caller,
    flow::shares::Shares,
};

/// The least time between two rounds of questions. One round serves every request that came before it.
const ROUND_INTERVAL: Duration = Duration::from_millis(20);
/// It is above the longest round trip at which a shard works. The caller is then told to try again.
const CHECK_TIMEOUT: Duration = Duration::from_millis(500);
/// The most requests of one token that wait. The longest takes 4 KiB.
const MAX_WAITING: usize = 1024;

#[derive(Default)]
pub(crate) struct TokenChecks {
    waiting: Vec<Waiting>,
    shares: Shares,
    /// The number of the latest round.
    round: u64,
    next_round: Duration,
    /// A key of the shard that is asked beside one of the node's own. It changes only while a request waits long.
    other_shard: Option<Key>,
    /// The voters to which a call is open, each with that call's round and the version in its latest packet.
    asked: BTreeMap<Addr, (u64, TokensVersion)>,
    /// Each voter's latest answer: its round, its tokens and its vouched replicas.
    shown: BTreeMap<Addr, (u64, TokensVersion, Vec<ReplicaStatus>)>,
}

struct Waiting {
    caller: Caller,
    request: Request,
    /// The first round that began after it arrived.
    round: u64,
    deadline: Duration,
    _place: Claim,
}

impl TokenChecks {
    /// Call it for each packet, before the packet's messages.
    pub fn hear(&mut self, from: &Addr, version: TokensVersion) {
        if let Some((_, heard)) = self.asked.get_mut(from) {
            *heard = version;
        }
    }
}

impl Node {
    /// Whether a quorum must be asked about this request's token. Any operation that has no key must, unless it is named here.
    pub(super) fn needs_token_check(&self, token: TokenId, op: &Op) -> bool {
        match op {
            _ if op.is_routine() || token == TokenId::NONE || !self.has_credentials() || self.cluster().is_none() => {
                false
            }
            // These are refused at once.
            _ if self.tokens.is_revoked(token) => false,
            Op::Trust(_) | Op::TrustBrokenLogs(_) | Op::TrustWithoutArchive(_) | Op::TrustWithout(_) => false,
            Op::Cluster | Op::WhoLeads { .. } => false,
            Op::Routes => !self.is_enrolled(),
            // A token that revokes itself would be refused by each node that heard of that from its quorum.
            _ if op.own_revocation(token).is_some_and(|(put, _)| self.tokens.get(put).is_some()) => false,
            // A leader acts on these, or tells a version, before it hears from its quorum.
            Op::AssignIf(..) | Op::EditPolicyIf(..) | Op::Upgrade(_) => true,
            _ => op.key().is_none(),
        }
    }

    pub(super) fn await_token_check(&mut self, caller: Caller, request: Request) {
        let (checks, env) = (&mut self.token_checks, &mut self.cx.env);
        let Some(_place) = checks.shares.claim(request.token, checks.waiting.len(), MAX_WAITING) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::Overloaded));
        };
        // An audit is not tried again, so it waits as long as it would for a shard.
        let timeout = if request.op == Op::Audit { RPC_TIMEOUT } else { CHECK_TIMEOUT };
        let (round, deadline) = (checks.round + 1, env.now + timeout);
        checks.waiting.push(Waiting { caller, request, round, deadline, _place });
    }

    /// Admits the requests that a quorum has answered for, gives up on those that are late, and asks for the rest.
    pub(super) fn check_tokens(&mut self) {
        let mut verdicts = BTreeMap::new();
        for waiting in std::mem::take(&mut self.token_checks.waiting) {
            let Waiting { round, deadline, .. } = waiting;
            if *verdicts.entry(round).or_insert_with(|| self.has_heard_quorum(round)) {
                self.admit_checked(waiting.caller, waiting.request);
            } else if self.cx.env.is_due(deadline) {
                // The failure of an audit names the shards, which tells no more than the routes do.
                let answer = match waiting.request.op {
                    Op::Audit => crate::audit::auditor::unaudited(vec![Prefix::ROOT], &self.cx),
                    _ => Answer::Retry(Unavailable::NoOwner),
                };
                self.cx.env.output.answer(waiting.caller, answer);
            } else {
                self.token_checks.waiting.push(waiting);
            }
        }

        let (checks, cx) = (&mut self.token_checks, &mut self.cx);
        if checks.waiting.is_empty() {
            checks.shown.clear();
        } else if cx.env.is_due(checks.next_round) {
            (checks.round, checks.next_round) = (checks.round + 1, cx.env.now + ROUND_INTERVAL);
            cx.env.wake_by(checks.next_round);
            // A request that comes every few seconds must not make the node dial ever more nodes.
            if checks.waiting[0].deadline < cx.env.now + CHECK_TIMEOUT / 2 {
                checks.other_shard = None;
            }
            let other_shard = *checks.other_shard.get_or_insert_with(|| Key(cx.env.rng.random()));
            for roster in draw_rosters(&self.replicas, other_shard, cx) {
                for voter in &roster.voters {
                    if !checks.asked.contains_key(&voter.addr) {
                        checks.asked.insert(voter.addr.clone(), (checks.round, TokensVersion::default()));
                        let (target, tag) = (Target::Node(voter.addr.clone()), RpcTag::TokenCheck(voter.addr.clone()));
                        let now = cx.env.now;
                        cx.calls.start_direct(now, cx.hints.routes(), Op::Status, target, now + RPC_TIMEOUT, tag);
                    }
                }
            }
        }
    }

    /// Whether this node has all the tokens that some quorum had in this round, or a later one.
    fn has_heard_quorum(&self, since: u64) -> bool {
        let counts = |(round, version, _): &&(u64, TokensVersion, _)| *round >= since && self.tokens.includes(*version);
        has_quorum(self.token_checks.shown.values().filter(counts).flat_map(|(.., replicas)| replicas))
    }

    pub(super) fn heard_for_token_check(&mut self, voter: Addr, answer: Answer) {
        if let (Some((round, heard)), Answer::Status(status)) = (self.token_checks.asked.remove(&voter), answer) {
            let version = if voter == self.cx.env.config.addr { self.tokens.version() } else { heard };
            self.token_checks.shown.insert(voter, (round, version, vouched_replicas(*status)));
        }
    }
}
