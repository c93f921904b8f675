//! What a debit's credits keep of it, for a [salvage](crate::salvage) that has lost the payer's side.

use crate::{Breakdown, Terms, Traces, Transfer, books::Books};

impl Books<'_> {
    /// It must come before the debit has changed anything.
    #[inline(never)]
    pub(crate) fn breakdown(&self, transfer: Transfer, terms: &Terms) -> Option<Box<Breakdown>> {
        if !self.manner.keeps_breakdown {
            return None;
        }
        let hold = terms.captures_hold().filter(|_| self.manner.traces_hold);
        let opening = hold.and_then(|id| self.store.outcome(transfer.from, id));
        let opening = opening.and_then(|it| Some((it.transfer.amount, it.terms().opens_hold()?)));
        terms.breakdown_of(transfer, Traces { refunded_amount: self.manner.refunded_amount, hold, opening })
    }
}
