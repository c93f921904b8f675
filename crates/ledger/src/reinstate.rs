//! Applies a lost request as its caller was told, during a [pause](crate::pause).
//!
//! **Invariant:** a reinstated request has its first effect or none. It is never rejected, and no freeze, closure, cap or sequence
//! number bears on it, so the order in which such requests come changes no amount. Whatever else depended on that order is in the
//! answer: what was paid, drawn and credited, and what a hold still reserved.
//!
//! It waits only where the books would not hold otherwise: for its money, its accounts, the payment that it refunds, and the opening of
//! the hold that it captures or replaces. Its key then stays unused.

use crate::{
    Amount, Applied, Effects, Extras, Fact, Findings, Hold, HoldEnd, Lifetime, PocketName, Refusal, Rejection, Ruling,
    Shares, Terms, Told, Transfer, TransferId,
    books::Books,
    pockets,
    rules::still_held,
    store::{Found, Restrictions},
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
            return self.reinstate_hold(payer, transfer, terms, findings, lifetime, told);
        }
        let (paid, closes) = (amount_paid(transfer.amount, terms, told)?, terms.rules().closes);
        let refund = Transfer { amount: paid.unwrap_or(transfer.amount), ..transfer };
        let refunded = self.judge_refund(payer, refund, terms, findings)?.map_err(Refusal::OutOfTurn)?;
        if terms.captures_hold().is_some_and(|hold| self.may_open_later(payer, hold)) {
            return Err(Refusal::OutOfTurn(Rejection::HoldNotOpen));
        }
        // A closing has succeeded only once every hold had ended.
        let mut restrictions = self.store.restrictions(payer).clone();
        restrictions.holds.retain(|_| !closes);
        let (known, total) = (&findings.pockets().told, paid.map_or(0, |amount| terms.total(amount)));
        let Effects { drawn, excess, .. } = self.shares_of(payer, &restrictions, total, terms, findings)?;
        let told_rest = known.still_held.filter(|_| terms.extras().keep_rest);
        let still_held = paid.map_or(0, |paid| told_rest.unwrap_or_else(|| still_held(&restrictions, terms, paid)));
        if !known.credited.is_empty() && known.credited.total() != paid.map_or(0, Amount::get) {
            return Err(Refusal::SharesMisfit);
        }
        terms.captures_hold().into_iter().for_each(|hold| restrictions.draw_down(hold, still_held));
        check_funds(payer, &restrictions, &drawn.or_main(total))?;
        let effects = paid.map(|paid| {
            let due = pockets::landing(terms, findings, &drawn, paid.get(), refunded.refundable);
            let credited = match &known.credited {
                told if told.is_empty() || closes || terms.extras().into.is_some() => due,
                told if due.is_empty() => told.clone().unless_main(),
                // An excess may have come back to an earlier pocket, so only the list has the order then.
                told if !findings.pockets().refunded.excess.is_empty() => told.clone(),
                told => told.ordered(findings.pockets().refunded.drawn.names()),
            };
            Effects { drawn, credited, owed: known.owed.min(transfer.amount.get() - paid.get()), still_held, excess }
        });
        self.close_holds(transfer.from, HoldEnd::Released, |_| closes);
        self.pay_as_ruled(payer, payee, transfer, terms, refunded, paid.zip(effects))
    }

    /// A hold that has ended takes no money, but leaves its key used.
    fn reinstate_hold(
        &mut self,
        payer: &Found,
        transfer: Transfer,
        terms: &Terms,
        findings: &Findings,
        lifetime: Lifetime,
        told: Told,
    ) -> Result<Applied, Refusal> {
        if terms.extras().replaces.is_some_and(|hold| self.may_open_later(payer, hold)) {
            return Err(Refusal::OutOfTurn(Rejection::HoldNotOpen));
        }
        let mut restrictions = self.store.restrictions(payer).clone();
        restrictions.holds.retain(|hold| Some(hold.id) != terms.extras().replaces);
        let expired = told.expires.filter(|&it| it <= self.at.date()).map(|_| HoldEnd::Expired);
        let ended = told.ended.or(expired).or(restrictions.closed.then_some(HoldEnd::Released));
        let (total, draw) = (transfer.amount.get(), &terms.extras().draw);
        let drawn = match self.shares_of(payer, &restrictions, total, terms, findings) {
            Err(Refusal::OutOfTurn(_)) if ended.is_some() => draw.iter().take(1).map(|&first| (first, total)).collect(),
            taken => taken?.drawn,
        };
        if ended.is_none() {
            if restrictions.holds.len() >= Hold::MAX_OPEN {
                return Err(Refusal::OutOfTurn(Rejection::TooManyHolds));
            }
            check_funds(payer, &restrictions, &drawn.or_main(total))?;
        }
        // No list makes a hold last longer than it asks for.
        let expires = told.expires.filter(|&it| self.manner.keeps_expiry && it < lifetime.end(self.at.date()));
        let extras = Extras { expires, effects: Effects { drawn, ..Effects::NONE }, ..terms.extras().clone() };
        let terms = &terms.clone().with_extras(extras);
        let outcome = self.open_hold(payer, transfer, terms, lifetime)?;
        ended.into_iter().for_each(|end| _ = self.close_holds(transfer.from, end, |hold| hold.id == transfer.id));
        Ok(Applied::paid(outcome, false, Ruling::NONE, terms.effects()))
    }

    /// Whether a duplicate could still open this hold, which would then be captured a second time.
    fn may_open_later(&self, payer: &Found, hold: TransferId) -> bool {
        let was_opened = self.store.restrictions(payer).hold(hold).is_some()
            || self.store.outcome(payer.account.id, hold).is_some_and(|opening| opening.fact == Fact::Held);
        !(was_opened || self.manner.has_found_hold || self.may_lack(payer.key, hold))
    }

    /// What each pocket gives of this `total`, and its excess: as the caller was told, or else as they would be now.
    fn shares_of(
        &self,
        payer: &Found,
        restrictions: &Restrictions,
        total: u64,
        terms: &Terms,
        findings: &Findings,
    ) -> Result<Effects, Refusal> {
        let (told, draw) = (&findings.pockets().told, pockets::draw_of(terms, findings));
        let opening = terms.captures_hold().map(|hold| match self.store.outcome(payer.account.id, hold) {
            Some(opening) => opening.effects().drawn.clone(),
            None => restrictions.pockets.opening_of(hold).clone(),
        });
        let (drawn, excess) = if told.drawn.is_empty() {
            // A hold that has ended has left its money in the pockets that its opening names.
            let has_ended = terms.captures_hold().is_some_and(|hold| restrictions.hold(hold).is_none());
            let freed = opening.filter(|_| has_ended).map_or(Shares::NONE, Shares::unless_main);
            let own = draw.iter().copied().chain(freed.names().next().filter(|_| draw.is_empty()).and(Some(MAIN)));
            let reach = Vec::from_iter(Shares::from_iter(freed.names().chain(own).map(|name| (name, 1))).names());
            let drawn = pockets::take(payer.account.balance, restrictions, total, terms, &reach, &Shares::NONE);
            if drawn.total() != total && pockets::has_a_choice(restrictions, terms, &reach) {
                return Err(TOO_LITTLE);
            }
            let excess = pockets::excess(restrictions, terms, &draw, &drawn);
            (drawn, excess)
        } else {
            // A list may have lost the order of the shares, on which later captures and refunds depend.
            let (first, excess) = (told.drawn.without(&told.excess), told.excess.ordered(draw.iter().copied()));
            let first = match opening {
                Some(opening) => first.ordered(opening.names()),
                None if terms.rules().closes => {
                    first.ordered(std::iter::once(MAIN).chain(restrictions.pockets.names()))
                }
                None => first.ordered(draw.iter().copied()),
            };
            let (drawn, is_capture) =
                (Shares::from_iter(first.iter().chain(excess.iter())), terms.captures_hold().is_some());
            if [drawn.total(), told.drawn.total()] != [total; 2] || !is_capture && !excess.is_empty() {
                return Err(Refusal::SharesMisfit);
            }
            let may_show_main = is_capture || terms.rules().closes || !draw.is_empty();
            (if may_show_main { drawn } else { drawn.unless_main() }, excess)
        };
        Ok(Effects { drawn, excess, ..Effects::NONE })
    }
}

const MAIN: PocketName = PocketName::MAIN;
const TOO_LITTLE: Refusal = Refusal::OutOfTurn(Rejection::InsufficientFundsConcealed);

/// Refuses unless each pocket has its share beside the holds that stay.
fn check_funds(payer: &Found, restrictions: &Restrictions, shares: &Shares) -> Result<(), Refusal> {
    let has_share = |(name, share)| share <= restrictions.pocket(name, payer.account.balance).available;
    shares.iter().all(has_share).then_some(()).ok_or(TOO_LITTLE)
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
