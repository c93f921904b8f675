//! Sends a request through the [check of its token](crate::tokens::checks), if it needs one, and on to admission.

use wire::{AdminOp, DataOp, Op, TokenId};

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

    pub(super) fn check_tokens(&mut self) {
        let mut review = self.token_checks.review();
        while let Some((caller, request)) = self.token_checks.next_cleared(&mut review, &self.tokens, network!(self.cx))
        {
            self.admit_checked(caller, request);
        }
        self.token_checks.ask_voters(&self.replicas, network!(self.cx));
    }
}
