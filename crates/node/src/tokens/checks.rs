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
use wire::{Addr, AdminOp, Answer, Claim, Op, ReplicaStatus, Request, TokensVersion, Unavailable};

use super::{
    enrolment::{draw_rosters, has_quorum, vouched_replicas},
    timeouts::{CHECK_INTERVAL, CHECK_TIMEOUT},
};
use crate::{
    Tokens,
    context::{Network, RPC_TIMEOUT, RpcTag},
    env::{Env, output::Caller},
    flow::shares::Shares,
    group::Groups,
};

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

/// One pass over the waiting requests.
pub(crate) struct Review {
    unseen: std::vec::IntoIter<Waiting>,
    /// Whether a quorum has answered since each round.
    verdicts: BTreeMap<u64, bool>,
}

impl TokenChecks {
    /// Call it for each packet, before the packet's messages.
    pub fn hear(&mut self, from: &Addr, version: TokensVersion) {
        if let Some((_, heard)) = self.asked.get_mut(from) {
            *heard = version;
        }
    }

    pub fn push(&mut self, caller: Caller, request: Request, env: &mut Env) {
        let Some(_place) = self.shares.claim(request.token, self.waiting.len(), MAX_WAITING) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::Overloaded));
        };
        // An audit is not tried again, so it waits as long as it would for a shard.
        let timeout = if request.op == Op::Admin(AdminOp::Audit) { RPC_TIMEOUT } else { CHECK_TIMEOUT };
        let (round, deadline) = (self.round + 1, env.now + timeout);
        self.waiting.push(Waiting { caller, request, round, deadline, _place });
    }

    /// Begins a turn's review, which [`next_cleared`](TokenChecks::next_cleared) must take to its end.
    pub fn review(&mut self) -> Review {
        Review { unseen: std::mem::take(&mut self.waiting).into_iter(), verdicts: BTreeMap::new() }
    }

    /// The next request that a quorum has answered for. On the way to it, those that are late are given up.
    pub fn next_cleared(
        &mut self,
        review: &mut Review,
        tokens: &Tokens,
        net: &mut Network,
    ) -> Option<(Caller, Request)> {
        let Review { unseen, verdicts } = review;
        for waiting in unseen {
            let Waiting { round, deadline, .. } = waiting;
            if *verdicts.entry(round).or_insert_with(|| self.has_heard_quorum(round, tokens)) {
                return Some((waiting.caller, waiting.request));
            } else if net.env.is_due(deadline) {
                // The failure of an audit names the shards, which tells no more than the routes do.
                let answer = match waiting.request.op {
                    Op::Admin(AdminOp::Audit) => {
                        crate::audit::auditor::unaudited(vec![Prefix::ROOT], net.hints.routes())
                    }
                    _ => Answer::Retry(Unavailable::NoOwner),
                };
                net.env.output.answer(waiting.caller, answer);
            } else {
                self.waiting.push(waiting);
            }
        }
        None
    }

    /// Starts a round of questions, if one is needed and due.
    pub fn ask_voters(&mut self, groups: &impl Groups, net: &mut Network) {
        if self.waiting.is_empty() {
            self.shown.clear();
        } else if net.env.is_due(self.next_round) {
            (self.round, self.next_round) = (self.round + 1, net.env.now + CHECK_INTERVAL);
            net.env.wake_by(self.next_round);
            // A request that comes every few seconds must not make the node dial ever more nodes.
            if self.waiting[0].deadline < net.env.now + CHECK_TIMEOUT / 2 {
                self.other_shard = None;
            }
            let other_shard = *self.other_shard.get_or_insert_with(|| Key(net.env.rng.random()));
            for roster in draw_rosters(groups, other_shard, net.hints, net.env) {
                for voter in &roster.voters {
                    if !self.asked.contains_key(&voter.addr) {
                        self.asked.insert(voter.addr.clone(), (self.round, TokensVersion::default()));
                        let (target, tag) = (Target::Node(voter.addr.clone()), RpcTag::TokenCheck(voter.addr.clone()));
                        let now = net.env.now;
                        net.calls.start_direct(
                            now,
                            net.hints.routes(),
                            Op::Admin(AdminOp::Status),
                            target,
                            now + RPC_TIMEOUT,
                            tag,
                        );
                    }
                }
            }
        }
    }

    /// Whether this node has all the tokens that some quorum had in this round, or a later one.
    fn has_heard_quorum(&self, since: u64, tokens: &Tokens) -> bool {
        let counts = |(round, version, _): &&(u64, TokensVersion, _)| *round >= since && tokens.includes(*version);
        has_quorum(self.shown.values().filter(counts).flat_map(|(.., replicas)| replicas))
    }

    pub fn answered(&mut self, voter: Addr, answer: Answer, tokens: &Tokens, env: &Env) {
        if let (Some((round, heard)), Answer::Status(status)) = (self.asked.remove(&voter), answer) {
            let version = if voter == env.config.addr { tokens.version() } else { heard };
            self.shown.insert(voter, (round, version, vouched_replicas(*status)));
        }
    }
}
