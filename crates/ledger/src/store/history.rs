//! One bucket's recent records, oldest first. Each has a position, which counts from the ledger's first day and
//! moves with the bucket. Debits, rejections and openings of holds are indexed by payer and id: they are the remembered outcomes.
//! Refunds' marks are in the same index, and count as outcomes wherever ids are dated and forgotten. Of one payment's marks, only the
//! newest is in it.

use std::{hash::BuildHasher, ops::Range};

use super::{
    Guess, StoredRecord,
    index::Index,
    tape::{Rows, Tape},
    terms::TermsTable,
};
use crate::{AccountId, FeedTime, HashSecret, Record, TransferId};

/// What adding a record reads comes first, as in a [`Bucket`](super::Bucket).
#[derive(Default)]
#[repr(C)]
pub(crate) struct History {
    /// The low bits of each outcome's position. It keeps whole hashes, because reading a record takes a walk over its page.
    pub(super) outcomes: Index<u32, 7>,
    pub(super) records: Tape,
    pub(super) terms: TermsTable,
}

/// What the index finds a record by: its account and id, and for a mark the payer whose id that is. So no id that a
/// caller can send is ever taken for a mark.
type Name = (AccountId, TransferId, Option<AccountId>);

impl History {
    pub fn positions(&self) -> Range<u64> {
        self.records.positions()
    }

    /// Those of these records that it holds, each with its position and a guess at its account's slot.
    #[inline(always)]
    pub fn range(&self, positions: Range<u64>) -> impl Iterator<Item = (u64, StoredRecord, Guess)> {
        Records(self.records.rows(positions))
    }

    /// Where the records that it holds reach this feed time, which must not be of era 0.
    pub fn position_of(&self, time: FeedTime) -> u64 {
        self.records.partition_point(|row| StoredRecord(row).time() < time)
    }

    /// The whole of the record that is stored at this position.
    #[inline(always)]
    pub fn record(&self, position: u64, stored: &StoredRecord) -> Record {
        Record { terms: self.terms.get(position), ..stored.record() }
    }

    /// Those of these positions whose records have this reference.
    pub fn with_reference(&self, positions: Range<u64>, reference: &crate::Reference) -> impl Iterator<Item = u64> {
        let terms = self.terms.range(positions);
        terms.filter(move |(_, terms)| terms.reference.as_ref() == Some(reference)).map(|(position, _)| position)
    }

    /// Appends these records to `out` as a [run](super::run). It must hold them all, and at least one.
    pub(super) fn copy(&self, positions: Range<u64>, out: &mut Vec<u8>) {
        self.records.copy(positions, out);
    }

    /// The record whose position has these low bits, with the whole position.
    pub fn near(&self, low_bits: u32) -> Option<(u64, StoredRecord)> {
        let start = self.positions().start;
        let position = start + u64::from(low_bits.wrapping_sub(start as u32));
        self.range(position..position + 1).next().map(|(position, stored, _)| (position, stored))
    }

    /// Nearly every name is new, and then no tag matches. So only that much is inlined.
    #[inline(always)]
    pub(super) fn find(&self, secret: &HashSecret, name: Name) -> Option<Record> {
        let hash = hash(secret, name);
        self.outcomes.find(hash, |_| true)?;
        self.find_among_matches(hash, name)
    }

    #[inline(never)]
    fn find_among_matches(&self, hash: u32, name: Name) -> Option<Record> {
        self.locate(hash, name).map(|(position, stored)| self.record(position, &stored))
    }

    #[inline(always)]
    fn locate(&self, hash: u32, name: Name) -> Option<(u64, StoredRecord)> {
        let mut found = None;
        self.outcomes.find(hash, |low_bits| {
            found = self.near(low_bits).filter(|(_, stored)| name_of(stored) == name);
            found.is_some()
        })?;
        found
    }

    /// Sizes the index for this many records, if it has none yet. A payment is one outcome and one credit.
    pub(super) fn reserve(&mut self, records: usize) {
        self.outcomes.reserve(records / 2);
    }

    #[inline(always)]
    pub(super) fn push(&mut self, secret: &HashSecret, stored: &StoredRecord, slot: Guess) {
        if stored.is_keyed() {
            let hash = match name_of(stored) {
                mark @ (.., Some(_)) => self.unlist_mark(secret, mark, u64::MAX),
                (account, id, None) => hash(secret, (account, id, None)),
            };
            self.outcomes.insert(hash, self.positions().end as u32, |hash, _| hash);
        }
        self.records.push(&stored.0, slot.0);
    }

    /// Takes the mark of this name out of the index, if it has one before this position. It returns the name's hash.
    #[cold]
    #[inline(never)]
    fn unlist_mark(&mut self, secret: &HashSecret, name: Name, before: u64) -> u32 {
        let hash = hash(secret, name);
        if let Some((position, _)) = self.locate(hash, name).filter(|&(position, _)| position < before) {
            self.outcomes.remove(hash, position as u32, |hash, _| hash);
        }
        hash
    }

    /// Drops the records before `position`, and shows each to `dropped`. A copy can be told to forget records that it has
    /// not been given yet.
    #[inline(always)]
    pub(super) fn start_at(&mut self, secret: &HashSecret, position: u64, mut dropped: impl FnMut(u64, &StoredRecord)) {
        if position <= self.positions().start {
            return;
        }
        let mut marks = Vec::new();
        for (position, stored, _) in Records(self.records.rows(0..position)) {
            if stored.refunded_payer().is_some() {
                marks.push(name_of(&stored));
            } else if stored.is_keyed() {
                self.outcomes.remove(hash(secret, name_of(&stored)), position as u32, |hash, _| hash);
            }
            dropped(position, &stored);
        }
        marks.into_iter().for_each(|name| _ = self.unlist_mark(secret, name, position));
        self.records.start_at(position);
    }

    /// For dropping this record, which is keyed.
    #[inline(always)]
    pub fn prefetch_name(&self, secret: &HashSecret, stored: &StoredRecord) {
        self.outcomes.prefetch_two(hash(secret, (stored.account(), stored.id(), None)));
    }

    pub(super) fn shed(&mut self) -> bool {
        self.records.shed() || self.outcomes.shed() || self.terms.shed()
    }
}

/// A `map` would do the same, but is not inlined, and then every reader would unpack every number.
struct Records<'a>(Rows<'a>);

impl Iterator for Records<'_> {
    type Item = (u64, StoredRecord, Guess);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let (position, row, hint) = self.0.next()?;
        Some((position, StoredRecord(row), Guess(hint)))
    }
}

#[inline(always)]
pub(super) fn hash(secret: &HashSecret, (account, id, refunded_payer): Name) -> u32 {
    // The payer is hashed first, with the secret, so that nobody can choose it to cancel a difference between ids.
    let salt = refunded_payer.map_or(0, |payer| secret.hash_one(payer));
    secret.hash_one((u128::from(account), u128::from(id) ^ u128::from(salt))) as u32
}

#[inline(always)]
fn name_of(stored: &StoredRecord) -> Name {
    (stored.account(), stored.id(), stored.refunded_payer())
}
