//! A freeze or a thaw may be delivered twice, and as late as the network likes, and its answer may be lost.

use std::time::Duration;

use client::{Account, Ask, Error, Reply, Session, SetFrozen, Unknown};
use server::local::ask;
use wire::{Answer, Op, Response};

use crate::harness::{Bench, wallet};

/// Makes one call. `deliver` takes each of its requests to the node, and gives the answer that the caller gets.
fn set_frozen(
    bench: &Bench,
    frozen: bool,
    version: u64,
    mut deliver: impl FnMut(Op) -> Answer,
) -> Result<Option<Account>, Error> {
    let (node, now) = (&bench.cluster.nodes[0].addr, Duration::ZERO);
    let (mut session, change) =
        (Session::new(1, vec![node.clone()]), SetFrozen { account: wallet(), frozen, version, nonce: 7 });
    session.start(now, Ask::SetFrozen(change), Duration::from_secs(5), ());
    loop {
        if let Some(((), reply)) = session.replies().next() {
            let Reply::Read(result) = reply else { panic!("{reply:?}") };
            return result;
        }
        let (_, request) = session.requests().next().unwrap();
        session.handle(now, node, Response::new(request.id, deliver(request.op)));
    }
}

fn send(bench: &Bench, op: Op) -> Answer {
    ask(&bench.cluster.nodes[0].addr, &bench.cluster.admin, op).unwrap()
}

#[test]
fn a_late_copy_of_a_thaw_that_was_refused_does_not_thaw() {
    let bench = Bench::start(1);
    bench.pay(9);
    let mut sent = Vec::new();
    let refusal = set_frozen(&bench, false, 1, |op| {
        sent.push(op.clone());
        send(&bench, op)
    });
    assert_eq!(refusal, Err(Error::OtherVersion(0)));

    bench.runtime.block_on(bench.client.set_frozen(wallet(), true, 0)).unwrap();
    sent.into_iter().for_each(|op| _ = send(&bench, op));
    assert!(bench.runtime.block_on(bench.client.account(wallet())).unwrap().unwrap().frozen);
}

#[test]
fn a_freeze_that_was_made_is_not_refused_when_its_retry_comes_after_a_thaw() {
    let bench = Bench::start(1);
    bench.pay(9);
    let result = set_frozen(&bench, true, 0, |op| {
        if matches!(send(&bench, op.clone()), Answer::Account(Some(account)) if account.frozen) {
            bench.runtime.block_on(bench.client.set_frozen(wallet(), false, 1)).unwrap();
        }
        send(&bench, op)
    });
    assert_eq!(result, Err(Unknown::Overtaken.into()));
    assert_eq!(set_frozen(&bench, true, 0, |op| send(&bench, op)), Err(Error::OtherVersion(2)));
}

/// The read of the version is answered from what the leader has applied, since versions only rise.
#[test]
fn a_change_from_the_present_version_takes_one_entry() {
    const CHANGES: u64 = 200;
    let bench = Bench::start(1);
    let applied = || bench.cluster.nodes[0].remote().status().unwrap().replicas[0].applied;
    let before = applied();
    for version in 0..CHANGES {
        bench.runtime.block_on(bench.client.set_frozen(wallet(), version % 2 == 0, version)).unwrap();
    }
    assert!(applied() - before < 2 * CHANGES, "each change took two entries");
}

#[test]
fn a_closed_account_is_not_reported_as_open() {
    let bench = Bench::start(1);
    for command in ["open 7 PNY", "close 1001 --sweep-to 7"] {
        assert!(bench.run(command.split(' ')).status.success());
    }
    crate::harness::assert_fails(&bench.run(["open", "1001", "PNY"]), "has been closed");
    let send = |request, body| bench.http(0, &bench.cluster.admin, request, body);
    for request in ["PUT /v1/accounts/1001", "PUT /v1/accounts/%31001"] {
        assert_eq!(send(request, r#"{"currency": "PNY"}"#).0, 409);
    }
    let (_, batch) = send("POST /v1/accounts/batch", r#"{"currency": "PNY", "ids": ["7", "1001", "8"]}"#);
    assert!(batch["open"] == 2 && batch["failures"][0]["id"] == "1001", "{batch}");
}
