//! Whether one node is ready: it serves, and it votes wherever a shard counts on it. Another node may then be restarted.
//!
//! A replica cannot tell by itself that it is behind, or that its leader has lost the others. So the node is judged by
//! its shards' leaders as well as by its own status. Learners are left out: no quorum counts on one, and a node
//! should not leave a load balancer whenever a shard is copied to it.
//!
//! **Invariant:** anybody may ask, so however many do, there is one check at a time, and [`MIN_INTERVAL`] between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use client::{Client, Routes};
use tokio::{sync::Mutex, task::JoinSet, time::Instant};
use wire::{Addr, Condition, NodeStatus, ReplicaStatus, Role, Route};

const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// A probe is commonly given a second, and a dead leader takes all of this.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// A node that votes nowhere asks the leaders of this many shards, to see that it reaches the cluster.
const SHARDS_SAMPLED: usize = 3;

/// These are shown to callers with no token, so they name no node and no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("this node is too busy to answer")]
    Silent,
    #[error("this node has not joined a cluster, or has not heard of all its shards yet")]
    NotJoined,
    #[error("this node is drained, or is stopping, or has the archive of another cluster")]
    Leaving,
    #[error("this node reaches no leader with a majority for a shard that it needs; see `pennyrail status`")]
    NoMajority,
    #[error("a shard counts on a replica here that does not vote yet; it is catching up, or is being replaced")]
    NotVoting,
}

/// Of the client's first seed. Clones share their checks.
#[derive(Clone, Default)]
pub struct Readiness(Arc<Mutex<Option<Latest>>>);

struct Latest {
    verdict: Result<(), NotReady>,
    stale_at: Instant,
}

impl Readiness {
    pub async fn get(&self, client: &Client) -> Result<(), NotReady> {
        let (mut latest, client) = (self.0.clone().lock_owned().await, client.with_timeout(ANSWER_TIMEOUT));
        if let Some(latest) = latest.as_ref().filter(|latest| Instant::now() < latest.stale_at) {
            return latest.verdict;
        }
        // A task of its own, so that a caller who hangs up cannot make the next one start another check.
        let check = tokio::spawn(async move {
            let verdict = check(&client).await;
            *latest = Some(Latest { verdict, stale_at: Instant::now() + MIN_INTERVAL });
            verdict
        });
        check.await.expect("a check neither panics nor is cancelled")
    }
}

async fn check(client: &Client) -> Result<(), NotReady> {
    let node = client.seeds().first().cloned();
    let (own, hints) =
        tokio::try_join!(client.status(node.clone()), client.routes(node)).map_err(|_| NotReady::Silent)?;
    let mut routes = Routes::default();
    for route in hints {
        routes.learn(route);
    }
    if own.cluster_config.is_none() || !routes.covers_every_key() && !learn_from_others(client, &own, &mut routes).await
    {
        return Err(NotReady::NotJoined);
    }
    if own.condition == Condition::Leaving {
        return Err(NotReady::Leaving);
    }

    let (voted_in, others): (Vec<&Route>, Vec<&Route>) = routes
        .spans()
        .map(|(_, route)| &**route)
        .partition(|route| route.roster.voters.iter().any(|voter| voter.addr == own.addr));
    if voted_in.is_empty() {
        let sample = Vec::from_iter(others.iter().copied().step_by(others.len().div_ceil(SHARDS_SAMPLED)));
        let leaders = ask_leaders(client, &sample).await;
        return sample.iter().find_map(|route| working_leader(route, &leaders)).map(drop).ok_or(NotReady::NoMajority);
    }
    let leaders = ask_leaders(client, &voted_in).await;
    voted_in.iter().try_for_each(|route| {
        let leader = working_leader(route, &leaders).ok_or(NotReady::NoMajority)?;
        votes_under(leader, &own).then_some(()).ok_or(NotReady::NotVoting)
    })
}

/// Keys with no route may be those of a shard that counts on this node, unless the other nodes have no route either, as when
/// all of a shard's nodes have stayed away since every node was restarted. Returns whether another could be asked.
async fn learn_from_others(client: &Client, own: &NodeStatus, routes: &mut Routes) -> bool {
    let led = routes.spans().map(|(_, route)| route).filter(|route| route.leader().is_some());
    let voters = led.flat_map(|route| &route.roster.voters).map(|voter| voter.addr.clone());
    let others = BTreeSet::from_iter(voters.filter(|addr| *addr != own.addr));
    let mut asking = JoinSet::from_iter(others.into_iter().take(SHARDS_SAMPLED).map(|addr| {
        let client = client.clone();
        async move { client.routes(Some(addr)).await }
    }));
    let is_alone = asking.is_empty() && routes.spans().any(|(_, route)| route.leader().is_some());
    while let Some(answer) = asking.join_next().await {
        if let Ok(Ok(hints)) = answer {
            hints.into_iter().for_each(|route| _ = routes.learn(route));
            return true;
        }
    }
    is_alone
}

/// The statuses of those that answer.
async fn ask_leaders(client: &Client, routes: &[&Route]) -> BTreeMap<Addr, NodeStatus> {
    let leaders = BTreeSet::from_iter(routes.iter().filter_map(|route| Some(route.leader()?.addr.clone())));
    let asking = JoinSet::from_iter(leaders.into_iter().map(|addr| {
        let client = client.clone();
        async move { client.status(Some(addr)).await }
    }));
    asking.join_all().await.into_iter().flatten().map(|status| (status.addr.clone(), status)).collect()
}

/// The replica that the route names, if it still leads, has all its voters appointed, and hears a quorum of them.
fn working_leader<'a>(route: &Route, statuses: &'a BTreeMap<Addr, NodeStatus>) -> Option<&'a ReplicaStatus> {
    let node = statuses.get(&route.leader()?.addr)?;
    let leader = node.replicas.iter().find(|replica| replica.replica == route.leader)?;
    let is_formed = leader.roster.voters.len() >= node.cluster_config?.replicas.into();
    let has_quorum = leader.roster.is_quorum(|voter| !leader.missing.contains(&voter));
    (leader.role == Role::Leader && is_formed && has_quorum && leader.vouched && !leader.outdated).then_some(leader)
}

/// Whether every voter that the leader has on this node is there, vouched for, in its term, and keeping up.
fn votes_under(leader: &ReplicaStatus, own: &NodeStatus) -> bool {
    leader.roster.voters.iter().filter(|voter| voter.addr == own.addr).all(|voter| {
        let here = own.replicas.iter().find(|replica| replica.replica == voter.replica);
        let votes = |here: &ReplicaStatus| {
            here.vouched && here.term == leader.term && matches!(here.role, Role::Leader | Role::Follower)
        };
        here.is_some_and(votes) && !leader.missing.contains(&voter.replica)
    })
}
