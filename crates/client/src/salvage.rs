//! The cluster's part in a salvage: who is left, whether any shard is lost, and which replica speaks for each group.
//!
//! **Invariant:** no node is halted unless some keys have no majority among the nodes that answer, and the operator has named
//! every node that does not.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use tokio::time::sleep;
use types::{Admission, GroupId, Key, Prefix};
use wire::{
    Addr, BackupName, ClusterId, LogEnd, NodeRecord, ReplicaId, ReplicaStatus, Roster, Route, SalvageAnswer,
    SalvageStep, Stage, StoredCopy, Survivor, Token,
};

use crate::{
    Ask, Client, Error, Reply, Unknown,
    admin::BACKUP_POLL,
    client::{ask, ask_all},
};

/// A replica's copy is given up once it has failed this often.
const MAX_COPY_FAILURES: u32 = 3;

/// So many keys are admitted at once. They may all be for one node, which takes few requests of operators at a time.
const MAX_ADMISSIONS: usize = 32;

/// The nodes that have answered one round of a salvage.
#[derive(Clone, Debug)]
pub struct Survivors(pub Vec<Survivor>);

/// The surviving replica of a group that has the latest log.
#[derive(Clone, Debug)]
pub struct LatestReplica {
    /// Its node.
    pub node: Addr,
    /// Its id.
    pub replica: ReplicaId,
    /// Whether so many voters survive that it must have every committed entry.
    pub has_majority: bool,
    /// Its group.
    pub group: GroupId,
    /// That of its last entry.
    pub term: u64,
    /// That of its last entry.
    pub index: u64,
    /// The last entry that it has applied.
    pub applied: u64,
    /// Whether it votes in every roster that its log has. The others can commit without a replica that does not, and leave no mark.
    pub is_voter: bool,
    /// Whether it has scribes, and one has a tip of a later term, or none is left to tell.
    pub may_scribes_be_ahead: bool,
    lacks_shipped: bool,
}

impl LatestReplica {
    /// Whether the group's shipped log, which ends with this entry, may have what this replica cannot prove.
    pub fn needs_shipped(&self, tip: wire::Tip) -> bool {
        self.ends_before(tip) || !self.has_majority && self.applied < tip.index
    }

    /// Takes note of the last entry that its group has shipped. Replicas whose logs lack that are no majority, however many.
    pub fn compare_with_shipped(&mut self, tip: wire::Tip) {
        self.lacks_shipped = self.ends_before(tip);
        self.has_majority &= !self.lacks_shipped;
    }

    fn ends_before(&self, tip: wire::Tip) -> bool {
        (self.term, self.index) < (tip.term, tip.index)
    }

    /// Whether the group, whose newest log mark this is, may have committed other entries in the place of this replica's last ones.
    /// That takes a later term, and a commit without this replica needs the scribes, the archive, or a crew that it has recorded.
    pub fn may_be_overwritten(&self, mark: Option<wire::LogMark>) -> bool {
        !self.is_voter
            || self.lacks_shipped
            || self.may_scribes_be_ahead
            || mark.is_some_and(|mark| mark.tip.term > self.term || mark.crews.iter().any(|crew| crew.term > self.term))
    }
}

/// A group's surviving replicas, the one with the latest log last.
struct Group<'a>(Vec<(&'a Addr, &'a ReplicaStatus, &'a LogEnd)>);

impl<'a> Group<'a> {
    fn latest(&self) -> (&'a Addr, &'a ReplicaStatus, &'a LogEnd) {
        self.0[self.0.len() - 1]
    }

    /// Those under which an entry may have been committed that the latest log lacks.
    fn rosters(&self) -> impl Iterator<Item = &'a Roster> {
        let applied = self.0.iter().map(|(_, it, _)| &it.roster).max_by_key(|roster| roster.version);
        let is_later = move |roster: &&Roster| applied.is_none_or(|applied| roster.version > applied.version);
        applied.into_iter().chain(self.latest().2.rosters.iter().filter(is_later))
    }

    fn has(&self, voter: ReplicaId, counts: fn(&ReplicaStatus) -> bool) -> bool {
        self.0.iter().any(|(_, it, _)| it.replica == voter && counts(it))
    }

    /// An unvouched disk does not count, since it may be an old copy, and so may all of a group's. No log of a group that has
    /// forked holds all that was committed.
    fn has_majority(&self) -> bool {
        self.0.iter().all(|(_, it, _)| !it.outdated)
            && self.rosters().all(|roster| roster.is_quorum(|voter| self.has(voter, |it| it.vouched)))
    }

    /// Whether it can serve again, with `trust` if need be. A leader is elected under the applied roster, and then commits each later one.
    fn can_elect(&self) -> bool {
        let may_vote = |voter| self.has(voter, |it| !it.cannot_be_trusted());
        self.rosters().all(|roster| roster.is_quorum(may_vote)) && self.0.iter().all(|(_, it, _)| !it.outdated)
    }

    fn state(&self) -> &'a ReplicaStatus {
        self.0.iter().map(|(_, it, _)| *it).max_by_key(|it| it.applied).expect("a group has no replica")
    }

    fn touches(&self, prefix: Prefix) -> bool {
        let ReplicaStatus { marker, handoff, .. } = self.state();
        marker.is_some_and(|it| it.prefix.overlaps(prefix)) || handoff.is_some_and(|it| it.0.moving().overlaps(prefix))
    }
}

impl Survivors {
    fn groups(&self) -> BTreeMap<GroupId, Group<'_>> {
        let mut groups = BTreeMap::new();
        for Survivor { status, logs, .. } in &self.0 {
            for (replica, log) in status.replicas.iter().zip(logs) {
                groups.entry(replica.group).or_insert(Group(Vec::new())).0.push((&status.addr, replica, log));
            }
        }
        groups.values_mut().for_each(|group| group.0.sort_by_key(|(_, it, log)| (log.last, it.applied, it.replica)));
        groups
    }

    /// One for each group. It is final once every node has halted.
    pub fn latest_replicas(&self) -> Vec<LatestReplica> {
        let of = |group: Group| {
            let (node, latest, &LogEnd { last: (term, index), .. }) = group.latest();
            let shown = || self.0.iter().map(|survivor| &survivor.scribing);
            let scribes = Vec::from_iter(shown().flat_map(|it| it.scribes_of(latest.replica)));
            let pages = scribes.iter().flat_map(|scribe| shown().filter_map(|it| it.page(scribe.post)));
            let latest_term = pages.map(|page| page.tip.term).max();
            LatestReplica {
                may_scribes_be_ahead: !scribes.is_empty() && latest_term.is_none_or(|it| it > term),
                node: node.clone(),
                replica: latest.replica,
                has_majority: group.has_majority(),
                group: latest.group,
                lacks_shipped: false,
                term,
                index,
                applied: latest.applied,
                is_voter: group.rosters().all(|roster| roster.voters.iter().any(|it| it.replica == latest.replica)),
            }
        };
        self.groups().into_values().map(of).collect()
    }

    /// The keys that these nodes can never serve.
    pub fn stopped_keys(&self) -> Vec<Prefix> {
        let (mut groups, mut served) = (self.groups(), Vec::new());
        groups.retain(|_, group| group.can_elect());
        for ReplicaStatus { marker, handoff, .. } in groups.values().map(Group::state) {
            let sealed = handoff.filter(|(_, stage)| *stage == Stage::Sealed).map(|(handoff, _)| handoff);
            served.extend(marker.filter(|_| sealed.is_none_or(|it| it.is_split())).map(|marker| marker.prefix));
            served.extend(sealed.filter(|it| groups.contains_key(&it.receiving_group())).map(|it| it.moving()));
        }
        Prefix::ROOT.without(&served)
    }

    /// Whether each key has a state on some node, however old.
    pub fn hold_every_key(&self) -> bool {
        let mut held = Vec::new();
        for (_, ReplicaStatus { marker, handoff, .. }, _) in self.groups().values().map(Group::latest) {
            held.extend(marker.map(|marker| marker.prefix));
            held.extend(handoff.filter(|(_, stage)| *stage == Stage::Sealed).map(|(it, _)| it.moving()));
        }
        Prefix::ROOT.without(&held).is_empty()
    }

    /// Whether a restore is under way, which explains keys that nobody serves, and every group that is known can go on.
    fn is_only_loading(&self) -> bool {
        self.0.iter().flat_map(|node| &node.status.replicas).any(ReplicaStatus::leads_a_load)
            && self.groups().values().all(Group::can_elect)
    }

    /// Whether an earlier salvage has begun, so that there is no way back.
    pub fn has_halted(&self) -> bool {
        self.0.iter().any(|node| node.is_halted)
    }

    /// Checks that `lost` has the name or address of each node that is missing, and of no other. The error is for the operator.
    fn check_names(&self, lost: &[String], records: &[NodeRecord], routes: &[Arc<Route>]) -> Result<(), String> {
        let is = |text: &str, (name, addr): (&str, &Addr)| text == name || text == addr.as_str();
        let is_named = |node| lost.iter().any(|text| is(text, node));
        let (groups, stopped) = (self.groups(), self.stopped_keys());
        let members = |keys: &[Prefix]| {
            let routed = routes.iter().filter(|it| keys.iter().any(|keys| it.marker.prefix.overlaps(*keys)));
            let held = groups.values().filter(|group| keys.iter().any(|keys| group.touches(*keys)));
            Vec::from_iter(routed.map(|it| &it.roster).chain(held.flat_map(Group::rosters)).flat_map(|it| &it.voters))
        };
        let voters = members(&[Prefix::ROOT]);
        let known = records.iter().map(|it| (&*it.name, &it.addr)).chain(voters.iter().map(|it| (&*it.name, &it.addr)));
        if let Some(stranger) = lost.iter().find(|text| !known.clone().any(|node| is(text, node))) {
            return Err(format!("the cluster has no node {stranger}; see `pennyrail nodes`"));
        }

        let running = || self.0.iter().map(|node| &node.status);
        let disks = BTreeSet::from_iter(running().map(|node| node.disk));
        let gone = members(&stopped).into_iter().filter(|it| !disks.contains(&it.disk)).map(|it| (&*it.name, &it.addr));
        let silent = records.iter().filter(|it| it.intent.is_on() && running().all(|node| node.addr != it.addr));
        let missing = BTreeSet::from_iter(gone.chain(silent.map(|it| (&*it.name, &it.addr))));
        let runs = |text: &&String| running().any(|it| is(text, (&it.name, &it.addr)));
        let is_missing = |text: &&String| missing.iter().any(|node| is(text, *node));
        if let Some(present) = lost.iter().filter(runs).find(|text| !is_missing(text) && !self.has_halted()) {
            return Err(format!(
                "{present} is running, and no stopped shard misses a disk of its; leave it out of --lost"
            ));
        }
        match Vec::from_iter(missing.iter().filter(|node| !is_named(**node)).map(|(name, _)| *name)).join(",") {
            unnamed if unnamed.is_empty() => Ok(()),
            unnamed => Err(format!(
                "that would also give up the disks of {unnamed}. Start those nodes on their own folders if you can. If the \
                 disks are gone for good, add them to --lost"
            )),
        }
    }
}

fn refusal(why: &str) -> Error {
    Error::Conflict(format!("this has changed nothing, because {why}"))
}

impl Client {
    /// Checks that a salvage is called for, if the nodes with these names or addresses are `lost`. It changes nothing.
    pub async fn plan_salvage(&self, lost: &[String]) -> Result<Survivors, Error> {
        let routes = self.routes(None).await?;
        let SalvageAnswer::NodeRecords(records) =
            ask!(self, Ask::Salvage(None, SalvageStep::NodeRecords.into()), Reply::Salvage)?
        else {
            return Err(Unknown::Misunderstood.into());
        };
        let routed = routes.iter().flat_map(|route| route.roster.members()).map(|member| member.addr.clone());
        let on = records.iter().filter(|record| record.intent.is_on()).map(|record| record.addr.clone());
        let mut nodes = BTreeSet::from_iter(on.chain(routed));
        let (earlier, _) = self.salvage_round(&nodes, SalvageStep::Survey).await?;
        let replicas = earlier.0.iter().flat_map(|node| &node.status.replicas);
        nodes.extend(replicas.flat_map(|replica| replica.roster.members()).map(|member| member.addr.clone()));
        let (survivors, silent) = self.salvage_round(&nodes, SalvageStep::Survey).await?;

        let answering =
            if survivors.has_halted() { BTreeMap::new() } else { self.prompt_statuses(Vec::from_iter(nodes)).await };
        if let Some(node) = silent.iter().find_map(|node| answering.get(node)) {
            let name = &node.name;
            return Err(refusal(&format!("{name} is running, but cannot be reached from here")));
        }
        survivors.check_names(lost, &records, &routes).map_err(|why| refusal(&why))?;
        // A round takes a moment, so it may meet neither the giver nor the receiver of some keys. Two rounds will not.
        let before = earlier.stopped_keys();
        let is_stopped = survivors.stopped_keys().iter().any(|keys| before.iter().any(|it| it.overlaps(*keys)));
        if survivors.0.is_empty() || !is_stopped && !survivors.has_halted() {
            return Err(refusal("no shard has lost its majority. If one does not serve, see `pennyrail status`"));
        }
        if !survivors.has_halted() && survivors.is_only_loading() {
            return Err(refusal("the cluster is still loading the backup that it was restored from; wait for that"));
        }
        Ok(survivors)
    }

    /// **Ends the cluster for good.** Returns the same nodes, once each has halted.
    pub async fn halt(&self, cluster: ClusterId, survivors: &Survivors) -> Result<Survivors, Error> {
        let members = survivors.0.iter().map(|node| &node.status).filter(|node| node.cluster_config.is_some());
        let nodes = members.clone().map(|node| node.addr.clone()).collect();
        let (halted, _) = self.salvage_round(&nodes, SalvageStep::Halt(cluster)).await?;
        match { members }.find(|node| halted.0.iter().all(|it| it.status.disk != node.disk)) {
            Some(node) => Err(Error::Conflict(format!("{} has stopped answering", node.name))),
            None => Ok(halted),
        }
    }

    /// Pauses every account, so that it makes no new payment or hold but those that are [admitted](Client::admit).
    /// It goes through the shards as [`resume`](Client::resume) does.
    pub async fn pause(&self) -> Result<(), Error> {
        self.set_pause(Ask::Pause).await
    }

    /// Lets paused accounts pay again, one shard after another. It may be repeated.
    /// It goes on past a shard that does not answer, and returns that error at the end.
    pub async fn resume(&self) -> Result<(), Error> {
        self.set_pause(Ask::Resume).await
    }

    async fn set_pause(&self, ask: fn(Key) -> Ask) -> Result<(), Error> {
        let (mut next, mut result) = (Some(Key(0)), Ok(()));
        let after = |keys: Prefix| keys.last().0.checked_add(1).map(Key);
        while let Some(key) = next {
            next = match ask!(self, ask(key), Reply::Salvage) {
                Ok(SalvageAnswer::Resumed(keys)) => after(keys),
                Ok(SalvageAnswer::Paused(shards)) if let [keys] = shards[..] => after(keys),
                Ok(_) => return Err(Unknown::Misunderstood.into()),
                Err(error @ Error::Unknown(_)) => {
                    result = result.and(Err(error));
                    let map = self.known_shards(Duration::ZERO).await?;
                    map.spans().map(|(span, _)| span.first()).filter(|&first| first > key).min()
                }
                Err(error) => return Err(error),
            };
        }
        result
    }

    /// Lets these payers' requests with these keys through a pause, to be reinstated as they were told. A shard forgets
    /// them if its leader changes. Returns how many are for shards that have paused accounts. The others are judged as usual.
    pub async fn admit(&self, requests: &[Admission]) -> Result<usize, Error> {
        // A top-up claims its key again, at a shard that may be paused too.
        let top_ups = requests.iter().filter(|(payer, ..)| payer.is_cashier());
        let claim = |&(cashier, id, ..): &Admission| {
            (types::AccountId::register(cashier, id), id, Default::default(), Default::default())
        };
        self.admit_each(&Vec::from_iter(top_ups.map(claim))).await?;
        self.admit_each(requests).await
    }

    async fn admit_each(&self, requests: &[Admission]) -> Result<usize, Error> {
        let mut admitted = 0;
        for requests in requests.chunks(MAX_ADMISSIONS) {
            let asks = requests.iter().map(|line| Ask::Admit(line.clone().into()));
            for answer in ask_all!(self, asks, Reply::Salvage) {
                admitted += usize::from(answer? == SalvageAnswer::Admitted);
            }
        }
        Ok(admitted)
    }

    /// The shards that this node leads, and that have paused accounts. The cluster must write format 5.
    pub async fn paused_shards(&self, node: Addr) -> Result<Vec<Prefix>, Error> {
        match ask!(self, Ask::Paused(node), Reply::Salvage)? {
            SalvageAnswer::Paused(shards) => Ok(shards),
            _ => Err(Unknown::Misunderstood.into()),
        }
    }

    /// Returns those that have answered, and the others.
    async fn salvage_round(&self, nodes: &BTreeSet<Addr>, step: SalvageStep) -> Result<(Survivors, Vec<Addr>), Error> {
        let answers =
            ask_all!(self, nodes.iter().map(|node| Ask::Salvage(Some(node.clone()), step.into())), Reply::Salvage);
        let (mut survivors, mut silent) = (Vec::new(), Vec::new());
        for (node, answer) in nodes.iter().zip(answers) {
            match answer.map(SalvageAnswer::into_survivor) {
                Ok(Some(survivor)) if survivor.status.addr == *node => survivors.push(survivor),
                Ok(_) | Err(Error::Unknown(Unknown::Silence | Unknown::Version(_)) | Error::Invalid(_)) => {
                    silent.push(node.clone())
                }
                Err(error) => return Err(error),
            }
        }
        Ok((Survivors(survivors), silent))
    }

    /// A node as a salvage sees it. Unlike its status, this is answered after a halt too.
    pub async fn survivor(&self, node: Addr) -> Result<Survivor, Error> {
        let answer = ask!(self, Ask::Salvage(Some(node), SalvageStep::Survey.into()), Reply::Salvage)?;
        answer.into_survivor().ok_or(Error::Unknown(Unknown::Silence))
    }

    /// Has halted nodes copy these replicas to that backup's folder. `progress` is told how many are there.
    pub async fn copy_remnants(
        &self,
        backup: BackupName,
        latest_replicas: &[LatestReplica],
        mut progress: impl FnMut(usize),
    ) -> Result<Vec<StoredCopy>, Error> {
        let (mut copies, mut failures) = (BTreeMap::new(), vec![0; latest_replicas.len()]);
        loop {
            let open =
                Vec::from_iter(latest_replicas.iter().enumerate().filter(|(place, _)| !copies.contains_key(place)));
            let ask =
                |it: &LatestReplica| Ask::Salvage(Some(it.node.clone()), SalvageStep::Copy(backup, it.replica).into());
            let answers = ask_all!(self, open.iter().map(|(_, it)| ask(it)), Reply::Salvage);
            for (&(place, LatestReplica { node, .. }), answer) in open.iter().zip(answers) {
                match answer {
                    Ok(SalvageAnswer::Copied(copy)) => _ = copies.insert(place, copy),
                    Ok(_) => {}
                    Err(_) if failures[place] < MAX_COPY_FAILURES => failures[place] += 1,
                    Err(why) => return Err(Error::Conflict(format!("{node} cannot copy a replica: {why}"))),
                }
            }
            progress(copies.len());
            if copies.len() == latest_replicas.len() {
                return Ok(copies.into_values().collect());
            }
            sleep(BACKUP_POLL).await;
        }
    }

    /// Every token that one of these halted nodes knows. One is revoked if any of them says so.
    pub async fn salvage_tokens(&self, halted: &Survivors) -> Result<Vec<Arc<Token>>, Error> {
        let mut tokens = BTreeMap::<_, Arc<Token>>::new();
        for node in BTreeMap::from_iter(halted.0.iter().map(|it| (it.tokens, &it.status.addr))).into_values() {
            let mut after = None;
            while let SalvageAnswer::Tokens(page) =
                ask!(self, Ask::Salvage(Some(node.clone()), SalvageStep::TokensAfter(after).into()), Reply::Salvage)?
                && let Some(last) = page.last()
            {
                after = Some(last.fingerprint);
                for token in page {
                    if tokens.get(&token.fingerprint).is_none_or(|known| !known.revoked) {
                        tokens.insert(token.fingerprint, token);
                    }
                }
            }
        }
        Ok(tokens.into_values().collect())
    }
}
