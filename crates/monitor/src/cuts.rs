//! Looks for cuts in the network between nodes that all answer the viewer.
//!
//! A leader misses a voter that is cut off, but nobody misses a node that votes nowhere, or the nodes of another shard. So some
//! nodes are asked to call others: wherever a node says that its calls have lately failed, and some at all times, so that a
//! cut shows before a payment meets it. That takes two seconds if there is a cut.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use client::{Client, Error, Unknown};
use ledger::Prefix;
use wire::{Addr, Role, Unavailable};

use crate::{Survey, shards, survey::ask_each};

/// A node gives another a second to answer, and needs some time to say that it has not.
const REACH_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The nodes that a spare calls before it is taken to be cut off. One or two of them may have failed since the survey.
const NODES_CALLED: usize = 3;
/// The reported failures that are checked, and also the pairs of sets that are tried unprompted, unless the ring alone is
/// longer. That is every pair of up to 16 sets.
const MAX_PAIRS: usize = 128;

/// The nodes of a working shard that its leader hears. Many shards may have the same.
type Set = Vec<Addr>;

impl Survey {
    /// Fills in `cut_off` and `parted`.
    pub async fn probe_links(self, client: &Client) -> Survey {
        let sets = self.working_sets();
        let pairs = BTreeSet::from_iter(neighbours(&sets).into_iter().chain(self.suspects(&sets)));
        let probe = |client, [callers, others]: [Set; 2]| are_cut_off(client, callers, others);
        let pairs = ask_each(client, pairs.into_iter().collect(), probe);
        let (cut_off, pairs) = tokio::join!(self.probe_spares(client, &sets), pairs);
        Survey {
            cut_off,
            parted: pairs.into_iter().filter_map(|(pair, is_cut)| is_cut.then_some(pair)).collect(),
            ..self
        }
    }

    /// Each with the keys that it serves.
    fn working_sets(&self) -> BTreeMap<Set, Vec<Prefix>> {
        let mut sets = BTreeMap::<Set, Vec<Prefix>>::new();
        for leader in self.replicas().filter(|it| it.role == Role::Leader) {
            let heard = leader.roster.voters.iter().filter(|voter| !leader.missing.contains(&voter.replica));
            let set = BTreeSet::from_iter(heard.map(|it| &it.addr).filter(|addr| self.statuses.contains_key(addr)));
            if !set.is_empty() && leader.roster.is_quorum(|voter| !leader.missing.contains(&voter)) {
                sets.entry(set.into_iter().cloned().collect()).or_default().extend(leader.marker.map(|it| it.prefix));
            }
        }
        sets
    }

    /// Each node whose calls to a working shard have lately failed, with that shard's set.
    fn suspects(&self, sets: &BTreeMap<Set, Vec<Prefix>>) -> Vec<[Set; 2]> {
        let mut pairs = Vec::new();
        for node in self.up().filter(|node| !node.facts.unreached.is_empty()) {
            let has_failed = |shard: &Prefix| node.facts.unreached.iter().any(|it| it.overlaps(*shard));
            let failed = sets.iter().filter(|(set, shards)| !set.contains(&node.addr) && shards.iter().any(has_failed));
            pairs.extend(failed.map(|(set, _)| [vec![node.addr.clone()], set.clone()]));
        }
        let stride = pairs.len().div_ceil(MAX_PAIRS).max(1);
        pairs.into_iter().step_by(stride).collect()
    }

    async fn probe_spares(&self, client: &Client, sets: &BTreeMap<Set, Vec<Prefix>>) -> BTreeSet<Addr> {
        let serving = Vec::from_iter(BTreeSet::from_iter(sets.keys().flatten()));
        if serving.is_empty() {
            return BTreeSet::new();
        }
        let shards = shards::shards(self);
        let voters = BTreeSet::from_iter(shards.iter().flat_map(|shard| &shard.addresses));
        let joined = self.up().filter(|node| node.cluster_config.is_some());
        let spares = joined.map(|node| &node.addr).chain(&self.withheld).filter(|addr| !voters.contains(addr));
        let ask = |client: Client, spare: Addr| {
            // Spares share the work among the serving nodes, and each keeps to its own, to which it then has a link.
            let first = ledger::digest(&spare) as usize % serving.len();
            let others = serving[first..].iter().chain(&serving[..first]).take(NODES_CALLED);
            let others = others.copied().cloned().collect();
            // A spare that cannot check the token makes no call for it, so the others call that spare.
            let [callers, called] =
                if self.withheld.contains(&spare) { [others, vec![spare]] } else { [vec![spare], others] };
            are_cut_off(client, callers, called)
        };
        let verdicts = ask_each(client, spares.cloned().collect(), ask).await;
        verdicts.into_iter().filter_map(|(spare, is_cut_off)| is_cut_off.then_some(spare)).collect()
    }
}

/// The pairs of sets that are near each other in a ring, which any cut into two sides must cross. Sets that share a node are
/// joined by it.
fn neighbours(sets: &BTreeMap<Set, Vec<Prefix>>) -> Vec<[Set; 2]> {
    let sets = Vec::from_iter(sets.keys());
    let steps = (1..=sets.len() / 2).take_while(|step| *step == 1 || step * sets.len() <= MAX_PAIRS);
    let places = steps.flat_map(|step| (0..sets.len()).map(move |place| [place, place + step]));
    let pairs = places.map(|pair| pair.map(|place| sets[place % sets.len()].clone()));
    pairs.filter(|[one, other]| one.iter().all(|node| !other.contains(node))).collect()
}

/// While all is well this makes one call, always between the same two nodes. Only if that fails does each node call every other.
/// So it takes two failures in a row, and no single stall of a machine passes for a cut. A node that does not say is taken to
/// have got through. One that has no record of the other says to try again.
async fn are_cut_off(client: Client, nodes: Set, others: Set) -> bool {
    let client = client.with_timeout(REACH_TIMEOUT);
    let has_failed = |answer: &Result<bool, Error>| {
        matches!(answer, Ok(false) | Err(Error::Unknown(Unknown::Unavailable(Unavailable::NoOwner))))
    };
    let call_all = |client: Client, node| {
        let others = others.clone();
        async move { client.with_timeout(REACH_TIMEOUT).reach(&node, &others).await }
    };
    client.reach(&nodes[nodes.len() - 1], &others[..1]).await.iter().all(has_failed)
        && ask_each(&client, nodes, call_all).await.iter().flat_map(|(_, answers)| answers).all(has_failed)
}
