//! What a debit's credits keep of it, for a [salvage](mod@crate::salvage) that has lost the payer's side.

use crate::{Breakdown, Opening, Terms, Traces, Transfer, books::Books};

impl Books<'_> {
    /// It must come before the debit has changed anything.
    #[inline(never)]
    pub(crate) fn breakdown(&self, transfer: Transfer, terms: &Terms) -> Option<Box<Breakdown>> {
        let effects = terms.effects();
        // Its own payee's credit shows what that was credited.
        if !self.manner.keeps_breakdown && effects.drawn.is_empty() && effects.owed == 0 {
            return None;
        }
        let hold = terms.captures_hold().filter(|_| self.manner.traces_hold);
        let opening = hold.and_then(|id| self.store.outcome(transfer.from, id));
        let opening_terms = opening.as_ref().map_or(Terms::NONE, |it| it.terms());
        let replaced = |extras: &crate::Extras| Opening::of(&self.store.outcome(transfer.from, extras.replaces?)?);
        let first = replaced(opening_terms.extras()).filter(|_| self.manner.traces_all);
        let traces = Traces {
            caps: if self.manner.traces_all { terms.caps().into() } else { Box::default() },
            replaced: std::iter::successors(first, |it| replaced(&it.extras)).take(Traces::MAX_REPLACED).collect(),
            refunded_amount: self.manner.refunded_amount,
            hold,
            opening: opening.as_ref().and_then(|it| Some((it.transfer.amount, it.terms().opens_hold()?))),
            opening_reference: opening_terms.reference.clone(),
            opening_extras: opening_terms.rules().extras.clone(),
            opening_expires: opening.as_ref().map(|it| it.terms().expiry(it.at)),
            effects: (!effects.is_empty()).then(|| effects.clone().into()),
        };
        terms.breakdown_of(transfer, traces)
    }
}
