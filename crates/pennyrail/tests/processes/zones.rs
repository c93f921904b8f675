//! Clusters in three zones, as an operator sees them.

use std::{
    collections::BTreeSet,
    thread,
    time::{Duration, Instant},
};

use serde_json::{Value, json};
use server::{
    drill::{Faults, Nodes},
    local::Plan,
};

use crate::{
    harness::{Bench, PROGRAM, eventually},
    status::expect,
};

pub fn start(nodes: usize) -> Bench {
    let dir = tempfile::tempdir().unwrap();
    Bench::start_as(&Plan { zones: 3, drill: true, ..Plan::new(PROGRAM, dir.path().into(), nodes) }, dir)
}

fn column(rows: &Value, name: &str) -> Value {
    rows.as_array().unwrap().iter().map(|row| row[name].clone()).collect()
}

pub fn ask(bench: &Bench, command: &str) -> Value {
    serde_json::from_slice(&bench.run([command, "--json"]).stdout).unwrap()
}

#[test]
#[ignore = "long"]
fn a_shard_splits_while_a_zone_is_out_and_status_says_what_a_second_loss_would_stop() {
    let mut bench = start(6);
    assert_eq!(column(&ask(&bench, "nodes")["nodes"], "zone"), json!(["z1", "z2", "z3", "z1", "z2", "z3"]));
    assert_eq!(column(&expect(&bench, &[])["zones"], "loss_stops_keys"), json!([0.0, 0.0, 0.0]));

    [1, 4].into_iter().for_each(|node| bench.cluster.nodes[node].kill());
    let ill = ["zone_out", "node_dead", "short_of_replicas"];
    expect(&bench, &ill);
    assert!(bench.run(["split", ""]).status.success());
    bench.pay(10);
    eventually(|| (column(&expect(&bench, &ill)["zones"], "loss_stops_shards") == json!([2, 0, 2])).then_some(()));

    [1, 4].into_iter().for_each(|node| bench.cluster.nodes[node].start().unwrap());
    eventually(|| (column(&expect(&bench, &[])["zones"], "replicas") == json!([2, 2, 2])).then_some(()));
}

#[test]
fn status_says_that_the_last_zone_has_the_last_copy() {
    let mut bench = start(3);
    expect(&bench, &[]);
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let status = || String::from_utf8(bench.run_as(bench.nodes_secret().secret().reveal(), ["status"]).stdout).unwrap();
    let status =
        eventually(|| Some(status()).filter(|it| it.contains("z2: 0 of 1 up") && it.contains("z3: 0 of 1 up")));
    assert!(status.contains("the last copy of 1 shard") && !status.contains("would stop nothing"), "{status}");
}

/// Bug 800.
#[test]
#[ignore = "long"]
fn without_the_archive_no_node_is_ready_and_any_zones_loss_would_stop_every_key() {
    let bench = start(3);
    let (place, away) = (bench.dir.path().join("archive"), bench.dir.path().join("away"));
    for (from, to, stopped, code) in [(&place, &away, 1.0, 503), (&away, &place, 0.0, 200)] {
        std::fs::rename(from, to).unwrap();
        let keys = || column(&ask(&bench, "status")["zones"], "loss_stops_keys");
        eventually(|| (keys() == json!([stopped, stopped, stopped])).then_some(()));
        eventually(|| (bench.http(0, &bench.cluster.admin, "GET /readyz", "").0 == code).then_some(()));
    }
}

#[test]
#[ignore = "long"]
fn the_fleet_keeps_a_spare_in_each_zone() {
    let mut bench = start(9);
    assert_eq!(ask(&bench, "fleet")["wanted"], 6);
    for name in ask(&bench, "fleet")["release"].as_array().unwrap() {
        assert!(bench.run(["release", name.as_str().unwrap()]).status.success());
        bench.cluster.nodes.iter_mut().filter(|node| node.name == *name).for_each(|node| node.kill());
    }
    eventually(|| (column(&ask(&bench, "status")["zones"], "nodes") == json!([2, 2, 2])).then_some(()));

    let in_z2 = || [1, 4, 7].into_iter();
    let [on, off] =
        [true, false].map(|runs| in_z2().find(|&it| bench.cluster.nodes[it].pid().is_some() == runs).unwrap());
    bench.cluster.nodes[on].kill();
    eventually(|| (ask(&bench, "fleet")["start"] == json!([bench.cluster.nodes[off].name])).then_some(()));
}

/// One of the two nodes holds a replica, and the other none.
#[test]
#[ignore = "long"]
fn a_zone_that_is_cut_off_soon_sends_its_http_callers_away() {
    let bench = start(6);
    let addrs = |nodes: &[usize]| BTreeSet::from_iter(nodes.iter().map(|&node| bench.cluster.nodes[node].addr.clone()));
    let (own_zone, others) = (addrs(&[0, 3]).into(), Nodes::These(addrs(&[1, 2, 4, 5])));
    let faults = Faults { mute_to: others.clone(), deaf_to: others, own_zone, ..Faults::default() };
    let read = |node| bench.http(node, &bench.cluster.admin, "GET /v1/accounts/reserve:PNY", "").0;
    let connect =
        |node: usize| std::net::TcpStream::connect(&bench.cluster.nodes[node].http["http://".len()..]).unwrap();
    let _callers = [0, 3].map(connect);
    assert_eq!([0, 3].map(read), [200, 200]);
    thread::sleep(Duration::from_secs(2));

    [0, 3].into_iter().for_each(|node| bench.cluster.nodes[node].remote().set_faults(&faults).unwrap());
    let cut = Instant::now();
    assert_eq!([0, 3].map(read), [503, 503]);
    assert!(cut.elapsed() < Duration::from_secs(2), "{:?}", cut.elapsed());

    // A drill's faults do not cut the connections of the handlers below.
    [1, 2, 4, 5].into_iter().for_each(|node| bench.cluster.nodes[node].pause().unwrap());
    let look_up = format!("GET /v1/accounts/1/transfers/{}", client::new_transfer_id());
    for (request, body) in [
        ("PATCH /v1/accounts/1", r#"{"frozen": true, "version": 0}"#),
        ("POST /v1/accounts/1/close", r#"{"sweep_to": "2"}"#),
        (&look_up, ""),
        ("GET /v1/changes?cursor=now", ""),
        ("GET /v1/audit", ""),
        ("GET /v1/tokens", ""),
    ] {
        let (mut web, began) = (bench.web(0, &bench.cluster.admin), Instant::now());
        let (status, _) = web.send(request, body).unwrap();
        assert!(began.elapsed() < Duration::from_secs(1), "{request} took {:?}", began.elapsed());
        assert_eq!((status, web.retry_after, web.is_ended), (503, Some(0), true), "{request}");
    }
    assert_eq!(bench.http(0, &bench.cluster.admin, "GET /healthz", "").0, 200);
}

#[test]
#[ignore = "long"]
fn status_warns_of_four_replicas_in_three_zones() {
    let dir = tempfile::tempdir().unwrap();
    let bench = Bench::start_as(&Plan { zones: 3, replicas: 4, ..Plan::new(PROGRAM, dir.path().into(), 4) }, dir);
    expect(&bench, &["replicas_unfit_for_zones"]);
    assert!(bench.run(["policy", "--replicas", "3"]).status.success());
    expect(&bench, &[]);
}
