//! One bucket's recent records, oldest first. Each has a position, which counts from the ledger's first day and
//! moves with the bucket. Debits, rejections and openings of holds are indexed by payer and id: they are the remembered outcomes.
//! Refunds' marks are in the same index, and count as outcomes wherever ids are dated and forgotten.

use std::{hash::BuildHasher, ops::Range};

use super::{StoredRecord, index::Index, tape::Tape, terms::TermsTable};
use crate::{AccountId, HashSecret, Record, TransferId};

pub(crate) struct History {
    records: Tape,
    /// The low bits of each outcome's position. It keeps whole hashes, because reading a record takes a walk over its page.
    outcomes: Index<u32, 7>,
    secret: HashSecret,
    pub(super) terms: TermsTable,
}

/// What the index finds a record by: its account and id, and for a mark the payer whose id that is. So no id that a
/// caller can send is ever taken for a mark.
type Name = (AccountId, TransferId, Option<AccountId>);

impl History {
    pub(super) fn new(secret: HashSecret) -> History {
        History { records: Tape::default(), outcomes: Index::default(), secret, terms: TermsTable::default() }
    }

    pub fn positions(&self) -> Range<u64> {
        self.records.positions()
    }

    pub fn from(&self, position: u64) -> impl Iterator<Item = (u64, StoredRecord)> {
        self.records.from(position).map(|(position, row)| (position, StoredRecord(row)))
    }

    /// The whole of the record that is stored at this position.
    #[inline]
    pub fn record(&self, position: u64, stored: &StoredRecord) -> Record {
        Record { terms: self.terms.get(position), ..stored.record() }
    }

    /// Appends these records to `out` as a [run](super::run). It must hold them all, and at least one.
    pub(super) fn copy(&self, positions: Range<u64>, out: &mut Vec<u8>) {
        self.records.copy(positions, out);
    }

    /// The record whose position has these low bits, with the whole position.
    pub fn near(&self, low_bits: u32) -> Option<(u64, StoredRecord)> {
        let start = self.positions().start;
        self.from(start + u64::from(low_bits.wrapping_sub(start as u32))).next()
    }

    /// The debit, rejection or hold that this payer got for this id.
    pub fn outcome(&self, payer: AccountId, id: TransferId) -> Option<Record> {
        self.find((payer, id, None))
    }

    /// The mark of this account's refund of that payer's payment.
    pub fn refund_mark(&self, refunder: AccountId, payer: AccountId, id: TransferId) -> Option<Record> {
        self.find((refunder, id, Some(payer)))
    }

    #[inline(always)]
    fn find(&self, name: Name) -> Option<Record> {
        let is_it = |(_, stored): (u64, StoredRecord)| name_of(&stored) == name;
        let found = self.outcomes.find(self.hash(name), |low_bits| self.near(low_bits).is_some_and(is_it))?;
        self.near(found).map(|(position, stored)| self.record(position, &stored))
    }

    /// Prefetches what says where the next record will go.
    #[inline(always)]
    pub(super) fn prefetch_last_page(&self) {
        self.records.prefetch_last_page();
    }

    /// Prefetches the room where it will go.
    #[inline(always)]
    pub(super) fn prefetch_end(&self) {
        self.records.prefetch_end();
    }

    #[inline(always)]
    pub(super) fn prefetch_outcome(&self, payer: AccountId, id: TransferId) {
        self.outcomes.prefetch(self.hash((payer, id, None)));
    }

    /// Sizes the index for this many records, if it has none yet. A payment is one outcome and one credit.
    pub(super) fn reserve(&mut self, records: usize) {
        self.outcomes.reserve(records / 2);
    }

    pub(super) fn push(&mut self, stored: &StoredRecord) {
        if stored.is_keyed() {
            let hash = self.hash(name_of(stored));
            self.outcomes.insert(hash, self.positions().end as u32, |hash, _| hash);
        }
        self.records.push(&stored.0);
    }

    /// Drops the records before `position`, shows each to `dropped`, and gives the payers and ids of the outcomes.
    /// A copy can be told to forget records that it has not been given yet.
    pub(super) fn start_at(
        &mut self,
        position: u64,
        mut dropped: impl FnMut(u64, &StoredRecord),
    ) -> Vec<(AccountId, TransferId)> {
        let held = self.positions();
        if position <= held.start {
            return Vec::new();
        }
        let count = (position.min(held.end) - held.start) as usize;
        let (mut outcomes, mut indexed) = (Vec::with_capacity(count), Vec::with_capacity(count));
        for (position, stored) in self.from(held.start).take(count) {
            if stored.is_keyed() {
                outcomes.push((stored.account(), stored.id()));
                let hash = self.hash(name_of(&stored));
                self.outcomes.prefetch(hash);
                indexed.push((hash, position as u32));
            }
            dropped(position, &stored);
        }
        indexed.into_iter().for_each(|(hash, low_bits)| self.outcomes.remove(hash, low_bits, |hash, _| hash));
        self.records.start_at(position);
        outcomes
    }

    pub(super) fn shed(&mut self) -> bool {
        self.records.shed() || self.outcomes.shed() || self.terms.shed()
    }

    #[inline(always)]
    fn hash(&self, (account, id, refunded_payer): Name) -> u32 {
        // The payer is hashed first, with the secret, so that nobody can choose it to cancel a difference between ids.
        let salt = refunded_payer.map_or(0, |payer| self.secret.hash_one(payer));
        self.secret.hash_one((u128::from(account), u128::from(id) ^ u128::from(salt))) as u32
    }
}

#[inline(always)]
fn name_of(stored: &StoredRecord) -> Name {
    (stored.account(), stored.id(), stored.refunded_payer())
}
