//! What clients sent and got back.

use std::{fmt, time::Duration};

use serde::{Deserialize, Serialize};
use types::{Account, AccountId, Currency, Effects, Outcome, Ruling, SetFrozen, Terms, Transfer, TransferId};

/// Microseconds since a moment that every client of the run agrees on.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Time(pub u64);

impl Time {
    pub const NEVER: Time = Time(u64::MAX);

    pub fn plus(self, span: Duration) -> Time {
        Time(self.0.saturating_add(Time::from(span).0))
    }

    /// Zero if `earlier` is not.
    pub fn since(self, earlier: Time) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }
}

impl From<Duration> for Time {
    fn from(elapsed: Duration) -> Time {
        Time(elapsed.as_micros().try_into().unwrap_or(u64::MAX))
    }
}

impl fmt::Debug for Time {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Time::NEVER => f.write_str("never"),
            Time(micros) => write!(f, "{}.{:06}s", micros / 1_000_000, micros % 1_000_000),
        }
    }
}

/// Every operation of a run, in any order.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct History {
    pub payments: Vec<Payment>,
    pub reads: Vec<Read>,
    /// Accounts opened during the run. Those opened before it are in [`Run::opening`](crate::Run).
    pub opens: Vec<Open>,
    /// First pages of statements, which are reads of only the balance and the sequence number.
    pub statements: Vec<Read>,
    pub freezes: Vec<Freeze>,
    /// Of holds. A hold is opened, and captured, by one of the `payments`.
    pub releases: Vec<Release>,
    /// One for each currency of each audit that was answered.
    pub audits: Vec<Audit>,
    /// A read of every account that exists and was touched, made once every receipt should have arrived.
    pub finals: Vec<Account>,
}

impl History {
    /// Adds what another process recorded.
    pub fn append(&mut self, mut other: History) {
        self.payments.append(&mut other.payments);
        self.reads.append(&mut other.reads);
        self.opens.append(&mut other.opens);
        self.statements.append(&mut other.statements);
        self.freezes.append(&mut other.freezes);
        self.releases.append(&mut other.releases);
        self.audits.append(&mut other.audits);
        self.finals.append(&mut other.finals);
    }

    /// The accounts that need a final read, each once.
    pub fn touched(&self) -> Vec<AccountId> {
        crate::Slice::WHOLE.touched(self)
    }
}

/// One client's attempt at a transfer, from its first try to its final answer. Several may share an id.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Payment {
    /// Once it has been given its [ruling](Payment::rule), this has the amount that was paid, as a record does.
    pub transfer: Transfer,
    /// None for a plain transfer.
    pub terms: Option<Box<Terms>>,
    /// When it was due to start. Nothing was sent before.
    pub start: Time,
    /// The commit or the rejection, without the wait for settlement.
    pub answer: Option<Paid>,
    pub settlement: Settlement,
}

impl Payment {
    pub(crate) fn is_abandoned(&self) -> bool {
        self.settlement == Settlement::Abandoned
    }

    pub fn terms(&self) -> &Terms {
        self.terms.as_deref().unwrap_or(Terms::NONE)
    }

    /// Notes what its answer said of the amount: how much of it was left unpaid, and how much may still be refunded.
    pub fn rule(&mut self, unpaid: u64, refundable: u64) {
        if (unpaid, refundable) != (0, 0)
            && let Ok(paid) = self.transfer.amount.get().saturating_sub(unpaid).try_into()
        {
            self.transfer.amount = paid;
            self.terms = self.terms().ruled(Ruling { unpaid, refundable, refunds: 0 }).boxed();
        }
    }

    /// Notes what its answer said of pockets, caps and its hold.
    pub fn note(&mut self, effects: &Effects) {
        if !effects.is_empty() {
            self.terms = self.terms().clone().with_effects(effects.clone()).boxed();
        }
    }

    /// Its payee, and that of each fee.
    pub(crate) fn payees(&self) -> impl Iterator<Item = AccountId> + Clone {
        self.terms().legs(self.transfer).map(|leg| leg.to)
    }

    pub(crate) fn accounts(&self) -> impl Iterator<Item = AccountId> {
        std::iter::once(self.transfer.from).chain(self.payees())
    }

    /// What its payer is debited.
    pub(crate) fn total(&self) -> u64 {
        self.terms().total(self.transfer.amount)
    }

    /// What its payer must have been able to spend.
    pub(crate) fn least_total(&self) -> u64 {
        self.terms().least_total(self.transfer.amount)
    }

    /// Whether the two are attempts at the very same transfer.
    pub(crate) fn has_contents_of(&self, other: &Payment) -> bool {
        self.is_ruled_like(other)
            || (self.terms().rules.is_some() || other.terms().rules.is_some())
                && self.terms().request(self.transfer) == other.terms().request(other.transfer)
    }

    /// Whether the two have the same contents and the same ruling.
    pub(crate) fn is_ruled_like(&self, other: &Payment) -> bool {
        self.transfer == other.transfer && self.terms() == other.terms()
    }

    pub fn answered(&self) -> Time {
        self.answer.map_or(Time::NEVER, |paid| paid.at)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Paid {
    pub at: Time,
    pub outcome: Outcome,
    pub replayed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Settlement {
    NotAsked,
    /// Asked for and never confirmed. That is right for a rejection, and for a commit without a receipt.
    Awaited,
    /// Every payee had been credited by this time.
    Known(Time),
    /// Its caller died, perhaps before sending it. It may take effect, and is owed no answer.
    Abandoned,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Read {
    pub account: AccountId,
    pub start: Time,
    /// When, and what it found: `None` is "no such account".
    pub answer: Option<(Time, Option<Account>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Open {
    pub account: AccountId,
    pub currency: Currency,
    pub start: Time,
    /// When, and whether the account then existed with this currency.
    pub answer: Option<(Time, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Release {
    pub account: AccountId,
    pub id: TransferId,
    pub start: Time,
    /// When, and whether the attempt that was answered found the hold open. An earlier one may have closed it.
    pub answer: Option<(Time, bool)>,
    /// See [`Settlement::Abandoned`].
    pub is_abandoned: bool,
}

/// One attempt to freeze or thaw an account. Several may share a nonce.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Freeze {
    pub change: SetFrozen,
    pub start: Time,
    /// When, and the account as the change left it, or else the other version that it had. `None` is "no such account".
    pub answer: Option<(Time, Option<Result<Account, u64>>)>,
    /// In place of an answer, it was told that a later change hides whether it was made.
    pub is_overtaken: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Audit {
    pub at: Time,
    pub currency: Currency,
    pub supply: u64,
    pub balances: u64,
    pub in_flight: u64,
}
