//! The currencies of accounts that were lately asked about.

use std::hint::black_box;

use ledger::{AccountId, Currency, HashSecret};

/// The cache is set-associative, with this many slots in a set. With only one, collisions would keep out a sixth of
/// the merchants even while two thirds of the slots were free.
const WAYS: usize = 4;
const PAGE_SETS: usize = 32;
type Page = [[Option<(AccountId, Currency)>; WAYS]; PAGE_SETS];

/// Each account has one small set, and evicts the oldest in it. A secret decides which set, so that no caller can
/// choose accounts that keep a busy merchant out.
///
/// The sets come a page at a time, as they are needed. A node first needs them when it activates its first shard,
/// with that shard's payments waiting, and to touch them all at once took 100 ms.
pub(super) struct Cache {
    secret: HashSecret,
    sets: usize,
    pages: Vec<Option<Box<Page>>>,
}

impl Cache {
    pub fn new(capacity: usize, secret: HashSecret) -> Cache {
        let sets = capacity.div_ceil(WAYS).max(1);
        Cache { secret, sets, pages: vec![None; sets.div_ceil(PAGE_SETS)] }
    }

    pub fn get(&self, account: AccountId) -> Option<Currency> {
        let (page, set) = self.place(account);
        let set = &self.pages[page].as_ref()?[set];
        set.iter().flatten().find(|(cached, _)| *cached == account).map(|&(_, currency)| currency)
    }

    /// Loads their sets in a loop so short that the waits for memory overlap.
    pub fn prefetch(&self, accounts: impl Iterator<Item = AccountId>) {
        let places = Vec::from_iter(accounts.map(|account| self.place(account)));
        let sets = Vec::from_iter(places.into_iter().filter_map(|(page, set)| Some(&self.pages[page].as_ref()?[set])));
        sets.iter().for_each(|set| _ = black_box(set.iter().flatten().count()));
    }

    /// Returns whether it is new here.
    pub fn insert(&mut self, account: AccountId, currency: Currency) -> bool {
        let is_new = self.get(account).is_none();
        if is_new {
            let (page, set) = self.place(account);
            let set = &mut self.pages[page].get_or_insert_default()[set];
            set.rotate_right(1);
            set[0] = Some((account, currency));
        }
        is_new
    }

    fn place(&self, account: AccountId) -> (usize, usize) {
        let index = self.secret.portable_hash(account) as usize % self.sets;
        (index / PAGE_SETS, index % PAGE_SETS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accounts_chosen_by_their_keys_do_not_evict_a_merchant() {
        let (mut cache, currency) = (Cache::new(4096, HashSecret::new(1)), "PNY".parse().unwrap());
        let merchant = AccountId::from(0);
        cache.insert(merchant, currency);
        let is_alike = |account: &AccountId| account.key().0 as u16 == merchant.key().0 as u16;
        for account in (1..).map(AccountId::from).filter(is_alike).take(4 * WAYS) {
            cache.insert(account, currency);
        }
        assert_eq!(cache.get(merchant), Some(currency));
    }
}
