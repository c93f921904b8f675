//! One call, and what has happened to it so far.

use std::{sync::Arc, time::Duration};

use types::{Key, Prefix};
use wire::{Addr, Claim, DataOp, Op, PeerOp, Relay, Request, Route, RouteVersion, TokenId, Unavailable};

use super::Work;
use crate::{Routes, Target, throttle::Queue};

pub(super) type RouteId = (Prefix, RouteVersion);

/// Out of `Calls::open` and without a timer while it is being worked on, until `park` puts it back.
pub(super) struct Call<T> {
    pub id: u64,
    /// Later calls have higher numbers. Their ids are in no order.
    pub number: u64,
    pub op: Op,
    pub token: TokenId,
    pub tag: T,
    pub target: Target,
    /// The key whose owner must answer, and the latest route that is known for it.
    pub key: Option<Key>,
    pub route: Option<Arc<Route>>,
    /// With no leader to ask: how many nodes have been tried in vain.
    pub turn: u16,
    pub may_relay: bool,
    pub attempts: u8,
    pub was_carried: bool,
    pub deadline: Duration,
    pub timer: Duration,
    /// None during a pause, and while a throttle holds it.
    pub attempt: Option<Attempt>,
    pub pauses: u8,
    /// Attempts that were given up unanswered, since the leader last changed.
    pub timeouts: u8,
    /// Why it was last refused.
    pub reason: Option<Unavailable>,
    /// The node that gave that reason and the call's queue there, if such calls queue apart from the rest.
    pub apart: Option<(Addr, Queue)>,
    /// Counts it among the calls that wait for a shard in trouble.
    pub stall: Option<Claim>,
}

pub(super) struct Attempt {
    pub node: Addr,
    pub sent: Duration,
    pub relay: Relay,
}

impl<T> Call<T> {
    pub fn new(id: u64, Work { op, token }: Work, target: Target, deadline: Duration, tag: T) -> Self {
        Call {
            id,
            number: 0,
            key: op.key().filter(|_| target == Target::Owner),
            route: None,
            turn: 0,
            target,
            op,
            token,
            tag,
            may_relay: true,
            attempts: 0,
            was_carried: false,
            deadline,
            timer: deadline,
            attempt: None,
            pauses: 0,
            timeouts: 0,
            reason: None,
            apart: None,
            stall: None,
        }
    }

    /// Takes up a later route, if there is one. Returns whether it names another leader.
    pub fn follow(&mut self, routes: &Routes) -> bool {
        let Some(route) = self.key.and_then(|key| routes.get(key)) else { return false };
        if self.route.as_ref().is_some_and(|followed| followed.version() >= route.version()) {
            return false;
        }
        let has_moved = self.leader() != route.leader().map(|leader| &leader.addr);
        self.route = Some(route.clone());
        if has_moved {
            self.timeouts = 0;
        }
        has_moved
    }

    pub fn leader(&self) -> Option<&Addr> {
        Some(&self.route.as_ref()?.leader()?.addr)
    }

    pub fn is_for(&self, leader: &Addr) -> bool {
        self.leader() == Some(leader)
    }

    /// None unless the call has a leader to go to.
    pub fn route_id(&self) -> Option<RouteId> {
        self.route.as_ref().filter(|route| route.leader().is_some()).map(|route| (route.marker.prefix, route.version()))
    }

    pub fn request(&self, relay: Relay) -> Request {
        Request { id: self.id, relay, token: self.token, op: self.op.clone() }
    }

    pub fn is_asking(&self, node: &Addr) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.node == *node)
    }

    pub fn is_with_gateway(&self) -> bool {
        self.attempt.as_ref().is_some_and(|attempt| attempt.relay == Relay::Gateway)
    }

    /// Whether its first attempt may go through a gateway.
    pub fn may_gather(&self) -> bool {
        self.may_relay && self.op.is_routine()
    }

    fn suits_any_replica(&self) -> bool {
        matches!(self.op, Op::Peer(PeerOp::CurrencyOf(_) | PeerOp::CurrenciesOf(_)))
    }

    /// Whether it is for whichever of a known shard's replicas answers first.
    pub fn may_hedge(&self) -> bool {
        self.suits_any_replica() && self.may_relay && self.leader().is_some()
    }

    /// Whether this refusal goes to the caller. A delivery's sender makes a smaller one, where a retry would be as large.
    pub fn ends_with(&self, reason: Unavailable) -> bool {
        reason == Unavailable::Crowded && matches!(self.op, Op::Peer(PeerOp::Deliver(_)))
    }

    pub fn queue_at(&self, node: &Addr) -> Queue {
        self.apart.as_ref().filter(|(refuser, _)| refuser == node).map_or(Queue::All(self.token), |(_, queue)| *queue)
    }

    /// The queue for the calls that are refused for this reason, if no other call is to wait behind them.
    pub fn queue_for(&self, reason: Unavailable, routes: &Routes) -> Option<Queue> {
        match reason {
            Unavailable::SearchesFull => Some(Queue::Searches(self.token)),
            Unavailable::Paused => Some(Queue::Paused(self.token, self.key.map(|key| routes.span_of(key)))),
            Unavailable::Unreachable => {
                Some(Queue::Unreachable(self.token, self.op.payment().map(|(it, _)| routes.span_of(it.to.key()))))
            }
            _ => None,
        }
    }

    /// Whether an idle node answers it at once. A split or a search takes its own time.
    pub fn is_prompt(&self) -> bool {
        matches!(
            self.op,
            Op::Data(
                DataOp::Pay(_)
                    | DataOp::PayWith(_)
                    | DataOp::Read(_)
                    | DataOp::Open { .. }
                    | DataOp::ProbeOpen { .. }
                    | DataOp::OpenAs { .. }
                    | DataOp::ProbeFrozen(_)
                    | DataOp::SetFrozen(_)
                    | DataOp::ReleaseHold { .. }
                    | DataOp::ReadHold { .. }
            ) | Op::Peer(PeerOp::Deliver(_))
        ) || self.suits_any_replica()
    }
}
