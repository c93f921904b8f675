//! Admits payments and new holds.
//!
//! **Invariant:** one rule admits every payment, whether it comes alone, in a bundle, or after a check of the clocks.

use ledger::{
    Absence, AccountId, Command, Instruction, Manner, Original, Payee, Query, Record, Shard, Terms, Told, Transfer,
};
use wire::{Answer, Format, Unavailable};

use super::room::{admit_lasting, outboxes};
use crate::{
    context::{Context, PendingRequest},
    group::Group,
    holds::{
        confirmations::is_ahead,
        counting::{Parts, Starts},
        overdue::{awaits_expiry, has_holds},
    },
    leader::Leader,
    payments::{
        claims::{is_claim, lacks_claim},
        proposals::Waiter,
        timeouts::FUTURE_TOLERANCE,
    },
    time::Members,
};

/// What a payment must wait for before it can be admitted.
enum Wait {
    /// Whether a hold is overdue must be judged by a reading of the clocks from after the request was sent.
    Turn,
    ClockCheck,
}

impl Leader {
    pub(super) fn take_payment(&mut self, request: PendingRequest, group: &Group, cx: &mut Context) {
        let (transfer, terms) = request.op.payment().expect("the request is not a payment");
        match self.wait_of(transfer, terms, cx.env.is_in_turn, group, cx) {
            Some(Wait::Turn) => cx.returned.push(request),
            Some(Wait::ClockCheck) => {
                self.confirmations.push(transfer.id, request, cx.hints.nodes().len(), &cx.clock, &mut cx.env)
            }
            None => self.propose_payment(request, None, group, cx),
        }
    }

    /// Queues the transfers and new holds that have waited for a check of the clocks.
    pub(in crate::leader) fn queue_confirmed(&mut self, group: &Group, cx: &mut Context) {
        let nodes = || {
            let members = group.consensus.roster().members().map(|member| member.addr.clone());
            members.chain(self.counting.timekeepers(&group.shard, cx.hints.nodes())).collect()
        };
        let checked = Vec::from_iter(std::iter::from_fn(|| self.confirmations.pop(nodes, &mut cx.clock, &mut cx.env)));
        let Some(since) = checked.iter().map(|it| it.since).max() else { return };
        let members = Members { nodes: cx.hints.nodes(), records: cx.hints.node_records() };
        let poll = cx.clock.poll_since(since, &members, &cx.env);
        let mut starts = Starts::new(&poll, cx.clock.has_read_store_after(since));
        for it in checked {
            self.propose_payment(it.request, Some(&mut starts), group, cx);
        }
    }

    /// Whether a transfer that has no terms can stay in its bundle, since it would be proposed at once, and as it is.
    #[inline]
    pub(super) fn is_plain(&mut self, transfer: Transfer, group: &Group, cx: &Context) -> bool {
        // Whether a hold defers a payment depends on the payer's others, so each of those must be queued before the next is judged.
        self.wait_of(transfer, Terms::NONE, false, group, cx).is_none()
            && self.admit(transfer, Terms::NONE, Absence::default(), group, cx).is_ok_and(|it| it.told.is_none())
    }

    /// Such a top-up claims no key, since its key may be a lost one that belongs to another payee.
    pub fn awaits_operator(&self, transfer: Transfer, shard: &Shard) -> bool {
        awaits_operator(transfer, Manner { told: self.told(transfer), ..Manner::default() }, shard)
    }

    pub fn log_horizon(&mut self, horizon: ledger::Timestamp) {
        self.proposals.push(Command::SetHorizon(horizon), Waiter::Nobody);
    }

    #[inline]
    fn told(&self, transfer: Transfer) -> Option<Told> {
        self.admitted.get(&(transfer.from, transfer.id)).map(|(told, _)| *told)
    }

    /// Whether a command that is queued or proposed may open a hold of this account.
    pub fn is_opening_hold(&mut self, account: AccountId) -> bool {
        self.proposals.unapplied(account).new_holds > 0
    }

    #[inline]
    fn wait_of(
        &self,
        transfer: Transfer,
        terms: &Terms,
        is_in_turn: bool,
        group: &Group,
        cx: &Context,
    ) -> Option<Wait> {
        if !is_in_turn && has_holds(transfer.from, &self.proposals, &group.shard) {
            return Some(Wait::Turn);
        }
        // The retry of a key that has had its wait would otherwise wait as long again.
        let is_new = || group.shard.remembered_outcome(transfer.from, transfer.id).is_none();
        (terms.opens_hold().is_some() || is_ahead(transfer.id, &cx.clock) && is_new()).then_some(Wait::ClockCheck)
    }

    /// One that opens a hold has waited for a check of the clocks, which gives the `starts`.
    fn propose_payment(
        &mut self,
        mut request: PendingRequest,
        starts: Option<&mut Starts>,
        group: &Group,
        cx: &mut Context,
    ) {
        if let Some(query @ Query::Outcome { payer, id }) = request.unchecked_hold()
            && group.shard.pause_defers_capture(payer, id)
            && let rebuilt @ Some(_) = rebuilt_debit(&request, &group.shard)
        {
            return cx.search(query, PendingRequest { rebuilt, ..request }, &group.shard);
        }
        if let Some((_, effects)) = request.op.payment().and_then(|(it, _)| self.admitted.get(&(it.from, it.id))) {
            request.findings.get_or_insert_default().learn_pockets(|it| it.told = effects.clone());
        }
        let (transfer, terms) = request.op.payment().expect("the request is not a payment");
        let command = self.admit(transfer, terms, request.absence, group, cx).and_then(|manner| {
            // It has been let through a pause, or the format has changed, since it was dispatched.
            if lacks_claim(transfer, &request, &group.shard, &cx.env) {
                return Err(Answer::Retry(Unavailable::Crowded));
            }
            let refunded_amount = match request.findings().original {
                Some(Original::Paid(amount)) => Some(amount),
                _ => None,
            };
            let traces_hold = terms.captures_hold().is_some();
            let traces_all = (traces_hold || !terms.caps().is_empty()) && cx.env.format >= Format::V7;
            let keeps_breakdown = manner.keeps_breakdown || traces_all || refunded_amount.is_some() || traces_hold;
            let has_found_hold = request.has_found_hold && manner.told.is_some();
            let tells_owed = terms.rules().up_to && !terms.caps().is_empty();
            let is_claim = is_claim(transfer, terms, &cx.env);
            let takes_back_shares = request.findings().has_shares_to_take_back(terms) && cx.env.format >= Format::V7;
            let mut manner = Manner {
                is_claim,
                takes_back_shares,
                tells_owed,
                refunded_amount,
                keeps_breakdown,
                has_found_hold,
                traces_hold,
                traces_all,
                owns_new_caps: traces_all && !terms.caps().is_empty(),
                ..manner
            };
            let (shard, proposals) = (&group.shard, &mut self.proposals);
            if terms.opens_hold().is_some() && shard.is_new(transfer.from, transfer.id, request.absence) {
                let starts = starts.expect("a hold has not waited for a check of the clocks");
                let members = &Members { nodes: cx.hints.nodes(), records: cx.hints.node_records() };
                let parts = &mut Parts { shard, proposals, members, env: &mut cx.env };
                let start = self.counting.start_hold(transfer, starts, &cx.clock, parts);
                manner.hold_limit = request.hold_limit;
                manner.hold_start = Some(start.ok_or(Answer::Retry(Unavailable::Crowded))?);
            }
            Ok(command_for(transfer, terms, manner, &request, shard)?.asked_by(request.token))
        });
        self.propose_or_answer(command, request, &mut cx.env);
    }

    /// The manner in which a transfer may be proposed now, or else its answer.
    #[inline]
    fn admit(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        absence: Absence,
        group: &Group,
        cx: &Context,
    ) -> Result<Manner, Answer> {
        // A key that an earlier version took still gets its first outcome.
        if let Err(invalid) = transfer.id.validate()
            && group.shard.is_new(transfer.from, transfer.id, absence)
        {
            return Err(Answer::Invalid(invalid.to_string()));
        }
        let told = self.told(transfer);
        let manner = Manner {
            keeps_breakdown: !terms.fees.is_empty(),
            told,
            keeps_expiry: told.is_some_and(|it| it.expires.is_some()) && cx.env.format >= Format::V7,
            is_first_funding: transfer.is_first_funding() && terms.is_empty() && told.is_none(),
            ..Manner::default()
        };
        self.reason_to_defer(transfer, terms, absence, manner, group, cx)
            .map_or(Ok(manner), |it| Err(Answer::Retry(it)))
    }

    /// Why a transfer must be tried again later. A repeat never must: it adds no receipt and no history.
    fn reason_to_defer(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        absence: Absence,
        manner: Manner,
        group: &Group,
        cx: &Context,
    ) -> Option<Unavailable> {
        let (shard, env) = (&group.shard, &cx.env);
        let cost = shard.cost_of_payment(transfer.from, terms);
        let others = terms.legs(transfer).map(|leg| leg.to.key());
        let others = others.filter(|&payee| !shard.serves(payee) && !transfer.from.is_register());
        let (date, latest) = (transfer.id.date().minus(FUTURE_TOLERANCE), cx.clock.latest_possible());
        let reason = if latest.is_some_and(|latest| date > latest) {
            Unavailable::FutureId
        } else if awaits_operator(transfer, manner, shard) {
            // Its token is not charged for this refusal, so it must cost no entry.
            Unavailable::Paused
        } else if cx.clock.is_tied() {
            Unavailable::Crowded
        } else if Some(date) > cx.clock.latest().or_else(|| cx.clock.kept()) || outlives_lease(transfer, cx) {
            // Only this key must wait. `NoOwner` would make its caller take the whole shard for down.
            Unavailable::Crowded
        } else if !shard.reinstates(transfer.from, manner)
            && awaits_expiry(transfer, terms, &mut self.proposals, shard, &cx.clock)
        {
            self.counting.hurry(transfer.from);
            Unavailable::Crowded
        } else if let Err(reason) = admit_lasting(cost, group, cx)
            .and_then(|()| self.receipts.admit(others, outboxes(group, cx), env))
            .and_then(|()| self.admit_records(cost, group, cx))
        {
            reason
        } else {
            return None;
        };
        shard.is_new(transfer.from, transfer.id, absence).then_some(reason)
    }
}

/// Whether its key is dated after the lease's end. A replacement holds back only earlier keys, and would judge this one afresh.
#[inline]
fn outlives_lease(transfer: Transfer, cx: &Context) -> bool {
    let left = cx.lease.dates_left();
    left < FUTURE_TOLERANCE && Some(transfer.id.date().minus(left)) > cx.clock.latest().or_else(|| cx.clock.kept())
}

/// Whether a pause or a restore keeps this transfer waiting, if it is new.
#[inline]
fn awaits_operator(transfer: Transfer, manner: Manner, shard: &Shard) -> bool {
    shard.pause_defers(transfer, manner) || shard.holds_back(transfer) && !shard.reinstates(transfer.from, manner)
}

/// The command for a transfer that has been admitted.
fn command_for(
    transfer: Transfer,
    terms: &Terms,
    manner: Manner,
    request: &PendingRequest,
    shard: &Shard,
) -> Result<Command, Answer> {
    // Only a repeat could be applied, so nothing else is worth an entry.
    if request.is_unanswered() && shard.is_new(transfer.from, transfer.id, request.absence) {
        return Err(Answer::Retry(Unavailable::Unreachable));
    }
    let instruction = Instruction { transfer, terms: terms.clone() };
    if terms.has_hidden_effects()
        && let Some(debit) = rebuilt_debit(request, shard)
    {
        return Ok(Command::CompleteRebuilt { instruction: instruction.into(), debit });
    }
    let (payee, findings) = (request.checked.unwrap_or(Payee::Unchecked), request.findings.as_deref().cloned());
    Ok(Command::pay_with(instruction, payee, request.absence, findings.unwrap_or_default(), manner))
}

/// The debit that a salvage has rebuilt under a payment's key.
fn rebuilt_debit(request: &PendingRequest, shard: &Shard) -> Option<Box<Record>> {
    let (Transfer { from, id, .. }, _) = request.op.payment()?;
    shard.remembered_outcome(from, id).filter(Record::is_rebuilt).map(Box::new).or_else(|| request.rebuilt.clone())
}
