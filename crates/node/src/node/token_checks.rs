//! Asks a quorum whether a token has been revoked, before the node does anything on that token's word alone.
//!
//! **Invariant:** a token makes, revokes or lists tokens, or gives an order, only after a quorum of one shard's vouched
//! voters has shown all its tokens, in answer to a question that was sent after the request arrived. A confirmed revocation
//! is on a quorum of every shard. So a revoked token does none of that at any node, even one that has been removed and
//! does not know it. It is the read of a quorum register, and uses no clock.
//!
//! Payments and reads need no such check, since their leader must hear from its own quorum.
//!
//! After a power cut no voter is vouched for, and no node can enrol. For `trust`, and for status at a node that holds nothing,
//! a quorum of voters is then enough whatever their folders. That misses a revocation only if all of them do.

use std::{collections::BTreeMap, time::Duration};

use routing::Target;
use wire::{Addr, Answer, Claim, Intent, Op, ReplicaStatus, Request, Roster, TokenId, TokensVersion, Unavailable};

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

/// Which voters count towards a quorum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Voters {
    Vouched,
    Any,
}

#[derive(Default)]
pub(crate) struct TokenChecks {
    waiting: Vec<Waiting>,
    shares: Shares,
    /// The number of the latest round.
    round: u64,
    next_round: Duration,
    /// Those that have been asked since the last time that no request waited.
    rosters: Vec<Roster>,
    /// The voters to which a call is open, each with that call's round and the version in its latest packet.
    asked: BTreeMap<Addr, (u64, TokensVersion)>,
    /// Each voter's latest answer: its round, its tokens and its vouched replicas.
    shown: BTreeMap<Addr, (u64, TokensVersion, Vec<ReplicaStatus>)>,
}

struct Waiting {
    caller: Caller,
    request: Request,
    voters: Voters,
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
    /// The quorum that must be asked about this request's token, if any must.
    pub(super) fn quorum_to_ask(&self, token: TokenId, op: &Op) -> Option<Voters> {
        match op {
            _ if token == TokenId::NONE || !self.has_credentials() || self.cluster().is_none() => None,
            Op::Status | Op::Routes | Op::NodeRecords | Op::Reach(_) => {
                (!self.is_enrolled() && self.replicas.is_empty()).then_some(Voters::Any)
            }
            // It is refused the rest, except the repeat of its own release, which changes nothing.
            _ if !self.is_enrolled() => None,
            // A token that revokes itself would be refused by each node that heard of that from its quorum.
            _ if op.own_revocation(token).is_some_and(|(put, _)| self.tokens.get(put).is_some()) => None,
            Op::Assign(_, Intent::Released) | Op::AssignIf(_, Intent::Released, _) if self.cx.hints.is_released => None,
            Op::PutToken(..) | Op::PutTokenAt(..) | Op::Tokens | Op::TokensAfter(_) | Op::TokenAt(..) => {
                Some(Voters::Vouched)
            }
            Op::Assign(..) | Op::AssignIf(..) | Op::SetPolicy(_) => Some(Voters::Vouched),
            _ => None,
        }
    }

    pub(super) fn await_token_check(&mut self, caller: Caller, request: Request, voters: Voters) {
        let (checks, env) = (&mut self.token_checks, &mut self.cx.env);
        let Some(_place) = checks.shares.claim(request.token, checks.waiting.len(), MAX_WAITING) else {
            return env.output.answer(caller, Answer::Retry(Unavailable::Overloaded));
        };
        let (round, deadline) = (checks.round + 1, env.now + CHECK_TIMEOUT);
        checks.waiting.push(Waiting { caller, request, voters, round, deadline, _place });
    }

    /// Admits the requests that a quorum has answered for, gives up on those that are late, and asks for the rest.
    pub(super) fn check_tokens(&mut self) {
        let mut verdicts = BTreeMap::new();
        for waiting in std::mem::take(&mut self.token_checks.waiting) {
            let Waiting { round, voters, deadline, .. } = waiting;
            if *verdicts.entry((round, voters)).or_insert_with(|| self.has_heard_quorum(round, voters)) {
                self.admit_checked(waiting.caller, waiting.request);
            } else if self.cx.env.is_due(deadline) {
                self.cx.env.output.answer(waiting.caller, Answer::Retry(Unavailable::NoOwner));
            } else {
                self.token_checks.waiting.push(waiting);
            }
        }

        let (checks, cx) = (&mut self.token_checks, &mut self.cx);
        if checks.waiting.is_empty() {
            checks.rosters.clear();
            checks.shown.clear();
        } else if cx.env.is_due(checks.next_round) {
            (checks.round, checks.next_round) = (checks.round + 1, cx.env.now + ROUND_INTERVAL);
            cx.env.wake_by(checks.next_round);
            for roster in draw_rosters(&self.replicas, cx) {
                for voter in &roster.voters {
                    if !checks.asked.contains_key(&voter.addr) {
                        checks.asked.insert(voter.addr.clone(), (checks.round, TokensVersion::default()));
                        let (target, tag) = (Target::Node(voter.addr.clone()), RpcTag::TokenCheck(voter.addr.clone()));
                        let now = cx.env.now;
                        cx.calls.start_direct(now, cx.hints.routes(), Op::Status, target, now + RPC_TIMEOUT, tag);
                    }
                }
                if !checks.rosters.contains(&roster) {
                    checks.rosters.push(roster);
                }
            }
        }
    }

    /// Whether this node has all the tokens that some quorum had in this round, or a later one.
    fn has_heard_quorum(&self, since: u64, voters: Voters) -> bool {
        let TokenChecks { shown, rosters, .. } = &self.token_checks;
        let counts = |(round, version, _): &&(u64, TokensVersion, _)| *round >= since && self.tokens.includes(*version);
        match voters {
            Voters::Vouched => has_quorum(shown.values().filter(counts).flat_map(|(.., replicas)| replicas)),
            Voters::Any => rosters.iter().any(|roster| {
                let answer_of = |voter| shown.get(&roster.member(voter)?.addr);
                roster.is_quorum(|voter| answer_of(voter).filter(counts).is_some())
            }),
        }
    }

    pub(super) fn heard_for_token_check(&mut self, voter: Addr, answer: Answer) {
        if let (Some((round, heard)), Answer::Status(status)) = (self.token_checks.asked.remove(&voter), answer) {
            let version = if voter == self.cx.env.config.addr { self.tokens.version() } else { heard };
            self.token_checks.shown.insert(voter, (round, version, vouched_replicas(*status)));
        }
    }
}
