//! The cluster's nodes: what each is doing, and draining and removing them.
//!
//! **Invariant:** a node that is drained or silent is called empty only on the word of every shard's leader. Its own report is not
//! enough: its volume may not be mounted, and a leader may have chosen it for a replica that it has yet to hear of.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use routing::Routes;
use wire::{Addr, Intent, NodeRecord, NodeStatus, ReplicaStatus, Role};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    client::{ask, ask_all},
    versions,
};

/// A node that takes longer than this to give its status is taken for dead.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);

/// One node of the cluster, as [`Client::nodes`] finds it.
#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    /// What the cluster knows of it by gossip.
    pub record: NodeRecord,
    /// Its own report, or `None` if it did not answer. A released node is asked only when it is released again.
    pub status: Option<NodeStatus>,
    /// It runs, but gave no report, since it cannot tell whether the caller's token has been revoked.
    pub withholds_status: bool,
    /// The replicas that it holds, or that shards still expect it to hold.
    pub replicas: usize,
    /// None are counted, but some shard has not shown that it does without this node, as a scribe too. Its folder must be kept.
    pub may_hold_more: bool,
}

/// What a node is doing, as an operator sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NodeState {
    /// It holds replicas.
    Serving,
    /// It holds nothing, and may be released.
    Idle,
    /// It has been drained, and is not known to be empty yet.
    Draining,
    /// It has agreed to be switched off, and has not been started since.
    Released,
    /// It does not answer.
    Dead,
    /// It runs, but cannot check the caller's token, and so shows it nothing.
    Withheld,
}

impl Node {
    fn new(record: NodeRecord, status: Option<NodeStatus>, withholds_status: bool, routes: &Routes) -> Node {
        let members = routes.spans().flat_map(|(_, route)| route.roster.members());
        let counted_on = members.filter(|member| member.addr == record.addr).count();
        let replicas = status.as_ref().map_or(0, |status| status.replicas.len()).max(counted_on);
        Node {
            may_hold_more: replicas == 0 && !routes.names_every_member(),
            record,
            status,
            withholds_status,
            replicas,
        }
    }

    /// Whether an operator may be about to delete its folder, because nothing so far says that it is needed.
    fn seems_disposable(&self) -> bool {
        let is_dead = self.status.is_none() && self.record.intent.is_on();
        self.replicas == 0 && !self.may_hold_more && (is_dead || self.record.intent == Intent::Drain)
    }

    /// What the node is doing.
    pub fn state(&self) -> NodeState {
        match (&self.status, self.replicas, self.record.intent) {
            (_, 0, Intent::Released) => NodeState::Released,
            (None, ..) if self.withholds_status => NodeState::Withheld,
            (None, ..) => NodeState::Dead,
            (_, 0, Intent::Drain) if self.may_hold_more => NodeState::Draining,
            (_, 0, _) => NodeState::Idle,
            (.., Intent::Drain) => NodeState::Draining,
            _ => NodeState::Serving,
        }
    }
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

/// No route names the nodes of a split's receiver before its activation.
fn is_splitting(status: &NodeStatus) -> bool {
    status.replicas.iter().any(|it| it.role == Role::Leader && it.handoff.is_some_and(|(it, _)| it.is_split()))
}

impl Client {
    /// What one node knows of every node that has not been removed. No other is asked.
    pub async fn node_records(&self) -> Result<Vec<NodeRecord>, Error> {
        ask!(self, Ask::NodeRecords, Reply::NodeRecords)
    }

    /// The same, of this node.
    pub async fn node_records_at(&self, node: Addr) -> Result<Vec<NodeRecord>, Error> {
        ask!(self, Ask::NodeRecordsAt(node), Reply::NodeRecords)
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
        self.assign_if(node, intent, None).await
    }

    /// Like [`assign`](Client::assign). If it names a [version](Client::node_version) that the node's record no longer has, it
    /// changes nothing.
    pub async fn assign_if(&self, mut node: Node, intent: Intent, version: Option<u64>) -> Result<Node, Error> {
        if let Some(version) = version {
            versions::check(version, self.node_version(&node.record.addr).await?)?;
        }
        if intent == Intent::Removed && node.record.intent == Intent::Released {
            // It was not asked for its status when it was found.
            let (statuses, withholding) = self.prompt_answers(vec![node.record.addr.clone()]).await;
            if !statuses.is_empty() || !withholding.is_empty() {
                return Err(Error::Conflict(format!("{} is running; stop it first", node.record.name)));
            }
        }
        if intent == Intent::Removed && (node.status.is_some() || node.withholds_status) {
            return Err(Error::Conflict(format!("{} is running; drain it and stop it first", node.record.name)));
        }
        if intent == Intent::Removed && !self.known_shards(self.timeout).await?.names_every_member() {
            let name = &node.record.name;
            return Err(Error::Conflict(format!(
                "{name} may hold a shard whose nodes are not known; see `pennyrail status`"
            )));
        }
        if (node.record.intent, intent) == (Intent::Serve, Intent::Drain)
            && let Some(cluster) = node.status.as_ref().and_then(|status| status.cluster_config)
        {
            self.check_machines(cluster.replicas, Some(&node.record)).await?;
        }
        if (node.record.intent, intent) == (Intent::Released, Intent::Released) {
            node.status = self.release_again(&node.record.addr, version).await?;
        } else {
            self.send_assignment(&node.record.addr, intent, version).await?;
        }
        // What was seen before a drain does not show that no leader has chosen the node since.
        let may_hold_more =
            node.may_hold_more || intent == Intent::Drain && node.record.intent != intent && node.replicas == 0;
        Ok(Node { record: NodeRecord { intent, ..node.record }, may_hold_more, ..node })
    }

    async fn send_assignment(&self, node: &Addr, intent: Intent, version: Option<u64>) -> Result<(), Error> {
        match version {
            Some(version) => self.send_checked(Ask::AssignIf(node.clone(), intent, version)).await,
            None => ask!(self, Ask::Assign(node.clone(), intent), Reply::Done),
        }
    }

    /// The leader that makes an order counts records, and cannot tell which nodes are gone. So a drain, or a higher number of
    /// replicas, is refused here if it relies on one that is silent. A drain may still rely on one that a shard counts on already.
    pub(crate) async fn check_machines(&self, replicas: u8, drained: Option<&NodeRecord>) -> Result<(), Error> {
        let mut others = self.node_records().await?;
        let zones = wire::Zones::from_iter(&others);
        let spread = drained.map_or(zones.spread(replicas), |node| zones.spread_without(node, replicas));
        let without = drained.map_or(String::new(), |node| format!(" without {}", node.name));
        others.retain(|it| it.intent == Intent::Serve && drained.is_none_or(|node| it.addr != node.addr));
        let routes = self.known_shards(STATUS_TIMEOUT.min(self.timeout)).await?;
        let members = BTreeSet::from_iter(routes.spans().flat_map(|(_, it)| it.roster.members()).map(|it| &it.addr));
        let (mut present, asked): (Vec<_>, Vec<_>) =
            others.iter().partition(|it| drained.is_some() && members.contains(&it.addr));
        let machines = |nodes: &[&NodeRecord]| spread.places(nodes.iter().map(|it| &it.domain));
        if machines(&present) >= spread.replicas {
            return Ok(());
        }
        let statuses = self.prompt_statuses(asked.iter().map(|it| it.addr.clone()).collect()).await;
        let (answering, silent): (Vec<_>, Vec<_>) = asked.into_iter().partition(|it| statuses.contains_key(&it.addr));
        present.extend(answering);
        let mut numbers = statuses.values().filter_map(|status| Some(status.cluster_config?.replicas));
        if drained.is_none() && numbers.all(|number| replicas <= number) {
            return Ok(());
        }
        match (silent.first(), machines(&present)) {
            (Some(NodeRecord { name: silent, .. }), left) if left < spread.replicas => Err(Error::Conflict(format!(
                "each shard needs {spread}, and{without} there are {left}, since {silent} does not answer; start it, or add one first"
            ))),
            _ => Ok(()),
        }
    }

    /// The record may be stale, so the node itself is asked. But it may be off already, and the record is then confirmed
    /// as any order is, by nodes that would have heard of its return.
    /// Returns its status only if it has itself agreed. A silent one may be booting, and is then bound by nothing.
    async fn release_again(&self, node: &Addr, version: Option<u64>) -> Result<Option<NodeStatus>, Error> {
        let hasty = self.with_timeout(STATUS_TIMEOUT.min(self.timeout));
        match hasty.send_assignment(node, Intent::Released, version).await {
            Ok(()) => Ok(self.prompt_statuses(vec![node.clone()]).await.remove(node)),
            // A node that tells of another version is not silent: it has been started again.
            Err(Error::Unknown(why)) if why != Unknown::Overtaken => {
                ask!(self, Ask::ConfirmRelease(node.clone()), Reply::Done).map(|()| None)
            }
            Err(error) => Err(error),
        }
    }

    async fn visit(&self, node_records: Vec<NodeRecord>) -> Result<Vec<Node>, Error> {
        let on = node_records.iter().filter(|it| it.intent.is_on()).map(|it| it.addr.clone());
        let (mut statuses, withholding) = self.prompt_answers(on.collect()).await;
        let routes = self.known_shards(STATUS_TIMEOUT.min(self.timeout)).await?;
        let node = |record: NodeRecord| {
            let (status, withholds_status) = (statuses.remove(&record.addr), withholding.contains(&record.addr));
            Node::new(record, status, withholds_status, &routes)
        };
        let mut nodes = Vec::from_iter(node_records.into_iter().map(node));
        self.confirm_empty(nodes.iter_mut().filter(|it| it.seems_disposable()).collect(), &routes).await;
        Ok(nodes)
    }

    /// A leader that has heard of a drain chooses that node no more, and gives up a learner or an unsealed split that has chosen it.
    /// A node that has heard of its own takes no replica. So their records are read first, and only then what they hold.
    async fn confirm_empty(&self, nodes: Vec<&mut Node>, routes: &Routes) {
        if nodes.is_empty() {
            return;
        }
        let leaders = BTreeSet::from_iter(routes.spans().filter_map(|(_, route)| Some(route.leader()?.addr.clone())));
        let answering = nodes.iter().filter(|it| it.status.is_some()).map(|it| it.record.addr.clone());
        let asked = Vec::from_iter(&leaders | &answering.collect());
        let has_drained = nodes.iter().any(|it| it.record.intent == Intent::Drain);
        let asks = asked.iter().filter(|_| has_drained).cloned().map(Ask::NodeRecordsAt);
        let hasty = self.with_timeout(STATUS_TIMEOUT);
        let heard = Vec::from_iter(ask_all!(hasty, asks, Reply::NodeRecords));
        let statuses = self.prompt_statuses(asked).await;
        let (is_current, is_any_splitting) = (is_confirmed(routes, &statuses), statuses.values().any(is_splitting));
        let may_scribe = |it: &&NodeStatus| it.replicas.is_empty();
        let empty = Vec::from_iter(statuses.values().filter(may_scribe).map(|it| it.addr.clone()));
        let posts = empty.iter().zip(ask_all!(hasty, empty.iter().cloned().map(Ask::Scribing), Reply::Scribing));
        let scribes = BTreeSet::from_iter(posts.filter_map(|(node, it)| (!it.ok()?.posts.is_empty()).then_some(node)));
        for node in nodes {
            let NodeRecord { addr, version, intent, .. } = &node.record;
            let is_the_drain = |it: &NodeRecord| it.addr == *addr && it.version >= *version && it.intent == *intent;
            let is_heard = *intent != Intent::Drain
                || heard.iter().all(|records| records.as_ref().is_ok_and(|records| records.iter().any(is_the_drain)));
            // A split's seal may be in its log already, and only a node that answers can show that it has no part in that.
            let holds_nothing = statuses.get(addr).map_or(!is_any_splitting, |it| it.replicas.is_empty());
            node.may_hold_more = !(is_current && is_heard && holds_nothing) || scribes.contains(addr);
        }
    }

    /// A node that reaches others: the preferred one if it leads a shard or some leader hears it, or else any leader.
    /// One that also reaches the archive comes before all that do not, since a backup's node writes its manifest.
    pub(crate) async fn connected_node(&self, preferred: Option<&NodeStatus>) -> Option<Addr> {
        let leads = |replica: &&ReplicaStatus| replica.role == Role::Leader;
        let lacks_archive = |node: &&NodeStatus| !node.archive.works();
        if let Some(node) = preferred.filter(|node| !lacks_archive(node) && node.replicas.iter().any(|it| leads(&it))) {
            return Some(node.addr.clone());
        }
        let statuses = self.prompt_statuses(self.addresses().await.ok()?).await;
        let led = statuses.values().flat_map(|node| node.replicas.iter().filter(leads).map(move |it| (node, it)));
        let is_heard = |node: &&NodeStatus| {
            led.clone().any(|(_, it)| {
                it.roster.voters.iter().any(|voter| voter.addr == node.addr && !it.missing.contains(&voter.replica))
            })
        };
        let others = led.clone().map(|(node, _)| node).chain(statuses.values().filter(is_heard));
        preferred.filter(is_heard).into_iter().chain(others).min_by_key(lacks_archive).map(|node| node.addr.clone())
    }

    /// Those of the nodes that answer in time, here or through another.
    pub(crate) async fn prompt_statuses(&self, nodes: Vec<Addr>) -> BTreeMap<Addr, NodeStatus> {
        self.prompt_answers(nodes).await.0
    }

    /// The same, and the nodes that answer only that they cannot check the token.
    async fn prompt_answers(&self, nodes: Vec<Addr>) -> (BTreeMap<Addr, NodeStatus>, BTreeSet<Addr>) {
        let hasty = self.with_timeout(STATUS_TIMEOUT);
        let answers = ask_all!(hasty, nodes.iter().map(|node| Ask::Status(Some(node.clone()))), Reply::Status);
        let (mut statuses, mut withholding, mut silent) = (BTreeMap::new(), BTreeSet::new(), Vec::new());
        for (node, answer) in nodes.iter().cloned().zip(answers) {
            match answer {
                // The address may lead to another node by now, such as one that was installed in its place under a host name.
                Ok(status) if status.addr == node => _ = statuses.insert(node, *status),
                Err(Error::Unknown(Unknown::TokenUnchecked)) => _ = withholding.insert(node),
                _ => silent.push(node),
            }
        }
        statuses.extend(self.statuses_through_others(&silent, &statuses).await);
        (statuses, withholding)
    }
}
