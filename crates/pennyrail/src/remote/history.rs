//! `pennyrail statement` and `transfer`.

use clap::Args;
use client::Client;
use http::{Problem, parse, view};
use ledger::{AccountId, Bookmark, Query, UsedKey};

use super::{Action, Report, money::describe, values::account};

#[derive(Args)]
pub struct Statement {
    /// An account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    account: AccountId,
    /// At most this many entries
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u16).range(1..=Query::MAX_LIMIT.into()))]
    limit: u16,
    /// Go on where an earlier page ended
    #[arg(long)]
    cursor: Option<Bookmark>,
    /// Only entries of this time or later, as in 2027-01-05T00:00:00Z or 2027-01-05T00:00:00+01:00
    #[arg(long, value_name = "TIME")]
    since: Option<String>,
    /// Only entries before this time
    #[arg(long, value_name = "TIME")]
    until: Option<String>,
}

impl Action for Statement {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let period = parse::period(self.since.as_deref(), self.until.as_deref())?;
        let page = client.statement_in(self.account, period, self.limit, self.cursor).await?;
        let view = view::Statement::from(page.ok_or_else(|| Problem::no_such_account(self.account))?);
        let mut lines =
            vec![format!("{:>8}  {:<24}  {:>12}  {:>12}  {:<36}  with", "", "time", "amount", "balance", "key")];
        for view::Entry { sequence, time, amount, balance, transfer, counterparty, terms, .. } in &view.entries {
            let terms = describe(terms);
            lines.push(format!(
                "{sequence:>8}  {time}  {amount:>+12}  {balance:>12}  {transfer}  {counterparty}{terms}"
            ));
        }
        lines.extend(view.next.iter().map(|cursor| format!("older entries: --cursor {cursor}")));
        Ok(Report::new(lines.join("\n"), view))
    }
}

#[derive(Args)]
pub struct LookUp {
    /// The paying account, or reserve:CODE for a currency's reserve
    #[arg(value_parser = account)]
    from: AccountId,
    /// The transfer's idempotency key
    key: UsedKey,
}

impl Action for LookUp {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let past = client.look_up(self.from, self.key.0).await?;
        let view = view::PastTransfer::from(past.ok_or_else(|| Problem::no_such_transfer(self.from, self.key.0))?);
        let view::PastTransfer { amount, from, to, status, time, code, terms, .. } = &view;
        let reason = code.map_or(String::new(), |code| format!(" ({code})"));
        let terms = describe(terms);
        Ok(Report::new(format!("{amount} from {from} to {to}{terms}, at {time}: {status}{reason}"), view))
    }
}
