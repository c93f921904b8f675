//! `pennyrail node`

use std::{
    io, net::SocketAddr, num::ParseIntError, path::PathBuf, process, sync::atomic::Ordering, thread, time::Duration,
};

use access::Membership;
use anyhow::{Context, Result, ensure};
use archive::Location;
use node::{Config, Limits};
use server::{ArchivePlace, DataFolder, Options};
use wire::{Addr, ClusterId, FailureDomain, Formats};

use crate::typed;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pub node: Whereabouts,
    /// Where to serve the HTTP API
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7101", value_parser = typed::address)]
    http: Addr,
    /// The most threads that serve callers, over HTTP or not [default: half of the cores, from 1 to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    http_threads: Option<u8>,
    /// Nodes of the cluster. Any one that is up is enough
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',', value_parser = typed::address)]
    pub join: Vec<Addr>,
    // This keeps strangers out, with TLS and tokens. It is off only because a node cannot make its cluster's
    // certificates, so turn it on wherever there is real money. In one pair of runs of the rush, TLS cost 14% more CPU,
    // and the commit p99 was 53 ms against 14. See journal/decisions/security.md, and "TLS" in
    // journal/measurements/earlier-builds.md.
    /// The `node` folder that `pennyrail credentials` made. Without it, whoever reaches this node may do anything
    #[arg(long, value_name = "DIR")]
    credentials: Option<PathBuf>,
    // This saves making certificates, and the 14% of CPU that TLS cost in one pair of runs. It is off because whoever
    // reaches the port can then read the traffic. Turn it on only to measure, on a private network. See "TLS" in
    // journal/measurements/earlier-builds.md.
    /// Listen beyond loopback without TLS. Never for real money
    #[arg(long)]
    insecure: bool,
    /// The memory that this node may use, such as 8GiB [default: the machine's, or its cgroup's limit]
    #[arg(long, value_name = "SIZE", value_parser = typed::size)]
    memory: Option<u64>,
    // With this, small machines are used in proportion to the load: in one simulated run, 12 nodes of 24 carried a peak
    // that took all 24 without it, at a p99 of 5.7 ms against 5.3. It is off because the operator must measure the
    // number. Set it on machines that look busy at a light load. See journal/decisions/night.md.
    /// The transfers and reads a second that this machine can lead. Set it on small machines, which look busy at any load
    #[arg(long, value_name = "OPS", env = "PENNYRAIL_CAPACITY", value_parser = clap::value_parser!(u32).range(1..))]
    capacity: Option<u32>,
    /// How long a shard remembers each key. An older retry is answered from the archive [default: 60s]
    #[arg(long, value_name = "TIME", env = "PENNYRAIL_RETRY_WINDOW", value_parser = typed::duration)]
    retry_window: Option<Duration>,
    /// Unarchived records, of 50 to 90 bytes and two to a transfer, at which a shard refuses new transfers
    /// [default: as many as fill an eighth of --memory, and at least 8000000]
    #[arg(long, value_name = "RECORDS", env = "PENNYRAIL_ARCHIVE_BUDGET", value_parser = clap::value_parser!(u64).range(1..))]
    archive_budget: Option<u64>,
    // This catches another cluster's volume that is mounted by mistake. It is off because the id is known only once
    // `init` has run. Set it wherever the folders of several clusters could be mixed up, as `up` does. The gain has not
    // been measured, and the journal has no entry on it.
    /// Refuse a data folder of any other cluster than this, as `init` printed it
    #[arg(long, value_name = "ID", value_parser = cluster_id)]
    cluster: Option<ClusterId>,
    // This gives a shard back its majority, if `trust` for another shard has given up a disk that it needs. It is off because
    // that disk may have the only copy of a payment. Set it only once the folder has been copied. It has no gain to
    // measure. See journal/decisions/lost-disks.md.
    /// Run on this disk although `trust --lost` gave it up, and let the cluster overwrite it. The node names it as it stops
    #[arg(long, value_name = "DISK", value_parser = |text: &str| u64::from_str_radix(text, 16).map(wire::DiskId))]
    take_back: Option<wire::DiskId>,
    // This lets a drill land a fault at an exact step of a handoff. It is off because an admin's token could then stall
    // the ledger. Turn it on only in a cluster that is made for a drill. It has no gain to measure. See "Faults at a
    // moment" in journal/verification/drill.md.
    /// Let an admin cut, delay and hold this node. Never for real money
    #[arg(long)]
    drill: bool,
    // This leaves no node behind when `up`, a drill or a test is killed. It is off because a service has no standard
    // input, and would stop at once. Turn it on only from a parent that holds the pipe. It has no gain to measure, and
    // no entry in the journal.
    /// For a parent that starts nodes: they then end with it, however it ends
    #[arg(long, hide = true)]
    stop_with_stdin: bool,
    #[command(flatten)]
    pub logs: crate::logs::Logs,
}

/// What `init` and `node` must both be told, and told alike.
#[derive(clap::Args)]
pub struct Whereabouts {
    /// This node's own folder
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Where to listen for clients and other nodes
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7100", value_parser = typed::address)]
    listen: Addr,
    /// Where others reach this node [default: --listen]
    #[arg(long, value_name = "HOST:PORT", value_parser = typed::address)]
    advertise: Option<Addr>,
    /// What people call this node [default: its address]
    #[arg(long, value_parser = typed::word)]
    name: Option<String>,
    /// Nodes with the same label fail together, so they never hold two copies of a shard [default: the host's name]
    #[arg(long, value_name = "LABEL", value_parser = typed::word)]
    machine: Option<String>,
    /// This node's zone. Given three zones, none holds most of the copies of any shard
    #[arg(long, value_name = "NAME", value_parser = typed::zone)]
    zone: Option<String>,
    /// Where history is kept, the same for every node: a shared folder, s3://BUCKET/PREFIX or
    /// http(s)://HOST/BUCKET/PREFIX, with credentials in AWS_* [default: a folder beside the data folder]
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_ARCHIVE", value_parser = typed::archive)]
    archive: Option<Location>,
    // With the fence in a third place, an outage of the archive ends no lease, and a restore can stop the old cluster though
    // its archive is lost. It is off because it needs a second store. Set it wherever a restore may start from a copy of the
    // archive. See journal/decisions/fence-lease.md.
    /// Where the cluster's fence is, in the same forms. `init` puts it there, and `pennyrail fence` moves it [default: the archive]
    #[arg(long, value_name = "PLACE", env = "PENNYRAIL_FENCE", value_parser = typed::archive)]
    pub fence: Option<Location>,
    /// A folder that a power cut empties and a restart of the process does not. It must never be backed up or restored
    #[arg(long, value_name = "DIR", default_value = server::WITNESS_DIR)]
    witness_dir: PathBuf,
    // This lets one program play several versions. It is off because a real node must say what its build supports. Set
    // it only in tests of upgrades. It has no gain to measure. journal/decisions/upgrades.md explains the formats.
    /// For tests of upgrades: behave like a build that supports these formats, such as 1-2
    #[arg(long, hide = true)]
    formats: Option<Formats>,
}

impl Whereabouts {
    pub fn lock(&self) -> Result<DataFolder> {
        DataFolder::lock(&self.data, &self.witness_dir)
    }

    pub fn archive(&self) -> ArchivePlace {
        self.archive.clone().map_or_else(|| ArchivePlace::Beside(self.data.clone()), ArchivePlace::At)
    }

    pub fn config(&self) -> Result<Config> {
        let addr = self.advertise.as_ref().unwrap_or(&self.listen).clone();
        let everywhere = addr.as_str().parse::<SocketAddr>().is_ok_and(|addr| addr.ip().is_unspecified());
        ensure!(!everywhere, "others cannot connect to {addr}; give --advertise this machine's name or address");
        Ok(Config {
            name: self.name.as_deref().unwrap_or(addr.as_str()).into(),
            domain: FailureDomain::new(&self.machine.clone().unwrap_or_else(server::host_name), self.zone.as_deref()),
            addr,
            seeds: Vec::new(),
            // Only `node` goes by it, and sets it itself.
            memory_bytes: server::memory_bytes().unwrap_or_default(),
            entropy: rand::random(),
            hash_secret: ledger::HashSecret::new(rand::random()),
            takes_back: None,
            formats: self.formats.unwrap_or(Formats::OF_THIS_BUILD),
            limits: Limits::default(),
        })
    }
}

impl Args {
    pub fn run(self) -> Result<()> {
        crate::logs::never_wait()?;
        self.heed_stdin();
        let (config, options) = self.settings()?;
        // It takes no load until its event loop runs.
        options.is_overloaded.store(true, Ordering::Relaxed);
        server::serve(&self.node.lock()?, &config, &options)
    }

    /// For a standby, which runs its node only after the old cluster has been fenced. A mistake must show before that.
    /// Gives the credentials that the node would have.
    pub fn rehearse(&self) -> Result<Membership> {
        self.heed_stdin();
        ensure!(self.cluster.is_none(), "a standby founds a cluster with a new id, so leave out --cluster");
        let (_, options) = self.settings()?;
        server::check_ports(&options).map(|()| options.membership)
    }

    fn heed_stdin(&self) {
        if self.stop_with_stdin {
            thread::spawn(|| {
                let _ = io::copy(&mut io::stdin(), &mut io::sink());
                crate::logs::flush();
                process::exit(0)
            });
        }
    }

    fn settings(&self) -> Result<(Config, Options)> {
        let mut config = Config { seeds: self.join.clone(), takes_back: self.take_back, ..self.node.config()? };
        config.memory_bytes = self
            .memory
            .or_else(server::memory_bytes)
            .context("the size of this machine's memory is hidden; give --memory")?;
        config.limits.fit_to(config.memory_bytes);
        crate::heap::keep_under(config.limits.max_resident);
        config.limits.max_polled = server::max_polled();
        config.limits.capacity = self.capacity;
        config.limits.retry_window = self.retry_window.unwrap_or(config.limits.retry_window);
        config.limits.unarchived_records = self.archive_budget.unwrap_or(config.limits.unarchived_records);
        let membership = self.credentials.as_deref().map(Membership::read).transpose()?.unwrap_or_default();
        // It is no flag, since anybody on the machine can read those.
        let pass = std::env::var(server::local::PASS_VARIABLE).ok().filter(|_| self.stop_with_stdin);
        let options = Options {
            listen: self.node.listen.to_string(),
            http: self.http.to_string(),
            http_threads: self.http_threads.map_or_else(|| server::http_threads(server::cores()), usize::from),
            cluster: self.cluster,
            archive: self.node.archive(),
            fence: self.node.fence.clone(),
            membership: Membership { pass: pass.as_deref().map(Into::into), ..membership },
            insecure: self.insecure,
            drill: self.drill,
            is_overloaded: &crate::heap::IS_OVERLOADED,
            applies_fast: &crate::heap::APPLIES_FAST,
        };
        Ok((config, options))
    }
}

pub fn cluster_id(text: &str) -> Result<ClusterId, ParseIntError> {
    u64::from_str_radix(text.trim(), 16).map(ClusterId)
}
