//! A real cluster, started and reached the way an outside script would.

use std::{
    fs,
    path::PathBuf,
    process::{Child, Command, Output, Stdio},
    thread,
    time::{Duration, Instant},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use server::{
    DataFolder, WITNESS_DIR,
    local::{Reservation, reserve_any},
};
use tempfile::TempDir;

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_pennyrail");
pub const NODES: usize = 3;
pub const SUPPLY: u64 = 1_000_000_000;

pub struct Up {
    dir: TempDir,
    pub base_port: u16,
    _ports: Reservation,
    settings: Vec<(&'static str, String)>,
    child: Child,
    /// From `cluster.json`.
    nodes: Vec<Value>,
    pub token: String,
    agent: ureq::Agent,
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub headers: ureq::http::HeaderMap,
    pub body: Value,
}

impl Answer {
    pub fn is_replayed(&self) -> bool {
        self.headers.get("idempotent-replayed").is_some_and(|value| value == "true")
    }

    #[track_caller]
    pub fn assert_problem(&self, status: u16, code: &str) {
        assert_eq!((self.status, &self.body["code"]), (status, &json!(code)), "{self:?}");
        assert_eq!(self.headers["content-type"], "application/problem+json");
        assert_eq!(self.body["status"], status);
        assert!(self.body["detail"].as_str().is_some_and(|detail| !detail.is_empty()));
    }
}

/// Generous, for a slow and busy machine: these tests are about answers, not speed.
#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Option<T>) -> T {
    let started = Instant::now();
    loop {
        if let Some(result) = attempt() {
            return result;
        }
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

/// Makes the first call under a key, and says whether its answer may be marked as replayed. A call is sent again when
/// its leader fails or is slow, and can then find its own outcome. Neither is noticed within 100 ms.
pub fn first_call<T>(call: impl FnOnce() -> T) -> (T, bool) {
    let started = Instant::now();
    (call(), started.elapsed() > Duration::from_millis(100))
}

pub fn new_key() -> String {
    client::new_transfer_id().to_string()
}

impl Up {
    pub fn start(shards: usize) -> Up {
        Up::start_with(shards, Vec::new())
    }

    /// The settings are environment variables for the nodes.
    pub fn start_with(shards: usize, settings: Vec<(&'static str, String)>) -> Up {
        let dir = TempDir::new().unwrap();
        let (base_port, _ports) = reserve_any(10).unwrap();
        let child = spawn(&dir, base_port, shards, &settings);
        let agent = ureq::Agent::config_builder().http_status_as_error(false).proxy(None).build().into();
        let mut up = Up { dir, base_port, _ports, settings, child, nodes: Vec::new(), token: String::new(), agent };
        up.wait_until_serving();
        up
    }

    /// With the currency PNY, and the accounts 1 to `accounts`, which have 100 each.
    pub fn with_accounts(shards: usize, accounts: u64) -> Up {
        let up = Up::start(shards);
        up.says(&format!("currency PNY {SUPPLY}"));
        up.says(&format!("load {accounts} PNY --balance 100"));
        up
    }

    pub fn restart(&mut self, shards: usize) {
        self.stop();
        _ = fs::remove_file(self.dir.path().join("cluster.json"));
        self.child = spawn(&self.dir, self.base_port, shards, &self.settings);
        self.wait_until_serving();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Where a node takes frames.
    pub fn addr(&self, node: usize) -> &str {
        self.nodes[node]["addr"].as_str().unwrap()
    }

    pub fn url(&self, node: usize) -> &str {
        self.nodes[node]["http"].as_str().unwrap()
    }

    pub fn signal(&self, node: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.nodes[node]["pid"].as_i64().unwrap() as i32).unwrap(), signal).unwrap();
    }

    /// Gives `call` the first shard's leader, and pauses the other nodes for a while. So the leader logs a write and
    /// steps down, and the next attempt finds the outcome of the first.
    pub fn while_its_leader_is_alone<T: Send>(&self, call: impl FnOnce(usize) -> T + Send) -> T {
        let leader = eventually("the shard has a leader", || {
            self.get("/v1/shards").body["shards"][0]["leader"].as_str()?[1..].parse::<usize>().ok()
        }) - 1;
        let signal_followers = |signal| (0..NODES).filter(|&it| it != leader).for_each(|it| self.signal(it, signal));
        signal_followers(Signal::STOP);
        thread::scope(|scope| {
            let call = scope.spawn(|| call(leader));
            thread::sleep(Duration::from_millis(1500));
            signal_followers(Signal::CONT);
            call.join().unwrap()
        })
    }

    pub fn request(&self, node: usize, method: &str, path: &str, key: Option<&str>, body: &str) -> Answer {
        let url = format!("{}{path}", self.url(node));
        let mut request = ureq::http::Request::builder().method(method).uri(url);
        request = request.header("Authorization", format!("Bearer {}", self.token));
        if let Some(key) = key {
            request = request.header("Idempotency-Key", key);
        }
        let (head, mut body) = self.agent.run(request.body(body).unwrap()).unwrap().into_parts();
        let body = match head.status.as_u16() {
            204 => Value::Null,
            _ => serde_json::from_slice(&body.read_to_vec().unwrap()).expect("every answer is JSON"),
        };
        Answer { status: head.status.as_u16(), headers: head.headers, body }
    }

    /// Asks any node.
    pub fn send(&self, method: &str, path: &str, body: Value) -> Answer {
        self.request(rand::random_range(0..NODES), method, path, None, &body.to_string())
    }

    pub fn get(&self, path: &str) -> Answer {
        self.request(rand::random_range(0..NODES), "GET", path, None, "")
    }

    pub fn pay(&self, key: &str, from: impl ToString, to: impl ToString, amount: u64) -> Answer {
        let body = json!({ "from": from.to_string(), "to": to.to_string(), "amount": amount });
        self.request(rand::random_range(0..NODES), "POST", "/v1/transfers", Some(key), &body.to_string())
    }

    pub fn balance(&self, account: u64) -> u64 {
        let answer = self.get(&format!("/v1/accounts/{account}"));
        answer.body["balance"].as_u64().unwrap_or_else(|| panic!("{answer:?}"))
    }

    /// Splits or merges, once the shards are free to, and waits until every node lists `prefixes`.
    pub fn reshape(&self, how: &str, prefix: &str, prefixes: &[&str]) {
        let begin = || self.send("POST", &format!("/v1/shards/{how}"), json!({ "prefix": prefix }));
        eventually("the handoff begins", || (begin().status == 202).then_some(()));
        self.wait_for_shards(prefixes);
    }

    /// Also requires that every list on the way tiles the key space.
    pub fn wait_for_shards(&self, prefixes: &[&str]) {
        for node in 0..NODES {
            eventually(&format!("the shards are {prefixes:?}"), || {
                let answer = self.request(node, "GET", "/v1/shards", None, "");
                let shards = answer.body["shards"].as_array().unwrap_or_else(|| panic!("{answer:?}"));
                let listed: Vec<&str> = shards.iter().map(|shard| shard["prefix"].as_str().unwrap()).collect();
                assert_eq!(listed.iter().map(|prefix| 1 << (16 - prefix.len())).sum::<u32>(), 1 << 16, "{listed:?}");
                assert!(listed.is_sorted_by(|one, next| one < next && !next.starts_with(one)), "{listed:?}");
                (listed == prefixes).then_some(())
            });
        }
    }

    pub fn run(&self, words: &str) -> Output {
        self.command(words).output().unwrap()
    }

    pub fn command(&self, words: &str) -> Command {
        let mut command = Command::new(PROGRAM);
        command.args(words.split(' ')).env("PENNYRAIL_NODE", self.addr(0)).env("PENNYRAIL_TOKEN", &self.token);
        command
    }

    pub fn credentials(&self) -> client::Credentials {
        client::Credentials::new(&self.token)
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn says(&self, words: &str) -> String {
        let output = self.run(words);
        assert!(output.status.success(), "{words}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// Runs the first command under a key. The "already" of one that may have been sent twice is left out.
    #[track_caller]
    pub fn says_first(&self, words: &str) -> String {
        let (said, may_be_replayed) = first_call(|| self.says(words));
        said.strip_prefix("already ").filter(|_| may_be_replayed).unwrap_or(&said).into()
    }

    fn wait_until_serving(&mut self) {
        let cluster: Value = eventually("cluster.json is written", || {
            assert_eq!(self.child.try_wait().unwrap(), None, "`up` has stopped");
            serde_json::from_slice(&fs::read(self.dir.path().join("cluster.json")).ok()?).ok()
        });
        self.nodes = cluster["nodes"].as_array().unwrap().clone();
        self.token = cluster["token"].as_str().unwrap().into();
    }

    fn stop(&mut self) {
        if let Ok(None) = self.child.try_wait() {
            _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
            _ = self.child.wait();
        }
    }
}

impl Drop for Up {
    fn drop(&mut self) {
        self.stop();
        for (node, port) in (1..=NODES).zip((self.base_port..).step_by(2)) {
            let (data, addr) = (self.dir.path().join(format!("n{node}")), format!("127.0.0.1:{port}"));
            // Shown only if the test has failed.
            println!("--- {}\n{}", data.display(), fs::read_to_string(data.with_extension("log")).unwrap_or_default());
            // Leaves no witness behind.
            _ = DataFolder::lock(&data, WITNESS_DIR.as_ref())
                .and_then(|folder| folder.lose_power(&addr.as_str().into()));
        }
    }
}

fn spawn(dir: &TempDir, base_port: u16, shards: usize, settings: &[(&str, String)]) -> Child {
    let words = format!("up --no-autoscale --nodes {NODES} --shards {shards} --base-port {base_port} --data");
    Command::new(PROGRAM)
        .args(words.split(' '))
        .arg(dir.path())
        .envs(settings.iter().cloned())
        .stdout(Stdio::null())
        .spawn()
        .unwrap()
}
