//! What is fixed when a local cluster is founded. Its file is also the proof that it has been, so that it never is again.

use std::{
    fs::{self, File},
    io::{self, Write},
    path::Path,
    process::Command,
};

use access::Membership;
use anyhow::{Context, Result, ensure};
use archive::Location;
use serde::{Deserialize, Serialize};
use wire::Addr;

use super::{
    ARCHIVE, Plan, Process, authority,
    ports::{self, Reservation},
};

const FILE: &str = "layout.json";

#[derive(Clone, Serialize, Deserialize)]
pub struct Layout {
    cluster: u64,
    nodes: u16,
    #[serde(default)]
    pub zones: u16,
    pub replicas: u8,
    pub base_port: u16,
    /// With none, a folder beside the nodes' own, wherever those are now.
    archive: Option<String>,
    /// The backup that it is a rehearsal of.
    pub restored_from: Option<String>,
}

impl Layout {
    pub fn read(dir: &Path) -> Result<Option<Layout>> {
        let path = dir.join(FILE);
        let layout = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            text => text.and_then(|text| Ok(serde_json::from_slice::<Layout>(&text)?)),
        };
        layout.with_context(|| format!("cannot read {}", path.display()))?.checked().map(Some)
    }

    pub fn choose(plan: &Plan) -> Result<(Layout, Reservation)> {
        let nodes = u16::try_from(plan.nodes).unwrap_or(u16::MAX);
        let replicas = plan.replicas.min(nodes.try_into().unwrap_or(u8::MAX));
        let archive = plan.archive.as_ref().map(Location::absolute).transpose()?.map(|it| it.to_string());
        let restored_from = plan.restore.as_ref().map(|(backup, _)| backup.to_string());
        let (base_port, reservation) = match plan.base_port {
            Some(base_port) => (base_port, Reservation::default()),
            None => ports::reserve_any(nodes.saturating_mul(2))?,
        };
        let layout =
            Layout { cluster: rand::random(), nodes, zones: plan.zones, replicas, base_port, archive, restored_from }
                .checked()?;
        ports::ensure_free(base_port..base_port + 2 * nodes)?;
        Ok((layout, reservation))
    }

    fn checked(self) -> Result<Layout> {
        ensure!(self.nodes > 0 && self.replicas > 0, "a cluster needs at least one node and one replica");
        ensure!(self.zones <= self.nodes, "{} nodes cannot fill {} zones; give more --nodes", self.nodes, self.zones);
        ensure!(self.base_port > 0, "--base-port cannot be 0");
        let last_port = u32::from(self.base_port) + 2 * u32::from(self.nodes);
        ensure!(last_port < u16::MAX.into(), "the ports would run past 65535; use fewer nodes or a lower --base-port");
        Ok(self)
    }

    pub fn processes(&self, plan: &Plan, dir: &Path, own: &Membership) -> Vec<Process> {
        let scheme = if own.demands_tls() { "https" } else { "http" };
        let port = |i: u16| self.base_port + 2 * (i - 1);
        let addr = |i| format!("127.0.0.1:{}", port(i));
        let memory = crate::memory_bytes().map(|bytes| bytes / u64::from(self.nodes));
        let http_threads = crate::http_threads(crate::cores().div_ceil(self.nodes.into()));
        let process = |i: u16| {
            let (name, http) = (format!("n{i}"), format!("127.0.0.1:{}", port(i) + 1));
            let data = dir.join(&name);
            let mut command = vec![plan.program.display().to_string(), "node".into()];
            let mut flag = |flag: &str, value: String| command.extend([format!("--{flag}"), value]);
            flag("data", data.display().to_string());
            flag("name", name.clone());
            flag("machine", name.clone());
            self.zone(i).into_iter().for_each(|zone| flag("zone", zone));
            flag("listen", addr(i));
            flag("http", http.clone());
            flag("credentials", authority(dir).node().display().to_string());
            flag("archive", self.archive(dir));
            plan.retry_window.iter().for_each(|window| flag("retry-window", format!("{}ms", window.as_millis())));
            if let Some(memory) = memory {
                flag("memory", format!("{memory}B"));
            }
            flag("http-threads", http_threads.to_string());
            flag("cluster", format!("{:016x}", self.cluster));
            (1..=self.nodes).filter(|&seed| seed != i).take(4).for_each(|seed| flag("join", addr(seed)));
            command.extend(plan.drill.then(|| "--drill".into()));
            let mut process = Process::new(
                name,
                self.zone(i),
                Addr::from(&addr(i)[..]),
                format!("{scheme}://{http}"),
                data,
                command,
                own.credentials.clone(),
            );
            process.variables.clone_from(&plan.variables);
            process
        };
        (1..=self.nodes).map(process).collect()
    }

    /// That of the node with this number, counted from 1.
    fn zone(&self, node: u16) -> Option<String> {
        Some(format!("z{}", (node - 1).checked_rem(self.zones)? + 1))
    }

    fn archive(&self, dir: &Path) -> String {
        self.archive.clone().unwrap_or_else(|| dir.join(ARCHIVE).display().to_string())
    }

    pub fn ensure_archive_is(&self, asked: &Location, dir: &Path) -> Result<()> {
        let place = |text: &str| fs::canonicalize(text).unwrap_or_else(|_| text.into());
        let own = self.archive(dir);
        ensure!(
            place(&own) == place(&asked.absolute()?.to_string()),
            "this cluster's archive is {own}, not {asked}; leave out --archive and PENNYRAIL_ARCHIVE, or use a new folder"
        );
        Ok(())
    }

    /// Founds the cluster on the first node's folder.
    pub fn found(&self, plan: &Plan, dir: &Path, nodes: &[Process]) -> Result<()> {
        for node in nodes {
            ensure!(
                fs::read_dir(&node.data).map_or(true, |mut files| files.next().is_none()),
                "{} has been used, but {FILE} is not beside it; put that back, or use an empty folder",
                node.data.display()
            );
            node.remove_witness()?;
        }
        let first = &nodes[0];
        let mut init = Command::new(&first.command[0]);
        init.args(["init", "--no-autoscale", "--name", &first.name, "--machine", &first.name])
            .args(first.zone.iter().flat_map(|zone| ["--zone", zone]))
            .args(["--listen", first.addr.as_str(), "--replicas", &self.replicas.to_string()])
            .args(["--archive", &self.archive(dir)])
            .args(["--cluster", &format!("{:016x}", self.cluster), "--data"])
            .arg(&first.data)
            .args(plan.lease.map(|lease| format!("--lease={}ms", lease.as_millis())))
            .envs(plan.variables.iter().cloned())
            // An earlier version of the program would refuse the flag.
            .env("PENNYRAIL_NO_BACKUPS", "true")
            // A rehearsal may be started in the live ledger's environment.
            .env_remove("PENNYRAIL_FENCE");
        if let Some((backup, from)) = &plan.restore {
            // It shows its own progress, and its own errors.
            init.args(plan.skips_history_check.then_some("--skip-history-check"));
            init.args(["--nodes", &plan.nodes.to_string()]);
            let status = init.args(["--restore", &backup.to_string(), "--from", &from.to_string()]).status()?;
            ensure!(status.success(), "backup {backup} was not restored");
        } else {
            let output = init.output()?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr).trim());
        }
        let mut file = File::create(dir.join(FILE))?;
        file.write_all(&serde_json::to_vec_pretty(self)?)?;
        file.sync_all()?;
        Ok(File::open(dir)?.sync_all()?)
    }
}
