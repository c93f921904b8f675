//! Finds out which currency the accounts of other shards hold.
//!
//! A credit can never fail, so its payee must be known to exist before the debit; and an account's currency before it
//! is opened. **Invariant:** `Holds` may come from any replica or from memory, since accounts are never deleted and
//! never change currency. `Missing` comes only from a confirmed read that began after the request arrived.
//!
//! Most payees are merchants, which every leader soon has in its cache: an owner that is asked about one account tells the
//! asker of its other popular ones too. For the rest, each owner gets one question a turn, through the overlay.
//! Followers cache the payees that the log confirms, so that a new leader can pay whomever the old one did.

mod cache;
mod popular;

use std::collections::{BTreeMap, VecDeque};

use ledger::{Account, AccountId, Currency, HashSecret, Payee};
use rand::seq::IteratorRandom;
use routing::Target;
use wire::{Answer, PeerOp, Unavailable};

use self::{cache::Cache, popular::Popular};
use crate::{
    Node,
    context::{Check, RpcTag},
    env::output::Caller,
};

/// The list of popular payees is this many times shorter than the cache.
const POPULAR_SHARE: usize = 8;
/// Popular payees are cached a few in each turn, since each may touch a fresh page. More than so many are dropped.
const CACHED_PER_TURN: usize = 16;
const MAX_HEARD: usize = 1 << 17;
/// Payments may be waiting for the payees of inherited receipts, so turns follow at once until all of those are cached.
const INHERITED_PER_TURN: usize = 256;

pub(crate) struct Payees {
    /// The checks that this turn's requests need.
    pub unchecked: Vec<Check>,
    /// Checks that other nodes have been asked.
    asked: usize,
    /// Whether another shard's node has been asked about a reserve whose own shard cannot be reached.
    is_asking_around: bool,
    /// Popular payees that others have told of, on their way into the cache.
    heard: VecDeque<(AccountId, Currency)>,
    cache: Cache,
    popular: Popular,
}

impl Payees {
    pub fn new(capacity: usize, secret: HashSecret) -> Payees {
        let (unchecked, asked, is_asking_around, heard) = Default::default();
        let (cache, popular) = (Cache::new(capacity, secret), Popular::new(capacity / POPULAR_SHARE, secret));
        Payees { unchecked, asked, is_asking_around, heard, cache, popular }
    }

    pub fn open_requests(&self) -> usize {
        self.unchecked.len() + self.asked
    }

    fn learn(&mut self, payees: Vec<(AccountId, Currency)>) {
        self.heard.extend(payees.into_iter().take(MAX_HEARD - self.heard.len()));
    }
}

impl Node {
    pub(crate) fn check_payees(&mut self) {
        let Payees { heard, cache, .. } = &mut self.payees;
        cache.prefetch(self.cx.paid_payees.iter().map(|&(account, _)| account));
        self.cx.paid_payees.drain(..).for_each(|(id, currency)| _ = cache.insert(id, currency));
        let inherited = std::iter::from_fn(|| self.cx.inherited_payees.pop_first());
        inherited.take(INHERITED_PER_TURN).for_each(|(id, currency)| _ = cache.insert(id, currency));
        if !self.cx.inherited_payees.is_empty() {
            self.cx.env.wake_by(self.cx.env.now);
        }
        heard.drain(..heard.len().min(CACHED_PER_TURN)).for_each(|(id, currency)| _ = cache.insert(id, currency));
        // A transfer with fees comes back for each of its payees.
        while !self.payees.unchecked.is_empty() {
            self.make_checks();
        }
    }

    fn make_checks(&mut self) {
        let checks = std::mem::take(&mut self.payees.unchecked);
        self.payees.cache.prefetch(checks.iter().map(|&(account, _)| account));
        let cached = Vec::from_iter(checks.iter().map(|&(account, _)| self.payees.cache.get(account)));
        let uncached = checks.iter().zip(&cached).filter(|(_, cached)| cached.is_none());
        let uncached = Vec::from_iter(uncached.map(|(&(account, _), _)| account));
        let mut held = self.currencies_held_here(&uncached).into_iter();

        let mut by_owner: BTreeMap<_, Vec<Check>> = BTreeMap::new();
        for ((account, request), cached) in checks.into_iter().zip(cached) {
            match cached.or_else(|| held.next()?).or_else(|| self.deduce_reserve(account)) {
                Some(currency) => self.resume((account, request), Payee::Holds(currency)),
                None => by_owner.entry(self.cx.owner(account.key())).or_default().push((account, request)),
            }
        }
        for (owner, mut checks) in by_owner {
            let room = self.cx.waits.room(owner, self.cx.env.config.limits.open_requests);
            checks.drain(room.min(checks.len())..).for_each(|check| self.refuse_check(check));
            if checks.is_empty() {
                continue;
            }
            let wait = self.cx.waits.claim(owner, checks.len());
            self.payees.asked += checks.len();
            let accounts = checks.iter().map(|&(account, _)| account).collect();
            self.cx.call(PeerOp::CurrenciesOf(accounts), Target::Owner, RpcTag::Checks(checks, wait));
        }
    }

    /// Any account in a currency shows that its reserve exists, so the reserve's shard need not be up.
    fn deduce_reserve(&mut self, account: AccountId) -> Option<Currency> {
        let currency = account.reserved_currency()?;
        self.replicas.values().find(|replica| replica.group.shard.has_account_in(currency))?;
        self.payees.cache.insert(account, currency);
        Some(currency)
    }

    /// This node has no account in the currency, and the reserve's shard is silent. Another shard may have one, so a random
    /// shard's leader is asked, for the sake of the caller's retry.
    fn ask_around(&mut self, reserve: AccountId) {
        let cx = &mut self.cx;
        let others = cx.hints.routes().spans().filter(|(span, _)| !span.contains(reserve.key()));
        let leaders = others.filter_map(|(_, route)| Some(&route.leader()?.addr));
        if !self.payees.is_asking_around
            && let Some(node) = leaders.filter(|&node| *node != cx.env.config.addr).choose(&mut cx.env.rng).cloned()
        {
            self.payees.is_asking_around = true;
            cx.call(PeerOp::CurrenciesOf(vec![reserve]), Target::Node(node), RpcTag::Reserve(reserve));
        }
    }

    pub(crate) fn heard_of_reserve(&mut self, reserve: AccountId, answer: Answer) {
        self.payees.is_asking_around = false;
        if let Answer::Currencies { held, popular } = answer {
            held.into_iter().flatten().for_each(|currency| _ = self.payees.cache.insert(reserve, currency));
            self.payees.learn(popular);
        }
    }

    /// Answers another node's question. An account that is asked about repeatedly counts as popular.
    pub(crate) fn answer_payee_check(&mut self, asker: &Caller, accounts: &[AccountId]) -> Answer {
        let held = accounts.iter().zip(self.currencies_held_here(accounts));
        let held = Vec::from_iter(held.map(|(&account, held)| held.or_else(|| self.deduce_reserve(account))));
        let Payees { cache, popular, .. } = &mut self.payees;
        cache.prefetch(accounts.iter().copied());
        for (&account, currency) in accounts.iter().zip(&held).filter_map(|(id, held)| Some((id, (*held)?))) {
            if !cache.insert(account, currency) {
                popular.asked_again(account, currency, self.cx.hints.nodes().len());
            }
        }
        let popular = match asker {
            Caller::Node(node, _) | Caller::Overlay(node, _) => popular.news_for(node),
            Caller::Client(..) => Vec::new(),
        };
        Answer::Currencies { held, popular }
    }

    pub(crate) fn currencies_held_here(&self, accounts: &[AccountId]) -> Vec<Option<Currency>> {
        let mut currencies = vec![None; accounts.len()];
        self.replicas.values().for_each(|replica| replica.group.shard.fill_currencies(accounts, &mut currencies));
        currencies
    }

    /// An account that the other node did not have may still exist, so its owner is asked.
    pub(crate) fn heard_of_payees(&mut self, checks: Vec<Check>, answer: Answer) {
        self.payees.asked -= checks.len();
        let Answer::Currencies { held, popular } = answer else {
            return checks.into_iter().for_each(|check| self.resume(check, Payee::Unchecked));
        };
        self.payees.cache.prefetch(checks.iter().map(|&(account, _)| account));
        self.payees.learn(popular);
        let mut currencies = held.into_iter();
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
        self.resume((account, request), payee);
    }

    fn ask_owner(&mut self, check: Check) {
        let Some(wait) = self.cx.wait_for(self.cx.owner(check.0.key())) else { return self.refuse_check(check) };
        self.payees.asked += 1;
        self.cx.call(PeerOp::CurrencyOf(check.0), Target::Owner, RpcTag::Check(Box::new(check), wait));
    }

    /// Too many requests wait for the account's shard already.
    fn refuse_check(&mut self, (_, request): Check) {
        self.cx.env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
    }

    fn resume(&mut self, (account, mut request): Check, payee: Payee) {
        if payee == Payee::Unchecked && account.is_reserve() {
            self.ask_around(account);
        }
        request.learn(account, payee);
        self.dispatch(request);
    }
}
