//! `pennyrail up`

use std::{
    collections::BTreeMap,
    io::{IsTerminal, stdout},
    path::PathBuf,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, bail, ensure};
use server::local::{Cluster, NotReady, Plan};
use wire::PolicyEdit;

use crate::{init::REPLICAS, restore};

const NODES: u16 = 3;
const BASE_PORT: u16 = 7100;

/// How often signals and dead nodes are looked for.
const POLL: Duration = Duration::from_millis(100);
const COMPLAIN_AFTER: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's folder. If it has held one before, that one starts again
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Processes [default: 3, or as many as the backup has copies of each shard]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    nodes: Option<u16>,
    /// Deal the nodes of a new cluster out in turn to the zones z1 to zN
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    zones: Option<u16>,
    /// Shards that a new cluster starts with
    #[arg(long, value_name = "K", default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..=1 << server::MAX_DEPTH))]
    shards: u16,
    /// Each node takes two ports from here up: one for the command line and other nodes, then one for HTTP [default: 7100]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// Where a new cluster keeps its history: a folder, s3://BUCKET/PREFIX or http(s)://HOST/BUCKET/PREFIX [default: DIR/archive]
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_ARCHIVE", value_parser = crate::typed::archive)]
    archive: Option<archive::Location>,
    // This keeps the shards where an operator or a test has put them. It is off because a ledger that never splits
    // cannot follow its load. Turn it on to split and merge by hand. The gain has not been measured.
    // journal/decisions/placement.md explains the policy that it stops.
    /// Split and merge only when told to. Each start sets the policy's `autoscale` by this flag
    #[arg(long)]
    no_autoscale: bool,
    #[command(flatten)]
    source: restore::Source,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let stop = server::stop_signal()?;
        let replicas = self.replicas()?;
        let nodes = self.nodes.unwrap_or(NODES.max(replicas.into()).max(self.zones.unwrap_or(0)));
        let mut cluster = Cluster::start(&Plan {
            replicas,
            zones: self.zones.unwrap_or(0),
            base_port: Some(self.base_port.unwrap_or(BASE_PORT)),
            archive: self.archive.clone(),
            restore: self.source.get(),
            tls_among_nodes: true,
            skips_history_check: self.source.skip_history_check,
            ..Plan::new(std::env::current_exe()?, self.data.clone(), nodes.into())
        })?;
        let (nodes, base_port) = (cluster.nodes.len(), cluster.base_port());
        ensure!(
            self.nodes.is_none_or(|asked| nodes == usize::from(asked))
                && self.base_port.is_none_or(|port| port == base_port),
            "this cluster was founded with --nodes {nodes} --base-port {base_port}; leave those out, or use a new folder"
        );
        ensure!(
            self.zones.is_none_or(|asked| asked == cluster.zones()),
            "this cluster was founded with {} zones; leave out --zones, or use a new folder",
            cluster.zones()
        );
        if cluster.founded && self.source.get().is_some() {
            await_copies(&mut cluster, &stop)?;
        }
        if until_ready(&stop, || self.shape(&mut cluster))? {
            let announcement = cluster.announce()?;
            for node in &cluster.nodes {
                // A node takes plain HTTP too, but so would whoever has its port next.
                println!("{:<5} {}  {}", node.name, node.addr, node.http.replace("http://", "https://"));
            }
            println!("The cluster is serving; see {}. Ctrl-C stops it.", announcement.display());
            let (ca, token) = (cluster.authority.callers_ca(), cluster.authority.admin_token());
            println!("To use it: export PENNYRAIL_CA={} PENNYRAIL_TOKEN=$(cat {})", ca.display(), token.display());
            // Anything but a terminal may be a log.
            let first = &cluster.nodes[0];
            println!(
                "To watch it: {}",
                if stdout().is_terminal() { first.dashboard_link() } else { format!("{}/", first.http) }
            );
        }
        while !stop.load(Ordering::Relaxed) {
            cluster.nodes.iter_mut().filter_map(|node| node.died()).for_each(|death| tracing::warn!("{death}"));
            thread::sleep(POLL);
        }
        Ok(())
    }

    /// How many copies of each shard a new cluster has, if it has the nodes for them.
    fn replicas(&self) -> Result<u8> {
        let Some((name, from)) = self.source.get().filter(|_| !Cluster::is_in(&self.data)) else { return Ok(REPLICAS) };
        let manifest = async { archive::Archive::open(from).await?.manifest(name).await };
        Ok(tokio::runtime::Runtime::new()?.block_on(manifest)?.cluster_config.replicas)
    }

    /// Safe to repeat.
    fn shape(&self, cluster: &mut Cluster) -> Result<()> {
        cluster.split_to(if cluster.founded { self.shards.into() } else { 1 }, POLL)?;
        cluster.set_policy(PolicyEdit { autoscale: Some(!self.no_autoscale), ..PolicyEdit::default() }, COMPLAIN_AFTER)
    }
}

/// Shows how far the nodes have got in loading a restored ledger.
fn await_copies(cluster: &mut Cluster, stop: &AtomicBool) -> Result<()> {
    let bar = restore::progress_bar();
    while !stop.load(Ordering::Relaxed) {
        if let Some(death) = cluster.nodes.iter_mut().find_map(|node| node.died()) {
            bail!(death);
        }
        // Replicas may lag, so a group counts once any of its own has its keys.
        let mut groups = BTreeMap::<_, bool>::new();
        for replica in cluster.statuses().into_iter().flat_map(|status| status.replicas) {
            *groups.entry(replica.group).or_default() |= replica.marker.is_some();
        }
        let (made, needed) = (groups.values().filter(|&&is_loaded| is_loaded).count() as u64, groups.len() as u64);
        if needed > 0 && made == needed {
            break;
        }
        restore::show(&bar)("shards loaded", made, needed);
        thread::sleep(POLL);
    }
    bar.finish_and_clear();
    Ok(())
}

/// False if a signal came first. There is no time limit, since a large disk or an operator may take any time.
fn until_ready(stop: &AtomicBool, mut attempt: impl FnMut() -> Result<()>) -> Result<bool> {
    let mut quiet_since = Instant::now();
    while !stop.load(Ordering::Relaxed) {
        match attempt() {
            Err(error) if !error.is::<NotReady>() => return Err(error),
            Err(error) if quiet_since.elapsed() > COMPLAIN_AFTER => {
                tracing::warn!("{error}. If a disk was lost in a power cut, see `pennyrail trust --help`");
                quiet_since = Instant::now();
            }
            Err(_) => {}
            Ok(()) => return Ok(true),
        }
    }
    Ok(false)
}
