//! One bucket's accounts: dense, in the order that they were opened, with a hash index beside them.
//!
//! The index hashes the id with a secret. An account's key would not do: its formula is public, so a caller can give
//! any number of accounts the same key. It can also crowd them all into one bucket, so the index grows in small steps.

use std::{hash::BuildHasher, num::NonZeroU64, ops::Range};

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{
    chunks::{Chunks, Copied, Row},
    index::Index,
};
use crate::{AccountId, Currency, FileId, HashSecret, Key, Timestamp, Words};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct StoredAccount {
    pub id: AccountId,
    pub currency: Currency,
    /// The low bits of its newest entry's position in the bucket's history, which may have forgotten it.
    pub latest: u32,
    /// The archive file with its newest archived entry.
    pub file: Option<FileId>,
    pub balance: u64,
    pub sequence: u64,
    /// The date of the newest id that it has forgotten.
    pub floor: Timestamp,
}

// Every replica holds millions, and a payment copies two. What only some accounts have belongs in `Restrictions`.
const _: () = assert!(size_of::<StoredAccount>() == 56);

/// The largest balance or count that a copy may hold. A sum is below 2^53, and a million a second take 2,000 years to
/// reach this, so adding to one cannot overflow.
pub(super) const MAX_NUMBER: u64 = (1 << 56) - 1;
/// The latest date that a UUIDv7 can hold.
pub(super) const MAX_DATE: u64 = (1 << 48) - 1;

impl StoredAccount {
    #[inline(always)]
    pub(super) fn fields(&self) -> Row {
        let &StoredAccount { id, currency, latest, file, balance, sequence, floor } = self;
        let (id, file) = (u128::from(id), file.map_or(0, |file| file.0.get()));
        [(id >> 64) as u64, id as u64, u32::from(currency).into(), latest.into(), file, balance, sequence, floor.0]
    }

    /// Its [digest](crate::digest).
    #[inline(always)]
    pub(super) fn digest(&self) -> u64 {
        let ([high, low, currency, latest, file, balance, sequence, floor], mut words) =
            (self.fields(), Words::default());
        words.push(high).push(low).push(currency).push(latest).push((file > 0).into());
        if file > 0 {
            words.push(file);
        }
        words.push(balance).push(sequence).push(floor).finish()
    }

    /// None if no account has these [`fields`](StoredAccount::fields).
    #[inline(always)]
    pub(super) fn from_fields(fields @ [.., balance, sequence, floor]: Row) -> Option<Self> {
        Self::from_any_numbers(fields).filter(|_| balance.max(sequence) <= MAX_NUMBER && floor <= MAX_DATE)
    }

    #[inline(always)]
    fn from_any_numbers([high, low, currency, latest, file, balance, sequence, floor]: Row) -> Option<Self> {
        Some(StoredAccount {
            id: AccountId::from(u128::from(high) << 64 | u128::from(low)),
            currency: u32::try_from(currency).ok()?.try_into().ok()?,
            latest: latest.try_into().ok()?,
            file: NonZeroU64::new(file).map(FileId),
            balance,
            sequence,
            floor: Timestamp(floor),
        })
    }
}

/// The id and currency of a bucket's first account. Every account's are XORed with them, so the bytes that they share
/// take no room.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Base([u64; 3]);

impl Base {
    #[inline(always)]
    pub fn xor(self, mut row: Row) -> Row {
        row.iter_mut().zip(self.0).for_each(|(number, base)| *number ^= base);
        row
    }
}

/// Accounts at rest.
#[derive(Default)]
struct Slots {
    rows: Chunks,
    base: Base,
}

impl Slots {
    #[inline(always)]
    fn id(&self, slot: u32) -> AccountId {
        let [high, low, ..] = self.base.xor(self.rows.get(slot as usize));
        AccountId::from(u128::from(high) << 64 | u128::from(low))
    }

    #[inline(always)]
    fn get(&self, slot: u32) -> StoredAccount {
        StoredAccount::from_any_numbers(self.base.xor(self.rows.get(slot as usize)))
            .expect("a stored account is unreadable")
    }

    #[inline(always)]
    fn replace(&mut self, slot: u32, old: &StoredAccount, new: &StoredAccount) {
        self.rows.replace(slot as usize, &self.base.xor(old.fields()), &self.base.xor(new.fields()));
    }

    #[inline(always)]
    fn push(&mut self, account: &StoredAccount) {
        let fields @ [high, low, currency, ..] = account.fields();
        if self.rows.len() == 0 {
            self.base = Base([high, low, currency]);
        }
        self.rows.push(&self.base.xor(fields));
    }
}

/// An account's slot most of the time, and otherwise any number. Replicas need not guess alike.
#[derive(Clone, Copy)]
pub(crate) struct Guess(pub u32);

impl Guess {
    pub const NONE: Guess = Guess(u32::MAX);
}

/// An account that is about to be found.
#[derive(Clone, Copy)]
pub(crate) struct Sought {
    pub id: AccountId,
    /// Its own, unless it is sought only to change its row. Any key of its bucket then does.
    pub key: Key,
    pub guess: Guess,
}

impl From<AccountId> for Sought {
    #[inline(always)]
    fn from(id: AccountId) -> Sought {
        Sought { id, key: id.key(), guess: Guess::NONE }
    }
}

/// An account and its place, for a caller that may go on to change it.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub key: Key,
    pub slot: u32,
    pub account: StoredAccount,
}

/// What finding an account reads comes first, as in a [`Bucket`](super::Bucket).
#[derive(Default)]
#[repr(C)]
pub(super) struct Accounts {
    slots: Slots,
    /// It keeps a byte of each hash, since all four would nearly double it. A table that grows reads its accounts' ids again.
    pub index: Index<u8, 12>,
    /// The sum of the balances in `slots`, in order of currency. It follows what is stored, and knows nothing of why.
    pub balances: SmallVec<[(Currency, u128); 1]>,
}

impl Accounts {
    pub fn len(&self) -> usize {
        self.slots.rows.len()
    }

    pub fn at(&self, slot: u32) -> StoredAccount {
        self.slots.get(slot)
    }

    pub fn iter(&self) -> impl Iterator<Item = StoredAccount> {
        (0..self.len() as u32).map(|slot| self.slots.get(slot))
    }

    #[inline(always)]
    pub fn get(&self, secret: &HashSecret, &Sought { id, key, guess }: &Sought) -> Option<Found> {
        let mut slot = guess.0;
        // It goes round twice at most. A loop keeps the code that reads a row from being inlined twice.
        loop {
            if let Some(account) = ((slot as usize) < self.len()).then(
                #[inline(always)]
                || self.slots.get(slot),
            ) && account.id == id
            {
                return Some(Found { key, slot, account });
            }
            slot = self.search(secret, id)?;
        }
    }

    /// It reads no account.
    pub fn guess(&self, secret: &HashSecret, id: AccountId) -> Guess {
        self.index.find(hash(secret, id), |_| true).map_or(Guess::NONE, Guess)
    }

    #[inline(never)]
    fn search(&self, secret: &HashSecret, id: AccountId) -> Option<u32> {
        self.index.find(hash(secret, id), |slot| self.slots.id(slot) == id)
    }

    /// The first of two steps that prefetch the account in a slot.
    #[inline(always)]
    pub fn prefetch_chunk(&self, slot: u32) {
        self.slots.rows.prefetch_chunk(slot as usize);
    }

    #[inline(always)]
    pub fn prefetch_row(&self, slot: u32) {
        self.slots.rows.prefetch_row(slot as usize);
    }

    #[inline]
    pub fn push(&mut self, secret: &HashSecret, account: &StoredAccount) -> u32 {
        let slot = u32::try_from(self.slots.rows.len()).expect("a bucket has more than 2^32 accounts");
        self.slots.push(account);
        self.register(secret, slot, account);
        slot
    }

    /// Appends copied rows as they are. `accounts` must be what they hold, and `base` this bucket's, if it has one yet.
    pub fn append(&mut self, secret: &HashSecret, base: Base, rows: Copied, accounts: &[StoredAccount]) {
        let first = u32::try_from(self.slots.rows.len()).expect("a bucket has more than 2^32 accounts");
        self.slots.base = base;
        self.slots.rows.append(rows);
        (first..).zip(accounts).for_each(|(slot, account)| self.register(secret, slot, account));
    }

    #[inline(always)]
    fn register(&mut self, secret: &HashSecret, slot: u32, account: &StoredAccount) {
        self.index.insert(hash(secret, account.id), slot, |_, slot| hash(secret, self.slots.id(slot)));
        *self.sum(account.currency) += u128::from(account.balance);
    }

    /// `old` must be what the slot holds.
    #[inline(always)]
    pub fn replace(&mut self, slot: u32, old: &StoredAccount, new: &StoredAccount) {
        assert!(old.id == new.id, "an account's slot holds another account");
        debug_assert!(*old == self.slots.get(slot), "an account has changed since it was found");
        self.slots.replace(slot, old, new);
        if old.currency != new.currency {
            *self.sum(new.currency) += u128::from(new.balance);
            *self.sum(old.currency) -= u128::from(old.balance);
        } else if old.balance != new.balance {
            let sum = self.sum(new.currency);
            *sum = *sum + u128::from(new.balance) - u128::from(old.balance);
        }
    }

    pub fn base(&self) -> Base {
        self.slots.base
    }

    /// Appends these accounts to `out` as a [run](super::run).
    pub fn copy(&self, slots: Range<u32>, out: &mut Vec<u8>) {
        self.slots.rows.copy(slots.start as usize..slots.end as usize, out);
    }

    /// Sizes the index for this many accounts, if it has none yet.
    pub fn reserve(&mut self, accounts: usize) {
        self.index.reserve(accounts);
    }

    pub fn shed(&mut self) -> bool {
        self.slots.rows.shed() || self.index.shed()
    }

    #[inline(always)]
    fn sum(&mut self, currency: Currency) -> &mut u128 {
        let is_first = self.balances.first().is_some_and(|&(first, _)| first == currency);
        let place = if is_first { 0 } else { self.place_of_sum(currency) };
        &mut self.balances.as_mut_slice()[place].1
    }

    #[inline(never)]
    fn place_of_sum(&mut self, currency: Currency) -> usize {
        self.balances.binary_search_by_key(&currency, |&(currency, _)| currency).unwrap_or_else(|place| {
            self.balances.reserve_exact(1);
            self.balances.insert(place, (currency, 0));
            place
        })
    }
}

#[inline(always)]
pub(super) fn hash(secret: &HashSecret, id: AccountId) -> u32 {
    secret.hash_one(u128::from(id)) as u32
}
