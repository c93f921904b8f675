//! A cluster of separate processes on this machine, as `up`, `drill` and `demo` run it. All calls block.

mod layout;
mod ports;
mod process;
mod survey;

use std::{
    fs::{self, File},
    io::Write,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};

use access::{Authority, Credentials, Membership};
use anyhow::{Result, bail, ensure};
use layout::Layout;
pub use ports::{Reservation, reserve_any};
pub use process::{PASS_VARIABLE, Process};
use serde_json::json;
pub use survey::{Shard, ask};
use wire::{AdminOp, Answer, BackupName, NodeStatus, Op, PolicyEdit};

use crate::{
    MAX_DEPTH,
    storage::data_folder::{self, if_there},
};

/// Tells scripts where the nodes are.
const ANNOUNCEMENT: &str = "cluster.json";

const ARCHIVE: &str = "archive";

const POLL: Duration = Duration::from_millis(50);
/// How many splits are asked for at once. Each waits for a turn of its node, and a node with hundreds of shards takes long ones.
const MAX_SPLITS_ASKED: usize = 16;

#[derive(Clone, Debug)]
pub struct Plan {
    /// The `pennyrail` binary.
    pub program: PathBuf,
    /// Holds the folders `n1`, `n2`, ... and the logs `n1.log`, `n2.log`, ...
    pub dir: PathBuf,
    pub nodes: usize,
    /// The nodes are dealt out in turn to the zones `z1`, `z2`, ... With 0, they name no zone.
    pub zones: u16,
    /// No more than `nodes` are used.
    pub replicas: u8,
    /// Each node takes two ports from here up: one for frames, and the next for HTTP. With none, any free ports.
    pub base_port: Option<u16>,
    /// With none, the folder `archive` in `dir`.
    pub archive: Option<archive::Location>,
    /// The nodes get these environment variables, besides this process's.
    pub variables: Vec<(String, String)>,
    /// With none, the nodes' default.
    pub retry_window: Option<Duration>,
    /// For a new cluster. With none, the default.
    pub lease: Option<Duration>,
    /// Whether the nodes take a drill's controls.
    pub drill: bool,
    /// Whether a new cluster gets certificates. Any has tokens.
    pub tls: bool,
    /// Without `tls`, whether the nodes speak it to each other all the same.
    pub tls_among_nodes: bool,
    /// A new cluster is a rehearsal of this backup, from this archive.
    pub restore: Option<(BackupName, archive::Location)>,
    /// Whether the restore goes ahead without looking for the history that the backup needs.
    pub skips_history_check: bool,
}

impl Plan {
    /// Three replicas of each shard, on any free ports, with nothing else asked for.
    pub fn new(program: impl Into<PathBuf>, dir: PathBuf, nodes: usize) -> Plan {
        let (base_port, archive, retry_window, drill, tls, restore, skips_history_check) = Default::default();
        Plan {
            program: program.into(),
            dir,
            nodes,
            zones: 0,
            replicas: 3,
            base_port,
            archive,
            variables: Vec::new(),
            retry_window,
            lease: None,
            drill,
            tls,
            tls_among_nodes: false,
            restore,
            skips_history_check,
        }
    }
}

/// Dropping it kills the nodes, and so does the end of this process, however that comes.
pub struct Cluster {
    pub nodes: Vec<Process>,
    /// Whether this start founded it. Unless it was restored it then has one shard, and it does not scale by itself.
    pub founded: bool,
    pub authority: Authority,
    /// With the first token.
    pub admin: Credentials,
    /// The nodes' own, which nobody can revoke.
    own: Credentials,
    dir: PathBuf,
    layout: Layout,
    _lock: File,
    _ports: Reservation,
}

/// What a wait for the cluster returns when its time is up.
#[derive(Debug, thiserror::Error)]
#[error("the cluster is not ready: {0}")]
pub struct NotReady(String);

impl Cluster {
    /// Whether a cluster has been founded in this folder.
    pub fn is_in(dir: &Path) -> bool {
        !matches!(Layout::read(dir), Ok(None))
    }

    /// Starts the nodes. If `plan.dir` has held a cluster, it is that one again, with the nodes and ports that it had.
    pub fn start(plan: &Plan) -> Result<Cluster> {
        let (dir, lock) = data_folder::lock(&plan.dir)?;
        // It is there only while the cluster serves.
        if_there(fs::remove_file(dir.join(ANNOUNCEMENT)))?;
        let earlier = Layout::read(&dir)?;
        if let Some((layout, (backup, _))) = earlier.as_ref().zip(plan.restore.as_ref()) {
            ensure!(
                layout.restored_from == Some(backup.to_string()),
                "{} holds another cluster; restore into an empty folder",
                dir.display()
            );
        }
        if let Some((layout, asked)) = earlier.as_ref().zip(plan.archive.as_ref()) {
            layout.ensure_archive_is(asked, &dir)?;
        }
        let (layout, ports) =
            earlier.clone().map_or_else(|| Layout::choose(plan), |layout| Ok((layout, Reservation::default())))?;
        let authority = authority(&dir);
        let is_to_certify = plan.tls && earlier.is_none();
        if plan.tls_among_nodes && !is_to_certify {
            authority.certify_links()?;
        }
        if plan.restore.is_some() {
            authority.dedicate_to_rehearsal()?;
        }
        authority.make_secrets()?;
        if is_to_certify {
            authority.certify(&[])?;
        }
        let (admin, membership) = (authority.admin()?, Membership::read(&authority.node())?);
        let (mut nodes, own) = (layout.processes(plan, &dir, &membership), membership.credentials);
        if earlier.is_none() {
            layout.found(plan, &dir, &nodes)?;
        } else {
            // The nodes report whatever is wrong with their archive.
            _ = thread::scope(|scope| scope.spawn(|| adopt_fence(&dir.join(ARCHIVE))).join());
        }
        nodes.iter_mut().try_for_each(Process::start)?;
        Ok(Cluster {
            nodes,
            founded: earlier.is_none(),
            authority,
            admin,
            own,
            dir,
            layout,
            _lock: lock,
            _ports: ports,
        })
    }

    pub fn base_port(&self) -> u16 {
        self.layout.base_port
    }

    pub fn zones(&self) -> u16 {
        self.layout.zones
    }

    /// Writes `cluster.json`, and returns its path.
    pub fn announce(&self) -> Result<PathBuf> {
        let describe = |node: &Process| {
            let Process { name, zone, addr, http, data, log, command, .. } = node;
            json!({
                "name": name, "zone": zone, "addr": addr, "http": http, "pid": node.pid(),
                "data": data, "log": log, "command": command
            })
        };
        let token = self.admin.secret().reveal();
        let announcement = json!({ "token": token, "nodes": self.nodes.iter().map(describe).collect::<Vec<_>>() });
        let path = self.dir.join(ANNOUNCEMENT);
        // A script that waits for the file must never read half of it.
        let draft = path.with_extension("new");
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        writeln!(file, "{announcement:#}")?;
        fs::rename(draft, &path)?;
        Ok(path)
    }

    /// Of the running nodes that answer.
    pub fn statuses(&self) -> Vec<NodeStatus> {
        let running = self.nodes.iter().filter(|node| node.pid().is_some());
        running.filter_map(|node| survey::status(&node.addr, &self.own)).collect()
    }

    /// Waits until every running node has joined, and every key has a leader with all of its voters and no handoff.
    pub fn wait_until_serving(&mut self, timeout: Duration) -> Result<Vec<Shard>> {
        self.wait(timeout, Cluster::shards_at_rest)
    }

    /// Splits the widest shards until there are `count`. `timeout` is for each round of splits.
    pub fn split_to(&mut self, count: usize, timeout: Duration) -> Result<()> {
        ensure!(count <= 1 << MAX_DEPTH, "there can be at most {} shards", 1 << MAX_DEPTH);
        let mut have = self.wait_until_serving(timeout)?.len();
        while have < count {
            have = self.wait(timeout, |cluster| {
                let shards = cluster.shards_at_rest()?;
                if shards.len() > have {
                    return Ok(shards.len());
                }
                let depth = shards.iter().map(|shard| shard.marker.prefix.depth()).min();
                let widest = shards.iter().filter(|shard| Some(shard.marker.prefix.depth()) == depth);
                let (own, mut answer) = (&cluster.own, None);
                for some in Vec::from_iter(widest.take(count - have)).chunks(MAX_SPLITS_ASKED) {
                    thread::scope(|scope| {
                        let split = |shard: &Shard| {
                            ask(&shard.leader, own, Op::Admin(AdminOp::Split(shard.marker.prefix))).ok()
                        };
                        let asking = Vec::from_iter(some.iter().map(|shard| scope.spawn(move || split(shard))));
                        asking.into_iter().for_each(|it| answer = it.join().expect("a request to split has panicked"));
                    });
                }
                Err(NotReady(format!("no shard splits; the last answer was {answer:?}")))
            })?;
        }
        Ok(())
    }

    /// Sets a whole policy, or some of its fields, and waits until every running node has them.
    pub fn set_policy(&mut self, edit: impl Into<PolicyEdit>, timeout: Duration) -> Result<()> {
        let (edit, mut taken) = (edit.into(), false);
        self.wait(timeout, |cluster| {
            let statuses = cluster.statuses();
            let Some(behind) = statuses.iter().find(|it| edit.applied_to(it.policy) != it.policy) else {
                return Ok(());
            };
            // Only the first shard's leader tells the version, and takes the edit.
            let probe = Op::Admin(AdminOp::ProbeEdit(Box::new(edit), Vec::new()));
            let send = |node, op| ask(node, &cluster.own, op);
            let takes = |node| match send(node, probe.clone()) {
                Ok(Answer::OtherVersion(version)) => {
                    matches!(send(node, probe.clone().with_version(version)), Ok(Answer::Done))
                }
                _ => false,
            };
            taken = taken || statuses.iter().any(|status| takes(&status.addr));
            Err(NotReady(format!("{} does not have the new policy", behind.name)))
        })
    }

    /// Kills the nodes and deletes their folders, their witnesses and the archive in `dir`. Their logs stay.
    pub fn destroy(mut self) -> Result<()> {
        self.nodes.iter_mut().for_each(Process::kill);
        self.nodes.iter_mut().try_for_each(Process::destroy)?;
        Ok(if_there(fs::remove_dir_all(self.dir.join(ARCHIVE)))?)
    }

    fn shards_at_rest(&self) -> Result<Vec<Shard>, NotReady> {
        let statuses = self.statuses();
        let running = self.nodes.iter().filter(|node| node.pid().is_some()).count();
        let joined = statuses
            .iter()
            .filter(|status| status.cluster_config.is_some() && status.known_nodes as usize >= running)
            .count();
        if joined < running {
            return Err(NotReady(format!("{joined} of {running} nodes have joined and met the others")));
        }
        let replicas = statuses.iter().find_map(|it| it.cluster_config).map_or(self.layout.replicas, |it| it.replicas);
        survey::shards_at_rest(&statuses, replicas).map_err(NotReady)
    }

    fn wait<T>(&mut self, timeout: Duration, mut check: impl FnMut(&Cluster) -> Result<T, NotReady>) -> Result<T> {
        let deadline = Instant::now() + timeout;
        loop {
            if let Some(death) = self.nodes.iter_mut().find_map(Process::died) {
                bail!(death);
            }
            match check(self) {
                Err(_) if Instant::now() < deadline => thread::sleep(POLL),
                result => return Ok(result?),
            }
        }
    }
}

/// A local cluster's whole folder may be moved or copied. Its fence stays in the original's archive for as long as that is there, since
/// a restore from an older copy would close that one.
fn adopt_fence(folder: &Path) -> Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let location = archive::Location::Folder(folder.into());
        let archive = archive::Archive::open(location.clone()).await?;
        let place = archive.latest_link().await?.map(|link| PathBuf::from(link.address()));
        if place.is_some_and(|place| place.is_absolute() && place.ends_with(ARCHIVE))
            && !archive.has_given_up_fence().await?
        {
            match archive::Fence::find_original(&archive).await {
                Ok(_) | Err(archive::Error::Fenced(_)) => archive.adopt_copy().await?,
                Err(_) => {
                    // A folder that was only renamed is the fence itself. A copy may predate any lease, and nobody is there to ask.
                    let is_renamed = archive::Fence::find(&archive).await.is_ok();
                    let longest = if is_renamed { Duration::ZERO } else { *wire::LEASES.end() };
                    archive::Fence::recreate(&archive, &Default::default(), longest).await?;
                }
            }
        }
        Ok(())
    })
}

fn authority(dir: &Path) -> Authority {
    Authority(dir.join("credentials"))
}

impl Drop for Cluster {
    fn drop(&mut self) {
        // If this fails, the next start removes it.
        let _ = fs::remove_file(self.dir.join(ANNOUNCEMENT));
    }
}
