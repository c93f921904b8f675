//! Fingerprints of the ids that a bucket has lately forgotten. It keeps them only while its callers have a backlog.
//!
//! A floor cannot tell an id that has waited from one that was used, so both need the archive. A fingerprint takes a twelfth of
//! a transfer's memory, and an id that matches none is new.
//!
//! **Invariant:** every forgotten id that is dated after [`Fingerprints::after`] has its fingerprint here. That date starts at or
//! after the latest that the bucket has forgotten, and only rises. So an id that may have been forgotten stays so.

use std::collections::BTreeSet;

use crate::{Timestamp, TransferId, mix};

/// A fingerprint is an id's date, and then a hash of the id. A collision only costs a look-up.
const HASH_BITS: u32 = 20;
/// A later date, from the year 2527 on, counts as this one.
const LAST_DATE: u64 = u64::MAX >> HASH_BITS;

pub(crate) struct Fingerprints {
    pub after: Timestamp,
    /// All are dated after that.
    pub(super) all: BTreeSet<u64>,
}

/// Stored data depends on this: it can never change.
pub(super) fn fingerprint(id: TransferId) -> u64 {
    let bits = u128::from(id);
    id.date().0.min(LAST_DATE) << HASH_BITS | mix(mix((bits >> 64) as u64) ^ bits as u64) >> (64 - HASH_BITS)
}

pub(super) fn date_of(fingerprint: u64) -> Timestamp {
    Timestamp(fingerprint >> HASH_BITS)
}

impl Fingerprints {
    pub fn len(&self) -> u64 {
        self.all.len() as u64
    }

    /// Whether they show that this id has not been forgotten.
    pub(super) fn rule_out(&self, id: TransferId) -> bool {
        let fingerprint = fingerprint(id);
        date_of(fingerprint) > self.after && !self.all.contains(&fingerprint)
    }

    /// Frees about one allocation, and says whether there was any.
    pub(super) fn shed(&mut self) -> bool {
        std::iter::from_fn(|| self.all.pop_last()).take(8).count() > 0
    }

    /// The date of each that is later than `date`, in order.
    pub fn dates_after(&self, date: Timestamp) -> impl Iterator<Item = Timestamp> {
        self.all.range(date.0 << HASH_BITS..).map(|&it| date_of(it)).skip_while(move |&it| it == date)
    }
}
