//! A salvage may have lost freezes, closings and caps' counts in the ranges that it exposes, so it *pauses* those.
//! Any other restore can begin paused, or an operator pauses every range later, in order to send its lost requests again.
//!
//! **Invariant:** a paused account gets no new outcome but an admitted key's, until an operator resumes it.
//! The pause moves with its keys, as a cursor does.
//!
//! An *admitted* key is one that had been confirmed, by the operator's word. It is [reinstated](crate::reinstate).

mod older;

use crate::{
    AccountId, Applied, Cursors, Key, Manner, Refusal, Shard, Stream, Terms, Timestamp, Told, Transfer, TransferId,
    books::Books, undecided::may_lack,
};

/// The cursor of this stream is odd at the keys that are paused, and half of it is then the date at which that began. Since format 5.
const PAUSES: Stream = Stream(Key(u64::MAX - 16));

#[inline(always)]
fn is_paused(cursors: &Cursors, key: Key) -> bool {
    !cursors.get(PAUSES, key).is_multiple_of(2)
}

impl Shard {
    /// Whether a new transfer must wait for the pause to end, or for its key to be admitted. So must a closing, whatever its
    /// key's date, since it may have been confirmed with another amount.
    #[inline]
    pub fn pause_defers(&self, transfer: Transfer, manner: Manner) -> bool {
        is_paused(&self.cursors, transfer.from.key()) && manner.told.is_none()
    }

    pub fn is_paused(&self, payer: AccountId) -> bool {
        is_paused(&self.cursors, payer.key())
    }

    /// Whether a new request would be reinstated. It is then not judged, so no hold's date bears on it.
    #[inline]
    pub fn reinstates(&self, payer: AccountId, manner: Manner) -> bool {
        manner.told.is_some() && is_paused(&self.cursors, payer.key())
    }

    /// Whether the retry of a rebuilt capture must wait, unless the archive has its hold's opening. Only that retry ends the hold, so
    /// one that was reinstated later would stay open, and could be captured again.
    pub fn pause_defers_capture(&self, payer: AccountId, hold: TransferId) -> bool {
        is_paused(&self.cursors, payer.key())
            && !may_lack(&self.cursors, payer.key(), hold)
            && self.open_holds(payer).iter().all(|it| it.id != hold)
    }

    /// Pauses the keys of a shard that has yet to be loaded, so that it is paused from the entry in which it first serves.
    pub fn begin_paused(&mut self) {
        let keys = self.loading().expect("the shard has been loaded").plan.marker.prefix;
        self.cursors.raise(PAUSES, keys, 1);
    }

    pub(crate) fn is_to_begin_paused(&self) -> bool {
        self.loading().is_some_and(|it| is_paused(&self.cursors, it.plan.marker.prefix.first()))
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

    /// A leader proposes no unlisted closing in a pause that it has applied. Older logs have such closings, which must pass as they did.
    #[inline(always)]
    pub(crate) fn pause_defers(&self, payer: Key, terms: &Terms) -> bool {
        self.is_paused(payer) && !terms.rules().closes && self.manner.told.is_none() && !self.manner.passes_pause
    }

    /// The answer with which the command is to be reinstated. None once the pause is over.
    #[inline(always)]
    pub(crate) fn told(&self, payer: Key) -> Option<Told> {
        self.manner.told.filter(|_| self.is_paused(payer))
    }

    pub(crate) fn pause(&mut self, now: Timestamp) {
        let highest = self.cursors.highest(PAUSES, self.served);
        let began = if highest.is_multiple_of(2) { highest.max(2 * now.0) } else { highest };
        self.cursors.raise(PAUSES, self.served, began | 1);
    }

    pub(crate) fn pause_on_order(&mut self, key: Key) -> Result<Applied, Refusal> {
        self.check_owner(key)?;
        self.pause(self.at.date());
        Ok(Applied::Paused(self.served))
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
        self.hold_nothing_back();
        Ok(Applied::Resumed(self.served))
    }
}
