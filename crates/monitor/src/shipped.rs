//! The age of the shipped log's newest whole cut, which is what the loss of every node would cost.

use std::{collections::BTreeMap, time::Duration};

use client::Client;
use wire::{Addr, NodeStatus, Shipped};

use crate::{Finding, Severity, lists_nodes, wording::finding};

/// A failover or a fresh copy of a large shard is over by then.
const OVERDUE_AFTER: Duration = Duration::from_secs(30);

/// Asks the leader of the first key, or else any node that it has polled.
pub(crate) async fn find(client: &Client, statuses: &BTreeMap<Addr, NodeStatus>, timeout: Duration) -> Option<Shipped> {
    let node = statuses.values().max_by_key(|node| (lists_nodes(node), !node.replicas.is_empty()))?;
    client.with_timeout(timeout).shipped(node.addr.clone()).await.ok()
}

pub(crate) fn overdue(shipped: Option<Shipped>) -> Option<Finding> {
    let shipped = shipped.filter(|it| it.exposure() >= OVERDUE_AFTER)?;
    let summary = match shipped.cut_age {
        Some(age) => format!("The shipped log's newest whole cut is {} s old.", age.as_secs()),
        None => "The shipped log has no whole cut.".into(),
    };
    let advice = "The loss of every node would lose all later requests. A cut needs the archive and every shard, so mend any other \
                  finding first. After an outage, it waits until the shards have been copied afresh.";
    finding(Severity::Warning, "cut_overdue", summary, advice)
}
