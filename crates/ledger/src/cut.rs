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
    time::Duration,
};

use crate::{Currency, Cursors, Outbox, Shard, Stream, Sums, Timestamp, Unacknowledged};

/// The shipped log's cuts are at multiples of this, and so are backups'. Those need no sums, which take a time that grows with the
/// buckets. So no shard counts a cut with such a number.
pub const CUT_STRIDE: u64 = 64;

/// The number for an audit's cut, given the highest so far.
pub fn next_audited_cut(highest: u64) -> u64 {
    (highest + 1).max((highest + 1) / CUT_STRIDE * CUT_STRIDE + 2)
}

/// The same for a cut of the shipped log. A shard that has yet to log an audit's cut may take it with this one. So the next after an
/// audit's is one beyond the stride, and is counted.
pub fn next_shipped_cut(highest: u64) -> u64 {
    (highest + 1).next_multiple_of(CUT_STRIDE) + u64::from(highest % CUT_STRIDE > 1)
}

/// How long a shard keeps a cut, however many follow it. An audit asks for it three times, and waits a second for each answer.
/// One that finds its cut gone starts again.
const CUT_LIFETIME: Duration = Duration::from_secs(3);
/// Beyond this much memory, the oldest cuts go sooner.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// So many are kept whatever their age and size, since entries' times can jump.
const MIN_KEPT_CUTS: usize = 4;
/// Roughly what a cut takes by itself, and for each cursor and currency.
const CUT_BYTES: usize = 1024;
const ITEM_BYTES: usize = 96;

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

    fn bytes(&self) -> usize {
        let items = self.cursors.streams() + self.sums.balances.len();
        CUT_BYTES + ITEM_BYTES * items + self.outboxes.iter().map(|(_, outbox)| outbox.unshared_bytes()).sum::<usize>()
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
    kept: VecDeque<Kept>,
    kept_bytes: usize,
}

struct Kept {
    /// A shard that skips numbers takes one cut for them all.
    numbers: RangeInclusive<u64>,
    at: Timestamp,
    cut: Cut,
}

impl Cuts {
    pub fn after(number: u64) -> Cuts {
        Cuts { number, ..Cuts::default() }
    }

    fn keep(&mut self, newest: Kept) {
        let recent = newest.at.minus(CUT_LIFETIME)..=newest.at.plus(CUT_LIFETIME);
        self.kept_bytes += newest.cut.bytes();
        self.kept.push_back(newest);
        while self.kept.len() > MIN_KEPT_CUTS
            && let Some(old) = self.kept.pop_front_if(|it| self.kept_bytes > MAX_KEPT_BYTES || !recent.contains(&it.at))
        {
            self.kept_bytes -= old.cut.bytes();
        }
    }
}

impl Shard {
    /// The number of the last cut that it took.
    pub fn cut_number(&self) -> u64 {
        self.cuts.number
    }

    /// None if it served nothing then, or has not counted or kept it.
    pub fn cut(&self, number: u64) -> Option<&Cut> {
        self.cuts.kept.iter().rfind(|it| it.numbers.contains(&number)).map(|it| &it.cut)
    }

    pub(crate) fn take_cut(&mut self, number: u64, at: Timestamp) {
        if number <= self.cuts.number {
            return;
        }
        let numbers = std::mem::replace(&mut self.cuts.number, number) + 1..=number;
        self.end_backups(&numbers);
        if !number.is_multiple_of(CUT_STRIDE)
            && let Some(cut) = self.count()
        {
            self.cuts.keep(Kept { numbers, at, cut });
        }
    }

    /// Reads the store's running sums, and no account but those that serve a reserve. None unless it serves.
    pub(crate) fn count(&self) -> Option<Cut> {
        let (prefix, marker) = self.served().zip(self.marker())?;
        let (mut supplies, balances, mut reserved) = (Vec::new(), self.store.balances(prefix), BTreeMap::new());
        for bucket in self.store.buckets(prefix) {
            supplies.extend(bucket.supplies.iter().map(|(&currency, &supply)| (currency, supply)));
            bucket.reserved().for_each(|(currency, sum)| *reserved.entry(currency).or_default() += u128::from(sum));
        }
        let outboxes = self.outboxes().filter(|(_, outbox)| outbox.len() > 0);
        Some(Cut {
            sums: Arc::new(Sums { marker, supplies, balances, receipts: Vec::new(), reserved: Some(reserved) }),
            outboxes: outboxes.map(|(stream, outbox)| (stream, outbox.share())).collect(),
            cursors: self.cursors.clone(),
        })
    }
}
