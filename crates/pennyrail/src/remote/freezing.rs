//! `pennyrail freeze` and `thaw`.

use std::ops::Range;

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
    #[command(flatten)]
    times: Times,
}

#[derive(Args)]
pub struct Times {
    /// For a row of `backups lost`: make the change N times, so that the version passes every lost one. It stops at a refusal
    #[arg(long, value_name = "N", default_value_t = 1, requires = "if_version", value_parser = clap::value_parser!(u64).range(1..))]
    times: u64,
}

impl Times {
    /// The versions that the changes before the last follow, and the last one's. Each is what the one before it has made, so no
    /// change can undo another caller's.
    pub fn from(&self, version: u64) -> (Range<u64>, u64) {
        let last = version.saturating_add(self.times - 1);
        (version..last, last)
    }
}

impl<const FROZEN: bool> Action for SetFrozen<FROZEN> {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let missing = || Problem::no_such_account(self.account);
        let version = match self.if_version {
            Some(version) => version,
            None => client.account(self.account).await?.ok_or_else(missing)?.version,
        };
        let (earlier, last) = self.times.from(version);
        for version in earlier {
            client.set_frozen(self.account, FROZEN, version).await?.ok_or_else(missing)?;
        }
        let account = client.set_frozen(self.account, FROZEN, last).await?.ok_or_else(missing)?;
        let state = if FROZEN { "frozen" } else { "thawed" };
        let text = format!("account {} is {state}, at version {}", account.id, account.version);
        Ok(Report::new(text, view::Account::from(account)))
    }
}
