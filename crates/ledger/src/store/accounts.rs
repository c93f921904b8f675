//! One bucket's accounts: dense, in the order that they were opened, with a hash index beside them.

use hashbrown::HashTable;
use serde::{Deserialize, Serialize};

use super::{
    chunks::Chunks,
    narrow::{U48, U56},
};
use crate::{Account, AccountId, Currency, FileId, Key};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[repr(C, packed(4))]
pub(crate) struct StoredAccount {
    pub id: AccountId,
    pub currency: Currency,
    /// The low bits of its newest entry's position in the bucket's history, which may have forgotten it.
    pub latest: u32,
    /// The archive file with its newest archived entry.
    pub file: Option<FileId>,
    pub balance: U56,
    pub sequence: U56,
    /// The date of the newest id that it has forgotten.
    pub floor: U48,
}

const _: () = assert!(size_of::<StoredAccount>() == 52);

impl From<StoredAccount> for Account {
    fn from(StoredAccount { id, currency, balance, sequence, .. }: StoredAccount) -> Account {
        Account { id, currency, balance: balance.get(), sequence: sequence.get() }
    }
}

#[derive(Default)]
pub(super) struct Accounts {
    slots: Chunks<StoredAccount>,
    index: HashTable<u32>,
    /// The sum of the balances in `slots`, in order of currency. It follows what is stored, and knows nothing of why.
    pub balances: Vec<(Currency, u128)>,
}

impl Accounts {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn get(&self, key: Key, id: AccountId) -> Option<StoredAccount> {
        self.slot(key, id).map(|slot| self.slots[slot as usize])
    }

    /// Loads its own fields.
    pub fn touch(&self) -> usize {
        self.slots.len() ^ self.index.len() ^ self.balances.len()
    }

    /// By the index alone, which is seldom wrong.
    pub fn likely_slot(&self, key: Key) -> Option<u32> {
        self.index.iter_hash(spread(key)).next().copied()
    }

    /// Loads both ends of an account.
    pub fn touch_slot(&self, slot: u32) -> (AccountId, U48) {
        let account = &self.slots[slot as usize];
        (account.id, account.floor)
    }

    /// Gives the account's slot, and what was there.
    pub fn put(&mut self, key: Key, account: StoredAccount) -> (u32, Option<StoredAccount>) {
        *self.sum(account.currency) += u128::from(account.balance.get());
        if let Some(slot) = self.slot(key, account.id) {
            let old = std::mem::replace(&mut self.slots[slot as usize], account);
            *self.sum(old.currency) -= u128::from(old.balance.get());
            return (slot, Some(old));
        }
        let slot = u32::try_from(self.slots.len()).expect("a bucket has under 2^32 accounts");
        self.slots.push(account);
        self.index.insert_unique(spread(key), slot, |&slot| spread({ self.slots[slot as usize].id }.key()));
        (slot, None)
    }

    pub fn from(&self, slot: u32) -> impl Iterator<Item = (u32, StoredAccount)> {
        (slot..self.slots.len() as u32).map(|slot| (slot, self.slots[slot as usize]))
    }

    pub fn shed(&mut self) -> bool {
        self.slots.shed()
    }

    fn sum(&mut self, currency: Currency) -> &mut u128 {
        let place = self.balances.binary_search_by_key(&currency, |&(currency, _)| currency).unwrap_or_else(|place| {
            self.balances.reserve_exact(1);
            self.balances.insert(place, (currency, 0));
            place
        });
        &mut self.balances[place].1
    }

    fn slot(&self, key: Key, id: AccountId) -> Option<u32> {
        self.index.find(spread(key), |&slot| { self.slots[slot as usize].id } == id).copied()
    }
}

/// The table needs its hashes' top bits to vary, and a bucket's keys all start alike.
fn spread(key: Key) -> u64 {
    key.0.wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
