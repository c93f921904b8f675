//! The JSON of lists and searches. The command line prints the same.

use std::collections::BTreeMap;

use serde::Serialize;
use types::{AccountId, Decision, FoundPayment, Labelling, Listed, ListedHold, PaymentPage};
use utoipa::ToSchema;

use crate::{
    code::{Code, RejectionCode},
    view::{Account, Hold, Terms, rfc3339},
};

#[derive(Debug, Serialize, ToSchema)]
pub struct AccountPage {
    pub accounts: Vec<ListedAccount>,
    /// The `cursor` for the next page, or null if there is none.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct ListedAccount {
    #[serde(flatten)]
    pub account: Account,
    pub labels: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct AccountLabels {
    pub labels: BTreeMap<String, String>,
    /// How many times they have been set. The next change must name this number. It is not the version of the account's freezes.
    pub version: u64,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct OpenHolds {
    /// Oldest first, each with the amount that it still reserves. One stays here for a moment after its `expires_at`, until it has been closed.
    pub holds: Vec<Hold>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct BalancePage {
    pub balances: Vec<PastBalance>,
    /// The `cursor` for the next page, or null if there is none.
    pub next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct PastBalance {
    pub account: String,
    pub currency: String,
    /// After the account's newest entry that is dated before the time, or 0 if it has none.
    pub balance: u64,
    /// That entry's sequence number, or 0.
    pub sequence: u64,
    /// False for a reserve and the accounts that serve it, such as cashiers.
    pub customer: bool,
    /// Those that it has now.
    pub labels: BTreeMap<String, String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct FoundTransfers {
    /// Newest first.
    pub transfers: Vec<FoundTransfer>,
    /// The `cursor` for older ones, or null if there are none.
    pub next: Option<String>,
    /// Null if every record was searched. Otherwise a transfer that is not listed may still exist.
    pub unsearched: Option<Unsearched>,
}

/// Where only payees are searched for, `to`, `amount` and the terms are what their first entry shows, and `fees` has their further credits.
#[derive(Debug, Serialize, ToSchema)]
pub struct FoundTransfer {
    /// The idempotency key.
    pub id: String,
    #[schema(value_type = FoundStatus)]
    pub status: &'static str,
    /// Why it was rejected: the code that its 422 had.
    #[schema(value_type = Option<RejectionCode>)]
    pub code: Option<Code>,
    pub from: String,
    pub to: String,
    pub amount: u64,
    /// Null unless money moved.
    pub currency: Option<String>,
    #[serde(flatten)]
    pub terms: Terms,
    /// By the cluster's clocks, in RFC 3339.
    pub time: String,
}

/// `held` says that a hold was opened, which may have been closed since.
#[derive(ToSchema)]
#[schema(rename_all = "snake_case")]
pub enum FoundStatus {
    Committed,
    Rejected,
    Held,
}

/// The part of the history that a search has not covered.
#[derive(Debug, Serialize, ToSchema)]
pub struct Unsearched {
    /// In RFC 3339. Everything from this time on was searched.
    pub until: String,
    /// Why, and what to do.
    pub detail: String,
}

impl From<client::AccountPage> for AccountPage {
    fn from(page: client::AccountPage) -> AccountPage {
        let view = |it: Listed| ListedAccount {
            account: types::Wallet { account: it.account, pockets: it.pockets }.into(),
            labels: it.labelling.labels.into(),
        };
        AccountPage {
            accounts: page.accounts.into_iter().map(view).collect(),
            next: page.next.map(|it| it.to_string()),
        }
    }
}

impl From<Labelling> for AccountLabels {
    fn from(Labelling { labels, version }: Labelling) -> AccountLabels {
        AccountLabels { labels: labels.into(), version }
    }
}

impl OpenHolds {
    pub fn new(account: AccountId, holds: Vec<(ListedHold, types::Terms)>) -> OpenHolds {
        let view = |(hold, terms): (ListedHold, types::Terms)| Hold {
            id: hold.id.to_string(),
            account: account.to_string(),
            amount: hold.amount.get(),
            expires_at: rfc3339(hold.expires),
            reference: terms.reference.as_ref().map(ToString::to_string),
            draw: crate::view::names(&terms.extras().draw),
            drawn: None,
            replaces: terms.extras().replaces.map(|id| id.to_string()),
        };
        OpenHolds { holds: holds.into_iter().map(view).collect() }
    }
}

impl From<client::PastBalance> for PastBalance {
    fn from(client::PastBalance { account, currency, balance, sequence, labels }: client::PastBalance) -> PastBalance {
        let (customer, currency) = (!account.serves_reserve(), currency.to_string());
        PastBalance { account: account.to_string(), currency, balance, sequence, customer, labels: labels.into() }
    }
}

impl From<client::BalancePage> for BalancePage {
    fn from(client::BalancePage { balances, next }: client::BalancePage) -> BalancePage {
        BalancePage { balances: balances.into_iter().map(Into::into).collect(), next: next.map(|it| it.to_string()) }
    }
}

impl From<PaymentPage> for FoundTransfers {
    fn from(PaymentPage { payments, next, unsearched }: PaymentPage) -> FoundTransfers {
        FoundTransfers {
            transfers: payments.into_iter().map(Into::into).collect(),
            next: next.map(|it| it.to_string()),
            unsearched: unsearched.map(Into::into),
        }
    }
}

impl From<FoundPayment> for FoundTransfer {
    fn from(FoundPayment { at, transfer, terms, decision, token }: FoundPayment) -> FoundTransfer {
        let (status, code, currency) = match decision {
            Decision::Paid(currency) => ("committed", None, Some(currency.to_string())),
            Decision::NothingSwept => ("committed", None, None),
            Decision::Held => ("held", None, None),
            Decision::Rejected(reason) => ("rejected", Some(crate::problem::code_of(reason)), None),
        };
        let (ruling, is_paid) = (terms.rules().ruling, currency.is_some());
        FoundTransfer {
            id: transfer.id.to_string(),
            status,
            code,
            from: transfer.from.to_string(),
            to: transfer.to.to_string(),
            amount: if terms.rules().closes && !is_paid { 0 } else { transfer.amount.get() },
            currency,
            terms: Terms::new(
                &terms,
                terms.effects(),
                transfer.amount.get() + ruling.unpaid,
                is_paid.then_some(ruling.refundable),
            )
            .asked_by(token),
            time: rfc3339(at),
        }
    }
}

impl From<types::Unsearched> for Unsearched {
    fn from(types::Unsearched { until, is_indexing, lost_files }: types::Unsearched) -> Unsearched {
        let indexing = is_indexing.then(|| "older history is still being indexed, so ask again later".to_owned());
        let lost = (lost_files > 0)
            .then(|| format!("{lost_files} of the archive's files cannot be read until they are restored"));
        Unsearched { until: rfc3339(until), detail: Vec::from_iter(indexing.into_iter().chain(lost)).join("; and ") }
    }
}
