//! `pennyrail pocket`. `pay --into` credits one, and `pay --draw` spends it.

use clap::Args;
use client::{AccountId, Client, PocketName};
use http::{Problem, view};

use super::{
    Action, Report,
    values::{account, pocket},
};

#[derive(Args)]
pub struct Make {
    /// A number or a UUID
    #[arg(value_parser = account)]
    account: AccountId,
    /// Up to 16 of a-z, 0-9, _ and -, such as promo
    #[arg(value_parser = pocket)]
    name: PocketName,
}

impl Action for Make {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Make { account, name } = self;
        client.make_pocket(account, name).await?.ok_or_else(|| Problem::no_such_account(account))?;
        Ok(Report::new(format!("account {account} has the pocket {name}"), view::Pocket::new(account, name)))
    }
}
