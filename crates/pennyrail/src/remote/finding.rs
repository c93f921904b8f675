//! `pennyrail accounts`, `holds`, `label` and `find`.

use clap::Args;
use client::{AccountList, Client};
use http::{Problem, finding::view, parse};
use ledger::{
    AccountFilter, AccountId, AccountScan, Currency, Label, Labelling, Labels, ListCursor, PaymentCursor,
    PaymentSearch, Prefix, Reference, SearchTerm, UsedKey,
};

use super::{Action, Report, money::describe, values::account};

/// Which accounts a list has.
#[derive(Args)]
pub struct Selection {
    /// Only the accounts of this currency
    #[arg(long, value_name = "CODE")]
    pub currency: Option<Currency>,
    /// Only the accounts with this label
    #[arg(long, value_name = "NAME=VALUE")]
    pub label: Option<Label>,
    /// Only the accounts whose keys start with these bits
    #[arg(long, value_name = "BITS")]
    pub prefix: Option<Prefix>,
    /// Only these accounts, with commas between them. A token that is limited to some must name them
    #[arg(long, value_name = "ACCOUNTS", value_delimiter = ',', value_parser = account)]
    pub among: Option<Vec<AccountId>>,
}

impl Selection {
    /// A mistyped currency must not pass for one that has no accounts. A token that may not read its reserve cannot tell.
    pub async fn check_currency(&self, client: &Client) -> Result<(), Problem> {
        let Some(currency) = self.currency else { return Ok(()) };
        match client.account(AccountId::reserve(currency)).await {
            Ok(None) => Err(client::Error::UnknownCurrency.into()),
            // The list may need only shards that are up.
            Ok(Some(_)) | Err(_) => Ok(()),
        }
    }

    pub fn list(self, limit: u16) -> AccountList {
        let (filter, prefix) = (AccountFilter { currency: self.currency, label: self.label }, self.prefix);
        AccountList { prefix: prefix.unwrap_or(Prefix::ROOT), filter, among: self.among, cursor: None, limit }
    }
}

#[derive(Args)]
pub struct Accounts {
    #[command(flatten)]
    selection: Selection,
    /// At most this many accounts
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u16).range(1..=AccountScan::MAX_LIMIT.into()))]
    limit: u16,
    /// Go on where an earlier page ended
    #[arg(long)]
    cursor: Option<ListCursor>,
}

impl Action for Accounts {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        self.selection.check_currency(client).await?;
        let mut list = AccountList { cursor: self.cursor, ..self.selection.list(self.limit) };
        let mut page = client.accounts(&list).await?;
        while page.accounts.is_empty() && page.next.is_some() {
            list.cursor = page.next;
            page = client.accounts(&list).await?;
        }
        let mut lines = vec![format!("{:<36}  {:>16}  {:>16}  labels", "account", "balance", "held")];
        lines.extend(page.accounts.iter().map(|listed| {
            let (it, labels) = (&listed.account, quoted(&listed.labelling.labels));
            let state = if it.closed {
                " (closed)"
            } else if it.frozen {
                " (frozen)"
            } else {
                ""
            };
            let (id, balance) = (it.id.to_string(), format!("{} {}", it.balance, it.currency));
            format!("{id:<36}  {balance:>16}  {:>16}  {labels}{state}", it.held).trim_end().to_owned()
        }));
        lines.extend(page.next.map(|cursor| format!("more accounts: --cursor {cursor}")));
        Ok(Report::new(lines.join("\n"), view::AccountPage::from(page)))
    }
}

/// With escapes, so that no value can act on a terminal.
fn quoted(labels: &Labels) -> String {
    Vec::from_iter(labels.iter().map(|label| format!("{}={:?}", label.name(), label.value()))).join(" ")
}

#[derive(Args)]
pub struct Holds {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
}

impl Action for Holds {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let holds = client.open_holds(self.account).await?;
        let view = view::OpenHolds::new(self.account, holds.ok_or_else(|| Problem::no_such_account(self.account))?);
        let line = |it: &http::view::Hold| {
            let reference = it.reference.as_ref().map_or(String::new(), |text| format!(", for {text:?}"));
            format!("{}  {:>12} until {}{reference}", it.id, it.amount, it.expires_at)
        };
        let text = match &view.holds[..] {
            [] => format!("account {} has no open hold", self.account),
            holds => Vec::from_iter(holds.iter().map(line)).join("\n"),
        };
        Ok(Report::new(text, view))
    }
}

#[derive(Args)]
pub struct SetLabels {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// All the labels that it is to have. With none, it shows those that it has
    #[arg(value_name = "NAME=VALUE")]
    labels: Vec<Label>,
    /// Remove all of its labels
    #[arg(long, conflicts_with = "labels")]
    clear: bool,
    /// Only if its labels are at this version [default: the one that a read finds]
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
}

impl Action for SetLabels {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let SetLabels { account, labels, clear, if_version } = self;
        let missing = || Problem::no_such_account(account);
        let labelling = if labels.is_empty() && !clear {
            if if_version.is_some() {
                return Err(Problem::invalid("--if-version is for a change; give the labels, or --clear"));
            }
            client.account_details(account).await?.ok_or_else(missing)?.labelling
        } else {
            let labels = Labels::new(labels).map_err(Problem::invalid)?;
            let version = match if_version {
                Some(version) => version,
                None => client.labels_version(account).await?.ok_or_else(missing)?,
            };
            Labelling {
                version: client.set_labels(account, labels.clone(), version).await?.ok_or_else(missing)?,
                labels,
            }
        };
        let labels = Some(quoted(&labelling.labels)).filter(|it| !it.is_empty()).unwrap_or("no labels".into());
        let text = format!("account {account} has {labels}, at version {}", labelling.version);
        Ok(Report::new(text, view::AccountLabels::from(labelling)))
    }
}

#[derive(Args)]
#[command(group = clap::ArgGroup::new("term").required(true))]
pub struct Find {
    /// The idempotency key, whoever used it
    #[arg(group = "term")]
    key: Option<UsedKey>,
    /// The whole reference, exactly
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true, group = "term")]
    reference: Option<Reference>,
    /// A payer, whose rejections are wanted
    #[arg(long, value_name = "ACCOUNT", value_parser = account, group = "term")]
    rejected: Option<AccountId>,
    /// Only what these accounts asked for or were paid, with commas between them. A token that is limited to some must name them
    #[arg(long, value_name = "ACCOUNTS", value_delimiter = ',', value_parser = account)]
    among: Vec<AccountId>,
    /// Only those of this time or later, as in 2027-01-05T00:00:00Z
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only those before this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
    /// At most this many
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=PaymentSearch::MAX_LIMIT.into()))]
    limit: u16,
    /// Go on where an earlier page ended
    #[arg(long)]
    cursor: Option<PaymentCursor>,
}

/// Whether the page has only run out of time. A file that it could not read is named by no later page.
fn says_nothing(page: &client::PaymentPage) -> bool {
    page.payments.is_empty() && page.next.is_some() && page.unsearched.is_none()
}

impl Action for Find {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let term = self.key.map(|key| SearchTerm::Key(key.0)).or(self.reference.map(SearchTerm::Reference));
        let period = parse::period(self.since.as_deref(), self.until.as_deref())?;
        let term =
            term.or(self.rejected.map(SearchTerm::Rejected)).expect("a search has no term, though one is required");
        let mut search = PaymentSearch { term, accounts: self.among, period, before: self.cursor, limit: self.limit };
        let view = loop {
            match client.find_payments(&search).await? {
                page if says_nothing(&page) => search.before = page.next,
                page => break view::FoundTransfers::from(page),
            }
        };
        let mut lines = Vec::from_iter(view.transfers.iter().map(|it| {
            let view::FoundTransfer { id, status, code, from, to, amount, terms, time, .. } = it;
            let reason = code.map_or(String::new(), |code| format!(" ({code})"));
            format!("{time}  {id}  {amount} from {from} to {to}{}: {status}{reason}", describe(terms))
        }));
        lines.extend(view.next.iter().map(|cursor| format!("older ones may follow: --cursor {cursor}")));
        lines.extend(view.unsearched.iter().map(|it| format!("NOT SEARCHED before {}: {}", it.until, it.detail)));
        let text = if lines.is_empty() { "there is none".into() } else { lines.join("\n") };
        let failure = view.unsearched.is_some().then_some("the search is not complete");
        Ok(Report { failure, ..Report::new(text, view) })
    }
}

#[cfg(test)]
mod tests {
    use client::{PaymentPage, Unsearched};

    use super::*;

    /// Bug 2480.
    #[test]
    fn an_empty_page_is_passed_over_only_if_it_has_searched_every_file() {
        let empty = PaymentPage { next: Some(PaymentCursor::before(ledger::Timestamp(1))), ..PaymentPage::default() };
        assert!(says_nothing(&empty));
        let unsearched = Some(Unsearched { lost_files: 1, ..Unsearched::default() });
        assert!(!says_nothing(&PaymentPage { unsearched, ..empty }));
    }
}
