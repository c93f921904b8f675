//! A salvage may have lost freezes, closings and caps' counts in the ranges that it exposes, so it *pauses* those.
//!
//! **Invariant:** a paused account gets no new outcome but a closing's or an admitted key's, until an operator resumes it.
//! The pause moves with its keys, as a cursor does.

use crate::{Applied, Key, Refusal, Shard, Stream, books::Books};

/// The cursor of this stream is odd at the keys that are paused. Since format 5.
const PAUSES: Stream = Stream(Key(u64::MAX - 16));

impl Shard {
    /// Whether any key that it serves is paused.
    pub fn has_paused_keys(&self) -> bool {
        self.served().is_some_and(|served| self.cursors.under(PAUSES, served).any(|it| !it.is_multiple_of(2)))
    }
}

impl Books<'_> {
    #[inline(always)]
    pub(crate) fn is_paused(&self, key: Key) -> bool {
        !self.cursors.get(PAUSES, key).is_multiple_of(2)
    }

    pub(crate) fn pause(&mut self) {
        self.cursors.raise(PAUSES, self.served, self.cursors.highest(PAUSES, self.served) | 1);
    }

    pub(crate) fn resume(&mut self, key: Key) -> Result<Applied, Refusal> {
        self.check_owner(key)?;
        if let highest @ 1.. = self.cursors.highest(PAUSES, self.served) {
            self.cursors.raise(PAUSES, self.served, highest.next_multiple_of(2));
        }
        Ok(Applied::Resumed(self.served))
    }
}
