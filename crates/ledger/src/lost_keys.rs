//! A restore may have lost requests that the replaced cluster had confirmed. Judged afresh, a retry of one could pay another amount,
//! or be rejected for good. So a restored shard *holds back* every key that the old cluster could have seen, and serves later ones.
//!
//! **Invariant:** a key that is held back gets no new outcome, unless it is [reinstated](crate::reinstate), until an operator resumes
//! its payer. That moves with the payer's key, as a cursor does. It never begins on a shard that serves, so the leader's check is enough.

use crate::{Key, Shard, Stream, Timestamp, Transfer, books::Books};

/// The cursor of this stream is odd where keys are held back, and half of it is then the date of the last. Since format 7.
const HELD_BACK: Stream = Stream(Key(u64::MAX - 30));

fn last_date(cursor: u64) -> Option<Timestamp> {
    (!cursor.is_multiple_of(2)).then_some(Timestamp(cursor / 2))
}

impl Shard {
    /// For a shard that has yet to be loaded.
    pub fn begin_holding_back(&mut self, until: Timestamp) {
        let keys = self.loading().expect("the shard has been loaded").plan.marker.prefix;
        self.cursors.raise(HELD_BACK, keys, 2 * until.0 + 1);
    }

    pub(crate) fn is_to_hold_back(&self) -> Option<Timestamp> {
        last_date(self.cursors.get(HELD_BACK, self.loading()?.plan.marker.prefix.first()))
    }

    /// Whether it holds back the keys of any payer that it serves.
    pub fn holds_keys_back(&self) -> bool {
        self.served().is_some_and(|served| self.cursors.under(HELD_BACK, served).any(|it| last_date(it).is_some()))
    }

    /// Whether this transfer must wait if it is new. Loads and refills go by the balances that they find, so theirs need not.
    #[inline]
    pub fn holds_back(&self, transfer: Transfer) -> bool {
        let until = last_date(self.cursors.get(HELD_BACK, transfer.from.key()));
        until.is_some_and(|until| transfer.id.date() <= until && !transfer.is_never_undecided())
    }
}

impl Books<'_> {
    pub(crate) fn hold_back(&mut self, until: Timestamp) {
        let highest = self.cursors.highest(HELD_BACK, self.served);
        self.cursors.raise(HELD_BACK, self.served, highest.max(2 * until.0) | 1);
    }

    pub(crate) fn hold_nothing_back(&mut self) {
        if let highest @ 1.. = self.cursors.highest(HELD_BACK, self.served) {
            self.cursors.raise(HELD_BACK, self.served, highest.next_multiple_of(2));
        }
    }
}
