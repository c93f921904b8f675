//! Whether one node is ready: it serves, and it votes wherever a shard counts on it. Another node may then be restarted.
//!
//! A replica cannot tell by itself that it is behind, or that its leader has lost the others. So the node is judged by
//! its shards' leaders as well as by its own status. Learners are left out: no quorum counts on one, and a node
//! should not leave a load balancer whenever a shard is copied to it.
//!
//! No route names the group that a split is making, and a node that has lost its replica of one knows nothing of it. So
//! before it is first ready, it asks every other node. Once is enough: a replica is lost only while its process is down.
//! But the group may replace that replica, so the node asks again for as long as it lacks one.
//! A node that has its replica of such a group is judged by that group's leader from the seal on. Until then the group may
//! be holding its first election, and a split that fails is only aborted.
//!
//! **Invariant:** anybody may ask, so however many do, there is one check at a time, and [`MIN_INTERVAL`] between them.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use client::{Client, Routes};
use ledger::{Epoch, GroupId, Handoff, Key};
use tokio::{sync::Mutex, task::JoinSet, time::Instant};
use wire::{Addr, Condition, Format, Member, NodeStatus, ReplicaStatus, Role, Roster, Route};

use crate::{Survey, survey::sealed_split};

const MIN_INTERVAL: Duration = Duration::from_millis(250);
/// The least time between two surveys of all nodes, which is well under the ten seconds that a repair waits.
const MIN_SURVEY_INTERVAL: Duration = Duration::from_secs(2);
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
    #[error("this node is drained, or was asked to be released, or is stopping, or has the archive of another cluster")]
    Leaving,
    #[error("this node reaches no leader with a majority for a shard that it needs; see `pennyrail status`")]
    NoMajority,
    #[error("a shard counts on a replica here that does not vote yet; it is catching up, or is being replaced")]
    NotVoting,
}

/// Of the client's first seed. Clones share their checks.
#[derive(Clone, Default)]
pub struct Readiness(Arc<Mutex<Checks>>);

#[derive(Default)]
struct Checks {
    latest: Option<Latest>,
    groups: BTreeMap<GroupId, Group>,
    /// None until the other nodes have been asked.
    next_survey: Option<Instant>,
}

struct Latest {
    verdict: Result<(), NotReady>,
    stale_at: Instant,
}

/// The latest roster that any survey has shown. From this epoch of that key on, the routes show whom the group counts on.
struct Group {
    roster: Roster,
    key: Key,
    epoch: Epoch,
}

impl Group {
    /// Whether its voter on this node is lost or unvouched, and no route would show that.
    fn lacks_unseen(&self, own: &NodeStatus, routes: &Routes) -> bool {
        let is_here = |voter: &Member| own.replicas.iter().any(|here| here.replica == voter.replica && here.vouched);
        routes.get(self.key).is_none_or(|route| route.marker.epoch < self.epoch)
            && self.roster.voters.iter().any(|voter| voter.addr == own.addr && !is_here(voter))
    }
}

impl Readiness {
    pub async fn get(&self, client: &Client) -> Result<(), NotReady> {
        let (mut checks, client) = (self.0.clone().lock_owned().await, client.with_timeout(ANSWER_TIMEOUT));
        if let Some(latest) = checks.latest.as_ref().filter(|latest| Instant::now() < latest.stale_at) {
            return latest.verdict;
        }
        // A task of its own, so that a caller who hangs up cannot make the next one start another check.
        let check = tokio::spawn(async move {
            let verdict = checks.run(&client).await;
            checks.latest = Some(Latest { verdict, stale_at: Instant::now() + MIN_INTERVAL });
            verdict
        });
        check.await.expect("a check neither panics nor is cancelled")
    }
}

impl Checks {
    async fn run(&mut self, client: &Client) -> Result<(), NotReady> {
        if self.next_survey.is_none() {
            let (own, routes) = look_at_node(client).await?;
            check_leaders(client, &own, &routes).await?;
            self.survey(client).await?;
        }
        let (own, routes) = look_at_node(client).await?;
        if !self.groups.values().any(|group| group.lacks_unseen(&own, &routes)) {
            let verdicts =
                tokio::join!(check_leaders(client, &own, &routes), self.check_receivers(client, &own, &routes));
            return verdicts.0.and(verdicts.1);
        }
        self.survey_if_due(client).await;
        Err(NotReady::NotVoting)
    }

    async fn check_receivers(&mut self, client: &Client, own: &NodeStatus, routes: &Routes) -> Result<(), NotReady> {
        for (split, roster) in self.seats(own, routes) {
            if !may_be_sealed(client, split, routes).await {
                continue;
            }
            let group = split.receiving_group();
            let working = |node: NodeStatus| {
                node.replicas.iter().find(|it| it.group == group && is_working_leader(it, &node)).cloned()
            };
            let failure = match ask_voters(client, &roster, working).await {
                Some(leader) => {
                    let (votes, (key, epoch)) = (votes_under(&leader, own), ending(split));
                    self.learn(group, Group { roster: leader.roster, key, epoch });
                    if votes {
                        continue;
                    }
                    NotReady::NotVoting
                }
                None => NotReady::NoMajority,
            };
            // The group may have replaced this replica without its knowledge, or the split may have ended meanwhile.
            self.survey_if_due(client).await;
            let (own, routes) = look_at_node(client).await?;
            if self.seats(&own, &routes).iter().any(|(still, _)| *still == split) {
                return Err(failure);
            }
        }
        Ok(())
    }

    /// The splits that have not ended and in whose new groups a replica of this node votes, with the latest roster of each.
    fn seats(&self, own: &NodeStatus, routes: &Routes) -> Vec<(Handoff, Roster)> {
        let seat = |replica: &ReplicaStatus| {
            let (split, _) = replica.handoff.filter(|(split, _)| split.is_split() && replica.marker.is_none())?;
            let has_ended = routes.get(split.moving().first()).is_some_and(|route| split.is_ended_by(route.marker));
            let known = self.groups.get(&replica.group).map(|group| &group.roster);
            let roster = known.filter(|known| known.version > replica.roster.version).unwrap_or(&replica.roster);
            let votes = roster.voters.iter().any(|voter| voter.replica == replica.replica);
            (votes && !has_ended).then(|| (split, roster.clone()))
        };
        own.replicas.iter().filter_map(seat).collect()
    }

    async fn survey_if_due(&mut self, client: &Client) {
        if self.next_survey.is_some_and(|due| due <= Instant::now()) && self.survey(client).await.is_err() {
            self.next_survey = Some(Instant::now() + MIN_SURVEY_INTERVAL);
        }
    }

    async fn survey(&mut self, client: &Client) -> Result<(), NotReady> {
        // A twin's connections end with it.
        for (id, group) in find_groups(&client.twin()).await? {
            self.learn(id, group);
        }
        self.next_survey = Some(Instant::now() + MIN_SURVEY_INTERVAL);
        Ok(())
    }

    /// Only a later roster takes the place of one, so no silence ends a seat.
    fn learn(&mut self, id: GroupId, Group { roster, key, epoch }: Group) {
        let known = self.groups.entry(id).or_insert_with(|| Group { roster: roster.clone(), key, epoch });
        known.epoch = known.epoch.max(epoch);
        if known.roster.version < roster.version {
            known.roster = roster;
        }
    }
}

/// A key that the split moves, and the epoch in which its new group first has it.
fn ending(split: Handoff) -> (Key, Epoch) {
    (split.moving().first(), split.giver.epoch.next())
}

/// Only the giver's leader can say that it is not.
async fn may_be_sealed(client: &Client, split: Handoff, routes: &Routes) -> bool {
    let Some(giver) = routes.get(split.giver.prefix.first()) else { return true };
    let says = |replica: &ReplicaStatus| {
        let is_sealed = sealed_split(replica) == Some(split);
        (is_sealed || replica.group == giver.marker.group && replica.role == Role::Leader).then_some(is_sealed)
    };
    ask_voters(client, &giver.roster, |node| node.replicas.iter().find_map(says)).await.unwrap_or(true)
}

/// Asks each for its status, and waits for no other once one has shown what is sought.
async fn ask_voters<T>(client: &Client, roster: &Roster, seek: impl Fn(NodeStatus) -> Option<T>) -> Option<T> {
    let mut asking = JoinSet::from_iter(roster.voters.iter().map(|voter| {
        let (client, addr) = (client.clone(), voter.addr.clone());
        async move { client.status(Some(addr)).await }
    }));
    while let Some(answer) = asking.join_next().await {
        if let Some(found) = answer.ok().and_then(Result::ok).and_then(&seek) {
            return Some(found);
        }
    }
    None
}

/// Silent nodes are passed over, since they may be those of a dead shard that has nothing to do with this node.
async fn find_groups(client: &Client) -> Result<Vec<(GroupId, Group)>, NotReady> {
    let survey = Survey::take(client).await.map_err(|_| NotReady::Silent)?;
    // A newcomer may hear of every shard before it has heard of every node.
    let leads = |node: &&NodeStatus| node.replicas.iter().any(|replica| replica.role == Role::Leader);
    if !survey.up().filter(leads).any(|node| node.known_nodes as usize <= survey.node_records.len()) {
        return Err(NotReady::NotJoined);
    }

    let mut groups = Vec::new();
    for replica in survey.replicas() {
        let activated = replica.marker.map(|marker| (replica.anchor, marker.epoch));
        if let Some((key, epoch)) = activated.or(replica.handoff.map(|(split, _)| ending(split))) {
            groups.push((replica.group, Group { roster: replica.roster.clone(), key, epoch }));
        }
    }

    // Unless a new group's leader has answered, only its giver may be able to name its present members.
    let mut asking = JoinSet::new();
    for node in survey.up().filter(|node| node.formats.newest >= Format::V3) {
        let handoffs =
            node.replicas.iter().filter_map(|it| Some(it.handoff?.0).filter(|split| split.giver.group == it.group));
        for split in handoffs.filter(|it| it.is_split() && !survey.is_led(it.receiving_group())) {
            let (client, node) = (client.clone(), node.addr.clone());
            asking.spawn(async move { (split, client.receiver_roster(node, split).await) });
        }
    }
    for (split, answer) in asking.join_all().await {
        match answer {
            Ok(Some(roster)) => {
                let (key, epoch) = ending(split);
                groups.push((split.receiving_group(), Group { roster, key, epoch }));
            }
            // The split has just ended, so the next survey will show how.
            Ok(None) => return Err(NotReady::NotJoined),
            Err(_silent) => {}
        }
    }
    Ok(groups)
}

/// The status and the routes of a node that has joined, and is not leaving.
async fn look_at_node(client: &Client) -> Result<(NodeStatus, Routes), NotReady> {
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
    Ok((own, routes))
}

async fn check_leaders(client: &Client, own: &NodeStatus, routes: &Routes) -> Result<(), NotReady> {
    let (voted_in, others): (Vec<&Route>, Vec<&Route>) =
        latest_of_each_group(routes).partition(|route| route.roster.voters.iter().any(|voter| voter.addr == own.addr));
    if voted_in.is_empty() {
        let sample = Vec::from_iter(others.iter().copied().step_by(others.len().div_ceil(SHARDS_SAMPLED)));
        let leaders = ask_leaders(client, &sample).await;
        return sample.iter().find_map(|route| working_leader(route, &leaders)).map(drop).ok_or(NotReady::NoMajority);
    }
    let leaders = ask_leaders(client, &voted_in).await;
    voted_in.iter().try_for_each(|route| {
        let leader = working_leader(route, &leaders).ok_or(NotReady::NoMajority)?;
        votes_under(leader, own).then_some(()).ok_or(NotReady::NotVoting)
    })
}

/// Until a sealed split is activated, its moving half keeps the giver's earlier route, which no later leader brings up to date.
fn latest_of_each_group(routes: &Routes) -> impl Iterator<Item = &Route> {
    let all = || routes.spans().map(|(_, route)| &**route);
    let mut epochs = BTreeMap::new();
    for marker in all().map(|route| route.marker) {
        let latest = epochs.entry(marker.group).or_insert(marker.epoch);
        *latest = marker.epoch.max(*latest);
    }
    all().filter(move |route| route.marker.epoch == epochs[&route.marker.group])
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

/// The replica that the route names, if it still works as a leader.
fn working_leader<'a>(route: &Route, statuses: &'a BTreeMap<Addr, NodeStatus>) -> Option<&'a ReplicaStatus> {
    let node = statuses.get(&route.leader()?.addr)?;
    node.replicas.iter().find(|replica| replica.replica == route.leader && is_working_leader(replica, node))
}

/// Whether it leads, has all its voters appointed, and hears a quorum of them.
fn is_working_leader(leader: &ReplicaStatus, node: &NodeStatus) -> bool {
    let is_formed = node.cluster_config.is_some_and(|config| leader.roster.voters.len() >= config.replicas.into());
    let has_quorum = leader.roster.is_quorum(|voter| !leader.missing.contains(&voter));
    leader.role == Role::Leader && is_formed && has_quorum && leader.vouched && !leader.outdated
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
