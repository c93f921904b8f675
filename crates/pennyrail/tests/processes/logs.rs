//! The log says why.

use std::fs;

use ledger::Prefix;
use serde_json::Value;
use wire::Policy;

use crate::harness::{Bench, TEST_TIMEOUT, eventually};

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
