//! Admits and dispatches what applications ask: payments, reads, openings, holds and freezes.

use ledger::{AccountId, Currency, GroupId, Payee, Query, Shard, Timestamp, Transfer, TransferId};
use wire::{Answer, DataOp, Denial, Op};

use super::{admission::Sender, dispatch::local_owner};
use crate::{
    Node,
    context::{Context, LongRead, PendingRequest, View, network},
    env::output::Caller,
    payments::claims::lacks_claim,
};

impl Node {
    pub(super) fn admit_data(&mut self, sender: Sender, op: DataOp) {
        let answer = match op {
            _ if let Some(problem) = problem(&op) => Answer::Invalid(problem.into()),
            _ if self.tokens.is_revoked(sender.token) => Answer::Denied(Denial::Revoked),
            _ if let Some(refusal) = self.refusal_by_expiry(sender.token) => refusal,
            DataOp::Routes => return self.cx.read_in_turn(sender.token, LongRead::View(sender.caller, View::Routes)),
            DataOp::Cluster => Answer::Cluster(self.cluster()),
            DataOp::WhoLeads { key, known } => {
                return self.with_inquiries(|it, evidence, env| it.take(sender.caller, key, known, evidence, env));
            }
            op => return self.open_request(sender, Op::Data(op)),
        };
        self.cx.env.output.answer(sender.caller, answer);
    }

    pub(super) fn dispatch_data(&mut self, mut request: PendingRequest) {
        if matches!(request.caller, Caller::Client(..))
            && request.op.payment().is_some_and(|(it, _)| it.from.is_register())
        {
            return self
                .cx
                .env
                .output
                .answer(request.caller, Answer::Invalid("that id is kept for the ledger, and pays nobody".into()));
        }
        self.refunds.share_progress(&mut request);
        if let Some(refusal) = self.refusal_by_token(&mut request) {
            return self.cx.env.output.answer(request.caller, refusal);
        }
        if request.unlogged_answer.is_some() {
            return self.answer_once_checked(request);
        }
        let group = match local_owner(&request, Shard::serves, &self.replicas, &self.cx) {
            Ok(group) => group,
            Err(diversion) => return self.divert(request, diversion),
        };
        let is_refund =
            request.refund().is_some_and(|(it, _)| group.shard.remembered_outcome(it.from, it.id).is_none());
        if let Some(query) = request.refund_mark().filter(|_| is_refund) {
            let mark = self.cx.search_ahead(query, request.findings().mark, request.token, &group.shard);
            request.findings.get_or_insert_default().mark = mark;
        }
        // A retry that the archive answers needs neither its payee nor the log, so a flood of them costs little.
        if let Some((Transfer { from: payer, id, .. }, _)) = request.op.payment()
            && (is_refund || is_late(&self.cx)(id))
            && request.rebuilt.is_none()
            && group.shard.needs_look_up(payer, id, request.absence)
        {
            self.refunds.look_up_ahead(&request, network!(self.cx));
            return self.cx.search(Query::Outcome { payer, id }, request, &group.shard);
        }
        match next_check(&request, &group.shard) {
            Some(Check::Account(account)) => self.payees.unchecked.push((account, request)),
            Some(Check::Original(refund, payment)) => {
                self.refunds.look_up_original(refund, payment, request, &mut self.cx.waits, network!(self.cx))
            }
            Some(Check::Pockets(payee)) => {
                self.refunds.look_up_pockets(payee, request, &mut self.cx.waits, network!(self.cx))
            }
            None if let Some((transfer, _)) = request.op.payment()
                && lacks_claim(transfer, &request, &group.shard, &self.cx.env)
                && let Some(leader) = self.replicas.of(group.id).and_then(|it| it.leader.as_ref())
                && !leader.awaits_operator(transfer, &group.shard) =>
            {
                self.claim_key(transfer, request, group.id, group.shard.horizon(transfer.from))
            }
            None => self.hand_to_leader(group.id, request),
        }
    }

    /// Claims a top-up's key, once no other cashier can have used it without a claim. `logged` is the horizon that its shard has.
    fn claim_key(&mut self, top_up: Transfer, request: PendingRequest, group: GroupId, logged: Option<Timestamp>) {
        let horizon = logged.or(self.unclaimed.horizon());
        if let (None, Some(horizon)) = (logged, horizon) {
            self.replicas.leading(group).0.log_horizon(horizon);
        }
        match self.unclaimed.clear(top_up, request, horizon, &mut self.cx.waits, network!(self.cx)) {
            Some(request) if request.unlogged_answer.is_some() => self.answer_once_checked(request),
            Some(request) => self.refunds.claim(top_up, request, &mut self.cx.waits, network!(self.cx)),
            None => {}
        }
    }
}

/// Tells whether an id is older than the retry window.
pub(super) fn is_late(cx: &Context) -> impl Fn(TransferId) -> bool + use<> {
    let window_began = cx.clock.time(cx.env.now).minus(cx.env.config.limits.retry_window);
    move |id| id.date() < window_began
}

/// Why the operation could never succeed.
fn problem(op: &DataOp) -> Option<&'static str> {
    match op.payment() {
        Some((transfer, terms)) => terms.validate(transfer).err().map(|invalid| invalid.0),
        None if let DataOp::Feed(query) | DataOp::RehearsalFeed(query) = op => {
            (!query.stretch.is_possible()).then_some("no cursor leads there")
        }
        None if let DataOp::MakePocket { account, .. } = op => account
            .serves_reserve()
            .then_some("a reserve has no pockets, nor has a cashier or any other account of the ledger's own"),
        None if let DataOp::Find(query) = op => query.validate().err().map(|invalid| invalid.0),
        None => op.opening().and_then(|(account, currency)| problem_of_opening(account, currency)),
    }
}

pub(super) fn problem_of_opening(account: AccountId, currency: Currency) -> Option<&'static str> {
    if account.is_loss() && account != AccountId::loss(currency) {
        return Some("that id is kept for another currency's loss account; choose another");
    }
    (account.is_reserve() || account.is_register()).then_some("that id is kept for a reserve; choose another")
}

/// What another shard may have to be asked before a request is proposed.
enum Check {
    /// A payee, or a currency's reserve.
    Account(AccountId),
    /// The payment that this refund names.
    Original(Transfer, TransferId),
    /// The pockets of this payee.
    Pockets(AccountId),
}

/// The request waits for one at a time: the payee, the payee of each fee, a refund's payment, and then the payee's pockets.
/// The ledger judges them in that order, so none is needed after a payee that is missing.
fn next_check(request: &PendingRequest, shard: &Shard) -> Option<Check> {
    let Some((transfer, terms)) = request.op.payment() else {
        let Op::Data(op) = &request.op else { return None };
        let (_, currency) = op.opening()?;
        return request.checked.is_none().then(|| Check::Account(AccountId::reserve(currency)));
    };
    if request.checked.is_none() && !shard.serves(transfer.to.key()) && !transfer.from.is_register() {
        return Some(Check::Account(transfer.to));
    }
    let findings = request.findings();
    let is_missing = |account: AccountId, finding: Option<&Payee>| match shard.serves(account.key()) {
        true => shard.currency_of(account).is_none(),
        false => finding == Some(&Payee::Missing),
    };
    let mut fees = terms.fees.iter().enumerate().take(findings.fee_payees.len() + 1);
    if !terms.is_empty() && is_missing(transfer.to, request.checked.as_ref())
        || fees.any(|(place, fee)| is_missing(fee.to, findings.fee_payees.get(place)))
    {
        return None;
    }
    let fee = terms.fees.get(findings.fee_payees.len()).map(|fee| Check::Account(fee.to));
    let original = terms.refund_of.filter(|_| findings.original.is_none());
    let needs_pockets = shard.needs_payees_pockets(transfer.from, terms)
        && findings.pockets().payee.is_none()
        && !shard.serves(transfer.to.key());
    let pockets = needs_pockets.then_some(Check::Pockets(transfer.to));
    let check = fee.or(original.map(|payment| Check::Original(transfer, payment))).or(pockets)?;
    // A repeat needs no more checks, and after one that went unanswered only a repeat can be applied.
    (!request.is_unanswered() && shard.is_new(transfer.from, transfer.id, request.absence)).then_some(check)
}
