//! A leader's paced walks over its buckets, to find what to archive and what to forget. They only read, and the
//! shard may change in any way between their steps: the commands that they lead to are checked when applied.

use std::{ops::Range, time::Duration};

use super::{Collected, Contents, Fold, Row, Span, catalogue::MIN_LISTED_LEVEL};
use crate::{
    Day, Key, Shard, Timestamp,
    store::{Bucket, PREFETCHED, Sought, fetch_all, weight},
};

/// Listing this many accounts takes about as long as collecting one record.
const ACCOUNTS_PER_RECORD: u64 = 32;

/// One archive file, as it is collected. All its records are of one day, so that a reader of that day needs no other file.
/// They are also of one era.
#[derive(Default)]
pub struct Collecting {
    pub contents: Contents,
    pub rows: u64,
    /// The memory of those with their terms, in records.
    pub weight: u64,
    /// The day of its first record, once it has one.
    pub day: Option<Day>,
    /// Likewise its era.
    era: Option<u16>,
    /// Each makes one `Archived` command.
    pub steps: Vec<Collected>,
    walk: Walk,
    /// The positions collected so far in the bucket where the last step stopped.
    partial: Option<Range<u64>>,
    /// The first bucket in which it stopped at a record of another day or era.
    other_day: Option<Key>,
}

impl Collecting {
    /// Collects up to `records` more. False once it has passed the shard's last bucket.
    pub fn step(&mut self, shard: &Shard, records: u32) -> bool {
        let (mut left, mut step) = (u64::from(records), Collected::default());
        let mut rows = Vec::with_capacity(shard.unarchived().min(left) as usize);
        let mut accounts = Vec::with_capacity(rows.capacity());
        while left > 0
            && let Some((key, bucket)) = self.walk.current(shard)
        {
            shard.store.prefetch_ahead(key, |bucket| {
                let unarchived = bucket.header.archived..bucket.history.positions().end;
                if !unarchived.is_empty() {
                    fetch_all(&bucket.catalogue[..]);
                }
                unarchived
            });
            let archived = bucket.header.archived;
            // An account's rows in a file must run on from its link without a gap. If another file has moved the
            // links in this bucket meanwhile, the rest of it waits.
            let taken = self.partial.take().unwrap_or(archived..archived);
            let mut held = if taken.start == archived { bucket.history.positions().end } else { taken.end };
            let (start, mut end) = (taken.end, held.min(taken.end + left));
            for (position, stored, guess) in bucket.history.range(start..end) {
                let (day, era) = (Day::of(stored.at()), stored.time().era());
                if (*self.day.get_or_insert(day), *self.era.get_or_insert(era)) != (day, era) {
                    (held, end) = (position, position);
                    self.other_day.get_or_insert(key);
                    break;
                }
                accounts.push(Sought { id: stored.account(), key, guess });
                rows.push(Row { record: bucket.history.record(position, &stored), previous: None });
            }
            left -= (end - start).max(1);
            if taken.is_empty()
                && start < end
                && let Some((fold, fork)) = Fold::due(key, &bucket.catalogue)
            {
                self.contents.forks.insert(key, fork.to_vec());
                if fork[0].level + 1 >= MIN_LISTED_LEVEL {
                    self.contents.active.push(bucket.active_since(fork[0].start));
                    left = left.saturating_sub(bucket.account_count() / ACCOUNTS_PER_RECORD);
                }
                step.folds.push(fold);
            }
            step.spans.extend((start < end).then_some(Span { key, start, end }));
            if end < held {
                self.partial = Some(archived..end);
            } else {
                self.walk.advance(shard);
            }
        }
        for (rows, accounts) in rows.chunks_mut(PREFETCHED).zip(accounts.chunks(PREFETCHED)) {
            shard.store.prefetch_guessed(accounts);
            for (Row { record, previous }, account) in rows.iter_mut().zip(accounts) {
                *previous = record.entry().and_then(|_| shard.store.find_sought(account)?.account.file);
            }
        }
        self.contents.era = self.era.unwrap_or(0);
        if let Some(served) = shard.served().filter(|_| self.contents.era > 0) {
            self.contents.mark = self.contents.mark.max(shard.cursors.highest(super::MARKS, served));
        }
        self.rows += rows.len() as u64;
        self.weight += rows.iter().map(|row| 1 + row.record.terms.as_deref().map_or(0, weight)).sum::<u64>();
        self.contents.pieces.extend((!rows.is_empty()).then_some(rows));
        self.steps.extend((!step.spans.is_empty()).then_some(step));
        self.walk.current(shard).is_some()
    }

    /// Whether it passed over records because they were of another day or era.
    pub fn has_met_another_day(&self) -> bool {
        self.other_day.is_some()
    }

    /// Whether it has yet to pass any bucket.
    pub fn is_at_start(&self) -> bool {
        self.walk.0 == Walk::default().0
    }

    /// The next file's collecting. It starts after the last bucket that this one touched, so that a hot bucket
    /// cannot starve the rest. If it met another day it starts there instead, so that one day cannot starve another.
    pub fn successor(&self, shard: &Shard) -> Collecting {
        let mut walk = self.walk;
        if self.other_day.is_some() {
            walk = Walk(self.other_day);
        } else if self.partial.is_some() {
            walk.advance(shard);
        }
        Collecting { walk: if walk.current(shard).is_some() { walk } else { Walk::default() }, ..Collecting::default() }
    }
}

/// One pass in search of archived records that have been held long enough.
pub struct Forgetting {
    window: Duration,
    /// The shard's records, and how many of them are over its limit.
    held: u64,
    excess: u64,
    walk: Walk,
    /// In the bucket where the last step stopped: the position reached, and the one that the excess asks for.
    partial: Option<(u64, u64)>,
}

impl Forgetting {
    /// If the shard holds over `limit` records, each bucket gives up its share of the excess, however young.
    pub fn new(shard: &Shard, window: Duration, limit: u64) -> Forgetting {
        let held = shard.records();
        Forgetting { window, held, excess: held.saturating_sub(limit), walk: Walk::default(), partial: None }
    }

    /// Makes the pass leave out the buckets before this key's.
    pub fn starting_at(self, key: Key) -> Forgetting {
        Forgetting { walk: Walk(Some(key)), ..self }
    }

    /// The spans of one `Forget` command, of up to `records` records. None once the pass is over.
    pub fn step(&mut self, shard: &Shard, now: Timestamp, records: u32) -> Option<Vec<Span>> {
        self.walk.current(shard)?;
        // A record from a clock that was far ahead must not hold up those behind it.
        let young = now.minus(self.window)..=now.plus(self.window);
        let (mut left, mut spans) = (u64::from(records), Vec::new());
        while left > 0
            && let Some((key, bucket)) = self.walk.current(shard)
        {
            let after_share = |bucket: &Bucket| {
                let held = bucket.history.positions();
                held.start + ((held.end - held.start) * self.excess).div_ceil(self.held.max(1))
            };
            shard.store.prefetch_ahead(key, |bucket| after_share(bucket)..after_share(bucket) + 1);
            let held = bucket.history.positions();
            let (reached, forced) = self.partial.take().unwrap_or((held.start, after_share(bucket)));
            let start = reached.max(held.start);
            let limit = bucket.header.archived.min(held.end).clamp(start, start + left);
            let forced_end = forced.clamp(start, limit);
            let old = bucket.history.range(forced_end..limit);
            let count =
                forced_end - start + old.take_while(|(_, stored, _)| !young.contains(&stored.at())).count() as u64;
            spans.extend((count > 0).then_some(Span { key, start, end: start + count }));
            if count == left {
                self.partial = Some((start + count, forced));
            } else {
                self.walk.advance(shard);
            }
            left -= count.max(1);
        }
        Some(spans)
    }
}

/// One pass that has each bucket keep the fingerprints of the ids that it forgets, as far back as a horizon, or else drop them.
pub struct Fingerprinting {
    horizon: Option<Timestamp>,
    /// The shard's fingerprints, and how many of them are over its limit.
    held: u64,
    excess: u64,
    walk: Walk,
    /// In the bucket where the last step stopped: the date reached, and what is left of its share of the excess.
    partial: Option<(Timestamp, u64)>,
}

impl Fingerprinting {
    /// If the shard holds over `limit` fingerprints, each bucket gives up its share of the excess, the oldest first.
    pub fn new(shard: &Shard, horizon: Option<Timestamp>, limit: u64) -> Fingerprinting {
        let held = shard.fingerprints();
        Fingerprinting { horizon, held, excess: held.saturating_sub(limit), walk: Walk::default(), partial: None }
    }

    /// The contents of one `KeepFingerprints` command, which drops about so many at most. None once the pass is over.
    pub fn step(&mut self, shard: &Shard, fingerprints: u32) -> Option<Vec<(Key, Option<Timestamp>)>> {
        self.walk.current(shard)?;
        let (mut left, mut buckets) = (u64::from(fingerprints), Vec::new());
        while left > 0
            && let Some((key, bucket)) = self.walk.current(shard)
        {
            let (partial, mut last, mut count) = (self.partial.take(), None, 0);
            if let Some(kept) = &bucket.fingerprints {
                let (reached, share) =
                    partial.unwrap_or((kept.after, (kept.len() * self.excess).div_ceil(self.held.max(1))));
                let is_due = |&(date, place): &(_, u64)| place <= share || self.horizon.is_none_or(|it| date <= it);
                if let Some((date, place)) = kept.dates_after(reached).zip(1..=left).take_while(is_due).last() {
                    (last, count) = (Some(date), place);
                    self.partial = (count == left).then_some((date, share.saturating_sub(count)));
                }
            }
            if self.partial.is_some() {
                buckets.push((key, last));
            } else {
                let after = self.horizon.and(self.horizon.max(last));
                buckets.extend((after.is_some() || bucket.fingerprints.is_some()).then_some((key, after)));
                self.walk.advance(shard);
            }
            left -= count.max(1);
        }
        Some(buckets)
    }
}

/// The lowest key of the bucket that has been reached, or None after the last.
#[derive(Clone, Copy)]
struct Walk(Option<Key>);

impl Default for Walk {
    fn default() -> Self {
        Walk(Some(Key(0)))
    }
}

impl Walk {
    /// The first served bucket that is not behind it. Once found, that stays the answer while it is served.
    fn current<'a>(&mut self, shard: &'a Shard) -> Option<(Key, &'a Bucket)> {
        let found = self.0.zip(shard.served()).and_then(|(from, served)| shard.store.first_bucket(served, from));
        self.0 = found.map(|(key, _)| key);
        found
    }

    fn advance(&mut self, shard: &Shard) {
        self.0 = self.0.and_then(|key| shard.store.prefix_of(key).last().0.checked_add(1)).map(Key);
    }
}
