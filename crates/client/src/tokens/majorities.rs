//! Finds out whether the nodes that have answered speak for the whole cluster: they are a majority of every shard, and each shard
//! has since committed an entry, so its leader has heard from one of them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use routing::Routes;
use tokio::time::{Instant, sleep};
use types::AccountId;
use wire::{Addr, ReplicaStatus, Roster, Route};

use super::{Audience, CONFIRM_TIMEOUT};
use crate::{Ask, Client, Reply, client::ask_all};

/// A range that is between its seal and its activation has no shard. It usually has one after this.
const HANDOFF_PAUSE: Duration = Duration::from_millis(200);

fn has_quorum(roster: &Roster, agrees: impl Fn(&Addr) -> bool) -> bool {
    roster.has_quorum(|voter| agrees(&voter.addr))
}

/// The shards, if these nodes are a majority of each. Routes may be stale, so it goes by the rosters that their own replicas
/// have. No roster is left behind until one of any such majority has seen it change.
fn cover_every_shard<'a>(shown: impl Iterator<Item = (&'a Addr, &'a Vec<ReplicaStatus>)>) -> Option<Routes> {
    let (mut routes, mut nodes) = (Routes::default(), BTreeSet::new());
    for (node, replicas) in shown {
        nodes.insert(node);
        for replica in replicas {
            let Some(marker) = replica.marker else { continue };
            routes.learn(Arc::new(Route { marker, roster: replica.roster.clone(), term: 0, leader: replica.replica }));
        }
    }
    let are_covered = routes.spans().all(|(_, route)| has_quorum(&route.roster, |node| nodes.contains(node)));
    (routes.is_complete() && are_covered).then_some(routes)
}

impl Client {
    /// Whether every one of these shards commits an entry now.
    async fn read_through(&self, shards: &Routes) -> bool {
        let accounts = Vec::from_iter(shards.spans().map(|(span, _)| AccountId::with_key(span.first())));
        self.with_timeout(CONFIRM_TIMEOUT).account_batch(&accounts).await.iter().all(Result::is_ok)
    }

    /// Whether no shard can commit anything without hearing from the nodes that have answered.
    pub(super) async fn binds_every_shard(&self, audience: &Audience, silent: &[Addr]) -> bool {
        let deadline = Instant::now() + CONFIRM_TIMEOUT;
        loop {
            match self.covered_shards(audience, silent).await {
                Some(shards) => return self.read_through(&shards).await,
                None if Instant::now() >= deadline => return false,
                None => sleep(HANDOFF_PAUSE).await,
            }
        }
    }

    /// The shards, if the nodes that have answered are a majority of each, by the rosters that they have now.
    async fn covered_shards(&self, audience: &Audience, silent: &[Addr]) -> Option<Routes> {
        let asks =
            audience.nodes.iter().filter(|node| !silent.contains(node)).map(|node| Ask::Status(Some(node.clone())));
        let statuses = Vec::from_iter(ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::Status).flatten());
        cover_every_shard(statuses.iter().map(|it| (&it.addr, &it.replicas)).filter(|(node, _)| !silent.contains(node)))
    }
}
