//! Searches for payments whose payer is not known. Memory and the archive judge a record by the same rule, which is here.

use std::{collections::BTreeMap, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Currency, Fact, Fee, Invalid, KeyRange, Period, Record, Reference, Rejection, Terms, Timestamp,
    Transfer, TransferId,
    query::{checked, with_check_digits},
};

/// What the wanted payments have, exactly.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum SearchTerm {
    /// Keys belong to their payers, so several payments may have the same.
    Key(TransferId),
    Reference(Reference),
    /// This payer, and a rejection. No statement shows those.
    Rejected(AccountId),
}

/// One page of a search. Pages run from the newest payment to the oldest.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PaymentSearch {
    pub term: SearchTerm,
    /// Unless it is empty, only what these accounts asked for or were paid.
    pub accounts: Vec<AccountId>,
    pub period: Period,
    /// The `next` of the page before.
    pub before: Option<PaymentCursor>,
    pub limit: u16,
}

/// A place among the payments. It names no shard or file, and is good for ever.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PaymentCursor {
    pub at: Timestamp,
    payer: AccountId,
    id: TransferId,
}

/// A transfer, hold or closing that has had its outcome. It shows no balance.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FoundPayment {
    pub at: Timestamp,
    /// Where the search names payees and not the payer, this and the terms are what their first entry shows, with their further
    /// credits as its fees.
    pub transfer: Transfer,
    pub terms: Terms,
    pub decision: Decision,
    /// As in its [record](Record::token). A payee is shown none.
    pub token: crate::TokenId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Decision {
    Paid(Currency),
    /// A hold was opened. It may have been closed since.
    Held,
    Rejected(Rejection),
    /// A closing found its account empty.
    NothingSwept,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PaymentPage {
    /// Newest first. A page may be short, or empty, and still have a `next`.
    pub payments: Vec<FoundPayment>,
    pub next: Option<PaymentCursor>,
    /// None if every record of the period was searched.
    pub unsearched: Option<Unsearched>,
}

/// The files of history that a search has not looked in. It has covered everything from `until` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unsearched {
    pub until: Timestamp,
    /// Some are still being indexed, as after an upgrade or a restore.
    pub is_indexing: bool,
    /// So many are missing or damaged.
    pub lost_files: u64,
}

/// The unarchived records of some buckets, from a position in the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RecordScan {
    pub keys: KeyRange,
    pub position: u64,
}

/// The newest matches so far. It keeps one more than a page holds, which shows that there is another page.
#[derive(Debug)]
pub struct Matches {
    limit: usize,
    newest: BTreeMap<PaymentCursor, FoundPayment>,
}

impl PaymentSearch {
    /// The most payments on a page.
    pub const MAX_LIMIT: u16 = 200;
    /// As many as a token may name.
    pub const MAX_ACCOUNTS: usize = 100;

    /// The first page, among all accounts and times.
    pub fn new(term: SearchTerm) -> PaymentSearch {
        PaymentSearch { term, accounts: Vec::new(), period: Period::ALL, before: None, limit: 20 }
    }

    /// The part of its period that earlier pages have not finished.
    pub fn remaining_period(&self) -> Period {
        let until = self.before.map_or(self.period.until, |before| Timestamp(before.at.0.saturating_add(1)));
        Period { until: until.min(self.period.until), ..self.period }
    }

    /// What it shows of this record, if that is a match.
    pub fn judge(&self, record: &Record) -> Option<FoundPayment> {
        let (&Record { at, transfer, fact, .. }, terms) = (record, record.terms());
        let has_term = match &self.term {
            SearchTerm::Key(id) => transfer.id == *id,
            SearchTerm::Reference(reference) => terms.reference.as_ref() == Some(reference),
            SearchTerm::Rejected(payer) => transfer.from == *payer && matches!(fact, Fact::Rejected(_)),
        };
        let place = PaymentCursor { at, payer: transfer.from, id: transfer.id };
        if !(has_term && self.period.contains(at) && self.before.is_none_or(|before| place < before)) {
            return None;
        }
        let decision = match fact {
            Fact::Debited(entry, _) => Decision::Paid(entry.currency),
            Fact::Held => Decision::Held,
            Fact::NothingSwept { .. } => Decision::NothingSwept,
            Fact::Rejected(mut reason) => {
                reason.conceal_balance();
                Decision::Rejected(reason)
            }
            _ => return None,
        };
        let is_payers = self.accounts.is_empty() || self.accounts.contains(&transfer.from);
        let token = if is_payers { record.token } else { crate::TokenId::NONE };
        let (transfer, terms) = if is_payers {
            (transfer, terms.clone())
        } else {
            // A payee is never told of a payment that was not made.
            record.entry()?;
            let mut credits = terms.credits(transfer).filter(|(leg, _)| self.accounts.contains(&leg.to));
            let (first, shown) = credits.next()?;
            (first, Terms { fees: credits.map(|(leg, _)| Fee { to: leg.to, amount: leg.amount }).collect(), ..shown })
        };
        Some(FoundPayment { at, transfer, terms, decision, token })
    }
}

impl FoundPayment {
    pub fn cursor(&self) -> PaymentCursor {
        PaymentCursor { at: self.at, payer: self.transfer.from, id: self.transfer.id }
    }
}

impl Matches {
    pub fn new(search: &PaymentSearch) -> Matches {
        Matches { limit: search.limit.clamp(1, PaymentSearch::MAX_LIMIT).into(), newest: BTreeMap::new() }
    }

    /// Whether no payment from this time or earlier could change the page.
    pub fn is_full_after(&self, time: Timestamp) -> bool {
        self.newest.len() > self.limit && self.newest.first_key_value().is_some_and(|(oldest, _)| oldest.at > time)
    }

    /// Newest first, with the one that is beyond the limit.
    pub fn into_all(self) -> Vec<FoundPayment> {
        self.newest.into_values().rev().collect()
    }

    /// `floor` is the place below which it has not been shown everything.
    pub fn into_page(self, floor: Option<PaymentCursor>, unsearched: Option<Unsearched>) -> PaymentPage {
        let (limit, mut payments) = (self.limit, self.into_all());
        payments.retain(|payment| Some(payment.cursor()) >= floor);
        let next = if payments.len() > limit { Some(payments[limit - 1].cursor()) } else { floor };
        payments.truncate(limit);
        PaymentPage { payments, next, unsearched }
    }
}

/// A record that is in memory and in a file, or in two files, counts once.
impl Extend<FoundPayment> for Matches {
    fn extend<T: IntoIterator<Item = FoundPayment>>(&mut self, payments: T) {
        for payment in payments {
            self.newest.insert(payment.cursor(), payment);
            if self.newest.len() > self.limit + 1 {
                self.newest.pop_first();
            }
        }
    }
}

impl PaymentCursor {
    /// Below every payment of this time, and above every earlier one.
    pub fn before(at: Timestamp) -> PaymentCursor {
        PaymentCursor { at, payer: 0.into(), id: 0.into() }
    }
}

impl fmt::Display for PaymentCursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (payer, id) = (u128::from(self.payer), u128::from(self.id));
        f.pad(&with_check_digits(format!("{:x}t{payer:x}t{id:x}", self.at.0)))
    }
}

impl FromStr for PaymentCursor {
    type Err = Invalid;

    fn from_str(text: &str) -> Result<Self, Invalid> {
        let read = || {
            let mut numbers = checked(text)?.split('t').map(|digits| u128::from_str_radix(digits, 16).ok());
            let (at, payer, id) = (numbers.next()??, numbers.next()??, numbers.next()??);
            Some(PaymentCursor { at: Timestamp(at.try_into().ok()?), payer: payer.into(), id: id.into() })
        };
        read().ok_or(Invalid("a cursor is the `next` of an earlier page of this search, unchanged"))
    }
}
