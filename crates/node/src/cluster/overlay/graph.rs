//! The overlay's topology, and shortest paths through it.
//!
//! Its nodes are those that hold replicas. Two are neighbours if one leads a shard that the other follows: under load
//! those exchange a packet every few milliseconds anyway, so what rides along costs no packet. Those links alone may leave
//! islands, so the nodes also form rings, each in the order of a different hash. That makes the graph an expander: paths
//! are about log n hops long, and a node that comes or goes changes only its own neighbours' links.

use std::collections::{BTreeMap, VecDeque};

use routing::Routes;
use wire::Addr;

/// Each ring gives a node two more neighbours, which shortens paths and costs packets.
const RINGS: u32 = 2;

#[derive(Default)]
pub(super) struct Graph {
    /// In address order. Everything else names a node by its place here.
    nodes: Vec<Addr>,
    neighbours: Vec<Vec<usize>>,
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
    pub fn new(routes: &Routes) -> Graph {
        let voters = routes.spans().flat_map(|(_, route)| &route.roster.voters);
        let mut places = BTreeMap::from_iter(voters.map(|voter| (&voter.addr, 0)));
        places.values_mut().enumerate().for_each(|(place, value)| *value = place);
        let nodes = Vec::from_iter(places.keys().map(|&node| node.clone()));
        let mut graph = Graph { neighbours: vec![Vec::new(); nodes.len()], nodes };

        for (_, route) in routes.spans() {
            let Some(&leader) = route.leader().and_then(|leader| places.get(&leader.addr)) else { continue };
            route.roster.voters.iter().for_each(|voter| graph.connect(leader, places[&voter.addr]));
        }
        for ring in 0..RINGS {
            let mut order = Vec::from_iter(0..graph.nodes.len());
            order.sort_by_cached_key(|&place| ring_position(ring, &graph.nodes[place]));
            order.iter().zip(order.iter().cycle().skip(1)).for_each(|(&one, &next)| graph.connect(one, next));
        }
        graph
    }

    fn connect(&mut self, one: usize, other: usize) {
        if one != other && !self.neighbours[one].contains(&other) {
            self.neighbours[one].push(other);
            self.neighbours[other].push(one);
        }
    }

    pub fn len(&self) -> usize {
        self.nodes.len()
    }

    pub fn neighbours(&self, node: &Addr) -> impl Iterator<Item = &Addr> {
        let places = self.nodes.binary_search(node).map_or(&[][..], |place| &self.neighbours[place]);
        places.iter().map(|&place| &self.nodes[place])
    }

    /// A breadth-first search from `own`, which passes through no node that it must `avoid`.
    pub fn paths(&self, own: &Addr, avoid: &[Addr]) -> Paths {
        let mut steps = vec![None; self.nodes.len()];
        let Ok(own) = self.nodes.binary_search(own) else { return Paths(steps) };
        let mut frontier = VecDeque::from([own]);
        while let Some(previous) = frontier.pop_front() {
            for &node in &self.neighbours[previous] {
                if node != own && steps[node].is_none() && !avoid.contains(&self.nodes[node]) {
                    let first_hop = steps[previous].map_or(node, |step: Step| step.first_hop);
                    steps[node] = Some(Step { first_hop, previous });
                    frontier.push_back(node);
                }
            }
        }
        Paths(steps)
    }

    pub fn first_hop(&self, paths: &Paths, to: &Addr) -> Option<&Addr> {
        let step = paths.0[self.nodes.binary_search(to).ok()?]?;
        Some(&self.nodes[step.first_hop])
    }

    /// The nodes on the way, from `to` back to the first hop. Empty if there is no way.
    pub fn path_back_from(&self, paths: &Paths, to: &Addr) -> Vec<Addr> {
        let back = std::iter::successors(self.nodes.binary_search(to).ok(), |&node| Some(paths.0[node]?.previous));
        back.filter(|&node| paths.0[node].is_some()).map(|node| self.nodes[node].clone()).collect()
    }
}

/// FNV-1a and a final mix. Every node must compute the same order, whichever compiler built it.
fn ring_position(ring: u32, node: &Addr) -> u64 {
    let bytes = node.as_str().bytes().chain(ring.to_le_bytes());
    let hash =
        bytes.fold(0xcbf2_9ce4_8422_2325, |hash: u64, byte| (hash ^ u64::from(byte)).wrapping_mul(0x100_0000_01b3));
    (hash ^ hash >> 32).wrapping_mul(0x9e37_79b9_7f4a_7c15)
}
