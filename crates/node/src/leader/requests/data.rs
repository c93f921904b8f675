//! Takes what applications ask: payments, reads, openings, holds and freezes.

use std::cell::LazyCell;

use ledger::{
    Absence, AccountId, Command, Instruction, Manner, Payee, Record, Shard, Terms, Transfer, Want, max_records_of,
};
use wire::{Answer, DataOp, Format, Op, Unavailable};

use crate::{
    context::{Context, LongRead, PendingRequest},
    group::Group,
    holds::{
        confirmations::is_ahead,
        expiry::{awaits_expiry, has_holds},
    },
    leader::Leader,
    payments::{
        bundle::{Bundle, Read, Write},
        timeouts::FUTURE_TOLERANCE,
    },
};

/// Freezes and thaws go on until the shard holds this many budgets of unarchived records, which is one more than credits may fill.
const MAX_BUDGETS_FOR_FREEZES: u64 = 3;

impl Leader {
    pub(super) fn take_data(&mut self, request: PendingRequest, group: &Group, cx: &mut Context) {
        let Op::Data(op) = &request.op else { unreachable!("the request is not an application's") };
        let shard = &group.shard;
        // Whether a hold is overdue must be judged by a reading of the clocks from after the request was sent.
        if !cx.env.is_in_turn && op.payment().is_some_and(|(it, _)| has_holds(it.from, &self.proposals, shard)) {
            return cx.returned.push(request);
        }
        if let Some((transfer, terms)) = op.payment()
            && (terms.opens_hold().is_some() || is_ahead(transfer.id, &cx.clock))
        {
            return self.confirmations.push(transfer.id, request, cx.hints.nodes().len(), &cx.clock, &mut cx.env);
        }
        let command = match *op {
            DataOp::Pay(transfer) => self.pay(transfer, Terms::NONE, &request, group, cx),
            DataOp::PayWith(ref it) => self.pay(it.transfer, &it.terms, &request, group, cx),
            DataOp::AwaitCredit { payee, receipt } if shard.is_credited(payee, receipt) => Err(Answer::Done),
            DataOp::AwaitCredit { payee, receipt } => {
                self.reminders.push(payee, receipt);
                return self.awaiting_credit.push(request);
            }
            DataOp::Read(account) | DataOp::ReadHold { account, .. } => return self.read(account, request),
            DataOp::Search(query) => return self.read(query.account(), request),
            DataOp::Feed(ref query) => {
                return match query.want {
                    // Past events cannot change, but a leader that has been deposed may have missed the token's revocation.
                    Want::Present | Want::Events { .. } => self.proposals.read(None, request),
                    Want::News => self.watchers.push(request, shard, &mut cx.env),
                    Want::Window => cx.read_in_turn(request.token, LongRead::Feed(group.id, Box::new(request))),
                };
            }
            DataOp::Open { account, currency } => {
                self.admit_opening(account, &request, group, cx).map(|()| Command::Open { account, currency })
            }
            DataOp::ProbeOpen { account, currency } => may_open(account, &request, group, cx)
                .and_then(|()| probe(account, Command::Open { account, currency }, shard)),
            DataOp::OpenAs { account, currency, opener } => {
                self.admit_opening(account, &request, group, cx).map(|()| Command::OpenAs { account, currency, opener })
            }
            DataOp::Issue { currency, supply } => Ok(Command::Issue { currency, supply }),
            DataOp::ProbeIssue { currency, supply } => {
                probe(AccountId::reserve(currency), Command::Issue { currency, supply }, shard)
            }
            DataOp::IssueAs { currency, supply, opener } => Ok(Command::IssueAs { currency, supply, opener }),
            DataOp::ClearCap(ref order) => Ok(Command::ClearCap(order.clone())),
            DataOp::ReleaseHold { account, id } => Ok(Command::ReleaseHold { account, id }),
            DataOp::SetFrozen(_)
                if shard.served_unarchived() / MAX_BUDGETS_FOR_FREEZES >= cx.env.config.limits.unarchived_records =>
            {
                Err(Answer::Retry(Unavailable::ArchiveBehind))
            }
            DataOp::SetFrozen(change) => Ok(Command::SetFrozen(change)),
            DataOp::ProbeFrozen(probe) => match shard.account(probe.account) {
                // Versions only rise, so that the account has reached this one stays true.
                Ok(Some(account)) if account.version >= probe.version => Err(Answer::OtherVersion(account.version)),
                _ => Ok(Command::SetFrozen(probe.as_change())),
            },
            DataOp::Routes | DataOp::WhoLeads { .. } | DataOp::Cluster => {
                unreachable!("a leader was given a request that the node itself should have answered")
            }
        };
        self.propose_or_answer(command, request, &mut cx.env);
    }

    /// Whether a command that is queued or proposed may open a hold of this account.
    pub fn is_opening_hold(&mut self, account: AccountId) -> bool {
        self.proposals.unapplied(account).new_holds > 0
    }

    /// Queues the transfers and new holds that have waited for a check of the clocks.
    pub(in crate::leader) fn queue_confirmed(&mut self, group: &Group, cx: &mut Context) {
        while let Some((request, is_confirmed)) = self.confirmations.pop(&mut cx.clock, &mut cx.env) {
            let (transfer, terms) = request.op.payment().expect("an opening is not a payment");
            let command = self.pay(transfer, terms, &request, group, cx).map(|command| match command {
                Command::PayWith { instruction, absence, .. } if !is_confirmed && terms.opens_hold().is_some() => {
                    Command::OpenTimedHold { instruction, absence }
                }
                Command::PayAs { instruction, payee, absence, findings, manner } => {
                    let manner = Manner { is_timed_hold: !is_confirmed, ..manner };
                    Command::PayAs { instruction, payee, absence, findings, manner }
                }
                command => command,
            });
            self.propose_or_answer(command, request, &mut cx.env);
        }
    }

    /// A new account adds a record, so it waits for the archive as a transfer does.
    fn admit_opening(
        &mut self,
        account: AccountId,
        request: &PendingRequest,
        group: &Group,
        cx: &Context,
    ) -> Result<(), Answer> {
        may_open(account, request, group, cx)?;
        let has_room = self.archiving.admits(1, group, &cx.archive, &cx.quotas, &cx.env)
            || group.shard.currency_of(account).is_some();
        has_room.then_some(()).ok_or(Answer::Retry(Unavailable::ArchiveBehind))
    }

    /// Queues the calls that need nothing but an entry, and adds the others to `singles`.
    pub fn take_writes(
        &mut self,
        mut writes: Bundle<Write>,
        singles: &mut Vec<PendingRequest>,
        group: &Group,
        cx: &Context,
    ) {
        let has_memory = LazyCell::new(|| has_memory(group, cx));
        writes.retain(singles, |write| match *write {
            // Whether a hold defers a payment depends on the payer's others, so each of those must be queued before the next is judged.
            Write::Pay { transfer, .. } => {
                !has_holds(transfer.from, &self.proposals, &group.shard)
                    && transfer.id.validate().is_ok()
                    && !is_ahead(transfer.id, &cx.clock)
                    && !transfer.is_first_funding()
                    && self.admitted.is_empty()
                    && self
                        .reason_to_defer(transfer, Terms::NONE, Absence::default(), Manner::default(), group, cx)
                        .is_none()
            }
            Write::Open { .. } => *has_memory && self.archiving.admits(1, group, &cx.archive, &cx.quotas, &cx.env),
        });
        self.proposals.push_writes(writes);
    }

    pub fn take_reads(&mut self, reads: Bundle<Read>) {
        for call in &reads.calls {
            self.placement.count_read(call.ask.0.key(), &reads.origin.caller(call));
        }
        self.proposals.push_reads(reads);
    }

    fn pay(
        &mut self,
        transfer: Transfer,
        terms: &Terms,
        request: &PendingRequest,
        group: &Group,
        cx: &Context,
    ) -> Result<Command, Answer> {
        let (payee, absence) = (request.checked.unwrap_or(Payee::Unchecked), request.absence);
        let is_new = || group.shard.is_new(transfer.from, transfer.id, absence);
        // A key that an earlier version took still gets its first outcome.
        if let Err(invalid) = transfer.id.validate()
            && is_new()
        {
            return Err(Answer::Invalid(invalid.to_string()));
        }
        // Only a repeat could be applied, so nothing else is worth an entry.
        if request.is_unanswered() && is_new() {
            return Err(Answer::Retry(Unavailable::Unreachable));
        }
        let manner = Manner {
            keeps_breakdown: !terms.fees.is_empty() && cx.env.format >= Format::V5,
            passes_pause: self.admitted.contains(&(transfer.from, transfer.id)),
            ..Manner::default()
        };
        if let Some(reason) = self.reason_to_defer(transfer, terms, absence, manner, group, cx) {
            return Err(Answer::Retry(reason));
        }
        if matches!(request.op, Op::Data(DataOp::Pay(_))) && manner == Manner::default() {
            return Ok(match transfer.is_first_funding() && cx.env.format >= Format::V5 {
                true => Command::Fund { transfer: transfer.into(), payee, absence },
                false => Command::Pay { transfer, payee, absence },
            });
        }
        let instruction = Box::new(Instruction { transfer, terms: terms.clone() });
        if terms.has_hidden_effects() && cx.env.format >= Format::V5 {
            let remembered = group.shard.remembered_outcome(transfer.from, transfer.id).filter(Record::is_rebuilt);
            if let Some(debit) = remembered.map(Box::new).or_else(|| request.rebuilt.clone()) {
                return Ok(Command::CompleteRebuilt { instruction, debit });
            }
        }
        let findings = request.findings.clone().unwrap_or_default();
        Ok(match manner == Manner::default() {
            true => Command::PayWith { instruction, payee, absence, findings },
            false => Command::PayAs { instruction, payee, absence, findings, manner },
        })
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
        let others = terms.legs(transfer).map(|leg| leg.to.key()).filter(|&payee| !shard.serves(payee));
        let (date, latest) = (transfer.id.date().minus(FUTURE_TOLERANCE), cx.clock.latest_possible());
        let reason = if latest.is_some_and(|latest| date > latest) {
            Unavailable::FutureId
        } else if shard.pause_defers(transfer.from.key(), terms, manner) {
            // Its token is not charged for this refusal, so it must cost no entry.
            Unavailable::Paused
        } else if cx.clock.is_tied() {
            Unavailable::Crowded
        } else if Some(date) > cx.clock.latest().or_else(|| cx.clock.kept()) {
            // Only this key must wait. `NoOwner` would make its caller take the whole shard for down.
            Unavailable::Crowded
        } else if awaits_expiry(transfer, terms, &mut self.proposals, shard, &cx.clock) {
            Unavailable::Crowded
        } else if takes_memory(transfer.from, terms, shard) && !has_memory(group, cx) {
            Unavailable::OutOfMemory
        } else if let Err(reason) = self.receipts.admit(others, shard.receipts(), env) {
            reason
        } else if !self.archiving.admits(max_records_of(terms), group, &cx.archive, &cx.quotas, env) {
            Unavailable::ArchiveBehind
        } else {
            return None;
        };
        shard.is_new(transfer.from, transfer.id, absence).then_some(reason)
    }
}

fn may_open(account: AccountId, request: &PendingRequest, group: &Group, cx: &Context) -> Result<(), Answer> {
    match request.checked {
        // Opening an account again takes no memory.
        Some(Payee::Holds(_)) if !has_memory(group, cx) && group.shard.currency_of(account).is_none() => {
            Err(Answer::Retry(Unavailable::OutOfMemory))
        }
        Some(Payee::Holds(_)) => Ok(()),
        Some(Payee::Missing) => Err(Answer::UnknownCurrency),
        Some(Payee::Unchecked) | None => Err(Answer::Retry(Unavailable::Unreachable)),
    }
}

/// Whether the transfer opens a hold, or is the payer's first under a cap's name.
#[inline]
fn takes_memory(payer: AccountId, terms: &Terms, shard: &Shard) -> bool {
    terms.opens_hold().is_some() || terms.rules().cap.as_ref().is_some_and(|cap| !shard.has_cap(payer, &cap.name))
}

/// Whether the shard may open another account or hold. A follower must apply whatever is committed, so the leader refuses for it.
fn has_memory(group: &Group, cx: &Context) -> bool {
    let roster = group.consensus.roster();
    !cx.quotas.restraint(roster).refuses_accounts && !roster.members().any(|member| cx.is_out_of_memory(&member.addr))
}

/// Keeps a probe out of the log unless its account exists, so that it creates nothing. `NotOpen` may be stale, since it only
/// tells the caller to go on.
fn probe(account: AccountId, opening: Command, shard: &Shard) -> Result<Command, Answer> {
    match shard.currency_of(account) {
        Some(_) => Ok(opening),
        None => Err(Answer::NotOpen { since: Some(shard.opener_count(account.key())) }),
    }
}
