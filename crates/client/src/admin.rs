//! What operators ask of a cluster.

use std::{sync::Arc, time::Duration};

use routing::Routes;
use tokio::time::{Instant, sleep};
use types::{Handoff, Prefix, Total};
use wire::{Addr, BackupName, BackupProgress, Format, NodeStatus, Policy, PolicyEdit, Roster, Route, Unavailable};

use crate::{
    Ask, Client, Error, Node, Ordered, Reply, Unknown,
    client::{ask, ask_all},
    versions,
};

/// Between a split's seal and its activation only one half has a new route. This is how long to wait for the other.
const SPLIT_ROUTE_TIMEOUT: Duration = Duration::from_secs(1);
pub(crate) const ASK_AGAIN: Duration = Duration::from_millis(20);
/// How often a node is asked how its backup is going.
pub(crate) const BACKUP_POLL: Duration = Duration::from_millis(100);
/// A backup is given up once this many questions in a row have had no answer. With the usual timeout that takes a minute.
const MAX_UNANSWERED: u32 = 12;
/// For each step of the search for another node to audit. The caller has waited for one audit already.
const SEARCH_TIMEOUT: Duration = Duration::from_secs(1);

impl Client {
    /// What a node of a cluster in format 6 knows of the shipped log.
    pub async fn shipped(&self, node: Addr) -> Result<wire::Shipped, Error> {
        ask!(self, Ask::Shipped(node), Reply::Shipped)
    }

    /// The scribes of a node's replicas, and its own posts as a scribe. The cluster must be in format 6.
    pub async fn scribing(&self, node: Addr) -> Result<wire::Scribing, Error> {
        ask!(self, Ask::Scribing(node), Reply::Scribing)
    }

    /// What waits at a node's leaders, beyond what its status shows. The cluster must be in format 7.
    pub async fn backlogs(&self, node: Addr) -> Result<wire::Backlogs, Error> {
        ask!(self, Ask::Backlogs(node), Reply::Backlogs)
    }

    /// The hints of one node, or of any.
    pub async fn routes(&self, node: Option<Addr>) -> Result<Vec<Arc<Route>>, Error> {
        ask!(self, Ask::Routes(node), Reply::Routes)
    }

    /// A map whose spans tile the key space. It may trail the latest split or merge by a moment.
    pub async fn shards(&self) -> Result<Routes, Error> {
        let map = self.known_shards(self.timeout).await?;
        if map.covers_every_key() { Ok(map) } else { Err(Unknown::Unavailable(Unavailable::NoOwner).into()) }
    }

    /// Like `shards`, but after `patience` it gives a map with gaps. Once every node has been restarted, none knows where
    /// a shard is whose own nodes are all still away.
    pub(crate) async fn known_shards(&self, patience: Duration) -> Result<Routes, Error> {
        let started = Instant::now();
        loop {
            self.routes(None).await?;
            let map = self.driver.map(self.timeout).await?;
            let patience = if map.covers_every_key() { SPLIT_ROUTE_TIMEOUT.min(patience) } else { patience };
            if map.is_complete() || started.elapsed() > patience {
                return Ok(map);
            }
            sleep(ASK_AGAIN).await;
        }
    }

    /// A seed that is cut off cannot check a token, so a call that any node may answer must know of others.
    async fn look_beyond_seeds(&self) -> Result<(), Error> {
        if self.driver.map(self.timeout).await?.spans().next().is_none() {
            self.routes(None).await?;
        }
        Ok(())
    }

    /// The status of one node, or of any.
    pub async fn status(&self, node: Option<Addr>) -> Result<NodeStatus, Error> {
        ask!(self, Ask::Status(node), Reply::Status).map(|status| *status)
    }

    /// The status of every node. A dead one makes it take the whole timeout.
    pub async fn statuses(&self) -> Result<Vec<(Addr, Result<NodeStatus, Error>)>, Error> {
        let nodes = self.addresses().await?;
        let statuses = ask_all!(self, nodes.iter().map(|node| Ask::Status(Some(node.clone()))), Reply::Status);
        Ok(nodes.into_iter().zip(statuses.map(|status| status.map(|status| *status))).collect())
    }

    /// Returns once the split of the shard with exactly this prefix has begun.
    pub async fn split(&self, prefix: Prefix) -> Result<Handoff, Error> {
        ask!(self, Ask::Split(prefix), Reply::Begun)
    }

    /// The latest members of a split's new group that this node knows, or `None` if this node is not giving in it.
    pub async fn receiver_roster(&self, node: Addr, split: Handoff) -> Result<Option<Roster>, Error> {
        Ok(ask!(self, Ask::ReceiverRoster(node, Box::new(split)), Reply::ReceiverRoster)?.map(|roster| *roster))
    }

    /// Has a node call each of these others, and says for each whether it answered within a second.
    pub async fn reach(&self, node: &Addr, others: &[Addr]) -> Vec<Result<bool, Error>> {
        ask_all!(self, others.iter().map(|other| Ask::Reach(node.clone(), other.clone())), Reply::Reached).collect()
    }

    /// Returns once the merge of the shard with exactly this prefix and its sibling has begun.
    pub async fn merge(&self, prefix: Prefix) -> Result<Handoff, Error> {
        ask!(self, Ask::Merge(prefix), Reply::Begun)
    }

    /// Each currency's totals, in a consistent cut across all shards that is taken during the call.
    pub async fn audit(&self) -> Result<Vec<Total>, Error> {
        self.look_beyond_seeds().await?;
        let audited = ask!(self, Ask::Audit, Reply::Audited);
        // A node that reaches no shard at all may be the one that is cut off.
        if let Err(Error::Unaudited(shards)) = &audited
            && shards.iter().map(|shard| 1u128 << (64 - shard.depth())).sum::<u128>() == 1 << 64
            && let Some(node) = self.with_timeout(self.timeout.min(SEARCH_TIMEOUT)).connected_node(None).await
        {
            return ask!(self, Ask::AuditAt(node), Reply::Audited);
        }
        audited
    }

    /// Writes a backup to the archive, and returns once it is complete. It holds everything that was confirmed before the
    /// call. `progress` is told how many shards have been copied, and of how many. The timeout is for each question to
    /// the cluster, and not for the whole. It gives up after twelve timeouts in a row.
    pub async fn backup(&self, mut progress: impl FnMut(u32, u32)) -> Result<BackupName, Error> {
        let (mut node, request) = (self.node_for_backup().await?, rand::random());
        let mut unanswered = 0;
        loop {
            let answer = ask!(self, Ask::Backup(node.clone(), request), Reply::Backup);
            unanswered = if answer.is_ok() { 0 } else { unanswered + 1 };
            match answer {
                Ok(BackupProgress::Done(name)) => return Ok(name),
                Ok(BackupProgress::Failed(why)) => return Err(Error::Conflict(format!("the backup failed: {why}"))),
                Ok(BackupProgress::Copying { ready, shards }) => progress(ready, shards),
                Ok(BackupProgress::Queued) => {}
                // The node that was taking it has failed, so another starts afresh.
                Err(Error::Unknown(_)) if unanswered < MAX_UNANSWERED => node = self.node_for_backup().await?,
                Err(error) => return Err(error),
            }
            sleep(BACKUP_POLL).await;
        }
    }

    /// Any node, unless that one may be cut off from the shards or the archive, and would take a minute to say so.
    async fn node_for_backup(&self) -> Result<Addr, Error> {
        self.look_beyond_seeds().await?;
        let any = self.status(None).await?;
        Ok(self.connected_node(Some(&any)).await.unwrap_or(any.addr))
    }

    /// Replaces the cluster's scaling policy. If `policy` was made of one that was read, as by `Policy { min_nodes: 3, ..status.policy }`,
    /// it is refused as a conflict once anybody has changed what was read. So read again before each change, or use
    /// [`edit_policy`](Client::edit_policy). One that was made afresh replaces whatever is there.
    pub async fn set_policy(&self, policy: Policy) -> Result<(), Error> {
        ask!(self, Ask::ReplacePolicy(policy), Reply::Done)
    }

    /// Changes some of the policy's fields, and returns the policy with every change that has been confirmed by then.
    pub async fn edit_policy(&self, edit: PolicyEdit) -> Result<Policy, Error> {
        self.edit_policy_if(edit, None).await
    }

    /// Like [`edit_policy`](Client::edit_policy). If it names a [version](Client::policy_version) that the policy no longer has,
    /// it changes nothing.
    pub async fn edit_policy_if(&self, edit: PolicyEdit, version: Option<u64>) -> Result<Policy, Error> {
        Ok(self.order_policy(None, edit, version).await?.policy)
    }

    /// Like [`edit_policy_if`](Client::edit_policy_if), and in the same order sets the number of replicas of each shard. Shards
    /// gain or lose theirs after it has returned, while they serve.
    pub async fn set_replicas_if(&self, replicas: u8, edit: PolicyEdit, version: Option<u64>) -> Result<Policy, Error> {
        Ok(self.order_policy(Some(replicas), edit, version).await?.policy)
    }

    /// Either of those two, which also returns the number of replicas.
    pub async fn order_policy(
        &self,
        replicas: Option<u8>,
        edit: PolicyEdit,
        version: Option<u64>,
    ) -> Result<Ordered, Error> {
        // It is sent even if the policy has those values already, since they may be on one disk alone.
        if replicas.is_some() || version.is_some() {
            let present = self.policy_version().await?;
            versions::check(version.unwrap_or(present), present)?;
            if let Some(replicas) = replicas {
                self.check_machines(replicas, None).await?;
            }
            self.send_checked(match replicas {
                Some(replicas) => Ask::SetReplicasIf(Box::new(edit), replicas, present),
                None => Ask::EditPolicyIf(Box::new(edit), present),
            })
            .await?;
        } else if edit != PolicyEdit::default() {
            ask!(self, Ask::EditPolicy(Box::new(edit)), Reply::Done)?;
        }
        self.policy().await
    }

    /// Makes the cluster write the newest format that any node supports, and returns it once every node does. **No node can then go back to
    /// a version without that format.** It is refused unless every node that is meant to be on answers, and supports it.
    pub async fn upgrade(&self) -> Result<Format, Error> {
        let (mut newest, nodes) = (Format::V1, self.nodes().await?);
        for node in nodes.iter().filter(|node| node.record.intent.is_on()) {
            let silent = || Error::Conflict(format!("{} does not answer; start or remove it first", node.record.name));
            newest = newest.max(node.status.as_ref().ok_or_else(silent)?.formats.newest);
        }
        // The leader judges by the nodes' records, and has an old one of a node that is cut off from it.
        if let Some(behind) = nodes.iter().flat_map(|node| &node.status).find(|it| it.formats.newest < newest) {
            let name = &behind.name;
            return Err(Error::Conflict(format!(
                "{name} does not support format {newest}; upgrade or remove it first"
            )));
        }
        ask!(self, Ask::Upgrade(newest), Reply::Done)?;
        // Until a node has heard of it, it acts in the earlier format.
        let deadline = Instant::now() + self.timeout;
        let lags = |it: &&Node| it.record.intent.is_on() && it.status.as_ref().is_none_or(|it| it.format < newest);
        while let Some(Node { record, .. }) = self.nodes().await?.iter().find(lags) {
            if Instant::now() >= deadline {
                let name = &record.name;
                return Err(Error::Conflict(format!(
                    "the upgrade has been ordered, but {name} does not show format {newest} yet; run it again once {name} is reachable"
                )));
            }
            sleep(ASK_AGAIN).await;
        }
        Ok(newest)
    }
}
