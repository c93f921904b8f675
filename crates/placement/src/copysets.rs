//! Divides the nodes into **copysets**: small disjoint sets whose members replicate only with each other.
//!
//! A node then has two partners however many shards it holds, its groups' messages share packets, and few
//! combinations of failed machines cost any shard its majority.
//!
//! **Invariant:** placing a group on one of the copysets leaves them all as they were. So leaders that split at the
//! same moment agree on them, with no coordinator and nothing stored. They follow from the routes and the list of nodes:
//! 1. Each group's voters are a copyset, oldest shard first, unless one of them is in a copyset already.
//! 2. The other nodes are taken in address order, as many at a time as a group has voters, as far apart as voters must be. In a
//!    large cluster the order is that of a hash, since neighbouring addresses may share a rack or a host.
//! 3. Each node that is left over joins one of those copysets.
//!
//! Each shard also has a **home** in them, found as in linear hashing. Shards are numbered in the order in which even
//! splitting makes them, and the numbers are dealt to the nodes in turn, one copyset after another.

use std::collections::BTreeSet;

use types::{Prefix, mix};
use wire::{Addr, FailureDomain, Intent, Spread};

use crate::View;

pub(crate) struct Copysets<'a> {
    /// The first shard's comes first, and the rest are in order of their lowest address.
    sets: Vec<Vec<Node<'a>>>,
    spread: Spread,
}

#[derive(Clone, Copy)]
struct Node<'a> {
    addr: &'a Addr,
    domain: &'a FailureDomain,
}

/// The first shard is 0, and the upper halves "1", "01", "11", "001" are 1, 2, 3, 4. A lower half keeps its parent's.
fn number(shard: Prefix) -> u64 {
    shard.first().0.reverse_bits()
}

impl<'a> Copysets<'a> {
    pub fn of(view: &View<'a>) -> Copysets<'a> {
        let spread = view.spread;
        let serving = view.records.values().filter(|record| record.intent == Intent::Serve);
        let mut free: BTreeSet<&Addr> = serving.map(|record| &record.addr).collect();
        let mut sets: Vec<Vec<Node>> = Vec::new();

        let mut routes: Vec<_> = view.routes.spans().collect();
        routes.sort_by_key(|(span, _)| number(*span));
        for (_, route) in routes {
            let voters = route.roster.new_voters();
            let set: Vec<Node> =
                voters.map(|voter| Node { addr: &voter.addr, domain: view.domain_of(voter) }).collect();
            if set.len() == spread.replicas && set.iter().all(|node| free.contains(node.addr)) {
                set.iter().for_each(|node| _ = free.remove(node.addr));
                sets.push(set);
            }
        }

        let node = |addr: &'a Addr| Node { addr, domain: &view.records[addr].domain };
        let mut free = Vec::from_iter(free);
        if view.is_large() {
            free.sort_by_cached_key(|addr| addr.as_str().bytes().fold(0, |hash, byte| mix(hash ^ u64::from(byte))));
        }
        while let Some(set) = group_among(free.iter().map(|addr| node(addr)), spread) {
            free.retain(|&addr| set.iter().all(|node| node.addr != addr));
            sets.push(set);
        }
        if let Some((_, others)) = sets.split_first_mut() {
            others.sort_by_key(|set| set.iter().map(|node| node.addr).min());
        }
        for (addr, index) in free.into_iter().zip((0..sets.len()).rev().cycle()) {
            sets[index].push(node(addr));
        }
        Copysets { sets, spread }
    }

    pub fn all(&self) -> impl Iterator<Item = Vec<Addr>> {
        self.sets.iter().map(|set| addrs(set))
    }

    pub fn nodes(&self) -> usize {
        self.sets.iter().map(Vec::len).sum()
    }

    /// The nodes on which this shard belongs, the one to lead it first.
    pub fn home(&self, shard: Prefix) -> Option<Vec<Addr>> {
        let turn = number(shard).checked_rem(self.nodes() as u64)? as usize;
        let mut slots =
            (0..).flat_map(|rank| self.sets.iter().filter(move |set| rank < set.len()).zip([rank].into_iter().cycle()));
        let (set, leader) = slots.nth(turn)?;
        let from_leader = set[leader..].iter().chain(&set[..leader]).copied();
        group_among(from_leader, self.spread).map(|nodes| addrs(&nodes))
    }

    /// The copyset that has this node, and the one after it, which takes replicas that the first has no place for.
    pub fn own_and_backup(&self, node: &Addr) -> Option<[Vec<Addr>; 2]> {
        let own = self.sets.iter().position(|set| set.iter().any(|it| it.addr == node))?;
        Some([own, (own + 1) % self.sets.len()].map(|index| addrs(&self.sets[index])))
    }
}

/// The first of these nodes that may hold a group together, if there are enough.
fn group_among<'a>(nodes: impl Iterator<Item = Node<'a>>, spread: Spread) -> Option<Vec<Node<'a>>> {
    Some(spread.pick(nodes, |node| node.domain)).filter(|chosen| chosen.len() == spread.replicas)
}

fn addrs(nodes: &[Node]) -> Vec<Addr> {
    nodes.iter().map(|node| node.addr.clone()).collect()
}

#[cfg(test)]
mod tests {
    use types::Key;

    use super::*;
    use crate::testing::Fixture;

    fn letters(nodes: Vec<Addr>) -> String {
        nodes.iter().map(Addr::as_str).collect()
    }

    fn sets(it: &Fixture) -> Vec<String> {
        Copysets::of(&it.view()).all().map(letters).collect()
    }

    #[test]
    fn groups_claim_their_nodes_and_the_rest_are_taken_in_order() {
        let mut it = Fixture::new();
        it.world.join("ghijk");
        it.world.place("0", "hbe");
        assert_eq!(sets(&it), ["hbe", "acdk", "fgij"]);
        it.world.drain("a");
        assert_eq!(sets(&it), ["hbe", "cdf", "gijk"]);
    }

    /// In address order, two of every three pairs of neighbours would.
    #[test]
    fn in_a_large_cluster_neighbouring_addresses_seldom_share_a_copyset() {
        let (mut it, nodes) = (Fixture::new(), Vec::from_iter('\u{100}'..'\u{178}'));
        it.world.join(&String::from_iter(&nodes));
        let sets = sets(&it);
        let shares = |pair: &&[char]| sets.iter().any(|set| pair.iter().all(|&node| set.contains(node)));
        let sharing = nodes.windows(2).filter(shares).count();
        assert!(sharing < nodes.len() / 10, "{sharing} pairs of neighbours share a copyset");
    }

    #[test]
    fn nodes_on_one_machine_are_kept_apart() {
        let mut it = Fixture::new();
        it.world.join("ghi");
        it.world.records.get_mut(&"e".into()).unwrap().domain = "d".into();
        assert_eq!(sets(&it), ["abc", "dfg", "ehi"]);
    }

    #[test]
    fn homes_are_even_and_do_not_depend_on_which_splits_finish_first() {
        let mut it = Fixture::new();
        it.world.join("ghijklmnop");
        it.world.forget_routes();
        it.world.place("0000", "kbe");
        let (before, shards) = (sets(&it), (1..16).map(|bits| Prefix::of(Key(bits << 60), 4)));
        let mut leaders = BTreeSet::from(['k']);
        // A shard is made only after its parent, so each level is complete before the next. Within one, go backwards.
        let mut shards: Vec<Prefix> = shards.collect();
        shards.sort_by_key(|shard| (number(*shard).ilog2(), u64::MAX - number(*shard)));
        for shard in shards {
            let home = letters(Copysets::of(&it.view()).home(shard).unwrap());
            it.world.place(&shard.to_string(), &home);
            assert!(leaders.insert(home.chars().next().unwrap()), "{home} leads twice");
            assert_eq!(sets(&it), before);
        }
    }
}
