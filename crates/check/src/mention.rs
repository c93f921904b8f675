//! One operation, as it bears on one account.

use std::fmt;

use types::Account;

use crate::{Freeze, Open, Read, Release, Time, attempts::Fate};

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

impl Mention<'_> {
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
