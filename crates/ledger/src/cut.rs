//! Cuts: what each shard held at one consistent moment, for the audit.
//!
//! Cuts are numbered, and a shard takes cut n when it first applies a `Cut` of n or more. Whoever drives the shards
//! must see to one rule: *a shard takes cut n before it applies anything caused by another shard after that one took
//! cut n.* Then no shard's cut shows an effect (a credit, a dropped receipt, an activation) whose cause is missing
//! from another's.
//!
//! **Invariant:** in such a set of cuts, if every key is served, balances plus uncredited receipts are the supply.
//! Nothing makes that so but the ledger being right: the three sums come from three kinds of record.

use std::{
    collections::{BTreeMap, VecDeque},
    ops::RangeInclusive,
    sync::Arc,
};

use crate::{Cursors, Shard, Stream, Sums, Unacknowledged};

/// How many cuts a shard keeps: enough for a few audits at once. An audit that finds its cut gone starts again.
const KEPT_CUTS: usize = 4;

/// A shard with more unacknowledged receipts keeps no cut, as copying that would hold up payments.
const MAX_RECEIPTS: usize = 1 << 15;

/// What one shard served. Frozen and staged records are left out, so a cut that catches a range between its seal and
/// its activation lacks those keys, and another must be taken.
#[derive(Debug, PartialEq, Eq)]
pub struct Cut {
    pub sums: Arc<Sums>,
    cursors: Cursors,
}

impl Cut {
    /// All the shards together hold a cursor for every pair of them, so an audit asks only for those that it needs.
    pub fn cursors(&self, streams: &[Stream]) -> Cursors {
        self.cursors.of(streams)
    }
}

#[derive(Default)]
pub(crate) struct Cuts {
    /// The highest number applied. Only this is replicated: the cuts themselves may be lost.
    pub number: u64,
    /// A shard that skips numbers takes one cut for them all.
    kept: VecDeque<(RangeInclusive<u64>, Cut)>,
}

impl Cuts {
    pub fn after(number: u64) -> Cuts {
        Cuts { number, kept: VecDeque::new() }
    }
}

impl Shard {
    /// The number of the last cut that it took.
    pub fn cut_number(&self) -> u64 {
        self.cuts.number
    }

    /// None if it served nothing then, had too long a backlog, or has not kept it.
    pub fn cut(&self, number: u64) -> Option<&Cut> {
        self.cuts.kept.iter().find(|(numbers, _)| numbers.contains(&number)).map(|(_, cut)| cut)
    }

    pub(crate) fn take_cut(&mut self, number: u64) {
        if number <= self.cuts.number {
            return;
        }
        let numbers = std::mem::replace(&mut self.cuts.number, number) + 1..=number;
        self.end_backups(&numbers);
        self.cuts.kept.extend(self.count().map(|cut| (numbers, cut)));
        if self.cuts.kept.len() > KEPT_CUTS {
            self.cuts.kept.pop_front();
        }
    }

    fn count(&self) -> Option<Cut> {
        if self.outboxes().map(|(_, outbox)| outbox.len()).sum::<usize>() > MAX_RECEIPTS {
            return None;
        }
        Some(Cut { sums: Arc::new(self.sums()?), cursors: self.cursors.clone() })
    }

    /// Reads each bucket's running sums, and no account. None unless it serves.
    pub(crate) fn sums(&self) -> Option<Sums> {
        let (prefix, marker) = self.served().zip(self.marker())?;
        let (mut supplies, mut balances) = (Vec::new(), BTreeMap::new());
        for bucket in self.store.buckets(prefix) {
            supplies.extend(bucket.supplies.iter().map(|(&currency, &supply)| (currency, supply)));
            bucket.balances().for_each(|(currency, sum)| *balances.entry(currency).or_default() += sum);
        }
        let receipts = self.outboxes().flat_map(|(stream, outbox)| {
            outbox.after(0).map(move |it| Unacknowledged {
                stream,
                number: it.number,
                payee: it.to.key(),
                currency: it.currency,
                amount: it.amount,
            })
        });
        Some(Sums { marker, supplies, balances, receipts: receipts.collect() })
    }
}
