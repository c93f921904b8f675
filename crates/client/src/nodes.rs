//! The cluster's nodes: what each is doing, and draining and removing them.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use routing::Routes;
use wire::{Addr, Intent, NodeRecord, NodeStatus, Role};

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
};

/// A node that takes longer than this to give its status is taken for dead.
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// One node of the cluster, as [`Client::nodes`] finds it.
#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    /// What the cluster knows of it by gossip.
    pub record: NodeRecord,
    /// Its own report, or `None` if it did not answer. A released node is not asked.
    pub status: Option<NodeStatus>,
    /// The replicas that it holds, or that shards still expect it to hold.
    pub replicas: usize,
    /// It did not answer, and some shard's nodes are not known. So it may hold replicas that are not counted.
    pub may_hold_more: bool,
}

/// What a node is doing, as an operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// It holds replicas.
    Serving,
    /// It holds nothing, and may be released.
    Idle,
    /// It has been drained, and is not empty yet.
    Draining,
    /// It has agreed to be switched off, and has not been started since.
    Released,
    /// It does not answer.
    Dead,
}

impl Node {
    fn new(record: NodeRecord, status: Option<NodeStatus>, routes: &Routes, is_current: bool) -> Node {
        let members = routes.spans().flat_map(|(_, route)| route.roster.members());
        let counted_on = members.filter(|member| member.addr == record.addr).count();
        let replicas = status.as_ref().map_or(0, |status| status.replicas.len()).max(counted_on);
        Node { may_hold_more: status.is_none() && !is_current, record, status, replicas }
    }

    /// What the node is doing.
    pub fn state(&self) -> NodeState {
        match (&self.status, self.replicas, self.record.intent) {
            (_, 0, Intent::Released) => NodeState::Released,
            (None, ..) => NodeState::Dead,
            (_, 0, _) => NodeState::Idle,
            (.., Intent::Drain) => NodeState::Draining,
            _ => NodeState::Serving,
        }
    }
}

/// No route leads to the receiver of a sealed split. And one with no leader is only what some replica found on its disk,
/// which may have been replaced long ago.
fn names_every_member(routes: &Routes) -> bool {
    routes.is_complete() && routes.spans().all(|(_, route)| route.term > 0)
}

/// Whether each route's leader has just said that it leads that shard, with no member that the route lacks. A route can have
/// a leader and still be from before a repair.
fn is_confirmed(routes: &Routes, statuses: &BTreeMap<Addr, NodeStatus>) -> bool {
    routes.spans().all(|(_, route)| {
        let replicas = route.leader().and_then(|leader| statuses.get(&leader.addr)).map_or(&[][..], |it| &it.replicas);
        replicas.iter().any(|it| {
            (it.role, it.marker) == (Role::Leader, Some(route.marker))
                && it.roster.members().all(|member| route.roster.member(member.replica).is_some())
        })
    })
}

impl Client {
    /// What one node knows of every node that has not been removed. No other is asked.
    pub async fn node_records(&self) -> Result<Vec<NodeRecord>, Error> {
        ask!(self, Ask::NodeRecords, Reply::NodeRecords)
    }

    /// The nodes that are meant to be running.
    pub(crate) async fn addresses(&self) -> Result<Vec<Addr>, Error> {
        Ok(self
            .node_records()
            .await?
            .into_iter()
            .filter(|record| record.intent.is_on())
            .map(|record| record.addr)
            .collect())
    }

    /// Every node that has not been removed, by name. A dead one makes it take a second.
    pub async fn nodes(&self) -> Result<Vec<Node>, Error> {
        let mut node_records = self.node_records().await?;
        node_records.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        self.visit(node_records).await
    }

    /// The node with this name or address, if there is one.
    pub async fn node(&self, name: &str) -> Result<Option<Node>, Error> {
        let mut node_records = self.node_records().await?;
        node_records.retain(|record| *record.name == *name || record.addr.as_str() == name);
        if let [first, second, ..] = &node_records[..] {
            let (first, second) = (&first.addr, &second.addr);
            return Err(Error::Conflict(format!("{first} and {second} are both called {name}; give the address")));
        }
        Ok(self.visit(node_records).await?.pop())
    }

    /// Drains a node, lets it serve again, releases it or forgets it. A drain has only begun when this returns.
    pub async fn assign(&self, node: Node, intent: Intent) -> Result<Node, Error> {
        if intent == Intent::Removed && node.status.is_some() {
            return Err(Error::Conflict(format!("{} is running; drain it and stop it first", node.record.name)));
        }
        if intent == Intent::Removed && !names_every_member(&self.known_shards(self.timeout).await?) {
            let name = &node.record.name;
            return Err(Error::Conflict(format!(
                "{name} may hold a shard whose nodes are not known; see `pennyrail status`"
            )));
        }
        if (node.record.intent, intent) == (Intent::Released, Intent::Released) {
            self.release_again(&node.record.addr).await?;
        } else {
            ask!(self, Ask::Assign(node.record.addr.clone(), intent), Reply::Done)?;
        }
        Ok(Node { record: NodeRecord { intent, ..node.record }, ..node })
    }

    /// The record may be stale, so the node itself is asked. But it may be off already, and the record is then confirmed
    /// as any order is, by nodes that would have heard of its return.
    async fn release_again(&self, node: &Addr) -> Result<(), Error> {
        let hasty = self.with_timeout(STATUS_TIMEOUT.min(self.timeout));
        match ask!(hasty, Ask::Assign(node.clone(), Intent::Released), Reply::Done) {
            Err(Error::Unknown(_)) => ask!(self, Ask::ConfirmRelease(node.clone()), Reply::Done),
            answer => answer,
        }
    }

    async fn visit(&self, node_records: Vec<NodeRecord>) -> Result<Vec<Node>, Error> {
        let on = BTreeSet::from_iter(node_records.iter().filter(|it| it.intent.is_on()).map(|it| it.addr.clone()));
        let mut statuses = self.prompt_statuses(on.iter().cloned().collect()).await;
        let routes = self.known_shards(STATUS_TIMEOUT.min(self.timeout)).await?;
        let mut is_current = names_every_member(&routes);
        if is_current && statuses.len() < on.len() {
            let leaders =
                BTreeSet::from_iter(routes.spans().filter_map(|(_, route)| Some(route.leader()?.addr.clone())));
            statuses.extend(self.prompt_statuses(leaders.difference(&on).cloned().collect()).await);
            is_current = is_confirmed(&routes, &statuses);
        }
        let node = |record: NodeRecord| {
            let status = statuses.remove(&record.addr).filter(|_| record.intent.is_on());
            Node::new(record, status, &routes, is_current)
        };
        Ok(node_records.into_iter().map(node).collect())
    }

    /// Those of the nodes that answer in time.
    async fn prompt_statuses(&self, nodes: Vec<Addr>) -> BTreeMap<Addr, NodeStatus> {
        let hasty = self.with_timeout(STATUS_TIMEOUT);
        let answers = ask_all!(hasty, nodes.iter().map(|node| Ask::Status(Some(node.clone()))), Reply::Status);
        // The address may lead to another node by now, such as one that was installed in its place under a host name.
        let own = nodes.into_iter().zip(answers).filter_map(|(node, status)| status.ok().filter(|it| it.addr == node));
        own.map(|status| (status.addr.clone(), *status)).collect()
    }
}
