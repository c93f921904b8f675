//! `pennyrail up`, as a script would use it.

use std::{
    fs,
    io::{BufRead, BufReader},
    net::{TcpListener, TcpStream},
    path::Path,
    process::{Command, Stdio},
};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use server::{
    DataFolder,
    local::{Plan, reserve_any},
};

use crate::{
    backups::said,
    harness::{Bench, PROGRAM, Running, assert_fails, eventually, run},
};

/// Each node's entry gets the token too.
fn up(dir: &Path, args: &[&str]) -> (Running, Vec<Value>) {
    let mut up = Running::spawn(Command::new(PROGRAM).args(["up", "--data"]).arg(dir).args(args));
    let text = eventually(|| {
        assert_eq!(up.0.try_wait().unwrap(), None);
        fs::read(dir.join("cluster.json")).ok()
    });
    let cluster: Value = serde_json::from_slice(&text).unwrap();
    let mut nodes = cluster["nodes"].as_array().unwrap().clone();
    nodes.iter_mut().for_each(|node| node["token"] = cluster["token"].clone());
    (up, nodes)
}

fn token(node: &Value) -> &str {
    node["token"].as_str().unwrap()
}

fn url(node: &Value, path: &str) -> String {
    format!("{}{path}", node["http"].as_str().unwrap())
}

fn get(node: &Value, path: &str) -> Result<Value, ureq::Error> {
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    agent.get(url(node, path)).header("Authorization", format!("Bearer {}", token(node))).call()?.body_mut().read_json()
}

fn is_listening(node: &Value) -> bool {
    TcpStream::connect(node["addr"].as_str().unwrap()).is_ok()
}

#[test]
#[ignore = "long"]
fn it_starts_stops_and_starts_again_without_its_first_folder() {
    let dir = tempfile::tempdir().unwrap();
    let (base_port, _ports) = reserve_any(8).unwrap();
    let base_port = base_port.to_string();
    let (mut first, nodes) =
        up(dir.path(), &["--nodes", "4", "--shards", "3", "--no-autoscale", "--base-port", &base_port]);
    let issue = ["currency", "PNY", "500", "--json", "--node", nodes[1]["addr"].as_str().unwrap()];
    assert_fails(&run(issue), "PENNYRAIL_TOKEN");
    let opened = Command::new(PROGRAM).args(issue).env("PENNYRAIL_TOKEN", token(&nodes[1])).output().unwrap();
    let currency: Value = serde_json::from_slice(&opened.stdout).unwrap();
    let reserve = format!("/v1/accounts/{}", currency["reserve"].as_str().unwrap());
    assert_eq!(get(&nodes[2], "/v1/shards").unwrap()["shards"].as_array().unwrap().len(), 3);
    assert!(matches!(get(&nodes[0], "/drill/status"), Err(ureq::Error::StatusCode(404))));
    assert_fails(&run(["up", "--data", dir.path().to_str().unwrap()]), "is in use by another process");

    kill_process(Pid::from_raw(nodes[3]["pid"].as_i64().unwrap() as i32).unwrap(), Signal::KILL).unwrap();
    eventually(|| DataFolder::lock(Path::new(nodes[3]["data"].as_str().unwrap()), dir.path()).ok());
    let command: Vec<String> = serde_json::from_value(nodes[3]["command"].clone()).unwrap();
    let by_hand = Running::spawn(Command::new(&command[0]).args(&command[1..]).stdin(Stdio::null()));
    assert_eq!(eventually(|| get(&nodes[3], &reserve).ok())["balance"], json!(500));
    drop(by_hand);

    kill_process(Pid::from_child(&first.0), Signal::TERM).unwrap();
    assert!(first.0.wait().unwrap().success() && !nodes.iter().any(is_listening));

    fs::remove_dir_all(dir.path().join("n1")).unwrap();
    let (second, nodes) = up(dir.path(), &[]);
    assert_eq!(get(&nodes[0], &reserve).unwrap()["balance"], json!(500));

    drop(second);
    for node in nodes {
        let data = Path::new(node["data"].as_str().unwrap());
        eventually(|| DataFolder::lock(data, Path::new(server::WITNESS_DIR)).ok())
            .lose_power(&node["addr"].as_str().unwrap().into())
            .unwrap();
    }
}

#[test]
fn a_port_in_use_founds_nothing() {
    let (dir, (base_port, _ports)) = (tempfile::tempdir().unwrap(), reserve_any(6).unwrap());
    let _taken = TcpListener::bind(("127.0.0.1", base_port + 3)).unwrap();
    let output = run(["up", "--data", dir.path().to_str().unwrap(), "--base-port", &base_port.to_string()]);
    assert_fails(&output, "choose another --base-port");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);
}

/// Bug 2220.
#[test]
fn a_token_that_is_made_with_the_dashboards_pass_is_shown_only_over_tls() {
    let dir = tempfile::tempdir().unwrap();
    let bench = Bench::start_as(&Plan { tls_among_nodes: true, ..Plan::new(PROGRAM, dir.path().into(), 1) }, dir);
    let link = bench.cluster.nodes[0].dashboard_link();
    let mut command = bench.command(PROGRAM, link.split_once("#pass=").unwrap().1);
    let token =
        said(command.env_remove("PENNYRAIL_CA").args(["token", "create", "till", "--scopes=read"]).output().unwrap());
    assert!(client::Credentials::new(token.trim()).tls().is_some(), "the token would be sent in the clear");
}

/// Bug 2220.
#[test]
fn it_prints_no_plain_url_for_callers() {
    let (dir, (port, _ports)) = (tempfile::tempdir().unwrap(), reserve_any(2).unwrap());
    let mut up = Command::new(PROGRAM);
    up.args(["up", "--nodes=1", &format!("--base-port={port}"), "--data"]).arg(dir.path());
    let mut up = Running(up.stdout(Stdio::piped()).spawn().unwrap());
    let line = BufReader::new(up.0.stdout.as_mut().unwrap()).lines().next().unwrap().unwrap();
    assert!(line.ends_with(&format!(" https://127.0.0.1:{}", port + 1)), "{line}");
}
