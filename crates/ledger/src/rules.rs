//! Applies a transfer that has [`Rules`].
//!
//! **Invariant:** the rules are judged, the payer is debited, and its caps, marks and closure are changed, all in one step of
//! the payer's own log. What they made of the transfer is in its record, so a retry is never judged again. No rule bears on a
//! credit, so no receipt is ever refused.

use crate::{
    Amount, Applied, ClearCap, Effects, Fact, Findings, HoldEnd, Instruction, Outcome, PocketName, Record, Refusal,
    Rejection, Rules, Ruling, Shares, Terms, Transfer, TransferId,
    books::Books,
    pockets::{self, draw_of},
    spending::{judge_spending, spendable},
    store::{Caps, Found, Restrictions, StoredRecord},
};

impl Books<'_> {
    /// The transfer must be new, and all its accounts must fit. `payee` is its own payee, if that is served here.
    #[inline(never)]
    pub(crate) fn pay_by_rules(
        &mut self,
        payer: &Found,
        payee: Option<Found>,
        transfer: Transfer,
        terms: &Terms,
        findings: &Findings,
    ) -> Result<Applied, Refusal> {
        if let Some(lifetime) = terms.opens_hold() {
            return self.hold_by_rules(payer, transfer, terms, lifetime);
        }
        let refunded = match self.lacking_pocket(payer, payee, terms, findings)? {
            Some(rejection) => Err(rejection),
            None => self.judge_refund(payer, transfer, terms, findings)?,
        };
        let judged = match refunded {
            Ok(before) => {
                let (draw, balance) = (draw_of(terms, findings), payer.account.balance);
                let judge = |restrictions: &_| {
                    let (amount, owed) = self.amount_to_pay(payer, restrictions, transfer.amount, terms, &draw)?;
                    let (amount, owed, back) = match amount {
                        Some(due) if self.manner.takes_back_shares => {
                            let credited = &findings.pockets().refunded.credited;
                            let back =
                                pockets::taken_back(balance, restrictions, credited, due.get(), before.refundable);
                            let paid =
                                Amount::try_from(back.total()).ok().filter(|&it| it == due || terms.rules().up_to);
                            let paid =
                                paid.ok_or(Rejection::FundsHeld { sequence: payer.account.sequence, balance })?;
                            (Some(paid), owed + if self.manner.tells_owed { due.get() - paid.get() } else { 0 }, back)
                        }
                        _ => (amount, owed, Shares::NONE),
                    };
                    let effects = amount.map(|paid| {
                        let drawn = pockets::take(balance, restrictions, terms.total(paid), terms, &draw, &back);
                        let credited = pockets::landing(terms, findings, &drawn, paid.get(), before.refundable);
                        let excess = pockets::excess(restrictions, terms, &draw, &drawn);
                        Effects { drawn, credited, owed, still_held: still_held(restrictions, terms, paid), excess }
                    });
                    Ok((before, amount.zip(effects)))
                };
                self.judge_unless_overdue(&self.standing(payer, terms, findings), judge)?
            }
            Err(rejection) => Err(rejection),
        };
        match judged {
            Err(rejection) => Ok(Applied::Paid { outcome: self.reject(transfer, terms, rejection)?, replayed: false }),
            Ok((before, amount)) => self.pay_as_ruled(payer, payee, transfer, terms, before, amount),
        }
    }

    /// Pays this `amount` of the transfer's, with those effects. `before` is how the refunds of its payment stood, if it is a refund.
    pub(crate) fn pay_as_ruled(
        &mut self,
        payer: &Found,
        payee: Option<Found>,
        transfer: Transfer,
        terms: &Terms,
        before: Ruling,
        amount: Option<(Amount, Effects)>,
    ) -> Result<Applied, Refusal> {
        let Some((amount, effects)) = amount else {
            return Ok(Applied::Paid { outcome: self.sweep_nothing(payer, transfer, terms), replayed: false });
        };
        let mut ruling = Ruling { unpaid: transfer.amount.get() - amount.get(), ..Ruling::NONE };
        if terms.rules().partial {
            (ruling.refundable, ruling.refunds) = (before.refundable - amount.get(), before.refunds + 1);
        }
        let terms = terms.ruled(ruling).with_effects(effects);
        let outcome = self.debit(payer, payee, Transfer { amount, ..transfer }, &terms)?;
        Ok(Applied::paid(outcome, false, ruling, terms.effects()))
    }

    /// None for the closing of an empty account. With it comes what is [owed](Effects::owed).
    fn amount_to_pay(
        &self,
        found: &Found,
        restrictions: &Restrictions,
        asked: Amount,
        terms: &Terms,
        draw: &[PocketName],
    ) -> Result<(Option<Amount>, u64), Rejection> {
        let payer = &found.account;
        let Rules { if_sequence, closes, .. } = *terms.rules();
        if closes {
            return if restrictions.holds.is_empty() {
                Ok((payer.balance.try_into().ok(), 0))
            } else {
                Err(Rejection::HoldsOpen)
            };
        } else if restrictions.closed {
            return Err(Rejection::AccountClosed);
        } else if if_sequence.is_some_and(|sequence| sequence != payer.sequence)
            && !self.is_admitted_in_format_5(found.key)
        {
            return Err(Rejection::SequenceMismatch);
        }
        let least = terms.least_total(asked);
        // A gate may take `CapExceeded` for a free ride. That is due to a rider with no money, but not to a frozen card.
        let funds = match judge_spending(payer, restrictions, least, terms.hold, draw) {
            Err(rejection @ (Rejection::AccountFrozen | Rejection::HoldNotOpen)) => return Err(rejection),
            funds => funds,
        };
        let room = restrictions.caps.least_room(terms.caps(), self.maker_of_caps())?;
        if room < least {
            return Err(Rejection::CapExceeded);
        }
        funds?;
        let fees = terms.total(asked) - asked.get();
        let due = terms.total(asked).min(room);
        let total = due.min(spendable(payer, restrictions, terms.captures_hold(), draw));
        let amount =
            (total - fees).try_into().expect("the funds and the caps allow the least amount, but not this one");
        Ok((Some(amount), if self.manner.tells_owed { due - total } else { 0 }))
    }

    /// No balance changes, so there is no entry. The key is remembered all the same, or its retry would sweep a later credit.
    fn sweep_nothing(&mut self, payer: &Found, transfer: Transfer, terms: &Terms) -> Outcome {
        let sequence = payer.account.sequence;
        let record = StoredRecord::new(self.at, transfer, Fact::NothingSwept { sequence }, 0).asked_by(self.token);
        self.store.edit(payer.key).append_with(&record, terms);
        self.close_account(payer);
        Outcome::NothingSwept { sequence }
    }

    /// Makes the payer's other changes that go with a debit, given the transfer and the terms of its record.
    pub(crate) fn follow_debit(&mut self, payer: &Found, transfer: Transfer, terms: &Terms) {
        if let Some(payment) = terms.refund_of {
            self.mark_refunded(transfer, payment, terms.rules());
        }
        // A reinstated payment may come after its account's closing.
        if !terms.caps().is_empty() && !self.store.restrictions(payer).closed {
            let maker = self.maker_of_caps();
            self.change_caps(payer, |caps| {
                terms.caps().iter().for_each(|cap| caps.add(cap, terms.total(transfer.amount), maker))
            });
        }
        if terms.rules().closes {
            self.close_account(payer);
        }
    }

    pub(crate) fn clear_cap(&mut self, order: &ClearCap) -> Result<Applied, Refusal> {
        self.check_owner(order.account.key())?;
        let Some(found) = self.store.find(order.account) else { return Ok(Applied::Done) };
        let mut restrictions = self.store.restrictions(&found).clone();
        if restrictions.caps.has(&order.name) {
            if found.account.sequence != order.sequence {
                return Err(Refusal::OtherVersion(found.account.sequence));
            }
            restrictions.caps.remove(&order.name);
            self.store.edit(found.key).restrict(&found, restrictions);
        }
        Ok(Applied::Done)
    }

    /// The token that a new name counts against.
    fn maker_of_caps(&self) -> crate::TokenId {
        if self.manner.owns_new_caps { self.token } else { crate::TokenId::NONE }
    }

    fn change_caps(&mut self, payer: &Found, change: impl FnOnce(&mut Caps)) {
        let mut restrictions = self.store.restrictions(payer).clone();
        change(&mut restrictions.caps);
        self.store.edit(payer.key).restrict(payer, restrictions);
    }

    /// Counts the rebuilt debit with this sequence number, unless the salvage or a retry has.
    pub(crate) fn count_rebuilt(&mut self, payer: &Found, caps: &[crate::Cap], paid: u64, sequence: u64) {
        if !caps.is_empty() && !self.store.restrictions(payer).closed {
            self.change_caps(payer, |counts| counts.add_once(caps, paid, sequence));
        }
    }

    /// No credit shows a closing, and those of older formats show no cap or hold. So only the retry of a rebuilt debit can say what else that had done.
    /// A second retry changes nothing.
    pub(crate) fn complete_rebuilt(&mut self, retry: &Instruction, debit: &Record) -> Result<Applied, Refusal> {
        let Instruction { transfer, terms } = retry;
        self.check_owner(transfer.from.key())?;
        let is_paused = self.is_paused_since(transfer.from.key(), debit.at);
        // After the pause, a key that is used again must not close an account with money in it, or end a later hold.
        let may_close = |it: &Found| is_paused || it.account.balance == 0 || self.store.restrictions(it).closed;
        let payer = self.store.find(transfer.from).filter(|it| !terms.rules().closes || may_close(it));
        let captured = terms.captures_hold().filter(|hold| is_paused || hold.date() <= debit.at);
        let (Some(ruling), Some(outcome @ Outcome::Committed { sequence, .. }), Some(payer)) =
            (debit.rebuilt_ruling(*transfer, terms), debit.outcome(), payer)
        else {
            return Ok(Applied::Paid { outcome: Outcome::Rejected(Rejection::IdempotencyConflict), replayed: false });
        };
        let Rules { closes, .. } = terms.rules();
        // A closing succeeds only once every hold has ended.
        self.close_holds(transfer.from, HoldEnd::Released, |_| *closes);
        captured
            .into_iter()
            .for_each(|hold| self.draw_down(transfer.from, hold, debit.effects().still_held, HoldEnd::Released));
        if *closes {
            self.close_account(&payer);
        }
        self.count_rebuilt(&payer, terms.caps(), debit.terms().total(debit.transfer.amount), sequence);
        Ok(Applied::paid(outcome, true, ruling, debit.effects()))
    }

    /// It does nothing to an account that is closed already. One that never pays again needs no caps.
    pub(crate) fn close_account(&mut self, account: &Found) {
        let current = self.store.restrictions(account);
        if !current.closed {
            let closed = Restrictions { closed: true, caps: Caps::NONE, ..current.clone() };
            self.store.edit(account.key).restrict(account, closed);
            self.record_change(account, Fact::Closed, TransferId::from(0), Amount::MIN);
        }
    }
}

/// What a capture that pays this amount leaves of its hold.
pub(crate) fn still_held(restrictions: &Restrictions, terms: &Terms, paid: Amount) -> u64 {
    let kept = terms.captures_hold().filter(|_| terms.extras().keep_rest).and_then(|id| restrictions.hold(id));
    kept.map_or(0, |hold| hold.amount.get().saturating_sub(terms.total(paid)))
}
