//! The phrases that findings are made of.

use crate::{Finding, Node, Severity, Shard, Status};

/// A sentence names this many, and counts the rest.
const NAMED: usize = 5;

pub(crate) fn finding(
    severity: Severity,
    code: &'static str,
    summary: impl ToString,
    advice: impl ToString,
) -> Option<Finding> {
    Some(Finding { severity, code, summary: summary.to_string(), advice: advice.to_string() })
}

/// "shard 01*", or "shards 00* and 01*". None if no shard is such.
pub(crate) fn shards(status: &Status, is_such: impl Fn(&Shard) -> bool) -> Option<String> {
    let such = status.shards.iter().filter(|shard| is_such(shard));
    let names: Vec<_> = such.map(|shard| format!("{}*", shard.prefix)).collect();
    Some(format!("{} {}", if names.len() == 1 { "shard" } else { "shards" }, list(names)?))
}

pub(crate) fn nodes(status: &Status, is_such: impl Fn(&Node) -> bool) -> Option<String> {
    list(status.nodes.iter().filter(|node| is_such(node)).map(|node| node.name.clone()).collect())
}

pub(crate) fn list(mut names: Vec<String>) -> Option<String> {
    if names.len() > NAMED + 1 {
        let rest = names.drain(NAMED..).count();
        names.push(format!("{rest} more"));
    }
    let last = names.pop()?;
    Some(if names.is_empty() { last } else { format!("{} and {last}", names.join(", ")) })
}
