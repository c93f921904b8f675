//! Admits and dispatches what nodes ask of each other: payee checks, deliveries, handoffs, cuts and copies of orders.

use ledger::{Handoff, Shard};
use placement::params::HOME_TIMEOUT;
use routing::Target;
use wire::{Answer, Denial, Op, PeerOp, Relay, Unavailable};

use super::{
    admission::Sender,
    dispatch::{Diversion, local_owner},
};
use crate::{
    Node,
    context::{PENDING_TIMEOUT, PendingRequest, network},
    env::output::Caller,
    payments::payees::currencies_held_here,
};

impl Node {
    pub(super) fn admit_peer(&mut self, sender: Sender, op: PeerOp) {
        let answer = match op {
            PeerOp::Import { .. } => Answer::Invalid("the parcel has no checksum".into()),
            PeerOp::CheckedImport { parcel, checksum, .. } if ledger::digest(&parcel) != checksum => {
                Answer::Retry(Unavailable::NoOwner)
            }
            _ if matches!(sender.caller, Caller::Client(..)) => Answer::Invalid("only a node may ask that".into()),
            _ if self.tokens.is_revoked(sender.token) => Answer::Denied(Denial::Revoked),
            PeerOp::Capacity => return self.answer_survey(sender.caller, self.cx.env.now + HOME_TIMEOUT),
            PeerOp::GroupStatus(group) => self.group_status(group),
            PeerOp::Poll(poll) => return self.take_poll(sender.caller, poll),
            PeerOp::Keep(order) => return self.enrollers.keep(sender.caller, *order, network!(mut self.cx)),
            PeerOp::CurrencyOf(account) if let Some(currency) = currencies_held_here(&[account], &self.replicas)[0] => {
                Answer::Holds(currency)
            }
            PeerOp::CurrenciesOf(accounts) => {
                self.payees.answer_payee_check(&sender.caller, &accounts, &self.replicas, &self.cx.hints)
            }
            PeerOp::CheckedImport { handoff, parcel, is_sealed, .. } => {
                return self.open_request(sender, Op::Peer(PeerOp::Import { handoff, parcel, is_sealed }));
            }
            PeerOp::LogToken { ref token, .. } | PeerOp::ConfirmRevocation(ref token) if token.revoked => {
                self.tokens.learn(token.clone(), &mut self.cx.env);
                return self.open_request(sender, Op::Peer(op));
            }
            PeerOp::ConfirmRevocation(_) => Answer::Invalid("the token is not revoked".into()),
            op => return self.open_request(sender, Op::Peer(op)),
        };
        self.cx.env.output.answer(sender.caller, answer);
    }

    pub(super) fn dispatch_peer(&mut self, request: PendingRequest) {
        if let Op::Peer(PeerOp::Expect(handoff) | PeerOp::Import { handoff, .. }) = &request.op {
            return self.dispatch_to_receiver(**handoff, request);
        }
        if let Op::Peer(PeerOp::Census(prefix)) = request.op {
            return self.census.request(prefix, request.caller, request.claim, network!(self.cx));
        }
        if let Op::Peer(PeerOp::Release { .. } | PeerOp::LogToken { .. }) = request.op {
            return self.dispatch_order(request);
        }
        let group = match local_owner(&request, Shard::serves, &self.replicas, &self.cx) {
            Ok(group) => group.id,
            Err(diversion) => return self.divert(request, diversion),
        };
        match &request.op {
            Op::Peer(PeerOp::ConfirmRevocation(token)) => {
                self.revocations.take(token.fingerprint, request, &mut self.cx.env)
            }
            _ => self.hand_to_leader(group, request),
        }
    }

    /// Dispatches a step of a handoff by its group. A new group has no marker yet, so no route leads to it.
    fn dispatch_to_receiver(&mut self, handoff: Handoff, request: PendingRequest) {
        if let Some(route) = self.cx.hints.ending(handoff) {
            return self.cx.env.output.answer(request.caller, Answer::Routes(vec![route.clone()]));
        }
        let wait = Diversion::Await(Some(handoff.receiving_group()));
        let Some(replica) = self.replicas.of(handoff.receiving_group()) else { return self.divert(request, wait) };
        let consensus = &replica.group.consensus;
        // Do not forward to a silent leader. The call would outlast the election, and the range may be sealed all that
        // time.
        let leader = consensus.leader().filter(|&leader| consensus.silence(leader, &self.cx.env) < PENDING_TIMEOUT);
        let leader = leader.and_then(|leader| consensus.addr_of(leader));
        match leader.filter(|&addr| request.relay != Relay::No && *addr != self.cx.env.config.addr) {
            _ if replica.leader.is_some() => self.hand_to_leader(handoff.receiving_group(), request),
            Some(addr) => self.relay(with_checksum(request), Target::Node(addr.clone()), None),
            None => self.divert(request, wait),
        }
    }
}

/// Gives a parcel back the checksum that admission has taken off.
fn with_checksum(request: PendingRequest) -> PendingRequest {
    match request.op {
        Op::Peer(op) => PendingRequest { op: Op::Peer(op.with_checksum()), ..request },
        _ => request,
    }
}
