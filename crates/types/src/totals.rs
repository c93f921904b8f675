//! What each shard reports to an audit, and how the reports add up to each currency's total.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Amount, Currency, Cursors, Key, Marker, Stream};

/// The part of a cut that every audit needs.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums {
    pub marker: Marker,
    pub supplies: Vec<(Currency, Amount)>,
    pub balances: BTreeMap<Currency, u128>,
    pub receipts: Vec<Unacknowledged>,
    /// The part of `balances` that the reserves have, with the accounts that serve them. Format 5 has none, so it is sent beside
    /// the rest.
    #[serde(skip)]
    pub reserved: Option<BTreeMap<Currency, u128>>,
}

/// A receipt that its payer's shard still held, and that may or may not have been credited.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unacknowledged {
    pub stream: Stream,
    pub number: u64,
    pub payee: Key,
    pub currency: Currency,
    pub amount: Amount,
}

impl Unacknowledged {
    /// `cursors` must be those of the payee's shard, in the same cut.
    pub fn is_in_flight(&self, cursors: &Cursors) -> bool {
        cursors.get(self.stream, self.payee) < self.number
    }
}

/// One currency, over the whole ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Total {
    pub currency: Currency,
    pub supply: u64,
    pub balances: u64,
    /// Debited, and not yet credited.
    pub in_flight: u64,
    /// The part of `balances` that is in no reserve, nor in any account that [serves one](crate::AccountId::serves_reserve).
    /// None until the cluster has format 6. It is sent beside the rest.
    #[serde(skip)]
    pub customers: Option<u64>,
}

impl Total {
    /// Money made from nothing or, if negative, lost.
    pub fn excess(&self) -> i128 {
        i128::from(self.balances) + i128::from(self.in_flight) - i128::from(self.supply)
    }
}

/// An audit's totals so far. An unacknowledged receipt is in flight unless its payee's cursor has passed it in the same
/// cut, so the totals are complete only once the payees' shards have shown their cursors.
///
/// A shard with a long *backlog* of receipts does not list them. It is shown every shard's cursors, and adds them up itself.
pub struct Tally {
    totals: BTreeMap<Currency, Total>,
    /// The receipts that are still unresolved, by their payees' shards.
    unresolved: BTreeMap<Marker, Vec<Unacknowledged>>,
    /// The backlogs that are still to be added up, with their streams, and those streams' cursors so far.
    backlogs: BTreeMap<Marker, Vec<Stream>>,
    cursors: Cursors,
}

impl Tally {
    /// Adds up the sums of cuts with one number, each from another group, that cover every key.
    pub fn new<'a>(cuts: impl IntoIterator<Item = &'a Sums>, backlogs: BTreeMap<Marker, Vec<Stream>>) -> Tally {
        let mut cuts: Vec<_> = cuts.into_iter().collect();
        cuts.sort_by_key(|cut| cut.marker.prefix.first());
        let mut tally =
            Tally { totals: BTreeMap::new(), unresolved: BTreeMap::new(), backlogs, cursors: Cursors::default() };
        for cut in &cuts {
            if !tally.backlogs.is_empty() {
                tally.unresolved.entry(cut.marker).or_default();
            }
            for &(currency, supply) in &cut.supplies {
                tally.add(currency, |total| &mut total.supply, supply.get());
            }
            for (&currency, &sum) in &cut.balances {
                tally.add(currency, |total| &mut total.balances, sum.try_into().unwrap_or(u64::MAX));
            }
            for receipt in &cut.receipts {
                let owner = cuts[..cuts.partition_point(|cut| cut.marker.prefix.first() <= receipt.payee)].last();
                let owner = owner.expect("an audit's cuts do not cover every key").marker;
                tally.unresolved.entry(owner).or_default().push(receipt.clone());
            }
        }
        for total in tally.totals.values_mut() {
            let reserved = |cut: &&Sums| Some(cut.reserved.as_ref()?.get(&total.currency).copied().unwrap_or(0));
            let reserved = cuts.iter().map(reserved).sum::<Option<u128>>();
            total.customers = reserved.map(|it| total.balances.saturating_sub(it.try_into().unwrap_or(u64::MAX)));
        }
        tally
    }

    /// The shards whose cursors are still needed, each with the streams in question.
    pub fn questions(&self) -> impl Iterator<Item = (Marker, Vec<Stream>)> {
        self.unresolved.iter().map(|(&owner, receipts)| {
            let mut streams: Vec<_> = receipts.iter().map(|receipt| receipt.stream).collect();
            streams.dedup();
            streams.extend(self.backlogs.values().flatten());
            (owner, streams)
        })
    }

    /// Takes the answer to one of those questions, which must come from the same cut.
    pub fn judge(&mut self, owner: Marker, cursors: &Cursors) {
        for receipt in self.unresolved.remove(&owner).unwrap_or_default() {
            if receipt.is_in_flight(cursors) {
                self.add(receipt.currency, |total| &mut total.in_flight, receipt.amount.get());
            }
        }
        self.backlogs.values().for_each(|streams| self.cursors.include(&cursors.of(streams).clipped(owner.prefix)));
    }

    /// The shards that have yet to add up their backlogs, each with the cursors that it needs. Those are complete once
    /// no question is open.
    pub fn backlogs(&self) -> impl Iterator<Item = (Marker, Cursors)> {
        self.backlogs.iter().map(|(&owner, streams)| (owner, self.cursors.of(streams)))
    }

    /// Takes what is in flight of one of those backlogs.
    pub fn add_backlog(&mut self, owner: Marker, in_flight: &BTreeMap<Currency, u64>) {
        if self.backlogs.remove(&owner).is_some() {
            in_flight.iter().for_each(|(&currency, &sum)| self.add(currency, |total| &mut total.in_flight, sum));
        }
    }

    /// None while any question or backlog is open.
    pub fn totals(&self) -> Option<Vec<Total>> {
        (self.unresolved.is_empty() && self.backlogs.is_empty()).then(|| self.totals.values().copied().collect())
    }

    fn add(&mut self, currency: Currency, column: fn(&mut Total) -> &mut u64, amount: u64) {
        let sum = column(self.totals.entry(currency).or_insert(Total {
            currency,
            supply: 0,
            balances: 0,
            in_flight: 0,
            customers: None,
        }));
        *sum = sum.saturating_add(amount);
    }
}
