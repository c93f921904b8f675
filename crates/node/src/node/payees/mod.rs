//! Finds out which currency the accounts of other shards hold.
//!
//! A credit can never fail, so its payee must be known to exist before the debit; and an account's currency before it
//! is opened. **Invariant:** `Holds` may come from any replica or from memory, since accounts are never deleted and
//! never change currency. `Missing` comes only from a confirmed read that began after the request arrived.
//!
//! A turn's requests are checked together, so their waits for memory overlap. Those that are left go in rounds, in
//! which each other shard gets one question.

mod cache;
mod popular;

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use ledger::{Account, AccountId, Currency, HashSecret, Payee};
use routing::Target;
use wire::{Answer, PeerMessage, PeerOp};

use self::{cache::Cache, popular::Popular};
use crate::{
    Node,
    context::{Check, PendingRequest, RpcTag},
    env::output::Caller,
};

/// Rounds of questions are spaced so that there are about this many questions to a beat, but are never further apart
/// than so many beats. Only a leader that pays many strangers, as the reserve's does, has to wait.
const LOOKUPS_PER_INTERVAL: u32 = 6;
const MAX_INTERVALS: u32 = 4;
/// The list of popular payees is this many times shorter than the cache.
const POPULAR_SHARE: usize = 8;
/// Popular payees are cached a few in each turn, since each may touch a fresh page. More than so many are dropped.
const CACHED_PER_TURN: usize = 16;
const MAX_HEARD: usize = 1 << 17;

pub(crate) struct Payees {
    /// This turn's.
    pub unchecked: Vec<Check>,
    /// For the next round of questions.
    unasked: Vec<Check>,
    next_round: Duration,
    /// Checks that other nodes have been asked.
    asked: usize,
    /// Popular payees that others have told of, on their way into the cache.
    heard: VecDeque<(AccountId, Currency)>,
    cache: Cache,
    popular: Popular,
}

impl Payees {
    pub fn new(capacity: usize, secret: HashSecret) -> Payees {
        let (unchecked, unasked, next_round, asked, heard) = Default::default();
        let (cache, popular) = (Cache::new(capacity, secret), Popular::new(capacity / POPULAR_SHARE, secret));
        Payees { unchecked, unasked, next_round, asked, heard, cache, popular }
    }

    pub fn open_requests(&self) -> usize {
        self.unchecked.len() + self.unasked.len() + self.asked
    }

    pub fn learn(&mut self, payees: Vec<(AccountId, Currency)>) {
        self.heard.extend(payees.into_iter().take(MAX_HEARD - self.heard.len()));
    }
}

impl Node {
    pub(crate) fn check_payees(&mut self) {
        let Payees { heard, cache, .. } = &mut self.payees;
        heard.drain(..heard.len().min(CACHED_PER_TURN)).for_each(|(id, currency)| _ = cache.insert(id, currency));

        let checks = std::mem::take(&mut self.payees.unchecked);
        self.payees.cache.prefetch(checks.iter().map(|&(account, _)| account));
        let cached = Vec::from_iter(checks.iter().map(|&(account, _)| self.payees.cache.get(account)));
        let uncached = checks.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
        let uncached = Vec::from_iter(uncached.map(|(&(account, _), _)| account));
        let mut held = self.currencies_held_here(&uncached).into_iter();

        for ((account, request), cached) in checks.into_iter().zip(cached) {
            match cached.or_else(|| held.next()?) {
                Some(currency) => self.resume(request, Payee::Holds(currency)),
                None => self.payees.unasked.push((account, request)),
            }
        }
        if !self.payees.unasked.is_empty() && self.cx.env.is_due(self.payees.next_round) {
            self.ask_round();
        }
    }

    fn ask_round(&mut self) {
        let mut by_owner: BTreeMap<_, Vec<Check>> = BTreeMap::new();
        for check in self.payees.unasked.drain(..) {
            let owner = self.cx.hints.routes().get(check.0.key()).map(|route| route.marker.group);
            by_owner.entry(owner).or_default().push(check);
        }
        let questions = (by_owner.len() as u32).min(LOOKUPS_PER_INTERVAL * MAX_INTERVALS);
        self.payees.next_round = self.cx.env.now + self.cx.batch_timer.interval() * questions / LOOKUPS_PER_INTERVAL;
        for checks in by_owner.into_values() {
            match <[Check; 1]>::try_from(checks) {
                Ok([only]) => self.ask_owner(only),
                Err(checks) => {
                    self.payees.asked += checks.len();
                    let accounts = checks.iter().map(|&(account, _)| account).collect();
                    self.cx.call(PeerOp::CurrenciesOf(accounts), Target::Owner, RpcTag::Checks(checks));
                }
            }
        }
    }

    /// For a node that asks. It hears of the popular payees in the same packet.
    pub(crate) fn tell_currencies(&mut self, asker: &Caller, accounts: &[AccountId]) -> Vec<Option<Currency>> {
        let currencies = self.currencies_held_here(accounts);
        let Payees { cache, popular, .. } = &mut self.payees;
        cache.prefetch(accounts.iter().copied());
        for (&account, currency) in accounts.iter().zip(&currencies).filter_map(|(id, held)| Some((id, (*held)?))) {
            if !cache.insert(account, currency) {
                popular.add(account, currency);
            }
        }
        if let Caller::Node(node, _) = asker
            && let news = popular.news_for(node)
            && !news.is_empty()
        {
            self.cx.env.output.send(node, PeerMessage::Payees(news));
        }
        currencies
    }

    fn currencies_held_here(&self, accounts: &[AccountId]) -> Vec<Option<Currency>> {
        let mut currencies = vec![None; accounts.len()];
        self.replicas.values().for_each(|replica| replica.group.shard.fill_currencies(accounts, &mut currencies));
        currencies
    }

    /// An account that the other node did not have may still exist, so its owner is asked.
    pub(crate) fn heard_of_payees(&mut self, checks: Vec<Check>, answer: Answer) {
        self.payees.asked -= checks.len();
        let Answer::Currencies(currencies) = answer else {
            return checks.into_iter().for_each(|(_, request)| self.resume(request, Payee::Unchecked));
        };
        self.payees.cache.prefetch(checks.iter().map(|&(account, _)| account));
        let mut currencies = currencies.into_iter();
        for check in checks {
            match currencies.next().flatten() {
                Some(currency) => self.heard_of_payee(check, Answer::Holds(currency)),
                None => self.ask_owner(check),
            }
        }
    }

    pub(crate) fn heard_from_owner(&mut self, check: Check, answer: Answer) {
        self.payees.asked -= 1;
        self.heard_of_payee(check, answer);
    }

    fn heard_of_payee(&mut self, (account, request): Check, answer: Answer) {
        let payee = match answer {
            Answer::Holds(currency) | Answer::Account(Some(Account { currency, .. })) => {
                self.payees.cache.insert(account, currency);
                Payee::Holds(currency)
            }
            Answer::Account(None) => Payee::Missing,
            _ => Payee::Unchecked,
        };
        self.resume(request, payee);
    }

    fn ask_owner(&mut self, check: Check) {
        self.payees.asked += 1;
        self.cx.call(PeerOp::CurrencyOf(check.0), Target::Owner, RpcTag::Check(Box::new(check)));
    }

    fn resume(&mut self, request: PendingRequest, payee: Payee) {
        self.dispatch(PendingRequest { checked: Some(payee), ..request });
    }
}
