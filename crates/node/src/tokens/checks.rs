//! Asks a quorum whether a token has been revoked, before the node does anything on that token's word alone.
//!
//! **Invariant:** a node answers a token by itself, even with its status, only after a quorum of one shard's vouched
//! voters has shown all its tokens, in answer to a question that was sent after the request arrived. A confirmed revocation
//! is on a quorum of every shard. So a revoked token gets nothing from any node, even one that has been removed and
//! does not know it. It is the read of a quorum register, and uses no clock.
//!
//! A bare majority may have just one voter that had the revocation, and that one's machine may have been reverted. So it needs backing,
//! as a payment does: every voter answers, or a leader is seen to commit an entry, or the fence lists its revocations. If the fence is
//! away, the node has a leader commit one. Without any of those, only the nodes' secret sees status.
//!
//! Payments, reads and orders need no such check, since they go through a log, as does any other fact that a leader tells. A retry that the archive answers does. So does a
//! redirect, as it tells a route. Its check begins as soon as the request has to wait, so that it runs beside the election or the handoff.

use std::{collections::BTreeMap, time::Duration};

use ledger::{AccountId, Key, Prefix};
use rand::Rng;
use routing::Target;
use wire::{
    Addr, AdminOp, Answer, Claim, DataOp, Op, PeerOp, ReplicaStatus, Request, Role, TokensVersion, Unavailable,
};

use super::{
    enrolment::{Support, draw_rosters, support, vouched_replicas},
    timeouts::{
        CHECK_INTERVAL, CHECK_TIMEOUT, LAST_VOTER_TIMEOUT, LISTING_TIMEOUT, OUTAGE_AFTER, OUTAGE_CHECK_INTERVAL,
    },
};
use crate::{
    Tokens,
    context::{Network, RPC_TIMEOUT, RpcTag, Ticket},
    env::{Env, output::Caller},
    flow::shares::Shares,
    group::Groups,
};

/// The most requests of one token that wait. The longest takes 4 KiB.
const MAX_WAITING: usize = 1024;
/// In a larger cluster, a node whose checks keep failing asks more seldom.
const MAX_EAGER_NODES: usize = 32;

#[derive(Default)]
pub(crate) struct TokenChecks {
    waiting: Vec<Waiting>,
    shares: Shares,
    /// The number of the latest round.
    round: u64,
    last_round: Option<Duration>,
    /// The latest check that has begun, and the latest that has passed, which stands for all before it.
    begun: Ticket,
    passed: Ticket,
    /// When the first of the checks came that have been given up since then.
    failing_since: Option<Duration>,
    next_prompt: Duration,
    /// A key of the shard that is asked beside one of the node's own. It changes only while a request waits long.
    other_shard: Option<Key>,
    /// The voters to which a call is open, each with that call's round and the version in its latest packet.
    asked: BTreeMap<Addr, (u64, TokensVersion)>,
    shown: BTreeMap<Addr, Shown>,
}

/// A voter's latest answer.
struct Shown {
    round: u64,
    tokens: TokensVersion,
    /// Only the vouched ones.
    replicas: Vec<ReplicaStatus>,
    /// The latest round after whose answer the voter has committed an entry as a leader, or 0.
    has_committed_since: u64,
}

struct Waiting {
    ticket: Ticket,
    /// None if the check is for redirects, whose requests wait elsewhere.
    request: Option<(Caller, Request, Claim)>,
    arrival: Duration,
    /// The first round, and the first listing of the fence's revocations, that began after it arrived.
    round: u64,
    listing: u64,
    deadline: Duration,
}

/// One pass over the waiting requests.
pub(crate) struct Review {
    unseen: std::vec::IntoIter<Waiting>,
    /// Who has answered since each round.
    verdicts: BTreeMap<u64, Support>,
}

impl TokenChecks {
    /// Call it for each packet, before the packet's messages.
    pub fn hear(&mut self, from: &Addr, version: TokensVersion) {
        if let Some((_, heard)) = self.asked.get_mut(from) {
            *heard = version;
        }
    }

    pub fn push(&mut self, caller: Caller, request: Request, tokens: &Tokens, env: &mut Env) {
        let Some(place) = self.shares.claim(request.token, self.waiting.len(), MAX_WAITING) else {
            // After a failure a crowd asks who leads, and must not slow its other requests for that.
            let is_inquiry = matches!(request.op, Op::Data(DataOp::WhoLeads { .. }));
            let reason = if is_inquiry { Unavailable::Crowded } else { Unavailable::Overloaded };
            return env.output.answer(caller, Answer::Retry(reason));
        };
        // An audit is not tried again, so it waits as long as it would for a shard.
        let timeout = if matches!(request.op, Op::Admin(AdminOp::Audit | AdminOp::AuditInFull)) {
            RPC_TIMEOUT
        } else {
            CHECK_TIMEOUT
        };
        self.begin(Some((caller, request, place)), timeout, tokens, env.now);
    }

    /// The check that a request which is here now must pass before it is redirected. Those that come together share one.
    pub fn ticket(&mut self, tokens: &Tokens, env: &mut Env) -> Ticket {
        let is_unbegun = |it: &Waiting| (it.round, it.listing) == (self.round + 1, tokens.at_fence.next_listing());
        if !self.waiting.last().is_some_and(is_unbegun) {
            self.begin(None, CHECK_TIMEOUT, tokens, env.now);
            env.wake_by(env.now);
        }
        self.begun
    }

    fn begin(&mut self, request: Option<(Caller, Request, Claim)>, timeout: Duration, tokens: &Tokens, now: Duration) {
        let (round, listing, ticket) = (self.round + 1, tokens.at_fence.next_listing(), self.begun.next());
        self.begun = ticket;
        self.waiting.push(Waiting { ticket, request, arrival: now, round, listing, deadline: now + timeout });
    }

    pub fn passed(&self) -> Ticket {
        self.passed
    }

    /// Begins a turn's review, which [`next_cleared`](TokenChecks::next_cleared) must take to its end.
    pub fn review(&mut self) -> Review {
        Review { unseen: std::mem::take(&mut self.waiting).into_iter(), verdicts: BTreeMap::new() }
    }

    /// The next request that a quorum has answered for. On the way to it, those that are late are given up.
    pub fn next_cleared(
        &mut self,
        review: &mut Review,
        tokens: &mut Tokens,
        net: &mut Network,
    ) -> Option<(Caller, Request)> {
        let Review { unseen, verdicts } = review;
        for waiting in unseen {
            let Waiting { arrival, round, listing, deadline, .. } = waiting;
            let support = *verdicts.entry(round).or_insert_with(|| self.support_since(round, tokens));
            let is_bare = support == Support::Majority && net.env.is_due(arrival + LAST_VOTER_TIMEOUT);
            if support == Support::Backed || is_bare && tokens.at_fence.has_listed(listing, net.env) {
                (self.passed, self.failing_since) = (self.passed.max(waiting.ticket), None);
                if let Some((caller, request, _)) = waiting.request {
                    return Some((caller, request));
                }
            } else if !net.env.is_due(deadline) {
                if is_bare && (tokens.at_fence.is_failing() || net.env.is_due(arrival + LISTING_TIMEOUT)) {
                    self.prompt_a_commit(net);
                }
                self.waiting.push(waiting);
            } else {
                self.failing_since.get_or_insert(arrival);
                let Some((caller, request, _)) = waiting.request else { continue };
                let is_audit = matches!(request.op, Op::Admin(AdminOp::Audit | AdminOp::AuditInFull));
                let answer =
                    if is_audit { Answer::Unaudited(vec![Prefix::ROOT]) } else { Answer::Retry(Unavailable::NoOwner) };
                net.env.output.answer(caller, answer);
            }
        }
        None
    }

    /// Has each leader that has answered read through its log, since an idle one would never be seen to commit.
    fn prompt_a_commit(&mut self, net: &mut Network) {
        if net.env.now < self.next_prompt {
            return;
        }
        self.next_prompt = net.env.now + LISTING_TIMEOUT;
        for (voter, shown) in &self.shown {
            if let Some(leader) = shown.replicas.iter().find(|replica| replica.role == Role::Leader) {
                let read = PeerOp::CurrencyOf(AccountId::with_key(leader.anchor));
                net.call(read, Target::Node(voter.clone()), RpcTag::Nobody);
            }
        }
    }

    /// Starts a round of questions, if one is needed and due.
    pub fn ask_voters(&mut self, groups: &impl Groups, net: &mut Network) {
        let Some(oldest) = self.waiting.first().map(|it| it.arrival) else { return self.shown.clear() };
        let is_hopeless = net.hints.nodes().len() > MAX_EAGER_NODES
            && self.failing_since.is_some_and(|since| net.env.now >= since + OUTAGE_AFTER);
        let pause = |last: Duration| match is_hopeless {
            true => OUTAGE_CHECK_INTERVAL,
            false => last.saturating_sub(oldest).clamp(CHECK_INTERVAL[0], CHECK_INTERVAL[1]),
        };
        if self.last_round.is_none_or(|last| net.env.is_due(last + pause(last))) {
            (self.round, self.last_round) = (self.round + 1, Some(net.env.now));
            net.env.wake_by(net.env.now + pause(net.env.now));
            // A request that comes every few seconds must not make the node dial ever more nodes.
            if oldest + CHECK_TIMEOUT / 2 < net.env.now {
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

    /// Counts the voters whose tokens this node has, as they were in this round or a later one.
    fn support_since(&self, since: u64, tokens: &Tokens) -> Support {
        let shown = self.shown.values().filter(|it| it.round >= since && tokens.includes(it.tokens));
        match support(shown.clone().flat_map(|it| &it.replicas)) {
            Support::Majority if shown.clone().any(|it| it.has_committed_since >= since) => Support::Backed,
            support => support,
        }
    }

    pub fn answered(&mut self, voter: Addr, answer: Answer, tokens: &Tokens, env: &Env) {
        if let (Some((round, heard)), Answer::Status(status)) = (self.asked.remove(&voter), answer) {
            let version = if voter == env.config.addr { tokens.version() } else { heard };
            let replicas = vouched_replicas(*status);
            let has_committed_since = self.shown.get(&voter).map_or(0, |earlier| {
                if has_committed(&earlier.replicas, &replicas) { earlier.round } else { earlier.has_committed_since }
            });
            self.shown.insert(voter, Shown { round, tokens: version, replicas, has_committed_since });
        }
    }
}

/// Whether a leader has committed an entry between two answers. Its log then has every confirmed revocation.
fn has_committed(earlier: &[ReplicaStatus], later: &[ReplicaStatus]) -> bool {
    let leading = |it: &&ReplicaStatus| it.role == Role::Leader && !it.outdated;
    later.iter().filter(leading).any(|now| {
        earlier
            .iter()
            .filter(leading)
            .any(|then| (then.replica, then.term) == (now.replica, now.term) && then.applied < now.applied)
    })
}
