//! `pennyrail balances`: every balance at a past time, as CSV.
//!
//! Each currency's rows add up to its supply. The last one is what no account had at that time: money that was on its way between
//! two shards. It is written only once every account has been, so a file that lacks it was cut short.

use std::{collections::BTreeMap, io::stdout};

use clap::Args;
use client::{AccountList, BalancePage, Client, Error, PastBalance, Unavailable, Unknown};
use http::{Problem, parse};
use ledger::{AccountId, AccountScan, Currency, Prefix, Timestamp};

use super::{Action, Report, finding::Selection};

const HEADER: [&str; 6] = ["kind", "account", "currency", "balance", "sequence", "labels"];
/// A spreadsheet keeps only 15 digits of a number.
const MAX_EXACT: u128 = 999_999_999_999_999;
/// How often a page is asked for while the archive is still being read for it, which may outlast a call's timeout many times.
const MAX_ATTEMPTS: u32 = 60;

#[derive(Args)]
pub struct Balances {
    /// Entries before this time count, as in 2027-01-05T00:00:00Z or 2027-01-05T00:00:00+01:00
    #[arg(long, value_name = "TIME")]
    at: String,
    #[command(flatten)]
    selection: Selection,
}

impl Action for Balances {
    const PRINTS_AS_IT_GOES: bool = true;

    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let (at, mut list) = (parse::time("at", &self.at)?, self.selection.list(AccountScan::MAX_LIMIT));
        let has_all = list.prefix == Prefix::ROOT && list.filter.label.is_none() && list.among.is_none();
        let (mut out, mut sums) = (csv::Writer::from_writer(stdout()), BTreeMap::<Currency, i128>::new());
        let unwritten = |error: csv::Error| Problem::unavailable(format!("the balances could not be written: {error}"));
        let mut page = page_of(client, at, &list).await?;
        out.write_record(HEADER).map_err(unwritten)?;
        loop {
            for balance in &page.balances {
                *sums.entry(balance.currency).or_default() += i128::from(balance.balance);
                out.write_record(row(balance)).map_err(unwritten)?;
            }
            list.cursor = page.next;
            if list.cursor.is_none() {
                break;
            }
            page = page_of(client, at, &list).await?;
        }
        for total in if has_all { client.audit().await? } else { Vec::new() } {
            let Some(sum) = sums.get(&total.currency) else { continue };
            let (currency, rest) = (total.currency.to_string(), (i128::from(total.supply) - sum).to_string());
            out.write_record(["in_flight", "", &currency, &rest, "", ""]).map_err(unwritten)?;
        }
        out.flush().map_err(|error| unwritten(error.into()))?;
        Ok(Report::new(String::new(), ()))
    }
}

async fn page_of(client: &Client, at: Timestamp, list: &AccountList) -> Result<BalancePage, Error> {
    for _ in 1..MAX_ATTEMPTS {
        match client.balances_at(at, list).await {
            Err(Error::Unknown(Unknown::Unavailable(Unavailable::Searching | Unavailable::SearchesFull))) => {}
            page => return page,
        }
    }
    client.balances_at(at, list).await
}

/// Labels are one JSON object, so no cell begins with a user's text, and no spreadsheet takes one for a formula or a number.
fn row(PastBalance { account, currency, balance, sequence, labels }: &PastBalance) -> [String; 6] {
    let kind = if account.serves_reserve() { "reserve" } else { "customer" };
    let labels = labels.iter().next().map_or(String::new(), |_| serde_json::json!(labels).to_string());
    [kind.into(), exact(*account), currency.to_string(), balance.to_string(), sequence.to_string(), labels]
}

/// A long number is given as the UUID that names the same account.
fn exact(account: AccountId) -> String {
    match u128::from(account) {
        0..=MAX_EXACT => account.to_string(),
        long => ledger::TransferId::from(long).to_string(),
    }
}
