//! Checks every answer that says whether an account exists, or what currency it holds.
//!
//! Accounts are never deleted and never change currency. So an account comes into being at one moment, after an
//! `Open` of it has started, and nothing that starts after it was first seen may miss it.

use std::{collections::BTreeMap, time::Duration};

use types::{Account, AccountId, Currency, Outcome, Rejection};

use crate::{Open, Promise, Run, Time, Violation, mention::Mention};

/// Whether the answer says that the account exists, if it says either.
fn says_exists(mention: Mention) -> Option<bool> {
    match mention {
        Mention::Payer(fate) | Mention::Payee(fate) => match (mention, fate.outcome()?) {
            (
                _,
                Outcome::Committed { .. }
                | Outcome::NothingSwept { .. }
                | Outcome::Rejected(Rejection::CurrencyMismatch),
            )
            | (Mention::Payer(_), Outcome::Rejected(Rejection::InsufficientFunds { .. } | Rejection::AccountFrozen)) => {
                Some(true)
            }
            (
                Mention::Payer(_),
                Outcome::Held { .. }
                | Outcome::Rejected(Rejection::FundsHeld { .. } | Rejection::HoldNotOpen | Rejection::TooManyHolds),
            ) => Some(true),
            (Mention::Payer(_), Outcome::Rejected(Rejection::UnknownPayer))
            | (Mention::Payee(_), Outcome::Rejected(Rejection::UnknownPayee)) => Some(false),
            _ => None,
        },
        Mention::FeePayee(fate, _) => matches!(fate.outcome()?, Outcome::Committed { .. }).then_some(true),
        Mention::Read(read) | Mention::Statement(read) => read.answer.map(|(_, found)| found.is_some()),
        Mention::Freeze(freeze) => freeze.answer.map(|(_, found)| found.is_some()),
        Mention::Release(release) => release.answer.and_then(|(_, was_open)| was_open.then_some(true)),
        Mention::Open(open) => open.answer.and_then(|(_, opened)| opened.then_some(true)),
        Mention::Final(_) => Some(true),
    }
}

/// Gives the state in which the account began, and the one in which it ended if that could be read. `None` if it is not
/// known to have existed.
pub fn judge<'a>(
    id: AccountId,
    mentions: impl Iterator<Item = Mention<'a>> + Clone,
    run: &Run,
) -> Result<Option<(Account, Option<Account>)>, Violation> {
    let (opening, clock_error) = ((run.opening)(id), run.clock_error);
    let saying = |exists| mentions.clone().filter(move |mention| says_exists(*mention) == Some(exists));
    let first_seen = saying(true).min_by_key(|mention| mention.span().1);
    let seen_by = first_seen.map_or(Time::NEVER, |mention| mention.span().1.plus(clock_error));
    let broken = |promise, what, shown_by: Option<Mention>| {
        Violation::new(promise, format!("account {id} {what}"), first_seen.into_iter().chain(shown_by))
    };

    if let Some(missed) = saying(false).find(|mention| opening.is_some() || mention.span().0 > seen_by) {
        let promise = if matches!(missed, Mention::Read(_)) { Promise::Linearizable } else { Promise::JustRejection };
        return Err(broken(promise, "was not found, though it existed", Some(missed)));
    }
    if opening.is_none() && first_seen.is_none() {
        return Ok(None);
    }
    let last = mentions.clone().find(|mention| matches!(mention, Mention::Final(_))).and_then(Mention::found);
    if last.is_none() && run.is_readable(id) {
        return Err(broken(Promise::Durable, "was not found in the end", None));
    }
    let Some(began) = opening.or(last.map(|last| Account::new(id, last.currency, 0, 0))) else { return Ok(None) };

    let opens_it =
        |mention| matches!(mention, Mention::Open(open) if open.currency == began.currency && open.start <= seen_by);
    if opening.is_none() && !mentions.clone().any(opens_it) {
        return Err(broken(Promise::Linearizable, "was found before anybody had opened it", None));
    }
    let disagrees = |mention: &Mention| match mention {
        Mention::Open(open) => open.answer.is_some_and(|(_, opened)| opened != (open.currency == began.currency)),
        _ => mention.found().is_some_and(|found| (found.id, found.currency) != (id, began.currency)),
    };
    match mentions.clone().find(disagrees) {
        Some(mention) => Err(broken(Promise::Linearizable, "changed its id or currency", Some(mention))),
        None => Ok(Some((began, last))),
    }
}

/// Money moves only within a currency, and a mismatch needs two.
pub fn judge_currencies(mention: Mention, currency_of: impl Fn(AccountId) -> Option<Currency>) -> Option<Violation> {
    let Mention::Payer(fate) = mention else { return None };
    let (promise, what, alike) = match fate.outcome()? {
        Outcome::Committed { .. } => (Promise::Conserved, "money moved between currencies", true),
        Outcome::Rejected(Rejection::CurrencyMismatch) => (Promise::JustRejection, "the currencies match", false),
        Outcome::Rejected(_) | Outcome::Held { .. } | Outcome::NothingSwept { .. } => return None,
    };
    // A payee that never existed has no currency, and so cannot be the one that differs.
    let payers = currency_of(fate.payment.transfer.from)?;
    let are_alike = fate.payment.payees().filter_map(currency_of).all(|currency| currency == payers);
    (are_alike != alike).then(|| Violation::new(promise, what.into(), [mention]))
}

/// By when each of these accounts was known to exist.
pub fn first_opened(opens: &[Open], clock_error: Duration) -> BTreeMap<AccountId, Time> {
    let mut first = BTreeMap::new();
    for Open { account, answer, .. } in opens {
        if let Some((at, true)) = answer {
            let known = first.entry(*account).or_insert(Time::NEVER);
            *known = at.plus(clock_error).min(*known);
        }
    }
    first
}

/// The rejection does not say which fee's payee was missing, but one must have been.
pub fn judge_fee_payees(mention: Mention, existed: impl Fn(AccountId, Time) -> bool) -> Option<Violation> {
    let Mention::Payer(fate) = mention else { return None };
    let is_unjust = fate.outcome()? == Outcome::Rejected(Rejection::UnknownFeePayee)
        && fate.payment.terms().fees.iter().all(|fee| existed(fee.to, fate.start));
    is_unjust.then(|| Violation::new(Promise::JustRejection, "every fee's payee existed".into(), [mention]))
}
