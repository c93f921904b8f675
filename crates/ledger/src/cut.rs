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

use serde::{Deserialize, Serialize};

use crate::{Amount, Currency, Cursors, Key, Marker, Shard, Stream};

/// Enough for a few audits at once. One that finds its cut gone starts again.
const KEPT: usize = 4;

/// A shard with a longer backlog keeps no cut, as copying that would hold up payments.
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

/// The part of a cut that every audit needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    pub marker: Marker,
    supplies: Vec<(Currency, Amount)>,
    balances: BTreeMap<Currency, u128>,
    receipts: Vec<Unacknowledged>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Unacknowledged {
    stream: Stream,
    number: u64,
    payee: Key,
    currency: Currency,
    amount: Amount,
}

/// One currency, over the whole ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub currency: Currency,
    pub supply: u64,
    pub balances: u64,
    /// Debited, and not yet credited.
    pub in_flight: u64,
}

impl Total {
    /// Money made from nothing or, if negative, lost.
    pub fn excess(&self) -> i128 {
        i128::from(self.balances) + i128::from(self.in_flight) - i128::from(self.supply)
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
        self.cuts.kept.extend(self.count().map(|cut| (numbers, cut)));
        if self.cuts.kept.len() > KEPT {
            self.cuts.kept.pop_front();
        }
    }

    /// Reads each bucket's running sums, and no account.
    fn count(&self) -> Option<Cut> {
        let (prefix, marker) = self.served().zip(self.marker())?;
        if self.outboxes().map(|(_, outbox)| outbox.len()).sum::<usize>() > MAX_RECEIPTS {
            return None;
        }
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
        let sums = Arc::new(Sums { marker, supplies, balances, receipts: receipts.collect() });
        Some(Cut { sums, cursors: self.cursors.clone() })
    }
}

/// An audit's totals so far. An unacknowledged receipt is in flight unless its payee's cursor has passed it in the same
/// cut, so the totals are complete only once the payees' shards have shown their cursors.
pub struct Tally {
    totals: BTreeMap<Currency, Total>,
    /// The receipts that are still in doubt, by their payees' shards.
    in_doubt: BTreeMap<Marker, Vec<Unacknowledged>>,
}

impl Tally {
    /// Adds up the sums of cuts with one number, each from another group, that cover every key.
    pub fn new<'a>(cuts: impl IntoIterator<Item = &'a Sums>) -> Tally {
        let mut cuts: Vec<_> = cuts.into_iter().collect();
        cuts.sort_by_key(|cut| cut.marker.prefix.first());
        let mut tally = Tally { totals: BTreeMap::new(), in_doubt: BTreeMap::new() };
        for cut in &cuts {
            for &(currency, supply) in &cut.supplies {
                tally.add(currency, |total| &mut total.supply, supply.get());
            }
            for (&currency, &sum) in &cut.balances {
                tally.add(currency, |total| &mut total.balances, sum.try_into().unwrap_or(u64::MAX));
            }
            for receipt in &cut.receipts {
                let owner = cuts[..cuts.partition_point(|cut| cut.marker.prefix.first() <= receipt.payee)].last();
                let owner = owner.expect("an audit's cuts do not cover every key").marker;
                tally.in_doubt.entry(owner).or_default().push(receipt.clone());
            }
        }
        tally
    }

    /// The shards whose cursors are still needed, each with the streams in question.
    pub fn questions(&self) -> impl Iterator<Item = (Marker, Vec<Stream>)> {
        self.in_doubt.iter().map(|(&owner, receipts)| {
            let mut streams: Vec<_> = receipts.iter().map(|receipt| receipt.stream).collect();
            streams.dedup();
            (owner, streams)
        })
    }

    /// Takes the answer to one of those questions, which must come from the same cut.
    pub fn judge(&mut self, owner: Marker, cursors: &Cursors) {
        for receipt in self.in_doubt.remove(&owner).unwrap_or_default() {
            if cursors.get(receipt.stream, receipt.payee) < receipt.number {
                self.add(receipt.currency, |total| &mut total.in_flight, receipt.amount.get());
            }
        }
    }

    /// None while any question is open.
    pub fn totals(&self) -> Option<Vec<Total>> {
        self.in_doubt.is_empty().then(|| self.totals.values().copied().collect())
    }

    fn add(&mut self, currency: Currency, column: fn(&mut Total) -> &mut u64, amount: u64) {
        let sum =
            column(self.totals.entry(currency).or_insert(Total { currency, supply: 0, balances: 0, in_flight: 0 }));
        *sum = sum.saturating_add(amount);
    }
}
