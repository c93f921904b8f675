//! `pennyrail hold` and `release-hold`. `pay --hold` captures one.

use clap::Args;
use client::Client;
use http::{Problem, view};
use ledger::{AccountId, Amount, Hold, HoldOptions, Lifetime, PocketName, Reference, TransferId, UsedKey};
use serde_json::json;

use super::{
    Action, Report,
    money::{given_or_new, with_next_step},
    values::{account, amount, pocket},
};

#[derive(Args)]
pub struct Open {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// In the currency's smallest unit
    #[arg(value_parser = amount, allow_negative_numbers = true)]
    amount: Amount,
    /// How long it stays open, such as 90s or 2h
    #[arg(long, value_name = "DURATION", value_parser = lifetime)]
    expires_in: Lifetime,
    /// The idempotency key, a UUIDv7, which also names the hold. Repeat it to retry [default: a new one]
    #[arg(long)]
    key: Option<TransferId>,
    /// Your own text of up to 64 bytes, which the change feed will show
    #[arg(long)]
    reference: Option<Reference>,
    /// Reserve the amount in these pockets, in order, as in promo,main [default: main]
    #[arg(long, value_name = "POCKETS", value_delimiter = ',', value_parser = pocket)]
    draw: Vec<PocketName>,
    /// End the open hold with this key in the same step. If the new one is rejected, that one stays
    #[arg(long, value_name = "KEY")]
    replaces: Option<UsedKey>,
}

impl Action for Open {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Open { account, amount, expires_in, key, reference, draw, replaces } = self;
        let options = HoldOptions { reference, draw, replaces: replaces.map(|UsedKey(id)| id) };
        let hold = Hold { id: given_or_new(key), account, amount, expires_in };
        let held =
            client.hold_with(hold, options.clone()).await.map_err(|error| with_next_step(error, account, hold.id))?;
        let state = if held.replayed && key.is_some() { "already held" } else { "held" };
        let view = view::Hold::new(hold, &options, held);
        let drawing = super::rules::drawing(&view.drawn, &view.draw).unwrap_or_default();
        let text =
            format!("{state} {} of {account}{drawing}, until {} (key {})", view.amount, view.expires_at, view.id);
        Ok(Report::new(text, view))
    }
}

#[derive(Args)]
pub struct Release {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// The key with which the hold was opened
    key: UsedKey,
}

impl Action for Release {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let is_closed = client.release_hold(self.account, self.key.0).await?;
        let report = Report::new(format!("hold {} is no longer open", self.key.0), json!({}));
        is_closed.then_some(report).ok_or_else(|| Problem::no_such_hold(self.account, self.key.0))
    }
}

fn lifetime(text: &str) -> anyhow::Result<Lifetime> {
    let span = crate::typed::duration(text)?;
    // Whatever is not a whole number of seconds is out of range, as 0 is.
    Ok(Lifetime::try_from(if span.subsec_nanos() == 0 { span.as_secs() } else { 0 })?)
}
