//! `rebuild`: finds the shards that have lost their majority, and has a survivor of each rebuild it.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::{Duration, Instant},
};

use types::{Epoch, GroupId, Marker, Prefix};
use wire::{Addr, Incomplete, NodeStatus, RebuildProgress, ReplicaId, ReplicaStatus, Role};

use crate::{
    Ask, Client, Error, Reply,
    client::{ask, ask_all},
};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A rebuild that has not been copying for this long is reported as it stands. It should have begun within 10 seconds.
const STALL_TIMEOUT: Duration = Duration::from_secs(15);

/// A shard whose running replicas can elect no leader by themselves.
#[derive(Clone, Debug)]
pub struct Wreck {
    /// Its group.
    pub group: GroupId,
    /// Its keys, or those that it waits for if a split is making it.
    pub prefix: Prefix,
    /// The latest in which a running replica owns those keys.
    pub epoch: Option<Epoch>,
    /// Its running replicas, with the one that is furthest on first.
    pub survivors: Vec<Survivor>,
}

/// A replica of a [`Wreck`].
#[derive(Clone, Debug)]
pub struct Survivor {
    /// Its node's name.
    pub name: Arc<str>,
    /// Its node's address.
    pub addr: Addr,
    /// The replica.
    pub replica: ReplicaId,
}

impl Wreck {
    /// All that the running `nodes` show under `prefix`.
    pub fn all(nodes: &[NodeStatus], prefix: Prefix) -> Vec<Wreck> {
        let mut groups = BTreeMap::<_, Vec<(&NodeStatus, &ReplicaStatus)>>::new();
        for node in nodes {
            for replica in node.replicas.iter().filter(|replica| prefix.contains(replica.anchor)) {
                groups.entry(replica.group).or_default().push((node, replica));
            }
        }
        let wreck = |(group, mut replicas): (GroupId, Vec<(&NodeStatus, &ReplicaStatus)>)| {
            replicas.sort_by_key(|(_, it)| Reverse((it.role == Role::Survivor, it.applied)));
            let roster = replicas.iter().map(|(_, it)| &it.roster).max_by_key(|roster| roster.version)?;
            let find = |voter| replicas.iter().map(|(_, it)| it).find(|it| it.replica == voter);
            let can_elect = roster
                .is_quorum(|voter| find(voter).is_some_and(|it| it.vouched || it.role == Role::Leader))
                || roster.voters.iter().all(|voter| find(voter.replica).is_some());
            let can_elect = can_elect && replicas.iter().all(|(_, it)| it.role != Role::AwaitsCrew);
            let keys = |it: &ReplicaStatus| it.marker.map(|it| it.prefix).or(it.handoff.map(|(it, _)| it.moving()));
            let prefix = replicas.iter().find_map(|(_, it)| keys(it)).filter(|_| !can_elect)?;
            let survivor = |(node, it): &(&NodeStatus, &ReplicaStatus)| Survivor {
                name: node.name.clone(),
                addr: node.addr.clone(),
                replica: it.replica,
            };
            let epoch = replicas.iter().filter_map(|(_, it)| Some(it.marker?.epoch)).max();
            Some(Wreck { group, prefix, epoch, survivors: replicas.iter().map(survivor).collect() })
        };
        let mut wrecks = Vec::from_iter(groups.into_iter().filter_map(wreck));
        wrecks.sort_by_key(|wreck| wreck.prefix.first());
        wrecks
    }
}

/// What [`Client::rebuild`] has done for one shard.
#[derive(Clone, Debug)]
pub struct Rebuilt {
    /// The shard, as it was found.
    pub wreck: Wreck,
    /// The last answer of each survivor that was asked, in turn. It is empty if none is on a node that was named.
    pub answers: Vec<(Survivor, Result<RebuildProgress, Error>)>,
}

impl Rebuilt {
    /// Whether the shard has a majority again, or its group has ended.
    pub fn is_done(&self) -> bool {
        matches!(self.answers.last(), Some((_, Ok(RebuildProgress::Done | RebuildProgress::Gone))))
    }
}

impl Wreck {
    /// Whether its keys do without it. Its group has merged away if another has them in a later epoch. A split's new group is not
    /// needed if its giver still has them, which only a leader can show.
    fn is_needless(&self, marker: Marker, is_leaders: bool) -> bool {
        marker.group != self.group
            && match self.epoch {
                Some(own) => marker.epoch > own && marker.prefix.contains(self.prefix.first()),
                None => is_leaders && marker.prefix.covers(self.prefix),
            }
    }
}

impl Client {
    /// Rebuilds each shard under `prefix` that has lost its majority, from a replica on one of the nodes that `from` has by name
    /// or address. The caller declares that those are no old copies: **one that is may undo committed transfers.**
    ///
    /// It needs the nodes' secret, and waits for as long as the copies go on. A rebuild that is left waiting for a place goes on in its node.
    pub async fn rebuild(&self, prefix: Prefix, from: &[String]) -> Result<Vec<Rebuilt>, Error> {
        let nodes = self.addresses_for_trust().await?;
        let running = self.running(&nodes).await;
        let is_called = |given: &str, name: &str, addr: &Addr| given == name || given == addr.as_str();
        if let Some(unknown) = from.iter().find(|given| !running.iter().any(|it| is_called(given, &it.name, &it.addr)))
        {
            let names = Vec::from_iter(running.iter().map(|node| &*node.name)).join(", ");
            return Err(Error::Conflict(format!(
                "nothing has been rebuilt, because no node that answers is called `{unknown}`. These answer: {names}"
            )));
        }
        let is_named = |it: &&Survivor| from.iter().any(|given| is_called(given, &it.name, &it.addr));
        let mut rebuilds = tokio::task::JoinSet::new();
        for wreck in Wreck::all(&running, prefix) {
            let (client, named) = (self.clone(), wreck.survivors.iter().filter(is_named).cloned().collect());
            rebuilds.spawn(async move { Rebuilt { answers: client.try_survivors(named).await, wreck } });
        }
        let mut rebuilt = rebuilds.join_all().await;
        if !rebuilt.iter().all(Rebuilt::is_done) {
            // The shards that have been rebuilt may only now show that another is not needed.
            let running = self.running(&nodes).await;
            let replicas = running.iter().flat_map(|node| node.replicas.iter().map(move |it| (node, it)));
            let owners = Vec::from_iter(replicas.filter_map(|(node, it)| Some((it.marker?, node.commits(it)))));
            rebuilt.retain(|it| {
                it.is_done() || !owners.iter().any(|&(marker, leads)| it.wreck.is_needless(marker, leads))
            });
        }
        rebuilt.sort_by_key(|it| it.wreck.prefix.first());
        Ok(rebuilt)
    }

    async fn running(&self, nodes: &BTreeSet<Addr>) -> Vec<NodeStatus> {
        let (quick, asks) =
            (self.with_timeout(Duration::from_secs(1)), nodes.iter().map(|it| Ask::Status(Some(it.clone()))));
        let statuses = ask_all!(quick, asks, Reply::Status).flatten().map(|status| (status.addr.clone(), *status));
        BTreeMap::from_iter(statuses).into_values().collect()
    }

    /// Goes on to the next only if the refusal is of that replica, and not of its shard.
    async fn try_survivors(&self, survivors: Vec<Survivor>) -> Vec<(Survivor, Result<RebuildProgress, Error>)> {
        use Incomplete::*;
        let mut answers = Vec::new();
        for survivor in survivors {
            let answer = self.follow_rebuild(&survivor).await;
            let may_go_on = matches!(answer, Ok(RebuildProgress::Refused(Late | Out | OldCopy | BrokenLog | NoVoter)));
            answers.push((survivor, answer));
            if !may_go_on {
                break;
            }
        }
        answers
    }

    async fn follow_rebuild(&self, survivor: &Survivor) -> Result<RebuildProgress, Error> {
        let mut progressed_at = Instant::now();
        loop {
            match ask!(self, Ask::Rebuild(survivor.addr.clone(), survivor.replica), Reply::Rebuild)? {
                RebuildProgress::Copying => progressed_at = Instant::now(),
                progress if progress.has_ended() || progressed_at.elapsed() > STALL_TIMEOUT => return Ok(progress),
                _ => {}
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_group_whose_keys_have_another_owner_is_left_out() {
        let [lower, upper] = Prefix::ROOT.halves().unwrap();
        let is_left_out = |own: Option<u64>, prefix, epoch, group, is_leaders| {
            let wreck = Wreck { group: GroupId(1), prefix: upper, epoch: own.map(Epoch), survivors: Vec::new() };
            wreck.is_needless(Marker { prefix, epoch: Epoch(epoch), group: GroupId(group) }, is_leaders)
        };
        assert!(is_left_out(Some(5), Prefix::ROOT, 6, 2, false), "merged");
        assert!(!is_left_out(Some(5), upper, 5, 1, true), "out of a group that is still needed");
        assert!(is_left_out(Some(5), upper, 7, 3, false), "merged and split off again");
        assert!(!is_left_out(Some(5), Prefix::ROOT, 4, 2, true), "an earlier owner");
        assert!(!is_left_out(Some(5), lower, 6, 2, true), "other keys");
        assert!(!is_left_out(Some(5), upper, 6, 1, true), "the same group");
        assert!(is_left_out(None, Prefix::ROOT, 4, 2, true), "a split that is not sealed");
        assert!(!is_left_out(None, Prefix::ROOT, 4, 2, false), "a follower that may have missed the seal");
        assert!(!is_left_out(None, lower, 5, 2, true), "a split that is sealed");
    }
}
