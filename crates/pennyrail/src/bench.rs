//! `pennyrail bench`

use std::{io::Write, time::Duration};

use anyhow::Result;

#[derive(clap::Args)]
pub struct Args {
    /// Processes. Each shard has a replica on three of them
    #[arg(long, value_name = "N", default_value_t = 3)]
    nodes: u16,
    /// A power of two. They neither split nor merge
    #[arg(long, value_name = "K", default_value_t = 1)]
    shards: u32,
    #[arg(long, value_name = "N", default_value_t = 1_000_000)]
    accounts: u32,
    /// Pay only so many merchants, by Zipf's law, instead of all the accounts evenly
    #[arg(long, value_name = "N", default_value_t = 0)]
    merchants: u32,
    /// Each has its own connections, and sends a request when its last is answered
    #[arg(long, value_name = "N", default_value_t = 256)]
    clients: u32,
    /// Transfers in each request
    #[arg(long, value_name = "N", default_value_t = 1)]
    batch: u32,
    #[arg(long, value_name = "TIME", default_value = "20s", value_parser = crate::typed::duration)]
    duration: Duration,
    /// [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let Args { nodes, shards, accounts, merchants, clients, batch, duration, seed } = self;
        let seed = seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("Seed {seed}");
        let bench = drill::Bench { nodes, shards, accounts, merchants, clients, batch, duration, seed };
        let figures = bench.run(&std::env::current_exe()?)?;
        Ok(writeln!(std::io::stdout(), "{figures}")?)
    }
}
