//! Remembers which currency the accounts of other shards hold, so that most transfers need ask nobody.
//! Accounts are never deleted and never change currency, so an entry never goes stale.

use ledger::{AccountId, Currency};

/// Each account has one slot, and evicts whoever had it: no lookup or insertion ever costs more than another.
pub(crate) struct Payees {
    capacity: usize,
    /// Empty until first needed: a node that leads nothing needs none.
    slots: Vec<Option<(AccountId, Currency)>>,
}

impl Payees {
    pub fn new(capacity: usize) -> Payees {
        Payees { capacity: capacity.max(1), slots: Vec::new() }
    }

    pub fn get(&self, account: AccountId) -> Option<Currency> {
        let (cached, currency) = (*self.slots.get(self.slot(account))?)?;
        (cached == account).then_some(currency)
    }

    pub fn insert(&mut self, account: AccountId, currency: Currency) {
        let slot = self.slot(account);
        self.slots.resize(self.capacity, None);
        self.slots[slot] = Some((account, currency));
    }

    fn slot(&self, account: AccountId) -> usize {
        account.key().0 as usize % self.capacity
    }
}
