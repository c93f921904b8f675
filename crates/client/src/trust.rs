//! `trust`: finds the shards that an operator's word can revive, and the disks that they must then do without.

use std::collections::{BTreeMap, BTreeSet};

use types::Prefix;
use wire::{Addr, Member, NodeStatus, ReplicaStatus, Role, Trust};

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
};

/// A shard that has no leader, and could have one if its running replicas were trusted, and its missing disks given up.
#[derive(Clone, Debug)]
pub struct Revival {
    /// What those replicas' nodes must be told.
    pub trust: Trust,
    /// The nodes that must be told.
    pub nodes: BTreeSet<Addr>,
    /// Its voters whose disks no running node has.
    pub missing: Vec<Member>,
}

impl Revival {
    /// All that the running `nodes` allow. A shard that could not elect is left alone, so that no disk is given up in vain.
    pub fn all(nodes: &[NodeStatus], prefix: Prefix, broken_logs: bool) -> Vec<Revival> {
        let disks = BTreeSet::from_iter(nodes.iter().map(|node| node.disk));
        let mut groups = BTreeMap::<_, Vec<(&Addr, &ReplicaStatus)>>::new();
        for node in nodes {
            for replica in node.replicas.iter().filter(|replica| prefix.contains(replica.anchor)) {
                groups.entry(replica.group).or_default().push((&node.addr, replica));
            }
        }
        let may_vote =
            |it: &ReplicaStatus| it.vouched || !it.cannot_be_trusted() && (broken_logs || !it.has_broken_log());
        let revive = |group: Vec<(&Addr, &ReplicaStatus)>| {
            let replicas = || group.iter().map(|(_, replica)| *replica);
            let would_vote = |voter| replicas().any(|it| it.replica == voter && may_vote(it));
            let could_elect = replicas().any(|it| it.roster.is_quorum(would_vote));
            // A winner that waits for its crew has its votes already, so no other replica is trusted.
            let awaits_crew = replicas().any(|it| it.role == Role::AwaitsCrew);
            let must_hear = |it: &ReplicaStatus| if awaits_crew { it.role == Role::AwaitsCrew } else { !it.vouched };
            let nodes = BTreeSet::from_iter(group.iter().filter(|(_, it)| must_hear(it)).map(|(at, _)| (*at).clone()));
            if replicas().any(|it| matches!(it.role, Role::Leader | Role::Survivor))
                || !(could_elect || awaits_crew)
                || nodes.is_empty()
            {
                return None;
            }
            let newest = replicas().max_by_key(|it| it.roster.version)?;
            let missing = Vec::from_iter(newest.roster.voters.iter().filter(|it| !disks.contains(&it.disk)).cloned());
            if awaits_crew && newest.roster.voters.iter().all(|voter| replicas().any(|it| it.replica == voter.replica))
            {
                return None;
            }
            let lost = missing.iter().map(|voter| voter.disk).collect();
            Some(Revival { trust: Trust { prefix: Prefix::of(newest.anchor, 64), broken_logs, lost }, nodes, missing })
        };
        groups.into_values().filter_map(revive).collect()
    }

    /// The shards whose leaders wait for the archive, and lack a voter whose disk `is_gone`.
    pub fn without_archive(
        nodes: &[NodeStatus],
        prefix: Prefix,
        is_gone: impl Fn(&Member, &ReplicaStatus) -> bool,
    ) -> Vec<Revival> {
        let waits = |it: &ReplicaStatus| matches!(it.role, Role::Leader | Role::AwaitsCrew) && !it.vouched;
        let replicas = || nodes.iter().flat_map(|node| node.replicas.iter().map(move |replica| (node, replica)));
        let leaders = replicas().filter(|(_, it)| prefix.contains(it.anchor) && waits(it));
        let revivals = leaders.map(|(_, leader)| {
            // Its successor will need the same word.
            let must_hear = |it: &ReplicaStatus| it.replica == leader.replica || it.group == leader.group && it.vouched;
            let nodes = replicas().filter(|(_, it)| must_hear(it)).map(|(node, _)| node.addr.clone()).collect();
            let missing = Vec::from_iter(leader.roster.voters.iter().filter(|it| is_gone(it, leader)).cloned());
            let lost = missing.iter().map(|voter| voter.disk).collect();
            let trust = Trust { prefix: Prefix::of(leader.anchor, 64), broken_logs: false, lost };
            Revival { trust, nodes, missing }
        });
        revivals.filter(|it| !it.missing.is_empty()).collect()
    }
}

/// What [`Client::trust`] has done.
#[derive(Clone, Debug, Default)]
pub struct Trusted {
    /// How many replicas each node has trusted.
    pub nodes: Vec<(Addr, Result<u32, Error>)>,
    /// The names of the nodes whose disks have been given up.
    pub lost: BTreeSet<String>,
}

impl Client {
    /// Lets leaderless replicas of the shards under `prefix` vote although nothing vouches for their disks. **A disk that was
    /// restored from an old copy may then undo committed transfers.** So may one whose log ended in a broken record, which
    /// is passed over without `broken_logs`.
    ///
    /// It needs the nodes' secret. Unless `lost` has the name or address of every voter whose disk is missing, it changes
    /// nothing, and gives an [`Error::Conflict`] that names them.
    pub async fn trust(&self, prefix: Prefix, lost: &[String], broken_logs: bool) -> Result<Trusted, Error> {
        let (running, counts) = self.survey_for_trust().await?;
        self.revive(Revival::all(&running, prefix, broken_logs), lost, counts).await
    }

    /// Gives up the disks that keep [`Client::trust_without_archive`] from helping, and gives their nodes' names. **Those nodes
    /// must never run on those disks again.** It goes by `lost` as [`Client::trust`] does.
    pub async fn give_up_for_overruling(&self, prefix: Prefix, lost: &[String]) -> Result<BTreeSet<String>, Error> {
        let (running, counts) = self.survey_for_trust().await?;
        let is_gone = |voter: &Member, leader: &ReplicaStatus| {
            running.iter().all(|node| node.disk != voter.disk) && !is_left_behind(leader, &running)
        };
        Ok(self.revive(Revival::without_archive(&running, prefix, is_gone), lost, counts).await?.lost)
    }

    async fn revive(&self, revivals: Vec<Revival>, lost: &[String], mut counts: Counts) -> Result<Trusted, Error> {
        check_named(&revivals, lost)?;
        let calls = Vec::from_iter(revivals.iter().flat_map(|it| it.nodes.iter().map(move |node| (node.clone(), it))));
        let asks = Vec::from_iter(
            calls.iter().cloned().map(|(node, Revival { trust, .. })| Ask::TrustWithout(node, Box::new(trust.clone()))),
        );
        let (answers, mut lost) = (ask_all!(self, asks, Reply::Trusted), BTreeSet::new());
        for ((node, revival), answer) in calls.into_iter().zip(answers) {
            if matches!(answer, Ok(1..)) {
                lost.extend(revival.missing.iter().map(|voter| voter.name.to_string()));
            }
            add_count(&mut counts, node, answer);
        }
        Ok(Trusted { nodes: counts.into_iter().collect(), lost })
    }

    /// Lets the shards under `prefix` that wait for the archive after a reboot serve without it, and says how many each
    /// node led. It needs the nodes' secret. **If their folders are old copies, they may then spend a balance again.**
    /// So may replicas that a rebuild has done without. It passes over those, but only if some node of the rebuilt shard answers.
    /// A node refuses if its shard lacks a voter whose disk has not been given up.
    pub async fn trust_without_archive(&self, prefix: Prefix) -> Result<Vec<(Addr, Result<u32, Error>)>, Error> {
        let (running, mut counts) = self.survey_for_trust().await?;
        let mut asks = Vec::new();
        for node in &running {
            let meant = node.replicas.iter().filter(|it| prefix.contains(it.anchor));
            let (behind, current): (Vec<_>, Vec<_>) = meant.partition(|it| is_left_behind(it, &running));
            let anchors = current.iter().map(|it| it.anchor).filter(|&key| behind.iter().all(|it| it.anchor != key));
            let prefixes = match behind.is_empty() {
                true => BTreeSet::from([prefix]),
                false => anchors.map(|key| Prefix::of(key, 64)).collect(),
            };
            asks.extend(prefixes.into_iter().map(|prefix| (node.addr.clone(), prefix)));
            if behind.iter().any(|it| it.role == Role::Leader) {
                counts.insert(node.addr.clone(), Err(Error::Conflict(LEFT_BEHIND.into())));
            }
        }
        let calls = Vec::from_iter(asks.iter().map(|(node, prefix)| Ask::TrustWithoutArchive(node.clone(), *prefix)));
        for ((node, _), answer) in asks.into_iter().zip(ask_all!(self, calls, Reply::Trusted)) {
            add_count(&mut counts, node, answer);
        }
        Ok(counts.into_iter().collect())
    }

    /// The status of each node that answers, and a count of 0 or the error for each node.
    async fn survey_for_trust(&self) -> Result<(Vec<NodeStatus>, Counts), Error> {
        let addresses = self.addresses_for_trust().await?;
        let statuses = ask_all!(self, addresses.iter().map(|node| Ask::Status(Some(node.clone()))), Reply::Status);
        let (mut running, mut counts) = (Vec::new(), BTreeMap::new());
        for (addr, status) in addresses.into_iter().zip(statuses) {
            match status {
                Ok(status) if counts.insert(status.addr.clone(), Ok(0)).is_none() => running.push(*status),
                Ok(_) => {}
                Err(error) => _ = counts.entry(addr).or_insert(Err(error)),
            }
        }
        Ok((running, counts))
    }

    /// A token is refused first, since without a quorum it would only wait in vain for the list of nodes.
    pub(crate) async fn addresses_for_trust(&self) -> Result<BTreeSet<Addr>, Error> {
        ask!(self, Ask::MayTrust, Reply::Trusted)?;
        Ok(self.addresses().await?.into_iter().chain(self.seeds().iter().cloned()).collect())
    }
}

type Counts = BTreeMap<Addr, Result<u32, Error>>;

fn add_count(counts: &mut Counts, node: Addr, answer: Result<u32, Error>) {
    let count = counts.entry(node).or_insert(Ok(0));
    *count = count.clone().and_then(|count| Ok(count + answer?));
}

const LEFT_BEHIND: &str = "it leads a shard that has gone on without it, as after a rebuild, and that one was passed over. If status \
                           still asks for this, stop the nodes that the shard has lost, and run it again";

/// Whether another replica has a later roster or a later owner of its keys, or is rebuilding its shard. After a rebuild the lost voters
/// are still a majority of their own roster, and only the archive keeps them from committing.
fn is_left_behind(replica: &ReplicaStatus, nodes: &[NodeStatus]) -> bool {
    nodes.iter().flat_map(|node| &node.replicas).any(|other| match other.group == replica.group {
        true => other.roster.version > replica.roster.version || other.role == Role::Survivor,
        false => (other.marker.zip(replica.marker))
            .is_some_and(|(theirs, own)| theirs.prefix.contains(replica.anchor) && theirs.epoch > own.epoch),
    })
}

fn check_named(revivals: &[Revival], lost: &[String]) -> Result<(), Error> {
    let missing = || revivals.iter().flat_map(|revival| &revival.missing);
    if missing().all(|voter| lost.iter().any(|name| **name == *voter.name || name == voter.addr.as_str())) {
        return Ok(());
    }
    let names = Vec::from_iter(BTreeSet::from_iter(missing().map(|voter| &*voter.name))).join(",");
    Err(Error::Conflict(format!(
        "nothing has been trusted, because that would give up the disks of {names}. Start those nodes on their own folders if \
         you can. If the disks are gone for good, say so with `--lost {names}`"
    )))
}
