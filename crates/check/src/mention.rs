//! One operation, as it bears on one account.

use std::fmt;

use types::{Account, AccountId};

use crate::{Freeze, History, Open, Read, Release, Time, attempts::Fate};

#[derive(Clone, Copy)]
pub enum Mention<'a> {
    Payer(&'a Fate<'a>),
    Payee(&'a Fate<'a>),
    /// The payee of the fee in this place.
    FeePayee(&'a Fate<'a>, u8),
    Read(&'a Read),
    Statement(&'a Read),
    Freeze(&'a Freeze),
    Release(&'a Release),
    Open(&'a Open),
    Final(&'a Account),
}

impl<'a> Mention<'a> {
    /// Each account that a transfer bears on.
    pub fn of_fate(fate: &'a Fate<'a>) -> impl Iterator<Item = (AccountId, Mention<'a>)> {
        let (transfer, fees) = (fate.payment.transfer, fate.payment.terms().fees.iter().zip(0..));
        let fee_payees = fees.map(move |(fee, place)| (fee.to, Mention::FeePayee(fate, place)));
        [(transfer.from, Mention::Payer(fate)), (transfer.to, Mention::Payee(fate))].into_iter().chain(fee_payees)
    }

    /// Every operation but the payments, with its account.
    pub fn of_other_calls(history: &'a History) -> impl Iterator<Item = (AccountId, Mention<'a>)> {
        let reads = history.reads.iter().map(|read| (read.account, Mention::Read(read)));
        let opens = history.opens.iter().map(|open| (open.account, Mention::Open(open)));
        let statements = history.statements.iter().map(|read| (read.account, Mention::Statement(read)));
        let freezes = history.freezes.iter().map(|freeze| (freeze.change.account, Mention::Freeze(freeze)));
        let releases = history.releases.iter().map(|release| (release.account, Mention::Release(release)));
        let finals = history.finals.iter().map(|account| (account.id, Mention::Final(account)));
        reads.chain(statements).chain(freezes).chain(releases).chain(opens).chain(finals)
    }

    /// The operation took effect, if at all, between these times. Final reads follow everything.
    pub fn span(self) -> (Time, Time) {
        match self {
            Mention::Payer(fate) | Mention::Payee(fate) | Mention::FeePayee(fate, _) => {
                (fate.start, fate.payment.answered())
            }
            Mention::Read(read) | Mention::Statement(read) => {
                (read.start, read.answer.map_or(Time::NEVER, |(at, _)| at))
            }
            Mention::Freeze(freeze) => (freeze.start, freeze.answer.map_or(Time::NEVER, |(at, _)| at)),
            Mention::Release(release) => (release.start, release.answer.map_or(Time::NEVER, |(at, _)| at)),
            Mention::Open(open) => (open.start, open.answer.map_or(Time::NEVER, |(at, _)| at)),
            Mention::Final(_) => (Time::NEVER, Time::NEVER),
        }
    }

    /// The account, if the answer showed it.
    pub fn found(self) -> Option<Account> {
        match self {
            Mention::Read(read) | Mention::Statement(read) => read.answer?.1,
            Mention::Freeze(freeze) => freeze.answer?.1?.ok(),
            Mention::Final(account) => Some(*account),
            _ => None,
        }
    }
}

impl fmt::Debug for Mention<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mention::Payer(fate) | Mention::Payee(fate) | Mention::FeePayee(fate, _) => fate.payment.fmt(f),
            Mention::Read(read) | Mention::Statement(read) => read.fmt(f),
            Mention::Freeze(freeze) => freeze.fmt(f),
            Mention::Release(release) => release.fmt(f),
            Mention::Open(open) => open.fmt(f),
            Mention::Final(account) => write!(f, "in the end, {account:?}"),
        }
    }
}
