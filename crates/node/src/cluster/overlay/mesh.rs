//! The overlay's topology: a generalized hypercube, with dimension-order routing.
//!
//! Nodes are numbered in address order, and a node's digits are its coordinates. Two nodes are neighbours if they differ
//! in one digit, and each hop corrects one digit. So 1,000 nodes have 27 neighbours each, and are three hops apart at most.

use wire::Addr;

#[derive(Default)]
pub(super) struct Mesh {
    /// In address order.
    nodes: Vec<Addr>,
    /// This node's number. None if it is not in the mesh, as when it is drained.
    own: Option<usize>,
    /// The base in which the numbers are written, and how many digits they have.
    side: usize,
    dimensions: u32,
}

impl Mesh {
    /// Takes the fewest dimensions that need no side longer than `max_side`.
    pub fn new(nodes: Vec<Addr>, own: &Addr, max_side: usize) -> Mesh {
        let mut dimensions = 1;
        while max_side.pow(dimensions) < nodes.len() {
            dimensions += 1;
        }
        let side = (1..max_side).find(|side| side.pow(dimensions) >= nodes.len()).unwrap_or(max_side);
        Mesh { own: nodes.binary_search(own).ok(), nodes, side, dimensions }
    }

    pub fn nodes(&self) -> &[Addr] {
        &self.nodes
    }

    /// The most neighbours that a node has.
    pub fn degree(&self) -> usize {
        self.side.saturating_sub(1) * self.dimensions as usize
    }

    pub fn dimensions(&self) -> u32 {
        self.dimensions
    }

    /// The neighbours that are one hop nearer to `to`, best first. There is none if either node is not in the mesh.
    ///
    /// The highest numbers may be unused, but some hop always exists: lowering a digit gives a lower number, and if no
    /// digit must be lowered then no hop passes the destination's number.
    pub fn hops_towards(&self, to: &Addr) -> impl Iterator<Item = &Addr> + use<'_> {
        let ends = self.own.zip(self.nodes.binary_search(to).ok());
        (0..self.dimensions).filter_map(move |dimension| {
            let (own, to) = ends?;
            let unit = self.side.pow(dimension);
            let (own_digit, wanted_digit) = (own / unit % self.side, to / unit % self.side);
            let hop = own - own_digit * unit + wanted_digit * unit;
            self.nodes.get(hop).filter(|_| hop != own)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, BTreeSet};

    use super::*;

    #[test]
    fn every_node_reaches_every_other_in_few_hops_over_few_neighbours_and_all_forward_alike() {
        for (count, max_neighbours, max_hops) in [(12, 11, 1), (13, 6, 2), (64, 14, 2), (120, 20, 2), (900, 27, 3)] {
            let nodes = Vec::from_iter((0..count).map(|number| Addr::from(format!("{number:04}").as_str())));
            let meshes = BTreeMap::from_iter(nodes.iter().map(|own| (own, Mesh::new(nodes.clone(), own, 12))));
            let (mut neighbours, mut sent) = (BTreeMap::<_, BTreeSet<_>>::new(), BTreeMap::<_, usize>::new());
            for (from, to) in nodes.iter().flat_map(|from| nodes.iter().map(move |to| (from, to))) {
                let (mut at, mut hops) = (from, 0);
                while at != to {
                    let next = meshes[at].hops_towards(to).next().unwrap();
                    neighbours.entry(at).or_default().insert(next);
                    *sent.entry(at).or_default() += 1;
                    (at, hops) = (next, hops + 1);
                    assert!(hops <= max_hops, "{count} nodes");
                }
            }
            assert!(neighbours.values().all(|set| set.len() <= max_neighbours), "{count} nodes");
            assert!(sent.values().all(|&messages| messages <= max_hops * count), "{count} nodes");
        }
    }
}
