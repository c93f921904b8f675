//! How format 5 judged an admitted key. No leader proposes that any more, but a log may still hold it.

use std::borrow::Cow;

use crate::{
    Fact, Findings, Key, Original, Terms,
    books::Books,
    store::{Found, OpenHold, Restrictions},
};

impl Books<'_> {
    #[inline(always)]
    pub(crate) fn is_admitted_in_format_5(&self, payer: Key) -> bool {
        self.manner.passes_pause && self.is_paused(payer)
    }

    /// The restrictions by which a transfer's spending is judged. An admitted capture whose hold has ended is judged as if that were
    /// open, so it passes a freeze by the hold's amount. The holds may then exceed the balance.
    #[inline(always)]
    pub(crate) fn standing(&self, payer: &Found, terms: &Terms, findings: &Findings) -> Cow<'_, Restrictions> {
        let mut restrictions = Cow::Borrowed(self.store.restrictions(payer));
        if let Some(id) = terms.captures_hold()
            && self.is_admitted_in_format_5(payer.key)
            && restrictions.hold(id).is_none()
        {
            // A hold whose key is still unused could be opened later, and captured again.
            let amount = match (self.store.outcome(payer.account.id, id), findings.original) {
                (Some(opening), _) => (opening.fact == Fact::Held).then_some(opening.transfer.amount),
                (None, Some(Original::Paid(amount))) if terms.refund_of.is_none() => Some(amount),
                (None, _) => None,
            };
            let ended = amount.map(|amount| OpenHold {
                id,
                amount,
                expires: self.at.date(),
                delay_ms: 0,
                end: None,
                holder: None,
            });
            restrictions.to_mut().holds.extend(ended);
        }
        restrictions
    }
}
