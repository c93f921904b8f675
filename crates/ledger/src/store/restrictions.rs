//! What limits an account's spending, besides its balance: its freeze, its open holds, its caps, its pockets, and its closure.
//!
//! Few accounts have any, so they are kept in a map beside the bucket's accounts, and the others pay no memory for them.
//! A bitmap says which accounts are in that map, so the others do not pay for a search of it either.
//!
//! Two indexes, which are derived and never copied, find the holds that have expired: each bucket orders its accounts by
//! when their holds are due, and the store orders its buckets likewise. So dropping a prefix takes a step for each bucket, and
//! none for each hold. The holds of earlier formats that have timers are left out of those, and a third index finds them.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    time::Duration,
};

use serde::{Deserialize, Serialize};

use super::{
    Caps, Change, Found, Pockets, Store, StoredAccount,
    accounts::MAX_NUMBER,
    cache::fetch,
    footprint::{allocated, in_tree, listed},
};
use crate::{
    Account, AccountId, Amount, Hold, Key, Lifetime, Millis, Moment, Prefix, TimedHold, Timestamp, TransferId,
};

/// The default restricts nothing, and is not stored.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Restrictions {
    pub frozen: bool,
    pub version: u64,
    /// The nonce of the change that made this version, by which a retry of that change is recognised.
    pub nonce: u64,
    pub holds: Vec<OpenHold>,
    /// Format 2 has none, so they are copied and digested beside the rest.
    #[serde(skip)]
    pub timers: Vec<Timer>,
    /// Format 3 lacks this and the caps, so they too are copied and digested beside the rest.
    #[serde(skip)]
    pub closed: bool,
    #[serde(skip)]
    pub caps: Caps,
    /// Since format 6, so they too are beside the rest.
    #[serde(skip)]
    pub pockets: Pockets,
}

/// See [`TimedHold`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Timer {
    pub id: TransferId,
    pub lifetime: Option<Lifetime>,
    pub age: Duration,
}

/// A hold's `delay_ms`, as it is copied and digested.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(super) struct Delay {
    pub id: TransferId,
    pub ms: u64,
}

/// All that the bytes of [`Restrictions`] leave out.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Additions {
    pub timers: Vec<Timer>,
    pub delays: Vec<Delay>,
    pub closed: bool,
    pub caps: Caps,
}

/// A hold as its account stores it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenHold {
    pub id: TransferId,
    pub amount: Amount,
    /// It is overdue from this date.
    pub expires: Timestamp,
    /// By how many milliseconds its lifetime may outlast that date. Format 3 has none, so it is copied and digested beside the rest.
    #[serde(skip)]
    pub(crate) delay_ms: u64,
    /// When it is over. A hold of format 5 or earlier has none until a leader gives it one. It too is copied beside the rest.
    #[serde(skip)]
    pub end: Option<Moment>,
    /// The token whose [`HoldLimit`](crate::HoldLimit) it counts against. It too is copied beside the rest.
    #[serde(skip)]
    pub(crate) holder: Option<u32>,
}

types::extensible! {
    /// What a hold has had since format 6, as it is copied and digested.
    #[derive(Clone, Copy, Debug, Default, PartialEq)]
    pub(super) struct HoldAdditions {
        pub end: Option<Moment>,
        pub holder: Option<u32>,
    }
}

/// When a hold may be closed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Due {
    Deadline(Timestamp),
    End(Moment),
}

impl Due {
    /// The first and the last that can be compared with it.
    fn scale(self) -> [Due; 2] {
        match self {
            Due::Deadline(_) => [0, u64::MAX].map(|date| Due::Deadline(Timestamp(date))),
            Due::End(end) => [Millis::MIN, Millis::MAX].map(|count| Due::End(Moment { count, ..end })),
        }
    }
}

impl OpenHold {
    /// The date by which it may be closed.
    pub fn deadline(&self) -> Timestamp {
        Timestamp(self.expires.0.saturating_add(self.delay_ms))
    }

    fn due(&self) -> Due {
        self.end.map_or(Due::Deadline(self.deadline()), Due::End)
    }
}

static NONE: Restrictions = Restrictions {
    frozen: false,
    version: 0,
    nonce: 0,
    holds: Vec::new(),
    timers: Vec::new(),
    closed: false,
    caps: Caps::NONE,
    pockets: Pockets::NONE,
};

impl Restrictions {
    pub fn held(&self) -> u64 {
        self.holds.iter().map(|hold| hold.amount.get()).sum()
    }

    pub fn hold(&self, id: TransferId) -> Option<&OpenHold> {
        self.holds.iter().find(|hold| hold.id == id)
    }

    /// The holds that have no timer.
    fn untimed_holds(&self) -> impl Iterator<Item = &OpenHold> {
        self.holds.iter().filter(|hold| self.timers.iter().all(|timer| timer.id != hold.id))
    }

    /// The holds whose deadlines are later than their dates, and by how many milliseconds.
    pub(super) fn delays(&self) -> impl Iterator<Item = Delay> {
        self.holds.iter().filter(|hold| hold.delay_ms > 0).map(|hold| Delay { id: hold.id, ms: hold.delay_ms })
    }

    pub(super) fn hold_additions(&self) -> impl Iterator<Item = (TransferId, HoldAdditions)> {
        let all = self.holds.iter().map(|&OpenHold { id, end, holder, .. }| (id, HoldAdditions { end, holder }));
        all.filter(|(_, it)| *it != HoldAdditions::default())
    }

    /// What payments with rules have left, if anything.
    pub(super) fn of_rules(&self) -> Option<(bool, &Caps)> {
        (self.closed || self.caps != Caps::NONE).then_some((self.closed, &self.caps))
    }

    /// The [makers](Caps::makers) of its caps' names, if any.
    pub(super) fn makers(&self) -> Option<Vec<crate::TokenId>> {
        Some(self.caps.makers()).filter(|makers| !makers.is_empty())
    }

    /// The change that gives a copy of the account these restrictions.
    pub(super) fn to_change(&self, account: AccountId) -> Change {
        let rest = Box::new(Restrictions {
            holds: self.holds.clone(),
            timers: Vec::new(),
            closed: false,
            caps: Caps::NONE,
            pockets: Pockets::NONE,
            ..*self
        });
        let additions = || {
            let (timers, delays) = (self.timers.clone(), self.delays().collect());
            Additions { timers, delays, closed: self.closed, caps: self.caps.clone() }
        };
        let later = || (additions(), self.hold_additions().collect(), self.pockets.clone());
        if let Some(makers) = self.makers() {
            Change::OwnedRestrictions(account, rest, Box::new((later(), makers)))
        } else if self.hold_additions().next().is_some() || self.pockets.if_any().is_some() {
            Change::CountedRestrictions(account, rest, Box::new(later()))
        } else if self.of_rules().is_some() {
            Change::RuledRestrictions(account, rest, Box::new(additions()))
        } else if self.delays().next().is_some() {
            Change::DelayedRestrictions(account, rest, Box::new((self.timers.clone(), self.delays().collect())))
        } else if self.timers.is_empty() {
            Change::Restrictions(account, rest)
        } else {
            Change::TimedRestrictions(account, rest, self.timers.clone())
        }
    }

    /// Whether a ledger could have given its holds these timers.
    pub(super) fn may_have(&self, timers: &[Timer]) -> bool {
        let has_timer = |hold: &&OpenHold| timers.iter().any(|timer| timer.id == hold.id);
        self.holds.iter().filter(has_timer).count() == timers.len()
    }

    /// Whether a ledger could have made it. One that comes in a copy is not trusted.
    pub(super) fn is_possible(&self) -> bool {
        self.version <= MAX_NUMBER && self.holds.len() <= Hold::MAX_OPEN
    }

    /// The memory that it takes, with its places in the indexes.
    pub(super) fn bytes(&self) -> u64 {
        let own = allocated(size_of::<Restrictions>()) + in_tree::<(AccountId, Box<Restrictions>)>();
        let holds = listed(&self.holds) + usize::from(!self.holds.is_empty()) * in_tree::<(Due, AccountId)>();
        let timers = listed(&self.timers) + usize::from(!self.timers.is_empty()) * in_tree::<(Key, AccountId)>();
        (own + holds + timers + self.caps.bytes() + self.pockets.bytes()) as u64
    }

    /// When the first hold of each scale is due.
    fn firsts_due(&self) -> impl Iterator<Item = Due> {
        let dues = || self.untimed_holds().map(OpenHold::due);
        dues().filter(move |&due| !dues().any(|other| (due.scale()[0]..due).contains(&other)))
    }
}

/// With more accounts than this, a bucket's filter would pass a third of the others, and each change would take long to rebuild it.
const MAX_FILTERED: usize = 48;

/// One bucket's accounts that have restrictions.
#[derive(Default)]
pub(super) struct Restricted {
    /// A bit for each slot, up to the last that has ever been restricted.
    pub bitmap: Vec<u64>,
    /// A Bloom filter of the keys of `accounts`, for whoever knows no slot.
    pub filter: u128,
    /// Boxed, since the nodes of a tree are only part full.
    accounts: BTreeMap<AccountId, Box<Restrictions>>,
    expiries: BTreeSet<(Due, AccountId)>,
    /// The memory that `accounts` take.
    pub bytes: u64,
}

impl Restricted {
    #[inline]
    fn get(&self, slot: u32, id: AccountId) -> Option<&Restrictions> {
        let (word, bit) = place_of(slot);
        self.bitmap.get(word).filter(|&bits| bits & bit != 0)?;
        Some(&self.accounts[&id])
    }

    #[inline(always)]
    pub fn prefetch_bit(&self, slot: u32) {
        self.bitmap.get(place_of(slot).0).inspect(|&word| fetch(word));
    }

    pub fn from(&self, first: AccountId) -> impl Iterator<Item = (AccountId, &Restrictions)> {
        self.accounts.range(first..).map(|(&id, restrictions)| (id, &**restrictions))
    }

    /// When the first hold of each scale is due.
    pub fn firsts_due(&self) -> impl Iterator<Item = Due> {
        let after = |(due, _): &&(Due, AccountId)| {
            self.expiries.range((Bound::Excluded((due.scale()[1], u128::MAX.into())), Bound::Unbounded)).next()
        };
        std::iter::successors(self.expiries.first(), after).map(|&(due, _)| due)
    }

    /// Sets or drops the account's restrictions, and gives those that it had.
    pub fn replace(&mut self, account: &Found, mut new: Option<Restrictions>) -> Option<Restrictions> {
        if let Some(new) = &mut new {
            new.holds.shrink_to_fit();
            new.timers.shrink_to_fit();
        }
        let (id, (word, bit)) = (account.account.id, place_of(account.slot));
        self.bitmap.resize(self.bitmap.len().max(word + 1), 0);
        self.bitmap[word] = if new.is_some() { self.bitmap[word] | bit } else { self.bitmap[word] & !bit };
        let old = self.accounts.remove(&id).map(|old| *old);
        self.bytes += new.as_ref().map_or(0, Restrictions::bytes);
        self.bytes -= old.as_ref().map_or(0, Restrictions::bytes);
        old.iter().flat_map(Restrictions::firsts_due).for_each(|due| _ = self.expiries.remove(&(due, id)));
        self.expiries.extend(new.iter().flat_map(Restrictions::firsts_due).map(|due| (due, id)));
        self.accounts.extend(new.map(|new| (id, Box::new(new))));
        self.filter = match self.accounts.len() {
            0..=MAX_FILTERED => self.accounts.keys().fold(0, |filter, id| filter | filter_bit(id.key())),
            _ => u128::MAX,
        };
        old
    }

    pub fn shed(&mut self) -> bool {
        self.accounts.pop_last().is_some() || self.expiries.pop_last().is_some()
    }
}

/// The low bits of a key say nothing of its bucket.
#[inline(always)]
fn filter_bit(key: Key) -> u128 {
    1 << (key.0 % u64::from(u128::BITS))
}

/// Where a slot is in the bitmap: the number of its word, and its bit in that.
#[inline(always)]
fn place_of(slot: u32) -> (usize, u64) {
    ((slot / u64::BITS) as usize, 1 << (slot % u64::BITS))
}

impl Store {
    #[inline(always)]
    pub fn restrictions(&self, account: &Found) -> &Restrictions {
        let bucket = (self.counts.restrictions > 0).then(|| self.bucket(account.key)).flatten();
        bucket.and_then(|bucket| bucket.restricted.get(account.slot, account.account.id)).unwrap_or(&NONE)
    }

    #[inline]
    pub fn restrictions_of(&self, account: AccountId) -> &Restrictions {
        let bucket = (self.counts.restrictions > 0).then(|| self.bucket(account.key())).flatten();
        let bucket = bucket.filter(|bucket| bucket.restricted.filter & filter_bit(account.key()) != 0);
        bucket.and_then(|bucket| bucket.restricted.accounts.get(&account)).map_or(&NONE, |restrictions| restrictions)
    }

    /// Whether the account has any, so that one more takes no further memory.
    pub fn is_restricted(&self, account: AccountId) -> bool {
        *self.restrictions_of(account) != NONE
    }

    /// The account as its owner sees it.
    pub fn show(&self, account: Found) -> Account {
        let StoredAccount { id, currency, balance, sequence, .. } = account.account;
        let restrictions @ &Restrictions { frozen, version, closed, .. } = self.restrictions(&account);
        Account { id, currency, balance, sequence, held: restrictions.held(), frozen, version, closed }
    }

    /// The holds with timers under the prefix, from this account on.
    pub fn timed_holds(&self, prefix: Prefix, from: Option<AccountId>) -> impl Iterator<Item = TimedHold> {
        let first = from.map(|account| (account.key(), account)).unwrap_or((prefix.first(), AccountId::from(0)));
        let accounts = self.timed.range(first..).take_while(move |(key, _)| *key <= prefix.last());
        let served = accounts.filter(move |(key, _)| prefix.contains(*key));
        served.filter_map(|&(_, account)| self.find(account)).flat_map(|found| {
            let (account, restrictions) = (found.account.id, self.restrictions(&found));
            restrictions.timers.iter().filter_map(move |&Timer { id, lifetime, age }| {
                Some(TimedHold { account, id, expires: restrictions.hold(id)?.deadline(), lifetime, age })
            })
        })
    }

    /// The accounts under the prefix that have a hold which is due by `now`, on its scale.
    pub fn with_due_holds(&self, prefix: Prefix, now: Due) -> impl Iterator<Item = AccountId> {
        let (numbers, [first, _]) = (self.numbers(prefix), now.scale());
        let due = self.expiries.range((first, 0)..=(now, usize::MAX)).filter(move |(_, it)| numbers.contains(it));
        let buckets = due.filter_map(|&(_, number)| self.shelves.bucket(number));
        let range = (first, AccountId::from(0))..=(now, u128::MAX.into());
        buckets.flat_map(move |it| it.restricted.expiries.range(range.clone())).map(|&(_, id)| id)
    }

    /// Those holds themselves.
    pub fn due_holds(&self, prefix: Prefix, now: Due) -> impl Iterator<Item = (AccountId, OpenHold)> {
        self.with_due_holds(prefix, now).flat_map(move |account| {
            let holds = self.restrictions_of(account).untimed_holds();
            holds.filter(move |hold| (now.scale()[0]..=now).contains(&hold.due())).map(move |hold| (account, *hold))
        })
    }
}
