//! The places of a store's buckets, by number.
//!
//! A ledger has thousands of buckets, and one of its many shards only a few. So shelves are kept only for the shortest prefix that
//! covers every bucket in use, and a node's memory does not grow with its shards.
//!
//! **Invariant:** a shelf that is not kept is empty, and nothing that a store says depends on which are kept.

use std::{num::Wrapping, ops::Range};

use super::Bucket;
use crate::FeedTime;

/// The place of one bucket. Every change of the bucket needs all three fields, so they share a cache line or two.
#[derive(Default)]
pub(super) struct Shelf {
    pub bucket: Option<Box<Bucket>>,
    /// Outside the bucket, so that those of any prefix can be added up in microseconds.
    pub digest: Wrapping<u64>,
    /// The latest feed time of its records, so that the feed visits only the buckets that have news. It is derived.
    pub latest: FeedTime,
}

#[derive(Default)]
pub(super) struct Shelves {
    /// The number of the first that is kept.
    first: usize,
    kept: Vec<Shelf>,
}

impl Shelves {
    #[inline(always)]
    pub fn get(&self, number: usize) -> Option<&Shelf> {
        self.kept.get(number.wrapping_sub(self.first))
    }

    #[inline(always)]
    pub fn bucket(&self, number: usize) -> Option<&Bucket> {
        self.get(number)?.bucket.as_deref()
    }

    /// It is kept from now on.
    #[inline(always)]
    pub fn entry(&mut self, number: usize) -> &mut Shelf {
        if self.get(number).is_none() {
            self.keep_with(Some(number));
        }
        &mut self.kept[number - self.first]
    }

    /// Leaves the shelf empty.
    pub fn take(&mut self, number: usize) -> Option<Box<Bucket>> {
        std::mem::take(self.kept.get_mut(number.wrapping_sub(self.first))?).bucket
    }

    /// Those of these shelves that are kept, each with its number.
    pub fn among(&self, numbers: Range<usize>) -> impl Iterator<Item = (usize, &Shelf)> + Clone {
        let place = |number: usize| number.saturating_sub(self.first).min(self.kept.len());
        let (start, end) = (place(numbers.start), place(numbers.end.max(numbers.start)));
        (self.first + start..).zip(&self.kept[start..end])
    }

    /// The buckets on these shelves, each with its number.
    pub fn buckets(&self, numbers: Range<usize>) -> impl Iterator<Item = (usize, &Bucket)> + Clone {
        self.among(numbers).filter_map(|(number, shelf)| Some((number, shelf.bucket.as_deref()?)))
    }

    /// The digest of a run of buckets. A link or a header does not name its bucket, so each bucket has its own odd weight:
    /// a plain sum would stay the same if one of them were filed under another bucket.
    pub fn digest(&self, numbers: Range<usize>) -> u64 {
        let weight = |number: usize| Wrapping(2 * (number - numbers.start) as u64 + 1);
        self.among(numbers.clone()).map(|(number, it)| it.digest * weight(number)).sum::<Wrapping<u64>>().0
    }

    /// Keeps no more shelves than its buckets need.
    pub fn shrink(&mut self) {
        self.keep_with(None);
    }

    pub fn into_buckets(self) -> impl Iterator<Item = Box<Bucket>> {
        self.kept.into_iter().filter_map(|shelf| shelf.bucket)
    }

    /// Keeps the shortest prefix's shelves that has every bucket, and this shelf.
    #[cold]
    fn keep_with(&mut self, wanted: Option<usize>) {
        let used = self.buckets(0..usize::MAX).map(|(number, _)| number).chain(wanted);
        let numbers = used.clone().min().zip(used.max()).map_or(0..0, |(low, high)| {
            let count = ((low ^ high) + 1).next_power_of_two();
            low / count * count..(low / count + 1) * count
        });
        if numbers != (self.first..self.first + self.kept.len()) {
            let mut take = |number: usize| self.kept.get_mut(number.wrapping_sub(self.first)).map(std::mem::take);
            let kept = numbers.clone().map(|number| take(number).unwrap_or_default()).collect();
            *self = Shelves { first: numbers.start, kept };
        }
    }
}
