//! A salvage that lacks some history cannot tell whether certain keys have paid. It leaves those *undecided*.
//!
//! **Invariant:** an undecided key gets the outcome that its payer's history has, or none. That is for good, since a file that comes
//! back after the restore may hold only the key's credit, which no look-up reads.

use crate::{Key, Stream, Timestamp, Transfer, books::Books};

/// This stream's cursor is the date before which a payer's keys are undecided. Since format 5.
const UNDECIDED: Stream = Stream(Key(u64::MAX - 18));

impl Books<'_> {
    /// Loads and refills derive their keys, so they could never go on with others. They go by the balances that they find.
    #[inline(always)]
    pub(crate) fn is_undecided(&self, payer: Key, transfer: &Transfer) -> bool {
        self.is_undecided_date(payer, transfer.id.date())
            && !(transfer.is_first_funding() || transfer.from.serves_reserve() && transfer.to.serves_reserve())
    }

    #[inline(always)]
    pub(crate) fn is_undecided_date(&self, payer: Key, date: Timestamp) -> bool {
        date.0 < self.cursors.get(UNDECIDED, payer)
    }

    pub(crate) fn leave_undecided(&mut self, before: Timestamp) {
        self.cursors.raise(UNDECIDED, self.served, before.0);
    }
}
