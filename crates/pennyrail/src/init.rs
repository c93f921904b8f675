//! `pennyrail init`

use anyhow::Result;
use wire::{ClusterId, Policy};

use crate::serve::{Whereabouts, cluster_id};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    node: Whereabouts,
    /// Copies of each shard. The cluster serves once it has nodes on this many machines
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=9))]
    replicas: u8,
    /// Split and merge only when told to
    #[arg(long)]
    no_autoscale: bool,
    /// For a parent that must know the id beforehand. No two clusters may share one
    #[arg(long, hide = true, value_parser = cluster_id)]
    cluster: Option<ClusterId>,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let config = self.node.config()?;
        let cluster = self.cluster.unwrap_or_else(|| ClusterId(rand::random()));
        let policy = Policy { autoscale: !self.no_autoscale, ..Policy::default() };
        server::found(&self.node.lock()?, &config, &self.node.archive(), cluster, self.replicas, policy)?;
        println!("Founded cluster {:016x}.", cluster.0);
        println!(
            "Run `pennyrail node` here with the same folder and address, and elsewhere with `--join {}`.",
            config.addr
        );
        Ok(())
    }
}
