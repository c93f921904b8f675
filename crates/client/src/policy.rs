//! Reads the policy from the node that has every confirmed order: the leader of the first key. Any other may trail it.
//! From format 6 on, that leader answers through its log, which shows that it has not been deposed or reverted.

use futures_util::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep};
use types::Key;
use wire::{Format, NodeStatus, Policy, ReplicaStatus, Role, Unavailable};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    admin::ASK_AGAIN,
    client::{ask, ask_all},
    nodes::STATUS_TIMEOUT,
};

/// What the orders that have been confirmed so far ask of the cluster.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ordered {
    /// How shards are split, merged and backed up.
    pub policy: Policy,
    /// Of each shard.
    pub replicas: u8,
}

impl Client {
    /// The policy, with every change that was confirmed before the call.
    pub async fn policy(&self) -> Result<Ordered, Error> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match self.first_leader().await? {
                Some(NodeStatus { format, .. }) if format >= Format::V6 => {
                    return ask!(self, Ask::Policy, Reply::Policy).map(|ordered| *ordered);
                }
                Some(NodeStatus { policy, cluster_config: Some(cluster), .. }) => {
                    return Ok(Ordered { policy, replicas: cluster.replicas });
                }
                _ => {}
            }
            if Instant::now() >= deadline {
                return Err(Error::Unknown(Unknown::Unavailable(Unavailable::NoOwner)));
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// The status of the first key's leader, if a quorum of its voters knows no later term.
    async fn first_leader(&self) -> Result<Option<NodeStatus>, Error> {
        let routes = self.routes(None).await?;
        let hasty = self.with_timeout(STATUS_TIMEOUT);
        let first = routes.iter().find(|route| route.marker.prefix.contains(Key(0)));
        let voters = first.iter().flat_map(|route| &route.roster.voters);
        let mut asked = FuturesUnordered::from_iter(voters.map(|voter| hasty.status(Some(voter.addr.clone()))));
        let mut heard = Vec::new();
        while let Some(status) = asked.next().await {
            heard.extend(status);
            let leads = |node: &NodeStatus| node.replicas.iter().any(|replica| is_first_leader(replica, &heard));
            if let Some(leader) = heard.iter().position(leads) {
                return Ok(Some(heard.swap_remove(leader)));
            }
        }
        Ok(None)
    }
}

fn is_first_leader(replica: &ReplicaStatus, heard: &[NodeStatus]) -> bool {
    let others = || heard.iter().flat_map(|node| &node.replicas);
    replica.role == Role::Leader
        && replica.marker.is_some_and(|marker| marker.prefix.contains(Key(0)))
        && replica.roster.is_quorum(|voter| others().any(|it| it.replica == voter && it.term <= replica.term))
}
