//! Asks every node about itself.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use client::{Client, Error};
use tokio::task::JoinSet;
use wire::{Addr, Charter, Member, NodeStatus, ReplicaStatus, Route};

/// A node that takes longer than this to speak of itself is taken to be down.
const PATIENCE: Duration = Duration::from_secs(1);
/// Nodes asked at once. Each answer lists every node, so a thousand at once would be a million addresses.
const AT_ONCE: usize = 128;

pub struct Survey {
    /// Every node that the first one asked has heard of. None if it did not answer.
    pub nodes: BTreeMap<Addr, Option<NodeStatus>>,
    /// One node's hints. They place the shards of which no replica answered.
    pub routes: Vec<Arc<Route>>,
}

impl Survey {
    /// Fails only if no node at all answers.
    pub async fn take(client: &Client) -> Result<Survey, Error> {
        let first = client.status(None).await?;
        let routes = client.routes(Some(first.addr)).await?;
        let (mut unasked, mut asking, mut nodes) = (first.nodes.into_iter(), JoinSet::new(), BTreeMap::new());
        loop {
            for addr in unasked.by_ref().take(AT_ONCE - asking.len()) {
                let client = client.with_timeout(PATIENCE);
                asking.spawn(async move {
                    let status = client.status(Some(addr.clone())).await.ok();
                    (addr, status.map(|status| NodeStatus { nodes: Vec::new(), ..status }))
                });
            }
            let Some(answer) = asking.join_next().await else { return Ok(Survey { nodes, routes }) };
            nodes.extend(answer.ok());
        }
    }

    pub(crate) fn up(&self) -> impl Iterator<Item = &NodeStatus> {
        self.nodes.values().flatten()
    }

    pub(crate) fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.up().flat_map(|node| &node.replicas)
    }

    pub(crate) fn charter(&self) -> Option<Charter> {
        self.up().find_map(|node| node.charter)
    }

    /// Whether the member's node answered, and still has the disk that the replica was put on.
    pub(crate) fn has_found(&self, member: &Member) -> bool {
        self.nodes.get(&member.addr).and_then(Option::as_ref).is_some_and(|node| node.disk == member.disk)
    }
}
