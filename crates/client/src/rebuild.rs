//! `rebuild`: finds the shards that have lost their majority, and has a survivor of each rebuild it.

use std::{
    cmp::Reverse,
    collections::BTreeMap,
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

    /// Whether it is only a replica that has missed its group's merge: the group went on without it, and its keys have a later owner.
    fn has_merged_away(&self, mut markers: impl Iterator<Item = Marker>) -> bool {
        let Wreck { group, prefix, epoch, .. } = self.wreck;
        let is_later = |it: Marker| it.group != group && epoch.is_some_and(|own| it.epoch > own);
        matches!(self.answers.last(), Some((_, Ok(RebuildProgress::Refused(Incomplete::Late | Incomplete::Out)))))
            && markers.any(|it| it.prefix.contains(prefix.first()) && is_later(it))
    }
}

impl Client {
    /// Rebuilds each shard under `prefix` that has lost its majority, from a replica on one of the nodes that `from` has by name
    /// or address. The caller declares that those are no old copies: **one that is may undo committed transfers.**
    ///
    /// It needs the nodes' secret, and waits for as long as the copies go on. A rebuild that is left waiting for a place goes on in its node.
    pub async fn rebuild(&self, prefix: Prefix, from: &[String]) -> Result<Vec<Rebuilt>, Error> {
        let asks = Vec::from_iter(self.addresses_for_trust().await?.into_iter().map(|node| Ask::Status(Some(node))));
        let quick = self.with_timeout(Duration::from_secs(1));
        let statuses = ask_all!(quick, asks, Reply::Status).flatten().map(|status| (status.addr.clone(), *status));
        let running = Vec::from_iter(BTreeMap::from_iter(statuses).into_values());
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
        let markers = running.iter().flat_map(|node| &node.replicas).filter_map(|it| it.marker);
        rebuilt.retain(|it| !it.has_merged_away(markers.clone()));
        rebuilt.sort_by_key(|it| it.wreck.prefix.first());
        Ok(rebuilt)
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
    fn only_a_replica_that_was_late_or_out_and_whose_keys_have_a_later_owner_is_left_out() {
        let [lower, upper] = Prefix::ROOT.halves().unwrap();
        let is_left_out = |refusal, prefix, epoch, group| {
            let survivor = Survivor { name: "n2".into(), addr: "n2:1".into(), replica: ReplicaId(1) };
            let wreck = Wreck { group: GroupId(1), prefix: upper, epoch: Some(Epoch(5)), survivors: Vec::new() };
            let rebuilt = Rebuilt { wreck, answers: vec![(survivor, Ok(RebuildProgress::Refused(refusal)))] };
            rebuilt.has_merged_away([Marker { prefix, epoch: Epoch(epoch), group: GroupId(group) }].into_iter())
        };
        assert!(is_left_out(Incomplete::Late, Prefix::ROOT, 6, 2), "merged");
        assert!(is_left_out(Incomplete::Out, Prefix::ROOT, 6, 2), "merged by a crew");
        assert!(!is_left_out(Incomplete::Out, upper, 5, 1), "out of a group that is still needed");
        assert!(is_left_out(Incomplete::Late, upper, 7, 3), "merged and split off again");
        assert!(!is_left_out(Incomplete::Late, Prefix::ROOT, 4, 2), "an earlier owner");
        assert!(!is_left_out(Incomplete::Late, lower, 6, 2), "other keys");
        assert!(!is_left_out(Incomplete::Late, upper, 6, 1), "the same group");
        assert!(!is_left_out(Incomplete::BrokenLog, Prefix::ROOT, 6, 2), "the group may still be needed");
    }
}
