//! `pennyrail freeze` and `thaw`.

use clap::Args;
use client::Client;
use http::{Problem, view};
use ledger::AccountId;

use super::{Action, Report, values::account};

#[derive(Args)]
pub struct SetFrozen<const FROZEN: bool> {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// Only if the account is at this version [default: the one that a read finds, which needs the read scope]
    #[arg(long, value_name = "VERSION")]
    if_version: Option<u64>,
}

impl<const FROZEN: bool> Action for SetFrozen<FROZEN> {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let missing = || Problem::no_such_account(self.account);
        let version = match self.if_version {
            Some(version) => version,
            None => client.account(self.account).await?.ok_or_else(missing)?.version,
        };
        let account = client.set_frozen(self.account, FROZEN, version).await?.ok_or_else(missing)?;
        let state = if FROZEN { "frozen" } else { "thawed" };
        let text = format!("account {} is {state}, at version {}", account.id, account.version);
        Ok(Report::new(text, view::Account::from(account)))
    }
}
