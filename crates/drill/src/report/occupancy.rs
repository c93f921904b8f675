//! How many nodes were in use. One is in use while it holds any replica, be that only a copy on its way in.

use std::collections::BTreeSet;

use check::Time;

use crate::watch::{Entry, Fact};

/// For each of the first `seconds`, the nodes that were in use at any moment of it. A node that is down counts as it
/// last was.
pub fn nodes_in_use(log: &[Entry], seconds: usize) -> Vec<usize> {
    let statuses = log.iter().filter_map(|entry| match &entry.fact {
        Fact::Status(status) => Some((entry.at, &entry.node, !status.replicas.is_empty())),
        _ => None,
    });
    let mut statuses: Vec<_> = statuses.collect();
    statuses.sort_by_key(|&(at, ..)| at);
    let (mut statuses, mut holding) = (statuses.into_iter().peekable(), BTreeSet::new());
    let count = |second: u64| {
        let mut used = holding.clone();
        while let Some((_, node, holds)) = statuses.next_if(|&(at, ..)| at < Time((second + 1) * 1_000_000)) {
            if holds {
                holding.insert(node);
                used.insert(node);
            } else {
                holding.remove(node);
            }
        }
        used.len()
    };
    (0..seconds as u64).map(count).collect()
}
