//! Everything that is filed under one longest prefix. A bucket is never divided between shards.

use std::{collections::BTreeMap, mem::offset_of};

use serde::{Deserialize, Serialize};

use super::{
    Change, Found, Openers,
    accounts::Accounts,
    cache::{CACHE_LINE, fetch, fetch_all},
    dates::ForgottenDates,
    fingerprints::Fingerprints,
    history::History,
    labels::Labelled,
    restrictions::Restricted,
};
use crate::{AccountId, Amount, Currency, Key, Link, Outbox, Stream, Timestamp, TransferId};

/// The fields are in the order of how often they are read, so that a payment reads only the first few cache lines.
#[derive(Default)]
#[repr(C, align(64))]
pub(crate) struct Bucket {
    pub(super) accounts: Accounts,
    pub header: Header,
    pub history: History,
    pub(super) forgotten_dates: ForgottenDates,
    pub fingerprints: Option<Fingerprints>,
    /// In the order of their starts.
    pub catalogue: Vec<Link>,
    pub supplies: BTreeMap<Currency, Amount>,
    pub(super) restricted: Restricted,
    pub outboxes: BTreeMap<Stream, Outbox>,
    pub openers: Openers,
    pub(super) labelled: Labelled,
    /// The slots of the reserves and the accounts that serve them. It is derived. There are few, so an audit reads them.
    pub(super) reserves: Vec<u32>,
    /// Its parts of the store's [counts](super::Counts) of these names.
    pub(super) long_ids: u64,
    pub(super) more_sums: u64,
    pub(super) receipt_terms: u64,
}

/// How much of a bucket's history has left it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Header {
    /// Records before this position have been dropped.
    pub forgotten: u64,
    /// Records before this position are in the archive.
    pub archived: u64,
    /// The floor of the payers that do not exist. A new account inherits it.
    pub floor: Timestamp,
}

/// A place in a bucket, in the order that a copy walks it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Part {
    Header,
    /// By first date.
    Dates(Timestamp),
    /// By start.
    Link(u64),
    Supply(Currency),
    /// By slot.
    Account(u32),
    /// By position.
    Record(u64),
    /// By their record's position.
    Terms(u64),
    Restrictions(AccountId),
    /// By receipt number. Number 0 is the stream's count.
    Outbox(Stream, u64),
    /// Since format 3.
    Openers,
    /// Since format 6.
    Labels(AccountId),
    /// Number 0 is the date after which they are kept. Since format 6.
    Fingerprint(u64),
}

impl Bucket {
    #[cold]
    pub(super) fn new() -> Box<Bucket> {
        Box::default()
    }

    #[inline(always)]
    pub(super) fn prefetch_for_reading(&self) {
        self.prefetch_bytes(offset_of!(Bucket, accounts.balances));
    }

    #[inline(always)]
    pub(super) fn prefetch_for_posting(&self) {
        self.prefetch_bytes(offset_of!(Bucket, history.records.earlier));
    }

    #[inline(always)]
    pub(super) fn prefetch_for_archiving(&self) {
        self.prefetch_bytes(offset_of!(Bucket, supplies));
    }

    /// The step after [`prefetch_for_archiving`](Bucket::prefetch_for_archiving).
    #[inline(always)]
    pub(super) fn prefetch_lists(&self) {
        self.history.records.prefetch_pages();
        self.forgotten_dates.spans().last().inspect(|&span| fetch(span));
        self.catalogue.last().inspect(|&link| fetch_all(link));
    }

    #[inline(always)]
    fn prefetch_bytes(&self, bytes: usize) {
        let start = std::ptr::from_ref(self).cast::<u8>();
        (0..bytes).step_by(CACHE_LINE).for_each(|offset| fetch(start.wrapping_add(offset)));
    }

    /// It is true of every id that it has forgotten.
    #[inline(never)]
    pub(super) fn may_have_forgotten(&self, id: TransferId) -> bool {
        self.forgotten_dates.covers(id.date()) && !self.fingerprints.as_ref().is_some_and(|it| it.rule_out(id))
    }

    /// What its accounts hold in each currency. A zero may be all that is left of a record that was overwritten.
    pub fn balances(&self) -> impl Iterator<Item = (Currency, u128)> {
        self.accounts.balances.iter().copied().filter(|&(_, sum)| sum > 0)
    }

    pub fn has_account_in(&self, currency: Currency) -> bool {
        let sum = self.accounts.balances.iter().find(|&&(held, _)| held == currency);
        sum.is_some_and(|&(_, sum)| sum > 0 || self.accounts.iter().any(|account| account.currency == currency))
    }

    pub fn account_count(&self) -> u64 {
        self.accounts.len() as u64
    }

    /// What each of its accounts holds that is a reserve, or serves one.
    pub fn reserved(&self) -> impl Iterator<Item = (Currency, u64)> {
        self.reserves.iter().map(|&slot| self.accounts.at(slot)).map(|it| (it.currency, it.balance))
    }

    /// The accounts in these slots, all of which it must have.
    pub fn accounts_in(&self, slots: std::ops::Range<u32>) -> impl Iterator<Item = Found> {
        slots.map(|slot| {
            let account = self.accounts.at(slot);
            Found { key: account.id.key(), slot, account }
        })
    }

    /// Each account, with its sequence number.
    pub fn sequences(&self) -> impl Iterator<Item = (AccountId, u64)> {
        self.accounts.iter().map(|account| (account.id, account.sequence))
    }

    /// The keys of the accounts that have an entry at this position or after it. An account keeps only the low bits of
    /// its newest entry's position, so one that has been idle for 2^32 records may be listed too.
    pub fn active_since(&self, position: u64) -> Vec<Key> {
        let end = self.history.positions().end;
        let is_recent = |latest: u32| u64::from((end as u32).wrapping_sub(latest)) <= end - position;
        let accounts = self.accounts.iter();
        accounts.filter(|it| it.sequence > 0 && is_recent(it.latest)).map(|it| it.id.key()).collect()
    }

    /// The changes that would rebuild all that comes before the accounts in the bucket at `key`, from one place on.
    pub(super) fn head(&self, key: Key, from: Part) -> impl Iterator<Item = (Part, Change)> {
        let header = [(Part::Header, Change::Header(key, self.header))];
        let spans = self.forgotten_dates.spans().iter();
        let dates = spans.map(move |span| (Part::Dates(span.first), Change::Dates(key, span.first, Some(span.last))));
        let links = self.catalogue.iter().map(move |&link| (Part::Link(link.start), Change::Link(key, link)));
        let supplies = self.supplies.iter().map(|(&code, &supply)| (Part::Supply(code), Change::Supply(code, supply)));
        header.into_iter().chain(dates).chain(links).chain(supplies).filter(move |(part, _)| *part >= from)
    }

    /// Likewise for all that comes after its records.
    pub(super) fn tail(&self, key: Key, from: Part) -> impl Iterator<Item = (Part, Change)> {
        let terms = self.history.terms.range(match from {
            Part::Terms(position) => position..,
            _ if from > Part::Terms(u64::MAX) => u64::MAX..,
            _ => 0..,
        });
        let terms = terms.map(move |(at, terms)| (Part::Terms(at), Change::Terms(key, at, Box::new(terms.clone()))));
        let first = if let Part::Restrictions(id) = from { id } else { AccountId::from(0) };
        let restrictions = self.restricted.from(first).take_while(move |_| from < Part::Outbox(Stream(Key(0)), 0));
        let restrictions = restrictions.map(|(id, it)| (Part::Restrictions(id), it.to_change(id)));
        let (reached, number) =
            if let Part::Outbox(stream, number) = from { (stream, number) } else { (Stream(key), 0) };
        let outboxes = self.outboxes.range(reached..).take_while(move |_| from < Part::Openers);
        let outboxes = outboxes.flat_map(move |(&stream, outbox)| {
            let receipts = outbox.after(if stream == reached { number.saturating_sub(1) } else { 0 });
            let receipts = receipts.map(move |&receipt| {
                let terms = outbox.terms.get(&receipt.number).cloned();
                (Part::Outbox(stream, receipt.number), Change::Receipt(stream, receipt, terms))
            });
            std::iter::once((Part::Outbox(stream, 0), Change::Stream(stream, outbox.last()))).chain(receipts)
        });
        let openers = self.openers.if_any().map(|openers| (Part::Openers, Change::Openers(key, openers.clone())));
        let labels = self.labelled.accounts.range(if let Part::Labels(id) = from { id } else { AccountId::from(0) }..);
        let labels = labels.take_while(move |_| from < Part::Fingerprint(0));
        let labels = labels.map(|(&id, labels)| (Part::Labels(id), Change::Labels(id, labels.clone().into())));
        let fingerprints = self.fingerprints.iter().flat_map(move |kept| {
            let rest = kept.all.range(if let Part::Fingerprint(first) = from { first } else { 0 }..);
            let rest = rest.map(move |&it| (Part::Fingerprint(it), Change::Fingerprint(key, it)));
            std::iter::once((Part::Fingerprint(0), Change::FingerprintsAfter(key, Some(kept.after)))).chain(rest)
        });
        let all = terms.chain(restrictions).chain(outboxes).chain(openers).chain(labels).chain(fingerprints);
        all.filter(move |(part, _)| *part >= from)
    }

    /// Sets or drops the link with this start, and gives the one that was there.
    pub(super) fn relink(&mut self, start: u64, link: Option<Link>) -> Option<Link> {
        let from = self.catalogue.partition_point(|link| link.start < start);
        let to = self.catalogue.partition_point(|link| link.start <= start);
        self.catalogue.splice(from..to, link).next()
    }

    /// With the weight of their terms.
    pub(super) fn records(&self) -> u64 {
        self.history.positions().end - self.history.positions().start + self.history.terms.weight
    }

    /// Likewise. In a copy under way, the header can be ahead of the records.
    pub(super) fn unarchived(&self) -> u64 {
        self.history.positions().end.saturating_sub(self.header.archived) + self.history.terms.unarchived_weight
    }

    /// Frees one allocation or so. False once what is left is quick to drop.
    pub(super) fn shed(&mut self) -> bool {
        self.accounts.shed()
            || self.history.shed()
            || self.restricted.shed()
            || self.labelled.accounts.pop_last().is_some()
            || self.fingerprints.as_mut().is_some_and(Fingerprints::shed)
            || self.outboxes.values_mut().any(Outbox::shed)
    }
}
