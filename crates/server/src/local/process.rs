//! One node of a local cluster, and what can be done to it from outside.

use std::{
    fs::{self, File},
    os::unix::process::CommandExt,
    path::{Path, PathBuf},
    process::{Child, Command, Stdio},
    sync::RwLock,
};

use access::Credentials;
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use wire::{Addr, Secret};

use crate::{
    DataFolder, WITNESS_DIR,
    drill::Remote,
    storage::data_folder::{if_there, witness_path},
};

/// A child shares this process's open files until it runs its program, and with them their locks. So none is started while
/// this process holds a node's folder, or that node could find it in use.
static FOLDERS: RwLock<()> = RwLock::new(());

/// How a node is given its [pass](access::Membership::pass).
pub const PASS_VARIABLE: &str = "PENNYRAIL_PASS";

pub struct Process {
    pub name: String,
    pub zone: Option<String>,
    pub addr: Addr,
    /// Like `http://127.0.0.1:7101`.
    pub http: String,
    pub data: PathBuf,
    /// Where its output goes.
    pub log: PathBuf,
    /// Starts it, program first.
    pub command: Vec<String>,
    /// Added to its environment.
    pub variables: Vec<(String, String)>,
    /// The node's own, which nobody can revoke.
    credentials: Credentials,
    /// Each start has a new one.
    pass: Secret,
    child: Option<Child>,
}

impl Process {
    pub(super) fn new(
        name: String,
        zone: Option<String>,
        addr: Addr,
        http: String,
        data: PathBuf,
        command: Vec<String>,
        credentials: Credentials,
    ) -> Process {
        let (log, variables) = (data.with_extension("log"), Vec::new());
        Process {
            name,
            zone,
            addr,
            http,
            log,
            data,
            command,
            variables,
            credentials,
            pass: Secret::default(),
            child: None,
        }
    }

    /// An empty node like this one and in its zone, which listens on `port` and the next, and has not been started.
    pub fn successor(&self, name: String, port: u16, seeds: &[Addr]) -> Process {
        let (addr, http) = (format!("127.0.0.1:{port}"), format!("127.0.0.1:{}", port + 1));
        let (data, mut command) = (self.data.with_file_name(&name), self.command.clone());
        for at in 1..command.len() {
            command[at] = match command[at - 1].as_str() {
                "--data" => data.display().to_string(),
                "--name" | "--machine" => name.clone(),
                "--listen" => addr.clone(),
                "--http" => http.clone(),
                _ => continue,
            };
        }
        command.extend(seeds.iter().flat_map(|seed| ["--join".into(), seed.to_string()]));
        let url = format!("{}://{http}", if self.credentials.tls().is_some() { "https" } else { "http" });
        let mut successor =
            Process::new(name, self.zone.clone(), Addr::from(&*addr), url, data, command, self.credentials.clone());
        successor.variables.clone_from(&self.variables);
        successor
    }

    /// `pennyrail leave` for this node.
    pub fn leave_command(&self) -> Command {
        let mut command = Command::new(&self.command[0]);
        command.args(["leave", "--data"]).arg(&self.data);
        command
    }

    /// None once it has been killed, or seen to have died.
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// It signs in with the first token's rights, until this run of the node ends.
    pub fn dashboard_link(&self) -> String {
        format!("{}/#pass={}", self.http, self.pass.reveal())
    }

    pub fn remote(&self) -> Remote {
        Remote::new(&self.http, self.credentials.clone())
    }

    /// Starts it unless it is running, and does not wait for it to serve.
    pub fn start(&mut self) -> Result<()> {
        let _none_held = FOLDERS.write();
        if self.child.is_none() {
            let log = File::options().create(true).append(true).open(&self.log)?;
            let mut command = Command::new(&self.command[0]);
            // The pipe closes when this process ends, and the node then stops. In a process group of its own, a node
            // that is paused at that moment gets SIGHUP instead.
            command.args(&self.command[1..]).arg("--stop-with-stdin").stdin(Stdio::piped()).process_group(0);
            // It names the nodes' certificate, and so does a token that is made with it.
            self.pass = self.credentials.new_secret();
            command.envs(self.variables.iter().cloned()).env(PASS_VARIABLE, self.pass.reveal());
            let child = command.stdout(log.try_clone()?).stderr(log).spawn();
            self.child = Some(child.with_context(|| format!("cannot start {}", self.command[0]))?);
        }
        Ok(())
    }

    /// SIGKILL. It is gone when this returns.
    pub fn kill(&mut self) {
        if let Some(mut child) = self.child.take() {
            // Either can fail only if it has gone already.
            let _ = child.kill();
            let _ = child.wait();
        }
    }

    /// SIGTERM. It has gone when this returns, and says whether it went cleanly.
    pub fn stop(&mut self) -> Result<bool> {
        self.signal(Signal::TERM)?;
        let Some(mut child) = self.child.take() else { return Ok(true) };
        // Waiting would close the pipe first, which ends the node at once.
        let _pipe = child.stdin.take();
        Ok(child.wait()?.success())
    }

    pub fn pause(&self) -> Result<()> {
        self.signal(Signal::STOP)
    }

    pub fn resume(&self) -> Result<()> {
        self.signal(Signal::CONT)
    }

    /// Kills it, and loses what a machine loses with its power: unsynced writes and the witness.
    pub fn lose_power(&mut self) -> Result<()> {
        self.kill();
        let _held = FOLDERS.read();
        let folder = DataFolder::lock(&self.data, Path::new(WITNESS_DIR))?;
        folder.lose_power(&self.addr)
    }

    /// Kills it, and deletes its folder. The witness stays, as it would.
    pub fn wipe(&mut self) -> Result<()> {
        self.kill();
        Ok(if_there(fs::remove_dir_all(&self.data))?)
    }

    /// If it has stopped by itself since the last call: how, and its last words.
    pub fn died(&mut self) -> Option<String> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let last_words = log.lines().next_back().filter(|_| status.code().is_some());
        let last_words = last_words.map_or(String::new(), |line| format!(": {}", line.trim_start_matches("error: ")));
        Some(format!("{} stopped ({status}; its log is {}){last_words}", self.name, self.log.display()))
    }

    pub fn remove_witness(&self) -> Result<()> {
        Ok(if_there(fs::remove_file(witness_path(&self.data, &self.addr, Path::new(WITNESS_DIR))))?)
    }

    pub(super) fn destroy(&mut self) -> Result<()> {
        self.wipe()?;
        self.remove_witness()
    }

    fn signal(&self, signal: Signal) -> Result<()> {
        Ok(self.child.as_ref().map_or(Ok(()), |child| kill_process(Pid::from_child(child), signal))?)
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}
