//! Asks every node about itself, except those that have been released.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use client::{Client, Error, Unknown};
use tokio::task::JoinSet;
use wire::{Addr, BackupName, ClusterConfig, Member, NodeRecord, NodeStatus, ReplicaStatus, Route, Unavailable};

/// A node that takes longer than this to speak of itself is taken to be dead.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Nodes asked at once. Each may need a new connection.
const AT_ONCE: usize = 128;

pub struct Survey {
    pub node_records: Vec<NodeRecord>,
    /// Of the nodes that answered.
    pub statuses: BTreeMap<Addr, NodeStatus>,
    /// The nodes that answered in another version of the wire format, and so count as silent, with that version.
    pub other_versions: BTreeMap<Addr, u8>,
    /// The nodes that count as silent because they cannot tell whether the token has been revoked.
    pub withheld: BTreeSet<Addr>,
    /// One node's hints. They place the shards of which no replica answered.
    pub routes: Vec<Arc<Route>>,
}

impl Survey {
    /// Fails only if no node at all answers.
    pub async fn take(client: &Client) -> Result<Survey, Error> {
        let (node_records, routes) = tokio::try_join!(client.node_records(), client.routes(None))?;
        let mut unasked = node_records.iter().filter(|node_record| node_record.intent.is_on());
        let (mut asking, mut statuses) = (JoinSet::new(), BTreeMap::new());
        let (mut other_versions, mut withheld) = (BTreeMap::new(), BTreeSet::new());
        loop {
            for node_record in unasked.by_ref().take(AT_ONCE - asking.len()) {
                let (client, addr) = (client.with_timeout(STATUS_TIMEOUT), node_record.addr.clone());
                asking.spawn(async move { (client.status(Some(addr.clone())).await, addr) });
            }
            match asking.join_next().await {
                Some(Ok((Ok(status), _))) => _ = statuses.insert(status.addr.clone(), status),
                Some(Ok((Err(Error::Unknown(Unknown::Version(version))), addr))) => {
                    other_versions.insert(addr, version);
                }
                Some(Ok((Err(Error::Unknown(Unknown::Unavailable(Unavailable::NoOwner))), addr))) => {
                    withheld.insert(addr);
                }
                Some(_dead) => {}
                None => return Ok(Survey { node_records, statuses, other_versions, withheld, routes }),
            }
        }
    }

    pub(crate) fn asked(&self) -> usize {
        self.node_records.iter().filter(|node_record| node_record.intent.is_on()).count()
    }

    pub(crate) fn up(&self) -> impl Iterator<Item = &NodeStatus> {
        self.statuses.values()
    }

    pub(crate) fn replicas(&self) -> impl Iterator<Item = &ReplicaStatus> {
        self.up().flat_map(|node| &node.replicas)
    }

    pub(crate) fn cluster_config(&self) -> Option<ClusterConfig> {
        self.up().find_map(|node| node.cluster_config)
    }

    /// With its age.
    pub(crate) fn newest_backup(&self) -> Option<(BackupName, Duration)> {
        self.up().filter_map(|node| node.backups.newest).max()
    }

    /// Whether the member's node still has the disk that the replica was put on. None if it did not answer.
    pub(crate) fn has_its_disk(&self, member: &Member) -> Option<bool> {
        self.statuses.get(&member.addr).map(|node| node.disk == member.disk)
    }
}
