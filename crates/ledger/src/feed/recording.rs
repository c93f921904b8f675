//! The records that only the feed needs: an account's opening, its freezes and thaws, the ends of its holds, and its closure.

use crate::{
    Amount, Fact, Terms, Transfer, TransferId,
    books::Books,
    store::{Found, Guess, StoredRecord},
};

impl Books<'_> {
    /// Era 0 has no such records, since programs of format 3 apply its commands too. None of them closes an account.
    pub(crate) fn record_change(&mut self, found: &Found, fact: Fact, id: TransferId, amount: Amount) {
        if self.at.era() > 0 || fact == Fact::Closed {
            let transfer = Transfer { id, from: found.account.id, to: found.account.id, amount };
            let record = StoredRecord::new(self.at, transfer, fact, 0);
            self.store.edit(found.key).append_for(Guess(found.slot), &record, Terms::NONE);
        }
    }
}
