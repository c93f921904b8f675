//! A debit that a salvage has rebuilt from its credits. It has only the terms that those show, so a retry is compared with the
//! credits alone, and supplies the rest.

use crate::{Amount, Effects, Fact, Key, PocketName, ReceiptId, Record, Ruling, Shares, Stream, Terms, Transfer};

/// It carries no receipts. A rebuilt debit is known by a receipt of this stream, which every format can store, and every caller read.
const REBUILT: Stream = Stream(Key(u64::MAX - 4));

impl ReceiptId {
    /// Every key's cursor is raised to this, so that each rebuilt debit is settled with all its fees.
    pub const LAST_REBUILT: ReceiptId = ReceiptId { stream: REBUILT, number: 1 << 54 };

    /// That of a rebuilt debit. For a refund, it says how much of its payment may still be refunded.
    pub fn rebuilt(refundable: u64) -> ReceiptId {
        ReceiptId { stream: REBUILT, number: 1 + refundable }
    }
}

impl Record {
    /// Whether it is a debit that a salvage has rebuilt from its credits.
    #[inline]
    pub fn is_rebuilt(&self) -> bool {
        matches!(self.fact, Fact::Debited(_, Some(ReceiptId { stream: REBUILT, .. })))
    }

    /// If it is a rebuilt debit that has paid what this transfer asks for: the ruling that the transfer would have had.
    #[cold]
    pub fn rebuilt_ruling(&self, retry: Transfer, terms: &Terms) -> Option<Ruling> {
        let Fact::Debited(_, Some(ReceiptId { stream: REBUILT, number })) = self.fact else { return None };
        let (rules, fees) = (terms.rules(), terms.total(retry.amount) - retry.amount.get());
        let paid = Amount::try_from(self.terms().total(self.transfer.amount).checked_sub(fees)?).ok()?;
        let unpaid =
            retry.amount.get().checked_sub(paid.get()).filter(|&unpaid| unpaid == 0 || terms.may_pay_less())?;
        let is_same = credits(self.transfer, self.terms())
            == credits(Transfer { amount: paid, ..retry }, &terms.clone().with_effects(self.effects().clone()))
            && terms.could_have(self.effects(), paid);
        let (refundable, refunds) = if rules.partial { (number - 1, 1) } else { (0, 0) };
        // A credit from before format 6 names no hold.
        let is_same_hold = self.terms().hold.is_none_or(|hold| terms.hold == Some(hold));
        (is_same && is_same_hold).then_some(Ruling { unpaid, refundable, refunds })
    }
}

impl Terms {
    /// Whether a request with these terms could have had these effects, if it `paid` this.
    fn could_have(&self, effects: &Effects, paid: Amount) -> bool {
        let (extras, is_chosen) = (self.extras(), self.refund_of.is_none() && !self.rules().closes);
        let into = Shares::from_iter(extras.into.map(|pocket| (pocket, paid.get()))).unless_main();
        let draw = if extras.draw.is_empty() { &[PocketName::MAIN] } else { &extras.draw[..] };
        let may_draw = effects.drawn.or_main(paid.get()).names().all(|name| draw.contains(&name));
        (!is_chosen || into == effects.credited && (may_draw || self.hold.is_some()))
            && (extras.keep_rest || effects.still_held == 0)
    }

    /// Whether a debit with these terms changes its payer in a way that its credits may not show.
    pub fn has_hidden_effects(&self) -> bool {
        self.captures_hold().is_some() || !self.caps().is_empty() || self.rules().closes
    }
}

fn credits(transfer: Transfer, terms: &Terms) -> Vec<(Transfer, Terms)> {
    let mut credits = Vec::from_iter(terms.credits(transfer));
    credits.sort_by_key(|(leg, terms)| (leg.to, leg.amount, terms.refund_of));
    credits
}
