//! Keeps bulk work from outrunning the archive.
//!
//! A shard takes payments faster than it archives them, and refuses everybody once its backlog reaches the budget. That
//! budget is for the archive's outages, so a bulk load leaves most of it alone.

use std::time::Duration;

use tokio::{sync::watch, time::sleep};
use wire::{NodeStatus, Role};

use crate::Client;

/// Bulk work waits while any shard has used more than its archive budget divided by this.
const BUDGET_DIVISOR: u64 = 8;
/// But a shard writes early only from a quarter of its budget, or from so many records. Below that, each would wait for the other.
const EARLY_WRITE_RECORDS: u64 = 1 << 20;
/// The pause between two surveys of the nodes, and what each node adds to it.
const PAUSE: Duration = Duration::from_millis(200);
const PAUSE_PER_NODE: Duration = Duration::from_millis(2);
/// How long a node has to answer.
const SURVEY_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that one chunk waits for a backlog to shrink.
const MAX_WAIT: Duration = Duration::from_secs(10);

/// It watches the cluster until its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Backpressure(watch::Receiver<bool>);

impl Backpressure {
    pub fn new(client: &Client) -> Backpressure {
        let (client, (is_on, backpressure)) = (client.with_timeout(SURVEY_TIMEOUT), watch::channel(false));
        tokio::spawn(async move {
            loop {
                let nodes = client.statuses().await.unwrap_or_default();
                let Ok(()) = is_on.send(nodes.iter().any(|(_, status)| status.as_ref().is_ok_and(is_behind))) else {
                    return;
                };
                sleep(PAUSE + PAUSE_PER_NODE * nodes.len() as u32).await;
            }
        });
        Backpressure(backpressure)
    }

    pub async fn after_room<T>(self, work: impl Future<Output = T>) -> T {
        self.wait_for_room().await;
        work.await
    }

    pub async fn wait_for_room(mut self) {
        let _ = tokio::time::timeout(MAX_WAIT, self.0.wait_for(|is_on| !is_on)).await;
    }
}

fn is_behind(node: &NodeStatus) -> bool {
    let most = (node.archive_budget / BUDGET_DIVISOR).max(EARLY_WRITE_RECORDS.min(node.archive_budget / 3));
    node.replicas.iter().any(|replica| replica.role == Role::Leader && replica.unarchived > most)
}
