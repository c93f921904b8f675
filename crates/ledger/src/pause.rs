//! A salvage may have lost freezes, closings and caps' counts in the ranges that it exposes, so it *pauses* those.
//!
//! **Invariant:** a paused account gets no new outcome but a closing's or an admitted key's, until an operator resumes it.
//! The pause moves with its keys, as a cursor does.
//!
//! An *admitted* key is one that had been confirmed, by the operator's word. Rebuilt debits have overtaken it, so it is never rejected,
//! and is not held to what only its first place among the payer's requests could give it: a sequence number, or an open hold.

use std::borrow::Cow;

use crate::{
    Applied, Cursors, Fact, Findings, Key, Manner, Original, Refusal, Shard, Stream, Terms, Timestamp,
    books::Books,
    store::{Found, OpenHold, Restrictions},
};

/// The cursor of this stream is odd at the keys that are paused, and half of it is then the date at which that began. Since format 5.
const PAUSES: Stream = Stream(Key(u64::MAX - 16));

#[inline(always)]
fn is_paused(cursors: &Cursors, key: Key) -> bool {
    !cursors.get(PAUSES, key).is_multiple_of(2)
}

/// Whether the pause keeps a new transfer of this payer from its outcome.
#[inline(always)]
fn defers(cursors: &Cursors, payer: Key, terms: &Terms, manner: Manner) -> bool {
    is_paused(cursors, payer) && !terms.rules().closes && !manner.passes_pause
}

impl Shard {
    /// Whether a new transfer of this payer would be refused as [`Refusal::Paused`].
    #[inline]
    pub fn pause_defers(&self, payer: Key, terms: &Terms, manner: Manner) -> bool {
        defers(&self.cursors, payer, terms, manner)
    }

    /// Whether any key that it serves is paused.
    pub fn has_paused_keys(&self) -> bool {
        self.served().is_some_and(|served| self.cursors.under(PAUSES, served).any(|it| !it.is_multiple_of(2)))
    }
}

impl Books<'_> {
    #[inline(always)]
    pub(crate) fn is_paused(&self, key: Key) -> bool {
        is_paused(self.cursors, key)
    }

    #[inline(always)]
    pub(crate) fn pause_defers(&self, payer: Key, terms: &Terms) -> bool {
        defers(self.cursors, payer, terms, self.manner)
    }

    #[inline(always)]
    pub(crate) fn is_admitted(&self, payer: Key) -> bool {
        self.manner.passes_pause && self.is_paused(payer)
    }

    /// The restrictions by which a transfer's spending is judged. An admitted capture whose hold has ended is judged as if that were
    /// open, so it passes a freeze by the hold's amount. The holds may then exceed the balance.
    #[inline(always)]
    pub(crate) fn standing(&self, payer: &Found, terms: &Terms, findings: &Findings) -> Cow<'_, Restrictions> {
        let mut restrictions = Cow::Borrowed(self.store.restrictions(payer));
        if let Some(id) = terms.captures_hold()
            && self.is_admitted(payer.key)
            && restrictions.hold(id).is_none()
        {
            // A hold whose key is still unused could be opened later, and captured again.
            let amount = match (self.store.outcome(payer.account.id, id), findings.original) {
                (Some(opening), _) => (opening.fact == Fact::Held).then_some(opening.transfer.amount),
                (None, Some(Original::Paid(amount))) if terms.refund_of.is_none() => Some(amount),
                (None, _) => None,
            };
            let ended = amount.map(|amount| OpenHold { id, amount, expires: self.at.date(), delay_ms: 0 });
            restrictions.to_mut().holds.extend(ended);
        }
        restrictions
    }

    pub(crate) fn pause(&mut self, now: Timestamp) {
        let highest = self.cursors.highest(PAUSES, self.served);
        let began = if highest.is_multiple_of(2) { highest.max(2 * now.0) } else { highest };
        self.cursors.raise(PAUSES, self.served, began | 1);
    }

    /// Whether the key has been paused ever since this date.
    pub(crate) fn is_paused_since(&self, key: Key, date: Timestamp) -> bool {
        self.is_paused(key) && self.cursors.get(PAUSES, key) / 2 <= date.0
    }

    pub(crate) fn resume(&mut self, key: Key) -> Result<Applied, Refusal> {
        self.check_owner(key)?;
        if let highest @ 1.. = self.cursors.highest(PAUSES, self.served) {
            self.cursors.raise(PAUSES, self.served, highest.next_multiple_of(2));
        }
        Ok(Applied::Resumed(self.served))
    }
}
