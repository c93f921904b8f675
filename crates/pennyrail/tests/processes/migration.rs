//! Whole clusters that the program of each format has left, killed in the middle of two splits, and started by this one.

use std::{
    env, fs,
    net::TcpListener,
    path::{Path, PathBuf},
    process::{Command, Output, Stdio},
    thread,
};

use access::{Authority, Credentials, Membership};
use serde_json::Value;
use server::{drill::Remote, local::ask};
use tempfile::TempDir;
use wire::{AdminOp, Answer, Failpoint, Format, Formats, Intent, NodeStatus, Op, Stage};

use crate::{
    backups::said,
    harness::{PROGRAM, Running, assert_fails, eventually},
    samples::{ACCOUNTS, ADVICE, NEWEST, formats, leave_every_record, sample, statements},
    web::Web,
};

/// The last is drained.
const NODES: [u8; 4] = [1, 2, 3, 4];

/// Rosters name addresses, so the cluster of each format has loopback addresses of its own.
struct Site {
    running: Vec<Running>,
    program: PathBuf,
    format: Format,
    dir: TempDir,
    /// Keeps another run of the tests off those addresses.
    _lock: TcpListener,
}

impl Site {
    fn new(program: PathBuf, format: Format) -> Site {
        let _lock = eventually(|| TcpListener::bind(format!("127.143.{format}.1:17099")).ok());
        Site { running: Vec::new(), program, format, dir: tempfile::tempdir().unwrap(), _lock }
    }

    fn addr(&self, node: u8) -> String {
        format!("127.143.{}.{node}:17100", self.format)
    }

    fn http(&self, node: u8) -> String {
        format!("127.143.{}.{node}:17101", self.format)
    }

    fn authority(&self) -> Authority {
        Authority(self.dir.path().join("keys"))
    }

    fn own(&self) -> Credentials {
        Membership::read(&self.authority().node()).unwrap().credentials
    }

    fn command(&self, words: &str) -> Command {
        let mut command = Command::new(&self.program);
        command.current_dir(&self.dir).args(words.split(' '));
        command
    }

    fn place(&self, node: u8) -> String {
        let addr = self.addr(node);
        format!("--data n{node} --name n{node} --machine n{node} --listen {addr} --archive archive --witness-dir .")
    }

    /// Returns once the node answers.
    fn start(&mut self, node: u8) -> NodeStatus {
        let (place, http, seed) = (self.place(node), self.http(node), self.addr(1));
        let words =
            format!("node {place} --http {http} --join {seed} --credentials keys/node --drill --stop-with-stdin");
        self.running.push(Running::spawn(self.command(&words).stdin(Stdio::piped()).stderr(Stdio::null())));
        eventually(|| self.status(node))
    }

    fn status(&self, node: u8) -> Option<NodeStatus> {
        let answer = ask(&self.addr(node).as_str().into(), &self.own(), Op::Admin(AdminOp::Status));
        if let Ok(Answer::Status(status)) = answer { Some(*status) } else { None }
    }

    fn run_as(&self, token: &str, words: &str) -> Output {
        self.command(words).env("PENNYRAIL_TOKEN", token).env("PENNYRAIL_NODE", self.addr(1)).output().unwrap()
    }

    fn run(&self, words: &str) -> Output {
        self.run_as(self.authority().admin().unwrap().secret().reveal(), words)
    }

    #[track_caller]
    fn insist(&self, words: &str) -> String {
        said(eventually(|| Some(self.run(words)).filter(|output| output.status.success())))
    }

    fn statements(&self) -> String {
        statements(Web::connect(&format!("http://{}", self.http(1)), &self.authority().admin().unwrap()))
    }

    fn tar(&self, action: &str, sample: &Path, members: &[&str]) {
        let mut tar = Command::new("tar");
        tar.arg(action).arg(sample.join("cluster.tar.gz")).args(members);
        assert!(tar.current_dir(&self.dir).status().unwrap().success());
    }
}

#[test]
#[ignore = "long"]
fn the_killed_cluster_of_every_earlier_format_starts_whole_and_can_be_upgraded() {
    thread::scope(|scope| {
        for format in formats().filter(|&format| format < NEWEST) {
            thread::Builder::new()
                .name(format!("format {format}"))
                .spawn_scoped(scope, move || revive(format, &sample(format)))
                .unwrap();
        }
    });
}

#[test]
#[ignore = "long"]
fn a_killed_cluster_of_this_build_starts_whole() {
    let sample = tempfile::tempdir().unwrap();
    leave(Site::new(PROGRAM.into(), NEWEST), sample.path());
    revive(NEWEST, sample.path());
}

fn revive(format: Format, sample: &Path) {
    let (mut site, raised) = (Site::new(PROGRAM.into(), format), format.max(Formats::OF_THIS_BUILD.oldest));
    site.tar("-xzof", sample, &[]);
    if format >= Format::V4 {
        said(site.run("fence --archive archive --move-to archive --old-place-gone --longest-lease=15min"));
    }
    // The first node is killed as soon as it has raised its folder.
    site.start(1);
    site.running.clear();
    NODES.into_iter().for_each(|node| assert_eq!(site.start(node).format, raised));
    let noted = |name: &str| fs::read_to_string(site.dir.path().join(name)).unwrap();

    site.insist("audit");
    said(site.run(&noted("payment")));
    assert_eq!(site.statements(), fs::read_to_string(sample.join("cluster.txt")).unwrap(), "{ADVICE}");
    assert_fails(&site.run("pay 1003 1001 1"), "frozen");
    said(site.run_as(&noted("kept-token"), "balance 1001"));
    assert_fails(&site.run_as(&noted("revoked-token"), "balance 1001"), "token");
    assert_eq!(site.status(2).unwrap().policy.min_nodes, 7);
    let Ok(Answer::NodeRecords(records)) =
        ask(&site.addr(2).as_str().into(), &site.own(), Op::Admin(AdminOp::NodeRecords))
    else {
        panic!("n2 gives no records of nodes")
    };
    assert!(
        records.len() == NODES.len() && records.iter().all(|it| (it.intent == Intent::Drain) == (&*it.name == "n4"))
    );

    assert_eq!(site.insist("upgrade"), format!("the cluster writes format {NEWEST}\n"));
    ACCOUNTS.iter().for_each(|account| _ = said(site.run(&format!("pay reserve:PNY {account} 1"))));
    site.insist("audit");
}

/// `SAMPLE_PROGRAM` names another build to write it, which then writes the sample of its own newest format.
#[test]
#[ignore = "it is part of `cargo samples`"]
fn by_hand_write_samples_of_a_killed_cluster() {
    let program = env::var_os("SAMPLE_PROGRAM").map_or(PROGRAM.into(), PathBuf::from);
    let version = said(Command::new(&program).arg("--version").output().unwrap());
    let newest = version.lines().find(|line| line.starts_with("wire")).and_then(|line| line.rsplit(' ').next());
    let format = Format(newest.unwrap().parse().unwrap());
    leave(Site::new(program, format), &sample(format));
}

fn leave(mut site: Site, sample: &Path) {
    site.authority().make_secrets().unwrap();
    said(site.command(&format!("init --no-autoscale {}", site.place(1))).output().unwrap());
    NODES.into_iter().for_each(|node| _ = site.start(node));
    let note = |name: &str, text: &str| fs::write(site.dir.path().join(name), text).unwrap();

    ["currency PNY 1000000", "drain n4", "policy --min-nodes 7", "split "].iter().for_each(|it| _ = site.insist(it));
    leave_every_record(|words| site.run(words));
    let payment = format!("pay 1001 1002 7 --key {}", said(site.run("key")).trim());
    note("payment", &payment);
    [&payment, "freeze 1003", "backup"].iter().for_each(|it| _ = site.insist(it));
    let [_, revoked] = ["kept-token", "revoked-token"].map(|name| {
        let made: Value = serde_json::from_str(&site.insist("token create gate --scopes read --json")).unwrap();
        note(name, made["token"].as_str().unwrap());
        made["id"].as_str().unwrap().to_owned()
    });
    site.insist(&format!("token revoke {revoked}"));
    let statements = site.statements();

    let stalls = [("0", Stage::Copying), ("1", Stage::Sealed)];
    let failpoints = stalls.map(|(prefix, stage)| Failpoint { prefix: prefix.parse().unwrap(), stage });
    NODES.into_iter().for_each(|node| Remote::new(&site.http(node), site.own()).set_holds(&failpoints).unwrap());
    for (prefix, stage) in stalls {
        site.insist(&format!("split {prefix}"));
        eventually(|| site.status(1)?.replicas.iter().find_map(|it| it.handoff.filter(|it| it.1 == stage)));
    }
    site.running.clear();
    fs::create_dir_all(sample).unwrap();
    fs::write(sample.join("cluster.txt"), statements).unwrap();
    site.tar("-czf", sample, &["n1", "n2", "n3", "n4", "archive", "keys", "payment", "kept-token", "revoked-token"]);
}
