//! `pennyrail key`

use std::{io::Write, time::SystemTime};

use crate::typed;

#[derive(clap::Args)]
pub struct Args {
    /// Derive it from your own order's number, so that it is always the same
    #[arg(long, requires = "created", value_parser = typed::order)]
    order: Option<String>,
    /// The time stored with that order, such as 2027-01-04T18:30:00.250Z or 2027-01-04T19:30:00.250+01:00
    #[arg(long, value_name = "TIME", requires = "order", value_parser = typed::time)]
    created: Option<SystemTime>,
}

impl Args {
    pub fn run(self) -> anyhow::Result<()> {
        let derived = self.order.zip(self.created).map(|(order, created)| client::transfer_id_for(order, created));
        Ok(writeln!(std::io::stdout(), "{}", derived.unwrap_or_else(client::new_transfer_id))?)
    }
}
