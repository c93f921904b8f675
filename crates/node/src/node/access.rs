//! Sends a request through the [check of its token](crate::tokens::checks), if it needs one, and on to admission.

use ledger::Shard;
use wire::{AdminOp, Answer, DataOp, Denial, Op, TokenId, Unavailable};

use super::Node;
use crate::context::network;

impl Node {
    /// Whether this node may go by the tokens that it knows.
    pub fn is_enrolled(&self) -> bool {
        self.enrolment.is_enrolled()
    }

    /// Whether a quorum must be asked about this request's token. Any operation that has no key must, unless it is named here.
    pub(super) fn needs_token_check(&self, token: TokenId, op: &Op) -> bool {
        match op {
            _ if op.is_routine()
                || token == TokenId::NONE
                || !self.enrolment.has_credentials()
                || self.cluster().is_none() =>
            {
                false
            }
            // These are refused at once.
            _ if self.tokens.is_revoked(token) => false,
            Op::Admin(op) if op.is_trust() => false,
            Op::Data(DataOp::Cluster | DataOp::WhoLeads { .. }) => false,
            Op::Data(DataOp::Routes) => !self.is_enrolled(),
            // A token that revokes itself would be refused by each node that heard of that from its quorum.
            Op::Admin(op) if op.own_revocation(token).is_some_and(|(put, _)| self.tokens.get(put).is_some()) => false,
            // A leader acts on these, or tells a version, before it hears from its quorum.
            Op::Admin(AdminOp::AssignIf(..) | AdminOp::EditPolicyIf(..) | AdminOp::Upgrade(_)) => true,
            Op::Admin(AdminOp::NodeVersion(_) | AdminOp::ProbeEdit(..) | AdminOp::SetReplicasIf(..)) => true,
            _ => op.key().is_none(),
        }
    }

    /// The answer to a release or a capture of a hold that is above its token's largest amount, which only the shard can tell.
    pub(super) fn refusal_to_close_hold(&self, token: TokenId, op: &Op, shard: &Shard) -> Option<Answer> {
        let (account, id) = match *op {
            _ if token == TokenId::NONE || !self.enrolment.has_credentials() => return None,
            Op::Data(DataOp::ReleaseHold { account, id }) => (account, id),
            _ => op.payment().and_then(|(transfer, terms)| Some((transfer.from, terms.captures_hold()?)))?,
        };
        let hold = shard.open_holds(account).iter().find(|hold| hold.id == id)?;
        match self.tokens.max_amount(token) {
            Some(most) => (hold.amount > most).then_some(Answer::Denied(Denial::Forbidden)),
            None => Some(Answer::Retry(Unavailable::Crowded)),
        }
    }

    pub(super) fn check_tokens(&mut self) {
        let mut review = self.token_checks.review();
        while let Some((caller, request)) = self.token_checks.next_cleared(&mut review, &self.tokens, network!(self.cx))
        {
            self.admit_checked(caller, request);
        }
        self.token_checks.ask_voters(&self.replicas, network!(self.cx));
    }
}
