//! The currencies of accounts that were lately asked about.

use ledger::{AccountId, Currency, HashSecret};

/// The cache is set-associative, with as many slots in a set as fit in two cache lines.
const WAYS: usize = 6;
const ALL_WAYS: u8 = (1 << WAYS) - 1;
const PAGE_SETS: usize = 32;
/// To look through so many takes under a millisecond.
const MAX_SCANNED_PAGES: usize = 256;

#[derive(Clone, Copy)]
#[repr(C, align(128))]
struct Set {
    /// Those beyond `len` mean nothing.
    accounts: [AccountId; WAYS],
    currencies: [Currency; WAYS],
    len: u8,
    /// A bit for each account that has been asked about again.
    reused: u8,
    /// The way after the one that was last replaced.
    hand: u8,
}

impl Set {
    fn reuse(&mut self, account: AccountId) -> Option<Currency> {
        let matches = (0..WAYS).fold(0u8, |ways, way| ways | u8::from(self.accounts[way] == account) << way);
        let found = matches & ((1 << self.len) - 1);
        if found & !self.reused != 0 {
            self.reused |= found;
        }
        self.currencies.get(found.trailing_zeros() as usize).copied()
    }

    /// Replaces the oldest account that has not been reused. Once all have been, each must earn its place again.
    fn add(&mut self, account: AccountId, currency: Currency) {
        if self.reused == ALL_WAYS {
            self.reused = 0;
        }
        let mut ways = (0..WAYS).map(|step| (usize::from(self.hand) + step) % WAYS);
        let way = ways.find(|way| self.reused >> way & 1 == 0).expect("every account of the set is marked as reused");
        (self.accounts[way], self.currencies[way]) = (account, currency);
        self.hand = way as u8 + 1;
        self.len = self.len.max(self.hand);
    }
}

/// Each account has one small set. Riders who are paid once replace only each other there, and leave the merchants alone.
/// A secret decides which set, so that no caller can choose accounts that keep a busy merchant out.
///
/// The sets come a page at a time, as they are needed. A node first needs them when it activates its first shard,
/// with that shard's payments waiting, and to touch them all at once took 100 ms.
pub(super) struct Cache {
    secret: HashSecret,
    sets: usize,
    pages: Vec<Option<Box<[Set; PAGE_SETS]>>>,
}

impl Cache {
    pub fn new(capacity: usize, secret: HashSecret) -> Cache {
        let sets = capacity.div_ceil(WAYS).max(1);
        Cache { secret, sets, pages: vec![None; sets.div_ceil(PAGE_SETS)] }
    }

    pub fn get(&mut self, account: AccountId) -> Option<Currency> {
        let (page, set) = self.place(account);
        self.pages[page].as_mut()?[set].reuse(account)
    }

    /// Has the processor fetch their sets, so that the waits for memory overlap.
    pub fn prefetch(&self, accounts: impl Iterator<Item = AccountId>) {
        for (page, set) in accounts.map(|account| self.place(account)) {
            if let Some(page) = &self.pages[page] {
                branches::prefetch_read_data::<_, 0>(&page[set].accounts);
                branches::prefetch_read_data::<_, 0>(&page[set].len);
            }
        }
    }

    /// Returns whether it is new here.
    pub fn insert(&mut self, account: AccountId, currency: Currency) -> bool {
        let (page, set) = self.place(account);
        let empty = || Set { accounts: [account; WAYS], currencies: [currency; WAYS], len: 0, reused: 0, hand: 0 };
        let set = &mut self.pages[page].get_or_insert_with(|| Box::new([empty(); PAGE_SETS]))[set];
        let is_new = set.reuse(account).is_none();
        if is_new {
            set.add(account, currency);
        }
        is_new
    }

    /// For an account that other nodes have needed. One that is paid once here does not replace it.
    pub fn insert_as_reused(&mut self, account: AccountId, currency: Currency) {
        if self.insert(account, currency) {
            self.get(account);
        }
    }

    /// About `enough` of the accounts that have been reused, from a page on, and the page at which to go on.
    pub fn reused_from(&self, first: usize, enough: usize) -> (Vec<(AccountId, Currency)>, Option<usize>) {
        let mut found = Vec::new();
        for (number, page) in self.pages.iter().enumerate().skip(first) {
            if found.len() >= enough || number - first == MAX_SCANNED_PAGES {
                return (found, Some(number));
            }
            for set in page.iter().flat_map(|page| page.iter()) {
                let ways = (0..WAYS).filter(|way| set.reused >> way & 1 == 1);
                found.extend(ways.map(|way| (set.accounts[way], set.currencies[way])));
            }
        }
        (found, None)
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
    fn payees_that_are_paid_once_do_not_evict_the_merchants() {
        let (mut cache, currency) = (Cache::new(6_000, HashSecret::new(1)), "PNY".parse().unwrap());
        let merchants = || (0..3_000).map(AccountId::from);
        let riders = (10_000..110_000).map(AccountId::from);
        merchants().flat_map(|it| [it, it]).chain(riders).for_each(|account| _ = cache.insert(account, currency));
        assert!(merchants().filter(|&merchant| cache.get(merchant).is_some()).count() > 2_200);
        assert!((3_000..10_000).all(|stranger| cache.get(stranger.into()).is_none()));
    }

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
