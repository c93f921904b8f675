//! A cluster of the drill's own: its processes and their folders.

mod cores;
mod disks;
mod old_copies;
mod slow_causes;
mod usage;

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    sync::{
        Mutex, MutexGuard, OnceLock,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use client::Credentials;
use rustix::process::{Pid, Signal, kill_process};
use server::local::{Cluster, Plan, Process, Reservation, reserve_any};
use wire::Addr;

pub use cores::{Cores, on_cores};
pub use disks::corrupt;
pub use old_copies::OldCopies;
pub use slow_causes::SlowCauses;
pub use usage::Usage;

use crate::{SlowStore, scenario::Scenario};

const START_WITHIN: Duration = Duration::from_secs(30);

/// After a failure, folders that together hold more than this are deleted all the same. The logs stay.
const KEPT_BYTES: u64 = 1 << 30;

/// The connections that the drill itself holds to a node: for its notes, its status and the operator.
const OWN_CONNECTIONS: usize = 3;

/// How many nodes may join in the course of one drill.
const MAX_NEWCOMERS: usize = 1000;

/// Every client connects to every node, as does every other node. The nodes inherit this process's limit on open files.
pub fn check_open_files(scenario: &Scenario) -> Result<()> {
    let (clients, others) =
        (scenario.clients.count as usize, usize::from(scenario.cluster.nodes) - 1 + OWN_CONNECTIONS);
    let room = server::max_client_connections().saturating_sub(others);
    ensure!(
        clients <= room,
        "a node here may open enough files for {room} clients, not {clients}; raise `ulimit -Hn`, or run fewer clients"
    );
    Ok(())
}

/// How a drill's own cluster is set up, beyond what its scenario says.
#[derive(Clone, Default)]
pub struct SiteOptions {
    /// The nodes' folders and logs go here, and stay.
    pub keep: Option<PathBuf>,
    pub tls: bool,
    /// With none, a store of the drill's own, which keeps its objects beside the nodes' folders.
    pub archive: Option<archive::Location>,
    /// With none, the scenario decides.
    pub store: Option<StoreKind>,
    /// The load runs on these, and the nodes on the others. With none, they share all.
    pub client_cores: Option<Cores>,
}

/// How the nodes reach an archive of the drill's own.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum StoreKind {
    Folder,
    /// Through a [`SlowStore`].
    Slow,
}

struct Newcomer {
    addr: Addr,
    process: Mutex<Process>,
    _ports: Reservation,
}

pub struct Site {
    pub dir: PathBuf,
    nodes: BTreeMap<Addr, Mutex<Process>>,
    /// The nodes that have joined since the start, and how many of these places have been taken.
    newcomers: Box<[OnceLock<Newcomer>]>,
    joined: AtomicUsize,
    /// The folder was named by the user, and is left as it is.
    keep: bool,
    node_cores: Option<Cores>,
    /// Holds the lock on the folder.
    cluster: Cluster,
    store: Option<SlowStore>,
}

impl Site {
    /// Returns once it serves, with one shard.
    pub fn start(program: &Path, scenario: &Scenario, options: &SiteOptions) -> Result<Site> {
        let (SiteOptions { keep, tls, archive, store, client_cores }, shape) = (options.clone(), &scenario.cluster);
        let node_cores = client_cores.map(Cores::others).transpose()?;
        let dir = match &keep {
            Some(dir) => dir.to_owned(),
            None => tempfile::Builder::new().prefix("pennyrail-drill-").tempdir()?.keep(),
        };
        let is_empty = fs::read_dir(&dir).map_or(true, |mut files| files.next().is_none());
        ensure!(is_empty, "{} is not empty; a drill needs a folder of its own", dir.display());
        let is_slow = archive.is_none() && store.map_or(scenario.has_slow_store(), |kind| kind == StoreKind::Slow);
        let start_store = || SlowStore::start(dir.join("archive"), scenario.store.unwrap_or_default());
        let store = is_slow.then(|| on_cores(node_cores, start_store)).transpose()?;
        let (nodes, replicas) = (shape.nodes.into(), shape.replicas);
        let plan = Plan {
            lease: None,
            zones: shape.zones.map_or(0, u16::from),
            restore: None,
            skips_history_check: false,
            program: program.into(),
            dir: dir.clone(),
            nodes,
            replicas,
            base_port: None,
            archive: archive.or(store.as_ref().map(SlowStore::location)),
            variables: store.iter().flat_map(|_| SlowStore::variables()).collect(),
            retry_window: shape.retry_window.map(|window| window.0),
            drill: true,
            tls,
            tls_among_nodes: false,
        };
        let mut cluster = on_cores(node_cores, || Cluster::start(&plan))?;
        let serving = cluster.wait_until_serving(START_WITHIN);
        let nodes = cluster.nodes.drain(..).map(|node| (node.addr.clone(), Mutex::new(node))).collect();
        let (newcomers, joined) = ((0..MAX_NEWCOMERS).map(|_| OnceLock::new()).collect(), AtomicUsize::new(0));
        let site = Site { dir, nodes, newcomers, joined, keep: keep.is_some(), node_cores, cluster, store };
        if let Err(error) = serving {
            drop(site.close(true)?);
            return Err(error);
        }
        Ok(site)
    }

    /// How many the slow store has been sent, if there is one.
    pub fn store_requests(&self) -> Option<u64> {
        self.store.as_ref().map(SlowStore::requests)
    }

    pub fn credentials(&self) -> &Credentials {
        &self.cluster.admin
    }

    /// Only this works the controls of a node that is cut off.
    pub fn nodes_secret(&self) -> Result<Credentials> {
        Ok(access::Membership::read(&self.cluster.authority.node())?.credentials)
    }

    pub fn urls(&self) -> Vec<String> {
        self.nodes.keys().map(|node| self.node(node).http.clone()).collect()
    }

    pub fn folders(&self) -> Vec<PathBuf> {
        self.all().map(|(node, _)| self.node(node).data.clone()).collect()
    }

    pub fn node(&self, node: &Addr) -> MutexGuard<'_, Process> {
        let process = self.nodes.get(node).or_else(|| Some(self.all().find(|(addr, _)| *addr == node)?.1));
        process.expect("a node is not the drill's own").lock().expect("a thread panicked while it held this lock")
    }

    fn all(&self) -> impl Iterator<Item = (&Addr, &Mutex<Process>)> {
        self.nodes.iter().chain(self.newcomers.iter().filter_map(OnceLock::get).map(|it| (&it.addr, &it.process)))
    }

    /// Adds an empty node with a new name and address, in the zone of this one. It has yet to be started.
    pub fn add_successor(&self, of: &Addr) -> Result<MutexGuard<'_, Process>> {
        let number = self.joined.fetch_add(1, Ordering::Relaxed);
        let place = self.newcomers.get(number).with_context(|| format!("at most {MAX_NEWCOMERS} nodes may join"))?;
        let running = self.all().map(|(node, _)| node).filter(|node| self.node(node).pid().is_some());
        let (seeds, (port, _ports)) = (Vec::from_iter(running.cloned()), reserve_any(2)?);
        let process = self.node(of).successor(format!("n{}", self.nodes.len() + number + 1), port, &seeds);
        Ok(self
            .node(&place.get_or_init(|| Newcomer { addr: process.addr.clone(), process: process.into(), _ports }).addr))
    }

    pub fn leaves_cores_to_clients(&self) -> bool {
        self.node_cores.is_some()
    }

    pub fn start_node(&self, node: &mut Process) -> Result<()> {
        on_cores(self.node_cores, || node.start())
    }

    /// Deleting a large folder takes the kernel a good part of a second. On the load's cores that would pass for a wait.
    pub fn wipe(&self, node: &mut Process) -> Result<()> {
        on_cores(self.node_cores, || node.wipe())
    }

    /// SIGKILL, without waiting for the process to go, so that several nodes die at one moment.
    pub fn strike(&self, node: &Addr) -> Result<()> {
        let node = self.node(node);
        let pid = node.pid().and_then(|pid| Pid::from_raw(pid.cast_signed()));
        Ok(pid.map_or(Ok(()), |pid| kill_process(pid, Signal::KILL))?)
    }

    /// Ends the processes. While the guards are held, no node can be started again.
    pub fn stop(&self) -> Vec<MutexGuard<'_, Process>> {
        let mut nodes: Vec<_> = self.all().map(|(node, _)| self.node(node)).collect();
        nodes.iter_mut().for_each(|node| node.kill());
        nodes
    }

    /// Stops the processes, and removes their witnesses and whatever is not to be kept.
    pub fn close(&self, has_failed: bool) -> Result<Vec<MutexGuard<'_, Process>>> {
        let mut nodes = self.stop();
        nodes.iter().try_for_each(|node| node.remove_witness())?;
        if !self.keep && !has_failed {
            fs::remove_dir_all(&self.dir).with_context(|| format!("cannot remove {}", self.dir.display()))?;
            return Ok(nodes);
        }
        let bytes: u64 = nodes.iter().flat_map(|node| disks::files(&node.data)).map(|(_, bytes)| bytes).sum();
        if self.keep || bytes <= KEPT_BYTES {
            eprintln!("The nodes' logs and folders are in {}", self.dir.display());
        } else {
            nodes.iter_mut().try_for_each(|node| node.wipe())?;
            eprintln!("The nodes' logs are in {}", self.dir.display());
        }
        Ok(nodes)
    }
}
