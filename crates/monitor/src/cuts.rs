//! Looks for cuts in the network between nodes that all answer the viewer.
//!
//! A leader misses a voter that is cut off, but nobody misses a node that votes nowhere, or the nodes of another shard. So some
//! nodes are asked to call others: wherever a node says that its calls have lately failed, and some at all times, so that a
//! cut shows before a payment meets it. That takes two seconds if there is a cut. It needs two failures in a row, so that no single
//! stall of a machine passes for one.
//!
//! **Invariant:** unless a survey finds a cut or counts an untried link, every two working shards have been shown to be joined.

use std::collections::{BTreeMap, BTreeSet};

use client::Client;
use types::Prefix;
use wire::{Addr, Role};

use crate::{
    Shard, Survey,
    links::{self, REACH_TIMEOUT, is_reached},
    shards,
    survey::ask_each,
};

/// The nodes that a spare calls before it is taken to be cut off. One or two of them may have failed since the survey.
const NODES_CALLED: usize = 3;
/// The most pairs that each step of an ordinary survey tries, unless the ring alone is longer. That is every pair of up to 16
/// delegates. Each pair may cost its nodes a new peer.
const MAX_PAIRS: usize = 128;
/// Within shards, each node makes one call for so many of those pairs. That is every link in a cluster of about 32 nodes.
const PAIRS_A_CALL: usize = 8;

/// The nodes of a working shard that its leader hears. Many shards may have the same.
type Set = Vec<Addr>;

impl Survey {
    /// Fills in `cut_off`, `parted`, `cut_links` and `untried_links`.
    pub async fn probe_links(self, client: &Client) -> Survey {
        self.probe_links_up_to(MAX_PAIRS, client).await
    }

    /// The same, with calls that grow with the square of the cluster.
    pub async fn probe_all_links(self, client: &Client) -> Survey {
        self.probe_links_up_to(usize::MAX, client).await
    }

    async fn probe_links_up_to(self, max_pairs: usize, client: &Client) -> Survey {
        let (sets, shards) = (self.working_sets(), shards::shards(&self));
        let (cut_off, (parted, untried_between), (cut_links, untried_within)) = tokio::join!(
            self.probe_spares(client, &sets, &shards),
            self.probe_sets(client, &sets, max_pairs),
            links::probe(&self, &shards, client, max_pairs / PAIRS_A_CALL),
        );
        Survey { cut_off, parted, cut_links, untried_links: untried_between + untried_within, ..self }
    }

    /// The parted pairs, and the number of links about which nothing was learned. One call between two delegates shows that all
    /// of their sets are joined. Only where that fails does each node of one set call every node of the other.
    async fn probe_sets(
        &self,
        client: &Client,
        sets: &BTreeMap<Set, Vec<Prefix>>,
        max_pairs: usize,
    ) -> (Vec<[Set; 2]>, usize) {
        let delegates = delegates(sets.keys().collect());
        let ring = ring(delegates.len(), max_pairs);
        let mut untried = delegates.len() * delegates.len().saturating_sub(1) / 2 - ring.len();

        let mut links = BTreeMap::<[Addr; 2], Vec<[&Set; 2]>>::new();
        for [(caller, near), (called, far)] in ring.into_iter().map(|places| places.map(|place| &delegates[place])) {
            let pairs = near.iter().flat_map(|&one| far.iter().map(move |&other| [one, other]));
            // Sets that share a node are joined by it.
            let apart = pairs.filter(|[one, other]| one.iter().all(|node| !other.contains(node)));
            links.insert([(*caller).clone(), (*called).clone()], apart.collect());
        }
        links.retain(|_, pairs| !pairs.is_empty());
        let suspects = sample(self.suspects(sets), max_pairs, &mut untried);
        for [callers, others] in &suspects {
            links.entry([callers[0].clone(), others[0].clone()]).or_default().push([callers, others]);
        }

        let call = |client, [caller, called]: [Addr; 2]| get_through(client, vec![caller], vec![called]);
        let broken = failures(ask_each(client, links.keys().cloned().collect(), call).await, &mut untried);
        let pairs = broken.iter().flat_map(|link| &links[link]).map(|pair| pair.map(Set::clone));
        let pairs = sample(pairs.collect(), max_pairs, &mut untried);
        let call_all = |client, [callers, others]: [Set; 2]| get_through(client, callers, others);
        (failures(ask_each(client, pairs, call_all).await, &mut untried), untried)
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
        pairs
    }

    async fn probe_spares(
        &self,
        client: &Client,
        sets: &BTreeMap<Set, Vec<Prefix>>,
        shards: &[Shard],
    ) -> BTreeSet<Addr> {
        let serving = Vec::from_iter(BTreeSet::from_iter(sets.keys().flatten()));
        if serving.is_empty() {
            return BTreeSet::new();
        }
        let voters = BTreeSet::from_iter(shards.iter().flat_map(|shard| &shard.addresses));
        let joined = self.up().filter(|node| node.cluster_config.is_some());
        let spares = joined.map(|node| &node.addr).chain(&self.withheld).filter(|addr| !voters.contains(addr));
        let ask = |client: Client, spare: Addr| {
            // Spares share the work among the serving nodes, and each keeps to its own, to which it then has a link.
            let first = types::digest(&spare) as usize % serving.len();
            let others = serving[first..].iter().chain(&serving[..first]).take(NODES_CALLED);
            let others: Set = others.copied().cloned().collect();
            // A spare that cannot check the token makes no call for it, so the others call that spare.
            let [callers, called] =
                if self.withheld.contains(&spare) { [others, vec![spare]] } else { [vec![spare], others] };
            async move {
                get_through(client.clone(), callers[..1].to_vec(), called[..1].to_vec()).await == Some(false)
                    && get_through(client, callers, called).await == Some(false)
            }
        };
        let verdicts = ask_each(client, spares.cloned().collect(), ask).await;
        verdicts.into_iter().filter_map(|(spare, is_cut_off)| is_cut_off.then_some(spare)).collect()
    }
}

/// A few nodes that between them are in every set, each with the sets that it stands for. It is a greedy hitting set.
fn delegates(sets: Vec<&Set>) -> Vec<(&Addr, Vec<&Set>)> {
    let mut unserved = BTreeMap::<&Addr, Vec<&Set>>::new();
    sets.iter().for_each(|set| set.iter().for_each(|node| unserved.entry(node).or_default().push(set)));
    let mut delegates = BTreeMap::new();
    while let Some((&node, own)) = unserved.iter().filter(|(_, own)| !own.is_empty()).max_by_key(|(_, own)| own.len()) {
        let own = own.clone();
        for member in own.iter().copied().flatten() {
            unserved.entry(member).and_modify(|sets| sets.retain(|set| !set.contains(node)));
        }
        delegates.insert(node, own);
    }
    delegates.into_iter().collect()
}

/// The pairs of places that are near each other in a ring, which any cut into two sides must cross.
fn ring(places: usize, max_pairs: usize) -> BTreeSet<[usize; 2]> {
    let steps = (1..=places / 2).take_while(|step| *step == 1 || step * places <= max_pairs);
    let pairs = steps.flat_map(|step| (0..places).map(move |place| (place, (place + step) % places)));
    pairs.map(|(one, other)| [one.min(other), one.max(other)]).collect()
}

/// At most `max` of the pairs, evenly spread. The rest are counted as untried.
fn sample(pairs: Vec<[Set; 2]>, max: usize, untried: &mut usize) -> Vec<[Set; 2]> {
    let all = pairs.len();
    let sample = Vec::from_iter(pairs.into_iter().step_by(all.div_ceil(max).max(1)));
    *untried += all - sample.len();
    sample
}

/// Those whose calls did not get through. Those of which no node would say are counted as untried.
fn failures<T>(outcomes: Vec<(T, Option<bool>)>, untried: &mut usize) -> Vec<T> {
    *untried += outcomes.iter().filter(|(_, outcome)| outcome.is_none()).count();
    outcomes.into_iter().filter(|(_, outcome)| *outcome == Some(false)).map(|(tried, _)| tried).collect()
}

/// Whether any of the nodes gets an answer from any of the others. None if that rests on a node that does not say.
async fn get_through(client: Client, nodes: Set, others: Set) -> Option<bool> {
    let call_all = |client: Client, node| {
        let others = others.clone();
        async move { client.with_timeout(REACH_TIMEOUT).reach(&node, &others).await }
    };
    let answers = Vec::from_iter(ask_each(&client, nodes, call_all).await.into_iter().flat_map(|(_, answers)| answers));
    let has_failed = |answer| is_reached(answer) == Some(false);
    if answers.contains(&Ok(true)) { Some(true) } else { answers.iter().all(has_failed).then_some(false) }
}
