//! `pennyrail balances`: every balance at a past time, as CSV or JSON.
//!
//! Each currency's rows add up to its supply. The last one is what no account had at that time: money that was on its way between
//! two shards. It is written only once every account has been, so a file that lacks it was cut short.

use std::{
    collections::BTreeMap,
    io::{self, BufWriter, Stdout, Write, stdout},
};

use clap::Args;
use client::{AccountList, BalancePage, Client, Error, PastBalance, Unavailable, Unknown};
use http::{Problem, finding::view, parse};
use ledger::{AccountId, AccountScan, Currency, Prefix, Timestamp};
use serde_json::json;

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
    #[arg(skip)]
    is_json: bool,
}

impl Action for Balances {
    const PRINTS_AS_IT_GOES: bool = true;

    fn print_json(&mut self) {
        self.is_json = true;
    }

    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let at = parse::time("at", &self.at)?;
        self.selection.check_currency(client).await?;
        let (mut list, mut sums) = (self.selection.list(AccountScan::MAX_LIMIT), BTreeMap::<Currency, i128>::new());
        let has_all = list.prefix == Prefix::ROOT && list.filter.label.is_none() && list.among.is_none();
        let unwritten = |error: io::Error| Problem::unavailable(format!("the balances could not be written: {error}"));
        let mut page = page_of(client, at, &list).await?;
        let mut export = Export::begin(self.is_json).map_err(unwritten)?;
        loop {
            for balance in page.balances {
                *sums.entry(balance.currency).or_default() += i128::from(balance.balance);
                export.add(balance).map_err(unwritten)?;
            }
            list.cursor = page.next;
            if list.cursor.is_none() {
                break;
            }
            page = page_of(client, at, &list).await?;
        }
        let totals = if has_all { client.audit().await? } else { Vec::new() };
        let in_flight =
            totals.iter().filter_map(|it| Some((it.currency, i128::from(it.supply) - sums.get(&it.currency)?)));
        export.end(in_flight).map_err(unwritten)?;
        Ok(Report::new(String::new(), ()))
    }
}

enum Export {
    Csv(Box<csv::Writer<Stdout>>),
    /// One page of `GET /v1/balances` that has them all, and `in_flight` after them. With what goes before the next balance.
    Json(BufWriter<Stdout>, &'static str),
}

impl Export {
    fn begin(is_json: bool) -> io::Result<Export> {
        if is_json {
            let mut out = BufWriter::new(stdout());
            return write!(out, r#"{{"balances":["#).map(|()| Export::Json(out, ""));
        }
        let mut out = csv::Writer::from_writer(stdout());
        out.write_record(HEADER)?;
        Ok(Export::Csv(out.into()))
    }

    fn add(&mut self, balance: PastBalance) -> io::Result<()> {
        match self {
            Export::Csv(out) => Ok(out.write_record(row(&balance))?),
            Export::Json(out, comma) => {
                write!(out, "{}{}", std::mem::replace(comma, ","), json!(view::PastBalance::from(balance)))
            }
        }
    }

    fn end(self, in_flight: impl Iterator<Item = (Currency, i128)>) -> io::Result<()> {
        let in_flight = in_flight.map(|(currency, rest)| (currency.to_string(), rest));
        match self {
            Export::Csv(mut out) => {
                for (currency, rest) in in_flight {
                    out.write_record(["in_flight", "", &currency, &rest.to_string(), "", ""])?;
                }
                out.flush()
            }
            Export::Json(mut out, _) => {
                writeln!(out, r#"],"next":null,"in_flight":{}}}"#, json!(BTreeMap::from_iter(in_flight)))?;
                out.flush()
            }
        }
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
    let labels = labels.iter().next().map_or(String::new(), |_| json!(labels).to_string());
    [kind.into(), exact(*account), currency.to_string(), balance.to_string(), sequence.to_string(), labels]
}

/// A long number is given as the UUID that names the same account.
fn exact(account: AccountId) -> String {
    match u128::from(account) {
        0..=MAX_EXACT => account.to_string(),
        long => ledger::TransferId::from(long).to_string(),
    }
}
