//! The log says why, and holds up nothing.

use std::{
    fs,
    io::Write,
    os::{fd::OwnedFd, unix::net::UnixStream},
    process::Command,
};

use ledger::Prefix;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use wire::Policy;

use crate::harness::{Bench, Running, TEST_TIMEOUT, eventually};

/// Waits for a line, in any node's log, whose message starts so and whose `why`, if any is wanted, has these words.
fn find(bench: &Bench, message: &str, why: &str) -> Value {
    eventually(|| {
        let logs: String = bench.cluster.nodes.iter().map(|node| fs::read_to_string(&node.log).unwrap()).collect();
        let whole_lines = logs.split_inclusive('\n').filter(|line| line.ends_with('\n'));
        let mut lines = whole_lines.map(|line| serde_json::from_str::<Value>(line).expect(line));
        let text = |line: &Value, field| line[field].as_str().unwrap_or_default().to_owned();
        lines.find(|line| text(line, "message").starts_with(message) && text(line, "why").contains(why))
    })
}

#[test]
#[ignore = "long"]
fn json_logs_say_why_a_shard_split_and_merged_and_why_a_voter_was_replaced() {
    let mut bench = Bench::start(4);
    bench.cluster.nodes.iter_mut().for_each(|node| node.kill());
    for node in &mut bench.cluster.nodes {
        fs::remove_file(&node.log).unwrap();
        node.command.extend(["--log-format".into(), "json".into()]);
        node.start().unwrap();
    }

    eventually(|| bench.runtime.block_on(bench.client.split(Prefix::ROOT)).ok());
    let split = find(&bench, "split *", "an operator asked");
    assert_eq!([&split["event"], &split["shard"]], ["decided", "*"]);
    assert_eq!(find(&bench, "the split is done", "")["moving"], "1*");

    let eager = Policy { merge_after: std::time::Duration::from_secs(1), ..Policy::default() };
    bench.cluster.set_policy(eager, TEST_TIMEOUT).unwrap();
    find(&bench, "merge 1*", "peaked at 0 a second");
    find(&bench, "the merge is done", "");

    let leader = bench.leader();
    bench.cluster.nodes[leader].kill();
    find(&bench, "add a learner", &format!("n{} has been silent", leader + 1));
}

/// Starts the node again, with a standard error that is full. Gives its reading end too.
fn with_a_full_log(bench: &mut Bench) -> (Running, UnixStream) {
    let (collector, mut log) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write_all(b"\n").is_ok() {}
    log.set_nonblocking(false).unwrap();
    let node = &mut bench.cluster.nodes[0];
    node.kill();
    (Running::spawn(Command::new(&node.command[0]).args(&node.command[1..]).stderr(OwnedFd::from(log))), collector)
}

#[test]
fn a_log_that_nobody_reads_holds_up_neither_payments_nor_a_stop() {
    let mut bench = Bench::start(1);
    let (mut node, _collector) = with_a_full_log(&mut bench);
    bench.pay(1);
    kill_process(Pid::from_child(&node.0), Signal::TERM).unwrap();
    assert!(eventually(|| node.0.try_wait().unwrap()).success());
}
