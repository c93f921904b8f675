//! Applies a lost request as its caller was told, during a [pause](crate::pause).
//!
//! **Invariant:** a reinstated request has its first effect or none. It is never rejected, and no freeze, closure, cap or sequence
//! number bears on it, so the order in which such requests come changes no amount.
//!
//! It waits only where the books would not hold otherwise: for its money, its accounts, the payment that it refunds, and the opening of
//! the hold that it captures. Its key then stays unused.

use crate::{
    Amount, Applied, Fact, Findings, Hold, HoldEnd, Lifetime, Refusal, Rejection, Terms, Told, Transfer, TransferId,
    books::Books,
    store::{Found, OpenHold},
};

impl Books<'_> {
    /// The transfer must be new, and all its accounts must fit. `payee` is its own payee, if that is served here.
    #[cold]
    pub(crate) fn reinstate(
        &mut self,
        payer: &Found,
        payee: Option<Found>,
        transfer: Transfer,
        terms: &Terms,
        findings: &Findings,
        told: Told,
    ) -> Result<Applied, Refusal> {
        if let Some(lifetime) = terms.opens_hold() {
            return self.reinstate_hold(payer, transfer, terms, lifetime, told);
        }
        let (paid, closes) = (amount_paid(transfer.amount, terms, told)?, terms.rules().closes);
        let refund = Transfer { amount: paid.unwrap_or(transfer.amount), ..transfer };
        let refunded = self.judge_refund(payer, refund, terms, findings)?.map_err(Refusal::OutOfTurn)?;
        if terms.captures_hold().is_some_and(|hold| self.may_open_later(payer, hold)) {
            return Err(Refusal::OutOfTurn(Rejection::HoldNotOpen));
        }
        // A closing has succeeded only once every hold had ended.
        let ends = |hold: &OpenHold| closes || Some(hold.id) == terms.captures_hold();
        self.check_funds(payer, paid.map_or(0, |amount| terms.total(amount)), ends)?;
        self.close_holds(transfer.from, HoldEnd::Released, |_| closes);
        self.pay_as_ruled(payer, payee, transfer, terms, refunded, paid)
    }

    /// A hold that has ended takes no money, but leaves its key used.
    fn reinstate_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        lifetime: Lifetime,
        told: Told,
    ) -> Result<Applied, Refusal> {
        let restrictions = self.store.restrictions(payer);
        let expired = told.expires.filter(|&it| it <= self.at.date()).map(|_| HoldEnd::Expired);
        let ended = told.ended.or(expired).or(restrictions.closed.then_some(HoldEnd::Released));
        if ended.is_none() {
            if restrictions.holds.len() >= Hold::MAX_OPEN {
                return Err(Refusal::OutOfTurn(Rejection::TooManyHolds));
            }
            self.check_funds(payer, transfer.amount.get(), |_| false)?;
        }
        let outcome = self.open_hold(payer, transfer, terms, lifetime)?;
        ended.into_iter().for_each(|end| _ = self.close_holds(transfer.from, end, |hold| hold.id == transfer.id));
        Ok(Applied::Paid { outcome, replayed: false })
    }

    /// Whether a duplicate could still open this hold, which would then be captured a second time.
    fn may_open_later(&self, payer: &Found, hold: TransferId) -> bool {
        let was_opened = self.store.restrictions(payer).hold(hold).is_some()
            || self.store.outcome(payer.account.id, hold).is_some_and(|opening| opening.fact == Fact::Held);
        !(was_opened || self.manner.has_found_hold || self.may_lack(payer.key, hold))
    }

    /// Refuses unless the payer has this much beside the holds that do not end.
    fn check_funds(&self, payer: &Found, total: u64, ends: impl Fn(&OpenHold) -> bool) -> Result<(), Refusal> {
        let kept = self.store.restrictions(payer).holds.iter().filter(|hold| !ends(hold));
        let has_enough = kept.map(|hold| hold.amount.get()).sum::<u64>() + total <= payer.account.balance;
        has_enough.then_some(()).ok_or(Refusal::OutOfTurn(Rejection::InsufficientFundsConcealed))
    }
}

/// None for the closing of an empty account. It is never guessed, and must be one that the request could have paid.
fn amount_paid(asked: Amount, terms: &Terms, told: Told) -> Result<Option<Amount>, Refusal> {
    match (told.paid, terms.may_pay_less()) {
        (None, false) => Ok(Some(asked)),
        (Some(0), _) if terms.rules().closes => Ok(None),
        (Some(paid @ 1..), may_pay_less) if paid == asked.get() || may_pay_less && paid < asked.get() => {
            Ok(paid.try_into().ok())
        }
        _ => Err(Refusal::AmountUntold),
    }
}
