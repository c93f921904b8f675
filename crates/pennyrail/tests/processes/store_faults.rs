//! An object store may be full, refuse some objects, list late, or lose connections. Probes and status must say so, and payments
//! must go on wherever they can.

use std::{
    fs,
    time::{Duration, Instant},
};

use client::Wait;
use drill::{SlowStore, StoreConditions};
use server::{drill::Faults, local::Plan};

use crate::{
    harness::{Bench, PROGRAM, eventually, top_up},
    status::{expect, total},
};

fn start(nodes: usize, conditions: StoreConditions, retry_window: Option<Duration>) -> (SlowStore, Bench) {
    let dir = tempfile::tempdir().unwrap();
    let store = SlowStore::start(dir.path().join("archive"), conditions).unwrap();
    let (archive, variables) = (Some(store.location()), SlowStore::variables());
    let plan = Plan { archive, variables, retry_window, drill: true, ..Plan::new(PROGRAM, dir.path().into(), nodes) };
    (store, Bench::start_as(&plan, dir))
}

fn kill_a_follower(bench: &mut Bench) {
    let follower = (bench.leader() + 1) % 3;
    let mut gone = bench.cluster.nodes.remove(follower);
    gone.kill();
    gone.remove_witness().unwrap();
}

fn is_ready(bench: &Bench) -> bool {
    bench.http(0, &bench.cluster.admin, "GET /readyz", "").0 == 200
}

/// Only log marks are refused, so no write of history can give the store away.
#[test]
#[ignore = "long"]
fn readyz_fails_while_the_store_refuses_any_request_that_a_log_mark_takes() {
    let (store, bench) = start(3, StoreConditions::steady(0), None);
    let refusals: [fn(&str) -> Option<u16>; 3] = [
        |line| line.starts_with("PUT /bucket/marks/logs/").then_some(507),
        |line| line.contains("prefix=marks/logs/").then_some(403),
        |line| line.starts_with("GET /bucket/marks/logs/").then_some(403),
    ];
    for refusal in refusals {
        eventually(|| is_ready(&bench).then_some(()));
        store.refuse(refusal);
        eventually(|| (!is_ready(&bench)).then_some(()));
        expect(&bench, &["archive_down"]);
        bench.pay(1);
        store.refuse(|_| None);
        expect(&bench, &[]);
    }
}

#[test]
#[ignore = "long"]
fn status_names_history_that_the_store_will_not_give_until_it_does() {
    let (store, bench) = start(1, StoreConditions::steady(0), Some(Duration::from_millis(60)));
    let client = bench.client.with_timeout(Duration::from_secs(2));
    let (pay, transfer) = (|transfer| bench.runtime.block_on(client.transfer(transfer, Wait::Committed)), top_up());
    eventually(|| pay(transfer).ok());
    eventually(|| bench.cluster.statuses()[0].replicas.iter().all(|replica| replica.records == 0).then_some(()));

    store.refuse(|line| (line.starts_with("GET") && line.ends_with(".parquet")).then_some(403));
    assert!(pay(transfer).is_err());
    let summary = expect(&bench, &["archive_file_lost"])["findings"][0]["summary"].to_string();
    assert!(summary.contains("unreadable"), "{summary}");

    store.refuse(|_| None);
    expect(&bench, &[]);
    assert!(eventually(|| pay(transfer).ok()).replayed);
}

#[test]
#[ignore = "long"]
fn payments_and_backups_go_on_without_a_replica_though_the_store_lists_late() {
    let conditions = StoreConditions { listing_lag_ms: 200, ..StoreConditions::steady(0) };
    let (_store, mut bench) = start(3, conditions, Some(Duration::from_millis(60)));
    kill_a_follower(&mut bench);
    (0..3).for_each(|_| bench.pay(1));
    bench.runtime.block_on(bench.client.backup(|_, _| ())).unwrap();
    eventually(|| bench.cluster.statuses().iter().all(|node| node.replicas[0].unarchived == 0).then_some(()));
}

#[test]
#[ignore = "long"]
fn metrics_count_log_marks_and_the_log_names_the_store_that_payments_wait_for() {
    let (_store, mut bench) = start(3, StoreConditions::steady(40), None);
    let (leader, late) = (bench.leader(), Faults { delay: Duration::from_millis(400), ..Default::default() });
    bench.cluster.nodes[(leader + 1) % 3].remote().set_faults(&late).unwrap();
    let before = total(&bench, "log_marks_total{outcome=\"stored\"");
    (0..5).for_each(|_| bench.pay(1));
    assert!(total(&bench, "log_marks_total{outcome=\"stored\"") >= before + 5.0);
    eventually(|| {
        bench.pay(1);
        let log = fs::read_to_string(&bench.cluster.nodes[leader].log).unwrap();
        log.contains("cause=\"waiting for the archive's store\"").then_some(())
    });
}

/// The store answers slowly at first, so that the archive's pool gains many connections.
#[test]
fn a_log_mark_waits_for_no_connection_that_has_fallen_silent() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let store = SlowStore::start(dir.path().into(), StoreConditions::steady(20)).unwrap();
    let archive = archive::Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap();
    let archive = std::sync::Arc::new(archive);
    runtime.block_on(async {
        archive.claim().await.unwrap();
        let verify = |archive: std::sync::Arc<archive::Archive>| async move { archive.verify().await.unwrap() };
        tokio::task::JoinSet::from_iter((0..40).map(|_| verify(archive.clone()))).join_all().await;
        store.silence_connections();

        let (began, group) = (Instant::now(), ledger::GroupId(1));
        for number in 0..10 {
            let mark = wire::LogMark { number, term: 1, leader: wire::ReplicaId(1), ..Default::default() };
            assert!(archive.put_log_mark(group, &mark).await.unwrap());
        }
        // Each of their twenty requests would take 0.3 s if it had to find out for itself.
        assert!(began.elapsed() < Duration::from_secs(5), "ten marks took {:?}", began.elapsed());
    });
}

#[test]
fn a_log_mark_fails_well_before_other_requests_at_a_bucket_that_has_fallen_silent() {
    let (dir, runtime) = (tempfile::tempdir().unwrap(), tokio::runtime::Runtime::new().unwrap());
    let store = SlowStore::start(dir.path().into(), StoreConditions::steady(60_000)).unwrap();
    let archive = archive::Archive::with_variables(store.location(), 1, SlowStore::variables()).unwrap();
    let read = runtime.block_on(archive.newest_log_mark(ledger::GroupId(1)));
    assert!(matches!(read, Err(archive::Error::TimedOut(after)) if after < Duration::from_secs(2)), "{read:?}");
}
