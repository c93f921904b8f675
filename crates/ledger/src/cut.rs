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
        Sums { receipts: self.unacknowledged(None).collect(), ..Sums::clone(&self.sums) }
    }

    /// Looks at up to `limit` more of them, and adds up those that are not credited, by the cursors that their payees'
    /// shards have in the same cut. Returns whether none is left.
    pub fn add_up(&self, in_flight: &mut InFlight, cursors: &Cursors, limit: usize) -> bool {
        let mut receipts = self.unacknowledged(in_flight.last);
        for receipt in receipts.by_ref().take(limit) {
            in_flight.last = Some((receipt.stream, receipt.number));
            if receipt.is_in_flight(cursors) {
                let sum = in_flight.sums.entry(receipt.currency).or_default();
                *sum = sum.saturating_add(receipt.amount.get());
            }
        }
        receipts.next().is_none()
    }

    /// Those that come after this one.
    fn unacknowledged(&self, last: Option<(Stream, u64)>) -> impl Iterator<Item = Unacknowledged> + use<'_> {
        let outboxes = self.outboxes.iter().skip_while(move |(stream, _)| last.is_some_and(|last| last.0 != *stream));
        outboxes.flat_map(move |&(stream, ref outbox)| {
            let after = last.filter(|last| last.0 == stream).map_or(0, |(_, number)| number);
            outbox.after(after).map(move |it| Unacknowledged {
                stream,
                number: it.number,
                payee: it.to.key(),
                currency: it.currency,
                amount: it.amount,
            })
        })
    }
}

/// What is in flight of one cut's receipts, as far as they have been [added up](Cut::add_up).
#[derive(Default)]
pub struct InFlight {
    last: Option<(Stream, u64)>,
    pub sums: BTreeMap<Currency, u64>,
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
