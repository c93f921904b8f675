//! Takes each request to the leader that can answer it, here or elsewhere.
//!
//! **Invariant:** nothing decided here is final. Dispatch goes by hints, and can only pass a request on, redirect
//! it, or say "try again". The owner checks for itself when it applies the entry. The one exception is a fact
//! that stays true once it is: the outcome that the archive holds for an id.

use std::sync::Arc;

use ledger::{GroupId, Key, Shard};
use routing::{Target, Work};
use wire::{Answer, Op, Relay, Role, Route, Unavailable};

use crate::{
    Node,
    context::{Context, PENDING_TIMEOUT, PendingRequest, RPC_TIMEOUT, RpcTag},
    flow::waits::Wait,
    group::Group,
    node::gate::{Need, need},
    replica::{Replica, set::Replicas},
    tokens::timeouts::CHECK_TIMEOUT,
};

/// What becomes of a request that no leader on this node can take.
pub(crate) enum Diversion {
    /// It waits for this shard to have a leader, or for any route.
    Await(Option<GroupId>),
    Relay(GroupId),
    Redirect(Arc<Route>),
    Retry(Unavailable),
}

/// The group that owns a request's key, if this node leads it and its shard can answer.
pub(crate) fn local_owner<'a>(
    request: &PendingRequest,
    can_answer: impl Fn(&Shard, Key) -> bool,
    replicas: &'a Replicas,
    cx: &Context,
) -> Result<&'a Group, Diversion> {
    let key = request.op.key().expect("a request with no key was dispatched");
    let route = cx.hints.routes().get(key).ok_or(Diversion::Await(None))?;
    let id = route.marker.group;
    let local = replicas.of(id);
    if let Some(Replica { leader: Some(leader), group, .. }) = local
        && can_answer(&group.shard, key)
    {
        return match leader.objection(group) {
            Some(reason) => Err(Diversion::Retry(reason)),
            None if !cx.lease.is_held() && need(&request.op) == Need::Lease => Err(Diversion::Await(Some(id))),
            None => Ok(group),
        };
    }
    let is_electing =
        local.is_some_and(|it| it.group.consensus.is_vouched() && it.group.consensus.role() == Role::Candidate);
    if is_electing || route.leader().is_none_or(|leader| leader.addr == cx.env.config.addr) {
        Err(Diversion::Await(Some(id)))
    } else if request.relay != Relay::No {
        Err(Diversion::Relay(id))
    } else {
        Err(Diversion::Redirect(Arc::clone(route)))
    }
}

impl Node {
    pub(crate) fn dispatch(&mut self, request: PendingRequest) {
        match &request.op {
            Op::Data(_) => self.dispatch_data(request),
            Op::Admin(op) => self.dispatch_admin(op.clone(), request),
            Op::Peer(_) => self.dispatch_peer(request),
        }
    }

    /// A request waits or is relayed only if not too many wait for its shard already.
    pub(crate) fn divert(&mut self, mut request: PendingRequest, diversion: Diversion) {
        let answer = match diversion {
            Diversion::Await(shard) => match self.cx.wait_for(shard) {
                Some(wait) => {
                    // It may end in a redirect.
                    _ = request.relay == Relay::No && self.may_redirect(&mut request);
                    return self.waiting.requests.push((request, Some(wait)));
                }
                None => Answer::Retry(Unavailable::NoOwner),
            },
            Diversion::Relay(shard) => match self.cx.wait_for(Some(shard)) {
                Some(wait) => return self.relay(request, Target::Owner, Some(wait)),
                None => Answer::Retry(Unavailable::Crowded),
            },
            Diversion::Redirect(_) if !self.may_redirect(&mut request) => return self.await_check(request),
            Diversion::Redirect(route) => Answer::Redirect(route),
            Diversion::Retry(reason) => Answer::Retry(reason),
        };
        self.cx.env.output.answer(request.caller, answer);
    }

    pub(crate) fn await_check(&mut self, request: PendingRequest) {
        self.waiting.awaits_token_check = true;
        self.waiting.requests.push((request, None));
    }

    pub(super) fn hand_to_leader(&mut self, group: GroupId, request: PendingRequest) {
        let (leader, group) = self.replicas.leading(group);
        leader.take(request, group, &mut self.cx);
    }

    pub(super) fn relay(&mut self, request: PendingRequest, target: Target, wait: Option<Wait>) {
        self.waiting.relayed += 1;
        let cx = &mut self.cx;
        let is_gathered = request.relay == Relay::Gateway && request.op.is_routine();
        let (work, deadline) = (Work { op: request.op, token: request.token }, cx.env.now + RPC_TIMEOUT);
        let tag = RpcTag::Relay { caller: request.caller, is_gathered, _claim: request.claim, _wait: wait };
        let id = cx.calls.start_direct(cx.env.now, cx.hints.routes(), work, target, deadline, tag);
        if is_gathered {
            cx.overlay.carry(id);
        }
    }

    pub(crate) fn retry_waiting(&mut self) {
        let requests = Vec::from_iter(self.waiting.requests.drain(..).map(|(request, _)| request));
        requests.into_iter().for_each(|request| self.dispatch(request));
    }

    /// Dispatches the requests that replicas have handed back. It runs at the end of each turn, so it also recounts the
    /// open requests.
    pub(crate) fn dispatch_returned(&mut self) {
        self.cx.returned.append(&mut self.cx.archive.resumed);
        for request in std::mem::take(&mut self.cx.returned) {
            self.dispatch(request);
            self.cx.env.wake_by(self.cx.env.now);
        }
        let leaders = self.replicas.values().filter_map(|replica| replica.leader.as_ref());
        let with_leaders: usize = leaders.map(|leader| leader.open_requests()).sum();
        let with_payees = self.payees.open_requests() + self.refunds.open_requests() + self.unclaimed.open_requests();
        self.waiting.open =
            with_leaders + self.cx.readers.len() + with_payees + self.waiting.requests.len() + self.waiting.relayed;
    }

    /// A replica that has just won its election serves after one more round trip, so its requests are held twice as long.
    /// A redirect waits as long as its check may take.
    pub(crate) fn expire_waiting(&mut self) {
        let (now, routes) = (self.cx.env.now, self.cx.hints.routes());
        let has_just_won = |key| {
            let local = routes.get(key).and_then(|route| self.replicas.of(route.marker.group));
            local.is_some_and(|replica| replica.group.consensus.leads() && replica.leader.is_none())
        };
        let has_expired = |(request, shard): &mut (PendingRequest, Option<Wait>)| {
            if shard.is_none() && request.ticket.is_some() {
                return request.deadline + CHECK_TIMEOUT <= now;
            }
            request.deadline + PENDING_TIMEOUT <= now
                || request.deadline <= now && !request.op.key().is_some_and(has_just_won)
        };
        for (request, _) in self.waiting.requests.extract_if(.., has_expired) {
            self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::NoOwner));
        }
    }
}
