//! A salvage that lacks some history cannot tell whether certain keys have paid. It leaves those *undecided*.
//!
//! **Invariant:** an undecided key gets the outcome that its payer's history has, or none. That is for good, since a file that comes
//! back after the restore may hold only the key's credit, which no look-up reads.

use crate::{Absence, AccountId, Cursors, Key, Mark, Progress, Stream, Timestamp, Transfer, TransferId, books::Books};

/// This stream's cursor is the date before which a payer's keys are undecided. Since format 5.
const UNDECIDED: Stream = Stream(Key(u64::MAX - 18));

/// Every key of a load is dated before this, in 2004.
const END_OF_LOAD_DATES: Timestamp = Timestamp(1 << 40);

/// Whether this key's history may have lost a record under this id.
#[inline(always)]
pub(crate) fn may_lack(cursors: &Cursors, key: Key, id: TransferId) -> bool {
    id.date().0 < cursors.get(UNDECIDED, key)
}

/// Whether a history that lacks a key proves that the key is unused. No look-up can end without it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Certainty {
    is_undecided: bool,
    /// Whether the key is of a load or a refill, which go by the balances that they find.
    is_exempt: bool,
}

/// Proof that a key has had no outcome, or a payment no refund. Only a `Certainty` makes one.
#[derive(Clone, Copy, Debug)]
pub struct Unused(Absence);

impl Unused {
    pub fn absence(self) -> Absence {
        self.0
    }
}

impl Certainty {
    /// Loads and refills look their derived keys up before they use them.
    pub fn of(cursors: &Cursors, account: AccountId, key: Key, id: TransferId) -> Certainty {
        let is_of_load = (account.is_distributor() || account.is_reserve()) && id.date() < END_OF_LOAD_DATES;
        let is_exempt = is_of_load || account.is_logbook();
        Certainty { is_undecided: may_lack(cursors, key, id) && !is_exempt, is_exempt }
    }

    /// Ends a look-up that has found no final record, but has passed over a file that a salvage has given up.
    pub fn conclude_past_gap(self, proof: Mark) -> Progress {
        if self.is_exempt { self.conclude(proof) } else { Progress::GivenUp(proof) }
    }

    /// Ends a look-up that has found no final record.
    pub fn conclude(self, proof: Mark) -> Progress {
        match proof {
            _ if self.is_undecided => Progress::Undecided(proof),
            Mark::Absent(absence) => Progress::Absent(Unused(absence)),
            _ => Progress::PartlyRefunded(proof),
        }
    }
}

impl Books<'_> {
    #[inline(always)]
    pub(crate) fn is_undecided(&self, payer: Key, transfer: &Transfer) -> bool {
        self.may_lack(payer, transfer.id) && !transfer.is_never_undecided()
    }

    #[inline(always)]
    pub(crate) fn may_lack(&self, key: Key, id: TransferId) -> bool {
        may_lack(self.cursors, key, id)
    }

    /// The latest such date of any key, whichever salvage has set it.
    pub(crate) fn undecided_before(&self) -> Option<Timestamp> {
        Some(Timestamp(self.cursors.highest(UNDECIDED, self.served))).filter(|date| date.0 > 0)
    }

    pub(crate) fn leave_undecided(&mut self, before: Timestamp) {
        self.cursors.raise(UNDECIDED, self.served, before.0);
    }
}
