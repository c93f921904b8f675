//! A request's first stop. It is refused here, answered from what the node itself knows, or passed to `dispatch`.
//!
//! **Invariant:** a node holds a bounded number of requests, and one that it refuses has changed nothing.

use wire::{Answer, Op, Relay, Request, TokenId, Unavailable};

use crate::{
    Node,
    context::PendingRequest,
    env::output::Caller,
    node::{
        gate::{Need, State, need},
        timeouts::OVERLOAD_DURATION,
    },
};

/// Who has sent a request, and whether it may be passed on.
pub(super) struct Sender {
    pub caller: Caller,
    /// The node that let it in, at its HTTP port, may be one that a revocation did not reach. So every node checks it again.
    pub token: TokenId,
    pub relay: Relay,
}

impl Node {
    pub fn is_overloaded(&self) -> bool {
        self.cx.env.now < self.overloaded_until || self.cx.delay.is_congested()
    }

    /// Whether the driver should read more from its clients. A congested node first answers what it has committed.
    /// Requests that wait in their sockets meanwhile cost it nothing, where a refusal would cost as much as an answer.
    pub fn takes_requests(&self) -> bool {
        let mut led = self.replicas.values().filter(|replica| replica.leader.is_some());
        !self.cx.delay.is_congested() || led.all(|it| it.group.applied.index >= it.group.consensus.applicable())
    }

    /// The most clients' requests that the driver should deliver for this turn. The rest must wait for later turns.
    pub fn request_limit(&self) -> usize {
        self.cx.intake.limit()
    }

    pub(crate) fn admit(&mut self, caller: Caller, request: Request) {
        match self.needs_token_check(request.token, &request.op) {
            true if self.awaits_inheritance() => self.cx.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner)),
            true => self.token_checks.push(caller, request, &self.tokens, &mut self.cx.env),
            false => self.admit_checked(caller, request),
        }
    }

    /// Admits a request about whose token no quorum is left to ask.
    pub(crate) fn admit_checked(&mut self, caller: Caller, Request { relay, token, op, .. }: Request) {
        if self.state() == State::Joining && need(&op) != Need::Nothing {
            return self.cx.env.output.answer(caller, Answer::Retry(Unavailable::NoOwner));
        }
        let sender = Sender { caller, token, relay };
        match op {
            Op::Data(op) => self.admit_data(sender, op),
            Op::Admin(op) => self.admit_admin(sender, op),
            Op::Peer(op) => self.admit_peer(sender, op),
        }
    }

    /// Dispatches a valid request that the node does not answer at once, if there is room for it.
    pub(super) fn open_request(&mut self, Sender { caller, token, relay }: Sender, op: Op) {
        let (now, limit) = (self.cx.env.now, self.cx.env.config.limits.open_requests);
        let claim = match self.waiting.take_place(&caller, token, &op, limit) {
            Ok(claim) => claim,
            Err(reason) => {
                self.overloaded_until = now + OVERLOAD_DURATION;
                return self.cx.env.output.answer(caller, Answer::Retry(reason));
            }
        };
        self.waiting.open += 1;
        self.dispatch(PendingRequest::new(caller, token, claim, op, relay, now));
    }
}
