//! Draining, removing and restarting nodes while payments go on.

use std::{
    io::{Read, Write},
    net::TcpStream,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};

use client::{NodeState, Wait};
use ledger::{AccountId, Transfer};
use serde_json::{Value, json};
use server::{
    drill::{Faults, Nodes},
    local::ask,
};
use wire::{Addr, AdminOp, Intent, Op, Policy};

use crate::harness::{Bench, TEST_TIMEOUT, assert_fails, currency, eventually, wallet};

/// Runs `work` while payments are made, each of which must settle at its first call.
fn under_load(bench: &mut Bench, work: impl FnOnce(&mut Bench)) {
    let (before, is_done) = (bench.balance(), AtomicBool::new(false));
    let (client, runtime) = (bench.client.with_timeout(Duration::from_secs(5)), bench.runtime.handle().clone());
    let (from, amount) = (AccountId::reserve(currency()), 1.try_into().unwrap());
    let pay = || {
        let transfers = [(); 20].map(|()| Transfer { id: client::new_transfer_id(), from, to: wallet(), amount });
        let outcomes = runtime.block_on(client.transfer_batch(&transfers, Wait::Settled));
        outcomes.into_iter().filter(|outcome| outcome.as_ref().unwrap().settled).count() as u64
    };
    let paid = thread::scope(|scope| {
        let payer = scope.spawn(|| (0..).take_while(|_| !is_done.load(Relaxed)).map(|_| pay()).sum::<u64>());
        let worked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| work(bench)));
        is_done.store(true, Relaxed);
        worked.map(|()| payer.join().unwrap()).unwrap()
    });
    assert!(paid > 0);
    assert_eq!(bench.balance(), before + paid);
}

fn command(bench: &Bench, args: &[&str]) -> std::process::Output {
    bench.run([args, &["--json", "--node", bench.cluster.nodes[1].addr.as_str()]].concat())
}

/// Through the second node.
fn request(bench: &Bench, method: &str, path: &str, body: Value) -> (u16, Value) {
    let body = if body.is_null() { String::new() } else { body.to_string() };
    let send = if method == "GET" { Bench::http } else { Bench::order };
    send(bench, 1, &bench.cluster.admin, &format!("{method} {path}"), &body)
}

fn listed(bench: &Bench, name: &str) -> Option<Value> {
    let (_, list) = request(bench, "GET", "/v1/nodes", Value::Null);
    list["nodes"].as_array().unwrap().iter().find(|node| node["name"] == name).cloned()
}

fn await_state(bench: &Bench, name: &str, state: &str) -> Value {
    eventually(|| listed(bench, name).filter(|node| node["state"] == state))
}

#[test]
#[ignore = "long"]
fn a_node_is_drained_and_removed_without_a_failed_payment() {
    let mut bench = Bench::start(4);
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    assert_fails(&command(&bench, &["drain", "n9"]), "no node is called n9");
    await_state(&bench, "n1", "serving");
    under_load(&mut bench, |bench| {
        assert!(command(bench, &["drain", "n1"]).status.success());
        assert_eq!(bench.cluster.nodes[0].remote().status().unwrap().replicas, []);
        assert_eq!(request(bench, "POST", "/v1/nodes/n3/drain", Value::Null).0, 409);
        assert_fails(&command(bench, &["remove", "n1"]), "stop it first");

        assert!(bench.cluster.nodes[0].stop().unwrap());
        bench.cluster.nodes[0].start().unwrap();
        bench.cluster.split_to(5, TEST_TIMEOUT).unwrap();
        assert_eq!(await_state(bench, "n1", "idle")["drained"], true);

        assert!(bench.cluster.nodes[0].stop().unwrap());
        await_state(bench, "n1", "dead");
        assert_eq!(request(bench, "DELETE", "/v1/nodes/n1", Value::Null).0, 204);
        assert_eq!(listed(bench, "n1"), None);
        eventually(|| bench.cluster.statuses().iter().all(|status| status.known_nodes == 3).then_some(()));

        // A node that starts there again is a newcomer, and is used.
        bench.cluster.nodes[0].start().unwrap();
        assert_eq!(await_state(bench, "n1", "idle")["drained"], false);
        assert_eq!(request(bench, "POST", "/v1/nodes/n3/drain", Value::Null).0, 202);
        await_state(bench, "n1", "serving");
        assert_eq!(request(bench, "DELETE", "/v1/nodes/n3/drain", Value::Null).1["drained"], false);
    });
}

#[test]
#[ignore = "long"]
fn a_released_node_is_stopped_unmissed_and_serves_again_when_it_returns() {
    let mut bench = Bench::start(6);
    under_load(&mut bench, |bench| {
        let fleet = |bench: &Bench| request(bench, "GET", "/v1/fleet", Value::Null).1;
        let advice = eventually(|| Some(fleet(bench)).filter(|fleet| fleet["on"] == 6 && fleet["in_use"] == 3));
        // The second node is the one that is asked, so it stays on.
        let mut spare = advice["release"].as_array().unwrap().iter().map(|name| name.as_str().unwrap());
        let name = spare.find(|name| *name != "n2").unwrap();
        let node = name[1..].parse::<usize>().unwrap() - 1;
        assert_eq!(request(bench, "POST", "/v1/nodes/n1/release", Value::Null).0, 409);
        assert!(command(bench, &["release", name]).status.success());
        bench.cluster.nodes[node].kill();

        await_state(bench, name, "released");
        assert_eq!(request(bench, "POST", &format!("/v1/nodes/{name}/release"), Value::Null).0, 200);
        assert_eq!(request(bench, "PATCH", "/v1/policy", json!({"min_nodes": 6})).0, 200);
        eventually(|| (fleet(bench)["start"] == json!([name])).then_some(()));
        let findings = request(bench, "GET", "/v1/status", Value::Null).1["findings"].to_string();
        assert!(!findings.contains(name), "{findings}");

        bench.cluster.nodes[node].start().unwrap();
        await_state(bench, name, "idle");
        bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
        await_state(bench, name, "serving");
    });
}

/// Gives four nodes, one that holds nothing and two that vote.
fn with_one_spare() -> (Bench, usize, [usize; 2]) {
    let bench = Bench::start(4);
    let holds_none = |node: &usize| bench.cluster.nodes[*node].remote().status().is_ok_and(|it| it.replicas.is_empty());
    let spare = eventually(|| (0..4).find(holds_none));
    (bench, spare, [(spare + 1) % 4, (spare + 2) % 4])
}

#[test]
fn a_drain_that_would_rely_on_a_machine_that_is_gone_is_refused() {
    let (mut bench, spare, [voter, asked]) = with_one_spare();
    let (name, seed) = (bench.cluster.nodes[voter].name.clone(), bench.cluster.nodes[asked].addr.clone());
    let drain = |bench: &Bench| bench.run(["drain", &name, "--no-wait", "--node", seed.as_str()]);
    bench.cluster.nodes[spare].kill();
    assert_fails(&drain(&bench), "does not answer; start it, or add one first");

    bench.cluster.nodes[spare].start().unwrap();
    eventually(|| drain(&bench).status.success().then_some(()));
}

#[test]
fn more_replicas_that_would_rely_on_a_machine_that_is_gone_are_refused() {
    let (mut bench, spare, [_, asked]) = with_one_spare();
    let seed = bench.cluster.nodes[asked].addr.clone();
    eventually(|| bench.runtime.block_on(bench.client.node_records()).ok().filter(|records| records.len() == 4));
    bench.cluster.nodes[spare].kill();
    assert_fails(&bench.run(["policy", "--replicas", "4", "--node", seed.as_str()]), "does not answer; start it");
}

#[test]
#[ignore = "long"]
fn more_replicas_that_would_rely_on_a_dead_voter_are_refused() {
    let (mut bench, _, [voter, asked]) = with_one_spare();
    let seed = bench.cluster.nodes[asked].addr.clone();
    eventually(|| bench.runtime.block_on(bench.client.node_records()).ok().filter(|records| records.len() == 4));
    bench.cluster.nodes[voter].kill();
    assert_fails(&bench.run(["policy", "--replicas", "4", "--node", seed.as_str()]), "does not answer; start it");
    assert!(bench.run(["policy", "--replicas", "3", "--node", seed.as_str()]).status.success());
}

#[test]
fn status_names_the_drain_that_keeps_a_shard_short() {
    let (mut bench, spare, [voter, asked]) = with_one_spare();
    let (name, seed) = (bench.cluster.nodes[spare].name.clone(), bench.cluster.nodes[asked].addr.clone());
    eventually(|| bench.run(["drain", &name, "--node", seed.as_str()]).status.success().then_some(()));
    bench.cluster.nodes[voter].kill();
    let status = || String::from_utf8(bench.run(["status", "--node", seed.as_str()]).stdout).unwrap();
    eventually(|| status().contains(&format!("Undo the drain of {name}, or add a machine")).then_some(()));
}

#[test]
fn a_released_node_is_removed_only_once_it_has_stopped() {
    let mut bench = Bench::start(4);
    let holds_none = |node: &usize| bench.cluster.nodes[*node].remote().status().is_ok_and(|it| it.replicas.is_empty());
    let idle = eventually(|| (0..4).find(holds_none));
    let (name, seed) = (bench.cluster.nodes[idle].name.clone(), bench.cluster.nodes[(idle + 1) % 4].addr.clone());
    let run = |bench: &Bench, args: &[&str]| bench.run([args, &["--node", seed.as_str()]].concat());
    eventually(|| run(&bench, &["release", &name]).status.success().then_some(()));
    assert_fails(&run(&bench, &["remove", &name]), "stop it first");

    bench.cluster.nodes[idle].kill();
    assert!(run(&bench, &["remove", &name]).status.success());
    eventually(|| bench.cluster.statuses().iter().all(|status| status.known_nodes == 3).then_some(()));
}

#[test]
#[ignore = "long"]
fn a_release_is_not_confirmed_again_by_a_node_that_missed_the_released_ones_return() {
    let mut bench = Bench::start(5);
    let holds_one = |bench: &Bench, node: usize| {
        bench.cluster.nodes[node].remote().status().is_ok_and(|status| !status.replicas.is_empty())
    };
    let (voters, idle): (Vec<_>, Vec<_>) = (0..5).partition(|&node| holds_one(&bench, node));
    let [stale, released] = idle[..] else { panic!("{idle:?} are idle") };
    let [drained, name] = [voters[0], released].map(|node| bench.cluster.nodes[node].name.clone());
    let through = |bench: &Bench, node: usize, args: [&str; 2]| {
        bench.run([&args[..], &["--node", bench.cluster.nodes[node].addr.as_str()]].concat())
    };
    eventually(|| through(&bench, stale, ["release", &name]).status.success().then_some(()));
    eventually(|| {
        let answer =
            ask(&bench.cluster.nodes[stale].addr, &bench.cluster.admin, Op::Admin(AdminOp::NodeRecords)).ok()?;
        let wire::Answer::NodeRecords(records) = answer else { return None };
        records.iter().any(|record| record.intent == Intent::Released).then_some(())
    });

    let cut_off = Faults { mute_to: Nodes::All, deaf_to: Nodes::All, ..Faults::default() };
    bench.cluster.nodes[stale].remote().set_faults(&cut_off).unwrap();
    bench.cluster.nodes[released].kill();
    bench.cluster.nodes[released].start().unwrap();
    eventually(|| through(&bench, voters[1], ["drain", &drained]).status.success().then_some(()));
    assert!(holds_one(&bench, released));
    assert!(!through(&bench, stale, ["release", &name]).status.success());

    // The caller may not reach the released node either.
    let hidden = Faults { mute_to_clients: true, deaf_to_clients: true, ..Faults::default() };
    bench.cluster.nodes[released].remote().set_faults(&hidden).unwrap();
    assert!(!through(&bench, stale, ["release", &name]).status.success());
}

#[test]
fn a_node_that_was_installed_afresh_under_another_address_is_not_taken_for_the_old_one() {
    let mut bench = Bench::start(4);
    let holds_none = |node: &usize| bench.cluster.nodes[*node].remote().status().is_ok_and(|it| it.replicas.is_empty());
    let idle = eventually(|| (0..4).find(holds_none));
    let (old, seed) = (bench.cluster.nodes[idle].addr.clone(), bench.cluster.nodes[(idle + 1) % 4].addr.clone());
    let new = Addr::from(old.as_str().replace("127.0.0.1", "localhost").as_str());
    let find = |bench: &Bench, addr: &Addr| bench.runtime.block_on(bench.client.node(addr.as_str())).unwrap();
    eventually(|| find(&bench, &old));
    let node = &mut bench.cluster.nodes[idle];
    node.wipe().unwrap();
    node.command.extend(["--advertise".into(), new.as_str().into()]);
    node.start().unwrap();
    eventually(|| find(&bench, &new)?.status);

    assert_eq!(find(&bench, &old).unwrap().state(), NodeState::Dead);
    assert!(bench.run(["remove", old.as_str(), "--node", seed.as_str()]).status.success());
}

/// It leaves a file in this folder for each of its orders.
fn example_scheduler(bench: &Bench, kept: usize, orders: &std::path::Path) -> std::process::Child {
    let mut python = std::process::Command::new("python3");
    python.arg(concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/scheduler.py"));
    python.args([
        "--stop",
        "touch stop-{}",
        "--start",
        "touch start-{}",
        "--keep",
        &format!("n{}", kept + 1),
        "--linger",
        "1",
    ]);
    python.arg(&bench.cluster.nodes[kept].http).env("PENNYRAIL_TOKEN", bench.cluster.admin.secret().reveal());
    python.current_dir(orders).spawn().unwrap()
}

#[test]
#[ignore = "needs Python"]
fn the_example_scheduler_stops_no_machine_that_may_be_booting_when_it_starts() {
    let (mut bench, orders) = (Bench::start(6), tempfile::tempdir().unwrap());
    let spares = || serde_json::from_value(request(&bench, "GET", "/v1/fleet", Value::Null).1["release"].take()).ok();
    let [booting, running]: [String; 2] = eventually(spares);
    for name in [&booting, &running] {
        eventually(|| bench.run(["release", name]).status.success().then_some(()));
    }
    bench.cluster.nodes[booting[1..].parse::<usize>().unwrap() - 1].kill();
    assert_eq!(request(&bench, "PATCH", "/v1/policy", json!({"min_nodes": 6})).0, 200);

    let mut scheduler = example_scheduler(&bench, 0, orders.path());
    let told = |order: String| orders.path().join(order).exists();
    let has_acted = std::panic::catch_unwind(|| {
        eventually(|| (told(format!("start-{booting}")) && told(format!("stop-{running}"))).then_some(()))
    });
    scheduler.kill().and_then(|()| scheduler.wait()).unwrap();
    has_acted.unwrap();
    assert!(!told(format!("stop-{booting}")) && !told(format!("start-{running}")));
}

#[test]
#[ignore = "needs Python"]
fn the_example_scheduler_stops_a_node_once_it_is_released_and_starts_it_when_it_is_wanted() {
    let (mut bench, orders) = (Bench::start(6), tempfile::tempdir().unwrap());
    let mut scheduler = example_scheduler(&bench, 1, orders.path());

    let checked = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| {
        let told = |verb| Vec::from_iter((0..6).filter(|n| orders.path().join(format!("{verb}-n{}", n + 1)).exists()));
        let stopped = eventually(|| Some(told("stop")).filter(|nodes| nodes.len() == 2));
        for &node in &stopped {
            await_state(&bench, &format!("n{}", node + 1), "released");
            bench.cluster.nodes[node].kill();
        }
        assert!(told("start").is_empty());

        assert_eq!(request(&bench, "PATCH", "/v1/policy", json!({"min_nodes": 6})).0, 200);
        eventually(|| (told("start") == stopped).then_some(()));
        stopped.iter().for_each(|&node| bench.cluster.nodes[node].start().unwrap());
        eventually(|| (request(&bench, "GET", "/v1/fleet", Value::Null).1["on"] == 6).then_some(()));
        assert_eq!(told("stop"), stopped);
    }));
    scheduler.kill().and_then(|()| scheduler.wait()).unwrap();
    checked.unwrap();
}

#[test]
fn every_node_restarts_in_turn_without_a_failed_payment() {
    let mut bench = Bench::start(4);
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    under_load(&mut bench, |bench| {
        for node in 0..4 {
            assert!(bench.cluster.nodes[node].stop().unwrap());
            bench.cluster.nodes[node].start().unwrap();
            bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
        }
    });
    let logs = bench.cluster.nodes.iter().map(|node| std::fs::read_to_string(&node.log).unwrap());
    let handovers: usize = logs.map(|log| log.matches("this node is leaving").count()).sum();
    assert!(handovers >= 4, "each shard's leader was stopped, but there were {handovers} handovers");
}

#[test]
fn a_stopping_node_answers_the_request_that_it_has_begun() {
    let mut bench = Bench::start(3);
    let address = bench.cluster.nodes[0].http.trim_start_matches("http://").to_owned();
    let (body, token) = (r#"{"currency": "PNY"}"#, bench.cluster.admin.secret().reveal().to_owned());
    let mut socket = TcpStream::connect(&address).unwrap();
    let headers = format!("Authorization: Bearer {token}\r\nExpect: 100-continue\r\nContent-Length: {}", body.len());
    write!(socket, "PUT /v1/accounts/7 HTTP/1.1\r\nHost: n1\r\n{headers}\r\n\r\n").unwrap();
    socket.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    thread::scope(|scope| {
        scope.spawn(|| assert!(bench.cluster.nodes[0].stop().unwrap()));
        eventually(|| TcpStream::connect(&address).err());
        // Longer than a node with nothing to answer would stay.
        thread::sleep(Duration::from_millis(400));
        socket.write_all(body.as_bytes()).unwrap();
        let answer = std::io::read_to_string(socket).unwrap();
        assert!(answer.starts_with("HTTP/1.1 201"), "{answer}");
    });
}

#[test]
fn a_change_of_policy_outlasts_a_power_cut() {
    let mut bench = Bench::start(3);
    let (status, policy) = request(&bench, "PATCH", "/v1/policy", json!({ "split_above": 7000, "min_nodes": 5 }));
    assert_eq!((status, &policy["split_above"], &policy["merge_below"]), (200, &json!(7000), &Value::Null));
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    let shown = || serde_json::from_slice::<Value>(&command(&bench, &["policy"]).stdout).unwrap();
    eventually(|| (shown() == policy).then_some(()));

    for wrong in [json!({ "split_above": 0 }), json!({ "merge_after_s": 1e9 }), json!({ "autoscale": null })] {
        assert_eq!(request(&bench, "PATCH", "/v1/policy", wrong).0, 400);
    }
    let (_, policy) = request(&bench, "PATCH", "/v1/policy", json!({ "split_above": null }));
    assert_eq!((&policy["split_above"], &policy["min_nodes"]), (&Value::Null, &json!(5)));
}

#[test]
#[ignore = "long"]
fn shards_gather_and_idle_nodes_are_switched_off_and_on() {
    let mut bench = Bench::start(5);
    bench.cluster.split_to(4, TEST_TIMEOUT).unwrap();
    assert!(command(&bench, &["policy", "--autoscale=on", "--merge-below=0", "--merge-after=500ms"]).status.success());
    let idle = eventually(|| {
        let nodes = bench.runtime.block_on(bench.client.nodes()).unwrap();
        let idle: Vec<usize> = (0..nodes.len()).filter(|&node| nodes[node].state() == NodeState::Idle).collect();
        (idle.len() == 2).then_some(idle)
    });
    bench.runtime.block_on(bench.client.set_policy(Policy { autoscale: false, ..Policy::default() })).unwrap();
    idle.iter().for_each(|&node| bench.cluster.nodes[node].lose_power().unwrap());
    bench.pay(100);

    idle.iter().for_each(|&node| bench.cluster.nodes[node].start().unwrap());
    bench.cluster.split_to(6, TEST_TIMEOUT).unwrap();
    assert!(bench.cluster.statuses().iter().all(|status| !status.replicas.is_empty()));
}
