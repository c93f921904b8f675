//! `pennyrail audit`.

use clap::Args;
use client::Client;
use http::Problem;
use ledger::Total;

use super::{Action, Report};

#[derive(Args)]
pub struct Audit {}

impl Action for Audit {
    async fn act(self, client: &Client) -> Result<Report, Problem> {
        let totals = client.audit().await?;
        let lines: Vec<_> =
            totals.iter().flat_map(|total| [Some(line(total)), of_customers(total)]).flatten().collect();
        let text = if lines.is_empty() { "there is no currency yet".into() } else { lines.join("\n") };
        let failure = totals.iter().any(|total| total.excess() != 0).then_some("the books do not balance");
        Ok(Report { failure, ..Report::new(text, http::audit::Audit::from(&totals[..])) })
    }
}

pub fn line(total: &Total) -> String {
    let Total { currency, supply, balances, in_flight, .. } = total;
    let parts = format!("{balances} in accounts + {in_flight} in flight");
    match total.excess() {
        0 => format!("{currency}: supply {supply} = {parts}"),
        excess @ 1.. => format!("{currency}: supply {supply}, but {parts}: {excess} TOO MUCH"),
        excess => format!("{currency}: supply {supply}, but {parts}: {} MISSING", -excess),
    }
}

fn of_customers(total: &Total) -> Option<String> {
    total.customers.map(|held| format!("{}: customers hold {held}", total.currency))
}
