//! In format 5 a node answers for its own disk alone, so the caller must count who has a change.
//!
//! **Invariant:** a new token needs a majority of some shard's voters, and a revocation a majority of *every* shard's. A node that
//! starts asks the majority of any one shard, and so meets a voter that has the revocation, or that has named the node to the revoker.
//!
//! A leader that has missed a revocation could still commit the token's payment. So if any node is silent, a read then goes through every
//! shard's log. Its leader has the revocation from its quorum's acknowledgements, as has every later one, and no earlier one can commit.
//!
//! Who votes is read after the revocation. A token that revokes itself must do both before, and each node then says, in its
//! answer, whether its voters and terms are the same. A node's refusal of that token confirms nothing: it may come before the sync, and it does
//! not name the newcomers that have enrolled there.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use routing::Routes;
use tokio::time::{Instant, sleep};
use types::AccountId;
use wire::{Addr, NodeStatus, NodesDigest, ReplicaStatus, Role, Roster, Route};

use super::{Audience, CONFIRM_TIMEOUT};
use crate::{Ask, Client, Reply, client::ask_all};

/// A range that is between its seal and its activation has no shard. It usually has one after this.
const HANDOFF_PAUSE: Duration = Duration::from_millis(200);

/// What the nodes have shown a token just before it revokes itself, and what was still so when they had the revocation.
#[derive(Default)]
pub(super) struct Shown {
    nodes: BTreeMap<Addr, Showing>,
    /// Whether every shard did without the nodes that were silent then.
    did_serve: bool,
}

/// One node's replicas, and the digest by which it confirms that they are still so.
struct Showing {
    replicas: Vec<ReplicaStatus>,
    digest: NodesDigest,
}

impl Shown {
    pub fn digest_for(&self, node: &Addr) -> Option<NodesDigest> {
        self.nodes.get(node).map(|shown| shown.digest)
    }

    pub fn forget(&mut self, node: &Addr) {
        self.nodes.remove(node);
    }

    fn note(&mut self, statuses: BTreeMap<Addr, NodeStatus>, listed: NodesDigest) {
        let note = |(node, NodeStatus { replicas, .. })| {
            let digest = listed.with_rosters(replicas.iter().map(|replica| (replica.marker, &replica.roster)));
            (node, Showing { digest: digest.with_terms(replicas.iter().map(|replica| replica.term)), replicas })
        };
        self.nodes = statuses.into_iter().map(note).collect();
    }

    /// Whether what is shown has a majority of every shard, and its leader in the latest term.
    fn has_bound_every_shard(&self) -> bool {
        let mut latest = BTreeMap::new();
        for replica in self.nodes.values().flat_map(|shown| &shown.replicas) {
            let known = latest.entry(replica.group).or_default();
            *known = (replica.term, replica.role == Role::Leader).max(*known);
        }
        let shards = cover_every_shard(self.nodes.iter().map(|(node, shown)| (node, &shown.replicas)));
        shards.is_some_and(|shards| {
            shards.spans().all(|(_, route)| matches!(latest.get(&route.marker.group), Some((_, true))))
        })
    }
}

impl Audience {
    pub(super) fn some_shard_agrees(&self, silent: &[Addr]) -> bool {
        self.routes.spans().any(|(_, route)| has_quorum(&route.roster, |node| !silent.contains(node)))
    }
}

fn has_quorum(roster: &Roster, agrees: impl Fn(&Addr) -> bool) -> bool {
    roster.has_quorum(|voter| agrees(&voter.addr))
}

/// The shards, if these nodes are a majority of each. Routes may be stale, so it goes by the rosters that their own replicas
/// have. No roster is left behind until one of any such majority has seen it change.
fn cover_every_shard<'a>(shown: impl Iterator<Item = (&'a Addr, &'a Vec<ReplicaStatus>)>) -> Option<Routes> {
    let (mut routes, mut nodes) = (Routes::default(), BTreeSet::new());
    for (node, replicas) in shown {
        nodes.insert(node);
        for replica in replicas {
            let Some(marker) = replica.marker else { continue };
            routes.learn(Arc::new(Route { marker, roster: replica.roster.clone(), term: 0, leader: replica.replica }));
        }
    }
    let are_covered = routes.spans().all(|(_, route)| has_quorum(&route.roster, |node| nodes.contains(node)));
    (routes.is_complete() && are_covered).then_some(routes)
}

impl Client {
    /// Whether a revocation is confirmed, which all nodes but the silent ones have on disk.
    pub(super) async fn majorities_confirm(&self, audience: &Audience, silent: &[Addr], is_own: bool) -> bool {
        match is_own {
            _ if !audience.some_shard_agrees(silent) => false,
            _ if silent.is_empty() => true,
            true => audience.shown.did_serve && audience.shown.has_bound_every_shard(),
            false => self.binds_every_shard(audience, silent).await,
        }
    }

    /// Whether every one of these shards commits an entry now.
    async fn read_through(&self, shards: &Routes) -> bool {
        let accounts = Vec::from_iter(shards.spans().map(|(span, _)| AccountId::with_key(span.first())));
        self.with_timeout(CONFIRM_TIMEOUT).account_batch(&accounts).await.iter().all(Result::is_ok)
    }

    /// Whether no shard can commit anything without hearing from the nodes that have answered.
    pub(super) async fn binds_every_shard(&self, audience: &Audience, silent: &[Addr]) -> bool {
        let deadline = Instant::now() + CONFIRM_TIMEOUT;
        loop {
            match self.covered_shards(audience, silent).await {
                Some(shards) => return self.read_through(&shards).await,
                None if Instant::now() >= deadline => return false,
                None => sleep(HANDOFF_PAUSE).await,
            }
        }
    }

    /// The shards, if the nodes that have answered are a majority of each, by the rosters that they have now.
    async fn covered_shards(&self, audience: &Audience, silent: &[Addr]) -> Option<Routes> {
        let asks =
            audience.nodes.iter().filter(|node| !silent.contains(node)).map(|node| Ask::Status(Some(node.clone())));
        let statuses = Vec::from_iter(ask_all!(self.with_timeout(CONFIRM_TIMEOUT), asks, Reply::Status).flatten());
        cover_every_shard(statuses.iter().map(|it| (&it.addr, &it.replicas)).filter(|(node, _)| !silent.contains(node)))
    }

    /// Notes what the nodes show a token that is about to revoke itself.
    pub(super) async fn show_beforehand(&self, audience: &mut Audience, statuses: BTreeMap<Addr, NodeStatus>) {
        let (answering, silent): (Vec<_>, Vec<_>) =
            audience.nodes.iter().cloned().partition(|it| statuses.contains_key(it));
        audience.shown.did_serve = silent.is_empty() || self.binds_every_shard(audience, &silent).await;
        // They have aged while a silent node was waited for.
        let statuses = if silent.is_empty() { statuses } else { self.prompt_statuses(answering).await };
        audience.shown.note(statuses, audience.listed);
    }
}

#[cfg(test)]
mod tests {
    use types::{Epoch, GroupId, Key, Marker, Prefix};
    use wire::{Boot, DiskId, Member, ReplicaId};

    use super::*;

    const MARKER: Marker = Marker { prefix: Prefix::ROOT, epoch: Epoch(1), group: GroupId(1) };

    fn addr(node: u64) -> Addr {
        format!("n{node}:7100").as_str().into()
    }

    fn roster(voters: u64) -> Roster {
        let member = |node| Member {
            replica: ReplicaId(node),
            name: format!("n{node}").into(),
            addr: addr(node),
            domain: format!("m{node}").as_str().into(),
            disk: DiskId(node),
            boot: Boot(1),
        };
        Roster::of((1..=voters).map(member).collect())
    }

    /// Five nodes answer. The first have confirmed these roles and terms, among so many voters.
    fn is_bound(voters: u64, confirmed: &[(Role, u64)]) -> bool {
        let show = |(node, &(role, term))| {
            let replica = ReplicaStatus {
                replica: ReplicaId(node),
                group: MARKER.group,
                anchor: Key(0),
                marker: Some(MARKER),
                roster: roster(voters),
                role,
                missing: Vec::new(),
                vouched: true,
                outdated: false,
                term,
                applied: 0,
                commands: 0,
                accounts: 0,
                receipts: 0,
                records: 0,
                unarchived: 0,
                ops: 0,
                ops_slope: None,
                handoff: None,
            };
            (node, vec![replica])
        };
        let shown = (1..).zip(confirmed).map(show).chain((voters + 1..=5).map(|idle| (idle, Vec::new())));
        let showing = |replicas| Showing { replicas, digest: NodesDigest::default() };
        let nodes = shown.map(|(node, replicas)| (addr(node), showing(replicas))).collect();
        Shown { nodes, did_serve: true }.has_bound_every_shard()
    }

    #[test]
    fn a_tokens_own_revocation_needs_a_majority_of_a_shard_that_has_shrunk() {
        assert!(is_bound(3, &[(Role::Leader, 1), (Role::Follower, 1)]));
        assert!(!is_bound(3, &[(Role::Leader, 1)]));
    }

    #[test]
    fn a_tokens_own_revocation_is_unconfirmed_if_a_silent_node_may_have_been_elected() {
        assert!(is_bound(3, &[(Role::Leader, 2), (Role::Follower, 1)]));
        assert!(!is_bound(3, &[(Role::Leader, 1), (Role::Follower, 2)]));
        assert!(!is_bound(3, &[(Role::Follower, 2), (Role::Follower, 2)]));
    }
}
