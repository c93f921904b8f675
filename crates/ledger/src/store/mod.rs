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
mod dates;
mod editor;
mod fingerprints;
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
mod table;
mod tape;
mod terms;

use std::{collections::BTreeSet, num::Wrapping, ops::Range};

use serde::{Deserialize, Serialize};

pub(crate) use self::{
    accounts::{Found, Guess, Sought, StoredAccount},
    bucket::{Bucket, Header},
    cache::fetch_all,
    caps::Caps,
    copier::{Batch, Copier},
    labels::StoredLabels,
    pockets::Pockets,
    prefetch::{PREFETCHED, PREFETCHED_BUCKETS},
    record::StoredRecord,
    restrictions::{Due, Restrictions, Timer},
};
use self::{bucket::Part, change::Change, openers::Openers};
pub use self::{garbage::Garbage, openers::MAX_OPENERS, restrictions::OpenHold, terms::max_records_of};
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
    shelves: Vec<Shelf>,
    streams: BTreeSet<Stream>,
    /// Of every account that has been in the store, so that no search is made for any other.
    currencies: BTreeSet<Currency>,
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

/// The place of one bucket. Every change of the bucket needs all three fields, so they share a cache line or two.
#[derive(Default)]
struct Shelf {
    bucket: Option<Box<Bucket>>,
    /// Outside the bucket, so that those of any prefix can be added up in microseconds.
    digest: Wrapping<u64>,
    /// The latest feed time of its records, so that the feed visits only the buckets that have news. It is derived.
    latest: FeedTime,
}

impl Shelf {
    #[inline(always)]
    fn bucket(&self) -> Option<&Bucket> {
        self.bucket.as_deref()
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub accounts: u64,
    /// The weight of their holds, freezes and caps, in accounts.
    pub restrictions: u64,
    /// Likewise of their labels.
    pub labels: u64,
    pub receipts: u64,
    /// This and the next include the weight of the records' terms.
    pub records: u64,
    pub unarchived: u64,
    /// Records added since this store was made, whether or not they are still in it.
    pub appended: u64,
    /// Those of forgotten ids, and one more for each bucket that keeps them.
    pub fingerprints: u64,
}

impl Counts {
    fn add_history(&mut self, bucket: &Bucket) {
        self.records += bucket.records();
        self.unarchived += bucket.unarchived();
    }

    fn subtract_history(&mut self, bucket: &Bucket) {
        self.records -= bucket.records();
        self.unarchived -= bucket.unarchived();
    }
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
            shelves: std::iter::repeat_with(Shelf::default).take(1 << depth).collect(),
            streams: BTreeSet::new(),
            currencies: BTreeSet::new(),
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
        combine(&self.shelves)
    }

    #[inline(always)]
    pub fn bucket(&self, key: Key) -> Option<&Bucket> {
        self.shelves[self.number(key)].bucket()
    }

    pub fn buckets(&self, prefix: Prefix) -> impl Iterator<Item = &Bucket> {
        self.shelves[self.numbers(prefix)].iter().filter_map(Shelf::bucket)
    }

    /// The first bucket of `prefix` that holds anything and is not below `from`, with its lowest key.
    pub fn first_bucket(&self, prefix: Prefix, from: Key) -> Option<(Key, &Bucket)> {
        let mut numbers = self.number(from.max(prefix.first()))..self.numbers(prefix).end;
        numbers.find_map(|number| Some((self.key(number), self.shelves[number].bucket()?)))
    }

    /// Every bucket that holds anything, with its lowest key.
    pub fn keyed_buckets(&self) -> impl Iterator<Item = (Key, &Bucket)> {
        self.shelves.iter().enumerate().filter_map(|(number, shelf)| Some((self.key(number), shelf.bucket()?)))
    }

    /// The buckets of these keys that have a record from this feed time on, each with its lowest key.
    pub fn buckets_since(&self, keys: KeyRange, since: FeedTime) -> impl Iterator<Item = (Key, &Bucket)> {
        let numbers = self.number(keys.first)..self.number(keys.last) + 1;
        let recent = self.shelves[numbers.clone()].iter().zip(numbers).filter(move |(shelf, _)| shelf.latest >= since);
        recent.filter_map(|(_, number)| Some((self.key(number), self.shelves[number].bucket()?)))
    }

    /// No record of these keys is after this.
    pub fn latest(&self, keys: KeyRange) -> FeedTime {
        self.shelves[self.number(keys.first)..=self.number(keys.last)]
            .iter()
            .map(|shelf| shelf.latest)
            .max()
            .unwrap_or_default()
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
        self.currencies.contains(&currency) && self.buckets(prefix).any(|bucket| bucket.has_account_in(currency))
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
            let Some(bucket) = std::mem::take(&mut self.shelves[number]).bucket else { continue };
            bucket.restricted.firsts_due().for_each(|due| _ = self.expiries.remove(&(due, number)));
            self.counts.accounts -= bucket.accounts.len() as u64;
            self.counts.receipts -= bucket.outboxes.values().map(|outbox| outbox.len() as u64).sum::<u64>();
            self.counts.restrictions -= bucket.restricted.weight;
            self.counts.labels -= bucket.labelled.weight;
            self.counts.fingerprints -= bucket.fingerprints.as_ref().map_or(0, |it| 1 + it.len());
            self.counts.subtract_history(&bucket);
            self.garbage.push(bucket);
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
        self.shelves.into_iter().filter_map(|shelf| shelf.bucket).for_each(|bucket| self.garbage.push(bucket));
        self.garbage
    }

    #[inline(always)]
    fn number(&self, key: Key) -> usize {
        ((u128::from(key.0) * self.shelves.len() as u128) >> 64) as usize
    }

    fn numbers(&self, prefix: Prefix) -> Range<usize> {
        self.number(prefix.first())..self.number(prefix.last()) + 1
    }

    /// The lowest key of a bucket.
    fn key(&self, number: usize) -> Key {
        Key((number as u64).checked_shl(64 - u32::from(self.depth)).unwrap_or(0))
    }
}

/// The digest of a run of buckets. A link or a header does not name its bucket, so each bucket has its own odd weight:
/// a plain sum would stay the same if one of them were filed under another bucket.
fn combine(shelves: &[Shelf]) -> u64 {
    shelves.iter().zip((1..).step_by(2)).map(|(it, weight)| it.digest * Wrapping(weight)).sum::<Wrapping<u64>>().0
}
