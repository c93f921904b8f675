//! `pennyrail caps` and `clear-cap`.

use clap::Args;
use client::{CapName, ClearCap, Client, Error};
use http::{Problem, view};
use ledger::AccountId;

use super::{Action, Report, values::account};

#[derive(Args)]
pub struct Show {
    /// The account that paid under the caps
    #[arg(value_parser = account)]
    account: AccountId,
}

impl Action for Show {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let caps = client.caps(self.account).await?.ok_or_else(|| Problem::no_such_account(self.account))?;
        let view = view::CapTotals::from(caps);
        let lines = view.caps.iter().map(|it| format!("{:?} in period {}: {} paid", it.name, it.period, it.paid));
        let text = lines.reduce(|all, line| all + "\n" + &line);
        Ok(Report::new(text.unwrap_or_else(|| format!("account {} has paid under no cap", self.account)), view))
    }
}

#[derive(Args)]
pub struct Clear {
    /// The account that paid under the cap
    #[arg(value_parser = account)]
    account: AccountId,
    /// The cap's name. Give one with odd characters, or spaces at its ends, as the JSON string that `statement --json` shows
    #[arg(value_parser = name)]
    name: CapName,
}

/// A thief may have chosen a name that cannot be typed.
fn name(text: &str) -> anyhow::Result<CapName> {
    let text = text.trim();
    Ok(if text.starts_with('"') { serde_json::from_str(text)? } else { text.parse()? })
}

impl Action for Clear {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let account = client.account(self.account).await?.ok_or_else(|| Problem::no_such_account(self.account))?;
        let text = format!("account {} now has no cap named {:?}", account.id, self.name.to_string());
        match client.clear_cap(ClearCap { account: account.id, name: self.name, sequence: account.sequence }).await {
            Err(Error::OtherVersion(_)) => Err(Error::Conflict(
                "the account has had a new entry meanwhile; look at its statement, and try again".into(),
            )
            .into()),
            result => Ok(result.map(|()| Report::new(text, view::Account::from(account)))?),
        }
    }
}
