//! The only way to change a bucket. Each method keeps its digest and the store's counts, and notes the [`Change`] that
//! would do the same in a copy.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::Wrapping,
    ops::Range,
};

use serde::Serialize;

use super::{
    Bucket, Change, Counts, Found, Guess, Header, Openers, Part, Place, Restrictions, Shelf, Store, StoredAccount,
    StoredRecord,
    accounts::{Base, MAX_DATE},
    chunks::Copied,
    dates::DateSpan,
    fingerprints::{Fingerprints, date_of, fingerprint},
    terms::{label_bytes, weight},
};
use crate::{
    AccountId, Amount, Currency, FeedTime, HashSecret, Key, Link, Receipt, Stream, Terms, Timestamp, TransferId, digest,
};

pub(crate) struct Editor<'a> {
    key: Key,
    number: usize,
    secret: &'a HashSecret,
    bucket: &'a mut Bucket,
    digest: &'a mut Wrapping<u64>,
    latest: &'a mut FeedTime,
    counts: &'a mut Counts,
    streams: &'a mut BTreeSet<Stream>,
    totals: &'a mut BTreeMap<Currency, u128>,
    expiries: &'a mut BTreeSet<(super::Due, usize)>,
    timed: &'a mut BTreeSet<(Key, AccountId)>,
    changed: Option<&'a mut Vec<(Place, Change)>>,
}

impl Store {
    /// For changing what is filed under this key.
    #[inline(always)]
    pub fn edit(&mut self, key: Key) -> Editor<'_> {
        let number = self.number(key);
        let Store { secret, shelves, counts, streams, totals, expiries, timed, changed, watched, .. } = self;
        let changed = watched.contains(&number).then_some(changed);
        let Shelf { bucket, digest, latest } = shelves.entry(number);
        let bucket = bucket.get_or_insert_with(Bucket::new);
        Editor { key, number, secret, bucket, digest, latest, counts, streams, totals, expiries, timed, changed }
    }
}

impl Editor<'_> {
    /// Drops the records that it calls forgotten.
    pub fn set_header(&mut self, header: Header) {
        self.counts.subtract_history(self.bucket);
        replace(self.digest, Some(std::mem::replace(&mut self.bucket.header, header)), Some(header));
        let dropped = |position, record: &StoredRecord| *self.digest -= record.digest(position);
        self.bucket.history.start_at(self.secret, header.forgotten, dropped);
        self.bucket.history.records.bookmark(header.archived);
        self.bucket.history.terms.set_archived(header.archived);
        for terms in self.bucket.history.terms.take_before(header.forgotten) {
            replace(self.digest, Some(terms), None);
        }
        self.counts.add_history(self.bucket);
        self.derive_latest();
        self.note(Part::Header, |key| Change::Header(key, header));
    }

    /// Grows the bucket's spans of forgotten dates to cover these ids, and takes their fingerprints if it keeps any.
    pub fn cover(&mut self, ids: &[TransferId]) {
        if self.bucket.fingerprints.is_some() {
            ids.iter().for_each(|&id| self.add_fingerprint(fingerprint(id)));
        }
        let before = self.bucket.forgotten_dates.clone();
        let after = before.with(ids.iter().map(|id| id.date()));
        for gone in before.spans().iter().filter(|old| after.spans().iter().all(|new| new.first != old.first)) {
            self.set_dates(gone.first, None);
        }
        for grown in after.spans().iter().filter(|new| !before.spans().contains(new)) {
            self.set_dates(grown.first, Some(grown.last));
        }
    }

    pub(super) fn set_dates(&mut self, first: Timestamp, last: Option<Timestamp>) {
        let span = last.map(|last| DateSpan { first, last });
        replace(self.digest, self.bucket.forgotten_dates.replace(first, span), span);
        self.note(Part::Dates(first), |key| Change::Dates(key, first, last));
    }

    /// From now on it keeps the fingerprints of the ids that are dated after this, as far as it has them all. With None it keeps none.
    pub fn keep_fingerprints(&mut self, after: Option<Timestamp>) {
        let least = match &self.bucket.fingerprints {
            Some(kept) => kept.after,
            None => self.bucket.forgotten_dates.spans().last().map_or(Timestamp(0), |span| span.last),
        };
        self.set_fingerprints_after(after.map(|after| after.min(Timestamp(MAX_DATE)).max(least)));
    }

    pub(super) fn set_fingerprints_after(&mut self, after: Option<Timestamp>) {
        let old = self.bucket.fingerprints.take();
        replace(self.digest, old.as_ref().map(|old| (Part::Fingerprint(0), old.after)), None);
        replace(self.digest, None, after.map(|after| (Part::Fingerprint(0), after)));
        self.counts.fingerprints -= old.as_ref().map_or(0, |old| 1 + old.len());
        let mut all = old.map(|old| old.all).unwrap_or_default();
        while let Some(&first) = all.first().filter(|&&first| after.is_none_or(|after| date_of(first) <= after)) {
            all.pop_first();
            replace(self.digest, Some(Part::Fingerprint(first)), None);
        }
        self.counts.fingerprints += after.map_or(0, |_| 1 + all.len() as u64);
        self.bucket.fingerprints = after.map(|after| Fingerprints { after, all });
        self.note(Part::Fingerprint(0), |key| Change::FingerprintsAfter(key, after));
    }

    /// It does nothing unless the bucket keeps those of that date.
    pub(super) fn add_fingerprint(&mut self, fingerprint: u64) {
        let kept = self.bucket.fingerprints.as_mut().filter(|kept| date_of(fingerprint) > kept.after);
        if kept.is_some_and(|kept| kept.all.insert(fingerprint)) {
            self.counts.fingerprints += 1;
            replace(self.digest, None, Some(Part::Fingerprint(fingerprint)));
            self.note(Part::Fingerprint(fingerprint), |key| Change::Fingerprint(key, fingerprint));
        }
    }

    /// In place of any with the same start.
    pub fn link(&mut self, link: Link) {
        replace(self.digest, self.bucket.relink(link.start, Some(link)), Some(link));
        self.derive_latest();
        self.note(Part::Link(link.start), |key| Change::Link(key, link));
    }

    pub fn unlink(&mut self, start: u64) {
        replace(self.digest, self.bucket.relink(start, None), None);
        self.derive_latest();
        self.note(Part::Link(start), |key| Change::Unlink(key, start));
    }

    /// It can fall, since a copy's digest does not show a link or a record that was damaged and has gone again.
    fn derive_latest(&mut self) {
        let Bucket { catalogue, history, .. } = &*self.bucket;
        let Range { start, end } = history.positions();
        let recorded = history.range(end.saturating_sub(1).max(start)..end).map(|(_, record, _)| record.time());
        let linked = catalogue.iter().filter_map(Link::feed_times).map(|(_, last)| last);
        *self.latest = linked.chain(recorded).max().unwrap_or_default();
    }

    pub fn set_supply(&mut self, currency: Currency, supply: Amount) {
        let old = self.bucket.supplies.insert(currency, supply);
        replace(self.digest, old.map(|old| (currency, old)), Some((currency, supply)));
        self.note(Part::Supply(currency), |_| Change::Supply(currency, supply));
    }

    pub fn set_openers(&mut self, openers: Openers) {
        replace(self.digest, self.bucket.openers.if_any(), openers.if_any());
        self.note(Part::Openers, |key| Change::Openers(key, openers.clone()));
        self.bucket.openers = openers;
    }

    /// Makes room for the accounts that a copy is about to bring. Only speed depends on the number.
    pub(super) fn expect_accounts(&mut self, accounts: u32) {
        self.bucket.accounts.reserve(accounts as usize);
    }

    /// The account must be new, and have this key.
    #[inline]
    pub fn open(&mut self, account: StoredAccount) -> Found {
        let slot = self.bucket.accounts.push(self.secret, &account);
        self.count_opened(slot, account);
        Found { key: self.key, slot, account }
    }

    /// Opens the `accounts` that these copied rows hold, and keeps the rows as they are.
    pub(super) fn open_copied(&mut self, base: Base, rows: Copied, accounts: &[StoredAccount]) {
        let first = self.bucket.accounts.len() as u32;
        self.bucket.accounts.append(self.secret, base, rows, accounts);
        (first..).zip(accounts).for_each(|(slot, &account)| self.count_opened(slot, account));
    }

    #[inline(always)]
    fn count_opened(&mut self, slot: u32, account: StoredAccount) {
        self.bucket.reserves.extend(account.id.serves_reserve().then_some(slot));
        self.counts.accounts += 1;
        *self.totals.entry(account.currency).or_default() += u128::from(account.balance);
        let more_sums = self.bucket.accounts.balances.len() as u64 - 1;
        self.counts.more_sums += more_sums - std::mem::replace(&mut self.bucket.more_sums, more_sums);
        if u128::from(account.id) > u64::MAX.into() {
            self.bucket.long_ids += 1;
            self.counts.long_ids += 1;
        }
        *self.digest += account.digest();
        self.note(Part::Account(slot), |_| Change::Account(account));
    }

    /// The account must not have changed since it was found.
    #[inline(always)]
    pub fn update(&mut self, &Found { slot, account: ref old, .. }: &Found, account: &StoredAccount) {
        self.bucket.accounts.replace(slot, old, account);
        *self.totals.entry(old.currency).or_default() -= u128::from(old.balance);
        *self.totals.entry(account.currency).or_default() += u128::from(account.balance);
        *self.digest += account.digest().wrapping_sub(old.digest());
        self.note(Part::Account(slot), |_| Change::Account(*account));
    }

    /// Makes room for the records that a copy is about to bring. Only speed depends on the number.
    pub(super) fn expect_records(&mut self, records: u32) {
        self.bucket.history.reserve(records as usize);
    }

    /// Gives its position.
    #[inline]
    pub fn append(&mut self, record: &StoredRecord) -> u64 {
        self.append_with(record, Terms::NONE)
    }

    /// Likewise, for a record that may have terms.
    #[inline(always)]
    pub fn append_with(&mut self, record: &StoredRecord, terms: &Terms) -> u64 {
        self.append_for(self.bucket.accounts.guess(self.secret, record.account()), record, terms)
    }

    /// Likewise, for a caller that knows the slot of the record's account.
    #[inline(always)]
    pub fn append_for(&mut self, slot: Guess, record: &StoredRecord, terms: &Terms) -> u64 {
        let position = self.bucket.history.positions().end;
        self.bucket.history.push(self.secret, record, slot);
        *self.latest = record.time().max(*self.latest);
        self.counts.records += 1;
        self.counts.appended += 1;
        self.counts.unarchived += u64::from(position >= self.bucket.header.archived);
        *self.digest += record.digest(position);
        self.note(Part::Record(position), |_| Change::Record(position, *record));
        if !terms.is_empty() {
            self.set_terms(position, Box::new(terms.clone()));
        }
        position
    }

    /// The history must hold the record at this position.
    pub(super) fn set_terms(&mut self, position: u64, terms: Box<Terms>) {
        self.note(Part::Terms(position), |key| Change::Terms(key, position, terms.clone()));
        replace(self.digest, None, Some((position, &terms)));
        self.counts.largest = self.counts.largest.max(label_bytes(&terms) as u64);
        self.counts.subtract_history(self.bucket);
        let old = self.bucket.history.terms.insert(position, terms);
        self.counts.add_history(self.bucket);
        replace(self.digest, old.map(|old| (position, old)), None);
    }

    /// Replaces all of the account's restrictions.
    pub fn restrict(&mut self, account: &Found, restrictions: Restrictions) {
        let id = account.account.id;
        self.note(Part::Restrictions(id), |_| restrictions.to_change(id));
        if restrictions.timers.is_empty() {
            self.timed.remove(&(account.key, id));
        } else {
            self.timed.insert((account.key, id));
        }
        let (restricted, number) = (&mut self.bucket.restricted, self.number);
        restricted.firsts_due().for_each(|due| _ = self.expiries.remove(&(due, number)));
        let new = (restrictions != Restrictions::default()).then_some(restrictions);
        replace(self.digest, None, new.as_ref().map(|new| (id, new)));
        new.iter().flat_map(|new| &new.timers).for_each(|timer| replace(self.digest, None, Some((id, timer))));
        new.iter().flat_map(Restrictions::delays).for_each(|delay| replace(self.digest, None, Some((id, delay))));
        new.iter().flat_map(Restrictions::hold_additions).for_each(|it| replace(self.digest, None, Some((id, it))));
        replace(self.digest, None, new.as_ref().and_then(Restrictions::of_rules).map(|it| (id, it)));
        replace(self.digest, None, new.as_ref().and_then(|new| new.pockets.if_any()).map(|it| (id, it)));
        replace(self.digest, None, new.as_ref().and_then(Restrictions::makers).map(|it| (id, it)));
        self.counts.largest = self.counts.largest.max(new.as_ref().map_or(0, Restrictions::bytes));
        self.counts.restrictions -= restricted.bytes;
        let old = restricted.replace(account, new);
        old.iter().flat_map(|old| &old.timers).for_each(|timer| replace(self.digest, Some((id, timer)), None));
        old.iter().flat_map(Restrictions::delays).for_each(|delay| replace(self.digest, Some((id, delay)), None));
        old.iter().flat_map(Restrictions::hold_additions).for_each(|it| replace(self.digest, Some((id, it)), None));
        replace(self.digest, old.as_ref().and_then(Restrictions::of_rules).map(|it| (id, it)), None);
        replace(self.digest, old.as_ref().and_then(|old| old.pockets.if_any()).map(|it| (id, it)), None);
        replace(self.digest, old.as_ref().and_then(Restrictions::makers).map(|it| (id, it)), None);
        replace(self.digest, old.map(|old| (id, old)), None);
        self.counts.restrictions += restricted.bytes;
        self.expiries.extend(restricted.firsts_due().map(|due| (due, number)));
    }

    /// Replaces the labels of an account of this bucket.
    pub fn label(&mut self, account: AccountId, labels: super::StoredLabels) {
        self.note(Part::Labels(account), |_| Change::Labels(account, labels.clone().into()));
        replace(self.digest, None, Some((account, &labels)));
        self.counts.largest = self.counts.largest.max(labels.bytes());
        self.counts.labels -= self.bucket.labelled.bytes;
        let old = self.bucket.labelled.replace(account, labels);
        self.counts.labels += self.bucket.labelled.bytes;
        replace(self.digest, old.map(|old| (account, old)), None);
    }

    /// Sets the last number of this key's stream, which it starts if need be.
    pub fn set_last(&mut self, last: u64) {
        self.change_last(|_| last);
    }

    /// Raises that number by one, and gives it.
    #[inline(always)]
    pub fn next_number(&mut self) -> u64 {
        self.change_last(|last| last + 1)
    }

    #[inline(always)]
    fn change_last(&mut self, change: impl FnOnce(u64) -> u64) -> u64 {
        let stream = Stream(self.key);
        let (old, outbox) = match self.bucket.outboxes.get_mut(&stream) {
            Some(outbox) => (Some(outbox.last), outbox),
            None => {
                self.streams.insert(stream);
                (None, self.bucket.outboxes.entry(stream).or_default())
            }
        };
        let last = change(outbox.last);
        outbox.last = last;
        replace(self.digest, old.map(|old| (stream, old)), Some((stream, last)));
        self.note(Part::Outbox(stream, 0), |_| Change::Stream(stream, last));
        last
    }

    /// The stream must have been started.
    #[inline(always)]
    pub fn put_receipt(&mut self, receipt: Receipt, terms: Option<Box<Terms>>) {
        let (stream, number) = (Stream(self.key), receipt.number);
        self.note(Part::Outbox(stream, number), |_| Change::Receipt(stream, receipt, terms.clone()));
        let outbox = self.bucket.outboxes.get_mut(&stream).expect("a receipt was added to a stream that has no outbox");
        let old = outbox.insert(receipt);
        if let Some(terms) = terms {
            replace(self.digest, None, Some((receipt, &terms)));
            let (added, replaced) = (weight(&terms), outbox.terms.insert(number, terms));
            for sum in [&mut self.bucket.receipt_terms, &mut self.counts.receipt_terms] {
                *sum = *sum + added - replaced.as_deref().map_or(0, weight);
            }
            replace(self.digest, old.zip(replaced), None);
        }
        self.counts.receipts += u64::from(old.is_none());
        *self.digest += receipt.digest().wrapping_sub(old.map_or(0, |old| old.digest()));
    }

    /// Drops those of these receipts that the stream has.
    pub fn acknowledge(&mut self, numbers: impl IntoIterator<Item = u64>) {
        let stream = Stream(self.key);
        let Some(outbox) = self.bucket.outboxes.get_mut(&stream) else { return };
        outbox.remove(numbers, |old @ &Receipt { number, .. }, terms| {
            if let Some(terms) = terms {
                let freed = weight(&terms);
                self.bucket.receipt_terms -= freed;
                self.counts.receipt_terms -= freed;
                replace(self.digest, Some((old, terms)), None);
            }
            self.counts.receipts -= 1;
            *self.digest -= old.digest();
            if let Some(changed) = &mut self.changed {
                let place = Place { bucket: self.number, part: Part::Outbox(stream, number) };
                changed.push((place, Change::Acknowledged(stream, number)));
            }
        });
    }

    #[inline(always)]
    fn note(&mut self, part: Part, change: impl FnOnce(Key) -> Change) {
        if let Some(changed) = &mut self.changed {
            changed.push((Place { bucket: self.number, part }, change(self.key)));
        }
    }
}

#[inline(always)]
fn replace<T: Serialize>(sum: &mut Wrapping<u64>, old: Option<T>, new: Option<T>) {
    if let Some(old) = old {
        *sum -= digest(&old);
    }
    if let Some(new) = new {
        *sum += digest(&new);
    }
}
