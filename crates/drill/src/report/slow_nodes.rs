//! The nodes that called themselves slow, and how soon their work left them. Times are as exact as the status polls.

use std::collections::BTreeMap;

use serde::Serialize;
use wire::Role;

use crate::{
    clock::seconds,
    watch::{Entry, Fact},
};

#[derive(Debug, Serialize)]
pub struct SlowNode {
    pub node: String,
    /// When its status first said so.
    pub from: f64,
    /// Since when it has led nothing, for as long as it was slow. Null if it still led at the end of that.
    pub leads_gone: Option<f64>,
    /// The same, for its replicas.
    pub replicas_gone: Option<f64>,
}

pub fn slow_nodes(log: &[Entry]) -> Vec<SlowNode> {
    let mut nodes = BTreeMap::new();
    for Entry { at, node, fact } in log {
        let Fact::Status(status) = fact else { continue };
        if !status.condition.is_slow() {
            continue;
        }
        let (name, now) = (status.name.to_string(), seconds(*at));
        let slow =
            nodes.entry(node).or_insert(SlowNode { node: name, from: now, leads_gone: None, replicas_gone: None });
        let leads = status.replicas.iter().any(|replica| replica.role == Role::Leader);
        slow.leads_gone = (!leads).then(|| slow.leads_gone.unwrap_or(now));
        slow.replicas_gone = status.replicas.is_empty().then(|| slow.replicas_gone.unwrap_or(now));
    }
    nodes.into_values().collect()
}
