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

use crate::{Currency, Cursors, Outbox, Shard, Stream, Sums, Unacknowledged};

/// How many cuts a shard keeps: enough for a few audits at once. An audit that finds its cut gone starts again.
const KEPT_CUTS: usize = 4;

/// What one shard served. Frozen and staged records are left out, so a cut that catches a range between its seal and
/// its activation lacks those keys, and another must be taken.
#[derive(Debug, PartialEq, Eq)]
pub struct Cut {
    /// It lists no receipts. There may be millions, so they stay in the pages that `outboxes` shares with the shard.
    pub sums: Arc<Sums>,
    outboxes: Vec<(Stream, Outbox)>,
    cursors: Cursors,
}

impl Cut {
    /// All the shards together hold a cursor for every pair of them, so an audit asks only for those that it needs.
    pub fn cursors(&self, streams: &[Stream]) -> Cursors {
        self.cursors.of(streams)
    }

    /// How many receipts were unacknowledged.
    pub fn receipts(&self) -> u64 {
        self.outboxes.iter().map(|(_, outbox)| outbox.len() as u64).sum()
    }

    /// The streams of those receipts.
    pub fn streams(&self) -> Vec<Stream> {
        self.outboxes.iter().map(|&(stream, _)| stream).collect()
    }

    /// The sums, with each of those receipts.
    pub fn listed(&self) -> Sums {
        Sums { receipts: self.unacknowledged().collect(), ..Sums::clone(&self.sums) }
    }

    /// Adds up those that are not credited, by the cursors that their payees' shards have in the same cut.
    pub fn in_flight(&self, cursors: &Cursors) -> BTreeMap<Currency, u64> {
        let mut sums = BTreeMap::<_, u64>::new();
        for receipt in self.unacknowledged().filter(|receipt| receipt.is_in_flight(cursors)) {
            let sum = sums.entry(receipt.currency).or_default();
            *sum = sum.saturating_add(receipt.amount.get());
        }
        sums
    }

    fn unacknowledged(&self) -> impl Iterator<Item = Unacknowledged> {
        self.outboxes.iter().flat_map(|&(stream, ref outbox)| {
            outbox.after(0).map(move |it| Unacknowledged {
                stream,
                number: it.number,
                payee: it.to.key(),
                currency: it.currency,
                amount: it.amount,
            })
        })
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

    /// None if it served nothing then, or has not kept it.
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

    /// Reads each bucket's running sums, and no account. None unless it serves.
    pub(crate) fn count(&self) -> Option<Cut> {
        let (prefix, marker) = self.served().zip(self.marker())?;
        let (mut supplies, mut balances) = (Vec::new(), BTreeMap::new());
        for bucket in self.store.buckets(prefix) {
            supplies.extend(bucket.supplies.iter().map(|(&currency, &supply)| (currency, supply)));
            bucket.balances().for_each(|(currency, sum)| *balances.entry(currency).or_default() += sum);
        }
        let outboxes = self.outboxes().filter(|(_, outbox)| outbox.len() > 0);
        Some(Cut {
            sums: Arc::new(Sums { marker, supplies, balances, receipts: Vec::new() }),
            outboxes: outboxes.map(|(stream, outbox)| (stream, outbox.share())).collect(),
            cursors: self.cursors.clone(),
        })
    }
}
