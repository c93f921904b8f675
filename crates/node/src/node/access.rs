//! Sends a request through the [check of its token](crate::tokens::checks), if it needs one, and on to admission.

use ledger::{Amount, Timestamp};
use wire::{AdminOp, Answer, DataOp, Denial, Op, Origin, TokenId, Unavailable};

use super::Node;
use crate::{
    context::{PendingRequest, network},
    env::wal::Record,
};

/// A request that was let in may have been proposed once already, so a revoked token is denied only at its next attempt.
const AGAIN: Answer = Answer::Retry(Unavailable::Crowded);

impl Node {
    /// Whether this node may go by the tokens that it knows.
    pub fn is_enrolled(&self) -> bool {
        self.enrolment.is_enrolled()
    }

    /// The time by which tokens have expired: the date that this node would give an entry, or else the last on which the clocks agreed.
    /// It is never before the time by which they have lapsed.
    pub fn time_for_tokens(&self) -> Timestamp {
        self.cx.clock.date(self.cx.env.now).or(self.cx.clock.agreed()).max(self.tokens.lapsed()).unwrap_or_default()
    }

    /// The answer to a token that has expired, or may have. A node's own clock, unchecked, can only make its caller try again.
    pub(super) fn refusal_by_expiry(&self, token: TokenId) -> Option<Answer> {
        // The node that has let it in may have missed the lapse, and have a slow clock.
        if self.tokens.may_have_lapsed(token) {
            return Some(Answer::Retry(Unavailable::NoOwner));
        }
        let (expiry, clock) = (self.tokens.expiry(token)?, &self.cx.clock);
        if expiry <= self.time_for_tokens() {
            return Some(Answer::Denied(Denial::Expired));
        }
        let is_in_doubt = clock.date(self.cx.env.now).is_none() && expiry <= clock.passed().max(clock.wall());
        is_in_doubt.then_some(Answer::Retry(Unavailable::NoOwner))
    }

    /// Whether this caller may see and change tokens now.
    pub(super) fn may_handle_tokens(&self, caller: TokenId) -> bool {
        self.is_enrolled() && (caller == TokenId::NONE || !self.awaits_inheritance())
    }

    /// A restored cluster gets the last revocations of the one that it replaces with its first lease. Until then it takes no token.
    pub(super) fn awaits_inheritance(&self) -> bool {
        !self.tokens.has_inherited && self.cx.env.cluster_config.is_some_and(|it| it.origin != Origin::Empty)
    }

    /// Logs that first lease, so that a later run takes tokens though the fence is away.
    pub(super) fn note_inheritance(&mut self) {
        if self.awaits_inheritance() && self.cx.lease.is_held() {
            self.tokens.has_inherited = true;
            self.cx.env.wal.append(&Record::Inherited);
        }
    }

    /// Whether this request's caller may be told where a shard is. If not, a check of its token is under way.
    pub(super) fn may_redirect(&mut self, request: &mut PendingRequest) -> bool {
        self.has_passed_check(request.caller.token(), request)
    }

    /// Gives an answer that has gone through no log, once a quorum has been asked about its token.
    pub(super) fn answer_once_checked(&mut self, mut request: PendingRequest) {
        if self.has_passed_check(request.token, &mut request) {
            let answer = request.unlogged_answer.expect("the request has no answer");
            return self.cx.env.output.answer(request.caller, *answer);
        }
        self.await_check(request);
    }

    fn has_passed_check(&mut self, token: TokenId, request: &mut PendingRequest) -> bool {
        if token == TokenId::NONE || !self.enrolment.has_credentials() {
            return true;
        }
        let ticket = *request.ticket.get_or_insert_with(|| self.token_checks.ticket(&self.tokens, &mut self.cx.env));
        ticket <= self.token_checks.passed() && !self.tokens.is_revoked(token) && !self.awaits_inheritance()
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
            Op::Data(DataOp::Cluster) => false,
            Op::Data(DataOp::Routes | DataOp::WhoLeads { .. } | DataOp::ProbeFrozen(_)) => true,
            // A token that revokes itself would be refused by each node that heard of that from its quorum.
            Op::Admin(op) if op.own_revocation(token).is_some_and(|(put, _)| self.tokens.get(put).is_some()) => false,
            // A leader acts on these, or tells a version, before it hears from its quorum.
            Op::Admin(AdminOp::AssignIf(..) | AdminOp::EditPolicyIf(..) | AdminOp::Upgrade(_)) => true,
            Op::Admin(AdminOp::NodeVersion(_) | AdminOp::ProbeEdit(..) | AdminOp::SetReplicasIf(..)) => true,
            _ => op.key().is_none(),
        }
    }

    /// What no port can judge, and what must hold when a request reaches its leader, however long it has waited. Its token may have been
    /// revoked since. Or it may release, capture or replace a hold that is above its token's largest amount. A hold that it opens gets its limit here.
    pub(super) fn refusal_by_token(&mut self, request: &mut PendingRequest) -> Option<Answer> {
        let PendingRequest { token, ref op, absence, .. } = *request;
        let opening = op.payment().filter(|(_, terms)| terms.opens_hold().is_some());
        let (account, id) = match *op {
            _ if token == TokenId::NONE || !self.enrolment.has_credentials() => return None,
            _ if self.tokens.is_revoked(token) => return Some(AGAIN),
            Op::Data(DataOp::ReleaseHold { account, id }) => (account, id),
            _ => op.payment().and_then(|(it, terms)| Some((it.from, terms.uses_hold().or(opening.map(|_| it.id))?)))?,
        };
        let group = self.cx.hints.owner(account.key())?;
        self.replicas.of(group)?.leader.as_ref()?;
        let (leader, group) = self.replicas.leading(group);
        let is_rebuilt = |key| {
            request.rebuilt.is_some() || group.shard.remembered_outcome(account, key).is_some_and(|it| it.is_rebuilt())
        };
        let is_plain_repeat = |key| !group.shard.is_new(account, key, absence) && !is_rebuilt(key);
        request.hold_limit = opening.and_then(|_| self.tokens.hold_limit(token));
        if opening.is_some_and(|(_, terms)| terms.uses_hold().is_none()) {
            return (self.tokens.max_amount(token).is_none() && group.shard.is_new(account, id, absence))
                .then_some(AGAIN);
        }
        match (group.shard.open_holds(account).iter().find(|hold| hold.id == id), self.tokens.max_amount(token)) {
            (_, Some(Amount::MAX)) => None,
            // A repeat is owed its first outcome, and closes nothing unless its debit was rebuilt. A key that must be looked up
            // comes here again.
            _ if op.payment().is_some_and(|(it, _)| is_plain_repeat(it.id)) => None,
            (Some(hold), Some(most)) => (hold.amount > most).then_some(Answer::Denied(Denial::Forbidden)),
            (Some(_), None) => Some(AGAIN),
            (None, _) => leader.is_opening_hold(account).then_some(AGAIN),
        }
    }

    pub(super) fn check_tokens(&mut self) {
        self.note_inheritance();
        let passed = self.token_checks.passed();
        let mut review = self.token_checks.review();
        while let Some((caller, request)) =
            self.token_checks.next_cleared(&mut review, &mut self.tokens, network!(self.cx))
        {
            self.admit_checked(caller, request);
        }
        if passed < self.token_checks.passed() && std::mem::take(&mut self.waiting.awaits_token_check) {
            self.retry_waiting();
            self.cx.env.wake_by(self.cx.env.now);
        }
        self.token_checks.ask_voters(&self.replicas, network!(self.cx));
    }
}
