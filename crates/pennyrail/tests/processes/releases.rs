//! The network may deliver a request twice, and as late as it likes.

use std::time::Duration;

use client::{Ask, Hold, Lifetime, Reply, Session, new_transfer_id};
use server::local::ask;
use wire::{Op, Response};

use crate::harness::{Bench, wallet};

/// Releases the hold, and gives whether it was open, with every request that was sent for that.
fn release(bench: &Bench, hold: Hold) -> (bool, Vec<Op>) {
    let (node, now) = (&bench.cluster.nodes[0].addr, Duration::ZERO);
    let (mut session, mut sent) = (Session::new(1, vec![node.clone()]), Vec::new());
    session.start(now, Ask::ReleaseHold(hold.account, hold.id), Duration::from_secs(5), ());
    loop {
        if let Some(((), reply)) = session.replies().next() {
            let Reply::Released(Ok(was_open)) = reply else { panic!("{reply:?}") };
            return (was_open, sent);
        }
        let (_, request) = session.requests().next().unwrap();
        let answer = ask(node, &bench.cluster.admin, request.op.clone()).unwrap();
        session.handle(now, node, Response::new(request.id, answer));
        sent.push(request.op);
    }
}

#[test]
fn a_late_copy_of_a_release_does_not_close_a_hold_that_was_opened_after_its_answer() {
    let bench = Bench::start(1);
    bench.pay(9);
    let hold =
        Hold { id: new_transfer_id(), account: wallet(), amount: 5.try_into().unwrap(), expires_in: Lifetime::MAX };
    let held = || bench.runtime.block_on(bench.client.account(wallet())).unwrap().unwrap().held;

    let (was_open, sent) = release(&bench, hold);
    assert!(!was_open);
    bench.runtime.block_on(bench.client.hold(hold)).unwrap();
    for op in sent {
        ask(&bench.cluster.nodes[0].addr, &bench.cluster.admin, op).unwrap();
    }
    assert_eq!(held(), 5);

    assert_eq!((release(&bench, hold).0, held()), (true, 0));
}
