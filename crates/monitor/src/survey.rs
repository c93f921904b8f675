//! Asks every node about itself, except those that have been released.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use client::{Client, Contact, Error, Routes, Unknown};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep_until},
};
use types::{GroupId, Handoff, Marker};
use wire::{
    Addr, ArchiveState, BackupName, ClusterConfig, Member, NodeRecord, NodeStatus, ReplicaId, ReplicaStatus, Role,
    Roster, Route, Stage, Unavailable,
};

use crate::{Waiting, refusals::Refusals};

/// A node that takes longer than this to speak of itself is asked through others, and is taken to be dead if they get no answer either.
pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// For each step of a new connection to a silent node.
const CONTACT_TIMEOUT: Duration = Duration::from_millis(400);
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
    /// The nodes that gave no answer here, and whose statuses another node has passed on.
    pub out_of_reach: BTreeSet<Addr>,
    /// How far a new connection got, for some of the nodes that gave no answer here.
    pub contacts: BTreeMap<Addr, Contact>,
    /// One node's hints. They place the shards of which no replica answered.
    pub routes: Vec<Arc<Route>>,
    /// The voters of leaderless shards whose nodes have the disk and lack the replica, as an old copy of a folder does.
    pub forgotten: BTreeSet<ReplicaId>,
    /// The groups that splits are making, each with the latest roster that its replicas or its giver know. No route names them.
    pub receivers: BTreeMap<GroupId, Roster>,
    /// The nodes that answered, and that [`Survey::probe_links`] has found to get no answer from those that serve.
    pub cut_off: BTreeSet<Addr>,
    /// Pairs of sets of nodes, where it has found that the first gets no answer from the second, which holds a working shard.
    pub parted: Vec<[Vec<Addr>; 2]>,
    /// The links between working shards that it has not tried, or of which it was told nothing.
    pub untried_links: usize,
    /// The pairs of one shard's nodes, each in order, between which it has found no call to get through.
    pub cut_links: BTreeSet<[Addr; 2]>,
    pub waiting: BTreeMap<Addr, Waiting>,
    /// None before format 6, or if the node that was asked gave no answer.
    pub shipped: Option<wire::Shipped>,
    /// What the nodes that may have scribes, or be one, have said of that.
    pub scribing: BTreeMap<Addr, wire::Scribing>,
    pub(crate) refusals: Refusals,
    /// Refusals a second. It takes two readings, as [`Survey::look_again`] makes.
    pub(crate) refusal_rates: BTreeMap<Unavailable, f64>,
    /// The groups that had no leader at either of those readings.
    pub(crate) long_unled: BTreeSet<GroupId>,
}

async fn find_waiting(client: &Client, statuses: &BTreeMap<Addr, NodeStatus>) -> BTreeMap<Addr, Waiting> {
    let ask = |client: Client, addr: Addr| {
        let node = statuses[&addr].clone();
        async move { Waiting::at(&node, addr, &client).await }
    };
    let answers = ask_each(client, statuses.keys().cloned().collect(), ask).await;
    answers.into_iter().filter_map(|(node, waiting)| Some((node, waiting.ok()?))).collect()
}

/// The groups of which these nodes have replicas, and no leader.
pub(crate) fn unled<'a>(nodes: impl Iterator<Item = &'a NodeStatus>) -> BTreeSet<GroupId> {
    let (leaders, others): (Vec<_>, Vec<_>) = nodes.flat_map(|it| &it.replicas).partition(|it| it.role == Role::Leader);
    let groups = |replicas: Vec<&ReplicaStatus>| BTreeSet::from_iter(replicas.into_iter().map(|it| it.group));
    &groups(others) - &groups(leaders)
}

/// A group with scribes has six nodes.
async fn find_scribes(client: &Client, statuses: &BTreeMap<Addr, NodeStatus>) -> BTreeMap<Addr, wire::Scribing> {
    let may_know = |node: &&NodeStatus| node.known_nodes as usize >= 2 * wire::SCRIBES;
    let nodes = statuses.values().filter(may_know).map(|node| node.addr.clone()).collect();
    let answers = ask_each(client, nodes, |client, node| async move { client.scribing(node).await }).await;
    answers.into_iter().filter_map(|(node, scribing)| Some((node, scribing.ok()?))).collect()
}

impl Survey {
    /// Fails only if no node at all answers.
    pub async fn take(client: &Client) -> Result<Survey, Error> {
        let (node_records, routes) = tokio::try_join!(client.node_records(), client.routes(None))?;
        let on = node_records.iter().filter(|node_record| node_record.intent.is_on()).map(|it| it.addr.clone());
        let (mut statuses, mut other_versions, mut withheld) = (BTreeMap::new(), BTreeMap::new(), BTreeSet::new());
        let (mut silent, asked_at) = (Vec::new(), Instant::now());
        let ask = |client: Client, addr| async move { client.status(Some(addr)).await };
        for (addr, answer) in ask_each(client, on.collect(), ask).await {
            match answer {
                Ok(status) => {
                    // From here an address such as a loopback one may lead to another node than its own.
                    silent.extend((status.addr != addr).then_some(addr));
                    statuses.insert(status.addr.clone(), status);
                }
                Err(Error::Unknown(Unknown::Version(version))) => _ = other_versions.insert(addr, version),
                Err(Error::Unknown(Unknown::TokenUnchecked)) => _ = withheld.insert(addr),
                Err(_) => silent.push(addr),
            }
        }
        silent.retain(|addr| !statuses.contains_key(addr));
        silent.sort();
        let contact = |client: Client, addr| async move { client.with_timeout(CONTACT_TIMEOUT).contact(&addr).await };
        let (relayed, contacts) = tokio::join!(
            client.statuses_through_others(&silent, &statuses),
            ask_each(client, silent.iter().take(AT_ONCE).cloned().collect(), contact),
        );
        let (out_of_reach, contacts) = (relayed.keys().cloned().collect(), contacts.into_iter().collect());
        let (scribing, waiting) = tokio::join!(find_scribes(client, &statuses), find_waiting(client, &statuses));
        statuses.extend(relayed);
        let (forgotten, receivers, cut_off, parted, untried_links) = Default::default();
        let survey = Survey {
            refusals: Refusals::of(statuses.values(), asked_at),
            refusal_rates: BTreeMap::new(),
            long_unled: BTreeSet::new(),
            cut_links: BTreeSet::new(),
            waiting,
            shipped: crate::shipped::find(client, &statuses, STATUS_TIMEOUT).await,
            scribing,
            node_records,
            statuses,
            other_versions,
            withheld,
            out_of_reach,
            contacts,
            routes,
            forgotten,
            receivers,
            cut_off,
            parted,
            untried_links,
        };
        let survey = Survey { receivers: survey.find_receivers(client).await, ..survey };
        Ok(Survey { forgotten: survey.find_forgotten(client).await, ..survey })
    }

    /// Tells what lasts from what passes. A second after the survey it asks again those nodes that have ever refused a call, have a
    /// group with no leader, or have yet to try the archive.
    pub async fn look_again(mut self, client: &Client) -> Survey {
        let was_unled = unled(self.up());
        let is_unsettled = |node: &&NodeStatus| {
            node.archive == ArchiveState::Untried || node.replicas.iter().any(|it| was_unled.contains(&it.group))
        };
        let unsettled = self.up().filter(is_unsettled).map(|node| node.addr.clone());
        let nodes = Vec::from_iter(BTreeSet::from_iter(unsettled.chain(self.refusals.nodes())));
        if nodes.is_empty() {
            return self;
        }
        sleep_until(self.refusals.at + Refusals::INTERVAL).await;
        let at = Instant::now();
        let answers = ask_each(client, nodes, |client, node| async move { client.status(Some(node)).await }).await;
        let later = answers.iter().flat_map(|(_, status)| status);
        for node in later.clone() {
            let untried = self.statuses.get_mut(&node.addr).filter(|it| it.archive == ArchiveState::Untried);
            untried.into_iter().for_each(|it| it.archive = node.archive.clone());
        }
        let refusal_rates = Refusals::of(later.clone(), at).rates_since(&self.refusals);
        Survey { refusal_rates, long_unled: &was_unled & &unled(later), ..self }
    }

    /// A replica that such a group has replaced stays until the split has ended. So those that answer may all be former members,
    /// and if none leads, the giver is asked too.
    async fn find_receivers(&self, client: &Client) -> BTreeMap<GroupId, Roster> {
        let splits = self.replicas().filter_map(|it| it.handoff).filter(|(handoff, _)| handoff.is_split());
        let groups = BTreeSet::from_iter(splits.map(|(split, _)| split.receiving_group()));
        let replicas = self.replicas().filter(|it| groups.contains(&it.group));
        let mut rosters = Vec::from_iter(replicas.map(|it| (it.group, it.roster.clone())));

        let mut asking = JoinSet::new();
        for node in self.up() {
            for split in node.replicas.iter().filter_map(sealed_split).filter(|it| !self.is_led(it.receiving_group())) {
                let (client, node) = (client.with_timeout(STATUS_TIMEOUT), node.addr.clone());
                asking.spawn(async move {
                    Some((split.receiving_group(), client.receiver_roster(node, split).await.ok()??))
                });
            }
        }
        rosters.extend(asking.join_all().await.into_iter().flatten());
        rosters.sort_by_key(|(_, roster)| roster.version);
        rosters.into_iter().collect()
    }

    /// Each sealed split, with the route that its new group would have if it were activated.
    pub(crate) fn sealed_receivers(&self) -> impl Iterator<Item = (Handoff, Route)> {
        BTreeSet::from_iter(self.replicas().filter_map(sealed_split)).into_iter().filter_map(|split| {
            let group = split.receiving_group();
            let marker = Marker { prefix: split.moving(), epoch: split.giver.epoch.next(), group };
            Some((split, Route { marker, roster: self.receivers.get(&group)?.clone(), term: 0, leader: ReplicaId(0) }))
        })
    }

    pub(crate) fn is_led(&self, group: GroupId) -> bool {
        self.replicas().any(|it| it.group == group && it.role == Role::Leader)
    }

    /// The routes were read before the statuses, so a voter that they name had been made by then. If its node lacks it, it was
    /// either forgotten or rightly deleted, as a merge's giver is. A node deletes one on hearing of a later route, so that node
    /// is asked for its routes. Any other might not have heard yet.
    ///
    /// A split's new group is made before the seal, but a node may have given its status before both. So it gives it again.
    async fn find_forgotten(&self, client: &Client) -> BTreeSet<ReplicaId> {
        let led = BTreeSet::from_iter(self.replicas().filter(|it| it.role == Role::Leader).map(|it| it.group));
        let held = BTreeSet::from_iter(self.replicas().map(|it| it.replica));
        let mut absent = BTreeMap::<&Addr, Vec<_>>::new();
        let receivers = Vec::from_iter(self.sealed_receivers().map(|(_, route)| Arc::new(route)));
        for route in self.routes.iter().chain(&receivers).filter(|route| !led.contains(&route.marker.group)) {
            for voter in &route.roster.voters {
                if self.has_its_disk(voter) == Some(true) && !held.contains(&voter.replica) {
                    absent.entry(&voter.addr).or_default().push((route, voter.replica));
                }
            }
        }

        let ask = |client: Client, addr: Addr| async move {
            Ok::<_, Error>((client.status(Some(addr.clone())).await?, client.routes(Some(addr)).await?))
        };
        let mut forgotten = BTreeSet::new();
        for (addr, answer) in ask_each(client, absent.keys().copied().cloned().collect(), ask).await {
            let Ok((status, hints)) = answer else { continue };
            let mut own = Routes::default();
            hints.into_iter().for_each(|hint| _ = own.learn(hint));
            for &(route, replica) in &absent[&addr] {
                let later = own.get(route.marker.prefix.first()).filter(|own| own.is_later_than(route));
                let is_made = status.replicas.iter().any(|it| it.replica == replica);
                if !is_made && later.is_none_or(|later| later.roster.member(replica).is_some()) {
                    forgotten.insert(replica);
                }
            }
        }
        forgotten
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

pub(crate) fn sealed_split(giver: &ReplicaStatus) -> Option<Handoff> {
    giver.handoff.filter(|(handoff, stage)| handoff.is_split() && *stage == Stage::Sealed).map(|(split, _)| split)
}

pub(crate) async fn ask_each<N: Clone + Send + 'static, T: Send + 'static, F: Future<Output = T> + Send + 'static>(
    client: &Client,
    nodes: Vec<N>,
    ask: impl Fn(Client, N) -> F,
) -> Vec<(N, T)> {
    let (mut unasked, mut asking, mut answers) = (nodes.into_iter(), JoinSet::new(), Vec::new());
    loop {
        for addr in unasked.by_ref().take(AT_ONCE - asking.len()) {
            let answer = ask(client.with_timeout(STATUS_TIMEOUT), addr.clone());
            asking.spawn(async move { (addr, answer.await) });
        }
        match asking.join_next().await {
            Some(answer) => answers.extend(answer),
            None => return answers,
        }
    }
}
