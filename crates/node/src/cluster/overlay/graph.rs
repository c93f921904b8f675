//! The overlay's topology, and shortest paths through it.
//!
//! Its nodes are those that hold replicas. Two are neighbours if one leads a shard that the other follows: under load
//! those exchange a packet every few milliseconds anyway, so what rides along costs no packet. Those links alone may leave
//! islands, so the nodes also form rings, each in the order of a different hash. That makes the graph an expander: paths
//! are about log n hops long, and a node that comes or goes changes only its own neighbours' links.
//!
//! A node that has just been given its first shard is in no other node's graph until gossip arrives. It puts itself in its own,
//! and the others reach it through the node that follows it on the first ring. So they do not all connect to it at once.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use std::collections::VecDeque;

use routing::Routes;
use rustc_hash::FxHashMap;
use wire::Addr;

/// Each ring gives a node two more neighbours, which shortens paths and costs packets.
const RINGS: u32 = 2;

#[derive(Default)]
pub(super) struct Graph {
    /// Everything else names a node by its place here.
    nodes: Vec<Addr>,
    places: FxHashMap<Addr, usize>,
    neighbours: Vec<Vec<usize>>,
    /// How many of each node's first neighbours are its partners in replication.
    partner_counts: Vec<usize>,
    /// Each node's position on the first ring, in that order.
    first_ring: Vec<(u64, usize)>,
    /// How many of the nodes hold replicas.
    holders: usize,
    /// The nodes that this one leads or follows.
    pub partners: Vec<Addr>,
}

/// A shortest path from one node to every other that can be reached.
#[derive(Default)]
pub(super) struct Paths(Vec<Option<Step>>);

/// How a node was reached.
#[derive(Clone, Copy)]
struct Step {
    first_hop: usize,
    previous: usize,
}

impl Graph {
    pub fn new(routes: &Routes, own: &Addr) -> Graph {
        let mut graph = Graph::default();
        graph.places.reserve(2 * routes.spans().len());
        for (_, route) in routes.spans() {
            let leader = route.roster.voters.iter().find(|voter| voter.replica == route.leader);
            let leader = leader.map(|leader| graph.add(&leader.addr));
            for voter in &route.roster.voters {
                let voter = graph.add(&voter.addr);
                graph.connect(leader.unwrap_or(voter), voter);
            }
        }
        graph.holders = graph.nodes.len();
        graph.partners = graph.neighbours(own).cloned().collect();
        graph.add(own);
        graph.partner_counts = graph.neighbours.iter().map(Vec::len).collect();
        for ring in 0..RINGS {
            let mut order = Vec::from_iter(graph.nodes.iter().map(|node| ring_position(ring, node)).zip(0..));
            order.sort_unstable();
            order.iter().zip(order.iter().cycle().skip(1)).for_each(|(one, next)| graph.connect(one.1, next.1));
            if ring == 0 {
                graph.first_ring = order;
            }
        }
        graph
    }

    /// Returns its place.
    fn add(&mut self, node: &Addr) -> usize {
        *self.places.entry(node.clone()).or_insert_with(|| {
            self.nodes.push(node.clone());
            self.neighbours.push(Vec::with_capacity(4 + 2 * RINGS as usize));
            self.nodes.len() - 1
        })
    }

    fn connect(&mut self, one: usize, other: usize) {
        if one != other && !self.neighbours[one].contains(&other) {
            self.neighbours[one].push(other);
            self.neighbours[other].push(one);
        }
    }

    pub fn holders(&self) -> usize {
        self.holders
    }

    pub fn is_empty(&self) -> bool {
        self.nodes.is_empty()
    }

    pub fn neighbours(&self, node: &Addr) -> impl Iterator<Item = &Addr> {
        let places = self.places.get(node).map_or(&[][..], |&place| &self.neighbours[place]);
        places.iter().map(|&place| &self.nodes[place])
    }

    /// A breadth-first search from `own`, which passes through no node that it must `avoid`. It reaches such a node only from one of
    /// its other partners, since a node that those cannot reach leads nothing.
    pub fn paths(&self, own: &Addr, avoid: &[Addr]) -> Paths {
        let mut steps = vec![None; self.nodes.len()];
        let Some(&own) = self.places.get(own) else { return Paths(steps) };
        let mut frontier = VecDeque::from([own]);
        while let Some(previous) = frontier.pop_front() {
            for &node in &self.neighbours[previous] {
                if node == own || steps[node].is_some() {
                    continue;
                }
                if !avoid.contains(&self.nodes[node]) {
                    frontier.push_back(node);
                } else if previous == own || !self.neighbours[node][..self.partner_counts[node]].contains(&previous) {
                    continue;
                }
                let first_hop = steps[previous].map_or(node, |step: Step| step.first_hop);
                steps[node] = Some(Step { first_hop, previous });
            }
        }
        Paths(steps)
    }

    pub fn first_hop(&self, paths: &Paths, to: &Addr) -> Option<&Addr> {
        let step = paths.0[*self.places.get(to)?]?;
        Some(&self.nodes[step.first_hop])
    }

    /// The nodes on the way to `to`, from the last before it back to the first hop. Empty if there are none, or no way.
    pub fn path_back_from(&self, paths: &Paths, to: &Addr) -> Vec<Addr> {
        let previous = |&node: &usize| Some(paths.0[node]?.previous);
        let last = match self.places.get(to) {
            Some(place) => previous(place),
            None => {
                let next = self.first_ring.partition_point(|&(position, _)| position < ring_position(0, to));
                self.first_ring.get(next).or(self.first_ring.first()).map(|&(_, place)| place)
            }
        };
        let back = std::iter::successors(last, previous).filter(|&node| paths.0[node].is_some());
        back.map(|node| self.nodes[node].clone()).collect()
    }
}

/// FNV-1a and a final mix. Every node must compute the same order, whichever compiler built it.
pub(super) fn ring_position(ring: u32, node: &Addr) -> u64 {
    let bytes = node.as_str().bytes().chain(ring.to_le_bytes());
    let hash =
        bytes.fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
