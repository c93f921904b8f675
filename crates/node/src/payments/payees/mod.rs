//! Finds out which currency the accounts of other shards hold.
//!
//! A credit can never fail, so its payee must be known to exist before the debit; and an account's currency before it
//! is opened. **Invariant:** `Holds` may come from any replica or from memory, since accounts are never deleted and
//! never change currency. `Missing` comes only from a confirmed read that began after the request arrived.
//!
//! Most payees are merchants, which every leader soon has in its cache: an owner that is asked about one account tells the
//! asker of its other popular ones too. For the rest, each owner gets one question a turn, at a [`nearby`] replica if there is one.
//! Followers cache the payees that the log confirms, so that a new leader can pay whomever the old one did.

mod cache;
pub(crate) mod cold;
mod nearby;
mod popular;
mod warming;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    iter::Zip,
    vec::IntoIter,
};

use ledger::{Account, AccountId, Currency, GroupId, HashSecret, Payee};
use rand::seq::IteratorRandom;
use routing::Target;
use wire::{Addr, Answer, PeerOp, Unavailable};

use self::{cache::Cache, nearby::Nearby, popular::Popular};
use crate::{
    cluster::gossip::Hints,
    context::{Check, Network, PendingRequest, RpcTag, SeenPayees},
    env::{Env, output::Caller},
    flow::waits::Waits,
    group::Groups,
    payments::bundle::{Bundle, Write},
};

/// Popular payees are cached a few in each turn, since each may touch a fresh page. More than so many are dropped.
const CACHED_PER_TURN: usize = 16;
const MAX_HEARD: usize = 1 << 17;
/// A turn caches one more for each so many that wait. A large cluster finds tens of thousands in a second.
const HEARD_PER_EXTRA: usize = 128;
/// Payments may be waiting for the payees of inherited receipts, so turns follow at once until all of those are cached.
const INHERITED_PER_TURN: usize = 256;
/// Only so many accounts of one question count towards being popular. A longer one is for a payout, whose payees are not.
const MAX_COUNTED: usize = 64;
/// The most payees that are asked about before their payments need them.
const MAX_AHEAD: usize = 1024;

pub(crate) struct Payees {
    /// The checks that this turn's requests need.
    pub unchecked: Vec<Check>,
    /// Checks that other nodes have been asked.
    asked: usize,
    /// The payees that are being asked about for the cache alone.
    ahead: BTreeSet<AccountId>,
    /// Whether another shard's node has been asked about a reserve whose own shard cannot be reached.
    is_asking_around: bool,
    /// Popular payees that others have told of, on their way into the cache.
    heard: VecDeque<(AccountId, Currency)>,
    /// The node whose cache is being copied, and the place in it that was last asked for.
    awaited_page: Option<(Addr, u32)>,
    cache: Cache,
    cold: Cold,
    popular: Popular,
    pub nearby: Nearby,
}

/// The payments in these bundles wait for their payees' owners.
#[derive(Default)]
struct Cold {
    /// Those of this turn.
    unasked: BTreeMap<Option<GroupId>, Vec<Bundle<Write>>>,
    /// By the number of the question.
    asked: BTreeMap<u64, Vec<Bundle<Write>>>,
    questions: u64,
}

impl Payees {
    pub fn new(capacity: usize, secret: HashSecret) -> Payees {
        let (unchecked, asked, ahead, is_asking_around, heard, cold, nearby) = Default::default();
        let (cache, popular) = (Cache::new(capacity, secret), Popular::new(capacity, secret));
        Payees { unchecked, asked, ahead, is_asking_around, heard, awaited_page: None, cache, cold, popular, nearby }
    }

    pub fn open_requests(&self) -> usize {
        self.unchecked.len() + self.asked
    }

    fn learn(&mut self, payees: Vec<(AccountId, Currency)>) {
        self.heard.extend(payees.into_iter().take(MAX_HEARD - self.heard.len()));
    }

    /// Caches a turn's share of the payees that this node has learned of without asking.
    pub fn fill_cache(&mut self, seen: &mut SeenPayees, env: &mut Env) {
        let Payees { heard, cache, .. } = self;
        cache.prefetch(seen.paid.iter().map(|&(account, _)| account));
        seen.paid.drain(..).for_each(|(id, currency)| _ = cache.insert(id, currency));
        let inherited = std::iter::from_fn(|| seen.inherited.pop_first());
        inherited.take(INHERITED_PER_TURN).for_each(|(id, currency)| _ = cache.insert(id, currency));
        if !seen.inherited.is_empty() {
            env.wake_by(env.now);
        } else if heard.len() > HEARD_PER_EXTRA {
            env.wake_by(env.now + env.config.limits.tick);
        }
        let share = heard.len().min(CACHED_PER_TURN + heard.len() / HEARD_PER_EXTRA);
        cache.prefetch(heard.range(..share).map(|&(account, _)| account));
        heard.drain(..share).for_each(|(id, currency)| cache.insert_as_reused(id, currency));
    }

    /// Takes this turn's checks, each with its account's currency if this node knows that.
    pub fn take_unchecked(&mut self, groups: &impl Groups) -> Zip<IntoIter<Check>, IntoIter<Option<Currency>>> {
        let checks = std::mem::take(&mut self.unchecked);
        let known = self.known(&Vec::from_iter(checks.iter().map(|&(account, _)| account)), groups);
        checks.into_iter().zip(known)
    }

    /// The currency of each account, if this node has it in its cache or in a replica.
    pub fn known(&mut self, accounts: &[AccountId], groups: &impl Groups) -> Vec<Option<Currency>> {
        self.cache.prefetch(accounts.iter().copied());
        let mut known = Vec::from_iter(accounts.iter().map(|&account| self.cache.get(account)));
        let uncached = accounts.iter().zip(&known).filter(|(_, cached)| cached.is_none());
        let uncached = Vec::from_iter(uncached.map(|(&account, _)| account));
        if uncached.is_empty() {
            return known;
        }
        let mut held = currencies_held_here(&uncached, groups).into_iter();
        for (&account, currency) in accounts.iter().zip(&mut known).filter(|(_, cached)| cached.is_none()) {
            *currency = held.next().flatten().or_else(|| self.deduce_reserve(account, groups));
        }
        known
    }

    /// Asks each owner one question.
    pub fn ask_owners(
        &mut self,
        by_owner: BTreeMap<Option<GroupId>, Vec<Check>>,
        waits: &mut Waits,
        net: &mut Network,
    ) {
        for (owner, mut checks) in by_owner {
            let room = waits.room(owner, net.env.config.limits.open_requests);
            checks.drain(room.min(checks.len())..).for_each(|check| refuse_check(check, net.env));
            if checks.is_empty() {
                continue;
            }
            let wait = waits.claim(owner, checks.len());
            self.asked += checks.len();
            let accounts = checks.iter().map(|&(account, _)| account).collect();
            self.nearby.ask(accounts, RpcTag::Checks(checks, wait), net);
        }
    }

    /// While a request waits for the check of this account, the payees of its later fees are asked about too. It then finds them cached.
    pub fn ask_ahead(&mut self, account: AccountId, request: &PendingRequest, groups: &impl Groups, net: &mut Network) {
        let Some((_, terms)) = request.op.payment().filter(|_| self.ahead.len() < MAX_AHEAD) else { return };
        let later = terms.fees.iter().skip(request.findings().fee_payees.len()).map(|fee| fee.to);
        let (later, mut by_owner) = (Vec::from_iter(later.filter(|&it| it != account)), BTreeMap::<_, Vec<_>>::new());
        for (&payee, known) in later.iter().zip(self.known(&later, groups)) {
            if known.is_none() && self.ahead.insert(payee) {
                by_owner.entry(net.hints.owner(payee.key())).or_default().push(payee);
            }
        }
        by_owner.into_values().for_each(|payees| self.nearby.ask(payees.clone(), RpcTag::PayeesAhead(payees), net));
    }

    pub fn heard_ahead(&mut self, accounts: &[AccountId], answer: Answer) {
        accounts.iter().for_each(|account| _ = self.ahead.remove(account));
        self.cache_answer(accounts, answer);
    }

    fn cache_answer(&mut self, accounts: &[AccountId], answer: Answer) {
        if let Answer::Currencies { held, popular } = answer {
            let found = accounts.iter().zip(held).filter_map(|(&account, held)| Some((account, held?)));
            found.for_each(|(account, currency)| _ = self.cache.insert(account, currency));
            self.learn(popular);
        }
    }

    /// Any account in a currency shows that its reserve exists, so the reserve's shard need not be up.
    fn deduce_reserve(&mut self, account: AccountId, groups: &impl Groups) -> Option<Currency> {
        let currency = account.reserved_currency()?;
        groups.all().find(|group| group.shard.has_account_in(currency))?;
        self.cache.insert(account, currency);
        Some(currency)
    }

    /// This node has no account in the currency, and the reserve's shard is silent. Another shard may have one, so a random
    /// shard's leader is asked, for the sake of the caller's retry.
    fn ask_around(&mut self, reserve: AccountId, net: &mut Network) {
        let others = net.hints.routes().spans().filter(|(span, _)| !span.contains(reserve.key()));
        let leaders = others.filter_map(|(_, route)| Some(&route.leader()?.addr));
        if !self.is_asking_around
            && let Some(node) = leaders.filter(|&node| *node != net.env.config.addr).choose(&mut net.env.rng).cloned()
        {
            self.is_asking_around = true;
            net.call(PeerOp::CurrenciesOf(vec![reserve]), Target::Node(node), RpcTag::Reserve(reserve));
        }
    }

    pub fn heard_of_reserve(&mut self, reserve: AccountId, answer: Answer) {
        self.is_asking_around = false;
        self.cache_answer(&[reserve], answer);
    }

    /// Answers another node's question. An account that is asked about repeatedly counts as popular.
    pub fn answer_payee_check(
        &mut self,
        asker: &Caller,
        accounts: &[AccountId],
        groups: &impl Groups,
        hints: &Hints,
    ) -> Answer {
        let held = accounts.iter().zip(currencies_held_here(accounts, groups));
        let held = Vec::from_iter(held.map(|(&account, held)| held.or_else(|| self.deduce_reserve(account, groups))));
        let (popular, owners) = (&mut self.popular, hints.nodes().len().min(hints.routes().spans().len()));
        let found = accounts.iter().zip(&held).filter_map(|(id, held)| Some((id, (*held)?)));
        for (&account, currency) in found.take(MAX_COUNTED) {
            popular.asked(account, currency, owners);
        }
        let popular = match asker {
            Caller::Node(node, _) | Caller::Overlay(node, _) => popular.news_for(node),
            Caller::Client(..) | Caller::Mail(_) => Vec::new(),
        };
        Answer::Currencies { held, popular }
    }

    /// Takes another node's answer about several accounts. Each finding must be passed to [`conclude`](Payees::conclude).
    /// An account that the node did not have has none, since it may still exist.
    pub fn heard_of_payees(&mut self, checks: &[Check], answer: Answer) -> impl Iterator<Item = Option<Payee>> + use<> {
        let (held, rest) = self.take_answer(checks.iter().map(|&(account, _)| account), answer);
        held.into_iter().map(|currency| currency.map(Payee::Holds)).chain(std::iter::repeat(rest))
    }

    /// The currency of each account that the node had, and the finding about any other.
    fn take_answer(
        &mut self,
        accounts: impl Iterator<Item = AccountId> + Clone,
        answer: Answer,
    ) -> (Vec<Option<Currency>>, Option<Payee>) {
        self.asked -= accounts.clone().count();
        let Answer::Currencies { held, popular } = answer else { return (Vec::new(), Some(Payee::Unchecked)) };
        self.cache.prefetch(accounts);
        self.learn(popular);
        (held, None)
    }

    /// Takes the answer to a confirmed read. Its finding must be passed to [`conclude`](Payees::conclude).
    pub fn heard_from_owner(&mut self, answer: Answer) -> Payee {
        self.asked -= 1;
        match answer {
            Answer::Holds(currency) | Answer::Account(Some(Account { currency, .. })) => Payee::Holds(currency),
            Answer::ClosedAccount(account) => Payee::Holds(account.currency),
            Answer::Wallet(wallet) => Payee::Holds(wallet.account.currency),
            Answer::Account(None) => Payee::Missing,
            _ => Payee::Unchecked,
        }
    }

    /// Returns the request, to be dispatched again. Without a finding, the account's owner is asked instead.
    pub fn conclude(
        &mut self,
        (account, mut request): Check,
        finding: Option<Payee>,
        waits: &mut Waits,
        net: &mut Network,
    ) -> Option<PendingRequest> {
        let Some(payee) = finding else {
            self.ask_owner((account, request), waits, net);
            return None;
        };
        match payee {
            Payee::Holds(currency) => _ = self.cache.insert(account, currency),
            Payee::Unchecked if account.is_reserve() => self.ask_around(account, net),
            _ => {}
        }
        request.learn(account, payee);
        Some(request)
    }

    fn ask_owner(&mut self, check: Check, waits: &mut Waits, net: &mut Network) {
        let Some(wait) = waits.admit(net.hints.owner(check.0.key()), net.env.config.limits.open_requests) else {
            return refuse_check(check, net.env);
        };
        self.asked += 1;
        net.call(PeerOp::CurrencyOf(check.0), Target::Owner, RpcTag::Check(Box::new(check), wait));
    }
}

pub(crate) fn currencies_held_here(accounts: &[AccountId], groups: &impl Groups) -> Vec<Option<Currency>> {
    let mut currencies = vec![None; accounts.len()];
    groups.all().for_each(|group| group.shard.fill_currencies(accounts, &mut currencies));
    currencies
}

/// Too many requests wait for the account's shard already.
fn refuse_check((_, request): Check, env: &mut Env) {
    env.output.answer(request.caller, Answer::Retry(Unavailable::Crowded));
}
