//! Finds out which currency the accounts of other shards hold.
//!
//! A credit can never fail, so its payee must be known to exist before the debit; and an account's currency before it
//! is opened. **Invariant:** `Holds` may come from any replica or from memory, since accounts are never deleted and
//! never change currency. `Missing` comes only from a confirmed read that began after the request arrived.
//!
//! A turn's requests are checked together, so their waits for memory overlap and each other shard gets one question.

use std::collections::BTreeMap;

use ledger::{Account, AccountId, Currency, Payee};
use routing::Target;
use wire::{Answer, PeerOp};

use crate::{Node, context::Purpose, dispatch::Ask};

/// A request, and the account that it waits to hear about.
pub(crate) type Check = (AccountId, Ask);

pub(crate) struct Payees {
    /// This turn's.
    pub unchecked: Vec<Check>,
    /// Checks that other nodes have been asked together.
    pub asked: usize,
    cache: Cache,
}

impl Payees {
    pub fn new(capacity: usize) -> Payees {
        Payees { unchecked: Vec::new(), asked: 0, cache: Cache::new(capacity.max(1)) }
    }
}

impl Node {
    pub(crate) fn check_payees(&mut self) {
        let checks = std::mem::take(&mut self.payees.unchecked);
        let cached = Vec::from_iter(checks.iter().map(|&(account, _)| self.payees.cache.get(account)));
        let uncached = checks.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
        let uncached = Vec::from_iter(uncached.map(|(&(account, _), _)| account));
        let mut held = self.currencies_held_here(&uncached).into_iter();

        let mut by_owner: BTreeMap<_, Vec<Check>> = BTreeMap::new();
        for ((account, ask), cached) in checks.into_iter().zip(cached) {
            if let Some(currency) = cached.or_else(|| held.next()?) {
                self.resume(ask, Payee::Holds(currency));
            } else {
                let owner = self.cx.hints.routes().get(account.key()).map(|route| route.marker.group);
                by_owner.entry(owner).or_default().push((account, ask));
            }
        }
        for checks in by_owner.into_values() {
            match <[Check; 1]>::try_from(checks) {
                Ok([only]) => self.ask_owner(only),
                Err(checks) => {
                    self.payees.asked += checks.len();
                    let accounts = checks.iter().map(|&(account, _)| account).collect();
                    self.cx.call(PeerOp::CurrenciesOf(accounts), Target::Owner, Purpose::Checks(checks));
                }
            }
        }
    }

    pub(crate) fn currency_held_here(&self, account: AccountId) -> Option<Currency> {
        self.replicas.values().find_map(|replica| replica.group.shard.currency_of(account))
    }

    pub(crate) fn currencies_held_here(&self, accounts: &[AccountId]) -> Vec<Option<Currency>> {
        let mut currencies = vec![None; accounts.len()];
        self.replicas.values().for_each(|replica| replica.group.shard.fill_currencies(accounts, &mut currencies));
        currencies
    }

    /// An account that the other node did not have may still exist, so its owner is asked.
    pub(crate) fn heard_of_payees(&mut self, checks: Vec<Check>, answer: Answer) {
        self.payees.asked -= checks.len();
        let Answer::Currencies(currencies) = answer else {
            return checks.into_iter().for_each(|(_, ask)| self.resume(ask, Payee::Unchecked));
        };
        let mut currencies = currencies.into_iter();
        for check in checks {
            match currencies.next().flatten() {
                Some(currency) => self.heard_of_payee(check, Answer::Holds(currency)),
                None => self.ask_owner(check),
            }
        }
    }

    pub(crate) fn heard_of_payee(&mut self, (account, ask): Check, answer: Answer) {
        let payee = match answer {
            Answer::Holds(currency) | Answer::Account(Some(Account { currency, .. })) => {
                self.payees.cache.insert(account, currency);
                Payee::Holds(currency)
            }
            Answer::Account(None) => Payee::Missing,
            _ => Payee::Unchecked,
        };
        self.resume(ask, payee);
    }

    fn ask_owner(&mut self, check: Check) {
        self.cx.call(PeerOp::CurrencyOf(check.0), Target::Owner, Purpose::Check(Box::new(check)));
    }

    fn resume(&mut self, ask: Ask, payee: Payee) {
        self.dispatch(Ask { checked: Some(payee), ..ask });
    }
}

/// Each account has one slot, and evicts whoever had it.
///
/// The slots come a page at a time, as they are needed. A node first needs them when it activates its first shard,
/// with that shard's payments waiting, and to touch them all at once took 100 ms.
struct Cache {
    capacity: usize,
    pages: Vec<Option<Box<Page>>>,
}

const PAGE_SLOTS: usize = 128;
type Page = [Option<(AccountId, Currency)>; PAGE_SLOTS];

impl Cache {
    fn new(capacity: usize) -> Cache {
        Cache { capacity, pages: vec![None; capacity.div_ceil(PAGE_SLOTS)] }
    }

    fn get(&self, account: AccountId) -> Option<Currency> {
        let (page, slot) = self.place(account);
        let (cached, currency) = self.pages[page].as_ref()?[slot]?;
        (cached == account).then_some(currency)
    }

    fn insert(&mut self, account: AccountId, currency: Currency) {
        let (page, slot) = self.place(account);
        self.pages[page].get_or_insert_with(|| Box::new([None; PAGE_SLOTS]))[slot] = Some((account, currency));
    }

    fn place(&self, account: AccountId) -> (usize, usize) {
        let index = account.key().0 as usize % self.capacity;
        (index / PAGE_SLOTS, index % PAGE_SLOTS)
    }
}
