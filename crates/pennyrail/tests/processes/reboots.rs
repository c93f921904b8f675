//! A rebooted node catches up from its own disk.

use std::fs;

use client::Credentials;
use ledger::AccountId;

use crate::harness::{Bench, currency, eventually};

#[test]
fn nodes_that_are_rebooted_in_turn_catch_up_from_their_own_disks_and_keep_every_payment() {
    let mut bench = Bench::start(3);
    // A shard that fits in a few slices is sent whole.
    let accounts = Vec::from_iter((1_000..51_000).map(AccountId::from));
    assert!(bench.runtime.block_on(bench.client.open_batch(&accounts, currency())).iter().all(Result::is_ok));
    for node in 0..3 {
        bench.cluster.nodes[node].lose_power().unwrap();
        bench.pay(10);
        bench.cluster.nodes[node].start().unwrap();
        let log = &bench.cluster.nodes[node].log;
        eventually(|| fs::read_to_string(log).unwrap().contains("event=\"head_start\"").then_some(()));
        eventually(|| (bench.http(node, &Credentials::default(), "GET /readyz", "").0 == 200).then_some(()));
    }
    let balance = bench.balance();
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    bench.cluster.nodes.iter_mut().for_each(|node| node.start().unwrap());
    assert_eq!((balance, bench.balance()), (30, 30));
}
