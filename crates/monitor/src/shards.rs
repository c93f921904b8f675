//! Each shard's state, pieced together from its replicas.

use std::{collections::HashMap, sync::Arc};

use client::Routes;
use placement::survival::Standing;
use serde::Serialize;
use types::{GroupId, Prefix};
use utoipa::ToSchema;
use wire::{Addr, Member, ReplicaId, ReplicaStatus, Role, Route, Scribe, Stage};

use crate::{Survey, survey::sealed_split};

#[derive(Clone, Debug, Default, Serialize, ToSchema)]
#[schema(as = ShardStatus)]
pub struct Shard {
    pub prefix: String,
    pub epoch: u64,
    pub state: ShardState,
    /// Null unless a node says that it leads.
    pub leader: Option<String>,
    /// The names of the nodes that vote.
    pub replicas: Vec<String>,
    /// Their addresses, since two nodes can have one name.
    #[serde(skip)]
    pub addresses: Vec<Addr>,
    /// The same without a voter that is being replaced.
    #[serde(skip)]
    pub staying: Vec<Addr>,
    #[serde(skip)]
    pub group: GroupId,
    /// What it has been shown to have.
    #[serde(skip)]
    pub standing: Standing,
    /// Those of them that are dead, have lost their disk, or do not keep up with the leader.
    pub missing: Vec<String>,
    /// Those of the missing that answer, but from another data folder than the one that held the replica.
    pub wiped: Vec<String>,
    /// The voters whose log ended in a broken record, and which a plain `trust` therefore passes over.
    #[serde(skip)]
    pub broken_logs: Vec<String>,
    /// The voters beside which lies the replica that they replaced, and whose nodes will not trust that one.
    #[serde(skip)]
    pub replacements: Vec<String>,
    /// The nodes that run one of its voters.
    #[serde(skip)]
    pub survivors: Vec<String>,
    /// Whether a survivor leads it alone.
    #[serde(skip)]
    pub is_rebuilding: bool,
    /// The nodes that it waits for though it has a majority, since they served it while the others were recorded as out, or
    /// since it lacks its scribes.
    #[serde(skip)]
    pub awaited_crew: Vec<String>,
    /// The nodes that stand in for a replica that is late or away. It is empty if the shard has no scribes.
    pub scribes: Vec<String>,
    /// Those of them that do not answer, or have lost their posts.
    #[serde(skip)]
    pub missing_scribes: Vec<String>,
    pub accounts: u64,
    /// Transfers and reads a second.
    pub ops: u32,
    /// Credits that it owes to other shards.
    pub receipts: u64,
    /// Records of history that are not archived yet.
    pub unarchived: u64,
    /// Whether `replicas` names the nodes that these keys need. Those of a sealed split's receiver may have changed, and a
    /// shard that has no majority, or that no node has seen led since it started, may be known only by an old roster.
    #[serde(skip)]
    pub is_placed: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ShardState {
    Serving,
    /// It serves, with fewer copies than it should have.
    Short,
    /// Between a handoff's seal and its activation.
    Sealed,
    /// It has the voters to elect a leader.
    Leaderless,
    /// A majority is there, but after a reboot it waits for the rest, or to be trusted.
    Stranded,
    /// It has a leader, but after a reboot it waits for the archive to show that its folders are not old copies, or
    /// to stand in for a voter.
    AwaitsArchive,
    NoMajority,
    /// It was started on old copies of its folders, and lacks entries that the archive has.
    Outdated,
    /// The cluster has never had enough nodes to serve, or a restore has yet to load the shard.
    Forming,
    /// No node that answered knows who owns these keys.
    #[default]
    Unknown,
}

/// In key order. They cover every key.
pub(crate) fn shards(survey: &Survey) -> Vec<Shard> {
    let (mut routes, mut groups) = (Routes::default(), HashMap::<GroupId, Vec<_>>::new());
    survey.routes.iter().for_each(|route| _ = routes.learn(route.clone()));
    for replica in survey.replicas() {
        groups.entry(replica.group).or_default().push(replica);
        // Who leads is read from the replicas below, and never from a route.
        let route = |marker| Route { marker, roster: replica.roster.clone(), term: replica.term, leader: ReplicaId(0) };
        replica.marker.into_iter().for_each(|marker| _ = routes.learn(Arc::new(route(marker))));
    }
    // Routes are not logged, so after a restart only the giver's handoff may say whose a sealed half is.
    for giver in groups.values().filter_map(|replicas| replicas.iter().max_by_key(|replica| replica.applied)) {
        if let Some(split) = sealed_split(giver).filter(|split| routes.get(split.moving().first()).is_none()) {
            let roster = giver.roster.clone();
            routes.learn(Arc::new(Route { marker: split.giver, roster, term: giver.term, leader: ReplicaId(0) }));
        }
    }

    let wanted = survey.cluster_config().map_or(0, |cluster_config| cluster_config.replicas.into());
    // A roster keeps the name that a node had when its replica was made.
    let names = HashMap::<_, _>::from_iter(survey.node_records.iter().map(|record| (&record.addr, &record.name)));
    let name = |member: &Member| names.get(&member.addr).copied().unwrap_or(&member.name).to_string();
    let scribes = survey.scribing.values().flat_map(|it| &it.scribes).map(|(replica, scribes)| (replica, scribes));
    let scribes = HashMap::<_, _>::from_iter(scribes);
    let shard = |prefix: Prefix, route: &Route| {
        let replicas = groups.get(&route.marker.group).map_or(&[][..], Vec::as_slice);
        let latest = replicas.iter().max_by_key(|it| (it.term, it.applied)).map(|it| it.replica);
        let scribes = latest.and_then(|it| scribes.get(&it)).map_or(&[][..], |it| it);
        let name_of = |it: &Scribe| names.get(&it.addr).map_or_else(|| it.addr.to_string(), |name| name.to_string());
        let is_missing = |it: &&Scribe| survey.scribing.get(&it.addr).is_none_or(|own| own.page(it.post).is_none());
        let mut shard = Shard::new(prefix, route, replicas, wanted, survey, &name);
        let working = scribes.iter().filter(|it| !is_missing(it)).map(|it| it.addr.clone());
        shard.standing.scribes = (!scribes.is_empty()).then(|| working.collect());
        Shard {
            scribes: scribes.iter().map(name_of).collect(),
            missing_scribes: scribes.iter().filter(is_missing).map(name_of).collect(),
            ..shard
        }
    };
    let (mut shards, mut left) = (Vec::new(), vec![Prefix::ROOT]);
    let mut spans = routes.spans().peekable();
    while let Some(prefix) = left.pop() {
        if let Some((_, route)) = spans.next_if(|(span, _)| *span == prefix) {
            shards.push(shard(prefix, route));
        } else if spans.peek().is_some_and(|(span, _)| prefix.covers(*span)) {
            left.extend(prefix.halves().into_iter().flatten().rev());
        } else {
            shards.push(Shard { prefix: prefix.to_string(), ..Shard::default() });
        }
    }

    // The routes still give a sealed half to its giver. But it cannot serve again without its new group either.
    for (split, route) in survey.sealed_receivers() {
        if routes.get(split.moving().first()).is_some_and(|route| split.is_ended_by(route.marker)) {
            continue;
        }
        let receiver = shard(split.moving(), &route);
        if matches!(receiver.state, ShardState::NoMajority | ShardState::Stranded)
            && let Some(half) = shards.iter_mut().find(|half| half.prefix == receiver.prefix)
        {
            *half = Shard { epoch: half.epoch, accounts: half.accounts, is_placed: false, ..receiver };
        }
    }
    shards
}

impl Shard {
    fn new(
        prefix: Prefix,
        route: &Route,
        replicas: &[&ReplicaStatus],
        wanted: usize,
        survey: &Survey,
        name: &impl Fn(&Member) -> String,
    ) -> Shard {
        let voters = &route.roster.voters;
        let leaders = replicas.iter().filter(|replica| replica.role == Role::Leader);
        let leader = leaders.max_by_key(|leader| leader.term);
        // An unvouched replica does not follow a leader that was elected without it.
        let is_unvouched = |voter: &Member| {
            replicas.iter().any(|it| it.replica == voter.replica && !it.vouched && it.role != Role::Leader)
        };
        // A known old copy counts only in a unanimous election, since `trust` passes it over.
        let is_up = |voter: &Member| replicas.iter().any(|it| it.replica == voter.replica);
        let is_useless = |voter: &Member| {
            replicas.iter().any(|it| it.replica == voter.replica && it.cannot_be_trusted()) && !voters.iter().all(is_up)
        };
        let is_away = |voter: &Member| survey.has_its_disk(voter) != Some(true) || is_useless(voter);
        // While the others are a majority, the shard awaits an election or `trust`, and not a forgotten voter.
        let is_forgotten = |voter: &Member| survey.forgotten.contains(&voter.replica);
        let needs_forgotten = !route.roster.has_quorum(|it| !is_away(it) && !is_forgotten(it));
        let waiter = replicas
            .iter()
            .find(|it| it.role == Role::AwaitsCrew && replicas.iter().all(|other| other.term <= it.term));
        let is_awaited = |voter: &&Member| waiter.is_some_and(|it| it.missing.contains(&voter.replica));
        let is_missing = |voter: &&Member| {
            is_away(voter)
                || (needs_forgotten || is_awaited(voter)) && is_forgotten(voter)
                || leader.is_some_and(|leader| leader.missing.contains(&voter.replica) || is_unvouched(voter))
        };
        let missing: Vec<_> = voters.iter().filter(is_missing).map(name).collect();
        let wiped = voters.iter().filter(|voter| survey.has_its_disk(voter) == Some(false));
        let has_broken_log =
            |voter: &&Member| replicas.iter().any(|it| it.replica == voter.replica && it.has_broken_log());
        let is_passed_over = |old: &ReplicaStatus| {
            let stays = voters.iter().any(|it| it.replica == old.replica) && !route.roster.is_leaving(old.replica);
            old.cannot_be_trusted() && !stays
        };
        let is_trusted_alone = |voter: &&Member| {
            let is_beside = |it: &&&ReplicaStatus| {
                it.replica != voter.replica && it.roster.member(it.replica).is_some_and(|it| it.addr == voter.addr)
            };
            let mut beside = replicas.iter().filter(is_beside).peekable();
            is_up(voter) && !is_useless(voter) && beside.peek().is_some() && beside.all(|it| is_passed_over(it))
        };
        let found = voters.len() - missing.len();
        let votes = |replica: &&&ReplicaStatus| voters.iter().any(|voter| voter.replica == replica.replica);
        let useless = voters.iter().filter(|voter| is_useless(voter)).count();
        let unvouched =
            replicas.iter().filter(votes).filter(|replica| !replica.vouched).count().saturating_sub(useless);
        let present = replicas.iter().filter(votes).count() - useless;
        // The half that a split has sealed is all that is left under its giver's old marker.
        let is_sealed = prefix != route.marker.prefix
            || leader.is_some_and(
                |leader| matches!(leader.handoff, Some((handoff, Stage::Sealed)) if handoff.moving() == prefix),
            );

        // Unvouched replicas elect a leader only if all of a full roster agree.
        // A node on an old copy of its folder may have the disk and lack the replica, which is never made again.
        let lacking = if unvouched > 0 { found.saturating_sub(present) } else { 0 };
        let is_formed = voters.len() >= survey.up().find_map(|node| node.min_voters()).unwrap_or(0);
        let can_be_unanimous = missing.is_empty() && lacking == 0 && is_formed;

        let is_rebuilding =
            replicas.iter().any(|it| it.role == Role::Survivor && leader.is_none_or(|rival| rival.term < it.term));
        let state = match leader {
            _ if replicas.iter().any(|replica| replica.outdated) => ShardState::Outdated,
            _ if is_rebuilding || waiter.is_some() => ShardState::NoMajority,
            Some(leader) if !leader.vouched && prefix == route.marker.prefix => ShardState::AwaitsArchive,
            Some(leader) if !is_formed || leader.leads_a_load() => ShardState::Forming,
            Some(_) if is_sealed => ShardState::Sealed,
            Some(_) if found < wanted => ShardState::Short,
            Some(_) => ShardState::Serving,
            None if !route.roster.has_quorum(|voter| !is_missing(&voter)) => ShardState::NoMajority,
            None if !can_be_unanimous && 2 * found.saturating_sub(unvouched + lacking) <= voters.len() => {
                ShardState::Stranded
            }
            None => ShardState::Leaderless,
        };
        let staying = route.roster.new_voters();
        let is_led = |hint: &Arc<Route>| hint.marker == route.marker && hint.term > 0;
        let latest = leader.or(replicas.iter().max_by_key(|replica| replica.applied));
        let latest = latest.filter(|_| prefix == route.marker.prefix);
        Shard {
            prefix: prefix.to_string(),
            epoch: route.marker.epoch.0,
            state,
            leader: leader.and_then(|leader| leader.roster.member(leader.replica)).map(name),
            replicas: voters.iter().map(name).collect(),
            addresses: voters.iter().map(|voter| voter.addr.clone()).collect(),
            staying: staying.clone().map(|voter| voter.addr.clone()).collect(),
            group: route.marker.group,
            standing: Standing {
                voters: staying.clone().count(),
                sound: staying
                    .filter(|it| !is_missing(it))
                    .filter_map(|it| survey.statuses.get(&it.addr))
                    .map(Into::into)
                    .collect(),
                leader: leader.and_then(|leader| leader.roster.member(leader.replica)).map(|it| it.addr.clone()),
                scribes: None,
            },
            missing,
            wiped: wiped.map(name).collect(),
            broken_logs: voters.iter().filter(has_broken_log).map(name).collect(),
            replacements: voters.iter().filter(is_trusted_alone).map(name).collect(),
            survivors: route.roster.old_voters().iter().filter(|it| is_up(it) && !is_useless(it)).map(name).collect(),
            is_rebuilding,
            awaited_crew: voters.iter().filter(is_awaited).map(name).collect(),
            scribes: Vec::new(),
            missing_scribes: Vec::new(),
            accounts: latest.map_or(0, |replica| replica.accounts),
            ops: latest.map_or(0, |replica| replica.ops),
            receipts: latest.map_or(0, |replica| replica.receipts),
            unarchived: latest.map_or(0, |replica| replica.unarchived),
            is_placed: prefix == route.marker.prefix
                && (leader.is_some() || 2 * present > voters.len() && survey.routes.iter().any(is_led)),
        }
    }
}
