//! What can be learned beyond the nodes that answer here: from other nodes, and from how far a new connection gets.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::ErrorKind,
    time::Duration,
};

use tokio::{net::lookup_host, time::timeout};
use wire::{Addr, NodeStatus};

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
    link,
};

/// A node that is really dead makes every survey take this much longer.
const RELAY_TIMEOUT: Duration = Duration::from_millis(400);
/// The nodes that are asked about each silent one. The first may be cut off from it too.
const MAX_RELAYS: usize = 2;

/// How far a new connection to a node got.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, thiserror::Error)]
pub enum Contact {
    /// The name has no address, or the look-up outlasted the timeout. That says nothing about the node.
    #[error("its name does not resolve here, or not in time")]
    Unresolved,
    /// Nothing came back from the address.
    #[error("nothing answers at its address")]
    Unanswered,
    /// Nothing listens at the address.
    #[error("its address refuses connections")]
    Refused,
    /// Something listens there, and the TLS handshake failed.
    #[error("its certificate is not accepted here, so check that all credentials come from one authority")]
    Untrusted,
    /// The connection was made.
    #[error("it takes connections and says nothing, as when it is starting, overloaded, paused or fenced")]
    Connected,
}

impl Client {
    /// Whether any one machine may be taken away: every shard, and every new shard of a split, has shown during this call that
    /// it has all of its voters. That node is asked, or any.
    pub async fn is_whole(&self, node: Option<Addr>) -> Result<bool, Error> {
        ask!(self, Ask::Census(node), Reply::Whole)
    }

    /// The statuses of those `silent` nodes that answer another node. It asks some that it has `heard`, or else the seeds, which
    /// may be known here by other addresses than those that they advertise.
    pub async fn statuses_through_others(
        &self,
        silent: &[Addr],
        heard: &BTreeMap<Addr, NodeStatus>,
    ) -> BTreeMap<Addr, NodeStatus> {
        if silent.is_empty() {
            return BTreeMap::new();
        }
        let hasty = self.with_timeout(RELAY_TIMEOUT);
        let mut relays =
            Vec::from_iter(heard.values().filter(|node| node.cluster_config.is_some()).map(|node| &node.addr));
        // Nodes that share a shard have a connection already, and so need no name server.
        let mut neighbours = BTreeMap::<&Addr, BTreeSet<&Addr>>::new();
        for &relay in &relays {
            for member in heard[relay].replicas.iter().flat_map(|it| it.roster.members()) {
                neighbours.entry(&member.addr).or_default().insert(relay);
            }
        }
        let seeds = Vec::from_iter(self.seeds().iter().filter(|seed| !silent.contains(seed)));
        if relays.is_empty() && !seeds.is_empty() {
            let statuses = ask_all!(hasty, seeds.iter().map(|&seed| Ask::Status(Some(seed.clone()))), Reply::Status);
            let able = seeds
                .into_iter()
                .zip(statuses)
                .filter(|(_, status)| status.as_deref().is_ok_and(|it| it.cluster_config.is_some()));
            relays.extend(able.map(|(seed, _)| seed));
        }
        if relays.is_empty() {
            return BTreeMap::new();
        }

        let mut asks = Vec::new();
        for (place, node) in silent.iter().enumerate() {
            let near = neighbours.remove(node).unwrap_or_default();
            let (before, after) = relays.split_at(place % relays.len());
            let chosen = near.iter().chain(after.iter().chain(before).filter(|it| !near.contains(**it)));
            asks.extend(chosen.take(MAX_RELAYS).map(|&relay| Ask::StatusThrough(relay.clone(), node.clone())));
        }
        let statuses = ask_all!(hasty, asks, Reply::Status).flatten().filter(|status| silent.contains(&status.addr));
        statuses.map(|status| (status.addr.clone(), *status)).collect()
    }

    /// Tries a new connection to this node, and sends nothing over it.
    pub async fn contact(&self, node: &Addr) -> Contact {
        if !matches!(timeout(self.timeout, lookup_host(node.as_str())).await, Ok(Ok(_))) {
            return Contact::Unresolved;
        }
        match timeout(self.timeout, link::dial(node, &self.credentials)).await {
            Ok(Ok(_)) => Contact::Connected,
            Ok(Err(error)) if error.kind() == ErrorKind::ConnectionRefused => Contact::Refused,
            Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => Contact::Untrusted,
            Ok(Err(_)) | Err(_) => Contact::Unanswered,
        }
    }
}
