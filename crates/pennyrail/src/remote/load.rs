//! `pennyrail load`.

use clap::Args;
use client::{Bulk, BulkError, Client, Error};
use http::Problem;
use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use ledger::{Amount, Currency};
use serde_json::json;

use super::{Action, Report, values::amount};

#[derive(Args)]
pub struct Load {
    /// How many accounts
    count: u64,
    currency: Currency,
    /// What each is paid from the reserve. An account whose balance has ever changed is not paid again
    #[arg(long, value_parser = amount, allow_negative_numbers = true)]
    balance: Option<Amount>,
    /// The first account's id. The others follow it
    #[arg(long, default_value_t = 1)]
    first: u64,
}

impl Action for Load {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let Load { count, currency, balance, first } = self;
        let end = first.checked_add(count).ok_or_else(|| Problem::invalid("the last id must be below 2^64 - 1"))?;
        let style = ProgressStyle::with_template("{wide_bar} {human_pos}/{human_len} accounts, {eta} left");
        let bar = ProgressBar::new(count).with_style(style.expect("the template is well formed"));

        let loaded = client.load(Bulk { accounts: first..end, currency, balance }, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        loaded.map_err(|error| {
            let detail = error.to_string();
            let mut problem = match error {
                BulkError::Open(_, cause) | BulkError::LookUp(_, cause) | BulkError::Settle(cause) => {
                    Problem::from(cause)
                }
                BulkError::Fund(_, cause) => Problem::from(cause),
                BulkError::ReserveEmpty(_) | BulkError::Leak(_) | BulkError::Contended => {
                    Problem::from(Error::Conflict(detail.clone()))
                }
            };
            problem.detail = detail;
            problem
        })?;

        let seconds = bar.elapsed().as_secs_f64();
        let text = format!("{} accounts from {first} on are ready, after {seconds:.1} s", HumanCount(count));
        Ok(Report::new(text, json!({ "first": first.to_string(), "count": count, "seconds": seconds })))
    }
}
