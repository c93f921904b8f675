//! Answers a caller that has had no word from a leader, and asks who leads now.
//!
//! **Invariant:** the answer rests on evidence. It is a later route, or else this node has heard from the leader since
//! the question came. Until there is either, the question is held, so the caller learns of an election as it ends.
//!
//! Every caller of a shard that has lost its majority asks several times a second, and that could crowd out the other shards
//! of a node that survives. So a node that is asked by a crowd says when a shard seems lost, and is then left alone for a while.
//! It says so at once, unless it has heard from the leader in the time for which it would have held the question. A caller may
//! reach no other node, so its question is answered a second time if the shard comes back meanwhile.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use ledger::Key;
use routing::Routes;
use wire::{Answer, DataOp, Op, PeerMessage, Request, RouteVersion, Unavailable};

use super::timeouts::{IDLE_INQUIRY_TIMEOUT, LOST_AFTER, TOLD_FOR};
use crate::{
    ClientId,
    cluster::peers::Peers,
    context::PENDING_TIMEOUT,
    env::{Env, output::Caller},
    flow::delay::QueueingDelay,
    replica::set::Replicas,
};

/// So many such questions a second are a crowd. Fewer cost little, and are better asked again soon.
const CROWD: f32 = 200.0;
/// So many callers hear of a shard's return in one tick, which leaves its new leader time for their calls.
const RETOLD_PER_TICK: usize = 32;
/// The most routes that a caller is sent unasked.
const MAX_BRIEFED_ROUTES: usize = 16;

#[derive(Default)]
pub(crate) struct Inquiries {
    held: Vec<Inquiry>,
    /// For the route to each shard, by its lowest key.
    fruitless: BTreeMap<(Key, RouteVersion), Fruitless>,
    /// The callers that have been told that each route's shard is lost, and when. The oldest is first.
    told: BTreeMap<(Key, RouteVersion), VecDeque<(Caller, Duration)>>,
    /// The callers that have been sent this node's routes, since every question last found evidence.
    briefed: BTreeSet<ClientId>,
}

/// The questions that have found no evidence, since the last that did.
struct Fruitless {
    first: Duration,
    last: Duration,
    count: u32,
}

impl Fruitless {
    fn seems_lost(&self, now: Duration) -> bool {
        let lasted = now - self.first;
        lasted >= LOST_AFTER && self.count as f32 >= CROWD * lasted.as_secs_f32()
    }
}

/// An [`DataOp::WhoLeads`] that waits for evidence.
struct Inquiry {
    caller: Caller,
    key: Key,
    known: RouteVersion,
    arrival: Duration,
}

impl Inquiries {
    /// Whether no caller waits to hear who leads.
    pub fn is_idle(&self) -> bool {
        self.held.is_empty() && self.told.is_empty()
    }

    pub fn take(&mut self, caller: Caller, key: Key, known: RouteVersion, evidence: &Evidence, env: &mut Env) {
        let now = env.now;
        // A client hears no gossip. With a route from before a seal, it would take both halves for one shard that is down.
        if let Caller::Client(..) = caller
            && let Some(route) = evidence.routes.later_sibling(key, known)
        {
            env.output.answer(caller.clone(), Answer::Routes(vec![route.clone()]));
        }
        if let Some(answer) = evidence.answer(key, known, now, env) {
            return self.answer_inquiry(caller, answer, evidence, env);
        }
        if self.held.len() >= env.config.limits.open_requests {
            let answer = evidence.answer(key, known, now.saturating_sub(PENDING_TIMEOUT), env);
            return env.output.answer(caller, answer.unwrap_or(Answer::Retry(Unavailable::Crowded)));
        }
        // A node with no replica of the shard gets no heartbeats, so it asks the leader for a sign of life.
        if let Some(route) = evidence.routes.get(key).filter(|route| route.version() == known)
            && let Some(leader) = route.leader().filter(|leader| leader.addr != env.config.addr)
            && evidence.replicas.of(route.marker.group).is_none()
        {
            let request = Request::new(0, false, Op::Data(DataOp::WhoLeads { key, known }));
            env.output.send(&leader.addr, PeerMessage::Request(request));
        }
        // A crowd's question about a lost shard is not held, or its caller would ask another node meanwhile.
        let is_lost =
            evidence.route_to(key).and_then(|route| self.fruitless.get(&route)).is_some_and(|it| it.seems_lost(now));
        let arrival = if is_lost { now.saturating_sub(PENDING_TIMEOUT) } else { now };
        self.held.push(Inquiry { caller, key, known, arrival });
    }

    pub fn answer_held(&mut self, evidence: &Evidence, env: &mut Env) {
        let now = env.now;
        self.fruitless.retain(|_, fruitless| now < fruitless.last + IDLE_INQUIRY_TIMEOUT);
        if self.fruitless.is_empty() {
            self.briefed.clear();
        }
        for inquiry in std::mem::take(&mut self.held) {
            let answer = match evidence.answer(inquiry.key, inquiry.known, inquiry.arrival, env) {
                Some(answer) => {
                    evidence.route_to(inquiry.key).and_then(|route| self.fruitless.remove(&route));
                    answer
                }
                None if now >= inquiry.arrival + PENDING_TIMEOUT => {
                    Answer::Retry(self.note_fruitless(&inquiry, evidence, env))
                }
                None => {
                    self.held.push(inquiry);
                    continue;
                }
            };
            if answer == Answer::Retry(Unavailable::Unreachable)
                && let Some(route) = evidence.route_to(inquiry.key)
            {
                let told = self.told.entry(route).or_default();
                told.push_back((inquiry.caller.clone(), now));
                told.drain(..told.len().saturating_sub(env.config.limits.open_requests));
            }
            self.answer_inquiry(inquiry.caller, answer, evidence, env);
        }
    }

    /// Tells of each lost shard's return. The callers that would be the last to ask again come first.
    pub fn retell(&mut self, evidence: &Evidence, env: &mut Env) {
        let (now, mut told) = (env.now, std::mem::take(&mut self.told));
        let mut room = if evidence.delay.is_congested() { 0 } else { RETOLD_PER_TICK };
        told.retain(|&(key, known), callers| {
            while callers.pop_front_if(|(_, at)| now >= *at + TOLD_FOR).is_some() {}
            while room > 0
                && let Some(answer) = callers.back().and_then(|&(_, at)| evidence.answer(key, known, at, env))
                && let Some((caller, _)) = callers.pop_back()
            {
                env.output.answer(caller, answer);
                room -= 1;
            }
            !callers.is_empty()
        });
        self.told = told;
    }

    /// The failure that took one shard has most likely moved the leads of this node's others. Each of a crowd would ask
    /// about them one by one, so it is told of them all with its first answer.
    fn answer_inquiry(&mut self, caller: Caller, answer: Answer, evidence: &Evidence, env: &mut Env) {
        let Inquiries { fruitless, briefed, .. } = self;
        if let Caller::Client(client, ..) = caller
            && fruitless.values().any(|it| it.seems_lost(env.now))
            && briefed.len() < env.config.limits.open_requests
            && briefed.insert(client)
        {
            let keys = evidence.replicas.values().filter_map(|it| Some(it.group.shard.marker()?.prefix.first()));
            let routes = keys.filter_map(|key| evidence.routes.get(key)).take(MAX_BRIEFED_ROUTES);
            env.output.answer(caller.clone(), Answer::Routes(routes.cloned().collect()));
        }
        env.output.answer(caller, answer);
    }

    /// Gives the reason that the caller is to be told.
    fn note_fruitless(&mut self, inquiry: &Inquiry, evidence: &Evidence, env: &Env) -> Unavailable {
        let (Some(route), now) = (evidence.route_to(inquiry.key), env.now) else { return Unavailable::NoOwner };
        let fruitless =
            self.fruitless.entry(route).or_insert(Fruitless { first: inquiry.arrival, last: now, count: 0 });
        (fruitless.last, fruitless.count) = (now, fruitless.count.saturating_add(1));
        if fruitless.seems_lost(now) { Unavailable::Unreachable } else { Unavailable::NoOwner }
    }
}

/// What the node has heard of each shard's leader.
pub(super) struct Evidence<'a> {
    pub routes: &'a Routes,
    pub replicas: &'a Replicas,
    pub peers: &'a Peers,
    pub delay: &'a QueueingDelay,
}

impl Evidence<'_> {
    fn route_to(&self, key: Key) -> Option<(Key, RouteVersion)> {
        self.routes.get(key).map(|route| (route.marker.prefix.first(), route.version()))
    }

    /// What this node can say of the leader that `known` names, by what it has heard after `since`.
    fn answer(&self, key: Key, known: RouteVersion, since: Duration, env: &Env) -> Option<Answer> {
        let route = self.routes.get(key).filter(|route| route.version() >= known)?;
        if route.version() > known {
            return Some(Answer::Redirect(route.clone()));
        }
        let leader = &route.leader()?.addr;
        let consensus = self.replicas.of(route.marker.group).map(|replica| &replica.group.consensus);
        let is_heard = self.peers.last_heard(leader).is_some_and(|heard| heard > since);
        let leads = match consensus {
            Some(consensus) => consensus.leader() == Some(route.leader) && (is_heard || consensus.leads()),
            None => is_heard,
        };
        let (queueing, jitter) = match consensus {
            Some(consensus) if consensus.leads() => (self.delay.standing(), Duration::ZERO),
            _ => (self.peers.queueing_delay(leader), consensus.map_or(Duration::ZERO, |it| it.leader_jitter(env))),
        };
        let [queueing_ms, jitter_ms] = [queueing, jitter].map(|span| span.as_millis().try_into().unwrap_or(u16::MAX));
        leads.then_some(Answer::StillLeads { queueing_ms, jitter_ms })
    }
}
