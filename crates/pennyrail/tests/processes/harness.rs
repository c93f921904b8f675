//! A local cluster with one currency and one wallet.

use std::{
    ffi::OsStr,
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use client::{Client, Commit, Credentials, PayError, Unknown, Wait};
use ledger::{AccountId, Currency, Transfer};
use server::{
    drill::Faults,
    local::{Cluster, Plan},
};
use tempfile::TempDir;
use tokio::runtime::Runtime;
use wire::{Grant, Unavailable};

use crate::web::Web;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pennyrail");

/// Generous, since many of these clusters may share two cores.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(60);

pub struct Bench {
    pub cluster: Cluster,
    pub client: Client,
    pub runtime: Runtime,
    pub dir: TempDir,
}

impl Bench {
    pub fn start(nodes: usize) -> Bench {
        Bench::start_with(nodes, false)
    }

    pub fn start_with(nodes: usize, tls: bool) -> Bench {
        let dir = tempfile::tempdir().unwrap();
        let plan = Plan { drill: true, tls, ..Plan::new(PROGRAM, dir.path().into(), nodes) };
        Bench::start_as(&plan, dir)
    }

    /// Its replacement waits for seconds, and not for minutes.
    pub fn start_with_a_short_lease(nodes: usize, tls: bool) -> Bench {
        let (dir, lease) = (tempfile::tempdir().unwrap(), Some(Duration::from_secs(3)));
        Bench::start_as(&Plan { drill: true, tls, lease, ..Plan::new(PROGRAM, dir.path().into(), nodes) }, dir)
    }

    /// A cluster that the last release has founded. Its nodes run this one, and still write the older format.
    pub fn start_before_the_upgrade(nodes: usize) -> Bench {
        Bench::start_founded_with(nodes, &format!("--formats={0}-{0}", wire::Formats::OF_THIS_BUILD.oldest))
    }

    /// Gives `init` these further options.
    pub fn start_founded_with(nodes: usize, options: &str) -> Bench {
        let dir = tempfile::tempdir().unwrap();
        let program = dir.path().join("program");
        let script = format!("#!/bin/sh\n[ $1 = init ] && set -- \"$@\" {options}\nexec '{PROGRAM}' \"$@\"");
        // A file that this process had written might still be open in another test's child, and could not be run.
        let write = r#"printf '%s\n' "$1" > "$0" && chmod +x "$0""#;
        assert!(Command::new("sh").args(["-c", write]).arg(&program).arg(script).status().unwrap().success());
        Bench::start_as(&Plan { drill: true, ..Plan::new(program, dir.path().into(), nodes) }, dir)
    }

    pub fn start_as(plan: &Plan, dir: TempDir) -> Bench {
        let mut cluster = Cluster::start(plan).unwrap();
        cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        let bench = Bench::around(cluster, dir);
        bench.runtime.block_on(async {
            bench.client.issue(currency(), 1_000_000_000.try_into().unwrap()).await.unwrap();
            bench.client.open(wallet(), currency()).await.unwrap();
        });
        bench
    }

    /// One node that takes new transfers in, and keeps trying them in vain: its archive is away, and its budget is spent.
    pub fn start_with_a_full_backlog() -> Bench {
        let mut bench = Bench::start(1);
        let node = &mut bench.cluster.nodes[0];
        node.kill();
        node.command.extend(["--archive-budget".into(), "1000".into()]);
        node.start().unwrap();
        bench.pay(1);
        let faults = Faults { without_archive: true, ..Faults::default() };
        eventually(|| bench.cluster.nodes[0].remote().set_faults(&faults).ok());
        let is_full = Err(PayError::Unknown(Unknown::Unavailable(Unavailable::ArchiveBehind)));
        eventually(|| bench.pay_within(300, Duration::from_secs(1)).iter().all(|it| *it == is_full).then_some(()));
        bench
    }

    /// With TLS. A pass of its door is then as long on any machine.
    pub fn start_with_one_thread_for_callers() -> Bench {
        let mut bench = Bench::start_with(1, true);
        bench.restart_with_one_thread_for_callers();
        bench
    }

    pub fn restart_with_one_thread_for_callers(&mut self) {
        let node = &mut self.cluster.nodes[0];
        node.kill();
        let flag = node.command.iter().position(|word| word == "--http-threads").unwrap();
        node.command[flag + 1] = "1".into();
        node.start().unwrap();
        self.pay(1);
    }

    pub fn await_archive_failure(&self, node: usize) {
        eventually(|| self.cluster.nodes[node].remote().status().ok().filter(|it| it.archive.fails()));
    }

    /// Gives a cluster that serves an admin's client.
    pub fn around(cluster: Cluster, dir: TempDir) -> Bench {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let seeds = cluster.nodes.iter().map(|node| node.addr.clone()).collect();
        let client = runtime.block_on(async { Client::new(seeds, cluster.admin.clone()).with_timeout(TEST_TIMEOUT) });
        Bench { cluster, client, runtime, dir }
    }

    /// Pays the wallet 1, `count` times at once.
    pub fn pay_within(&self, count: usize, timeout: Duration) -> Vec<Result<Commit, PayError>> {
        let transfers: Vec<_> = (0..count).map(|_| top_up()).collect();
        self.runtime.block_on(self.client.with_timeout(timeout).transfer_batch(&transfers, Wait::Settled))
    }

    pub fn pay(&self, count: usize) {
        self.pay_within(count, TEST_TIMEOUT).into_iter().for_each(|outcome| assert!(outcome.unwrap().settled));
    }

    pub fn balance(&self) -> u64 {
        self.runtime.block_on(self.client.account(wallet())).unwrap().unwrap().balance
    }

    /// Waits until no leader misses a voter, so that any one node may go.
    pub fn await_every_replica(&self) {
        eventually(|| {
            let replicas = self.cluster.nodes.iter().flat_map(|node| node.remote().status()).flat_map(|it| it.replicas);
            let leaders = Vec::from_iter(replicas.filter(|replica| replica.role == wire::Role::Leader));
            (!leaders.is_empty() && leaders.iter().all(|leader| leader.missing.is_empty())).then_some(())
        })
    }

    pub fn is_readable(&self) -> bool {
        self.runtime.block_on(self.client.with_timeout(Duration::from_secs(3)).account(wallet())).is_ok()
    }

    /// Starts the first node again under a `ulimit`.
    pub fn limit(&mut self, limit: &str) -> Running {
        let node = &mut self.cluster.nodes[0];
        node.kill();
        let script = format!("ulimit {limit}; exec \"$@\"");
        Running::spawn(Command::new("sh").args(["-c", &script, "sh"]).args(&node.command).stderr(Stdio::piped()))
    }

    /// Makes a token, and also gives its id.
    pub fn token(&self, grant: Grant) -> (Credentials, u64) {
        let (secret, spread) = self.runtime.block_on(self.client.make_token(grant)).unwrap();
        let id = spread.token.fingerprint.id();
        (self.cluster.admin.with_token(secret.reveal()), id)
    }

    /// The nodes' secret in a token's place, as an operator uses it where no majority can check a token.
    pub fn nodes_secret(&self) -> Credentials {
        self.cluster.admin.with_token(&std::fs::read_to_string(self.cluster.authority.node().join("secret")).unwrap())
    }

    pub fn client_with(&self, credentials: &Credentials) -> Client {
        let _inside = self.runtime.enter();
        Client::new(self.client.seeds().to_vec(), credentials.clone()).with_timeout(TEST_TIMEOUT)
    }

    pub fn web(&self, node: usize, credentials: &Credentials) -> Web {
        Web::connect(&self.cluster.nodes[node].http, credentials)
    }

    pub fn http(&self, node: usize, credentials: &Credentials, request: &str, body: &str) -> (u16, serde_json::Value) {
        self.web(node, credentials).send(request, body).expect("the node answers")
    }

    /// Sends an order or a refill with the version that it has just read. If that read fails, it gives the read's answer.
    pub fn order(&self, node: usize, credentials: &Credentials, request: &str, body: &str) -> (u16, serde_json::Value) {
        let subject = request.split_once(' ').unwrap().1.trim_end_matches("/drain").trim_end_matches("/release");
        match self.http(node, credentials, &format!("GET {subject}/version"), "") {
            (200, read) => {
                self.http(node, credentials, &format!("{request}?version={}", read["version"].as_str().unwrap()), body)
            }
            refusal => refusal,
        }
    }

    /// Runs a command as the admin.
    pub fn run(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
        self.run_as(self.cluster.admin.secret().reveal(), args)
    }

    /// Runs a command with the nodes' secret for its token.
    pub fn run_as_nodes(&self, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
        self.run_as(&std::fs::read_to_string(self.cluster.authority.node().join("secret")).unwrap(), args)
    }

    /// Runs `trust` with the nodes' secret, through whichever nodes are up.
    pub fn trust(&self, args: &[&str]) -> Output {
        let nodes = Vec::from_iter(self.cluster.nodes.iter().map(|node| node.addr.as_str())).join(",");
        self.run_as_nodes(["trust", "--timeout=1s", "--node", &nodes].iter().chain(args))
    }

    pub fn run_as(&self, token: &str, args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
        self.command(PROGRAM, token).args(args).output().unwrap()
    }

    /// A program whose environment names this cluster.
    pub fn command(&self, program: &str, token: &str) -> Command {
        let ca = self.cluster.admin.tls().map(|_| ("PENNYRAIL_CA", self.cluster.authority.ca()));
        let mut command = Command::new(program);
        command.env("PENNYRAIL_TOKEN", token).envs(ca);
        command.env("PENNYRAIL_NODE", self.cluster.nodes[0].addr.as_str());
        command
    }

    pub fn leader(&mut self) -> usize {
        let shards = self.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        self.cluster.nodes.iter().position(|node| node.addr == shards[0].leader).unwrap()
    }
}

impl Drop for Bench {
    fn drop(&mut self) {
        self.cluster.nodes.iter().for_each(|node| node.remove_witness().unwrap());
    }
}

/// Killed when dropped.
pub struct Running(pub Child);

impl Running {
    pub fn spawn(command: &mut Command) -> Running {
        Running(command.stdout(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// A new transfer of 1 to the wallet.
pub fn top_up() -> Transfer {
    let (from, amount) = (AccountId::reserve(currency()), 1.try_into().unwrap());
    Transfer { id: client::new_transfer_id(), from, to: wallet(), amount }
}

pub fn currency() -> Currency {
    "PNY".parse().unwrap()
}

pub fn wallet() -> AccountId {
    1001.into()
}

pub fn run(args: impl IntoIterator<Item = impl AsRef<OsStr>>) -> Output {
    Command::new(PROGRAM).args(args).output().unwrap()
}

#[track_caller]
pub fn assert_fails(output: &Output, advice: &str) {
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(advice), "{}: {said}", output.status);
}

#[track_caller]
pub fn eventually<T>(mut check: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + TEST_TIMEOUT;
    loop {
        match check() {
            Some(found) => return found,
            None => assert!(Instant::now() < deadline, "it never happened"),
        }
        thread::sleep(Duration::from_millis(50));
    }
}
