//! Everything that a shard holds, filed by key.
//!
//! There is one store, over the whole key space. Served, frozen and staged records all sit at their own keys,
//! which never overlap, and only the shard's marker tells them apart. So sealing and activating move nothing.
//!
//! **Invariant:** a bucket's digest is the sum of the digests of what is in it, and a [`Copier`] sees every
//! change. Both hold because [`Store::apply`] is the only way to change anything.

mod accounts;
mod bucket;
mod chunks;
mod copier;
mod history;
mod index;
mod narrow;
mod prefetch;
mod record;
mod tape;

use std::{collections::BTreeSet, num::Wrapping, ops::Range};

use serde::{Deserialize, Serialize};

use self::bucket::Part;
pub(crate) use self::{
    accounts::StoredAccount,
    bucket::{Bucket, Header},
    copier::{Batch, Copier},
    narrow::{U48, U56},
    prefetch::PREFETCHED,
    record::StoredRecord,
};
use crate::{
    AccountId, Amount, Currency, Invalid, Key, Link, Outbox, Prefix, Receipt, Record, Stream, Timestamp, TransferId,
    digest::digest,
};

/// Allocations that one sweep frees.
const SWEEP: usize = 512;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Replaces the header of this key's bucket, and drops the records that it calls forgotten.
    Header(Key, Header),
    /// Puts a link in the catalogue of this key's bucket, in place of any with the same start.
    Link(Key, Link),
    Unlink(Key, u64),
    Supply(Currency, Amount),
    Account(StoredAccount),
    /// Appends the record at this position.
    Record(u64, StoredRecord),
    /// Sets a stream's last number.
    Stream(Stream, u64),
    Receipt(Stream, Receipt),
    Acknowledged(Stream, u64),
    /// Drops everything under a prefix.
    Clear(Prefix),
}

impl Change {
    fn key(&self) -> Key {
        match *self {
            Change::Header(key, _) | Change::Link(key, _) | Change::Unlink(key, _) => key,
            Change::Supply(currency, _) => AccountId::reserve(currency).key(),
            Change::Account(StoredAccount { id, .. }) => id.key(),
            Change::Record(_, ref record) => record.account().key(),
            Change::Stream(stream, _) | Change::Receipt(stream, _) | Change::Acknowledged(stream, _) => stream.0,
            Change::Clear(prefix) => prefix.first(),
        }
    }
}

/// A place in the store, in the order that a copy walks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
struct Place {
    bucket: usize,
    part: Part,
}

pub(crate) struct Store {
    depth: u8,
    buckets: Vec<Option<Box<Bucket>>>,
    /// Apart from the buckets, so that those of any prefix can be added up in microseconds.
    digests: Vec<Wrapping<u64>>,
    streams: BTreeSet<Stream>,
    counts: Counts,
    /// What has changed since the copiers were last told. None while there are no copiers.
    changed: Option<Vec<(Place, Change)>>,
    #[expect(clippy::vec_box, reason = "unboxing thousands of buckets at once would take milliseconds")]
    garbage: Vec<Box<Bucket>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Counts {
    pub accounts: u64,
    pub receipts: u64,
    pub records: u64,
    pub unarchived: u64,
    /// Records added since this store was made, whether or not they are still in it.
    pub appended: u64,
}

impl Store {
    pub fn new(depth: u8) -> Store {
        assert!(depth <= crate::MAX_DEPTH, "2^{depth} buckets are too many");
        Store {
            depth,
            buckets: std::iter::repeat_with(|| None).take(1 << depth).collect(),
            digests: vec![Wrapping(0); 1 << depth],
            streams: BTreeSet::new(),
            counts: Counts::default(),
            changed: None,
            garbage: Vec::new(),
        }
    }

    pub fn depth(&self) -> u8 {
        self.depth
    }

    pub fn counts(&self) -> Counts {
        self.counts
    }

    pub fn digest(&self) -> u64 {
        self.digests.iter().sum::<Wrapping<u64>>().0
    }

    pub fn bucket(&self, key: Key) -> Option<&Bucket> {
        self.buckets[self.number(key)].as_deref()
    }

    pub fn buckets(&self, prefix: Prefix) -> impl Iterator<Item = &Bucket> {
        self.buckets[self.numbers(prefix)].iter().filter_map(Option::as_deref)
    }

    /// The first bucket of `prefix` that holds anything and is not below `from`, with its lowest key.
    pub fn first_bucket(&self, prefix: Prefix, from: Key) -> Option<(Key, &Bucket)> {
        let mut numbers = self.number(from.max(prefix.first()))..self.numbers(prefix).end;
        numbers.find_map(|number| Some((self.key(number), self.buckets[number].as_deref()?)))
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
        let key = id.key();
        self.bucket(key)?.accounts.get(key, id)
    }

    /// The remembered debit or rejection.
    pub fn outcome(&self, payer: AccountId, id: TransferId) -> Option<Record> {
        self.bucket(payer.key())?.history.outcome(payer, id)
    }

    /// No id of the payer at this key that is dated later has been forgotten.
    pub fn floor(&self, key: Key, payer: Option<StoredAccount>) -> Timestamp {
        Timestamp(payer.map_or_else(|| self.header(key).floor, |payer| payer.floor).get())
    }

    pub fn outbox(&self, stream: Stream) -> Option<&Outbox> {
        self.bucket(stream.0)?.outboxes.get(&stream)
    }

    pub fn outboxes(&self, prefix: Prefix) -> impl Iterator<Item = (Stream, &Outbox)> {
        let streams = self.streams.range(Stream(prefix.first())..=Stream(prefix.last()));
        streams.filter_map(|&stream| Some((stream, self.outbox(stream)?)))
    }

    /// Makes a change that the shard's own rules decided on.
    pub fn change(&mut self, change: Change) {
        self.apply(change).expect("the shard's own changes fit its store");
    }

    fn apply(&mut self, change: Change) -> Result<(), Invalid> {
        let key = change.key();
        let number = self.number(key);
        let part = match change {
            Change::Clear(prefix) => self.clear(prefix).map(|()| Part::Header),
            _ => self.edit(number, key, &change),
        }?;
        if let Some(changed) = &mut self.changed {
            changed.push((Place { bucket: number, part }, change));
        }
        Ok(())
    }

    fn edit(&mut self, number: usize, key: Key, change: &Change) -> Result<Part, Invalid> {
        let bucket = self.buckets[number].get_or_insert_default();
        let (sum, counts) = (&mut self.digests[number], &mut self.counts);
        let before = (bucket.records(), bucket.unarchived());
        let part = match *change {
            Change::Header(_, header) if header.forgotten.get() < bucket.header.forgotten.get() => {
                return Err(Invalid("what is forgotten stays forgotten"));
            }
            Change::Header(_, header) => {
                replace(sum, Some(std::mem::replace(&mut bucket.header, header)), Some(header));
                bucket.history.start_at(header.forgotten.get(), |at, record| replace(sum, Some((at, record)), None));
                Part::Header
            }
            Change::Link(_, link) => {
                replace(sum, bucket.relink(link.start, Some(link)), Some(link));
                Part::Link(link.start)
            }
            Change::Unlink(_, start) => {
                replace(sum, bucket.relink(start, None), None);
                Part::Link(start)
            }
            Change::Supply(currency, supply) => {
                let old = bucket.supplies.insert(currency, supply);
                replace(sum, old.map(|old| (currency, old)), Some((currency, supply)));
                Part::Supply(currency)
            }
            Change::Account(account) => {
                let (slot, old) = bucket.accounts.put(key, account);
                counts.accounts += u64::from(old.is_none());
                replace(sum, old, Some(account));
                Part::Account(slot)
            }
            Change::Record(position, ref record) => {
                if position != bucket.history.positions().end {
                    return Err(Invalid("a history has no gaps"));
                }
                bucket.history.push(record);
                counts.appended += 1;
                replace(sum, None, Some((position, record)));
                Part::Record(position)
            }
            Change::Stream(stream, last) => {
                let old = bucket.outboxes.get(&stream).map(|outbox| (stream, outbox.last));
                bucket.outboxes.entry(stream).or_default().last = last;
                self.streams.insert(stream);
                replace(sum, old, Some((stream, last)));
                Part::Outbox(stream, 0)
            }
            Change::Receipt(_, Receipt { number: 0, .. }) => return Err(Invalid("receipts are numbered from 1")),
            Change::Receipt(stream, receipt) => {
                let outbox = bucket.outboxes.get_mut(&stream).ok_or(NO_STREAM)?;
                let old = outbox.insert(receipt);
                counts.receipts += u64::from(old.is_none());
                replace(sum, old, Some(receipt));
                Part::Outbox(stream, receipt.number)
            }
            Change::Acknowledged(stream, number) => {
                let old = bucket.outboxes.get_mut(&stream).ok_or(NO_STREAM)?.remove(number);
                counts.receipts -= u64::from(old.is_some());
                replace(sum, old, None);
                Part::Outbox(stream, number)
            }
            Change::Clear(_) => unreachable!("it is not a change to one bucket"),
        };
        counts.records = counts.records - before.0 + bucket.records();
        counts.unarchived = counts.unarchived - before.1 + bucket.unarchived();
        Ok(part)
    }

    /// Freeing millions of records would stall the thread, so that is left to `sweep`.
    fn clear(&mut self, prefix: Prefix) -> Result<(), Invalid> {
        if prefix.depth() > self.depth {
            return Err(Invalid("a bucket is never divided"));
        }
        let numbers = self.numbers(prefix);
        self.digests[numbers.clone()].fill(Wrapping(0));
        self.streams.retain(|stream| !prefix.contains(stream.0));
        for bucket in self.buckets[numbers].iter_mut().filter_map(Option::take) {
            self.counts.accounts -= bucket.accounts.len() as u64;
            self.counts.receipts -= bucket.outboxes.values().map(|outbox| outbox.len() as u64).sum::<u64>();
            self.counts.records -= bucket.records();
            self.counts.unarchived -= bucket.unarchived();
            self.garbage.push(bucket);
        }
        Ok(())
    }

    /// Whether there is more to free.
    pub fn sweep(&mut self) -> bool {
        for _ in 0..SWEEP {
            let Some(bucket) = self.garbage.last_mut() else {
                self.garbage.shrink_to_fit();
                return false;
            };
            if !bucket.shed() {
                self.garbage.pop();
            }
        }
        !self.garbage.is_empty()
    }

    fn number(&self, key: Key) -> usize {
        key.0.checked_shr(64 - u32::from(self.depth)).unwrap_or(0) as usize
    }

    fn numbers(&self, prefix: Prefix) -> Range<usize> {
        self.number(prefix.first())..self.number(prefix.last()) + 1
    }

    /// The lowest key of a bucket.
    fn key(&self, number: usize) -> Key {
        Key((number as u64).checked_shl(64 - u32::from(self.depth)).unwrap_or(0))
    }
}

const NO_STREAM: Invalid = Invalid("a stream comes before its receipts");

fn replace<T: std::hash::Hash>(sum: &mut Wrapping<u64>, old: Option<T>, new: Option<T>) {
    *sum -= old.map_or(0, |old| digest(&old));
    *sum += new.map_or(0, |new| digest(&new));
}
