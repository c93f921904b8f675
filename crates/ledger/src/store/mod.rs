//! Everything that a shard holds, filed by key.
//!
//! There is one store, over the whole key space. Served, frozen and staged records all sit at their own keys,
//! which never overlap, and only the shard's marker tells them apart. So sealing and activating move nothing.
//!
//! **Invariant:** a bucket's digest is the sum of the digests of what is in it, and a [`Copier`] sees every
//! change. Both hold because [`Store::edit`] and [`Store::clear`] are the only ways to change anything.

mod accounts;
mod bucket;
mod cache;
mod caps;
mod change;
mod chunks;
mod copier;
mod counts;
mod dates;
mod deferral;
mod editor;
mod fingerprints;
mod footprint;
mod garbage;
mod history;
mod index;
mod labels;
mod openers;
mod pockets;
mod prefetch;
mod record;
mod restrictions;
mod run;
mod shelves;
mod table;
mod tape;
mod terms;

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    accounts::{Found, Guess, Sought, StoredAccount},
    bucket::{Bucket, Header},
    cache::fetch_all,
    caps::Caps,
    copier::{Batch, Copier},
    counts::Counts,
    deferral::Deferral,
    labels::StoredLabels,
    pockets::Pockets,
    prefetch::{PREFETCHED, PREFETCHED_BUCKETS},
    record::StoredRecord,
    restrictions::{Due, Restrictions, Timer},
    terms::{max_records_of_labels, max_records_of_pocket, weight},
};
use self::{
    bucket::Part,
    change::Change,
    openers::Openers,
    shelves::{Shelf, Shelves},
};
pub use self::{
    footprint::ACCOUNT_BYTES, garbage::Garbage, openers::MAX_OPENERS, restrictions::OpenHold, terms::max_records_of,
};
use crate::{
    Absence, AccountId, Currency, FeedTime, HashSecret, Key, KeyRange, Link, Outbox, Prefix, Record, Stream, TransferId,
};

/// A place in the store, in the order that a copy walks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Place {
    bucket: usize,
    part: Part,
}

pub(crate) struct Store {
    depth: u8,
    /// Keys the buckets' indexes.
    secret: HashSecret,
    shelves: Shelves,
    streams: BTreeSet<Stream>,
    /// What all its accounts hold together, in the currency of every account that has been in the store. No search is made for any other.
    totals: BTreeMap<Currency, u128>,
    /// The number of each bucket that has open holds, by its first expiry.
    expiries: BTreeSet<(Due, usize)>,
    /// The accounts that have holds with timers.
    timed: BTreeSet<(Key, AccountId)>,
    counts: Counts,
    /// The numbers of the buckets that copiers have reached, and what has changed there since they were last told.
    watched: Range<usize>,
    changed: Vec<(Place, Change)>,
    garbage: Garbage,
}

impl Store {
    /// Whether the payer surely has no outcome for this id.
    pub(crate) fn is_new(&self, payer: crate::AccountId, id: TransferId, absence: Absence) -> bool {
        self.outcome(payer, id).is_none() && !self.needs_look_up(payer.key(), self.account(payer), id, absence)
    }

    pub fn new(depth: u8, secret: HashSecret) -> Store {
        assert!(depth <= crate::MAX_DEPTH, "2^{depth} buckets are too many");
        Store {
            depth,
            secret,
            shelves: Shelves::default(),
            streams: BTreeSet::new(),
            totals: BTreeMap::new(),
            expiries: BTreeSet::new(),
            timed: BTreeSet::new(),
            counts: Counts::default(),
            watched: 0..0,
            changed: Vec::new(),
            garbage: Garbage::default(),
        }
    }

    pub fn depth(&self) -> u8 {
        self.depth
    }

    pub fn secret(&self) -> HashSecret {
        self.secret
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn unarchived_under(&self, prefix: Prefix) -> u64 {
        self.buckets(prefix).map(Bucket::unarchived).sum()
    }

    pub fn digest(&self) -> u64 {
        self.shelves.digest(self.numbers(Prefix::ROOT))
    }

    #[inline(always)]
    pub fn bucket(&self, key: Key) -> Option<&Bucket> {
        self.shelves.bucket(self.number(key))
    }

    pub fn buckets(&self, prefix: Prefix) -> impl Iterator<Item = &Bucket> {
        self.shelves.buckets(self.numbers(prefix)).map(|(_, bucket)| bucket)
    }

    /// The first bucket of `prefix` that holds anything and is not below `from`, with its lowest key.
    pub fn first_bucket(&self, prefix: Prefix, from: Key) -> Option<(Key, &Bucket)> {
        let numbers = self.number(from.max(prefix.first()))..self.numbers(prefix).end;
        self.shelves.buckets(numbers).next().map(|(number, bucket)| (self.key(number), bucket))
    }

    /// Every bucket that holds anything, with its lowest key.
    pub fn keyed_buckets(&self) -> impl Iterator<Item = (Key, &Bucket)> {
        self.shelves.buckets(self.numbers(Prefix::ROOT)).map(|(number, bucket)| (self.key(number), bucket))
    }

    /// The buckets of these keys that have a record from this feed time on, each with its lowest key.
    pub fn buckets_since(&self, keys: KeyRange, since: FeedTime) -> impl Iterator<Item = (Key, &Bucket)> {
        let numbers = self.number(keys.first)..self.number(keys.last) + 1;
        let recent = self.shelves.among(numbers).filter(move |(_, shelf)| shelf.latest >= since);
        recent.filter_map(|(number, shelf)| Some((self.key(number), shelf.bucket.as_deref()?)))
    }

    /// No record of these keys is after this.
    pub fn latest(&self, keys: KeyRange) -> FeedTime {
        let shelves = self.shelves.among(self.number(keys.first)..self.number(keys.last) + 1);
        shelves.map(|(_, shelf)| shelf.latest).max().unwrap_or_default()
    }

    /// The prefix of this key's bucket.
    pub fn prefix_of(&self, key: Key) -> Prefix {
        Prefix::of(key, self.depth)
    }

    pub fn header(&self, key: Key) -> Header {
        self.bucket(key).map(|bucket| bucket.header).unwrap_or_default()
    }

    pub fn catalogue(&self, key: Key) -> &[Link] {
        self.bucket(key).map_or(&[], |bucket| &bucket.catalogue)
    }

    pub fn account(&self, id: AccountId) -> Option<StoredAccount> {
        self.find(id).map(|found| found.account)
    }

    /// Whether an account under `prefix` holds this currency.
    pub fn has_account_in(&self, currency: Currency, prefix: Prefix) -> bool {
        self.totals.contains_key(&currency) && self.buckets(prefix).any(|bucket| bucket.has_account_in(currency))
    }

    /// What the accounts under `prefix` hold in each currency. It reads only the other buckets, which are empty except in a handoff.
    pub fn balances(&self, prefix: Prefix) -> BTreeMap<Currency, u128> {
        let (mut balances, inside, all) = (self.totals.clone(), self.numbers(prefix), self.numbers(Prefix::ROOT));
        let others = self.shelves.buckets(all.start..inside.start).chain(self.shelves.buckets(inside.end..all.end));
        for (currency, sum) in others.flat_map(|(_, bucket)| bucket.balances()) {
            *balances.entry(currency).or_default() -= sum;
        }
        balances.retain(|_, sum| *sum > 0);
        balances
    }

    pub fn find(&self, id: AccountId) -> Option<Found> {
        self.find_sought(&id.into())
    }

    #[inline(always)]
    pub fn find_sought(&self, account: &Sought) -> Option<Found> {
        self.bucket(account.key)?.accounts.get(&self.secret, account)
    }

    /// The remembered debit or rejection.
    #[inline(always)]
    pub fn outcome(&self, payer: impl Into<Sought>, id: TransferId) -> Option<Record> {
        let payer = payer.into();
        self.bucket(payer.key)?.history.find(&self.secret, (payer.id, id, None))
    }

    /// The newest remembered mark of this account's refund of that payer's payment.
    pub fn refund_mark(&self, refunder: AccountId, payer: AccountId, id: TransferId) -> Option<Record> {
        self.bucket(refunder.key())?.history.find(&self.secret, (refunder, id, Some(payer)))
    }

    /// Whether the payer at this key may have used this id in a transfer that has since been forgotten. It is true of
    /// every forgotten id, and once it is true of an id it stays true. `payer` is None if the account does not exist.
    #[inline(always)]
    pub fn may_have_forgotten(&self, key: Key, payer: Option<StoredAccount>, id: TransferId) -> bool {
        id.date() <= payer.map_or_else(|| self.header(key).floor, |payer| payer.floor)
            && self.bucket(key).is_some_and(|bucket| bucket.may_have_forgotten(id))
    }

    /// Whether an id that is not remembered may still have been used, for all that `absence` proves.
    #[inline(always)]
    pub fn needs_look_up(&self, key: Key, payer: Option<StoredAccount>, id: TransferId, absence: Absence) -> bool {
        self.may_have_forgotten(key, payer, id) && !absence.is_current(self, key)
    }

    pub fn outbox(&self, stream: Stream) -> Option<&Outbox> {
        self.bucket(stream.0)?.outboxes.get(&stream)
    }

    pub fn outboxes(&self, prefix: Prefix) -> impl Iterator<Item = (Stream, &Outbox)> {
        let streams = self.streams.range(Stream(prefix.first())..=Stream(prefix.last()));
        streams.filter_map(|&stream| Some((stream, self.outbox(stream)?)))
    }

    /// Freeing millions of records would stall the thread, so that is left to `sweep`.
    pub fn clear(&mut self, prefix: Prefix) {
        assert!(prefix.depth() <= self.depth, "a prefix is deeper than the store's buckets");
        let numbers = self.numbers(prefix);
        self.streams.retain(|stream| !prefix.contains(stream.0));
        self.timed.retain(|&(key, _)| !prefix.contains(key));
        for number in numbers.clone() {
            let Some(bucket) = self.shelves.take(number) else { continue };
            bucket.restricted.firsts_due().for_each(|due| _ = self.expiries.remove(&(due, number)));
            self.counts.subtract(&bucket);
            bucket.balances().for_each(|(currency, sum)| *self.totals.entry(currency).or_default() -= sum);
            self.garbage.push(bucket);
        }
        // A patch clears thousands of single buckets, and fills each again.
        if numbers.len() > 1 {
            self.shelves.shrink();
        }
        if !self.watched.is_empty() {
            self.changed.push((Place { bucket: numbers.start, part: Part::Header }, Change::Clear(prefix)));
        }
    }

    /// Whether there is more to free.
    pub fn sweep(&mut self) -> bool {
        self.garbage.sweep()
    }

    pub fn into_garbage(mut self) -> Garbage {
        self.shelves.into_buckets().for_each(|bucket| self.garbage.push(bucket));
        self.garbage
    }

    #[inline(always)]
    fn number(&self, key: Key) -> usize {
        // In two steps, since a store of one bucket would shift by a whole word.
        (key.0 >> 1 >> (63 - self.depth)) as usize
    }

    fn numbers(&self, prefix: Prefix) -> Range<usize> {
        self.number(prefix.first())..self.number(prefix.last()) + 1
    }

    /// The lowest key of a bucket.
    fn key(&self, number: usize) -> Key {
        Key((number as u64).checked_shl(64 - u32::from(self.depth)).unwrap_or(0))
    }
}
