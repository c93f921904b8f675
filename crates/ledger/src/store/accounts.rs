//! One bucket's accounts: dense, in the order that they were opened, with a hash index beside them.
//!
//! The index hashes the id with a secret. An account's key would not do: its formula is public, so a caller can give
//! any number of accounts the same key. It can also crowd them all into one bucket, so the index grows in small steps.

use std::{hash::BuildHasher, hint::black_box, ops::Range};

use serde::{Deserialize, Serialize};

use super::{
    chunks::Chunks,
    index::{Index, Probe},
    narrow::{U48, U56},
};
use crate::{Account, AccountId, Currency, FileId, HashSecret, Key, Timestamp};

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

impl From<StoredAccount> for Account {
    fn from(StoredAccount { id, currency, balance, sequence, .. }: StoredAccount) -> Account {
        Account { id, currency, balance, sequence }
    }
}

/// The same, at rest. It is slow to copy just after one of its odd-sized fields was written, so nothing else sees it.
#[derive(Clone, Copy)]
#[repr(C, packed(4))]
struct Packed {
    id: AccountId,
    currency: Currency,
    latest: u32,
    file: Option<FileId>,
    balance: U56,
    sequence: U56,
    floor: U48,
}

const _: () = assert!(size_of::<Packed>() == 52);

impl Packed {
    fn new(&StoredAccount { id, currency, latest, file, balance, sequence, floor }: &StoredAccount) -> Packed {
        let (balance, sequence, floor) = (U56::new(balance), U56::new(sequence), U48::new(floor.0));
        Packed { id, currency, latest, file, balance, sequence, floor }
    }

    fn get(&self) -> StoredAccount {
        let Packed { id, currency, latest, file, balance, sequence, floor } = *self;
        let (balance, sequence, floor) = (balance.get(), sequence.get(), Timestamp(floor.get()));
        StoredAccount { id, currency, latest, file, balance, sequence, floor }
    }
}

/// An account and its place, for a caller that may go on to change it.
#[derive(Clone, Copy)]
pub(crate) struct Found {
    pub key: Key,
    pub slot: u32,
    pub account: StoredAccount,
}

pub(super) struct Accounts {
    slots: Chunks<Packed>,
    index: Index,
    secret: HashSecret,
    /// The sum of the balances in `slots`, in order of currency. It follows what is stored, and knows nothing of why.
    pub balances: Vec<(Currency, u128)>,
}

impl Accounts {
    pub fn new(secret: HashSecret) -> Accounts {
        Accounts { slots: Chunks::default(), index: Index::default(), secret, balances: Vec::new() }
    }

    #[inline]
    pub fn hash(&self, id: AccountId) -> u32 {
        self.secret.hash_one(u128::from(id)) as u32
    }

    pub fn len(&self) -> usize {
        self.slots.len()
    }

    #[inline]
    pub fn get(&self, key: Key, id: AccountId) -> Option<Found> {
        let slot = self.index.find(self.hash(id), |slot| { self.slots[slot as usize].id } == id)?;
        Some(Found { key, slot, account: self.slots[slot as usize].get() })
    }

    /// Loads its own fields.
    pub fn touch(&self) -> usize {
        self.slots.len() ^ self.index.touch() ^ self.balances.len()
    }

    /// By the index alone, which is seldom wrong.
    pub fn likely_slot(&self, hash: u32) -> Option<u32> {
        self.index.find(hash, |_| true)
    }

    pub fn probe(&self, hash: u32) -> Option<Probe<'_>> {
        self.index.probe(hash)
    }

    /// Loads both ends of an account.
    pub fn touch_slot(&self, slot: u32) -> (AccountId, U48) {
        let account = &self.slots[slot as usize];
        (account.id, account.floor)
    }

    #[inline]
    pub fn push(&mut self, account: &StoredAccount) -> u32 {
        let slot = u32::try_from(self.slots.len()).expect("a bucket has more than 2^32 accounts");
        self.slots.push(Packed::new(account));
        self.index.insert(self.hash(account.id), slot);
        *self.sum(account.currency) += u128::from(account.balance);
        slot
    }

    /// Gives what was there.
    #[inline]
    pub fn replace(&mut self, slot: u32, account: &StoredAccount) -> StoredAccount {
        let packed = &mut self.slots[slot as usize];
        let old = packed.get();
        assert!(old.id == account.id, "an account's slot holds another account");
        *packed = Packed::new(account);
        if (old.currency, old.balance) != (account.currency, account.balance) {
            *self.sum(account.currency) += u128::from(account.balance);
            *self.sum(old.currency) -= u128::from(old.balance);
        }
        old
    }

    pub fn slots(&self, slots: Range<u32>) -> impl ExactSizeIterator<Item = StoredAccount> {
        // Chunks lie far apart. A loop this short has many of them on their way from memory at once.
        black_box(slots.clone().fold(0, |all, slot| all ^ self.slots[slot as usize].latest));
        slots.map(|slot| self.slots[slot as usize].get())
    }

    /// Sizes the index for this many accounts, if it has none yet.
    pub fn reserve(&mut self, accounts: usize) {
        self.index.reserve(accounts);
    }

    pub fn shed(&mut self) -> bool {
        self.slots.shed() || self.index.shed()
    }

    fn sum(&mut self, currency: Currency) -> &mut u128 {
        let place = self.balances.binary_search_by_key(&currency, |&(currency, _)| currency).unwrap_or_else(|place| {
            self.balances.reserve_exact(1);
            self.balances.insert(place, (currency, 0));
            place
        });
        &mut self.balances[place].1
    }
}
