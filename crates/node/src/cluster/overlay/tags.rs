//! Shortens the addresses on letters. Nodes need not agree on who exists: a letter with an unknown tag is merely lost.

#![expect(clippy::disallowed_types, reason = "the keys are nodes' addresses, which no caller chooses")]

use rustc_hash::FxHashMap;
use wire::{Addr, Envelope, NodeTag, Payload, ShortEnvelope};

use super::graph::ring_position;

/// Nodes that share a tag are left out of `tags`, so their letters keep their full addresses.
#[derive(Default)]
pub(super) struct Tags {
    tags: FxHashMap<Addr, NodeTag>,
    nodes: FxHashMap<NodeTag, Addr>,
}

impl Tags {
    pub fn new<'a>(nodes: impl IntoIterator<Item = &'a Addr>) -> Tags {
        let mut all = Tags::default();
        for node in nodes {
            let tag = NodeTag(((ring_position(0, node) >> 32) as u32).to_le_bytes());
            match all.nodes.insert(tag, node.clone()) {
                Some(other) => all.tags.remove(&other),
                None => all.tags.insert(node.clone(), tag),
            };
        }
        all
    }

    pub fn shorten(&self, envelope: &Envelope) -> Option<ShortEnvelope> {
        let (Payload::Letter(letter), []) = (&envelope.payload, &envelope.detour[..]) else { return None };
        let (from, to) = (*self.tags.get(&envelope.from)?, *self.tags.get(&envelope.to)?);
        Some(ShortEnvelope { from, to, hops: envelope.hops, letter: letter.clone() })
    }

    pub fn lengthen(&self, ShortEnvelope { from, to, hops, letter }: ShortEnvelope) -> Option<Envelope> {
        let (from, to) = (self.nodes.get(&from)?.clone(), self.nodes.get(&to)?.clone());
        Some(Envelope { hops, ..Envelope::new(from, to, Payload::Letter(letter)) })
    }
}
