//! Copies a prefix in small steps while it goes on changing. Handoffs and snapshots both use this.
//!
//! **Invariant:** the batches so far, followed by the backlog, rebuild exactly what the store now holds before
//! the copier's place. Each step extends that by walking on. Each change before the place, deletions included,
//! joins the backlog; a change at or after it needs nothing, as the walk will find its result.

use std::collections::VecDeque;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Change, Part, Place, Store, combine};
use crate::{Invalid, Prefix};

/// The backlog is cut at this size, so that a copier that was left waiting makes many batches, not a huge one.
const BACKLOG_BYTES: usize = 2 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Copier {
    prefix: Prefix,
    /// The first place not yet walked, if any is left.
    next: Option<Place>,
    /// The backlog's older pieces, each with its number of changes.
    overflow: VecDeque<(Bytes, usize)>,
    backlog: Vec<u8>,
    changes: usize,
}

/// Encoded changes, to be applied in order.
#[derive(Serialize, Deserialize)]
pub(crate) struct Batch {
    changes: Bytes,
    /// None while more of the backlog is to come, as the copy is then behind the store.
    check: Option<Check>,
}

/// What the source's own digests add up to, over the prefix's first `buckets`: those walked to their end.
#[derive(PartialEq, Serialize, Deserialize)]
struct Check {
    buckets: usize,
    digest: u64,
}

impl Copier {
    pub fn new(store: &Store, prefix: Prefix) -> Copier {
        let next = Some(Place { bucket: store.numbers(prefix).start, part: Part::Header });
        Copier { prefix, next, overflow: VecDeque::new(), backlog: Vec::new(), changes: 0 }
    }

    pub fn has_walked_all(&self) -> bool {
        self.next.is_none()
    }

    /// Whether the next batch will be old backlog only.
    pub fn is_behind(&self) -> bool {
        !self.overflow.is_empty()
    }

    /// Changes in the backlog.
    pub fn changes(&self) -> usize {
        self.changes + self.overflow.iter().map(|(_, changes)| changes).sum::<usize>()
    }

    /// The backlog, and then up to `records` more of the walk.
    pub fn step(&mut self, store: &Store, mut records: u32) -> Batch {
        if let Some((changes, _)) = self.overflow.pop_front() {
            return Batch { changes, check: None };
        }
        let numbers = store.numbers(self.prefix);
        self.backlog.reserve(if self.next.is_some() { records.min(1 << 16) as usize * 24 } else { 0 });
        'walk: while let Some(Place { bucket, part }) = self.next {
            if let Some(contents) = &store.buckets[bucket] {
                for (part, change) in contents.walk(store.key(bucket), part) {
                    if records == 0 {
                        self.next = Some(Place { bucket, part });
                        break 'walk;
                    }
                    // History is several times the size of an account, and must be indexed on arrival.
                    records = records.saturating_sub(if matches!(change, Change::Record(..)) { 3 } else { 1 });
                    self.write(&change);
                }
            }
            self.next = (bucket + 1 < numbers.end).then_some(Place { bucket: bucket + 1, part: Part::Header });
        }
        self.changes = 0;
        let walked = self.next.map_or(numbers.end, |next| next.bucket) - numbers.start;
        Batch { changes: std::mem::take(&mut self.backlog).into(), check: store.check(self.prefix, walked) }
    }

    fn observe(&mut self, store: &Store, place: Place, change: &Change) {
        if !store.numbers(self.prefix).contains(&place.bucket) {
            return;
        }
        let is_walked = match (change, &mut self.next) {
            (_, None) => true,
            (Change::Clear(prefix), Some(next)) => {
                // Slots and positions mean nothing in a bucket that has been emptied, so walk it afresh.
                if store.numbers(*prefix).contains(&next.bucket) {
                    next.part = Part::Header;
                }
                true
            }
            (_, Some(next)) => place < *next,
        };
        if is_walked {
            self.write(change);
            self.changes += 1;
            if self.backlog.len() >= BACKLOG_BYTES {
                self.overflow.push_back((std::mem::take(&mut self.backlog).into(), std::mem::take(&mut self.changes)));
            }
        }
    }

    fn write(&mut self, change: &Change) {
        // Every change fits, and a slice is much quicker to write to than a vector.
        let mut buffer = [0; 256];
        self.backlog.extend_from_slice(
            postcard::to_slice(change, &mut buffer).expect("a change does not fit its encoding buffer"),
        );
    }
}

impl Store {
    /// Starts to note changes. It must be called before any change that a copier might have to hear of.
    pub fn watch(&mut self) {
        self.changed.get_or_insert_default();
    }

    /// Tells the copiers what has changed. It must be called after any change, before any of them steps.
    pub fn publish<'a>(&mut self, copiers: impl IntoIterator<Item = &'a mut Copier>) {
        let Some(mut changed) = self.changed.take() else { return };
        let mut is_watched = false;
        for copier in copiers {
            changed.iter().for_each(|(place, change)| copier.observe(self, *place, change));
            is_watched = true;
        }
        changed.clear();
        self.changed = is_watched.then_some(changed);
    }

    /// Applies a batch of a copy of `prefix`, and says whether the copy is now known to be whole.
    /// Whatever is wrong with the batch, it changes nothing outside the prefix.
    pub fn absorb(&mut self, prefix: Prefix, batch: &Batch) -> Result<bool, Invalid> {
        let mut rest = &batch.changes[..];
        while !rest.is_empty() {
            let change: Change;
            (change, rest) =
                postcard::take_from_bytes(rest).map_err(|_| Invalid("a change in a copy could not be decoded"))?;
            let is_inside = match change {
                Change::Clear(cleared) => prefix.covers(cleared),
                _ => prefix.contains(change.key()),
            };
            if !is_inside {
                return Err(Invalid("a copy has a change outside its prefix"));
            }
            self.apply(&change)?;
        }
        let Some(check) = &batch.check else { return Ok(false) };
        if self.check(prefix, check.buckets).as_ref() != Some(check) {
            return Err(Invalid("copy digest mismatch"));
        }
        Ok(check.buckets == self.numbers(prefix).len())
    }

    fn check(&self, prefix: Prefix, buckets: usize) -> Option<Check> {
        let digests = self.digests[self.numbers(prefix)].get(..buckets)?;
        Some(Check { buckets, digest: combine(digests) })
    }
}
