//! Answers a caller that has had no word from a leader, and asks who leads now.
//!
//! **Invariant:** the answer rests on evidence. It is a later route, or else this node has heard from the leader since
//! the question came. Until there is either, the question is held, so the caller learns of an election as it ends.

use std::time::Duration;

use ledger::Key;
use wire::{Answer, Op, PeerMessage, Request, RouteVersion, Unavailable};

use crate::{Node, context::HOLD_TIMEOUT, env::output::Caller};

/// An [`Op::WhoLeads`] that waits for evidence.
pub(crate) struct Inquiry {
    caller: Caller,
    key: Key,
    known: RouteVersion,
    arrival: Duration,
}

impl Node {
    pub(crate) fn take_inquiry(&mut self, caller: Caller, key: Key, known: RouteVersion) {
        let now = self.cx.env.now;
        if let Some(answer) = self.answer_from_evidence(key, known, now) {
            return self.cx.env.output.answer(caller, answer);
        }
        if self.inquiries.len() >= self.cx.env.config.limits.open_requests {
            let answer = self.answer_from_evidence(key, known, now.saturating_sub(HOLD_TIMEOUT));
            return self.cx.env.output.answer(caller, answer.unwrap_or(Answer::Retry(Unavailable::Crowded)));
        }
        // A node with no replica of the shard gets no heartbeats, so it asks the leader for a sign of life.
        if let Some(route) = self.cx.hints.routes().get(key).filter(|route| route.version() == known)
            && let Some(leader) = route.leader().filter(|leader| leader.addr != self.cx.env.config.addr)
            && self.replicas.of(route.marker.group).is_none()
        {
            let request = Request::new(0, false, Op::WhoLeads { key, known });
            self.cx.env.output.send(&leader.addr, PeerMessage::Request(request));
        }
        self.inquiries.push(Inquiry { caller, key, known, arrival: now });
    }

    pub(crate) fn answer_inquiries(&mut self) {
        for inquiry in std::mem::take(&mut self.inquiries) {
            let has_expired = self.cx.env.now >= inquiry.arrival + HOLD_TIMEOUT;
            let answer = self.answer_from_evidence(inquiry.key, inquiry.known, inquiry.arrival);
            match answer.or(has_expired.then_some(Answer::Retry(Unavailable::NoOwner))) {
                Some(answer) => self.cx.env.output.answer(inquiry.caller, answer),
                None => self.inquiries.push(inquiry),
            }
        }
    }

    /// What this node can say of the leader that `known` names, by what it has heard after `since`.
    fn answer_from_evidence(&self, key: Key, known: RouteVersion, since: Duration) -> Option<Answer> {
        let route = self.cx.hints.routes().get(key).filter(|route| route.version() >= known)?;
        if route.version() > known {
            return Some(Answer::Redirect(route.clone()));
        }
        let (leader, env) = (&route.leader()?.addr, &self.cx.env);
        let consensus = self.replicas.of(route.marker.group).map(|replica| &replica.group.consensus);
        let is_heard = self.cx.peers.last_heard(leader).is_some_and(|heard| heard > since);
        let leads = match consensus {
            Some(consensus) => consensus.leader() == Some(route.leader) && (is_heard || consensus.leads()),
            None => is_heard,
        };
        let (queueing, jitter) = match consensus {
            Some(consensus) if consensus.leads() => (self.cx.delay.standing(), Duration::ZERO),
            _ => (self.cx.peers.queueing_delay(leader), consensus.map_or(Duration::ZERO, |it| it.leader_jitter(env))),
        };
        let [queueing_ms, jitter_ms] = [queueing, jitter].map(|span| span.as_millis().try_into().unwrap_or(u16::MAX));
        leads.then_some(Answer::StillLeads { queueing_ms, jitter_ms })
    }
}
