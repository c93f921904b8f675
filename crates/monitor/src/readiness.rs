//! The two probes of one node: whether it can serve callers, and whether the next machine may be taken away.
//!
//! A node is *serving* if it has joined, is not leaving, and reaches a working leader of any shard. It is *ready* if, besides,
//! a census finds every key's group whole.
//!
//! **Invariant:** a verdict comes from a check that began after it was asked for. Anybody may ask, so there is one check at a
//! time, which all who wait share, and [`MIN_INTERVAL`] between them.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use client::{Client, Contact, Error};
use tokio::{
    sync::Mutex,
    task::JoinSet,
    time::{Instant, sleep_until},
};
use wire::{Addr, Condition, Denial, NodeStatus};

const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// A node that takes longer to give its status is passed over.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(700);
/// A node gives up a census after this long.
const CENSUS_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The nodes that one check may ask in its search for a working leader. The next check goes on with others.
const MAX_LEADERS_ASKED: usize = 16;

/// These are shown to callers with no token, so they name no node and no shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotReady {
    #[error("this node's HTTP server gets no answer from the node itself: {0}")]
    Silent(Contact),
    #[error("this node has not joined a cluster, or has not heard of any shard yet")]
    NotJoined,
    #[error("this node is drained, or was asked to be released, or is stopping, or has the archive of another cluster")]
    Leaving,
    #[error("this node reaches no leader with a majority, of any shard; see `pennyrail status`")]
    CutOff,
    #[error(
        "this node reaches no leader, and has other credentials than a node that it knows: one of them has missed a step of \
         `pennyrail rotate`, or has another cluster's. Give it the latest `node` folder, and restart it"
    )]
    OtherCredentials,
    #[error(
        "some shard is not known to have all its copies on machines that stay, and reach each other and the archive, so \
         stop no other machine yet; see `pennyrail status`, and point load balancers at /servez"
    )]
    NotWhole,
}

/// A probe of the client's first seed. Clones share their checks.
#[derive(Clone)]
pub struct Probe(Arc<Mutex<Checks>>);

#[derive(Default)]
struct Checks {
    needs_census: bool,
    /// The latest verdict, and when its check began.
    latest: Option<(Result<(), NotReady>, Instant)>,
    /// The node on which a working leader was last found.
    leader: Option<Addr>,
    searches: u64,
}

impl Probe {
    pub fn serving() -> Probe {
        Probe(Arc::default())
    }

    pub fn ready() -> Probe {
        Probe(Arc::new(Mutex::new(Checks { needs_census: true, ..Checks::default() })))
    }

    pub async fn get(&self, client: &Client) -> Result<(), NotReady> {
        let (asked, client) = (Instant::now(), client.with_timeout(ANSWER_TIMEOUT));
        let mut checks = self.0.clone().lock_owned().await;
        match checks.latest {
            Some((verdict, began)) if began > asked => return verdict,
            Some((_, began)) => sleep_until(began + MIN_INTERVAL).await,
            None => {}
        }
        // A task of its own, so that a caller who hangs up cannot make the next one start another check.
        let check = tokio::spawn(async move {
            let began = Instant::now();
            let verdict = checks.run(&client).await;
            checks.latest = Some((verdict, began));
            verdict
        });
        check.await.expect("a check panicked or was cancelled")
    }
}

impl Checks {
    async fn run(&mut self, client: &Client) -> Result<(), NotReady> {
        let node = &client.seeds()[0];
        let Ok(own) = client.status(Some(node.clone())).await else {
            return Err(NotReady::Silent(client.contact(node).await));
        };
        if own.cluster_config.is_none() {
            return Err(NotReady::NotJoined);
        }
        if own.condition == Condition::Leaving {
            return Err(NotReady::Leaving);
        }
        if !has_working_leader(&own) {
            self.reach_a_leader(client, node).await?;
        }
        if self.needs_census && client.with_timeout(CENSUS_TIMEOUT).is_whole(Some(node.clone())).await != Ok(true) {
            return Err(NotReady::NotWhole);
        }
        Ok(())
    }

    /// The routes grow with the cluster, so they are read only when the leader that was last found has failed.
    async fn reach_a_leader(&mut self, client: &Client, node: &Addr) -> Result<(), NotReady> {
        self.leader = find_working_leader(client, self.leader.take()).await;
        if self.leader.is_none() {
            let routes = client.routes(Some(node.clone())).await.map_err(|_| NotReady::Silent(Contact::Connected))?;
            if routes.is_empty() {
                return Err(NotReady::NotJoined);
            }
            self.searches += 1;
            let leaders = routes.iter().filter_map(|route| Some(&route.leader()?.addr));
            let shuffled =
                BTreeSet::from_iter(leaders.map(|it| (types::digest(&(node, self.searches, it)), it.clone())));
            let sample = Vec::from_iter(shuffled.into_iter().map(|(_, leader)| leader).take(MAX_LEADERS_ASKED));
            self.leader = find_working_leader(client, sample).await;
            let peers =
                routes.iter().flat_map(|route| route.roster.members()).map(|it| &it.addr).filter(|it| *it != node);
            if self.leader.is_none()
                && let Some(peer) = peers.min_by_key(|it| types::digest(&(self.searches, it)))
                && has_other_credentials(client, peer).await
            {
                return Err(NotReady::OtherCredentials);
            }
        }
        self.leader.as_ref().map(drop).ok_or(NotReady::CutOff)
    }
}

async fn has_other_credentials(client: &Client, peer: &Addr) -> bool {
    let (contact, status) = tokio::join!(client.contact(peer), client.status(Some(peer.clone())));
    contact == Contact::Untrusted || matches!(status, Err(Error::Denied(Denial::UnknownToken)))
}

/// The first of these nodes to show one.
async fn find_working_leader(client: &Client, nodes: impl IntoIterator<Item = Addr>) -> Option<Addr> {
    let mut asking =
        JoinSet::from_iter(
            nodes.into_iter().map(|node| {
                let client = client.clone();
                async move {
                    client.status(Some(node.clone())).await.is_ok_and(|it| has_working_leader(&it)).then_some(node)
                }
            }),
        );
    while let Some(answer) = asking.join_next().await {
        if let Ok(Some(node)) = answer {
            return Some(node);
        }
    }
    None
}

fn has_working_leader(node: &NodeStatus) -> bool {
    node.replicas.iter().any(|it| node.commits(it))
}
