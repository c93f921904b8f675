//! `pennyrail policy --replicas`, and the same over HTTP.

use serde_json::Value;

use crate::{
    backups::{archive, back_up},
    harness::{Bench, TEST_TIMEOUT, assert_fails, eventually, run},
    status::expect,
};

fn await_holders(bench: &Bench, count: usize) {
    let holders = || {
        bench.cluster.statuses().iter().flat_map(|it| &it.replicas).map(|it| it.roster.voters.len()).collect::<Vec<_>>()
    };
    eventually(|| (holders() == vec![count; count]).then_some(()));
    expect(bench, &[]);
}

fn machines_wanted(bench: &Bench) -> Value {
    serde_json::from_slice::<Value>(&bench.run(["fleet", "--json"]).stdout).unwrap()["wanted"].take()
}

#[test]
#[ignore = "long"]
fn the_number_of_replicas_rises_and_falls_and_backups_and_the_fleet_follow_it() {
    let mut bench = Bench::start(6);
    assert_fails(&bench.run(["policy", "--replicas", "7"]), "would need 7 machines");
    assert!(bench.run(["policy", "--replicas", "5"]).status.success());
    await_holders(&bench, 5);
    assert_eq!(machines_wanted(&bench), 6);
    let (name, place) = (back_up(&bench).parse().unwrap(), archive::Location::Folder(archive(&bench)));
    let manifest = bench.runtime.block_on(async { archive::Archive::open(place).await?.manifest(name).await });
    assert_eq!(manifest.unwrap().cluster_config.replicas, 5);

    assert!(bench.run(["policy", "--min-nodes", "2"]).status.success());
    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    bench.cluster.wait_until_serving(TEST_TIMEOUT).unwrap();
    let admin = &bench.cluster.admin;
    eventually(|| (bench.http(0, admin, "GET /v1/policy", "").1["replicas"] == 5).then_some(()));

    assert_eq!(bench.order(0, admin, "PATCH /v1/policy", r#"{"replicas": 0}"#).0, 400);
    let (status, policy) = bench.order(0, admin, "PATCH /v1/policy", r#"{"replicas": 3, "min_nodes": 1}"#);
    assert!(status == 200 && policy["replicas"] == 3 && policy["min_nodes"] == 1, "{policy}");
    await_holders(&bench, 3);
    assert_eq!(machines_wanted(&bench), 4);
    bench.pay(10);
}

#[test]
fn init_refuses_a_number_of_replicas_that_a_zone_could_stop() {
    let dir = tempfile::tempdir().unwrap();
    let [data, archive] = ["data", "archive"].map(|name| dir.path().join(name).to_str().unwrap().to_owned());
    let init = |count| run(["init", "--data", &data, "--archive", &archive, "--zone", "east", "--replicas", count]);
    ["1", "2", "4"].into_iter().for_each(|count| assert_fails(&init(count), "choose 3, or 5 or more"));
    let founded = init("5");
    assert!(founded.status.success(), "{founded:?}");
}
