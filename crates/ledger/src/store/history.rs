//! One bucket's recent records, oldest first. Each has a position, which counts from the ledger's first day and
//! moves with the bucket. Debits and rejections are indexed by payer and id: they are the remembered outcomes.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::{
    index::{Index, Probe},
    narrow::{U48, U56},
    queue::Queue,
};
use crate::{
    AccountId, Currency, Entry, Fact, Key, ReceiptId, Record, Rejection, Stream, Timestamp, Transfer, TransferId,
    digest::digest,
};

/// A [`Record`] without its padding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct StoredRecord {
    transfer: Transfer,
    /// The low bits of the position of the account's entry before this one.
    pub previous: u32,
    /// The top half of the stream's key. The rest is zero, as no prefix is that long.
    stream: u32,
    currency: u32,
    at: U48,
    sequence: U56,
    balance: U56,
    /// The receipt's number, or 0.
    receipt: U56,
    kind: Kind,
}

const _: () = assert!(size_of::<StoredRecord>() == 96);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Kind {
    Issued,
    Debited,
    Credited,
    InsufficientFunds,
    UnknownPayer,
    UnknownPayee,
    CurrencyMismatch,
}

impl StoredRecord {
    pub fn new(record: Record, previous: u32) -> StoredRecord {
        let of = |entry: Entry| (entry.currency.into(), entry.sequence, entry.balance);
        let (kind, (currency, sequence, balance), receipt) = match record.fact {
            Fact::Issued(entry) => (Kind::Issued, of(entry), None),
            Fact::Debited(entry, receipt) => (Kind::Debited, of(entry), receipt),
            Fact::Credited(entry) => (Kind::Credited, of(entry), None),
            Fact::Rejected(rejection) => match rejection {
                Rejection::InsufficientFunds { sequence, balance } => {
                    (Kind::InsufficientFunds, (0, sequence, balance), None)
                }
                Rejection::UnknownPayer => (Kind::UnknownPayer, (0, 0, 0), None),
                Rejection::UnknownPayee => (Kind::UnknownPayee, (0, 0, 0), None),
                Rejection::CurrencyMismatch => (Kind::CurrencyMismatch, (0, 0, 0), None),
                Rejection::IdempotencyConflict | Rejection::IdTooOld => unreachable!("these follow from the history"),
            },
        };
        StoredRecord {
            transfer: record.transfer,
            previous,
            stream: receipt.map_or(0, |receipt| (receipt.stream.0.0 >> 32) as u32),
            currency,
            at: U48::new(record.at.0.min(U48::MAX)),
            sequence: U56::new(sequence),
            balance: U56::new(balance),
            receipt: U56::new(receipt.map_or(0, |receipt| receipt.number)),
            kind,
        }
    }

    pub fn record(&self) -> Record {
        let (sequence, balance, number) = (self.sequence.get(), self.balance.get(), self.receipt.get());
        let currency = || Currency::try_from(self.currency).expect("an entry has a currency");
        let entry = || Entry { currency: currency(), sequence, balance };
        let stream = Stream(Key(u64::from(self.stream) << 32));
        let fact = match self.kind {
            Kind::Issued => Fact::Issued(entry()),
            Kind::Debited => Fact::Debited(entry(), (number > 0).then_some(ReceiptId { stream, number })),
            Kind::Credited => Fact::Credited(entry()),
            Kind::InsufficientFunds => Fact::Rejected(Rejection::InsufficientFunds { sequence, balance }),
            Kind::UnknownPayer => Fact::Rejected(Rejection::UnknownPayer),
            Kind::UnknownPayee => Fact::Rejected(Rejection::UnknownPayee),
            Kind::CurrencyMismatch => Fact::Rejected(Rejection::CurrencyMismatch),
        };
        Record { at: self.at(), transfer: self.transfer, fact }
    }

    pub fn at(&self) -> Timestamp {
        Timestamp(self.at.get())
    }

    pub fn account(&self) -> AccountId {
        if self.is_outcome() { self.transfer.from } else { self.transfer.to }
    }

    /// Loads every part of it.
    fn touch(&self) -> u64 {
        self.transfer.id.date().0 ^ self.transfer.amount.get() ^ self.receipt.get()
    }

    fn is_outcome(&self) -> bool {
        !matches!(self.kind, Kind::Issued | Kind::Credited)
    }
}

#[derive(Default)]
pub(crate) struct History {
    /// The position of the first record.
    start: u64,
    records: Queue<StoredRecord>,
    /// The low bits of each outcome's position.
    outcomes: Index,
}

impl History {
    pub fn positions(&self) -> Range<u64> {
        self.start..self.start + self.records.len() as u64
    }

    pub fn from(&self, position: u64) -> impl Iterator<Item = (u64, &StoredRecord)> {
        let positions = position.max(self.start)..self.positions().end;
        positions.map(|position| (position, &self.records[(position - self.start) as usize]))
    }

    /// The record whose position has these low bits.
    pub fn near(&self, low_bits: u32) -> Option<&StoredRecord> {
        self.records.get(low_bits.wrapping_sub(self.start as u32) as usize)
    }

    /// The whole position of that record.
    pub fn position_near(&self, low_bits: u32) -> u64 {
        self.start + u64::from(low_bits.wrapping_sub(self.start as u32))
    }

    /// The debit or rejection that this payer got for this id.
    pub fn outcome(&self, payer: AccountId, id: TransferId) -> Option<Record> {
        let is_it = |stored: &StoredRecord| stored.transfer.id == id && stored.transfer.from == payer;
        let found = self.outcomes.find(hash(payer, id), |low_bits| self.near(low_bits).is_some_and(is_it))?;
        self.near(found).map(StoredRecord::record)
    }

    /// Loads the room where the next record will go.
    pub(super) fn touch_end(&self) -> Option<u64> {
        self.records.next_room().map(StoredRecord::touch)
    }

    pub(super) fn outcome_place(&self, payer: AccountId, id: TransferId) -> Option<Probe<'_>> {
        self.outcomes.probe(hash(payer, id))
    }

    pub(super) fn push(&mut self, stored: StoredRecord) {
        if stored.is_outcome() {
            self.outcomes.insert(hash(stored.transfer.from, stored.transfer.id), self.positions().end as u32);
        }
        self.records.push(stored);
    }

    /// Drops the records before `position`, and shows each to `dropped`.
    pub(super) fn start_at(&mut self, position: u64, mut dropped: impl FnMut(u64, &StoredRecord)) {
        while self.start < position
            && let Some(stored) = self.records.pop()
        {
            if stored.is_outcome() {
                self.outcomes.remove(hash(stored.transfer.from, stored.transfer.id), self.start as u32);
            }
            dropped(self.start, &stored);
            self.start += 1;
        }
        // A copy can be told to forget records that it has not been given yet.
        self.start = self.start.max(position);
    }

    pub(super) fn shed(&mut self) -> bool {
        self.records.shed() || self.outcomes.shed()
    }
}

fn hash(payer: AccountId, id: TransferId) -> u32 {
    digest(&(payer, id)) as u32
}
