//! When payments stop, the operator is told: by status, by the metrics, and by the guide's alerts in a real Prometheus.

use std::{
    fs,
    process::{Command, Stdio},
    sync::Barrier,
    thread,
    time::Duration,
};

use client::Wait;
use ledger::{Transfer, TransferId};
use serde_json::{Value, json};
use server::drill::Faults;
use strum::VariantArray;
use wire::Unavailable;

use crate::{
    harness::{Bench, Running, eventually, top_up},
    status::{ALERTS, expect, total},
    tokens::grant,
};

const GUIDE: &str = include_str!("../../../../docs/guides/monitor.md");

struct Prometheus {
    address: String,
    _process: Running,
}

impl Prometheus {
    /// With the guide's configuration, but for its targets and its pace.
    fn watch(bench: &Bench) -> Prometheus {
        let config = GUIDE.split("```yaml").nth(1).unwrap().split("targets:").next().unwrap();
        let targets = Vec::from_iter(bench.cluster.nodes.iter().filter_map(|node| node.http.rsplit('/').next()));
        let pace = "global: { scrape_interval: 2s, evaluation_interval: 1s }";
        for (name, text) in [
            ("prometheus.yml", format!("{pace}{config}targets: {targets:?} }}]")),
            ("alerts.yml", ALERTS.into()),
            ("read.token", bench.token(grant(&["read"], None)).0.secret().reveal().into()),
            ("ca.pem", fs::read_to_string(bench.cluster.authority.ca()).unwrap()),
        ] {
            fs::write(bench.dir.path().join(name), text).unwrap();
        }
        let address = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap().to_string();
        let mut command = Command::new("prometheus");
        command.args(["--config.file=prometheus.yml", "--storage.tsdb.path=tsdb", "--web.listen-address", &address]);
        Prometheus { address, _process: Running::spawn(command.current_dir(&bench.dir).stderr(Stdio::null())) }
    }

    /// The value of an expression that has one series.
    fn value(&self, expression: &str) -> Option<u64> {
        let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
        let request = agent.get(format!("http://{}/api/v1/query", self.address)).query("query", expression);
        let answer: Value = serde_json::from_reader(request.call().ok()?.body_mut().as_reader()).ok()?;
        answer["data"]["result"][0]["value"][1].as_str()?.parse().ok()
    }

    /// An alert counts from when it is pending.
    #[track_caller]
    fn await_count(&self, series: &str, count: u64) {
        eventually(|| self.value(&format!("count({series}) or vector(0)")).filter(|found| *found == count));
    }
}

#[test]
#[ignore = "needs Prometheus"]
fn each_alert_fires_on_its_condition() {
    let tests = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/guides/alerts.test.yml");
    assert!(Command::new("promtool").args(["test", "rules", tests]).status().unwrap().success());
}

#[test]
fn the_alert_and_status_go_by_the_same_reasons() {
    let reasons = Unavailable::VARIANTS.iter().filter(|reason| monitor::cure_for(**reason).is_none());
    let reasons = Vec::<&str>::from_iter(reasons.map(Into::into)).join("|");
    assert!(ALERTS.contains(&format!("pennyrail_refusals_total{{reason!~\"{reasons}\"}}")), "{reasons}");
}

/// Bug 2056. One caller is refused once a second.
#[test]
#[ignore = "needs Prometheus"]
fn every_reason_for_which_a_payment_can_be_refused_for_long_fires_an_alert() {
    // The one follows a commit. The other ends when the archive answers, or else that counts as down.
    let refuses = |reason: &&Unavailable| !matches!(reason, Unavailable::NotCredited | Unavailable::Searching);
    let case = |reason: &Unavailable| {
        let reason = <&str>::from(reason);
        let refusals = format!("pennyrail_refusals_total{{instance=\"n1\", reason=\"{reason}\"}}");
        let firing = format!("count(ALERTS{{alertstate=\"firing\", reason=\"{reason}\"}})");
        json!({
            "interval": "1m",
            "input_series": [{ "series": refusals, "values": "0+60x20" }],
            "promql_expr_test": [{ "expr": firing, "eval_time": "20m", "exp_samples": [{ "labels": "{}", "value": 1 }] }]
        })
    };
    let tests = Vec::from_iter(Unavailable::VARIANTS.iter().filter(refuses).map(case));
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("alerts.yml"), ALERTS).unwrap();
    fs::write(dir.path().join("test.yml"), json!({ "rule_files": ["alerts.yml"], "tests": tests }).to_string())
        .unwrap();
    assert!(Command::new("promtool").args(["test", "rules", "test.yml"]).current_dir(&dir).status().unwrap().success());
}

/// Bugs 2056 and 2410. Nobody is paying, and the cluster has never been restored.
#[test]
fn a_pause_shows_in_status_and_in_the_metrics() {
    let bench = Bench::start(1);
    assert!(bench.run(["pause"]).status.success());
    assert_eq!(expect(&bench, &["paused"])["health"], "critical");
    assert_eq!(total(&bench, "paused_shards"), 1.0);
}

#[test]
#[ignore = "needs Prometheus"]
fn prometheus_tells_a_dead_node_from_a_removed_one_and_from_one_that_cannot_check_its_token() {
    const DEAD: &str = r#"ALERTS{alertname="NodeDead"}"#;
    let mut bench = Bench::start_with(4, true);
    let prometheus = Prometheus::watch(&bench);
    prometheus.await_count("pennyrail_replicas", 4);
    prometheus.await_count("pennyrail_expected_node", 4);
    let gone = bench.leader();
    bench.cluster.nodes[gone].kill();
    prometheus.await_count(DEAD, 1);
    let other = (gone + 1) % 4;
    let (name, seed) = (format!("n{}", gone + 1), bench.cluster.nodes[other].addr.clone());
    for order in ["drain", "remove"] {
        eventually(|| bench.run([order, &name, "--node", seed.as_str()]).status.success().then_some(()));
    }
    prometheus.await_count(DEAD, 0);

    bench.cluster.nodes.iter_mut().for_each(|node| node.lose_power().unwrap());
    bench.cluster.nodes[other].start().unwrap();
    prometheus.await_count(r#"ALERTS{alertname=~"DisksAwaitTrust|KeysNotServed"}"#, 2);
    prometheus.await_count(DEAD, 0);
}

#[test]
#[ignore = "long"]
fn no_key_counts_as_served_without_a_lease() {
    let bench = Bench::start_founded_with(1, "--lease=4s");
    eventually(|| (total(&bench, "served_keys_ratio") == 1.0).then_some(()));
    fs::rename(bench.dir.path().join("archive"), bench.dir.path().join("away")).unwrap();
    eventually(|| (total(&bench, "lease_left_seconds") == 0.0).then_some(()));
    assert_eq!(total(&bench, "served_keys_ratio"), 0.0);
}

#[test]
#[ignore = "long"]
fn status_is_critical_once_a_nodes_memory_stops_payments_in_an_outage_of_the_archive() {
    let mut bench = Bench::start(1);
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    let flag = node.command.iter().position(|word| word == "--memory").unwrap();
    node.command[flag + 1] = "256MiB".into();
    node.start().unwrap();
    bench.pay(1);
    bench.cluster.nodes[0].remote().set_faults(&Faults { without_archive: true, ..Faults::default() }).unwrap();
    let is_full = Err(client::PayError::Unknown(client::Unknown::Unavailable(Unavailable::ArchiveBehind)));
    assert!((0..1000).any(|_| bench.pay_within(5000, Duration::from_secs(2)).contains(&is_full)));
    assert_eq!(expect(&bench, &["archive_down"])["health"], "critical");
    assert!(total(&bench, "shard_unarchived_records") >= total(&bench, "archive_budget_records"));
}

#[test]
#[ignore = "long"]
fn status_is_critical_while_payments_are_refused_for_a_reason_that_no_state_shows() {
    let bench = Bench::start(1);
    let client = bench.client.with_timeout(Duration::from_millis(200));
    let paying = bench.runtime.spawn(async move {
        loop {
            let tomorrow = top_up().id.date().plus(Duration::from_hours(24));
            let early = Vec::from_iter((0..50).map(|it| Transfer { id: TransferId::new(tomorrow, it), ..top_up() }));
            client.transfer_batch(&early, Wait::Committed).await;
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    assert_eq!(expect(&bench, &["payments_refused"])["health"], "critical");
    let health = || bench.http(0, &bench.cluster.admin, "GET /v1/status", "").1["health"].clone();
    eventually(|| (health() == "critical").then_some(()));
    paying.abort();
    eventually(|| (health() == "ok").then_some(()));
    expect(&bench, &[]);
}

#[test]
#[ignore = "long"]
fn batches_that_the_http_server_refuses_are_counted() {
    const CALLERS: usize = 80;
    let bench = Bench::start(1);
    let (token, start) = (bench.token(wire::Grant { rate: None, ..grant(&["pay"], None) }).0, Barrier::new(CALLERS));
    let is_refused = || {
        let transfer = |_| json!({ "id": top_up().id.to_string(), "from": "1001", "to": "reserve:PNY", "amount": 1 });
        let (mut web, body) = (bench.web(0, &token), json!({ "transfers": Vec::from_iter((0..1000).map(transfer)) }));
        let body = body.to_string();
        start.wait();
        let answer = web.send("POST /v1/transfers/batch", &body);
        answer.is_some_and(|(_, it)| it["detail"].as_str().is_some_and(|detail| detail.contains("more work")))
    };
    let refused = eventually(|| {
        thread::scope(|scope| {
            let callers = Vec::from_iter((0..CALLERS).map(|_| scope.spawn(is_refused)));
            Some(callers.into_iter().map(|it| u32::from(it.join().unwrap())).sum::<u32>()).filter(|count| *count > 0)
        })
    });
    // One that is refused unread is counted by its size.
    let least = f64::from(refused) * 300.0;
    eventually(|| (total(&bench, r#"refusals_total{reason="overloaded"}"#) >= least).then_some(()));
}
