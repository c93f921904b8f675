//! Changes of the policy, as the command line and the HTTP API make them.

use std::{net::TcpStream, thread, time::Duration};

use client::{Client, Error, Policy};
use http::policy::PolicyChange;
use wire::{Formats, NodeRecord};

use crate::harness::{Bench, eventually};

#[test]
fn changes_that_overlap_all_take_effect() {
    overlap_changes(&Bench::start(3));
}

#[test]
fn changes_that_overlap_all_take_effect_before_the_upgrade_is_ordered() {
    let bench = Bench::start_before_the_upgrade(3);
    let has_heard_all = |records: &Vec<NodeRecord>| records.iter().all(|it| it.formats == Formats::OF_THIS_BUILD);
    for node in &bench.cluster.nodes {
        let client =
            bench.runtime.block_on(async { Client::new(vec![node.addr.clone()], bench.cluster.admin.clone()) });
        eventually(|| bench.runtime.block_on(client.node_records()).ok().filter(has_heard_all));
    }
    overlap_changes(&bench);
    assert!(bench.cluster.statuses().iter().all(|status| status.format == Formats::OF_THIS_BUILD.oldest));
}

fn overlap_changes(bench: &Bench) {
    bench.pay(1);
    for round in 1..=10 {
        let first = PolicyChange { min_nodes: Some(round), ..PolicyChange::default() };
        let second = PolicyChange { split_above: Some(Some(100_000 + round)), ..PolicyChange::default() };
        let (client, other) = (&bench.client, bench.client.clone());
        let second = bench.runtime.spawn(async move { second.apply(&other).await.is_ok() });
        assert!(bench.runtime.block_on(first.apply(client)).is_ok() && bench.runtime.block_on(second).unwrap());
        let has_both = |policy: wire::Policy| (policy.min_nodes, policy.split_above) == (round, Some(100_000 + round));
        eventually(|| bench.cluster.statuses().iter().all(|status| has_both(status.policy)).then_some(()));
    }
}

#[test]
fn of_two_writes_of_the_whole_policy_through_one_client_one_is_refused() {
    let bench = Bench::start(3);
    bench.pay(1);
    let read = || bench.runtime.block_on(bench.client.status(None)).unwrap().policy;
    let changes = [Policy { min_nodes: 3, ..read() }, Policy { split_above: Some(12_345), ..read() }];
    let results = changes.map(|policy| bench.runtime.block_on(bench.client.set_policy(policy)));
    assert!(matches!(results, [Ok(()), Err(Error::Conflict(_))]), "{results:?}");
    eventually(|| bench.cluster.statuses().iter().all(|status| status.policy == changes[0]).then_some(()));
    bench.runtime.block_on(bench.client.set_policy(Policy { split_above: Some(12_345), ..read() })).unwrap();
}

#[test]
#[ignore = "long"]
fn a_node_that_has_missed_a_change_answers_the_next_with_both() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    let (leader, admin) = (bench.leader(), bench.cluster.admin.clone());
    let behind = (leader + 1) % 3;
    bench.cluster.nodes[behind].kill();
    assert_eq!(bench.order(leader, &admin, "PATCH /v1/policy", r#"{"min_nodes": 7}"#).0, 200);
    let version = bench.http(leader, &admin, "GET /v1/policy/version", "").1["version"].as_str().unwrap().to_owned();
    let others = [leader, (leader + 2) % 3];
    others.iter().for_each(|&node| bench.cluster.nodes[node].pause().unwrap());
    bench.cluster.nodes[behind].start().unwrap();
    let answer = thread::scope(|scope| {
        let request = format!("PATCH /v1/policy?version={version}");
        let (bench, admin) = (&bench, &admin);
        eventually(|| TcpStream::connect(bench.cluster.nodes[behind].http.rsplit('/').next().unwrap()).ok());
        let change = scope.spawn(move || bench.http(behind, admin, &request, r#"{"split_above": 12345}"#));
        thread::sleep(Duration::from_millis(300));
        others.iter().for_each(|&node| bench.cluster.nodes[node].resume().unwrap());
        change.join().unwrap().1
    });
    assert!(answer["min_nodes"] == 7 && answer["split_above"] == 12345, "{answer}");
}

#[test]
#[ignore = "long"]
fn the_repeat_of_a_change_is_not_confirmed_on_one_disk() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    let change = || PolicyChange { min_nodes: Some(2), ..PolicyChange::default() };
    assert!(bench.runtime.block_on(change().apply(&bench.client)).is_ok());
    eventually(|| bench.cluster.statuses().iter().all(|status| status.policy.min_nodes == 2).then_some(()));
    // To the node that is left, this is just how the retry of a change that reached no other would look.
    bench.cluster.nodes[1..].iter_mut().for_each(|node| node.kill());
    let hasty = bench.client.with_timeout(Duration::from_secs(2));
    assert!(bench.runtime.block_on(change().apply(&hasty)).is_err());
}

#[test]
fn the_policy_is_shown_without_a_majority() {
    let mut bench = Bench::start(3);
    bench.pay(1);
    (1..3).for_each(|node| bench.cluster.nodes[node].kill());
    let (secret, node) = (bench.nodes_secret(), bench.cluster.nodes[0].addr.as_str());
    let output = bench.run_as(secret.secret().reveal(), ["policy", "--node", node]);
    assert!(String::from_utf8_lossy(&output.stdout).contains("replicas     3"), "{output:?}");
}
