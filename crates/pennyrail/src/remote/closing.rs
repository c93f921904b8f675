//! `pennyrail close`.

use clap::Args;
use client::{AccountId, Client, Closing, TransferId, Wait};
use http::{Problem, view};

use super::{
    Action, Report,
    money::{given_or_new, with_next_step},
    rules::drawing,
    values::account,
};

#[derive(Args)]
pub struct Close {
    #[arg(value_parser = account)]
    account: AccountId,
    /// The account that gets its balance, or reserve:CODE for a currency's reserve
    #[arg(long, value_name = "ACCOUNT", value_parser = account)]
    sweep_to: AccountId,
    /// The idempotency key, a UUIDv7. Repeat it to retry. A new one sweeps any later credits [default: a new one]
    #[arg(long)]
    key: Option<TransferId>,
}

impl Action for Close {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Close { account, sweep_to, key } = self;
        let id = given_or_new(key);
        let closed = client.close_account(Closing { id, account, sweep_to }, Wait::Settled).await;
        let closed = closed.map_err(|error| with_next_step(error, account, id))?;
        let done = if closed.replayed && key.is_some() { "already closed" } else { "closed" };
        let view = view::Sweep::new(id, closed);
        let drawn = drawing(&view.drawn, &None).unwrap_or_default();
        Ok(Report::new(
            format!("{done} {account}, and swept {} to {sweep_to}{drawn} ({}, key {id})", view.swept, view.status),
            view,
        ))
    }
}
