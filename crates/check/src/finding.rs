//! Judges lists, past balances, searches and changes of labels, against what the other callers were told and the ledger's records.

use std::collections::{BTreeMap, BTreeSet};

use types::{
    AccountDetails, AccountFilter, AccountId, Decision, Fact, FoundPayment, Labelling, Listed, Outcome, Record,
    SearchTerm, SetLabels, Standing, Timestamp,
};

use crate::{History, Payment, Promise, Time, Verdict, Violation};

/// One question that was answered. If it has pages, they are all here, and the times are those of the first and the last.
#[derive(Clone, Debug)]
pub struct Inquiry {
    pub start: Time,
    pub end: Time,
    pub finding: Finding,
}

#[derive(Clone, Debug)]
pub enum Finding {
    /// With the time whose balances were wanted too.
    Accounts(AccountFilter, Option<Timestamp>, Vec<Listed>),
    Account(AccountId, Option<AccountDetails>),
    Payments(SearchTerm, Vec<FoundPayment>),
    /// The new version, or else the other one that the labels had.
    Labelled(SetLabels, Result<u64, u64>),
}

struct Judge<'a> {
    inquiries: &'a [Inquiry],
    history: &'a History,
    entries: BTreeMap<(AccountId, u64), &'a Record>,
    labels: BTreeMap<(AccountId, u64), Labelling>,
    records: &'a [Record],
    dates_may_step_back: bool,
}

type Judgement = Result<(), (Promise, String)>;

fn require(holds: bool, promise: Promise, otherwise: impl FnOnce() -> String) -> Judgement {
    holds.then_some(()).ok_or_else(|| (promise, otherwise()))
}

/// `records` are all that the ledger has made, with any repeats, and must have been checked against the history.
pub fn check_findings(
    inquiries: &[Inquiry],
    history: &History,
    records: &[Record],
    dates_may_step_back: bool,
) -> Verdict {
    let entries = records.iter().filter_map(|it| Some(((it.account(), it.sequence()?), it))).collect();
    let labels = records.iter().filter_map(|it| it.labelling().map(|new| ((it.account(), new.version), new))).collect();
    let (judge, mut verdict) =
        (Judge { inquiries, history, entries, labels, records, dates_may_step_back }, Verdict::default());
    for inquiry in inquiries {
        let judged = match &inquiry.finding {
            Finding::Accounts(filter, at, accounts) => judge.list(inquiry.start, filter, *at, accounts),
            Finding::Account(id, details) => judge.details(inquiry.start, *id, details.as_ref()),
            Finding::Payments(term, found) => judge.search(inquiry.start, term, found),
            Finding::Labelled(change, result) => judge.change(change, *result),
        };
        judged.unwrap_or_else(|(promise, what)| verdict.report(Violation::new(promise, what, [inquiry])));
    }
    for (&(account, version), labelling) in &judge.labels {
        // An account remembers only who made its latest change, so a retry that has been overtaken is refused.
        let may_have_made = |it: &Inquiry| {
            matches!(&it.finding, Finding::Labelled(change, result)
                if (change.account, change.version + 1, &change.labels) == (account, version, &labelling.labels)
                    && result.err().is_none_or(|other| other > version))
        };
        if !inquiries.iter().any(may_have_made) {
            verdict.report(Violation::new(
                Promise::Labelled,
                "no call explains a change of labels".into(),
                [labelling],
            ));
        }
    }
    verdict
}

impl Judge<'_> {
    fn list(&self, start: Time, filter: &AccountFilter, at: Option<Timestamp>, accounts: &[Listed]) -> Judgement {
        let places = Vec::from_iter(accounts.iter().map(|it| (it.account.id.key(), it.account.id)));
        require(places.is_sorted_by(|one, next| one < next), Promise::Listed, || "a list is out of order".into())?;
        let is_owed = |account, currency| {
            // An account is owed to a list by label only if it had that label at every version that the list may have seen.
            let mut versions = (self.confirmed_version(account, start)..).map_while(|it| self.labelling(account, it));
            filter.currency.is_none_or(|it| it == currency)
                && filter.label.as_ref().is_none_or(|label| versions.all(|it| it.labels.has(label)))
        };
        for open in self.history.opens.iter().filter(|it| it.answer.is_some_and(|(at, exists)| exists && at < start)) {
            let is_listed = places.contains(&(open.account.key(), open.account));
            require(is_listed || !is_owed(open.account, open.currency), Promise::Listed, || {
                format!("it lacks {}", open.account)
            })?;
        }
        for Listed { account, labelling, past, .. } in accounts {
            let fits = filter.currency.is_none_or(|it| it == account.currency)
                && filter.label.as_ref().is_none_or(|label| labelling.labels.has(label));
            require(fits, Promise::Listed, || format!("{} does not pass the filter", account.id))?;
            self.account(start, account, labelling)?;
            // Only a clock that steps back can add an entry before a time that has passed.
            let newest = if self.dates_may_step_back { account.sequence } else { u64::MAX };
            let mut entries = self.entries.range((account.id, 0)..=(account.id, newest)).map(|(_, it)| it);
            let entry = entries.rfind(|it| Some(it.at) < at).and_then(|it| it.entry());
            let standing = entry.map(|it| Standing { balance: it.balance, sequence: it.sequence }).unwrap_or_default();
            require(past.is_none_or(|it| it == standing), Promise::Recalled, || {
                format!("{} stood at {standing:?}", account.id)
            })?;
        }
        Ok(())
    }

    fn details(&self, start: Time, id: AccountId, details: Option<&AccountDetails>) -> Judgement {
        let Some(AccountDetails { account, labelling, holds, .. }) = details else {
            let had_opened =
                |open: &crate::Open| open.account == id && open.answer.is_some_and(|it| it.1 && it.0 < start);
            return require(!self.history.opens.iter().any(had_opened), Promise::Listed, || "it exists".into());
        };
        let held: u64 = holds.iter().map(|hold| hold.amount.get()).sum();
        require(held == account.held, Promise::Listed, || "its holds do not add up to what is held".into())?;
        for hold in holds {
            let opens = |it: &Record| {
                (it.account(), it.transfer.id, it.outcome())
                    == (id, hold.id, Some(Outcome::Held { expires: hold.expires }))
            };
            require(self.records.iter().any(opens), Promise::Listed, || format!("{hold:?} was never opened"))?;
            let has_ended = |it: &crate::Release| {
                (it.account, it.id) == (id, hold.id) && it.answer.is_some_and(|it| it.1 && it.0 < start)
            };
            require(!self.history.releases.iter().any(has_ended), Promise::Listed, || {
                format!("{hold:?} had been released")
            })?;
        }
        self.account(start, account, labelling)
    }

    /// It must be as some entry and some change of labels left it, and no older than what had been confirmed.
    fn account(&self, start: Time, account: &types::Account, labelling: &Labelling) -> Judgement {
        let entry = self.entries.get(&(account.id, account.sequence)).and_then(|it| it.entry());
        let is_real = entry.map_or((0, 0), |it| (it.sequence, it.balance)) == (account.sequence, account.balance);
        let is_later = |it: &Payment| {
            let paid = it.answer.filter(|paid| it.transfer.from == account.id && paid.at < start);
            matches!(paid.map(|it| it.outcome), Some(Outcome::Committed { sequence, .. }) if sequence > account.sequence)
        };
        let is_right = is_real && !self.history.payments.iter().any(is_later);
        require(is_right, Promise::Listed, || format!("{} is stale, or was never so", account.id))?;
        let is_right = self.labelling(account.id, labelling.version).as_ref() == Some(labelling)
            && labelling.version >= self.confirmed_version(account.id, start);
        require(is_right, Promise::Labelled, || format!("the labels of {} are stale, or were never so", account.id))
    }

    fn search(&self, start: Time, term: &SearchTerm, found: &[FoundPayment]) -> Judgement {
        let has_term = |transfer: types::Transfer, terms: &types::Terms, is_rejected: bool| match term {
            SearchTerm::Key(id) => transfer.id == *id,
            SearchTerm::Reference(reference) => terms.reference.as_ref() == Some(reference),
            SearchTerm::Rejected(payer) => transfer.from == *payer && is_rejected,
        };
        let keys = BTreeSet::from_iter(found.iter().map(|it| (it.transfer.from, it.transfer.id)));
        let is_in_order = keys.len() == found.len() && found.is_sorted_by(|one, next| one.at >= next.at);
        require(is_in_order, Promise::Found, || "a payment is repeated, or out of order".into())?;
        for FoundPayment { at, transfer, terms, decision, .. } in found {
            let is_it = |it: &Record| {
                (it.at, it.transfer, it.terms()) == (*at, *transfer, terms)
                    && matches!(
                        (it.fact, decision),
                        (Fact::Debited(..), Decision::Paid(_))
                            | (Fact::Held, Decision::Held)
                            | (Fact::Rejected(_), Decision::Rejected(_))
                            | (Fact::NothingSwept { .. }, Decision::NothingSwept)
                    )
            };
            let is_right =
                has_term(*transfer, terms, matches!(decision, Decision::Rejected(_))) && self.records.iter().any(is_it);
            require(is_right, Promise::Found, || format!("{transfer:?} is no such payment"))?;
        }
        for payment in &self.history.payments {
            let is_owed = payment.answer.is_some_and(|paid| {
                paid.at < start
                    && paid.outcome != Outcome::Rejected(types::Rejection::IdempotencyConflict)
                    && has_term(payment.transfer, payment.terms(), matches!(paid.outcome, Outcome::Rejected(_)))
            });
            let is_found = keys.contains(&(payment.transfer.from, payment.transfer.id));
            require(is_found || !is_owed, Promise::Found, || format!("it lacks {payment:?}"))?;
        }
        Ok(())
    }

    fn change(&self, change: &SetLabels, result: Result<u64, u64>) -> Judgement {
        let is_right = match result {
            Ok(made) => {
                let is_rival = |(_, it, version): (_, &SetLabels, u64)| {
                    (it.account, version) == (change.account, made) && it != change
                };
                made == change.version + 1
                    && self.labelling(change.account, made).is_some_and(|it| it.labels == change.labels)
                    && !self.changes().any(is_rival)
            }
            Err(other) => other != change.version && self.labelling(change.account, other).is_some(),
        };
        require(is_right, Promise::Labelled, || "a change of labels was told what its version does not show".into())
    }

    /// The changes that were made, each with when it was answered and the version that it made.
    fn changes(&self) -> impl Iterator<Item = (Time, &SetLabels, u64)> {
        self.inquiries.iter().filter_map(|inquiry| match &inquiry.finding {
            Finding::Labelled(change, Ok(made)) => Some((inquiry.end, change, *made)),
            _ => None,
        })
    }

    fn confirmed_version(&self, account: AccountId, by: Time) -> u64 {
        self.changes().filter(|(at, change, _)| change.account == account && *at < by).map(|it| it.2).max().unwrap_or(0)
    }

    fn labelling(&self, account: AccountId, version: u64) -> Option<Labelling> {
        self.labels.get(&(account, version)).cloned().or((version == 0).then(Labelling::default))
    }
}
